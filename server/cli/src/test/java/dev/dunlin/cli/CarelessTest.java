package dev.dunlin.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One user sends careless statements to node processes with small heaps. No node may die, other
 * clients must be served, and afterwards the view can be dropped and its table written. How long
 * the others waited depends on the machine, so it is checked only with {@code -DwaitMillis}.
 */
@Timeout(CarelessTest.SECONDS_MAX)
class CarelessTest {
  static final int SECONDS_MAX = 180;

  private static final int SMALL_ROWS = 60_000;
  private static final int ROWS = Integer.getInteger("rows", SMALL_ROWS);
  private static final int WRITE_ROWS = SMALL_ROWS / 4;
  private static final Duration WAIT_MAX =
      Duration.ofMillis(Long.getLong("waitMillis", Long.MAX_VALUE));
  private static final int CUBE_MILLIS = Integer.getInteger("millis", 10_000);
  private static final String CUBE =
      "SELECT id, card, merchant, cur, ref, at, sum(amount) FROM %s GROUP BY CUBE (id, card, merchant, cur, ref, at)";
  private static final String DONE = "00000";
  private static final String CANCELED = "57014";
  private static final String TOO_LARGE = "54000";
  private static final String NO_MEMORY = "53200";
  private static final List<String> PASSING = List.of("53000", NO_MEMORY, "57P03", "40003");

  private static final int USER_TIME_FIELD = 13;

  @TempDir static Path directory;

  private static List<NodeProcess> nodes;
  private static Bystanders bystanders;
  private static int nextId;

  @BeforeAll
  @Timeout(SECONDS_MAX)
  static void start() throws Exception {
    Run.start(directory, "--nodes=3", "--port=0", "--cores-per-node=1", "--memory-per-node=256m")
        .assertSuccess();
    nodes = LocalCluster.open(directory).nodes();
    persist(
        "CREATE TABLE pay (id BIGINT PRIMARY KEY, card INT NOT NULL, merchant INT NOT NULL, cur INT NOT NULL, amount NUMERIC(12, 2), at TIMESTAMP, ref TEXT)");
    while (nextId < ROWS) {
      persist(morePayments(WRITE_ROWS));
    }
    bystanders = new Bystanders(nodes.get(1).address().toString());
  }

