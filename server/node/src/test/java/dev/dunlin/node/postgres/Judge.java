package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.testkit.Dialect;
import dev.dunlin.testkit.Step;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.IntStream;

/**
 * Compares Dunlin's answers with PostgreSQL's. SQL leaves open which expressions are computed, so
 * either side may fail alone. But Dunlin's error must be one that some order of work gives, and its
 * rows must not depend on any error.
 */
final class Judge {
  private final Sessions dunlin;
  private final Oracle oracle;
  private final Coverage coverage;
  private final Random random = new Random(0);
  private final Set<String> withErrors = new HashSet<>();

  Judge(Sessions dunlin, Oracle oracle, Coverage coverage) {
    this.dunlin = dunlin;
    this.oracle = oracle;
    this.coverage = coverage;
  }

  void query(Step query, Answer expected) throws SQLException, InterruptedException {
    compare(query, expected, "one-off queries");
  }

  /** Compares a table or materialized view, and gives what its subscriber must hold. */
  Watch.Copy relation(String name) throws SQLException, InterruptedException {
    withErrors.remove(name);

    Answer answer = compare(new Step("TABLE " + name), oracle.rowsOf(name), "reads of a relation");
    if (answer.failed()) {
      withErrors.add(name);
      return random.nextInt(4) == 0 ? amongErrors(name) : Watch.Copy.SOME_ERROR;
    }
    if (!answer.rows().isEmpty() && random.nextInt(6) == 0) {
      List<Integer> some =
          IntStream.range(0, answer.types().size())
              .filter(_ -> random.nextInt(4) > 0)
              .boxed()
              .toList();
      List<Integer> columns =
          random.nextBoolean() ? dunlin.relation(name).key().orElse(some) : some;
      String query = lookUp(name, columns, pick(answer.rows()));
      compare(new Step(query), oracle.answer(query), "lookups");
    }
    return new Watch.Copy(answer, false, List.of());
  }

  /** The rows beside an error must not depend on it, and a read by key must agree with them. */
  private Watch.Copy amongErrors(String view) throws SQLException, InterruptedException {
    Optional<List<Integer>> key = dunlin.relation(view).key();
    Replica snapshot = Watch.snapshot(dunlin.connect(), view, key);
    assertThat(snapshot.errors()).as("the errors of %s, which cannot be read", view).isNotEmpty();
    if (key.isPresent() && !snapshot.rows().isEmpty()) {
      List<String> row = pick(snapshot.rows());
      String query = lookUp(view, key.get(), row);
      Answer found = dunlin.read(query);
      String scan = query.replace(" WHERE ", " WHERE CASE WHEN ") + " THEN true END";
      if (!key.get().isEmpty()) {
        assertThat(found.failed()).as("%s fails", query).isEqualTo(dunlin.read(scan).failed());
      }
      if (found.failed()) {
        assertThat(snapshot.hasLoneErrors()).as("%s meets a failed key", query).isTrue();
        coverage.add("lookups that meet a failed key", 1);
      } else {
        assertThat(found.rows()).as(query).containsExactly(row);
      }
    }
    if (key.isPresent() && !snapshot.hasLoneErrors()) {
      String query = lookUp(view, key.get(), pick(snapshot.errors()));
      assertThat(dunlin.read(query).failed()).as("%s fails", query).isTrue();
      for (Answer repaired : repairsOf("TABLE " + view)) {
        List<List<String>> rows =
            new Answer(repaired.types(), snapshot.rows(), "").byValue().rows();
        assertThat(repaired.byValue().rows())
            .as("%s with values for its errors", view)
            .containsAll(rows);
        coverage.add("rows beside an error", snapshot.rows().size());
      }
    }
    return new Watch.Copy(new Answer(List.of(), snapshot.rows(), ""), false, snapshot.errors());
  }

  private Answer compare(Step query, Answer expected, String kind)
      throws SQLException, InterruptedException {
    String sql = Dialect.DUNLIN.of(query.sql());
    Answer actual = dunlin.read(sql);
    if (Oracle.gaveUp(expected)) {
      coverage.add("queries that PostgreSQL gives up on", 1);
    } else if (actual.failed()) {
      if (!actual.error().equals(expected.error())) {
        Set<String> possible = oracle.possibleErrors(query);
        assertThat(possible)
            .as("the errors that %s may give, which gave %s", sql, actual.error())
            .isNotEmpty();
        // A row that one error puts in doubt goes on, and may meet another that no probe sees.
        coverage.add(
            "errors with a SQLSTATE that no probe gave", possible.contains(actual.error()) ? 0 : 1);
      }
      boolean readsError = !Collections.disjoint(oracle.viewsRead(sql), withErrors);
      coverage.add(
          expected.failed()
              ? "errors in both"
              : "errors in Dunlin alone" + (readsError ? ", from reading a view that has one" : ""),
          1);
    } else if (expected.failed()) {
      for (Answer repaired : repairsOf(query.sql())) {
        assertThat(actual.byValue().rows())
            .as("%s with values for its errors", sql)
            .isEqualTo(repaired.byValue().rows());
      }
      coverage.add("errors in PostgreSQL alone", 1);
    } else {
      boolean byValue = oracle.mayRespell(query.sql());
      assertThat(byValue ? actual.byValue() : actual)
          .as(sql)
          .isEqualTo(byValue ? expected.byValue() : expected);
      coverage.add(kind + (actual.rows().isEmpty() ? ", empty" : ", with rows"), 1);
    }
    return actual;
  }

  private List<Answer> repairsOf(String query) throws SQLException {
    List<Answer> repairs = oracle.withoutErrors(query);
    // PostgreSQL's planner may compute a constant behind a CASE, to estimate with it.
    coverage.add("repairs that PostgreSQL fails", repairs.stream().filter(Answer::failed).count());
    return repairs.stream().filter(answer -> !answer.failed()).toList();
  }

  private static String lookUp(String relation, List<Integer> columns, List<String> row) {
    StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    for (int at : columns) {
      String cell = row.get(at);
      where.add("c" + at + (cell == null ? " IS NULL" : " = '" + cell.replace("'", "''") + "'"));
    }
    return "SELECT * FROM " + relation + where;
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
