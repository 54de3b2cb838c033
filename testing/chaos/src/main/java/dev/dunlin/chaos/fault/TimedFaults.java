package dev.dunlin.chaos.fault;

import dev.dunlin.bench.faults.FaultSource;
import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.Patience;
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
import java.util.Optional;
import java.util.Random;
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
    JOIN,
    ROLLING,
    OUTAGE;

    public static Kind named(String name) {
      return Stream.of(values())
          .filter(kind -> kind.name().toLowerCase(Locale.ROOT).equals(name))
          .findAny()
          .orElseThrow(() ->
              new IllegalArgumentException(
                  "there is no fault \"%s\": choose kill, pause, cut, link, slow, join, rolling or outage"
                      .formatted(name)));
    }
  }

  /** Each kind comes {@code times} times. A node stays away for {@code length}. */
  public record Plan(List<Kind> kinds, int times, Duration length, long seed) {
    public Plan {
      if (times < 1 || !length.isPositive()) {
        throw new IllegalArgumentException("a fault must come at least once, and last some time");
      }
    }

    /** How many ports and folders a cluster of so many nodes needs. */
    public int places(int nodes) {
      return kinds.contains(Kind.JOIN) ? nodes + 1 : nodes;
    }
  }

  private static final long RUN_MILLIS = 20;
  private static final long STOP_MILLIS = 2 * RUN_MILLIS;

  private final Plan plan;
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
    author = Thread.ofPlatform().name("faults").daemon().start(() -> causeAll(warmUp));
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

  private void causeAll(Duration warmUp) {
    try {
      Thread.sleep(warmUp);
      hold("no fault", plan.length());
      for (int time = 0; time < plan.times(); time++) {
        for (Kind kind : plan.kinds()) {
          cause(kind);
          settle();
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
      case JOIN -> joinAndDrain(node);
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

  private void joinAndDrain(int leaver) throws IOException, InterruptedException {
    int newcomer = cluster.vacant().getFirst();
    Folders.delete(cluster.launcher.folder(newcomer));
    mark("join");
    cluster.start(newcomer);
    settle();
    mark("drain");
    cluster.forget(leaver);
    Optional<String> error =
        cluster.launcher.command(
            "drain", cluster.network.advertised(leaver), "--connect", cluster.address(newcomer));
    if (error.isPresent()) {
      throw new BenchException(error.get());
    }
    cluster.kill(List.of(leaver));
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
    } while (before != rosterNumber());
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
