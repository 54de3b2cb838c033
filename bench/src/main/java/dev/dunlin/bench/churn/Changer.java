package dev.dunlin.bench.churn;

import dev.dunlin.bench.check.Replacement;
import dev.dunlin.bench.load.Waits;
import dev.dunlin.bench.tollgate.StandingQuery;
import dev.dunlin.bench.tollgate.Workload;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * Adds, replaces and drops views at an even pace, each on a connection of its own to a random node.
 */
public final class Changer implements AutoCloseable {
  private static final int UNDER_WAY_MAX = 16;

  /** Past this, it drops a view where it would have added one. */
  private static final int ADDED_MAX = 20;

  private static final String ADDED_PREFIX = "churn_";

  private final Churn churn;
  private final List<StandingQuery> queries;
  private final List<StandingQuery> checked;
  private final List<String> addresses;
  private final Random random;
  private final Optional<Killer> killer;
  private final long measuredFromNanos;
  private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
  private final Thread pacer;
  private final Set<String> underWay = ConcurrentHashMap.newKeySet();
  private final List<StandingQuery> added = new ArrayList<>();
  private final Queue<Replacement> replacements = new ConcurrentLinkedQueue<>();
  private final Queue<Duration> createTimes = new ConcurrentLinkedQueue<>();
  private final Queue<Duration> replaceTimes = new ConcurrentLinkedQueue<>();
  private final Queue<Duration> dropTimes = new ConcurrentLinkedQueue<>();
  private final Queue<String> problems = new ConcurrentLinkedQueue<>();
  private Future<?> killing = CompletableFuture.completedFuture(null);
  private int number;
  private long skipped;

  /**
   * Starts after {@code idle}, and measures after {@code warmUp}. Half of the replaces are of
   * {@code checked} views. The first change replaces one that has a subscriber, so that even a
   * short run checks a subscriber across a switch.
   */
  public Changer(
      Churn churn,
      Workload workload,
      List<StandingQuery> checked,
      List<String> contacts,
      Duration idle,
      Duration warmUp,
      Consumer<String> log) {
    this.churn = churn;
    this.checked = checked;
    queries = workload.queries().queries();
    addresses = churn.nodes().map(Churn.Nodes::addresses).orElse(contacts);
    random = new Random(workload.seed());
    killer =
        churn
            .nodes()
            .filter(_ -> churn.killGap().isPositive())
            .map(nodes -> new Killer(nodes, new Random(random.nextLong()), log));
    measuredFromNanos = System.nanoTime() + warmUp.toNanos();
    Optional<StandingQuery> first =
        workload.queries().subscribed().stream().filter(checked::contains).findFirst();
    pacer = Thread.ofVirtual().start(() -> pace(idle, first));
  }

  /** Begins nothing more, and waits for what is under way. */
  public ChurnFigures finish() throws InterruptedException {
    pacer.interrupt();
    pacer.join();
    await(killing);
    threads.close();
    return new ChurnFigures(
        Waits.of(createTimes),
        Waits.of(replaceTimes),
        dropTimes.size(),
        skipped,
        killer.map(Killer::nodesKilled).orElse(0),
        killer.map(Killer::kills).orElse(List.of()),
        List.copyOf(problems));
  }

  /** The views that were added and not dropped, once it has finished. */
  public List<StandingQuery> added() {
    return List.copyOf(added);
  }

  /** Added views have names of their own, so the rest are being replaced. */
  public int replacesUnderWay() {
    return (int) underWay.stream().filter(name -> !name.startsWith(ADDED_PREFIX)).count();
  }

  public List<Replacement> replacements() {
    return List.copyOf(replacements);
  }

  @Override
  public void close() {
    pacer.interrupt();
    threads.shutdownNow();
  }

  private void pace(Duration idle, Optional<StandingQuery> first) {
    long killAtNanos = measuredFromNanos + churn.killGap().toNanos() / 2;
    try {
      Thread.sleep(idle);
      var _ = first.map(query -> replace(reword(query), 0));
      for (long dueNanos = System.nanoTime(); ; dueNanos += churn.changeGap().toNanos()) {
        Thread.sleep(Duration.ofNanos(Math.max(0, dueNanos - System.nanoTime())));
        boolean kills = killer.isPresent() && killing.isDone() && dueNanos >= killAtNanos;
        boolean began = underWay.size() < UNDER_WAY_MAX && (kills ? replaceAndKill() : change());
        skipped += began || dueNanos < measuredFromNanos ? 0 : 1;
        killAtNanos += began && kills ? churn.killGap().toNanos() : 0;
      }
    } catch (InterruptedException _) {
      // The run is over.
    }
  }

  private boolean change() {
    int kind = random.nextInt(3);
    int node = random.nextInt(addresses.size());
    if (kind == 0) {
      return drawReplacement().map(query -> replace(query, node)).isPresent();
    }
    Optional<StandingQuery> oldest =
        added.stream().filter(query -> !underWay.contains(query.name())).findFirst();
    if (oldest.isPresent() && (kind == 1 || added.size() >= ADDED_MAX)) {
      added.remove(oldest.get());
      var _ =
          send(
              oldest.get(),
              "DROP MATERIALIZED VIEW IF EXISTS " + oldest.get().name(),
              node,
              dropTimes,
              _ -> {});
    } else {
      String select = reword(queries.get(random.nextInt(queries.size()))).select();
      StandingQuery query = new StandingQuery(ADDED_PREFIX + number, select);
      added.add(query);
      var _ = send(query, query.replaceStatement(), node, createTimes, _ -> {});
    }
    return true;
  }

  private boolean replaceAndKill() {
    Optional<StandingQuery> drawn = drawReplacement();
    drawn.ifPresent(query ->
        killing =
            submit(() -> {
              killer.orElseThrow().killDuring(query, node -> replace(query, node));
              return null;
            }));
    return drawn.isPresent();
  }

  private Optional<StandingQuery> drawReplacement() {
    List<StandingQuery> free =
        (random.nextBoolean() ? checked : queries)
            .stream().filter(query -> !underWay.contains(query.name())).toList();
    if (free.isEmpty()) {
      return Optional.empty();
    }
    StandingQuery query = reword(free.get(random.nextInt(free.size())));
    underWay.add(query.name());
    return Optional.of(query);
  }

  /** Each change has an amount of its own, from 0.01 up. */
  private StandingQuery reword(StandingQuery query) {
    return query.above(BigDecimal.valueOf(++number, 2));
  }

  private Future<?> replace(StandingQuery query, int node) {
    return send(
        query,
        query.replaceStatement(),
        node,
        replaceTimes,
        version -> replacements.add(new Replacement(query, version)));
  }

  private Future<?> send(
      StandingQuery query, String sql, int node, Queue<Duration> times, LongConsumer governs) {
    underWay.add(query.name());
    return submit(() -> {
      long startNanos = System.nanoTime();
      governs.accept(Author.define(sql, addresses, node));
      if (startNanos >= measuredFromNanos) {
        times.add(Duration.ofNanos(System.nanoTime() - startNanos));
      }
      return underWay.remove(query.name());
    });
  }

  private Future<?> submit(Callable<?> job) {
    return threads.submit(() -> {
      try {
        job.call();
      } catch (Exception e) {
        problems.add(String.valueOf(e.getMessage()));
      }
    });
  }

  private static void await(Future<?> job) throws InterruptedException {
    try {
      job.get();
    } catch (ExecutionException e) {
      throw new IllegalStateException(e);
    }
  }
}
