package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.SqlState;
import dev.dunlin.node.TestCluster;
import dev.dunlin.plan.Relation;
import dev.dunlin.testkit.Dialect;
import dev.dunlin.testkit.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Plays one history in Dunlin and in PostgreSQL. After each change it compares every table and
 * view, as a read gives it or as a subscriber has it. A step that names what does not exist is
 * skipped, so any part of a history is a history.
 */
final class Referee implements AutoCloseable {
  private static final Pattern CHANGE =
      Pattern.compile(
          "«?(CREATE OR REPLACE|CREATE|DROP|ALTER|TRUNCATE|INSERT|UPDATE|DELETE)([A-Z ]*) ("
              + Oracle.RELATION
              + ")(?: AS (.*))?.*");

  private final Sessions dunlin;
  private final Oracle oracle;
  private final Coverage coverage;
  private final Judge judge;
  private final Random random = new Random(0);

  /** Each name, with its kind as a DROP says it. */
  private final Map<String, String> relations = new LinkedHashMap<>();

  private final Map<String, Watch> watches = new HashMap<>();
  private final Map<String, Follower> followers = new ConcurrentHashMap<>();

  /** Relations that follow each other in a history are made at once. Each gives its version. */
  private final Map<String, Future<Long>> creations = new LinkedHashMap<>();

  Referee(TestCluster cluster, Oracle oracle, Coverage coverage) throws SQLException {
    this.oracle = oracle;
    this.coverage = coverage;
    dunlin = new Sessions(cluster);
    judge = new Judge(dunlin, oracle, coverage);
  }

  void play(List<Step> steps) throws Exception {
    for (Step step : steps) {
      play(step);
    }
    awaitCreations();
    for (String name : List.copyOf(watches.keySet())) {
      unwatch(name);
    }
  }

  @Override
  public void close() throws SQLException, InterruptedException {
    for (Future<Long> creation : creations.values()) {
      while (!creation.isDone()) {
        Thread.sleep(10);
      }
    }
    for (Follower follower : followers.values()) {
      follower.close();
    }
    oracle.clear();
    try (dunlin) {
      for (String kind : List.of("TABLE", "MATERIALIZED VIEW", "VIEW")) {
        List<String> names =
            relations.keySet().stream().filter(name -> relations.get(name).equals(kind)).toList();
        if (!names.isEmpty()) {
          dunlin.change("DROP %s IF EXISTS %s CASCADE".formatted(kind, String.join(", ", names)));
        }
      }
    }
  }

  private void play(Step step) throws Exception {
    Matcher change = CHANGE.matcher(step.sql());
    String verb = change.matches() ? change.group(1) : "";
    String created = verb.equals("CREATE") ? change.group(3) : "";
    if (!Oracle.names(step.sql()).stream()
        .allMatch(name -> name.equals(created) || relations.containsKey(name))) {
      return;
    }
    if (!created.isEmpty()) {
      create(created, change.group(2).strip(), step, change.group(4));
      return;
    }
    awaitCreations();
    if (verb.isEmpty()) {
      judge.query(step, oracle.answer(step.sql()));
      return;
    }
    switch (verb) {
      case "CREATE OR REPLACE" -> replace(change.group(3), step, change.group(4));
      case "DROP" -> drop(change.group(3), step.sql());
      case "ALTER" -> alter(change.group(3), step.sql());
      default -> write(change.group(3), step.sql());
    }
    coverage.statement(step.sql());
    compareAll();
  }

  private void create(String name, String kind, Step step, String query) throws Exception {
    if (kind.equals("TABLE")) {
      oracle.createTable(name, step.sql());
    } else if (hasFailingConstant(step, query)) {
      return;
    } else if (oracle.hasPlanFor(query)) {
      oracle.defineView(name, new Step(query, step.probes()));
    } else {
      coverage.add("views that PostgreSQL refuses", 1);
      return;
    }
    relations.put(name, kind);
    coverage.statement(step.sql());
    List<Future<Long>> inputs =
        Oracle.names(step.sql()).stream()
            .filter(creations::containsKey)
            .map(creations::get)
            .toList();
    // A view with no subscriber takes its input late, which is another way through the engine.
    boolean follows = !kind.equals("VIEW") && random.nextInt(10) > 0;
    Connection connection = dunlin.connect();
    FutureTask<Long> creation =
        new FutureTask<>(() -> {
          for (Future<Long> input : inputs) {
            input.get();
          }
          run(connection, Dialect.DUNLIN.of(step.sql()));
          long version = number(connection, "SHOW last_version");
          if (follows) {
            followers.put(name, new Follower(connection, name));
          } else {
            connection.close();
          }
          return version;
        });
    creations.put(name, creation);
    Thread.ofVirtual().start(creation);
  }

  /** A subquery's column may be a constant on which a fallible expression always fails. */
  private boolean hasFailingConstant(Step step, String query) throws Exception {
    if (step.probes().isEmpty()) {
      return false;
    }
    // Builds of other views go on, so that they still race with this one's.
    for (String input : Oracle.names(query)) {
      if (creations.containsKey(input)) {
        creations.get(input).get();
      }
    }
    try (Connection connection = dunlin.connect()) {
      run(connection, "EXPLAIN CREATE MATERIALIZED VIEW tried AS " + Dialect.DUNLIN.of(query));
      return false;
    } catch (SQLException refusal) {
      boolean isForConstant = refusal.getMessage().contains("would fail for every row");
      coverage.add("views that are refused for a constant", isForConstant ? 1 : 0);
      return isForConstant;
    }
  }

