package dev.dunlin.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.client.protocol.CellCheck;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.ObjectColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.time.*;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CellsTest {
  @Test
  void javaValuesComeBackAsTheyWent() {
    Map.of(
            Type.BOOLEAN,
            true,
            Type.SMALLINT,
            -32768,
            Type.BIGINT,
            Long.MIN_VALUE,
            Type.numeric(12, 2),
            new BigDecimal("-19.99"),
            Type.NUMERIC,
            new BigDecimal("123456789012345678901234567890.10"),
            Type.REAL,
            0.1f,
            Type.varchar(2),
            "\uD83D\uDC26é",
            Type.DATE,
            LocalDate.of(1899, 12, 31),
            Type.TIMESTAMP,
            LocalDateTime.of(1969, 12, 31, 23, 59, 59, 999_999_000),
            Type.TIMESTAMPTZ,
            Instant.parse("2027-01-04T10:00:05.5Z"))
        .forEach((type, value) ->
            assertThat(JavaValues.fromCell(type, JavaValues.toCell(field(type), value)))
                .isEqualTo(value));
    assertThat(JavaValues.toCell(field(Type.numeric(5, 2)), new BigDecimal("-1.005")))
        .isEqualTo(-101L);
    assertThat(JavaValues.toCell(field(Type.NUMERIC), new BigDecimal("1E+3")))
        .isEqualTo(new BigDecimal("1000"));
  }

  @Test
  void onlySpacesPastACharsLengthAreCut() {
    Field fixed = field(new Type(Type.Kind.CHAR, 3, Type.ANY));
    assertThat(JavaValues.toCell(fixed, "😀     ")).isEqualTo("😀  ");
    assertRefused("22001", () -> JavaValues.toCell(fixed, "a  b "));
  }

  @Test
  void aVarcharIsNeverCutSinceItMayHaveBeenWidened() {
    Field varying = field(Type.varchar(3));
    assertThat(JavaValues.toCell(varying, "😀  ")).isEqualTo("😀  ");
    assertRefused("22001", () -> JavaValues.toCell(varying, "abc  "));
    assertRefused("22001", () -> JavaValues.toCell(varying, "a  b "));
  }

  @Test
  void javaValuesThatDoNotFitAreRefused() {
    assertRefused("22003", () -> JavaValues.toCell(field(Type.SMALLINT), 32768));
    assertRefused(
        "22003", () -> JavaValues.toCell(field(Type.numeric(4, 2)), new BigDecimal("99.995")));
    assertRefused(
        "22003", () -> JavaValues.toCell(field(Type.NUMERIC), new BigDecimal("1E+999999999")));
    assertRefused("22003", () -> JavaValues.toCell(field(Type.REAL), 1e300));
    assertRefused("22008", () -> JavaValues.toCell(field(Type.TIMESTAMP), LocalDateTime.MAX));
    assertRefused("22001", () -> JavaValues.toCell(field(Type.varchar(2)), "abc"));
    assertRefused("22021", () -> JavaValues.toCell(field(Type.TEXT), "a\uD83D"));
    assertRefused("42804", () -> JavaValues.toCell(field(Type.INTEGER), 1.5));
    assertRefused("42804", () -> JavaValues.toCell(field(Type.numeric(12, 2)), 0.1));
    assertRefused("42804", () -> JavaValues.toCell(field(Type.TIMESTAMP), Instant.EPOCH));
  }

  @Test
  void aKeyIsNeverRounded() {
    checkKey(Type.numeric(5, 2), new BigDecimal("1.500"), new BigDecimal("1.501"));
    checkKey(Type.TIME, LocalTime.MAX, LocalTime.NOON.withNano(1));
    checkKey(Type.TIMESTAMPTZ, Instant.EPOCH.plusNanos(1000), Instant.EPOCH.plusNanos(999));
  }

  private static void checkKey(Type type, Object exact, Object inexact) {
    assertThat(JavaValues.toKeyCell(field(type), exact))
        .isEqualTo(JavaValues.toCell(field(type), exact));
    assertRefused("22023", () -> JavaValues.toKeyCell(field(type), inexact));
  }

  @Test
  void columnsThatBreakTheirTypeAreRefused() {
    byte[] nullMark = {Marks.NULL};
    assertRefused("22003", Type.BOOLEAN, new LongColumn(new long[] {2}));
    assertRefused("22003", Type.INTEGER, new LongColumn(new long[] {1L << 31}));
    assertRefused("22003", Type.numeric(3, 0), new LongColumn(new long[] {-1000}));
    assertRefused("22003", Type.DOUBLE, new LongColumn(new long[] {0x7FF8000000000001L}));
    assertRefused("22003", Type.REAL, new LongColumn(new long[] {Double.doubleToLongBits(0.1)}));
    assertRefused("22008", Type.DATE, new LongColumn(new long[] {Long.MIN_VALUE}));
    assertRefused("22023", Type.BIGINT, new LongColumn(new long[] {7}, nullMark));
    assertRefused(
        "22023",
        Type.BIGINT,
        new LongColumn(new long[] {0}, new byte[] {Marks.error(SqlState.DIVISION_BY_ZERO)}));
    assertRefused("22023", Type.TEXT, new ObjectColumn(new Object[] {null}, null));
    assertRefused("22023", Type.TEXT, new ObjectColumn(new Object[] {"x"}, nullMark));
    assertRefused("22021", Type.TEXT, new ObjectColumn(new Object[] {"a\0"}, null));
    assertRefused(
        "22003", Type.numeric(30, 2), new ObjectColumn(new Object[] {BigDecimal.ONE}, null));
    assertRefused("42804", Type.TEXT, new ObjectColumn(new Object[] {1L}, null));
    assertRefused("42804", Type.TEXT, new LongColumn(new long[] {1}));
    assertRefused("42804", Type.BIGINT, new ObjectColumn(new Object[] {1L}, null));
  }

  @Test
  void writesOfTheWrongShapeAreRefused() {
    List<Field> fields = List.of(field(Type.TEXT));
    assertRefused(
        "22023",
        () ->
            CellCheck.checkWrite(
                fields, new BatchBuilder(List.of(Type.TEXT), 1).add(2, "x").build()));
    assertRefused("42804", () -> CellCheck.checkWrite(fields, Batch.inserts(List.of(), 1)));
    Object[] repeats = new Object[100_000];
    Arrays.fill(repeats, "x".repeat(1 << 20));
    assertRefused(
        "54000",
        () ->
            CellCheck.checkWrite(
                fields, Batch.inserts(List.of(new ObjectColumn(repeats, null)), repeats.length)));
  }

  private static Field field(Type type) {
    return new Field("c", type, true);
  }

  private static void assertRefused(String state, Type type, Column column) {
    assertRefused(
        state, () -> CellCheck.checkWrite(List.of(field(type)), Batch.inserts(List.of(column), 1)));
  }

  private static void assertRefused(String state, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            SqlException.class, error -> assertThat(error.state()).isEqualTo(state));
  }
}
