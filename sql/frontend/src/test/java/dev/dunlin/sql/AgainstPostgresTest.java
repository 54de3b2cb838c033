package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.testkit.Dialect;
import dev.dunlin.testkit.Family;
import dev.dunlin.testkit.PostgresServer;
import dev.dunlin.testkit.RandomQueries;
import dev.dunlin.testkit.RandomValues;
import dev.dunlin.testkit.Source;
import java.sql.Connection;
import java.sql.ParameterMetaData;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.Assertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.function.ThrowingConsumer;
import org.postgresql.util.PSQLException;

/** Runs the same statements here and in PostgreSQL. */
class AgainstPostgresTest {
  private final TestDatabase dunlin = TestDatabase.loaded();
  private Connection postgres;

  @BeforeEach
  void load() throws SQLException {
    postgres = PostgresServer.shared().connect();
    for (String statement : Scripts.lines("schema.sql")) {
      Outcome.of(postgres, statement);
    }
  }

  @AfterEach
  void close() throws SQLException {
    postgres.close();
  }

  @TestFactory
  Stream<DynamicTest> queriesGiveTheSameAnswers() {
    return each(Scripts.lines("queries.sql"), this::compareQuery);
  }

  @TestFactory
  Stream<DynamicTest> arraysHaveTheSameValues() {
    return each(Scripts.lines("arrays.sql"), this::compareInOrder);
  }

  @TestFactory
  Stream<DynamicTest> seriesAndUnionsHaveTheSameOrder() {
    return each(Scripts.lines("orders.sql"), this::compareInOrder);
  }

  @TestFactory
  Stream<DynamicTest> scriptsGiveTheSameRows() {
    return each(
        Scripts.lines("scripts.sql"),
        script -> {
          for (String sql : script.split("; ", -1)) {
            List<String> expected = Outcome.of(postgres, sql).rows();
            assertThat(dunlin.run(sql).rows()).as(sql).isEqualTo(expected);
          }
        });
  }