  private void awaitCreations() throws SQLException, InterruptedException, ExecutionException {
    for (Future<Long> creation : creations.values()) {
      dunlin.reach(creation.get());
    }
    for (String name : creations.keySet()) {
      if (followers.containsKey(name)) {
        watches.put(name, new Watch(followers.get(name), name, dunlin.relation(name).key()));
      }
      compare(name);
    }
    creations.clear();
  }

  private void replace(String name, Step step, String query) throws Exception {
    if (hasFailingConstant(step, query) || !oracle.hasPlanFor(query)) {
      return;
    }
    Map<String, Relation> before = new HashMap<>();
    for (String view : oracle.readers(name)) {
      if (watches.containsKey(view)) {
        before.put(view, dunlin.relation(view));
      }
    }
    Answer answer = dunlin.change(step.sql());
    if (answer.failed() && !answer.error().equals(SqlState.DEPENDENTS_EXIST)) {
      // A row's error is a data exception, or a subquery with too many rows.
      assertThat(answer.error()).as("the error of %s", step.sql()).matches("2[12]...");
      checkRefusedForErrors(name, new Step(query, step.probes()));
      return;
    }
    if (answer.failed()) {
      assertThat(oracle.readers(name)).as("the readers of %s", name).hasSizeGreaterThan(1);
      assertThat(oracle.fits(name, query)).as("%s keeps its types, but is refused", name).isFalse();
      coverage.add("replaces refused for a dependent", 1);
      return;
    }
    oracle.defineView(name, new Step(query, step.probes()));
    for (Map.Entry<String, Relation> old : before.entrySet()) {
      Relation now = dunlin.relation(old.getKey());
      if (!now.types().equals(old.getValue().types()) || !now.key().equals(old.getValue().key())) {
        watchAgain(old.getKey());
      }
    }
  }

  /** The errors are the query's own, which PostgreSQL must bear out, or those of a view over it. */
  private void checkRefusedForErrors(String name, Step query) throws Exception {
    judge.query(query, oracle.answer(query.sql()));
    if (dunlin.change(query.sql()).failed()) {
      coverage.add("replaces refused for their errors", 1);
    } else {
      assertThat(oracle.readers(name))
          .as("the readers of %s, which has no error", name)
          .hasSizeGreaterThan(1);
      coverage.add("replaces refused for a dependent's errors", 1);
    }
  }

  private void drop(String name, String sql) throws SQLException, InterruptedException {
    unwatch(name);
    oracle.dropView(name);
    relations.remove(name);
    assertThat(dunlin.change(sql).error()).as(sql).isEmpty();
  }

  private void alter(String table, String sql) throws SQLException, InterruptedException {
    write(table, sql);
    if (sql.contains("ADD COLUMN")) {
      // A subscriber keeps the columns that it started with.
      watchAgain(table);
      return;
    }
    // A shorter retention takes effect in its own time.
    int left = oracle.answer("TABLE " + table).rows().size();
    long deadline = System.nanoTime() + TimeUnit.MINUTES.toNanos(1);
    while (dunlin.read("TABLE " + table).rows().size() > left && System.nanoTime() < deadline) {
      Thread.sleep(50);
    }
    try (Follower late = new Follower(dunlin.connect(), table)) {
      dunlin.reach(late.snapshotVersion());
    }
  }

  private void write(String table, String sql) throws SQLException {
    Answer actual = dunlin.change(sql);
    assertThat(actual.failed())
        .as("%s fails (%s)", sql, actual.error())
        .isEqualTo(oracle.write(table, sql).failed());
  }

  private void watchAgain(String name) throws SQLException, InterruptedException {
    unwatch(name);
    followers.put(name, new Follower(dunlin.connect(), name));
    watches.put(name, new Watch(followers.get(name), name, dunlin.relation(name).key()));
  }

  private void unwatch(String name) throws SQLException, InterruptedException {
    if (watches.containsKey(name)) {
      coverage.add("subscribers' copies", watches.remove(name).check());
      followers.remove(name).close();
    }
  }

  private void compareAll() throws SQLException, InterruptedException {
    // This read ends the change's epoch, which the next change could otherwise join.
    dunlin.read("SELECT FROM " + relations.keySet().iterator().next() + " LIMIT 0");
    for (String name : relations.keySet()) {
      compare(name);
    }
    List<String> views = oracle.views();
    if (!views.isEmpty() && random.nextBoolean()) {
      String view = views.get(random.nextInt(views.size()));
      judge.query(oracle.queryOf(view), oracle.rowsOf(view));
    }
  }

  private void compare(String name) throws SQLException, InterruptedException {
    Watch watch = watches.get(name);
    if (relations.get(name).equals("VIEW")) {
      judge.query(new Step("TABLE " + name), oracle.rowsOf(name));
    } else if (watch == null) {
      judge.relation(name);
    } else {
      // Reads cost the most, so a subscriber's copy often stands in for them.
      Optional<Watch.Copy> known =
          random.nextInt(8) == 0 ? Optional.empty() : withoutReading(name, watch);
      watch.expect(dunlin.version(), known.isPresent() ? known.get() : judge.relation(name));
    }
  }

  private Optional<Watch.Copy> withoutReading(String name, Watch watch) throws SQLException {
    if (oracle.isUnchanged(name) && watch.last().isPresent()) {
      return watch.last();
    }
    return oracle.mayFail(name) || oracle.rowsOf(name).failed()
        ? Optional.empty()
        : Optional.of(new Watch.Copy(oracle.rowsOf(name), oracle.mayRespell(name), List.of()));
  }
}
