package dev.dunlin.operators;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Ordering;
import dev.dunlin.operators.order.SortColumns;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import java.util.List;
import java.util.function.Consumer;

/** An as-of join that runs once. It sorts the right rows, and the left rows stream past them. */
final class OneOffAsOf {
  private final Rel.AsOf join;
  private final List<Type> types;
  private final List<Integer> leftTerms;

  /** By key, and then with the nearest first. The last row is padding, and matches nothing. */
  private final Batch right;

  private final List<Column> rightTerms;

  /** The right rows have weights above zero. */
  OneOffAsOf(Rel.AsOf join, Batch all) {
    this.join = join;
    leftTerms = places(join.leftTerms());
    types = Ops.types(join.leftTerms());
    List<Integer> terms = places(join.rightTerms().subList(0, leftTerms.size()));
    List<Column> unsorted = all.columns(terms);
    Batch rows = all.where(row -> canMatch(unsorted, row));
    List<SortKey> byKey =
        join.keys().stream().map(key -> new SortKey(key.right(), false, false)).toList();
    int[] order =
        new SortColumns(join.right().types(), Lists.concat(byKey, join.order()))
            .firstRows(rows, rows.size());
    right =
        Batch.concat(
            List.of(
                rows.gather(order, 0, order.length),
                Batch.inserts(Batch.nulls(join.right().types(), 1), 1)));
    rightTerms = right.columns(terms);
  }

  void addLeft(Batch rows, Consumer<Batch> out) {
    Batches.slices(rows, Batches.ROWS_MAX / join.count(), slice -> out.accept(joined(slice)));
  }

  private Batch joined(Batch left) {
    List<Column> terms = left.columns(leftTerms);
    IntArrayList lefts = new IntArrayList();
    IntArrayList rights = new IntArrayList();
    LongArrayList weights = new LongArrayList();
    int padding = right.size() - 1;
    for (int row = 0; row < left.size(); row++) {
      long wanted = join.count();
      int match = canMatch(terms, row) ? firstCandidate(terms, row) : padding;
      while (wanted > 0 && match < padding && compareKeys(match, terms, row) == 0) {
        long copies = Math.min(wanted, right.weights()[match]);
        lefts.add(row);
        rights.add(match++);
        weights.add(copies * left.weights()[row]);
        wanted -= copies;
      }
      if (wanted == join.count()) {
        lefts.add(row);
        rights.add(padding);
        weights.add(left.weights()[row]);
      }
    }
    return new Batch(
        Lists.concat(
            left.gather(lefts.buffer, 0, lefts.size()).columns(),
            right.gather(rights.buffer, 0, rights.size()).columns()),
        weights.toArray());
  }

  /** The first right row that is not before a left row's matches. */
  private int firstCandidate(List<Column> terms, int row) {
    int low = 0;
    for (int high = right.size() - 1; low < high; ) {
      int middle = (low + high) >>> 1;
      int order = compareKeys(middle, terms, row);
      if (order == 0) {
        order =
            Ordering.compare(types.getLast(), rightTerms.getLast(), middle, terms.getLast(), row);
        order = join.looksBack() ? -Integer.signum(order) : order;
      }
      if (order < 0 || (order == 0 && join.isStrict())) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  private int compareKeys(int match, List<Column> terms, int row) {
    int order = 0;
    for (int at = 0; order == 0 && at < join.keys().size(); at++) {
      boolean isRightNull = rightTerms.get(at).mark(match) == Marks.NULL;
      boolean isLeftNull = terms.get(at).mark(row) == Marks.NULL;
      order =
          isRightNull || isLeftNull
              ? Boolean.compare(isRightNull, isLeftNull)
              : Ordering.compare(types.get(at), rightTerms.get(at), match, terms.get(at), row);
    }
    return order;
  }

  private boolean canMatch(List<Column> terms, int row) {
    for (int at = 0; at < terms.size(); at++) {
      byte mark = terms.get(at).mark(row);
      boolean nullsMatch = at < join.keys().size() && join.keys().get(at).nullsMatch();
      if (mark != Marks.VALUE && !(mark == Marks.NULL && nullsMatch)) {
        return false;
      }
    }
    return true;
  }

  private static List<Integer> places(List<Expr> columns) {
    return columns.stream().map(column -> ((Expr.Input) column).index()).toList();
  }
}
