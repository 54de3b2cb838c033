package dev.dunlin.operators.order;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Ordering;
import dev.dunlin.expr.function.OrderKeys;
import dev.dunlin.store.Cells;
import dev.dunlin.store.SortedRows;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;

/**
 * A total order of rows: by some terms, and then by all the rows' values. Errors come first, the
 * largest mark before the others. Values that are equal in SQL but not the same, such as 1.0 and
 * 1.00, are told apart last, so that the order never depends on which came first.
 */
public final class RowOrder implements SortedRows.Order {
  private final Term[] terms;
  private final Term[] values;

  /** One column to sort by. */
  public record Term(int cell, Type type, boolean descending, boolean nullsFirst) {}

  /** Ties in {@code terms} are broken by the first cells of the rows, of these {@code types}. */
  public RowOrder(List<Term> terms, List<Type> types) {
    this.terms = terms.toArray(Term[]::new);
    values = new Term[types.size()];
    Arrays.setAll(values, cell -> new Term(cell, types.get(cell), false, false));
  }

  /** The error in a row's first term, or {@link Marks#VALUE} if there is none. */
  public byte leadingError(Cells rows, int row) {
    byte mark = terms.length == 0 ? Marks.VALUE : rows.mark(row, terms[0].cell());
    return Marks.isError(mark) ? mark : Marks.VALUE;
  }

  /** Compares by the terms alone. */
  public int compareTerms(Cells rows, int first, int second) {
    return compareBy(terms, false, rows, first, second);
  }

  @Override
  public int compare(Cells rows, int first, int second) {
    int comparison = compareTerms(rows, first, second);
    return comparison != 0 ? comparison : compareBy(values, true, rows, first, second);
  }

  @Override
  public long prefix(Cells rows, int row) {
    Term[] leading = terms.length > 0 ? terms : values;
    for (Term term : leading) {
      byte mark = rows.mark(row, term.cell());
      if (mark != Marks.VALUE) {
        return term.nullsFirst() || Marks.isError(mark) ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
      if (term.type().kind() != Type.Kind.BOOLEAN) {
        long ascending = ascendingPrefix(term, rows, row);
        return term.descending() ? ~ascending : ascending;
      }
      // A flag tells few rows apart, so where it is false the next term decides.
      if (rows.longCell(row, term.cell()) != 0) {
        return term.descending() ? Long.MIN_VALUE : Long.MAX_VALUE;
      }
    }
    return 0;
  }

  /** SQL's order, in which only values that are the same bit for bit are equal. */
  public static int compareExactly(Type type, long first, long second) {
    int comparison = Ordering.compareLongs(type, first, second);
    return comparison != 0 ? comparison : Long.compare(first, second);
  }

  /** The same for boxed cells. */
  public static int compareExactly(Type type, Object first, Object second) {
    if (first instanceof Long number) {
      return compareExactly(type, number.longValue(), ((Long) second).longValue());
    }
    int comparison = Ordering.compareObjects(type, first, second);
    return comparison != 0 || first.equals(second)
        ? comparison
        : first.toString().compareTo(second.toString());
  }

  private static long ascendingPrefix(Term term, Cells rows, int row) {
    int cell = term.cell();
    return switch (term.type().kind()) {
      case REAL, DOUBLE -> OrderKeys.of(Double.longBitsToDouble(rows.longCell(row, cell)));
      default -> {
        if (term.type().heldAsLong()) {
          yield rows.longCell(row, cell);
        }
        yield rows.objectCell(row, cell) instanceof BigDecimal number
            ? OrderKeys.of(number.doubleValue())
            : 0;
      }
    };
  }

  private static int compareBy(Term[] terms, boolean exact, Cells rows, int first, int second) {
    for (Term term : terms) {
      int comparison = compareCells(term, exact, rows, first, second);
      if (comparison != 0) {
        return comparison;
      }
    }
    return 0;
  }

  /** If {@code exact}, only cells that are the same bit for bit are equal. */
  public static int compareCells(Term term, boolean exact, Cells rows, int first, int second) {
    int cell = term.cell();
    byte firstMark = rows.mark(first, cell);
    byte secondMark = rows.mark(second, cell);
    if (firstMark != Marks.VALUE || secondMark != Marks.VALUE) {
      boolean markFirst =
          term.nullsFirst() || Marks.isError(firstMark) || Marks.isError(secondMark);
      return markFirst ? Byte.compare(secondMark, firstMark) : Byte.compare(firstMark, secondMark);
    }
    Type type = term.type();
    int comparison;
    if (type.heldAsLong()) {
      long a = rows.longCell(first, cell);
      long b = rows.longCell(second, cell);
      comparison = exact ? compareExactly(type, a, b) : Ordering.compareLongs(type, a, b);
    } else {
      Object a = requireNonNull(rows.objectCell(first, cell));
      Object b = requireNonNull(rows.objectCell(second, cell));
      comparison = exact ? compareExactly(type, a, b) : Ordering.compareObjects(type, a, b);
    }
    return term.descending() ? -Integer.signum(comparison) : comparison;
  }
}
