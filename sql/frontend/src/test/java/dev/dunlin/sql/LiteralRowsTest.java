package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.SqlException;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

/** The short way with a long INSERT must end just as the parser and the binder would. */
class LiteralRowsTest {
  private static final List<String> TYPES =
      List.of(
          "SMALLINT",
          "INT",
          "BIGINT",
          "NUMERIC(6,2)",
          "NUMERIC",
          "REAL",
          "DOUBLE PRECISION",
          "BOOLEAN",
          "TEXT",
          "VARCHAR(3)",
          "DATE",
          "TIMESTAMP",
          "TIMESTAMPTZ",
          "INTERVAL",
          "UUID",
          "JSONB");
  private static final List<String> VALUES =
      List.of(
          "0",
          "-0",
          "1",
          "-0.0",
          "007",
          "-32768",
          "32768",
          "2.5",
          "1.",
          "-1.005",
          "9999.995",
          "99999999999999999999",
          "-9223372036854775808",
          "1e3",
          "1x",
          "--1",
          "NULL",
          "nullx",
          "true",
          "FALSE",
          "DEFAULT",
          "''",
          "'t'",
          "' 1'",
          "'-0'",
          "'1.5'",
          "'it''s'",
          "'é'",
          "'\\'",
          "'a",
          "'2024-02-29'",
          "'2023-02-29'",
          "'2024-03-01 10:00:00+02'",
          "'1 day'",
          "'{\"b\":1, \"a\":2}'",
          "'a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11'",
          "'1'::int");
  private static final List<String> TAILS =
      List.of(
          "",
          " ;",
          " ON CONFLICT DO NOTHING",
          " RETURNING v -- all",
          " LIMIT 1",
          " RETURNING x",
          "; SELECT 1",
          " )");

  @Test
  void everyValueOfEveryTypeBindsOrFailsAlike() {
    int shortened = 0;
    int turn = 0;
    for (String type : TYPES) {
      TestCatalog catalog =
          new TestCatalog(
              "CREATE TABLE t (k INT PRIMARY KEY, d INT DEFAULT 7, v %s)".formatted(type));
      for (String value : VALUES) {
        for (String tail : List.of("", TAILS.get(turn++ % TAILS.size()))) {
          String sql =
              " insert into t(v, \"k\") VALUES (NULL,1), (%s, 2),\n(NULL, 3) ,( %s , 4)%s"
                  .formatted(value, value, tail);
          assertThat(outcome(catalog, () -> Sql.parse(sql)))
              .as("%s: %s", type, sql)
              .isEqualTo(outcome(catalog, () -> Sql.parseWhole(sql)));
          shortened += LiteralRows.find(sql).isPresent() ? 1 : 0;
        }
      }
    }
    assertThat(shortened).isGreaterThan(TYPES.size() * VALUES.size());
  }

  private static List<Object> outcome(TestCatalog catalog, Supplier<List<ParsedStatement>> parser) {
    try {
      ParsedStatement parsed = parser.get().getFirst();
      Statement.Write write = (Statement.Write) Binder.bind(parsed, BindContext.of(catalog));
      return List.of(
          parsed.text(),
          BatchCodec.encode(write.mutation().rows()),
          write.rows(),
          write.returning());
    } catch (SqlException error) {
      return List.of(error.state(), error.getMessage(), error.position());
    }
  }
}
