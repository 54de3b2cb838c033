package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.operators.aggregate.AggregateLayout;
import dev.dunlin.operators.aggregate.AggregateRun;
import dev.dunlin.operators.aggregate.AggregateState;
import dev.dunlin.operators.aggregate.Selection;
import dev.dunlin.operators.aggregate.SelectionFolder;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.segment.Layout;
import java.util.ArrayList;
import java.util.List;

/**
 * A grouped aggregate, split into partials that any hop of a reducer tree may fold. Everything in a
 * partial can be subtracted again, so the root's state never depends on what was folded. Immutable.
 */
public final class Aggregation {
  private final int keyCount;
  private final AggregateLayout layout;

  /** Rows that start with the key, which {@link Folding#fold} may fold with {@code sumCount}. */
  public record Part(int number, int sumCount, Batch rows) {}

  /** The first {@code keyCount} input columns are the group key. */
  public Aggregation(List<Type> inputTypes, int keyCount, List<AggregateCall> calls) {
    this.keyCount = keyCount;
    layout = new AggregateLayout(inputTypes.subList(0, keyCount), calls);
  }

  /** Every part's number is below this. */
  public int partCount() {
    return layout.partCount();
  }

  /** The same for the parts that are stored. */
  public int storeCount() {
    return layout.storeCount();
  }

  /** What these rows add to their groups. A part with no rows is left out. */
  public List<Part> partials(Batch rows) {
    List<Part> parts = new ArrayList<>(2);
    if (!rows.isEmpty()) {
      layout.partials(
          rows, (number, sumCount, part) -> parts.add(new Part(number, sumCount, part)));
    }
    return parts;
  }

  /** The parts that add these rows' values to their groups, and leave the rows uncounted. */
  public List<Part> values(Batch rows) {
    return partials(rows).stream().filter(part -> part.number() > 0).toList();
  }

  /**
   * The same, for values that reach their groups once each and by no other way. Those of a {@code
   * count(DISTINCT)} then need not travel.
   */
  public List<Part> counts(Batch rows) {
    return values(rows).stream().map(this::counted).toList();
  }

  private Part counted(Part values) {
    int number = layout.countPartOf(values.number());
    Batch rows = values.rows();
    return number < 0
        ? values
        : new Part(number, 0, rows.withColumns(rows.columns().subList(0, keyCount)));
  }

  /** False if {@link #tryFoldTagged} fails whatever the rows are. */
  public boolean isPlain() {
    return layout.isPlain();
  }

  /** As {@link SelectionFolder#fold}. */
  public void fold(Selection selection, AggregateLayout.PartConsumer out) {
    SelectionFolder.fold(layout, selection, out);
  }

  /** As {@link SelectionFolder#tryFoldTagged}. */
  public boolean tryFoldTagged(List<Selection> selections, AggregateLayout.PartConsumer out) {
    return SelectionFolder.tryFoldTagged(layout, selections, out);
  }

  /** How a part is stored, given a layout that finds rows by the group's key. */
  public Layout layout(int part, Layout byKey) {
    return layout.layout(part, byKey);
  }

  /**
   * A state with an empty cache. If there are no key columns, the one that holds the empty key has
   * its one row even with no input.
   *
   * @param timeColumn the key's window of time, or {@link Layout#NO_TIME}
   * @param storesSummaries whether it has always stored what large groups work out from their
   *     values
   */
  public OperatorState newState(int timeColumn, boolean holdsEmptyKey, boolean storesSummaries) {
    return new AggregateState(layout, timeColumn, holdsEmptyKey && keyCount == 0, storesSummaries);
  }

  public AggregateRun newRun(boolean mayHaveDeletes) {
    return new AggregateRun(layout, mayHaveDeletes);
  }
}
