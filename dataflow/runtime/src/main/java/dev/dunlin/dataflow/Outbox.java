package dev.dunlin.dataflow;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What one shard gathers for one stage in one epoch: a few sections for each lane. */
final class Outbox {
  /**
   * Rows wait until there are this many for an exchange input, so that small batches share a pass.
   */
  private static final int WAITING_ROWS_MAX = 8192;

  /**
   * So few batches that are each folded leave as they are, since the next hop folds them anyway.
   */
  private static final int FOLDED_BATCHES_MAX = 4;

  /** Batches of this many rows leave as they are, since the next hop joins them with no copy. */
  private static final int LARGE_BATCH_ROWS = 256;

  /** A lane with more rows than this, once folded, goes on in {@link HashedPiles}. */
  private static final int FOLDED_ROWS_MAX = 16_384;

  private final Map<Integer, Waiting> waiting = new LinkedHashMap<>();
  private final Map<Integer, Lane> lanes = new LinkedHashMap<>();

  void add(ExchangeInput exchangeInput, Batch rows) {
    Pile pile =
        waiting
            .computeIfAbsent(exchangeInput.firstLane(), _ -> new Waiting(exchangeInput, new Pile()))
            .pile();
    pile.add(rows);
    if (pile.rowCount >= (isOfPlainRows(exchangeInput) ? LARGE_BATCH_ROWS : WAITING_ROWS_MAX)) {
      convert(exchangeInput, pile);
    }
  }

  /** For rows of which few fold together, so that the next hop may as well see to those. */
  void addDistinct(Section section) {
    Lane lane = laneOf(section);
    lane.add(section.rows(), true);
    lane.distinctCount++;
  }

  void add(Section section) {
    laneOf(section).add(section.rows(), false);
  }

  /** For a section in which no two rows fold together. */
  void addFolded(Section section) {
    laneOf(section).add(section.rows(), true);
  }

  private Lane laneOf(Section section) {
    return lanes.computeIfAbsent(section.lane(), _ -> new Lane(section));
  }

  /** Folds the rows that it holds, shows each lane's, and keeps those that it is given back. */
  void reviewHeld(BiFunction<Integer, Batch, Batch> review) {
    sections()
        .forEach(section -> add(section.withRows(review.apply(section.lane(), section.rows()))));
  }

  /**
   * Does a slice of what {@link #sections} would have to do for very large lanes. Says how many
   * rows that was, or 0 if nothing is left.
   */
  long foldNext() {
    for (Lane lane : lanes.values()) {
      long rowCount = lane.large == null ? 0 : lane.spill(lane.large).foldNext();
      if (rowCount > 0) {
        return rowCount;
      }
    }
    return 0;
  }

  List<Section> sections() {
    waiting.values().forEach(rows -> convert(rows.exchangeInput(), rows.pile()));
    List<Section> sections = new ArrayList<>(lanes.size());
    for (Lane lane : lanes.values()) {
      for (Batch rows : lane.take()) {
        if (!rows.isEmpty()) {
          sections.add(lane.first.withRows(rows));
        }
      }
    }
    return sections;
  }

  private void convert(ExchangeInput exchangeInput, Pile pile) {
    if (pile.rowCount > 0) {
      exchangeInput.sections(pile.take()).forEach(this::add);
    }
  }

  /** Whether its rows travel just as they are given. */
  private static boolean isOfPlainRows(ExchangeInput exchangeInput) {
    return switch (exchangeInput) {
      case ExchangeInput.JoinSide side -> side.preaggregation().isNone();
      case ExchangeInput.SourceRows _ -> true;
      case ExchangeInput.Rows rows -> rows.isForThresholds();
      case ExchangeInput.Partials _ -> false;
    };
  }

  private record Waiting(ExchangeInput exchangeInput, Pile pile) {}

  private static final class Pile {
    private final List<Batch> batches = new ArrayList<>();
    private long rowCount;

    void add(Batch rows) {
      batches.add(rows);
      rowCount += rows.size();
    }

    /** Joins the batches only if they are small. */
    List<Batch> takeLarge() {
      if (rowCount < (long) LARGE_BATCH_ROWS * batches.size()) {
        return List.of(take());
      }
      List<Batch> all = List.copyOf(batches);
      batches.clear();
      rowCount = 0;
      return all;
    }

    Batch take() {
      Batch all = Batch.concat(batches);
      batches.clear();
      rowCount = 0;
      return all;
    }
  }

  private static final class Lane {
    private final Section first;
    private final Pile pile = new Pile();
    private long foldedRowCount;
    private boolean hasUnfolded;
    private int distinctCount;
    private @Nullable HashedPiles large;

    Lane(Section first) {
      this.first = first;
    }

    /**
     * Folds whenever the rows have quadrupled, so a build holds about its groups, not its input.
     */
    void add(Batch rows, boolean isFolded) {
      hasUnfolded |= !isFolded;
      pile.add(rows);
      if (large != null && pile.rowCount > FOLDED_ROWS_MAX) {
        var _ = spill(large);
      } else if (first.sumCount() != Section.NO_FOLD
          && pile.rowCount > 4 * (foldedRowCount + WAITING_ROWS_MAX)) {
        pile.add(fold());
        foldedRowCount = pile.rowCount;
        large = foldedRowCount > FOLDED_ROWS_MAX ? new HashedPiles(first.sumCount()) : null;
      }
    }

    HashedPiles spill(HashedPiles piles) {
      if (pile.rowCount > 0) {
        piles.add(pile.take());
      }
      return piles;
    }

    List<Batch> take() {
      if (large == null && pile.rowCount == 0) {
        return List.of();
      }
      List<Batch> all =
          large != null
              ? spill(large).folded()
              : needsFolding() ? List.of(fold()) : pile.takeLarge();
      large = null;
      foldedRowCount = all.stream().mapToLong(Batch::size).sum();
      return all;
    }

    boolean needsFolding() {
      return first.sumCount() != Section.NO_FOLD
          && (hasUnfolded || pile.batches.size() > FOLDED_BATCHES_MAX + distinctCount);
    }

    Batch fold() {

      Batch rows = pile.take();
      return first.sumCount() == Section.NO_FOLD ? rows : Folding.fold(rows, first.sumCount());
    }
  }
}