  @AfterAll
  static void stop() {
    if (bystanders != null) {
      bystanders.close();
    }
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  /** Once a node has died, the other cases fail at once. */
  @BeforeEach
  void allNodesRun() {
    assertThat(nodes).allMatch(node -> node.process().isPresent(), "is running");
  }

  @AfterEach
  @Timeout(SECONDS_MAX)
  void nobodyElseWasHarmed(TestInfo test) throws Exception {
    allNodesRun();
    bystanders.awaitService();
    Duration longest = bystanders.takeLongestWait();
    persist("DROP MATERIALIZED VIEW IF EXISTS v CASCADE");
    persist("DROP TABLE IF EXISTS items, rates CASCADE");
    persist(morePayments(1));
    System.out.printf(
        "%s: others waited %d ms at most%n", test.getDisplayName(), longest.toMillis());
    assertThat(longest).as("the others' longest wait").isLessThanOrEqualTo(WAIT_MAX);
  }

  @Test
  void aCubeOfUniqueColumnsIsRefused() throws Exception {
    // A hot key in another test has pay go in steps, which may be slow enough for the meter.
    persist(
        "CREATE TABLE IF NOT EXISTS cubed (id BIGINT PRIMARY KEY, card INT NOT NULL, merchant INT NOT NULL, cur INT NOT NULL, amount NUMERIC(12, 2), at TIMESTAMP, ref TEXT)");
    for (int from = 0; from < SMALL_ROWS; from += WRITE_ROWS) {
      persist(
          "INSERT INTO cubed SELECT * FROM pay WHERE id >= %d AND id < %d ON CONFLICT DO NOTHING"
              .formatted(from, from + WRITE_ROWS));
    }
    assertStopped(CUBE.formatted("cubed"), "too many rows");
    persist("DROP TABLE IF EXISTS cubed CASCADE");
  }

  /** The meter judges a rate, so a busy machine may build what a quick one refuses. */
  @Test
  void aCubeThatIsBuiltInStepsIsRefusedOrRight() throws Exception {
    persist("CREATE TABLE items AS SELECT * FROM pay");
    // This join has one key. Once that has made a table move, every build over it goes in steps.
    persist(
        "CREATE MATERIALIZED VIEW v AS SELECT count(*) FROM items WHERE amount > (SELECT avg(amount) FROM items)");
    while (!planOfView().matches(".*(copied|spread).*")) {
      Thread.sleep(100);
    }
    persist("DROP MATERIALIZED VIEW v");

    String outcome = run("CREATE MATERIALIZED VIEW v AS " + CUBE.formatted("items"), CUBE_MILLIS);

    String reason = "SELECT max(reason) FROM dunlin.queries WHERE name = 'v'";
    switch (outcome) {
      case TOO_LARGE -> assertThat(cell(reason)).contains("too many rows");
      case DONE ->
          assertThat(cell("SELECT sum(sum) FROM v"))
              .isEqualTo(cell("SELECT 64 * sum(amount) FROM items"));
      default -> assertThat(outcome).isIn(CANCELED, NO_MEMORY);
    }
  }

  @Test
  void aSlowExpressionStopsOnlyItsOwnView() throws Exception {
    persist("CREATE MATERIALIZED VIEW plain AS SELECT merchant, count(*) FROM pay GROUP BY 1");
    assertStopped(
        "SELECT merchant, count(*), sum(power(amount + 2, 900.5)) FROM pay GROUP BY 1",
        "takes too long");
    assertThat(cell("SELECT sum(count) FROM plain")).isEqualTo(cell("SELECT count(*) FROM pay"));
    persist("DROP MATERIALIZED VIEW plain");
  }

  @Test
  void doubledTextIsStoppedAndLogged() throws Exception {
    String query = "SELECT ref AS x FROM pay";
    for (int times = 0; times < 15; times++) {
      query = "SELECT x || x AS x FROM (" + query + ") s";
    }
    assertStopped(query, "an expression in it");
    while (!Files.readString(nodes.getLast().logFile())
        .contains("\"v\" is suspended: an expression")) {
      Thread.sleep(100);
    }
  }

  @Test
  void thousandsOfQuickCallsAreSlowTogether() throws Exception {
    String text = "cur::text";
    for (int times = 0; times < 9; times++) {
      text = "(%1$s || %1$s)".formatted(text);
    }
    String sum = String.join(" || ", Collections.nCopies(8, "left(" + text + ", 1)"));
    assertStopped("SELECT count(*) FROM pay WHERE length(" + sum + ") > 3", "takes too long");
  }

  @Test
  void aTinyHopIsSuspendedOncePaymentsCome() throws Exception {
    persist(
        "CREATE MATERIALIZED VIEW v AS SELECT card, window_start, sum(amount) FROM HOP((SELECT * FROM pay WHERE id >= %d), at, interval '1 second', interval '1 hour') GROUP BY 1, 2"
            .formatted(nextId));
    while (cell("SELECT reason FROM dunlin.queries WHERE name = 'v'") == null) {
      persist(morePayments(500));
    }
  }

  @Test
  void aComparisonWithTheAverageIsRightOrSuspended() throws Exception {
    String query = "SELECT count(*) FROM pay WHERE amount > (SELECT avg(amount) FROM pay)";
    persist("CREATE MATERIALIZED VIEW v AS " + query);
    for (int payment = 0; payment < 20; payment++) {
      persist(morePayments(1));
    }
    if (!run("SELECT * FROM v", 0).equals("55000")) {
      assertThat(cell("SELECT * FROM v")).isEqualTo(cell(query));
    }
  }

  @Test
  void aRunningTotalCanBeRead() throws Exception {
    persist(
        "CREATE MATERIALIZED VIEW v AS SELECT id, sum(amount) OVER (ORDER BY at) AS total FROM pay");
    assertThat(cell("SELECT total FROM v WHERE id = 77"))
        .isEqualTo(cell("SELECT sum(amount) FROM pay WHERE id <= 77"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"a time-out", "a lost client", "a lost HTTP client", "a DROP"})
  @EnabledOnOs(OS.LINUX)
  void aSelectStopsUsingTheNodesAfter(String end) throws Exception {
    // If this went on, it would outlast the test's time-out many times over.
    String slow =
        IntStream.range(0, 20)
            .mapToObj("power(amount + 2, 9%02d.5)"::formatted)
            .collect(Collectors.joining(" + ", "SELECT sum(", ") FROM "));
    String address = nodes.getFirst().address().toString();
    switch (end) {
      case "a time-out" -> assertThat(run(slow + "pay", 500)).isEqualTo(CANCELED);
      case "a lost client" -> {
        try (Connection connection = connect()) {
          connection.setNetworkTimeout(Runnable::run, 500);
          assertThatThrownBy(() -> connection.createStatement().execute(slow + "pay"))
              .hasFieldOrPropertyWithValue("SQLState", "08006");
        }
      }
      case "a lost HTTP client" -> {
        HttpRequest request =
            HttpRequest.newBuilder(URI.create("http://" + address + "/v1/sql"))
                .header("Content-Type", "application/sql")
                .timeout(Duration.ofMillis(700))
                .POST(HttpRequest.BodyPublishers.ofString(slow + "pay"))
                .build();
        try (HttpClient http = HttpClient.newHttpClient()) {
          assertThatThrownBy(() -> http.send(request, HttpResponse.BodyHandlers.discarding()))
              .isInstanceOf(HttpTimeoutException.class);
        }
      }
      default -> {
        persist("CREATE TABLE doomed AS SELECT amount FROM pay");
        long idleTicks = backgroundTicks();
        CompletableFuture<String> select =
            CompletableFuture.supplyAsync(
                () -> run(slow + "doomed", 0), Thread::startVirtualThread);
        while (backgroundTicks() < idleTicks + 10 && !select.isDone()) {
          Thread.sleep(50);
        }
        bystanders.awaitService();
        persist("DROP TABLE IF EXISTS doomed");
        assertThat(select.get()).isEqualTo("42P01");
      }
    }
    for (long before = -1; backgroundTicks() != before; Thread.sleep(300)) {
      before = backgroundTicks();
    }
  }

  /**
   * Each would take minutes for one row, so the test's time-out finds one that cannot be stopped.
   */
  @Test
  void aFunctionIsStoppedWithinOneValue() throws Exception {
    persist("CREATE TABLE texts (k INT PRIMARY KEY, x TEXT, n INT)");
    persist("INSERT INTO texts VALUES (1, repeat('a', 1000000), 0)");
    String slow = "(x LIKE '%' || left(x, 500000) || 'b')::int";
    assertThat(run("SELECT " + slow + " FROM texts", 300)).isEqualTo(CANCELED);
    assertThat(run("SELECT repeat('a', 1000000) LIKE '%' || repeat('a', 500000) || 'b'", 300))
        .isEqualTo(CANCELED);
    assertThat(run("UPDATE texts SET n = " + slow + " WHERE k = 1", 0)).isEqualTo(TOO_LARGE);
    assertStopped("SELECT sum(" + slow + ") FROM texts", "takes too long");
  }

  @Test
  void hundredsOfQuickColumnsAreSlowTogether() throws Exception {
    String columns =
        IntStream.range(0, 900)
            .mapToObj("max(length(md5(ref || '%1$d'))) AS c%1$d"::formatted)
            .collect(Collectors.joining(", "));
    assertStopped("SELECT " + columns + " FROM pay", "takes too long");
  }

  @Test
  void aSlowUpdateIsRefused() throws Exception {
    assertThat(run("UPDATE pay SET cur = sign(power(amount + 2, 900.5)) WHERE id < 20000", 0))
        .isEqualTo(TOO_LARGE);
  }

  @Test
  void manySelectsAtOnceAreAnsweredOrRefused() throws Exception {
    Callable<String> select =
        () ->
            run(
                "SELECT card, count(*), sum(amount), max(at) FROM pay GROUP BY 1 ORDER BY 2 DESC LIMIT 5",
                0);
    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(threads.invokeAll(IntStream.range(0, 30).mapToObj(_ -> select).toList()))
          .extracting(Future::get)
          .contains(DONE)
          .isSubsetOf(DONE, NO_MEMORY);
    }
  }

  @Test
  void aLargeCatalogCanBeListed() throws Exception {
    String columns =
        IntStream.range(0, 1500).mapToObj(c -> "c" + c + " INT").collect(Collectors.joining(", "));
    List<String> tables = IntStream.range(0, 32).mapToObj(table -> "wide" + table).toList();
    for (String table : tables) {
      persist("CREATE TABLE IF NOT EXISTS %s (%s)".formatted(table, columns));
    }
    assertThat(
            cell(
                "SELECT sum(ordinal_position) FROM information_schema.columns WHERE table_name = 'wide0'"))
        .isEqualTo("" + 1500 * 1501 / 2);
    persist("DROP TABLE IF EXISTS " + String.join(", ", tables));
  }

  @Test
  void aCorrectionOfEveryRowOfAJoinIsRight() throws Exception {
    persist("CREATE TABLE fx (cur INT PRIMARY KEY, rate NUMERIC(10, 4))");
    persist("INSERT INTO fx SELECT i, 1 FROM generate_series(0, 4) i");
    persist(
        "CREATE MATERIALIZED VIEW v AS SELECT pay.*, amount * rate AS usd FROM pay JOIN fx USING (cur)");
    persist("UPDATE fx SET rate = 3");
    assertThat(cell("SELECT sum(usd) FROM v"))
        .isEqualTo(cell("SELECT sum(amount * 3.0000) FROM pay"));
  }

  @Test
  void correctionsThatReachManyGroupsAreRight() throws Exception {
    String groups =
        "SELECT merchant, date_trunc('minute', at), count(DISTINCT ref) AS refs, max(at) AS latest FROM pay GROUP BY 1, 2";
    String totals =
        "SELECT count(*) || ' ' || sum(refs) || ' ' || sum(extract(epoch FROM latest)) FROM ";
    persist("CREATE MATERIALIZED VIEW v AS " + groups);
    persist("DELETE FROM pay WHERE id % 331 = 330");
    persist("UPDATE pay SET at = at + interval '1 ms' WHERE id % 331 = 329");
    assertThat(cell(totals + "v")).isEqualTo(cell(totals + "(" + groups + ") s"));
  }

  static LongStream seeds() {
    long first = Long.getLong("seed", 0);
    return LongStream.range(first, first + Integer.getInteger("seeds", 3));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aRandomCarelessStatementHarmsNobody(long seed) throws Exception {
    String statement = new CarelessQueries(seed).statement();
    String outcome = run(statement, Integer.getInteger("millis", 1500));
    System.out.printf("seed %d: %s from %.150s%n", seed, outcome, statement);
    assertThat(outcome).as(statement).isIn(DONE, CANCELED, TOO_LARGE, NO_MEMORY, "53000", "57P03");
    persist(morePayments(200));
    assertThat(run("SELECT count(*) FROM v", 1000))
        .isIn(DONE, CANCELED, TOO_LARGE, NO_MEMORY, "42P01", "55000", "57P03");
  }

  @ParameterizedTest(name = "crossed load {0}")
  @MethodSource("seeds")
  void everyViewEndsRightUnderACrossedLoad(long seed) throws Exception {
    CrossedLoad load = CrossedLoad.draw(seed, ROWS);
    System.out.printf("seed %d: %s%n", seed, load);
    List<String> views =
        IntStream.range(0, load.queries().size())
            .mapToObj(view ->
                "CREATE MATERIALIZED VIEW IF NOT EXISTS crossed%d AS %s"
                    .formatted(view, load.queries().get(view)))
            .toList();
    for (List<String> statements :
        List.of(load.tables(), views.subList(1, views.size()), load.inserts())) {
      for (String statement : statements) {
        persist(statement);
      }
    }

    try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> build =
          threads.submit(() -> {
            persist(views.getFirst());
            return DONE;
          });
      persist(load.correction());
      build.get();
    }

    String total = cell(CrossedLoad.TOTAL);
    for (int view = 0; view < views.size(); view++) {
      assertThat(cell("SELECT sum(n) FROM crossed" + view)).as(views.get(view)).isEqualTo(total);
    }
  }

  /** Over a small table a view goes live at once, and is suspended afterwards. */
  private static void assertStopped(String query, String reason) throws Exception {
    assertThat(run("CREATE MATERIALIZED VIEW v AS " + query, 0)).isIn(DONE, TOO_LARGE);
    String why = "SELECT reason FROM dunlin.queries WHERE name = 'v'";
    while (cell(why) == null) {
      Thread.sleep(100);
    }
    assertThat(cell(why)).contains(reason);
    assertThat(run("SELECT * FROM v", 0)).isEqualTo("55000");
  }

  /** The CPU time of all nodes' background threads, as Linux counts it. */
  private static long backgroundTicks() throws IOException {
    long ticks = 0;
    for (NodeProcess node : nodes) {
      try (Stream<Path> threads =
          Files.list(Path.of("/proc/" + node.process().orElseThrow().pid() + "/task"))) {
        for (Path thread : threads.toList()) {
          try {
            List<String> fields = List.of(Files.readString(thread.resolve("stat")).split(" ", -1));
            ticks +=
                fields.get(1).startsWith("(background")
                    ? Long.parseLong(fields.get(USER_TIME_FIELD))
                    : 0;
          } catch (IOException _) {
            // The thread has ended.
          }
        }
      }
    }
    return ticks;
  }

  private static String morePayments(int count) {
    nextId += count;
    return """
    INSERT INTO pay
    SELECT i, (i::bigint * 7919 %% 200000)::int, i %% 1000, i %% 5, (i %% 9973) / 100.0,
           timestamp '2027-01-01' + i * interval '10 ms', md5(i::text)
    FROM generate_series(%d, %d) i\
    """
        .formatted(nextId - count, nextId - 1);
  }

  /** Repeats a statement through overload, until it succeeds. */
  private static void persist(String statement) throws Exception {
    String state = run(statement, 0);
    boolean mayBeSaved = false;
    for (; PASSING.contains(state); state = run(statement, 0)) {
      mayBeSaved |= state.equals("40003");
      Thread.sleep(100);
    }
    assertThat(mayBeSaved && state.equals("23505") ? DONE : state).as(statement).isEqualTo(DONE);
  }

  /** Gives the SQLSTATE. A time-out of 0 is none. */
  private static String run(String statement, int timeoutMillis) {
    try (Connection connection = connect();
        Statement sql = connection.createStatement()) {
      sql.execute("SET statement_timeout = " + timeoutMillis);
      sql.execute(statement);
      return DONE;
    } catch (SQLException error) {
      System.out.printf("%s from %.150s: %s%n", error.getSQLState(), statement, error.getMessage());
      return error.getSQLState();
    }
  }

  private static String cell(String query) throws Exception {
    while (true) {
      try (Connection connection = connect();
          Statement sql = connection.createStatement();
          ResultSet rows = sql.executeQuery(query)) {
        assertThat(rows.next()).as(query).isTrue();
        return rows.getString(1);
      } catch (SQLException error) {
        assertThat(error.getSQLState()).as("%s: %s", query, error).isIn(PASSING);
        Thread.sleep(100);
      }
    }
  }

  private static String planOfView() throws SQLException {
    StringBuilder plan = new StringBuilder();
    try (Connection connection = connect();
        Statement sql = connection.createStatement();
        ResultSet lines = sql.executeQuery("EXPLAIN v")) {
      while (lines.next()) {
        plan.append(lines.getString(1));
      }
    }
    return plan.toString();
  }

  /** A case's time-out is an interrupt, which a thread that reads a socket does not notice. */
  private static Connection connect() throws SQLException {
    Connection connection = Bystanders.connect(nodes.getFirst().address().toString());
    connection.setNetworkTimeout(Runnable::run, SECONDS_MAX * 1000);
    return connection;
  }
}
