package dev.dunlin.bench.overload;

import static java.util.Objects.requireNonNull;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Census;
import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.bench.support.Parallel;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.NodeInfo;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Finds the rate that a cluster sustains while the same rows are replaced, and offers three times
 * that.
 */
public final class Overload {
  private static final int FACTOR = 3;
  private static final double SAVED_SHARE_MIN = 0.85;
  private static final long SHOWN_MILLIS_MAX = 2_000;
  private static final long FIRST_RATE = 50_000;
  private static final double PRECISION = 1.1;

  /** A probe that saves less than this share of its rate has a queue that grows. */
  private static final double KEPT_UP_SHARE = 0.97;

  private static final Duration PROBE = Duration.ofSeconds(10);
  private static final Duration CATCH_UP = Duration.ofSeconds(30);
  private static final Duration GLANCE = Duration.ofMillis(100);
  private static final int PARTS = 6;

  private static final String BY_COUNTRY =
      "SELECT country, sum(amount) AS spend FROM dunlin_overload JOIN dunlin_overload_merchants USING (merchant) GROUP BY country";

  private final List<String> nodes;
  private final Consumer<String> out;
  private final NavigableMap<Long, Long> shownNanosByVersion = new ConcurrentSkipListMap<>();
  private final NavigableMap<Long, Long> heapBytesByNanos = new ConcurrentSkipListMap<>();

  public Overload(List<String> contacts, Consumer<String> out) {
    nodes = Census.addresses(contacts);
    this.out = out;
  }

  /** Whether enough was saved, and shown in time, in every part of the run. */
  public boolean run(OptionalLong knownRate, Duration length) throws InterruptedException {
    try (Connection sql = Jdbc.connect(nodes.getFirst());
        DunlinClient client = DunlinClient.connect(nodes)) {
      define(sql);
      RelationInfo table = client.describe("dunlin_overload");
      Thread follower = Thread.ofPlatform().daemon().start(() -> follow(client));
      Thread sampler = Thread.ofPlatform().daemon().start(this::sampleHeaps);
      try {
        out.accept("warming up");
        flood(
            table,
            knownRate.orElse(FIRST_RATE * 4),
            Collections.min(List.of(PROBE.multipliedBy(2), length)));
        long sustained = knownRate.isPresent() ? knownRate.getAsLong() : search(table);
        boolean isMet = overload(table, sustained, length);
        boolean isRight =
            Jdbc.number(sql, "SELECT sum(spend) FROM dunlin_overload_countries")
                == Jdbc.number(sql, "SELECT sum(amount) FROM dunlin_overload");
        out.accept(
            "the view's total %s the table's".formatted(isRight ? "equals" : "DIFFERS FROM"));
        return isMet && isRight;
      } finally {
        follower.interrupt();
        sampler.interrupt();
      }
    } catch (SQLException e) {
      throw new BenchException("running SQL", e);
    }
  }

  private static void define(Connection sql) throws SQLException {
    Jdbc.execute(
        sql,
        """
        DROP TABLE IF EXISTS dunlin_overload, dunlin_overload_merchants CASCADE;
        CREATE TABLE dunlin_overload (id BIGINT PRIMARY KEY, merchant INT, amount INT);
        CREATE TABLE dunlin_overload_merchants (merchant INT PRIMARY KEY, country INT);
        INSERT INTO dunlin_overload_merchants VALUES %s;
        CREATE MATERIALIZED VIEW dunlin_overload_spend AS
          SELECT merchant, sum(amount) AS spend, max(amount) AS most FROM dunlin_overload GROUP BY merchant;
        CREATE MATERIALIZED VIEW dunlin_overload_countries AS %s
        """
            .formatted(
                IntStream.range(0, Flood.MERCHANTS)
                    .mapToObj(merchant -> "(%d, %d)".formatted(merchant, merchant % 100))
                    .collect(Collectors.joining(", ")),
                BY_COUNTRY));
  }

