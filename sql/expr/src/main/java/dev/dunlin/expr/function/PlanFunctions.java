package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BIGINT;
import static dev.dunlin.core.Type.INTERVAL;
import static dev.dunlin.core.Type.NUMERIC;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.TIMESTAMP;
import static dev.dunlin.core.Type.TIMESTAMPTZ;
import static dev.dunlin.core.Type.UNKNOWN;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.kernel.Kernels;
import dev.dunlin.expr.kernel.TimeSteps;
import dev.dunlin.expr.kernel.Windows;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.JsonSortKey;
import dev.dunlin.expr.value.Series;
import dev.dunlin.expr.value.SortText;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Zones;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/**
 * The functions that series, time windows, joins bounded in time and ordered aggregates are planned
 * with.
 */
public final class PlanFunctions {
  /** How many values there are from a start to a stop by a step. Times take a zone too. */
  public static final String SERIES_LENGTH = "series_length";

  /** The time after some steps from a start, in a zone. */
  public static final String SERIES_TIME = "series_time";

  /** A time with so many decimals in its seconds, as a cast to {@code timestamp(p)} gives it. */
  public static final String ROUND_TIME = "round_time";

  /** When a zone's clocks first show a time. */
  public static final String FIRST_READING = "first_reading";

  /** For a zone and an instant: the highest time that the zone's clocks have shown by then. */
  public static final String HIGHEST_READING = "highest_reading";

  /** For a cell, a width and an origin: the number of the bucket of that width that holds it. */
  public static final String BUCKET = "bucket_number";

  /** Its first argument. See {@link EventTime#markWindow}. */
  public static final String WINDOW_BOUND = "window_bound";

  /** Its argument. See {@link EventTime#markNoWindow}. */
  public static final String NO_WINDOW = "no_window";

  /** Its argument: a join's condition that holds for at most one right row of a left row's key. */
  public static final String ONE_MATCH = "one_match";

  /** For a value, whether it is descending and whether NULLs are first: its {@link SortText}. */
  public static final String SORT_TEXT = "sort_text";

  /**
   * For a text, a JSONB and a text: the two texts around its {@link JsonSortKey}, or around nothing
   * for NULL. It may be longer than a text that a query makes.
   */
  public static final String AROUND_SORT_KEY = "around_sort_key";

  /** For an array of texts and a length: the start of each. */
  public static final String CUT_ELEMENTS = "cut_elements";

  /**
   * For a value's text, a key's cell and its column's precision: that cell, which fails if it was
   * rounded.
   */
  public static final String EXACT_KEY = "exact_key_cell";

  /** A float as a NUMERIC, with every digit of its binary value. */
  public static final String EXACT_VALUE = "exact_value";

  /** A NUMERIC times itself, with more decimals than a NUMERIC may show if it takes that. */
  public static final String EXACT_SQUARE = "exact_square";

  /**
   * For a count, a sum and a sum of squares: a variance's numerator, which is not rounded either.
   */
  public static final String SPREAD = "exact_spread";

  /** The square root of a NUMERIC that is not negative, rounded once, to that number's scale. */
  public static final String ROOT_AT_SCALE = "root_at_scale";

  private PlanFunctions() {}

