package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.testkit.Mutations;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Damaged statements may be refused, but only with a SqlException. */
class FuzzTest {
  private static final List<String> OF_SESSIONS =
      List.of(
          "COPY a (id, x) FROM STDIN WITH CSV HEADER DELIMITER ',' FORCE NOT NULL x",
          "COPY (SUBSCRIBE a AFTER 5 WITHOUT SNAPSHOT) TO STDOUT (FORMAT csv, FORCE_QUOTE (x))",
          "DECLARE k NO SCROLL CURSOR WITH HOLD FOR SELECT 1",
          "FETCH FORWARD 5 FROM k",
          "SET SESSION search_path TO public, 'x'",
          "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY",
          "EXPLAIN (VERBOSE) CREATE MATERIALIZED VIEW v (k) AS SELECT x FROM a",
          "DROP TABLE IF EXISTS a, b CASCADE");

  @Test
  void onlySqlExceptionsComeOut() {
    TestDatabase database = TestDatabase.loaded();
    Catalog catalog = database.catalog;
    List<List<String>> corpus =
        Stream.concat(
                Stream.of("queries.sql", "errors.sql", "writes.sql", "unsupported.sql")
                    .flatMap(file -> Scripts.lines(file).stream()),
                OF_SESSIONS.stream())
            .map(Mutations::words)
            .toList();
    long first = Long.getLong("seed", 1);
    int bound = 0;
    int count = Integer.getInteger("statements", 40_000);
    for (long seed = first; seed < first + count; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      String sql = Mutations.statement(corpus, random);
      try {
        for (ParsedStatement statement : Sql.parse(sql)) {
          Binder.describe(statement, BindContext.of(catalog), List.of());
          if (Binder.bind(statement, BindContext.of(catalog)) instanceof Statement.Select select) {
            database.read(select.query());
          }
          bound++;
        }
      } catch (SqlException refused) {
        assertThat(refused.position()).as("seed %d: %s", seed, sql).isBetween(0, sql.length() + 1);
      } catch (RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + sql, e);
      }
    }
    assertThat(bound).as("statements that got through the binder").isGreaterThan(count / 50);
  }
}
