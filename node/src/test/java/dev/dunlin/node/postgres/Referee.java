package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Relation;
import dev.dunlin.testkit.Dialect;
import dev.dunlin.testkit.Step;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Plays one history in Dunlin and in PostgreSQL. After each change it compares every table and
 * view, as a read gives it and as a subscriber has it. A step that names what does not exist is
 * skipped, so any part of a history is a history.
 */
final class Referee implements AutoCloseable {
  private static final Pattern ERRORS = Pattern.compile("2[123]...|54000");
  private static final Pattern BREAKS_DEPENDENT = Pattern.compile("2BP01");

  private static final Pattern CHANGE =
      Pattern.compile(
          "«?(CREATE OR REPLACE|CREATE|DROP|ALTER|TRUNCATE|INSERT|UPDATE|DELETE)([A-Z ]*) ("
              + Oracle.RELATION
              + ")(?: AS (.*))?.*");

  private final TestCluster cluster;
  private final Oracle oracle;
  private final Coverage coverage;
  private final Random random = new Random(0);
  private final Connection fresh;

  /** Waits for no epoch to read, which makes a history several times faster. */
  private final Connection quick;

  /** Each name, with its kind as a DROP says it. */
  private final Map<String, String> relations = new LinkedHashMap<>();

  private final Map<String, Watch> watches = new HashMap<>();

  private final Set<String> withErrors = new HashSet<>();

  /** Those of them that hold a row whose key failed. */
  private final Set<String> withFailedKeys = new HashSet<>();

  private long version;

  Referee(TestCluster cluster, Oracle oracle, Coverage coverage) throws SQLException {
    this.cluster = cluster;
    this.oracle = oracle;
    this.coverage = coverage;
    fresh = cluster.connect(cluster.size() - 1);
    quick = DriverManager.getConnection(cluster.jdbcUrl(0) + "&preferQueryMode=simple");
    run(quick, "SET read_mode = 'latest'");
  }

  void play(List<Step> steps) throws SQLException, InterruptedException {
    for (Step step : steps) {
      play(step);
    }
    for (Watch watch : watches.values()) {
      coverage.add("subscribers' copies compared", watch.check());
    }
  }

  @Override
  public void close() throws SQLException {
    for (Watch watch : watches.values()) {
      watch.close();
    }
    oracle.clear();
    try (fresh;
        quick) {
      for (String kind : List.of("TABLE", "MATERIALIZED VIEW", "VIEW")) {
        List<String> names =
            relations.keySet().stream().filter(name -> relations.get(name).equals(kind)).toList();
        if (!names.isEmpty()) {
          run(quick, "DROP %s IF EXISTS %s CASCADE".formatted(kind, String.join(", ", names)));
        }
      }
    }
  }

  private void play(Step step) throws SQLException, InterruptedException {
    Matcher change = CHANGE.matcher(step.sql());
    String verb = change.matches() ? change.group(1) : "";
    String created = verb.equals("CREATE") ? change.group(3) : "";
    if (!Oracle.names(step.sql()).stream()
        .allMatch(name -> name.equals(created) || relations.containsKey(name))) {
      return;
    }
    switch (verb) {
      case "" -> compare(step, oracle.answer(step.sql()), "one-off queries");
      case "CREATE" -> create(created, change.group(2).strip(), step, change.group(4));
      case "CREATE OR REPLACE" -> replace(change.group(3), step, change.group(4));
      case "DROP" -> drop(change.group(3), step.sql());
      case "ALTER" -> alter(change.group(3), step.sql());
      default -> write(change.group(3), step.sql());
    }
  }

  private void create(String name, String kind, Step step, String query)
      throws SQLException, InterruptedException {
    if (kind.equals("TABLE")) {
      oracle.createTable(name, step.sql());
    } else if (oracle.hasPlanFor(query)) {
      oracle.defineView(name, new Step(query, step.probes()));
    } else {
      coverage.add("views that PostgreSQL refuses", 1);
      return;
    }
    relations.put(name, kind);
    change(step.sql());
    // A view with no subscriber takes its input late, which is another way through the engine.
    if (!kind.equals("VIEW") && random.nextInt(10) > 0) {
      watches.put(name, new Watch(connect(), name, keyOf(name)));
    }
    compareRelation(name);
  }

