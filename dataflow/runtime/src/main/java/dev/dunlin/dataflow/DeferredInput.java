package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.Offload;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.segment.LsmTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The input of the operators whose changes nobody takes. An epoch brings most operators only a few
 * rows, and reaching an operator costs more than those rows do. So their input waits in a {@link
 * DeferredBatch} for each stage, and is folded and stored many epochs at a time, while the shard is
 * idle. A read of a version inside a stretch adds the effect of the stretch's rows up to that
 * version.
 *
 * <p>An aggregate of sums whose changes are taken <em>writes behind</em>: it updates its cache in
 * each epoch, and the stretch stores its rows. That is right while the cache has every key that the
 * stores lack rows of. After an eviction, and before anything else reads its stores, the operator
 * is withdrawn from the stretch.
 */
final class DeferredInput {
  /**
   * A stretch may be as large as this many memtables, whose size follows the heap. A cut mostly
   * comes first, so each store takes one batch for each checkpoint.
   */
  private static final int STRETCH_MEMTABLES_MAX = 4;

  /** An epoch with this many rows for a stage is a large batch by itself. */
  static final int EPOCH_ROWS_MAX = 1 << 16;

  /** A stretch that has waited for this many epochs is stored even if the shard is never idle. */
  private static final int PATIENCE_EPOCHS = 8;

  /**
   * An operator that is read this often in one age takes its input at once, which makes reads
   * cheap.
   */
  private static final int READS_MAX = 16;

  private final IntObjectHashMap<Running> operators;
  private final Supplier<LsmTree> state;
  private final Halts halts;

  /** By stage, the operators that may wait unless an epoch says otherwise. */
  private final Map<Integer, BitSet> candidates = new HashMap<>();

  /** By stage, the operators that may write behind. */
  private final Map<Integer, BitSet> summing = new HashMap<>();

  private final BitSet oftenRead = new BitSet();
  private final BitSet waitingNow = new BitSet();
  private final BitSet writingBehindNow = new BitSet();

  /** The operators that may have rows in a stretch that is not stored. */
  private final BitSet behind = new BitSet();

  private final Map<Integer, DeferredBatch> openByStage = new TreeMap<>();
  private final Deque<DeferredBatch> due = new ArrayDeque<>();
  private final Deque<DeferredBatch> stored = new ArrayDeque<>();
  private int lateEpochs;

  DeferredInput(IntObjectHashMap<Running> operators, Supplier<LsmTree> state, Halts halts) {
    this.halts = halts;
    this.state = state;
    this.operators = operators;
  }

  /** Notes how an operator has changed, with the plan. Either node may be absent. */
  void review(@Nullable Node before, @Nullable Node after) {
    if (before != null) {
      candidatesOf(before.operator().stage()).clear(before.operator().number());
      summingOf(before.operator().stage()).clear(before.operator().number());
    }
    if (after != null
        && StatefulInstance.mayWriteBehind(after.operator())
        && !after.operator().lineage().amplified()) {
      summingOf(after.operator().stage()).set(after.operator().number());
    }
    // What follows a join that multiplies is metered in each epoch.
    if (after != null
        && after.operator().step().canBeScanned()
        && !after.hasFeeds()
        && !StatefulInstance.readsWholePartitions(after.operator())
        && !Blame.isOpenEnded(after.operator().step())
        && !after.operator().lineage().amplified()) {
      candidatesOf(after.operator().stage()).set(after.operator().number());
    }
  }

  /**
   * The stretch that takes a stage's rows of an epoch, if any operators wait. They wait with all of
   * the epoch's rows or with none.
   */
  @Nullable DeferredBatch stretchFor(Epoch epoch, int stage, long rowCount, Set<Integer> halted) {
    waitingNow.clear();
    writingBehindNow.clear();
    if (rowCount < EPOCH_ROWS_MAX) {
      choose(candidatesOf(stage), epoch, halted, waitingNow);
      epoch.watchers.removeFrom(waitingNow);
      choose(summingOf(stage), epoch, halted, writingBehindNow);
      writingBehindNow.andNot(waitingNow);
    }
    DeferredBatch open = openByStage.get(stage);
    // A stage that a switch has overtaken comes to the new plan's epochs after that switch.
    if (open != null
        && epoch.plan.hasOperatorsOf(open.plan)
        && open.waiting.equals(waitingNow)
        && open.writingBehind.equals(writingBehindNow)
        && open.bytes < STRETCH_MEMTABLES_MAX * state.get().memtableBytesMax()) {
      return open;
    }
    close(stage);
    if (waitingNow.isEmpty() && writingBehindNow.isEmpty()) {
      return null;
    }
    open =
        new DeferredBatch(
            (BitSet) waitingNow.clone(),
            (BitSet) writingBehindNow.clone(),
            epoch,
            state.get().hold(epoch.number),
            operators,
            this::halt);
    openByStage.put(stage, open);
    behind.or(waitingNow);
    return open;
  }

  /** The stretch still holds its checkpoint back, so none lacks both the rows and the halt. */
  private void halt(int operator, long firstEpoch, long lastEpoch) {
    halts.add(operator, firstEpoch, Overrun.Kind.FAILED);
    halts.save(operator, lastEpoch, state.get());
  }

