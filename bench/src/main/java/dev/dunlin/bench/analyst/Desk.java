package dev.dunlin.bench.analyst;

import dev.dunlin.bench.check.AskedQuery;
import dev.dunlin.bench.check.Kept;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Parallel;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.TrueSize;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** Carries out the analyst's tasks, and remembers the views and the retention that they leave. */
final class Desk {
  private static final int AT_ONCE = 20;
  private static final Duration POLL_GAP = Duration.ofMillis(200);

  /** The overdue hour has left once the horizon is this near to where it should be. */
  private static final Duration HORIZON_SLACK = Duration.ofMinutes(2);

  private static final String BY_CHANNEL =
      "SELECT channel, count(*) AS total, sum(amount) AS spend FROM payments %s GROUP BY 1";
  private static final String BY_HOUR =
      "SELECT %s, date_trunc('hour', event_time) AS window_start, count(*) AS total, sum(amount) AS spend FROM payments WHERE %s GROUP BY 1, 2";

  private final String address;
  private final Duration patience;
  private final Map<String, StandingQuery> views = new ConcurrentSkipListMap<>();
  private final List<AskedQuery> asked = new CopyOnWriteArrayList<>();
  private final ColdStart coldStart;
  private volatile Duration retention;

  Desk(String address, Duration retention, Duration patience, ColdStart coldStart) {
    this.coldStart = coldStart;
    this.address = address;
    this.retention = retention;
    this.patience = patience;
  }

  List<StandingQuery> views() {
    return List.copyOf(views.values());
  }

  List<AskedQuery> asked() {
    return List.copyOf(asked);
  }

  Duration retention() {
    return retention;
  }

  /** Does what a task needs and what is not to be timed. */
  void prepare(Task task) throws SQLException {
    if (task == Task.WHERE) {
      define("analyst_where", BY_HOUR.formatted("currency", "amount > 900.01"));
    }
  }

  /** Gives the time that counts, which for most tasks is all that they took. */
  Duration perform(Task task) throws SQLException, IOException, InterruptedException {
    return switch (task) {
      case LIMIT -> select(task, "SELECT * FROM payments LIMIT 2");
      case RECENT -> select(task, since(Duration.ofMinutes(5)));
      case WHOLE -> select(task, BY_CHANNEL.formatted(""));
      case SLOW -> select(task, "SELECT max(md5(md5(payment_id::text))) FROM payments");
      case FILTER -> define("analyst_filter", filter(5000.01));
      case AGGREGATE -> define("analyst_aggregate", BY_HOUR.formatted("country", "amount > 0.02"));
      case SINCE -> define("analyst_since", since(Duration.ofMinutes(10)));
      case NOW ->
          define(
              "analyst_now",
              BY_CHANNEL.formatted("WHERE event_time > now() - INTERVAL '10 minutes'"));
      case WHERE -> define("analyst_where", BY_HOUR.formatted("currency", "amount > 100.01"));
      case JOIN ->
          define(
              "analyst_join",
              "SELECT m.mcc, count(*) AS total, sum(p.amount) AS spend FROM payments p JOIN merchants m ON m.merchant_id = p.merchant_id AND m.country = p.country GROUP BY 1");
      case BESIDE ->
          defineAll(
                  "analyst_beside",
                  List.of(
                      filter(5000.02),
                      "SELECT card_id, date_trunc('minute', event_time) AS window_start, max(amount) AS most FROM payments WHERE amount > 100.03 GROUP BY 1, 2"))
              .getFirst();
      case TWENTY ->
          defineAll("analyst_many", IntStream.range(0, AT_ONCE).mapToObj(Desk::oneOfMany).toList())
              .stream()
              .max(Duration::compareTo)
              .orElseThrow();
      case SHORTEN -> shorten();
      case COLD -> coldStart.perform();
    };
  }

  private static String filter(double amount) {
    return "SELECT payment_id, card_id, amount, event_time FROM payments WHERE amount > " + amount;
  }

  private static String oneOfMany(int number) {
    return number % 2 == 0
        ? filter(4000.5 + 100 * number)
        : BY_HOUR.formatted("merchant_id", "amount > %d.07".formatted(20 * number));
  }

  private static String since(Duration span) {
    return BY_CHANNEL.formatted("WHERE event_time > '%s'".formatted(ago(span)));
  }

  private Duration select(Task task, String query) throws SQLException {
    try (Connection connection = connect()) {
      long startNanos = System.nanoTime();
      AskedQuery answered = AskedQuery.ask(connection, task.label(), query);
      asked.add(task == Task.LIMIT ? answered.ofAnyPayments() : answered);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  private Duration define(String name, String select) throws SQLException {
    StandingQuery view = new StandingQuery(name, select);
    // Nobody knows which query it has after a failure.
    views.remove(name);
    try (Connection connection = connect()) {
      long startNanos = System.nanoTime();
      Jdbc.execute(connection, view.replaceStatement());
      views.put(name, view);
      return Duration.ofNanos(System.nanoTime() - startNanos);
    }
  }

  private List<Duration> defineAll(String name, List<String> selects) throws InterruptedException {
    return Parallel.map(
        "a view was not made",
        IntStream.range(0, selects.size()).boxed().toList(),
        selects.size(),
        number -> define(name + (char) ('a' + number), selects.get(number)));
  }

  private Duration shorten() throws SQLException, InterruptedException {
    long startNanos = System.nanoTime();
    retention = retention.minus(TrueSize.OVERDUE);
    Kept.begin(address, retention);
    try (Connection connection = connect()) {
      while (Kept.horizon(connection)
          .orElse(LocalDateTime.MIN)
          .isBefore(ago(retention.plus(TrueSize.GRACE).plus(HORIZON_SLACK)))) {
        if (System.nanoTime() - startNanos > patience.toNanos()) {
          throw new SQLException("the overdue hour has not left");
        }
        Thread.sleep(POLL_GAP);
      }
    }
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private Connection connect() throws SQLException {
    Connection connection = Jdbc.connect(address, "socketTimeout=" + 2 * patience.toSeconds());
    // A build sends notices of its progress, so its connection is never silent.
    Jdbc.execute(connection, "SET statement_timeout = " + patience.toMillis());
    return connection;
  }

  private static LocalDateTime ago(Duration span) {
    return LocalDateTime.now(ZoneOffset.UTC).minus(span).withNano(0);
  }
}
