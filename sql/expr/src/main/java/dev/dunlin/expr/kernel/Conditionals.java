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
    return condition instanceof ColumnTest test
        ? new ColumnTest.OrError(test)
        : new TrueOrError(condition);
  }

  private record TrueOrError(Kernel condition) implements Kernel {
    @Override
    public Column evaluate(Rows rows) {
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
    }

    /** Until a part of an AND gives a NULL or an error, that is a plain filter. */
    @Override
    public Rows narrow(Rows rows) {
      if (!(condition instanceof Junction all && all.needsAll)) {
        return rows.where(longs(rows));
      }
      Rows left = rows;
      for (int i = 0; i < all.parts.length && left.count() > 0; i++) {
        LongColumn truths = all.parts[i].longs(left);
        if (truths.marks() != null) {
          return left.where(longs(left));
        }
        left = left.where(truths);
      }
      return left;
    }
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
      byte[] marks = first.marks();
      if (marks == null || choices.length == 1) {
        return first;
      }
      Result result = Result.withoutNulls(first);
      int[] open = new int[rows.count()];
      int openCount = 0;
      for (int row = 0; row < open.length; row++) {
        open[openCount] = row;
        openCount += marks[row] == Marks.NULL ? 1 : 0;
      }
      for (int choice = 1; choice < choices.length && openCount > 0; choice++) {
        Column column = choices[choice].evaluate(rows.pick(open, openCount));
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
