package dev.dunlin.dataflow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Section;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.Placement;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * One shard's halted operators. A join halts when its {@link FanOutLimit} blows, and any operator
 * when a {@link PassMeter} says so. In that epoch and in each later one, a halted operator tells
 * every shard to halt the operators that it feeds, in the very exchange message that lacks its
 * rows. So whatever has not halted has had all its input, and whatever has stays as it was before
 * that epoch, until a logged record suspends its views.
 */
final class Halts {
  static final int LANE = Integer.MAX_VALUE;
  static final long NEVER = Long.MAX_VALUE;

  /** A halt has no hash, so both halves of a shard keep it. */
  static final Layout LAYOUT = Layout.unkeyed(Placement.everywhere());

  /** An order or a saved halt has its {@link Overrun.Kind} in the top byte of its number. */
  private static final int KIND_SHIFT = 56;

  private static final List<Overrun.Kind> KINDS = List.of(Overrun.Kind.values());

  private final SortedMap<Integer, Long> firstEpochs = new TreeMap<>();
  private final Map<Integer, Overrun.Kind> kinds = new HashMap<>();

  /** Those with a halt of any kind but a flood, which may have come in the middle of an epoch. */
  private final Set<Integer> otherwiseHalted = new HashSet<>();

  /** A row of one column, with the number of an operator or of an epoch. */
  static Batch row(long number) {
    return Batch.inserts(List.of(new LongColumn(new long[] {number})), 1);
  }

  static long[] numbers(Batch rows) {
    return ((LongColumn) rows.column(0)).values();
  }

  static Section order(int operator, Overrun.Kind kind) {
    return new Section(LANE, new Section.EveryShard(), 0, row(marked(operator, kind)));
  }

  static long marked(long number, Overrun.Kind kind) {
    return (long) KINDS.indexOf(kind) << KIND_SHIFT | number;
  }

  static long numberIn(long marked) {
    return marked & ((1L << KIND_SHIFT) - 1);
  }

  static Overrun.Kind kindIn(long marked) {
    return KINDS.get((int) (marked >>> KIND_SHIFT));
  }

  void add(int operator, long epoch, Overrun.Kind kind) {
    kinds.putIfAbsent(operator, kind);
    if (kind != Overrun.Kind.FLOOD) {
      otherwiseHalted.add(operator);
    }
    firstEpochs.merge(operator, epoch, Math::min);
  }

  /** Puts an operator's halt in the checkpoint that will have this epoch. */
  void save(int operator, long epoch, LsmTree state) {
    state
        .open(StoreNumbers.inTree(operator, StoreNumbers.HALT_PART), LAYOUT)
        .add(epoch, row(marked(firstEpochOf(operator), kindOf(operator))));
  }

  void remove(int operator) {
    kinds.remove(operator);
    otherwiseHalted.remove(operator);
    firstEpochs.remove(operator);
  }

  boolean has(int operator) {
    return !firstEpochs.isEmpty() && firstEpochs.containsKey(operator);
  }

  /** The first epoch that an operator lacks, or {@link #NEVER}. */
  long firstEpochOf(int operator) {
    return firstEpochs.getOrDefault(operator, NEVER);
  }

  /**
   * Whether only a flood has halted an operator, which then has all epochs before, and no other.
   */
  boolean isFlooded(int operator) {
    return has(operator) && !otherwiseHalted.contains(operator);
  }

  Overrun.Kind kindOf(int operator) {
    return requireNonNull(kinds.get(operator));
  }

  Set<Integer> operators() {
    return firstEpochs.keySet();
  }

  /** The part of a section that is for operators which have not halted. */
  Batch wanted(ExchangeInput exchangeInput, Batch rows) {
    return firstEpochs.isEmpty() ? rows : without(this::has, exchangeInput, rows);
  }

  /** The rows for an exchange input, less those that are for some operators alone. */
  static Batch without(IntPredicate isHalted, ExchangeInput exchangeInput, Batch rows) {
    IntPredicate isWanted =
        switch (exchangeInput) {
          case ExchangeInput.JoinSide side -> _ -> !isHalted.test(side.join());
          case ExchangeInput.Rows _, ExchangeInput.Partials _ ->
              row -> !isHalted.test((int) numbers(rows)[row]);
          case ExchangeInput.SourceRows _ -> _ -> true;
        };
    int[] kept = IntStream.range(0, rows.size()).filter(isWanted).toArray();
    return kept.length == rows.size() ? rows : rows.gather(kept, 0, kept.length);
  }
}
