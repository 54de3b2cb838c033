package dev.dunlin.operators.order;

import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.SortKey;
import dev.dunlin.store.Cells;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** An ORDER BY, compiled. Terms that are not plain columns are appended to the rows. */
public final class SortColumns {
  private final List<Expr> columns;
  private final Projection widen;
  private final RowOrder order;

  public SortColumns(List<Type> inputTypes, List<SortKey> keys) {
    this(inputTypes, keys, List.of());
  }

  /** Widened rows also have the values of {@code others}. */
  public SortColumns(List<Type> inputTypes, List<SortKey> keys, List<Expr> others) {
    columns = new ArrayList<>(Ops.identity(inputTypes));
    List<RowOrder.Term> terms = new ArrayList<>();
    for (SortKey key : keys) {
      if (!columns.contains(key.value())) {
        columns.add(key.value());
      }
      terms.add(
          new RowOrder.Term(
              columns.indexOf(key.value()),
              key.value().type(),
              key.descending(),
              key.nullsFirst()));
    }
    others.stream().filter(other -> !columns.contains(other)).forEachOrdered(columns::add);
    widen = Projection.compile(columns);
    order = new RowOrder(terms, inputTypes);
  }

  /** The types of widened rows. */
  public List<Type> types() {
    return Ops.types(columns);
  }

  /** The column of widened rows that holds a term, or one of the other values. */
  public Expr column(Expr value) {
    return new Expr.Input(columns.indexOf(value), value.type());
  }

  /** The rows, followed by the terms that had to be computed. */
  public Batch widen(Batch rows) {
    return widen.apply(rows);
  }

  /** Whether there is a first row, and its first term is an error. */
  public boolean startsWithError(Batch rows) {
    return !rows.isEmpty()
        && Marks.isError(order.leadingError(Cells.of(widen(rows.slice(0, 1)).columns()), 0));
  }

  /** The order of widened rows. */
  public RowOrder order() {
    return order;
  }

  /**
   * The row numbers of the first {@code count} rows, in order. Weights play no part. The work for a
   * small count is about one comparison a row.
   */
  public int[] firstRows(Batch rows, long count) {
    Cells cells = Cells.of(widen(rows).columns());
    int keep = (int) Math.min(count, rows.size());
    int[] best = new int[(int) Math.min(rows.size(), 2L * keep + 1)];
    int size = 0;
    int cutoff = -1;
    for (int row = 0; row < rows.size() && keep > 0; row++) {
      if (size == best.length) {
        best = sort(cells, best, size);
        size = keep;
        cutoff = best[keep - 1];
      }
      if (cutoff < 0 || order.compare(cells, row, cutoff) < 0) {
        best[size++] = row;
      }
    }
    return Arrays.copyOf(sort(cells, best, size), keep);
  }

  private int[] sort(Cells cells, int[] rows, int size) {
    return IndirectSort.mergesort(
        Arrays.copyOf(rows, size), (first, second) -> order.compare(cells, first, second));
  }
}