  static void addTo(FunctionTable table) {
    OrderKeys.addTo(table);
    table.define(EXACT_VALUE, Type.DOUBLE).returns(NUMERIC, row -> Floats.exact(row.real(0)));
    table
        .define(EXACT_KEY, TEXT, UNKNOWN, Type.INTEGER)
        .returns(
            arguments -> arguments.get(1).type(),
            row -> exactKey(row.type(1), (int) row.whole(2), row.text(0), row.cell(1)));
    table.define(EXACT_SQUARE, NUMERIC).returns(NUMERIC, row -> square(row.decimal(0)));
    table
        .define(SPREAD, NUMERIC, NUMERIC, NUMERIC)
        .returns(
            NUMERIC,
            row ->
                Decimals.bounded(row.decimal(0))
                    .multiply(row.decimal(2))
                    .subtract(square(row.decimal(1))));
    table.define(ROOT_AT_SCALE, NUMERIC).returns(NUMERIC, row -> rootAtScale(row.decimal(0)));
    table
        .define(SERIES_LENGTH, NUMERIC, NUMERIC, NUMERIC)
        .returns(BIGINT, row -> Series.length(row.decimal(0), row.decimal(1), row.decimal(2)));
    for (Type type : List.of(TIMESTAMP, TIMESTAMPTZ)) {
      table
          .define(ROUND_TIME, type, Type.INTEGER)
          .returns(type, row -> Timestamps.round(row.whole(0), (int) row.whole(1)));
      table
          .define(SERIES_LENGTH, type, type, INTERVAL, TEXT)
          .returns(
              BIGINT,
              row ->
                  Series.length(
                      row.whole(0), row.whole(1), row.interval(2), Zones.named(row.text(3))));
      table
          .define(SERIES_TIME, type, BIGINT, INTERVAL, TEXT)
          .returns(
              type,
              row ->
                  Series.time(
                      row.whole(0), row.whole(1), row.interval(2), Zones.named(row.text(3))))
          .specialised(PlanFunctions::evenSeries);
    }
    table
        .define(FIRST_READING, TEXT, TIMESTAMP)
        .returns(TIMESTAMPTZ, row -> Zones.firstInstant(Zones.named(row.text(0)), row.whole(1)));
    table
        .define(HIGHEST_READING, TEXT, TIMESTAMPTZ)
        .returns(TIMESTAMP, row -> Zones.highestLocal(Zones.named(row.text(0)), row.whole(1)));
    table
        .define(SORT_TEXT, UNKNOWN, Type.BOOLEAN, Type.BOOLEAN)
        .compilesTo(
            TEXT,
            call ->
                Boxed.takingNulls(
                    call,
                    row ->
                        SortText.of(
                            row.type(0),
                            row.isNull(0) ? null : row.cell(0),
                            row.whole(1) != 0,
                            row.whole(2) != 0)));
    table
        .define(AROUND_SORT_KEY, TEXT, Type.JSONB, TEXT)
        .compilesTo(
            TEXT,
            call ->
                Boxed.takingNulls(
                    call,
                    row ->
                        row.isNull(0) || row.isNull(2)
                            ? null
                            : row.text(0)
                                + (row.isNull(1) ? "" : JsonSortKey.of(row.text(1)))
                                + row.text(2)));
    Type texts = Type.arrayOf(TEXT);
    table
        .define(CUT_ELEMENTS, texts, Type.INTEGER)
        .returns(
            texts,
            row ->
                ArrayCells.map(
                    texts, texts, row.text(0), each -> Texts.left((String) each, row.whole(1))));
    table
        .define(BUCKET, UNKNOWN, BIGINT, BIGINT)
        .returns(BIGINT, _ -> null)
        .neverFails()
        .specialised(PlanFunctions::buckets);
    table
        .define(ONE_MATCH, Type.BOOLEAN)
        .returns(Type.BOOLEAN, row -> row.cell(0))
        .neverFails()
        .specialised(PlanFunctions::firstArgument);
    for (Type time : List.of(Type.DATE, TIMESTAMP, TIMESTAMPTZ)) {
      table
          .define(WINDOW_BOUND, time, UNKNOWN, BIGINT)
          .returns(time, row -> row.cell(0))
          .neverFails()
          .specialised(PlanFunctions::firstArgument);
      table
          .define(NO_WINDOW, time)
          .returns(time, row -> row.cell(0))
          .neverFails()
          .specialised(PlanFunctions::firstArgument);
    }
  }

  private static @Nullable Kernel evenSeries(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    TimeSteps step = TimeSteps.of(arguments.get(2), 1);
    return step != null && arguments.getLast().equals(new Expr.Literal(TEXT, "UTC"))
        ? step.after(arguments.get(0), arguments.get(1))
        : null;
  }

  /** Null, for a result that is always NULL, unless the call is as the planner writes it. */
  private static @Nullable Kernel buckets(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    return arguments.getFirst().type().heldAsLong()
            && arguments.get(1) instanceof Expr.Literal(Type _, Long width)
            && width > 0
            && arguments.get(2) instanceof Expr.Literal(Type _, Long origin)
        ? new Windows(width, origin).numbers(arguments.getFirst())
        : null;
  }

  /** Its argument is bounded, so that squares of squares cannot grow without end. */
  private static BigDecimal square(BigDecimal value) {
    return Decimals.bounded(value).pow(2);
  }

  private static BigDecimal rootAtScale(BigDecimal value) {
    int scale = Math.max(0, value.scale());
    BigInteger twice = value.abs().movePointRight(2 * scale).toBigInteger().shiftLeft(2).sqrt();
    return new BigDecimal(twice.add(BigInteger.ONE).shiftRight(1), scale);
  }

  private static Kernel firstArgument(Expr.Call call) {
    return Kernels.compile(call.arguments().getFirst());
  }

  private static Object exactKey(Type ofValue, int precision, String text, Object cell) {
    // No expression's type has the precision of a time.
    Type type = new Type(ofValue.kind(), precision, ofValue.scale(), ofValue.elementType());
    try {
      ExactValues.checkWholeKey(type, text, cell);
      return cell;
    } catch (NumberFormatException | NoSuchElementException _) {
      // A query may call it with a text that the cell was not made from.
      throw SqlException.roundedKey(type);
    }
  }
}
