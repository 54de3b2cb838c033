package dev.dunlin.expr.kernel;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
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
import java.util.Arrays;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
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

  /** The meter hears of the rows in runs, each of about this time or this many rows at most. */
  private static final long RUN_NANOS = 50_000;

  private static final int RUN_ROWS_MAX = 128;

  /** Shorter values are not charged one by one. They count as part of their rows. */
  public static final int SHORT_LENGTH_MAX = 1024;

  /** A longer value is charged even if it is no longer than what it was made from. */
  private static final int COPIED_LENGTH_MAX = 32 << 10;

  private final Expr.Call call;

  private final Kernel[] arguments;
  private final Type[] argumentTypes;

  private final Type type;
  private final Body body;
  private final boolean strict;
  private long growthMax = Integer.MAX_VALUE;

  /** Only a guess from the last run, so threads may race on it. */
  private int runRows = 1;

  private Boxed(Expr.Call call, Body body, boolean strict) {
    arguments = Kernels.compileAll(call.arguments());
    argumentTypes = Ops.types(call.arguments()).toArray(Type[]::new);
    this.call = call;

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
    Meter meter = Meter.current();
    Result result = new Result(type.heldAsLong(), rows.count());
    Column[] columns = Kernels.evaluateAll(arguments, rows);
    for (Column column : columns) {
      byte[] marks = column.marks();
      for (int row = 0; marks != null && row < marks.length; row++) {
        result.raise(row, strict || Marks.isError(marks[row]) ? marks[row] : Marks.VALUE);
      }
    }
    Arguments cursor =
        new Arguments(
            argumentTypes, columns, (row, length) -> checkGrowth("text", length, columns, row));
    int row = 0;
    long nanos = meter.nanos();
    while (row < rows.count() && meter.admits(call)) {
      int from = row;
      int to = Math.min(rows.count(), from + runRows);
      long grownBytes = 0;
      for (; row < to && grownBytes == 0; row++) {
        grownBytes = result.isMarked(row) ? 0 : compute(cursor, columns, row, result, meter);
      }
      long runNanos = meter.nanos() - nanos;
      nanos += runNanos;
      int nextRows = runNanos > RUN_NANOS ? 1 + runRows / 4 : Math.min(2 * runRows, RUN_ROWS_MAX);
      if (nextRows != runRows) {
        runRows = nextRows;
      }
      meter.computed(call, row - from, runNanos, grownBytes);
    }
    return stopped(result, row, rows);
  }

  Optional<SqlException> errorOfConstants() {
    Column[] columns = Kernels.evaluateAll(arguments, Rows.all(Batch.inserts(List.of(), 1)));
    try {
      var _ = body.apply(new Arguments(argumentTypes, columns, (_, _) -> {}));
      return Optional.empty();
    } catch (SqlException error) {
      return Optional.of(error);
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
  }

  /** Marks the rows from {@code first} on, if there are any, as never computed. */
  static Column stopped(Result result, int first, Rows rows) {
    for (int row = first; row < rows.count(); row++) {
      result.raise(row, Marks.halted());
    }
    return result.build();
  }

  /** Fills one cell. If that is long, it says by how much it is longer than what was read. */
  private long compute(Arguments cursor, Column[] columns, int row, Result result, Meter meter) {
    cursor.moveTo(row);
    Object value;
    int length;
    try {
      value = cell(body.apply(cursor));
      length = Lengths.of(value);
      checkGrowth(value instanceof String ? "text" : "number", length, columns, row);
      result.set(row, value);
    } catch (SqlException e) {
      result.raise(row, Marks.error(e));
      return 0;
    } catch (ArithmeticException _) {
      result.raise(row, Marks.error(Errors.outOfRange(type)));
      return 0;
    }
    if (length <= SHORT_LENGTH_MAX) {
      return 0;
    }
    int longestRead = lengthsRead(columns, row).getMax();
    if (length > COPIED_LENGTH_MAX && !isArgument(value, columns, row)) {
      meter.copied(Math.min(length, longestRead));
    }
    return Math.max(0, length - longestRead);
  }

  @SuppressWarnings("ReferenceEquality") // The same object takes no more memory.
  private static boolean isArgument(@Nullable Object value, Column[] columns, int row) {
    return Arrays.stream(columns).anyMatch(column -> column.cell(row) == value);
  }

  private void checkGrowth(String made, long length, Column[] columns, int row) {
    if (length > growthMax && length > growthMax + 2 * lengthsRead(columns, row).getSum()) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, "a function makes too long a " + made);
    }
  }

  /** A constant does not count, as it is held once for all the rows. */
  private IntSummaryStatistics lengthsRead(Column[] columns, int row) {
    IntSummaryStatistics lengths = new IntSummaryStatistics();
    lengths.accept(0);
    for (int c = 0; c < columns.length; c++) {
      if (!(call.arguments().get(c) instanceof Expr.Literal)) {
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