  private void replace(String name, Step step, String query)
      throws SQLException, InterruptedException {
    if (!oracle.hasPlanFor(query)) {
      return;
    }
    Map<String, Relation> before = new HashMap<>();
    for (String view : oracle.readers(name)) {
      if (watches.containsKey(view)) {
        before.put(view, relation(view));
      }
    }
    Connection session = session();
    if (Answer.of(session, Dialect.DUNLIN.of(step.sql()), BREAKS_DEPENDENT).failed()) {
      assertThat(oracle.readers(name)).as("the readers of %s", name).hasSizeGreaterThan(1);
      coverage.add(
          oracle.fits(name, query)
              ? "replaces refused, of the same types"
              : "replaces refused, of other types",
          1);
      return;
    }
    oracle.defineView(name, new Step(query, step.probes()));
    changed(session, step.sql());
    for (Map.Entry<String, Relation> old : before.entrySet()) {
      Relation now = relation(old.getKey());
      if (!now.types().equals(old.getValue().types()) || !now.key().equals(old.getValue().key())) {
        watchAgain(old.getKey());
      }
    }
    compareAll();
  }

  private void unwatch(String name) throws SQLException, InterruptedException {
    try (Watch watch = watches.remove(name)) {
      coverage.add("subscribers' copies compared", watch == null ? 0 : watch.check());
    }
  }

  private void drop(String name, String sql) throws SQLException, InterruptedException {
    unwatch(name);
    oracle.dropView(name);
    relations.remove(name);
    change(sql);
    compareAll();
  }

  private void alter(String table, String sql) throws SQLException, InterruptedException {
    assertThat(oracle.write(table, sql).error()).isEmpty();
    change(sql);
    if (sql.contains("ADD COLUMN")) {
      // A subscriber keeps the columns that it started with.
      watchAgain(table);
    } else {
      awaitExpiry(table);
    }
    compareAll();
  }

  private void awaitExpiry(String table) throws SQLException, InterruptedException {
    int left = oracle.rowsOf(table).rows().size();
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (number(fresh, "SELECT count(*) FROM " + table) > left && System.nanoTime() < deadline) {
      Thread.sleep(50);
    }
    try (Follower late = new Follower(connect(), table)) {
      reach(late.snapshotVersion());
    }
  }

  private void change(String sql) throws SQLException {
    Connection session = session();
    run(session, Dialect.DUNLIN.of(sql));
    changed(session, sql);
  }

  private void changed(Connection session, String sql) throws SQLException {
    reach(number(session, "SHOW last_version"));
    coverage.statement(sql);
  }

  /** Later reads and subscribers' copies must show this version. */
  private void reach(long next) throws SQLException {
    version = Math.max(version, next);
    run(quick, "SET min_version = " + version);
  }

  private void watchAgain(String name) throws SQLException, InterruptedException {
    unwatch(name);
    watches.put(name, new Watch(connect(), name, keyOf(name)));
  }

  private void write(String table, String sql) throws SQLException, InterruptedException {
    Connection session = session();
    Answer actual = Answer.of(session, Dialect.DUNLIN.of(sql), ERRORS);
    assertThat(actual.failed())
        .as("%s fails (%s)", sql, actual.error())
        .isEqualTo(oracle.write(table, sql).failed());
    changed(session, sql);
    compareAll();
  }

  private void compareAll() throws SQLException, InterruptedException {
    for (String name : relations.keySet()) {
      compareRelation(name);
    }
    List<String> views = oracle.views();
    if (!views.isEmpty()) {
      String view = pick(views);
      compare(oracle.queryOf(view), oracle.rowsOf(view), "one-off queries");
    }
  }

  private void compareRelation(String name) throws SQLException, InterruptedException {
    withErrors.remove(name);
    withFailedKeys.remove(name);
    Watch watch = watches.get(name);
    // Reads cost the most, so a subscriber's copy often stands in for them.
    if (watch != null
        && random.nextInt(6) > 0
        && !oracle.mayFail(name)
        && !oracle.rowsOf(name).failed()) {
      watch.expect(version, oracle.rowsOf(name), oracle.mayRespell(name), List.of());
      return;
    }
    Answer answer = compare(new Step("TABLE " + name), oracle.rowsOf(name), "reads of a relation");
    List<List<String>> rows = answer.rows();
    List<List<String>> errors = List.of();
    if (answer.failed() && !relations.get(name).equals("VIEW")) {
      withErrors.add(name);
      Replica snapshot = Watch.snapshot(connect(), name, keyOf(name));
      rows = snapshot.rows();
      errors = snapshot.errors();
      compareAmongErrors(name, snapshot);
    } else if (!rows.isEmpty() && random.nextInt(10) == 0) {
      List<Integer> columns =
          IntStream.range(0, answer.types().size())
              .filter(_ -> random.nextInt(4) > 0)
              .boxed()
              .toList();
      String query =
          lookUp(name, random.nextBoolean() ? keyOf(name).orElse(columns) : columns, pick(rows));
      compare(new Step(query), oracle.answer(query), "lookups");
    }
    if (watch != null) {
      watch.expect(version, new Answer(answer.types(), rows, ""), false, errors);
    }
  }

