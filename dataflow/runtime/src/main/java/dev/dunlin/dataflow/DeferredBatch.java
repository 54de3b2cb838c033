package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Offload;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.operators.state.InputPart;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;

/**
 * The rows that came for one stage in some epochs, for its operators that wait or write behind.
 * Once it is closed they are split, and each operator stores its share as the input of the last
 * epoch. The rows stay for as long as a version inside the stretch can be read.
 */
final class DeferredBatch {
  /** The most rows that are split in one step, unless one epoch brought more. */
  private static final int STEP_ROWS = 16_384;

  /** What storing for an operator costs before its first row, counted in rows. */
  private static final int OPERATOR_COST_ROWS = 16;

  /** Each takes a pass over the rows, and an eviction may withdraw hundreds of operators. */
  private static final int SINGLE_WITHDRAWALS_MAX = 16;

  /** The plan of its first epoch. A lane's columns may differ under one with other operators. */
  final SharedPlan plan;

  final BitSet waiting;
  final BitSet writingBehind;
  final long firstEpoch;

  /** Lets the next checkpoint go ahead. */
  final Runnable release;

  long lastEpoch;
  long rowCount;
  long bytes;

  private final IntObjectHashMap<Running> operators;
  private final Failures failures;
  private final Map<Integer, Lane> lanes = new LinkedHashMap<>();

  /** The shares that have been split off, and are not stored yet. */
  private final Map<Integer, List<InputPart>> shares = new LinkedHashMap<>();

  /** Of those that write behind, the ones that have stored their rows epoch by epoch after all. */
  private final BitSet withdrawn = new BitSet();

  /** And the ones whose shares have been stored. */
  private final BitSet written = new BitSet();

  private int withdrawalCount;
  private boolean isSplitting;

  /** Hears of an operator that will never have its rows of some epochs. */
  interface Failures {
    void halt(int operator, long firstEpoch, long lastEpoch);
  }

  private static final class Lane {
    final Splitter splitter;
    final List<Batch> batches = new ArrayList<>();
    final LongArrayList epochs = new LongArrayList();
    int splitCount;

    Lane(Splitter splitter) {
      this.splitter = splitter;
    }

    boolean isSplit() {
      return splitCount == batches.size();
    }

    Portion nextPortion() {
      int to = splitCount;
      long count = 0;
      while (to < batches.size() && count < STEP_ROWS) {
        count += batches.get(to++).size();
      }
      return new Portion(this, splitCount, to, count);
    }
  }

  /** Some of a lane's batches, which are split at once. */
  private record Portion(Lane lane, int from, int to, long rowCount) {}

  private record Share(int operator, InputPart input) {}

  DeferredBatch(
      BitSet waiting,
      BitSet writingBehind,
      Epoch first,
      Runnable release,
      IntObjectHashMap<Running> operators,
      Failures failures) {
    this.failures = failures;
    this.release = release;
    this.waiting = waiting;
    this.writingBehind = writingBehind;
    plan = first.plan;
    firstEpoch = first.number;
    this.operators = operators;
    lastEpoch = firstEpoch;
  }

  /** The plan is the same in all its epochs. */
  void add(long epoch, Section section, Splitter splitter) {
    Lane lane = lanes.computeIfAbsent(section.lane(), _ -> new Lane(splitter));
    lane.batches.add(section.rows());
    lane.epochs.add(epoch);
    lastEpoch = epoch;
    rowCount += section.rows().size();
    bytes += RowBytes.onHeap(section.rows());
  }

  /** Whether {@link #advance} has to wait for another thread. */
  boolean isSplitting() {
    return isSplitting;
  }

  /** Does a step of the storing. Says how many rows that took, which is 0 once all are stored. */
  long advance(Offload offload) {
    List<Portion> portions = new ArrayList<>();
    long count = 0;
    for (Lane lane : lanes.values()) {
      if (!lane.isSplit() && count < STEP_ROWS) {
        portions.add(lane.nextPortion());
        count += portions.getLast().rowCount();
      }
    }
    if (portions.isEmpty()) {
      return shares.isEmpty()
          ? 0
          : OPERATOR_COST_ROWS + storeSlice(shares.keySet().iterator().next());
    }
    isSplitting = true;
    offload.run(
        count * bytes / rowCount,
        () -> {
          List<Runnable> splits = portions.stream().map(this::split).toList();
          return () -> {
            splits.forEach(Runnable::run);
            isSplitting = false;
          };
        });
    return 1 + (isSplitting ? 0 : count);
  }

  /** Stores one operator's share now, if that has not been done. */
  void store(Operator operator) {
    for (Lane lane : lanes.values()) {
      while (!lane.isSplit() && lane.splitter.serves(operator)) {
        split(lane.nextPortion()).run();
      }
    }
    while (shares.containsKey(operator.number())) {
      storeSlice(operator.number());
    }
  }

  /** Whether an operator's rows of these epochs are, or will be, stored as those of the last. */
  boolean holds(int operator) {
    return waiting.get(operator) || writesBehind(operator);
  }

  boolean writesBehind(int operator) {
    return writingBehind.get(operator) && !withdrawn.get(operator);
  }

