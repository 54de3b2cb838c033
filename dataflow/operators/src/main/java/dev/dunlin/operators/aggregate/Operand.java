package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What an aggregate reads: an argument, in the rows where a filter is true. */
final class Operand {
  private static final int ABSENT = -1;
  private static final int COMPUTED = -2;

  /** The input's columns that the argument and the filter are, if they are plain columns. */
  final int argumentPlace;

  private final int filterPlace;
  private final Evaluator argument;
  private final @Nullable Evaluator filter;

  /** An operand in one batch. */
  static final class Cells {
    final Column values;

    /** Each row's weight if it has a value that counts, or else 0. */
    final long[] weights;

    /** The mark of the error in each row's filter or argument, or 0. Null if there is none. */
    final long @Nullable [] errors;

    Cells(Column values, long[] weights, long @Nullable [] errors) {
      this.values = values;
      this.weights = weights;
      this.errors = errors;
    }
  }

  Operand(Expr argument, Expr filter) {
    argumentPlace = placeOf(argument);
    filterPlace = placeOf(filter);
    this.argument = Evaluator.compile(argument);
    this.filter = filter.equals(Ops.TRUE) ? null : Evaluator.compile(filter);
  }

  /** Whether it computes nothing, which the methods that take a selection need. */
  boolean isPlain() {
    return argumentPlace != COMPUTED && filterPlace != COMPUTED;
  }

  @Nullable SharedColumn argumentIn(Selection selection) {
    return argumentPlace == ABSENT ? null : selection.columns()[argumentPlace];
  }

  @Nullable SharedColumn filterIn(Selection selection) {
    return filterPlace == ABSENT ? null : selection.columns()[filterPlace];
  }

  boolean hasErrorsIn(Selection selection) {
    return (argumentPlace != ABSENT && selection.columns()[argumentPlace].hasErrors())
        || (filterPlace != ABSENT && selection.columns()[filterPlace].hasErrors());
  }

  /**
   * Whether it is known that no row counts, as in a call that only a family's other members have.
   */
  boolean isIdleIn(Selection selection) {
    return (argumentPlace != ABSENT && !selection.columns()[argumentPlace].hasValues())
        || (filterPlace != ABSENT && selection.columns()[filterPlace].magnitudeBits() == 0);
  }

  boolean isIdleIn(List<Selection> selections) {
    for (Selection selection : selections) {
      if (!isIdleIn(selection)) {
        return false;
      }
    }
    return true;
  }

  private static int placeOf(Expr expression) {
    if (expression instanceof Expr.Input input) {
      return input.index();
    }
    return expression.equals(Ops.TRUE) ? ABSENT : COMPUTED;
  }

  Cells select(Batch rows) {
    Column values = argument.evaluate(rows);
    LongColumn passed = filter == null ? null : (LongColumn) filter.evaluate(rows);
    if (passed == null && values.marks() == null) {
      return new Cells(values, rows.weights(), null);
    }
    long[] weights = new long[rows.size()];
    long[] errors = null;
    for (int row = 0; row < weights.length; row++) {
      // As in PostgreSQL, the argument of a row that the filter rejects cannot fail.
      boolean passes = passed == null || passed.values()[row] != 0;
      byte mark = passed == null || passes ? values.mark(row) : passed.mark(row);
      if (Marks.isError(mark)) {
        errors = errors == null ? new long[weights.length] : errors;
        errors[row] = mark;
      } else if (passes && mark == Marks.VALUE) {
        weights[row] = rows.weights()[row];
      }
    }
    return new Cells(values, weights, errors);
  }
}