  /** The rows beside an error must not depend on it, and a read by key must agree with them. */
  private void compareAmongErrors(String view, Replica snapshot) throws SQLException {
    assertThat(snapshot.errors()).as("the errors of %s, which cannot be read", view).isNotEmpty();
    Optional<List<Integer>> key = keyOf(view);
    if (key.isEmpty()) {
      return;
    }
    if (!snapshot.rows().isEmpty()) {
      List<String> row = pick(snapshot.rows());
      String query = lookUp(view, key.get(), row);
      assertThat(Answer.of(session(), query, ERRORS).rows()).as(query).containsExactly(row);
    }
    if (snapshot.hasLoneErrors()) {
      withFailedKeys.add(view);
      return;
    }
    String query = lookUp(view, key.get(), pick(snapshot.errors()));
    assertThat(Answer.of(session(), query, ERRORS).failed()).as("%s fails", query).isTrue();
    for (Answer repaired : repairsOf("TABLE " + view)) {
      assertThat(repaired.byValue().rows())
          .as("%s with values for its errors", view)
          .containsAll(new Answer(repaired.types(), snapshot.rows(), "").byValue().rows());
      coverage.add("rows beside an error compared", snapshot.rows().size());
    }
  }

  /**
   * SQL leaves open which expressions are computed, so either side may fail alone. But Dunlin's
   * error must be one that some order of work gives, and its rows must not depend on any error.
   */
  private Answer compare(Step query, Answer expected, String kind) throws SQLException {
    String sql = Dialect.DUNLIN.of(query.sql());
    Answer actual = Answer.of(session(), sql, ERRORS);
    if (expected.error().equals("0A000")) {
      coverage.add("answers that PostgreSQL refuses", 1);
    } else if (actual.failed()) {
      if (!actual.error().equals(expected.error())) {
        assertThat(oracle.possibleErrors(query))
            .as("the errors that %s may give", sql)
            .contains(actual.error());
      }
      boolean readsError = !Collections.disjoint(oracle.viewsRead(query.sql()), withErrors);
      coverage.add(
          expected.failed()
              ? "errors in both"
              : readsError
                  ? "errors in Dunlin alone, of a view that is read"
                  : "errors in Dunlin alone",
          1);
    } else if (expected.failed()) {
      for (Answer repaired : repairsOf(query.sql())) {
        assertThat(actual.byValue().rows())
            .as("%s with values for its errors", sql)
            .isEqualTo(repaired.byValue().rows());
      }
      coverage.add("errors in PostgreSQL alone", 1);
    } else {
      if (!actual.equals(expected)) {
        boolean respells = oracle.mayRespell(query.sql());
        assertThat(respells ? actual.byValue() : actual)
            .as(sql)
            .isEqualTo(respells ? expected.byValue() : expected);
        coverage.add("answers equal but for spelling", 1);
      }
      coverage.add(kind + (actual.rows().isEmpty() ? ", empty" : ", with rows"), 1);
    }
    return actual;
  }

  /** None if the query reads a failed key: a lookup passes over that, whatever it might be. */
  private List<Answer> repairsOf(String query) throws SQLException {
    return Collections.disjoint(oracle.viewsRead(query), withFailedKeys)
        ? oracle.withoutErrors(query).stream().filter(answer -> !answer.failed()).toList()
        : List.of();
  }

  private static String lookUp(String relation, List<Integer> columns, List<String> row) {
    StringJoiner where = new StringJoiner(" AND ", " WHERE ", "").setEmptyValue("");
    for (int at : columns) {
      String cell = row.get(at);
      where.add("c" + at + (cell == null ? " IS NULL" : " = '" + cell.replace("'", "''") + "'"));
    }
    return "SELECT * FROM " + relation + where;
  }

  private Optional<List<Integer>> keyOf(String name) throws SQLException {
    return relations.get(name).equals("VIEW") ? Optional.empty() : relation(name).key();
  }

  private Relation relation(String name) throws SQLException {
    // A read makes this node wait for the newest catalog.
    run(quick, "SELECT FROM " + name + " LIMIT 0");
    return cluster.database(0).catalog().find(name).orElseThrow();
  }

  private Connection session() {
    return random.nextInt(10) == 0 ? fresh : quick;
  }

  private Connection connect() throws SQLException {
    return cluster.connect(random.nextInt(cluster.size()));
  }

  private <T> T pick(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
