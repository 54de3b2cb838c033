package dev.dunlin.serve.copy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class JsonLinesTest {
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.TEXT, Type.JSONB, Type.BOOLEAN, Type.DOUBLE);
  private static final List<String> VALUES =
      List.of(
          "1",
          "-0",
          "01",
          "1.50",
          "1.",
          "-",
          "1e2",
          "true",
          "truex",
          "null",
          "\"\"",
          "\"1\"",
          "\"é 東\"",
          "\"a\\n\"",
          "\"a\tb\"",
          "\"a",
          "[1]",
          "1,",
          "1} x",
          "1, \"v\": 2",
          "1, \"w\": 2",
          "1 ,\t\"_op\" : \"upsert\"");

  /** An escape in a name sends a line to the general parser, and changes nothing else. */
  @Test
  void plainLinesAreReadAsTheGeneralParserReadsThem() throws IOException {
    for (Type type : TYPES) {
      for (String value : VALUES) {
        assertThat(load(type, "{\"v\": " + value + "}\r\n"))
            .as("%s into %s", value, type)
            .isEqualTo(load(type, "{\"\\u0076\": " + value + "}\r\n"));
      }
    }
  }

  @Test
  void aNumberIsNoTimeOfDay() throws IOException {
    assertThat(refusals(Type.TIME, "123456", "\"123456\"")).containsExactly("22007");
  }

  @Test
  void aValueThatWouldBeRoundedOrLoseItsOffsetIsRefused() throws IOException {
    for (Type type : List.of(Type.numeric(6, 2), Type.numeric(30, 2))) {
      assertThat(refusals(type, "1.2300", "\"12e-2\"", "1.234", "\"5e-3\"", "1.234"))
          .containsExactly("22003", "22003", "22003");
    }
    assertThat(refusals(Type.TIMESTAMP, "\"2027-01-03T10:00:00Z\"", "\"2027-01-03 10:00+00\""))
        .isEmpty();
    assertThat(refusals(Type.TIMESTAMP, "\"2027-01-03T12:00:00+02:00\"", "1798970400")).hasSize(2);
  }

  @Test
  void anArraysElementsAreCheckedAsValuesAre() throws IOException {
    assertThat(refusals(Type.arrayOf(Type.numeric(6, 2)), "[1.5]", "[1.005]", "\"{1.005}\""))
        .containsExactly("22003", "22003");
    assertThat(
            refusals(
                Type.arrayOf(Type.TIMESTAMP),
                "[\"2027-01-03T10:00Z\"]",
                "\"{2027-01-03T10:00+05}\""))
        .containsExactly("22023");
  }

  @Test
  void aWarningOfNanosecondsNamesItsLine() throws IOException {
    NamedRows rows = rowsOf("{\"v\": null}\n{\"v\": \"2027-01-03 10:00:00.000000100\"}");
    var _ = load(Type.TIMESTAMP, rows);
    assertThat(rows.warnings().getFirst()).hasMessageStartingWith("line 2, column v,");
  }

  private static List<Object> refusals(Type type, String... values) throws IOException {
    String lines = Stream.of(values).map("{\"v\": %s}\n"::formatted).collect(Collectors.joining());
    return List.copyOf((List<?>) load(type, lines).getLast());
  }

  private static NamedRows rowsOf(String lines) {
    Deque<byte[]> body = new ArrayDeque<>(List.of(lines.getBytes(StandardCharsets.UTF_8)));
    return NamedRows.jsonLines(new CopyInput(body::poll));
  }

  private static List<Object> load(Type type, String lines) throws IOException {
    return load(type, rowsOf(lines));
  }

  private static List<Object> load(Type type, NamedRows rows) throws IOException {
    Relation.Table table =
        new Relation.Table(
            new RelationId(1),
            "t",
            List.of(new Field("v", type, true)),
            List.of(),
            List.of(new Expr.Literal(type, null)));
    RowLoader.Loaded loaded =
        new RowLoader(table, List.of(), ZoneOffset.UTC, Optional.empty(), PartialRule.REPLACE)
            .load(rows, new ClientMemory(1 << 20).open("it"));
    return List.of(
        BatchCodec.encode(loaded.rows()),
        loaded.refusals().stream().map(bad -> bad.error().state()).toList());
  }
}