  private void choose(BitSet able, Epoch epoch, Set<Integer> halted, BitSet chosen) {
    chosen.or(able);
    chosen.andNot(oftenRead);
    halted.forEach(chosen::clear);
    epoch.removeBuilding(chosen);
  }

  /** Ends a stage's stretch. No stretch may span a cut, or a change of the plan. */
  void close(int stage) {
    DeferredBatch open = openByStage.remove(stage);
    if (open != null && open.rowCount == 0) {
      open.release.run();
    } else if (open != null) {
      due.addLast(open);
    }
  }

  void closeAll() {
    List.copyOf(openByStage.keySet()).forEach(this::close);
  }

  /** Stores all that an operator has been given, as it is about to use its stores. */
  void catchUp(Running operator) {
    stopWaiting(operator);
    withdraw(operator);
  }

  /** Stores all that waits for an operator which is about to take input. */
  void stopWaiting(Running operator) {
    if (behind.get(operator.number)) {
      behind.clear(operator.number);
      closeOpen(operator);
      storeThrough(operator, Long.MAX_VALUE);
    }
  }

  /** Until the next stretch, an operator stores its input as it applies it. */
  void withdraw(Running operator) {
    if (!operator.mayWriteBehind) {
      return;
    }
    List<DeferredBatch> unstored = new ArrayList<>(due);
    DeferredBatch open = openByStage.get(operator.node.operator().stage());
    if (open != null) {
      unstored.add(open);
    }
    boolean areManyLeaving = false;
    for (DeferredBatch stretch : unstored) {
      stretch.withdraw(operator);
      areManyLeaving |= stretch.hasHadManyWithdrawals();
    }
    if (areManyLeaving) {
      unstored.forEach(DeferredBatch::withdrawAll);
    }
    ((StatefulInstance) operator.operatorInstance).noteAllStored();
  }

  /** Ends the open stretch that an operator waits in. */
  private void closeOpen(Running operator) {
    int stage = operator.node.operator().stage();
    DeferredBatch open = openByStage.get(stage);
    if (open != null && open.waiting.get(operator.number)) {
      close(stage);
    }
  }

  /** An operator's input up to a version that its stores lack at that version. */
  List<InputPart> unstoredAt(Running operator, long version) {
    if (++operator.recentReads >= READS_MAX) {
      oftenRead.set(operator.number);
    }
    storeThrough(operator, version);
    withdraw(operator);
    return Stream.concat(
            openByStage.values().stream(),
            Stream.concat(due.stream(), stored.stream())
                .filter(deferredBatch -> deferredBatch.lastEpoch > version))
        .filter(deferredBatch ->
            deferredBatch.firstEpoch <= version && deferredBatch.holds(operator.number))
        .flatMap(deferredBatch ->
            deferredBatch.inputOf(operator.node.operator(), version).values().stream())
        .flatMap(List::stream)
        .toList();
  }

  /** To be called for each operator every few seconds. */
  void age(Running operator) {
    if (operator.recentReads == 0) {
      oftenRead.clear(operator.number);
    }
    operator.recentReads = 0;
  }

  void countEpoch() {
    lateEpochs = due.isEmpty() ? 0 : lateEpochs + 1;
  }

  /** Whether {@link #advance} has something to do now. */
  boolean hasWork() {
    return !due.isEmpty() && !due.getFirst().isSplitting();
  }

  boolean hasWorkThrough(long epoch) {
    return hasWork() && due.stream().anyMatch(deferredBatch -> deferredBatch.firstEpoch <= epoch);
  }

  boolean isOverdue() {
    return hasWork() && lateEpochs > PATIENCE_EPOCHS;
  }

  /** Works on about this many rows at most, and says how many it did work on. */
  long advance(long budgetRows, Offload offload) {
    long workRows = 0;
    while (workRows < budgetRows && hasWork()) {
      long more = due.getFirst().advance(offload);
      if (more == 0) {
        DeferredBatch done = due.removeFirst();
        done.release.run();
        if (done.firstEpoch < done.lastEpoch) {
          stored.addLast(done);
        }
      }
      workRows += more;
    }
    return workRows;
  }

  void forgetBefore(long version) {
    stored.removeIf(deferredBatch -> deferredBatch.lastEpoch <= version);
  }

  long bytes() {
    return Stream.of(openByStage.values(), due, stored)
        .flatMap(Collection::stream)
        .mapToLong(deferredBatch -> deferredBatch.bytes)
        .sum();
  }

  private void storeThrough(Running operator, long version) {
    for (DeferredBatch deferredBatch : due) {
      deferredBatch.withdraw(operator);
      if (deferredBatch.lastEpoch <= version && deferredBatch.waiting.get(operator.number)) {
        deferredBatch.store(operator.node.operator());
      }
    }
  }

  private BitSet candidatesOf(int stage) {
    return candidates.computeIfAbsent(stage, _ -> new BitSet());
  }

  private BitSet summingOf(int stage) {
    return summing.computeIfAbsent(stage, _ -> new BitSet());
  }
}
