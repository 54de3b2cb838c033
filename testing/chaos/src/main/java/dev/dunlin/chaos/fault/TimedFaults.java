package dev.dunlin.chaos.fault;

import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.history.Patience;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.client.DunlinClient;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The faults of the benchmark, on local node processes. They come one at a time, each to a cluster
 * that has mended, and last a set time, so that runs can be compared.
 */
public final class TimedFaults implements FaultSource, AutoCloseable {
  /** What can be asked for. */
  public enum Kind {
    KILL,
    PAUSE,
    CUT,
    LINK,
    SLOW,
    DISK,
    JOIN,
    ROLLING,
    OUTAGE,
    GROW;

    public static Kind named(String name) {
      return Stream.of(values())
          .filter(kind -> kind.name().toLowerCase(Locale.ROOT).equals(name))
          .findAny()
          .orElseThrow(() ->
              new IllegalArgumentException(
                  "there is no fault \"%s\": choose kill, pause, cut, link, slow, disk, join, rolling, outage or grow"
                      .formatted(name)));
    }
  }

  /**
   * Each kind comes {@code times} times. A node stays away for {@code length}. With a {@code gap},
   * faults begin that far apart, or later if some shard still lacks a replica. Without one, each
   * waits until the roster is at rest.
   */
  public record Plan(
      List<Kind> kinds, int times, Duration length, Optional<Duration> gap, long seed) {
    public Plan {
      if (times < 1 || !length.isPositive()) {
        throw new IllegalArgumentException("a fault must come at least once, and last some time");
      }
    }

    /** How many ports and folders a cluster of so many nodes needs. */
    public int places(int nodes) {
      if (kinds.contains(Kind.GROW)) {
        return GROWTH * nodes;
      }
      return kinds.contains(Kind.JOIN) ? nodes + 1 : nodes;
    }
  }

  private static final int FEWEST_NODES = 3;
  private static final int GROWTH = 4;
  private static final Duration SLOW_SYNC = Duration.ofMillis(400);
  private static final long RUN_MILLIS = 20;
  private static final long STOP_MILLIS = 2 * RUN_MILLIS;

  private final Plan plan;
  private final int nodes;
  private final Recorder recorder;
  private final Cluster cluster;
  private final Random random;
  private final List<Mark> marks = new CopyOnWriteArrayList<>();
  private @Nullable Thread author;
  private volatile @Nullable String failure;

  /** It keeps its own notes in {@code folder}. */
  public TimedFaults(Plan plan, Launcher launcher, int nodes, Path folder, Consumer<String> log)
      throws IOException {
    this.plan = plan;
    this.nodes = nodes;
    random = new Random(plan.seed());
    recorder = new Recorder(folder.resolve("faults.jsonl"), log);
    boolean cutsLinks = plan.kinds().contains(Kind.CUT) || plan.kinds().contains(Kind.LINK);
    cluster = new Cluster(launcher, nodes, plan.places(nodes), recorder, cutsLinks);
  }

  /** Starts the nodes, and gives their addresses once they take writes. */
  public List<String> found() throws IOException, InterruptedException {
    cluster.found();
    return cluster.members().stream().map(cluster::address).toList();
  }

  @Override
  public void start(Duration warmUp) {
    List<Kind> kinds = plan.kinds().stream().filter(kind -> kind != Kind.GROW).toList();
    begin(warmUp, "no fault", kinds);
  }

  /** Growth starts from three nodes, so it comes last, with their part of the load. */
  @Override
  public OptionalDouble startMore(Duration warmUp) {
    if (failure != null || !plan.kinds().contains(Kind.GROW)) {
      return OptionalDouble.empty();
    }
    begin(warmUp, "less load", List.of(Kind.GROW));
    return OptionalDouble.of((double) FEWEST_NODES / nodes);
  }

  @Override
  public boolean setsLength() {
    return true;
  }

  @Override
  public boolean isDone() {
    return author != null && !author.isAlive();
  }

  @Override
  public List<Mark> finish() throws InterruptedException {
    if (author != null) {
      author.interrupt();
      author.join();
    }
    if (failure != null) {
      throw new BenchException(failure);
    }
    return List.copyOf(marks);
  }

