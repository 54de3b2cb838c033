package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Type;
import dev.dunlin.operators.aggregate.AggregateLayout;
import dev.dunlin.operators.aggregate.Groups;
import dev.dunlin.plan.AggregateCall;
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

  /**
   * An empty state. If there are no key columns, the state that holds the empty key has its one row
   * even with no input, and gives it in its first flush.
   */
  public AggregateState newState(boolean holdsEmptyKey) {
    return new AggregateState(new Groups(layout), keyCount, holdsEmptyKey && keyCount == 0);
  }
}
