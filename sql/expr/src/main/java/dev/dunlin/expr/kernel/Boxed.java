package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Json;
import dev.dunlin.expr.value.JsonText;
import dev.dunlin.expr.value.Lengths;
import java.math.BigDecimal;
import java.util.IntSummaryStatistics;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs any function a row at a time, and turns what it throws into an error mark. */
public final class Boxed implements Kernel {
  /** A function of one row. */
  public interface Body {
    /**
     * Gives a cell of the result's type or null; or a Boolean, Integer, Double, BigDecimal or Json,
     * which is made into one. An {@link ArithmeticException} means that the result is out of range.
     */
    @Nullable Object apply(Arguments row);
  }

  private final Kernel[] arguments;
  private final Type[] argumentTypes;
  private final List<Expr> sources;
  private final Type type;
  private final Body body;
  private final boolean strict;
  private long growthMax = Integer.MAX_VALUE;

  private Boxed(Expr.Call call, Body body, boolean strict) {
    arguments = Kernels.compileAll(call.arguments());
    argumentTypes = Ops.types(call.arguments()).toArray(Type[]::new);
    sources = call.arguments();
    type = call.type();
    this.body = body;
    this.strict = strict;
  }

  /** The body runs only where every argument is a value. */
  public static Kernel strict(Expr.Call call, Body body) {
    return new Boxed(call, body, true);
  }

  /** The body runs wherever no argument is an error. */
  public static Kernel takingNulls(Expr.Call call, Body body) {
    return new Boxed(call, body, false);
  }

  /** See {@link Ops#LIMIT_GROWTH}. */
  Kernel growingAtMost(long characters) {
    growthMax = characters;
    return this;
  }

  @Override
  public Column evaluate(Rows rows) {
    Column[] columns = Kernels.evaluateAll(arguments, rows);
    Result result = new Result(type.heldAsLong(), rows.count());
    for (Column column : columns) {
      byte[] marks = column.marks();
      for (int row = 0; marks != null && row < marks.length; row++) {
        result.raise(row, strict || Marks.isError(marks[row]) ? marks[row] : Marks.VALUE);
      }
    }
    Arguments cursor = new Arguments(argumentTypes, columns);
    for (int row = 0; row < rows.count(); row++) {
      if (!result.isMarked(row)) {
        cursor.moveTo(row);
        Object made = null;
        try {
          Object value = cell(body.apply(cursor));
          checkGrowth(value, columns, row);
          made = value;
          result.set(row, made);
        } catch (SqlException e) {
          result.raise(row, Marks.error(e));
        } catch (ArithmeticException _) {
          result.raise(row, Marks.error(Errors.outOfRange(type)));
        }
        if (made instanceof String text && text.length() > TextBudget.SHORT_MAX) {
          TextBudget.spend(Math.max(0, text.length() - lengthsRead(columns, row).getMax()));
        }
      }
    }
    return result.build();
  }

  private void checkGrowth(@Nullable Object made, Column[] columns, int row) {
    int length = Lengths.of(made);
    if (length > growthMax && length > growthMax + 2 * lengthsRead(columns, row).getSum()) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED,
          "a function makes too long a " + (made instanceof String ? "text" : "number"));
    }
  }

  /** A constant does not count, as it is held once for all the rows. */
  private IntSummaryStatistics lengthsRead(Column[] columns, int row) {
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    lengths.accept(0);
    for (int c = 0; c < columns.length; c++) {
      if (!(sources.get(c) instanceof Expr.Literal)) {
        lengths.accept(Lengths.of(columns[c].cell(row)));
      }
    }
    return lengths;
  }

  private @Nullable Object cell(@Nullable Object value) {
    return switch (value) {
      case BigDecimal number -> Decimals.cell(type, number);
      case Long number -> Integers.fit(type, number);
      case Integer number -> number.longValue();
      case Boolean truth -> truth ? 1L : 0L;
      case Double number -> Floats.cell(type, number);
      case Json json -> JsonText.format(json);
      case null, default -> value;
    };
  }
}