  @Override
  public void close() throws IOException {
    cluster.close();
    recorder.close();
  }

  private void begin(Duration warmUp, String calm, List<Kind> kinds) {
    author = Thread.ofPlatform().name("faults").daemon().start(() -> causeAll(warmUp, calm, kinds));
  }

  private void causeAll(Duration warmUp, String calm, List<Kind> kinds) {
    try {
      Thread.sleep(warmUp);
      hold(calm, plan.length());
      for (int time = 0; time < plan.times(); time++) {
        for (Kind kind : kinds) {
          long startNanos = System.nanoTime();
          cause(kind);
          if (plan.gap().isPresent()) {
            awaitWhole();
            Thread.sleep(plan.gap().get().minusNanos(System.nanoTime() - startNanos));
          } else {
            settle();
          }
        }
      }
    } catch (IOException | RuntimeException e) {
      failure = "the faults could not go on: " + e.getMessage();
    } catch (InterruptedException _) {
      // The load has ended early, and its report says why.
    }
  }

  private void cause(Kind kind) throws IOException, InterruptedException {
    List<Integer> members = new ArrayList<>(cluster.members());
    Collections.shuffle(members, random);
    int node = members.getFirst();
    List<Integer> one = List.of(node);
    recorder.say("next is node " + node);
    switch (kind) {
      case KILL -> {
        mark("kill");
        cluster.kill(one);
        Thread.sleep(plan.length());
        mark("return from kill");
        cluster.start(node);
      }
      case PAUSE -> pause(one, "pause", plan.length());
      case OUTAGE ->
          pause(
              members.subList(0, members.size() / 2 + 1), "outage", plan.length().multipliedBy(2));
      case CUT -> {
        List<Network.Way> ways = waysBetween(node, members.subList(1, members.size()));
        ways.forEach(cluster.network::cut);
        hold("cut", plan.length());
        mark("return from cut");
        ways.forEach(way -> cluster.network.heal(way, false));
      }
      case LINK -> {
        mark("broken link");
        cluster.network.heal(new Network.Way(node, members.getLast()), true);
      }
      case SLOW -> {
        slow(one, "slow node, at first", plan.length().multipliedBy(2));
        slow(one, "slow node, later", plan.length());
        mark("return from slow");
      }
      case DISK -> {
        cluster.delaySyncs(node, SLOW_SYNC);
        try {
          hold("slow disk, at first", plan.length().multipliedBy(2));
          hold("slow disk, later", plan.length());
        } finally {
          cluster.delaySyncs(node, Duration.ZERO);
        }
        mark("return from slow disk");
      }
      case JOIN -> {
        join("join", 1);
        drain("drain", one);
      }
      case GROW -> growAndShrink();
      case ROLLING -> {
        mark("rolling restart");
        for (int next : members) {
          cluster.stop(next);
          cluster.start(next);
          awaitWhole();
        }
      }
    }
  }

  private void pause(List<Integer> nodes, String event, Duration length)
      throws IOException, InterruptedException {
    mark(event);
    cluster.signal("STOP", nodes);
    try {
      Thread.sleep(length);
      mark("return from " + event);
    } finally {
      cluster.signal("CONT", nodes);
    }
  }

  /**
   * The nodes run for a third of the time. One shell sends the signals, as a new one is slow to
   * start.
   */
  private void slow(List<Integer> nodes, String event, Duration length)
      throws IOException, InterruptedException {
    mark(event);
    String ids = cluster.processIds(nodes);
    long endNanos = System.nanoTime() + length.toNanos();
    Process shell = new ProcessBuilder("sh").redirectError(ProcessBuilder.Redirect.DISCARD).start();
    try (OutputStream commands = shell.getOutputStream()) {
      while (System.nanoTime() - endNanos < 0) {
        signal(commands, "STOP" + ids);
        try {
          Thread.sleep(STOP_MILLIS);
        } finally {
          signal(commands, "CONT" + ids);
        }
        Thread.sleep(RUN_MILLIS);
      }
    }
  }