  @Test
  void randomQueriesGiveTheSameAnswers() throws SQLException {
    List<Source.Column> columns =
        Stream.of("id", "x", "y", "t")
            .map(name -> new Source.Column(name, name.equals("t") ? Family.TEXT : Family.INTEGER))
            .toList();
    List<Source> tables =
        Stream.of("a", "b", "c").map(name -> new Source(name, columns, 1)).toList();
    long first = Long.getLong("seed", 1);
    for (long seed = first; seed < first + Integer.getInteger("queries", 1_000); seed++) {
      String query =
          new RandomQueries(new RandomValues(new Random(seed), false), tables).query(2).sql();
      try {
        compareQuery(query);
      } catch (SQLException e) {
        // PostgreSQL refuses a FULL JOIN whose key it finds to be constant.
        assertThat(e.getSQLState()).as("seed %d: %s", seed, e).isEqualTo(SqlState.NOT_SUPPORTED);
      } catch (AssertionError | RuntimeException e) {
        throw new AssertionError("seed " + seed + ": " + query, e);
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> mistakesGiveTheSameErrors() {
    return each(
        Scripts.lines("errors.sql"),
        sql -> {
          PSQLException expected =
              Assertions.catchThrowableOfType(PSQLException.class, () -> Outcome.of(postgres, sql));
          SqlException actual =
              Assertions.catchThrowableOfType(SqlException.class, () -> dunlin.run(sql));
          assertThat(actual).as(sql).isNotNull();
          assertThat(actual.state()).as("%s: %s", sql, actual).isEqualTo(expected.getSQLState());
          if (expected.getServerErrorMessage() != null
              && expected.getServerErrorMessage().getPosition() > 0) {
            assertThat(actual.position())
                .as(sql)
                .isEqualTo(expected.getServerErrorMessage().getPosition());
          }
        });
  }

  @Test
  void writesLeaveTheSameRows() throws SQLException {
    for (String write : Scripts.lines("writes.sql")) {
      assertThat(dunlin.run(write).unordered())
          .as(write)
          .isEqualTo(Outcome.of(postgres, write).unordered());
      for (Relation table : dunlin.catalog.relations()) {
        String all = "TABLE " + table.name();
        assertThat(dunlin.run(all).unordered())
            .as(write)
            .isEqualTo(Outcome.of(postgres, all).unordered());
      }
    }
  }

  @TestFactory
  Stream<DynamicTest> parametersGetTheSameTypes() {
    return each(
        List.of(
            "SELECT id FROM a WHERE n > ? AND t = ? AND ? < ts LIMIT ? OFFSET ?",
            "SELECT ?, ?::int, x + ?, t || ?, coalesce(n, ?), CASE WHEN ? THEN y ELSE ? END FROM a",
            "SELECT 1 FROM b WHERE x IN (?, ?) AND y BETWEEN ? AND ? AND t LIKE ? AND ? AND t = ?",
            "SELECT date_trunc(?, ts), round(n, ?) FROM a JOIN (SELECT y FROM b WHERE x = ?) s ON s.y = ?",
            "SELECT x FROM a GROUP BY x HAVING count(*) > ? AND sum(n) < ? UNION SELECT ?",
            "SELECT 1 FROM a WHERE ? IN (SELECT x FROM b) AND EXISTS (SELECT FROM c WHERE f = ?)",
            "INSERT INTO b VALUES (?, ?, ?, ?, ?, ?)",
            "INSERT INTO a (n, id) SELECT ?, ? RETURNING x + ?",
            "INSERT INTO a (id) VALUES (?) ON CONFLICT (id) DO UPDATE SET n = a.n + ? WHERE a.ts < ?",
            "UPDATE c SET f = ? WHERE id = ? AND y = ?",
            "DELETE FROM b WHERE id = ?"),
        sql -> {
          List<String> expected = new ArrayList<>();
          String numbered = sql;
          try (PreparedStatement statement = postgres.prepareStatement(sql)) {
            ParameterMetaData parameters = statement.getParameterMetaData();
            for (int number = 1; number <= parameters.getParameterCount(); number++) {
              expected.add(parameters.getParameterTypeName(number));
              numbered = numbered.replaceFirst("\\?", "\\$" + number);
            }
          }
          Binder.Description description =
              Binder.describe(
                  Sql.parse(numbered).getFirst(), BindContext.of(dunlin.catalog), List.of());
          assertThat(description.parameters().stream().map(Outcome::typeName))
              .as(sql)
              .isEqualTo(expected);
        });
  }

  private static Stream<DynamicTest> each(List<String> statements, ThrowingConsumer<String> test) {
    return statements.stream().map(sql -> dynamicTest(sql, () -> test.accept(sql)));
  }

  private void compareInOrder(String sql) throws SQLException {
    Outcome expected = Outcome.of(postgres, sql);
    assertThat(dunlin.run(sql)).as(sql).isEqualTo(expected);
    if (sql.startsWith("SELECT")) {
      compareQuery(sql);
    }
  }

  /** As a one-off query, and as a view, whose key and NOT NULL columns must be true of its rows. */
  private void compareQuery(String both) throws SQLException {
    String query = Dialect.DUNLIN.of(both);
    Outcome expected = Outcome.of(postgres, Dialect.POSTGRES.of(both));
    Outcome actual = dunlin.run(query);
    assertThat(actual.unordered()).as(query).isEqualTo(expected.unordered());
    if (Sql.parse(query).getFirst().tree().query().ordered().orderBy() != null) {
      assertThat(actual.rows()).as(query).isEqualTo(expected.rows());
    }
    if (expected.names().isEmpty()) {
      return;
    }
    String names =
        IntStream.range(0, expected.names().size())
            .mapToObj(i -> "c" + i)
            .collect(Collectors.joining(","));
    Relation.View view = dunlin.catalog.view("SELECT * FROM (" + query + "\n) q (" + names + ")");
    List<List<Object>> rows =
        dunlin.read(new Query(view.query(), view.fields(), List.of(), 0, Long.MAX_VALUE));
    assertThat(Outcome.of(view.fields(), rows).unordered().rows())
        .as(query)
        .isEqualTo(expected.unordered().rows());
    view.key()
        .ifPresent(key ->
            assertThat(rows.stream().map(row -> key.stream().map(row::get).toList()))
                .as("key %s of %s", key, query)
                .doesNotHaveDuplicates());
    for (int column = 0; column < view.fields().size(); column++) {
      int place = column;
      assertThat(
              view.fields().get(place).nullable()
                  || rows.stream().allMatch(row -> row.get(place) != null))
          .as("column %d of %s", place, query)
          .isTrue();
    }
  }
}
