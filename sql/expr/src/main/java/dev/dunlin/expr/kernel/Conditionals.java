package dev.dunlin.expr.kernel;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Ordering;
import java.util.Arrays;
import java.util.List;

/** The kernels that look at NULLs and errors, and do not just pass them on. */
final class Conditionals {
  private Conditionals() {}

  static Kernel isNull(Kernel operand) {
    return rows -> {
      byte[] marks = operand.evaluate(rows).marks();
      Result result = new Result(true, rows.count());
      for (int row = 0; marks != null && row < marks.length; row++) {
        result.longs[row] = marks[row] == Marks.NULL ? 1 : 0;
        raiseError(result, row, marks[row]);
      }
      return result.build();
    };
  }

  static Kernel isError(Kernel operand) {
    return rows -> {
      byte[] marks = operand.evaluate(rows).marks();
      long[] truths = new long[rows.count()];
      for (int row = 0; marks != null && row < marks.length; row++) {
        truths[row] = Marks.isError(marks[row]) ? 1 : 0;
      }
      return new LongColumn(truths);
    };
  }

  /** A BOOLEAN with true in place of each error. */
  static Kernel trueOrError(Kernel condition) {
    if (condition instanceof ColumnTest test) {
      return new ColumnTest.OrError(test);
    }
    return rows -> {
      LongColumn truths = condition.longs(rows);
      if (truths.marks() == null) {
        return truths;
      }
      Result result = new Result(true, rows.count());
      for (int row = 0; row < rows.count(); row++) {
        if (Marks.isError(truths.mark(row))) {
          result.longs[row] = 1;
        } else {
          result.copy(row, truths, row);
        }
      }
      return result.build();
    };
  }

  static Kernel unlessError(Expr.Call call) {
    Kernel[] arguments = Kernels.compileAll(call.arguments());
    return rows -> {
      Column value = arguments[0].evaluate(rows);
      Result errors = null;
      for (int i = 1; i < arguments.length; i++) {
        byte[] marks = arguments[i].evaluate(rows).marks();
        for (int row = 0; marks != null && row < marks.length; row++) {
          if (Marks.isError(marks[row])) {
            errors =
                errors == null ? new Result(value instanceof LongColumn, marks.length) : errors;
            errors.raise(row, marks[row]);
          }
        }
      }
      if (errors == null) {
        return value;
      }
      for (int row = 0; row < rows.count(); row++) {
        if (!errors.isMarked(row)) {
          errors.copy(row, value, row);
        }
      }
      return errors.build();
    };
  }

  /** CASE. Each part is computed only for the rows that reach it. */
  static Kernel choose(Expr.Call call) {
    Kernel[] parts = Kernels.compileAll(call.arguments());
    boolean heldAsLong = call.type().heldAsLong();
    return rows -> {
      Result result = new Result(heldAsLong, rows.count());
      int[] open = Arrays.copyOf(Rows.counting(rows.count()), rows.count());
      int[] taken = new int[open.length];
      int openCount = open.length;
      for (int part = 0; part + 1 < parts.length && openCount > 0; part += 2) {
        LongColumn condition = parts[part].longs(rows.pick(open, openCount));
        long[] truths = condition.values();
        int takenCount = 0;
        openCount = 0;
        for (int i = 0; i < truths.length; i++) {
          if (!raiseError(result, open[i], condition.mark(i))) {
            taken[takenCount] = open[i];
            open[openCount] = open[i];
            takenCount += (int) truths[i];
            openCount += 1 - (int) truths[i];
          }
        }
        fill(result, parts[part + 1], rows, taken, takenCount);
      }
      fill(result, parts[parts.length - 1], rows, open, openCount);
      return result.build();
    };
  }

  static Kernel coalesce(Expr.Call call) {
    Kernel[] choices = Kernels.compileAll(call.arguments());
    return rows -> {
      Column first = choices[0].evaluate(rows);
      if (first.marks() == null) {
        return first;
      }
      Result result = new Result(first instanceof LongColumn, rows.count());
      int[] open = Arrays.copyOf(Rows.counting(rows.count()), rows.count());
      int openCount = open.length;
      for (int choice = 0; choice < choices.length && openCount > 0; choice++) {
        Column column = choice == 0 ? first : choices[choice].evaluate(rows.pick(open, openCount));
        openCount = 0;
        for (int i = 0; i < column.size(); i++) {
          if (column.mark(i) == Marks.NULL && choice + 1 < choices.length) {
            open[openCount++] = open[i];
          } else {
            result.copy(open[i], column, i);
          }
        }
      }
      return result.build();
    };
  }

  /** The result keeps the first argument's scale, so only the comparison brings the two alike. */
  static Kernel nullIf(Expr.Call call) {
    Kernel[] arguments = Kernels.compileAll(call.arguments());
    List<Expr> sides = Ops.identity(Ops.types(call.arguments()));
    Expr same = Functions.call(Ops.EQUAL, sides);
    Kernel choice =
        choose(
            new Expr.Call(
                Ops.CASE,
                List.of(same, new Expr.Literal(call.type(), null), sides.getFirst()),
                call.type()));
    return rows ->
        choice.evaluate(
            Rows.all(Batch.inserts(List.of(Kernels.evaluateAll(arguments, rows)), rows.count())));
  }

  /** GREATEST or LEAST, which skip NULLs. */
  static Kernel extreme(Expr.Call call, Comparison better) {
    Kernel[] arguments = Kernels.compileAll(call.arguments());
    Type type = call.type();
    return rows -> {
      Column[] columns = Kernels.evaluateAll(arguments, rows);
      Result result = new Result(type.heldAsLong(), rows.count());
      for (int row = 0; row < rows.count(); row++) {
        Column best = columns[0];
        for (Column column : columns) {
          raiseError(result, row, column.mark(row));
          if (column.mark(row) == Marks.VALUE
              && (best.mark(row) != Marks.VALUE
                  || better.holds(Ordering.compare(type, column, row, best, row)))) {
            best = column;
          }
        }
        result.copy(row, best, row);
      }
      return result.build();
    };
  }

  private static void fill(Result result, Kernel branch, Rows rows, int[] indexes, int count) {
    if (count > 0) {
      Column column = branch.evaluate(rows.pick(indexes, count));
      for (int i = 0; i < count; i++) {
        result.copy(indexes[i], column, i);
      }
    }
  }

  /** Passes a mark on if it is an error, and says whether it was. */
  private static boolean raiseError(Result result, int row, byte mark) {
    if (Marks.isError(mark)) {
      result.raise(row, mark);
    }
    return Marks.isError(mark);
  }
}
