package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.TestCluster;
import dev.dunlin.testkit.Dialect;
import dev.dunlin.testkit.Family;
import dev.dunlin.testkit.RandomQueries;
import dev.dunlin.testkit.RandomTable;
import dev.dunlin.testkit.RandomValues;
import dev.dunlin.testkit.Source;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.StringJoiner;
import java.util.concurrent.ConcurrentMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * One seed's tables, views and revisions, run in Dunlin and in PostgreSQL, and compared after each
 * step. Its names are its own, so many histories can share a cluster.
 */
final class RandomHistory {
  private static final int STEPS = 30;
  private static final Pattern NEEDLESS_ZEROS = Pattern.compile("(\\.\\d*[1-9])0+\\b|\\.0+\\b");

  /** Spellings of one value. Either may stand for a group, or win a tie. */
  private static final Map<String, String> SPELLINGS =
      Map.of("-0", "0", "24:00:00", "1 day", "30 days", "1 mon");

  /** Rows in a fixed order, or the SQLSTATE of an error that the data caused. */
  private record Answer(List<String> types, List<List<String>> rows, String error) {
    boolean failed() {
      return !error.isEmpty();
    }
  }

  /** What a subscriber must hold at a version. */
  private record Moment(long version, int step, List<List<String>> rows) {}

  private record Watched(
      String name, String query, Follower follower, Replica replica, List<Moment> moments) {}

  private final long seed;
  private final TestCluster cluster;
  private final Connection postgres;
  private final ConcurrentMap<String, Long> counts;
  private final Random random;
  private final boolean mayFail;
  private final RandomValues values;
  private final List<RandomTable> tables = new ArrayList<>();
  private final List<Source> relations = new ArrayList<>();
  private final List<Watched> watched = new ArrayList<>();
  private final List<Connection> sessions = new ArrayList<>();
  private final List<String> script = new ArrayList<>();
  private long version;

  RandomHistory(
      long seed, TestCluster cluster, Connection postgres, ConcurrentMap<String, Long> counts) {
    this.seed = seed;
    this.cluster = cluster;
    this.postgres = postgres;
    this.counts = counts;
    random = new Random(new Random(seed).nextLong());
    mayFail = seed % 3 == 0;
    values = new RandomValues(random, mayFail);
  }

  void check() throws SQLException {
    try {
      sessions.add(connect());
      sessions.add(connect());
      play();
      for (Watched each : watched) {
        checkSubscriber(each);
      }
    } catch (AssertionError | SQLException | InterruptedException | RuntimeException e) {
      throw new AssertionError(
          "seed %d: %s%n%s;".formatted(seed, e, String.join(";\n", script)), e);
    } finally {
      for (Watched each : watched) {
        each.follower().close();
      }
      for (RandomTable table : tables) {
        run(postgres, "DROP TABLE IF EXISTS " + table.source().sql() + " CASCADE");
        run(sessions.getFirst(), "DROP TABLE IF EXISTS " + table.source().sql() + " CASCADE");
      }
      for (Connection session : sessions) {
        session.close();
      }
    }
  }

  private void play() throws SQLException, InterruptedException {
    List<Family> families =
        Stream.generate(() -> values.pick(List.of(Family.values()))).limit(3).toList();
    for (int count = random.nextInt(2, 4); count > 0; count--) {
      RandomTable table = new RandomTable("t" + seed + "_" + count, families, random);
      tables.add(table);
      write(table.create());
      watch(table.source(), "TABLE " + table.source().sql());
    }
    for (int count = 0; count < 3; count++) {
      createViews();
    }
    for (int step = 0; step < STEPS; step++) {
      if (step < tables.size()) {
        write(tables.get(step).upsert());
      } else if (random.nextInt(6) == 0) {
        createViews();
      } else if (random.nextInt(10) == 0) {
        dropView();
      } else {
        write(
            values
                .pick(tables)
                .revision(
                    new RandomQueries(
                        new RandomValues(random, false), relations.subList(0, tables.size()))));
      }
      for (Watched each : watched) {
        Answer answer = compare("SELECT * FROM " + each.name());
        if (answer.failed()) {
          script.add("TABLE " + each.name());
          assertThat(answer(sessions.getFirst(), each.query()).failed())
              .as("the view's error is also there from scratch")
              .isTrue();
          script.removeLast();
        } else {
          each.moments().add(new Moment(version, script.size(), answer.rows()));
        }
        if (!answer.rows().isEmpty() && random.nextInt(8) == 0) {
          lookUp(each.name(), values.pick(answer.rows()));
        }
      }
      compare(values.pick(watched).query());
      compare(new RandomQueries(values, relations).query(1).sql());
    }
  }

  /** Makes a view, and at times its like with other constants, which then share operators. */
  private void createViews() throws SQLException {
    long shape = random.nextLong();
    int depth = random.nextInt(3);
    List<Source> inputs = List.copyOf(relations);
    for (int count = values.pick(List.of(1, 1, 1, 2, 5)); count > 0; count--) {
      createView(
          new RandomQueries(new RandomValues(new Random(shape), random, mayFail), inputs)
              .query(depth));
    }
  }