  private long search(RelationInfo table) throws InterruptedException {
    long held = 0;
    long failed = Long.MAX_VALUE;
    for (long rate = FIRST_RATE; (double) failed > PRECISION * (double) held + Flood.WRITE_ROWS; ) {
      long startNanos = System.nanoTime();
      Stretch probe =
          stretch(
              flood(table, rate, PROBE),
              startNanos + PROBE.toNanos() / 4,
              startNanos + PROBE.toNanos());
      boolean isSustained =
          probe.saved() == probe.offered()
              && (double) probe.saved() >= KEPT_UP_SHARE * (double) rate
              && probe.sentToShownMillis() <= SHOWN_MILLIS_MAX;
      out.accept("%,d rows/s: %s".formatted(rate, isSustained ? "sustained" : "not sustained"));
      held = isSustained ? rate : held;
      failed = isSustained ? failed : rate;
      rate = failed == Long.MAX_VALUE ? 2 * rate : (held + failed) / 2;
    }
    if (held == 0) {
      throw new BenchException("the cluster sustains no rate");
    }
    return held;
  }

  private boolean overload(RelationInfo table, long sustained, Duration length)
      throws InterruptedException {
    out.accept("offering %d times %,d rows/s".formatted(FACTOR, sustained));
    long startNanos = System.nanoTime();
    List<Flood.Answer> answers = flood(table, FACTOR * sustained, length);
    out.accept(
        "until s  answered/s     saved/s  of sustained  p99 ms to show: once saved, once sent  all heaps, MiB: least, most");
    boolean isMet = true;
    for (int part = 0; part < PARTS; part++) {
      long from = startNanos + length.toNanos() * part / PARTS;
      long to = startNanos + length.toNanos() * (part + 1) / PARTS;
      Stretch stretch = stretch(answers, from, to);
      double share = (double) stretch.saved() / (double) sustained;
      var heaps =
          heapBytesByNanos.subMap(from, to).values().stream()
              .mapToLong(bytes -> bytes >> 20)
              .summaryStatistics();
      out.accept(
          "%7d %,11d %,11d %12.0f%% %,27d %,10d %,22d %,5d"
              .formatted(
                  Duration.ofNanos(to - startNanos).toSeconds(),
                  stretch.offered(),
                  stretch.saved(),
                  100 * share,
                  stretch.shownMillis(),
                  stretch.sentToShownMillis(),
                  heaps.getCount() == 0 ? 0 : heaps.getMin(),
                  heaps.getCount() == 0 ? 0 : heaps.getMax()));
      isMet &= share >= SAVED_SHARE_MIN && stretch.shownMillis() <= SHOWN_MILLIS_MAX;
    }
    return isMet;
  }

  /** Returns once all that was saved has shown. */
  private List<Flood.Answer> flood(RelationInfo table, long rate, Duration length)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    List<Flood.Answer> answers =
        Parallel.map(
                "sending",
                nodes,
                nodes.size(),
                node ->
                    new Flood(table).run(node, (double) rate / nodes.size(), startNanos, length))
            .stream()
            .flatMap(List::stream)
            .toList();
    long last = answers.stream().mapToLong(Flood.Answer::version).max().orElse(0);
    long endNanos = System.nanoTime();
    while (shownNanosByVersion.ceilingKey(last) == null) {
      if (System.nanoTime() - endNanos > CATCH_UP.toNanos()) {
        throw new BenchException("the subscriber did not get version " + last);
      }
      Thread.sleep(GLANCE);
    }
    return answers;
  }

  private Stretch stretch(List<Flood.Answer> answers, long fromNanos, long toNanos) {
    return Stretch.of(
        answers,
        fromNanos,
        toNanos,
        version -> requireNonNull(shownNanosByVersion.ceilingEntry(version)).getValue());
  }

  /** This view is the last to finish, as it comes after a join. */
  private void follow(DunlinClient client) {
    try (Subscriber subscriber = client.subscribe("dunlin_overload_countries")) {
      while (true) {
        Changes changes = subscriber.next();
        shownNanosByVersion.putIfAbsent(changes.version(), System.nanoTime());
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private void sampleHeaps() {
    try {
      while (true) {
        Map<String, NodeInfo> census = Census.take(nodes);
        heapBytesByNanos.put(
            System.nanoTime(), census.values().stream().mapToLong(NodeInfo::heapUsedBytes).sum());
        Thread.sleep(GLANCE);
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }
}
