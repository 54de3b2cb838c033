package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.DOUBLE;
import static dev.dunlin.core.Type.INTERVAL;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.TIMESTAMPTZ;
import static dev.dunlin.core.Type.UNKNOWN;

import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Extraction;
import dev.dunlin.expr.value.Truncation;
import dev.dunlin.expr.value.Zones;
import java.math.BigDecimal;

/** The forms of functions on a timestamptz that take the session's time zone as a last argument. */
public final class ZonedFunctions {
  /** Converts to the call's own type, to or from a timestamptz. */
  public static final String CAST = "cast_in_zone";

  public static final String ADD = "add_in_zone";
  public static final String AGE = "age_in_zone";
  public static final String TRUNCATE = "date_trunc_in_zone";
  public static final String EXTRACT = "extract_in_zone";
  public static final String DATE_PART = "date_part_in_zone";

  private ZonedFunctions() {}

  static void addTo(FunctionTable table) {
    table
        .define(CAST, UNKNOWN, TEXT)
        .compilesTo(
            UNKNOWN,
            call ->
                Boxed.strict(
                    call,
                    row ->
                        Conversions.inZone(
                            row.type(0), call.type(), row.cell(0), Zones.named(row.text(1)))));
    table
        .define(ADD, TIMESTAMPTZ, INTERVAL, TEXT)
        .returns(
            TIMESTAMPTZ, row -> Zones.add(Zones.named(row.text(2)), row.whole(0), row.interval(1)));
    table.define(TRUNCATE, TEXT, TIMESTAMPTZ, TEXT).returns(TIMESTAMPTZ, ZonedFunctions::truncated);
    table
        .define(EXTRACT, TEXT, TIMESTAMPTZ, TEXT)
        .returns(TimeFunctions::fieldType, ZonedFunctions::field);
    table
        .define(DATE_PART, TEXT, TIMESTAMPTZ, TEXT)
        .returns(DOUBLE, row -> field(row).doubleValue());
  }

  static long truncated(Arguments row) {
    return Truncation.inZone(row.text(0), row.whole(1), Zones.named(row.text(2)));
  }

  private static BigDecimal field(Arguments row) {
    return Extraction.inZone(row.text(0), row.whole(1), Zones.named(row.text(2)));
  }
}