  private void dropView() throws SQLException, InterruptedException {
    Watched doomed = values.pick(watched);
    Pattern named = Pattern.compile("\\b" + doomed.name() + "\\b");
    if (watched.stream().anyMatch(each -> named.matcher(each.query()).find())) {
      return;
    }
    checkSubscriber(doomed);
    doomed.follower().close();
    watched.remove(doomed);
    relations.removeIf(relation -> relation.sql().equals(doomed.name()));
    script.add("DROP MATERIALIZED VIEW " + doomed.name());
    run(postgres, "DROP VIEW " + doomed.name());
    run(values.pick(sessions), script.getLast());
  }

  /** Reads by some of a row's values, which may send the read to one shard. */
  private void lookUp(String relation, List<String> row) throws SQLException {
    StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    for (int at = 0; at < row.size(); at++) {
      if (random.nextInt(4) > 0) {
        String cell = row.get(at);
        where.add(
            "c" + at + (cell.equals("NULL") ? " IS NULL" : " = '" + cell.replace("'", "''") + "'"));
      }
    }
    compare("SELECT * FROM " + relation + where);
  }

  private void createView(Source query) throws SQLException {
    String name = "v" + seed + "_" + script.size();
    // PostgreSQL refuses a few valid joins.
    if (answer(postgres, query.sql()).error().equals("0A000")) {
      return;
    }
    script.add("CREATE MATERIALIZED VIEW " + name + " AS " + query.sql());
    run(postgres, "CREATE VIEW " + name + " AS " + Dialect.POSTGRES.of(query.sql()));
    run(values.pick(sessions), Dialect.DUNLIN.of(script.getLast()));
    watch(query.named(name), query.sql());
    count("views");
  }

  private void watch(Source relation, String query) throws SQLException {
    relations.add(relation);
    Follower follower = new Follower(connect(), relation.sql());
    Replica replica =
        new Replica(cluster.database(0).catalog().find(relation.sql()).orElseThrow().key());
    watched.add(new Watched(relation.sql(), query, follower, replica, new ArrayList<>()));
  }

  private void write(String sql) throws SQLException {
    script.add(sql);
    Connection session = values.pick(sessions);
    assertThat(answer(session, sql).failed())
        .as("is refused")
        .isEqualTo(answer(postgres, sql).failed());
    version = Math.max(version, number(session, "SHOW last_version"));
    count("writes");
  }

  private Answer compare(String query) throws SQLException {
    script.add(query);
    Answer expected = answer(postgres, query);
    Answer actual = answer(values.pick(sessions), query);
    if (expected.error().equals("0A000")) {
      count("refused by PostgreSQL");
    } else if (mayFail && (expected.failed() || actual.failed())) {
      // Neither promises which expressions it computes for rows that do not reach the answer.
      count(
          "errors in "
              + (!actual.failed()
                  ? "PostgreSQL alone"
                  : expected.failed() ? "both" : "Dunlin alone"));
    } else {
      assertThat(actual).isEqualTo(expected);
      count(actual.rows().isEmpty() ? "equal empty answers" : "equal answers with rows");
    }
    script.removeLast();
    return actual;
  }

  private void checkSubscriber(Watched each) throws InterruptedException {
    int length = script.size();
    script.add("SUBSCRIBE " + each.name());
    for (Moment moment : each.moments()) {
      for (List<Follower.Change> changes : each.follower().through(moment.version())) {

        script.add("-- " + changes);
        changes.forEach(each.replica()::apply);
      }
      assertThat(tidy(each.replica().rows()))
          .as("the replica after %d statements", moment.step())
          .isEqualTo(moment.rows());
      assertThat(each.replica().errors()).isEmpty();
      count("equal replicas");
    }
    script.subList(length, script.size()).clear();
  }

  private Connection connect() throws SQLException {
    return cluster.connect(random.nextInt(cluster.size()));
  }

  private void count(String what) {
    counts.merge(what, 1L, Long::sum);
  }

  private Answer answer(Connection connection, String sql) throws SQLException {
    List<String> types = new ArrayList<>();
    List<List<String>> rows = new ArrayList<>();
    try (Statement statement = connection.createStatement()) {
      if (statement.execute(
          (connection.equals(postgres) ? Dialect.POSTGRES : Dialect.DUNLIN).of(sql))) {
        ResultSet results = statement.getResultSet();
        for (int column = 1; column <= results.getMetaData().getColumnCount(); column++) {
          types.add(results.getMetaData().getColumnTypeName(column));
        }
        while (results.next()) {
          rows.add(SqlCluster.cells(results));
        }
      }
      return new Answer(types, tidy(rows), "");
    } catch (SQLException e) {
      String state = e.getSQLState();
      if (state.startsWith("22") || (state.equals("0A000") && connection.equals(postgres))) {
        return new Answer(List.of(), List.of(), state);
      }
      throw new SQLException(e.getMessage() + " in " + sql, state, e);
    }
  }

  private static List<List<String>> tidy(List<List<String>> rows) {
    return rows.stream()
        .map(row ->
            row.stream()
                .map(cell ->
                    cell == null
                        ? "NULL"
                        : SPELLINGS.getOrDefault(
                            cell, NEEDLESS_ZEROS.matcher(cell).replaceAll("$1")))
                .toList())
        .sorted(Comparator.comparing(row -> String.join("\0", row)))
        .toList();
  }
}
