package dev.dunlin.operators.aggregate;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import org.jspecify.annotations.Nullable;

/** What an aggregate reads: an argument, in the rows where a filter is true. */
final class Operand {
  private final Evaluator argument;
  private final @Nullable Evaluator filter;

  /** An operand in one batch. */
  static final class Selection {
    final Column values;

    /** Each row's weight if it has a value that counts, or else 0. */
    final long[] weights;

    /** The mark of the error in each row's filter or argument, or 0. Null if there is none. */
    final long @Nullable [] errors;

    Selection(Column values, long[] weights, long @Nullable [] errors) {
      this.values = values;
      this.weights = weights;
      this.errors = errors;
    }
  }

  Operand(Expr argument, Expr filter) {
    this.argument = Evaluator.compile(argument);
    this.filter = filter.equals(Ops.TRUE) ? null : Evaluator.compile(filter);
  }

  Selection select(Batch rows) {
    Column values = argument.evaluate(rows);
    LongColumn passed = filter == null ? null : (LongColumn) filter.evaluate(rows);
    if (passed == null && values.marks() == null) {
      return new Selection(values, rows.weights(), null);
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
    return new Selection(values, weights, errors);
  }
}