  private static void signal(OutputStream commands, String what) throws IOException {
    commands.write(("kill -" + what + "\n").getBytes(StandardCharsets.US_ASCII));
    commands.flush();
  }

  private void growAndShrink() throws IOException, InterruptedException {
    int most = plan.places(nodes);
    drainTo(FEWEST_NODES);
    join("%d nodes to %d".formatted(FEWEST_NODES, most), most - FEWEST_NODES);
    compareNodes();
    drainTo(nodes);
    compareNodes();
  }

  private void drainTo(int count) throws InterruptedException {
    List<Integer> members = cluster.members();
    if (members.size() > count) {
      drain(
          "%d nodes to %d".formatted(members.size(), count),
          members.subList(count, members.size()));
    }
  }

  private void join(String event, int count) throws IOException, InterruptedException {
    List<Integer> newcomers = cluster.vacant().subList(0, count);
    for (int newcomer : newcomers) {
      Folders.delete(cluster.launcher.folder(newcomer));
    }
    mark(event);
    for (int newcomer : newcomers) {
      cluster.start(newcomer);
    }
    settle();
  }

  /** All at once. */
  private void drain(String event, List<Integer> leavers) throws InterruptedException {
    mark(event);
    leavers.forEach(cluster::forget);
    String contact = cluster.address(cluster.members().getFirst());
    List<CompletableFuture<Optional<String>>> commands =
        leavers.stream()
            .map(leaver ->
                CompletableFuture.supplyAsync(
                    () ->
                        cluster.launcher.command(
                            "drain", cluster.network.advertised(leaver), "--connect", contact),
                    Thread.ofPlatform().daemon()::start))
            .toList();
    for (CompletableFuture<Optional<String>> command : commands) {
      Optional<String> error = command.join();
      if (error.isPresent()) {
        throw new BenchException(error.get());
      }
    }
    cluster.kill(leavers);
    settle();
  }

  /** Measures how evenly the nodes work, with nothing under way. */
  private void compareNodes() throws InterruptedException {
    Map<Integer, Duration> before = cluster.cpuTimes();
    hold("at %d nodes".formatted(before.size()), plan.length());
    LongSummaryStatistics used =
        cluster.cpuTimes().entrySet().stream()
            .mapToLong(node ->
                node.getValue().minus(before.getOrDefault(node.getKey(), Duration.ZERO)).toMillis())
            .summaryStatistics();
    Mark last = marks.getLast();
    marks.set(
        marks.size() - 1,
        new Mark(
            last.atMillis(),
            last.event(),
            (double) used.getMax() / Math.max(1, used.getAverage())));
  }

  private static List<Network.Way> waysBetween(int node, List<Integer> others) {
    return others.stream()
        .flatMap(other -> Stream.of(new Network.Way(node, other), new Network.Way(other, node)))
        .toList();
  }

  /** Balancing goes on after the shards are whole, so this also waits for the roster to rest. */
  private void settle() throws InterruptedException {
    long before;
    do {
      awaitWhole();
      before = rosterNumber();
      Thread.sleep(plan.length().dividedBy(2));
    } while (before != rosterNumber() || cluster.hasMoves());
    recorder.say("at rest under roster " + before);
  }

  private long rosterNumber() {
    return DunlinClient.status(cluster.address(cluster.members().getFirst()), Patience.LIMIT)
        .rosterNumber();
  }

  private void awaitWhole() throws InterruptedException {
    boolean isWhole =
        Patience.await(() -> !cluster.ended().isEmpty() || cluster.whyNotWhole().isEmpty());
    if (!cluster.ended().isEmpty()) {
      throw new BenchException("a node stopped. " + cluster.logTail(cluster.ended().getFirst()));
    }
    if (!isWhole) {
      throw new BenchException(
          "the cluster did not mend: " + cluster.whyNotWhole().orElse("it was late"));
    }
  }

  private void hold(String event, Duration length) throws InterruptedException {
    mark(event);
    Thread.sleep(length);
  }

  private void mark(String event) {
    marks.add(new Mark(System.currentTimeMillis(), event));
    recorder.say(event);
  }
}