  /**
   * Stores, under its own epochs, what an operator that writes behind has applied. The operator
   * stores the rest by itself. Nothing happens once its share has been stored.
   */
  void withdraw(Running operator) {
    if (!writesBehind(operator.number) || written.get(operator.number)) {
      return;
    }
    withdrawn.set(operator.number);
    if (operator.unstoredThrough >= firstEpoch) {
      withdrawalCount++;
      inputOf(operator.node.operator(), operator.unstoredThrough)
          .forEach((epoch, input) -> storeApplied(operator, epoch, input));
    }
  }

  boolean hasHadManyWithdrawals() {
    return withdrawalCount >= SINGLE_WITHDRAWALS_MAX;
  }

  /** Withdraws all that still write behind, in one pass over the rows. */
  void withdrawAll() {
    withdrawalCount = 0;
    BitSet leaving = (BitSet) writingBehind.clone();
    leaving.andNot(withdrawn);
    leaving.andNot(written);
    if (leaving.isEmpty()) {
      return;
    }
    withdrawn.or(leaving);
    for (long next = firstEpoch; next <= lastEpoch; next++) {
      long epoch = next;
      IntPredicate hasApplied =
          number ->
              leaving.get(number)
                  && operators.containsKey(number)
                  && operators.get(number).unstoredThrough >= epoch;
      for (Lane lane : lanes.values()) {
        for (int at = lane.epochs.indexOf(epoch);
            at >= 0 && at < lane.epochs.size() && lane.epochs.get(at) == epoch;
            at++) {
          lane.splitter.split(
              lane.batches.get(at),
              hasApplied,
              (number, part, rows) ->
                  storeApplied(operators.get(number), epoch, List.of(new InputPart(part, rows))));
        }
      }
    }
  }

  /** One operator's input in each epoch up to a version. */
  SortedMap<Long, List<InputPart>> inputOf(Operator operator, long version) {
    SortedMap<Long, List<InputPart>> input = new TreeMap<>();
    for (Lane lane : lanes.values()) {
      if (!lane.splitter.serves(operator)) {
        continue;
      }
      Splitter own = lane.splitter.narrowedTo(operator.number());
      for (int at = 0; at < lane.epochs.size() && lane.epochs.get(at) <= version; at++) {
        List<InputPart> parts = input.computeIfAbsent(lane.epochs.get(at), _ -> new ArrayList<>());
        own.split(
            lane.batches.get(at),
            number -> number == operator.number(),
            (_, part, rows) -> parts.add(new InputPart(part, rows)));
      }
    }
    return input;
  }

  /** Any thread may call. What it returns keeps the shares, unless a read has split them first. */
  private Runnable split(Portion portion) {
    Lane lane = portion.lane();
    List<Share> found = new ArrayList<>();
    lane.splitter.split(
        lane.batches.subList(portion.from(), portion.to()),
        number -> waiting.get(number) || writingBehind.get(number),
        (operator, part, rows) -> found.add(new Share(operator, new InputPart(part, rows))));
    return () -> {
      if (lane.splitCount == portion.from()) {
        lane.splitCount = portion.to();
        found.forEach(share ->
            shares.computeIfAbsent(share.operator(), _ -> new ArrayList<>(2)).add(share.input()));
      }
    };
  }

  /** Stores a slice of an operator's share, and says about how many rows that had. */
  private long storeSlice(int number) {
    List<InputPart> share = shares.get(number);
    Running operator = operators.get(number);
    if (operator == null) {
      shares.remove(number);
      return 0;
    }
    StatefulInstance holder = (StatefulInstance) operator.operatorInstance;
    long count = InputPart.rowCount(requireNonNull(share));
    if (writingBehind.get(number)) {
      shares.remove(number);
      if (holder.hasInput() && operator.inputEpoch == lastEpoch) {
        // The share may have that input, which it may never apply.
        withdraw(operator);
      } else if (!withdrawn.get(number)) {
        written.set(number);
        storeApplied(operator, lastEpoch, share);
      }
      return count;
    }
    operator.rowCount += count;
    Runnable absorb =
        () -> {
          share.forEach(part -> holder.add(part.number(), part.rows()));
          // The holder has the rest now. An empty share marks that it is not done.
          share.clear();
          if (!holder.absorb(lastEpoch)) {
            shares.remove(number);
            operator.weigh();
          }
        };
    if (!storeOrHalt(number, share, absorb)) {
      shares.remove(number);
    }
    return shares.containsKey(number) ? StatefulInstance.SLICE_ROWS : count;
  }

  private void storeApplied(Running operator, long epoch, List<InputPart> input) {
    StatefulInstance holder = (StatefulInstance) operator.operatorInstance;
    var _ = storeOrHalt(operator.number, input, () -> holder.store(epoch, input));
  }

  /** Says whether the input could be split off and stored. */
  private boolean storeOrHalt(int operator, List<InputPart> input, Runnable storing) {
    if (hasFailed(input) || ExpressionFailure.interruptsOperator(storing)) {
      operators.get(operator).operatorInstance.dropCaches();
      failures.halt(operator, firstEpoch, lastEpoch);
      return false;
    }
    return true;
  }

  /** Whether some of an operator's input is {@link Splitter#FAILED}. */
  static boolean hasFailed(List<InputPart> input) {
    return input.stream().anyMatch(part -> part.number() == Splitter.FAILED);
  }
}
