package dev.dunlin.chaos;

import dev.dunlin.chaos.fault.Cluster;
import dev.dunlin.chaos.fault.FaultKind;
import dev.dunlin.chaos.fault.Launcher;
import dev.dunlin.chaos.fault.Schedule;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.chaos.load.Load;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A run. The seed decides the faults and the clients' choices, but not the timing of real
 * processes.
 *
 * @param rate the rows a second that the Java clients send
 * @param brokers the addresses of Kafka, if the run is to have a source and a sink
 */
public record Chaos(
    long seed,
    Duration length,
    long rate,
    Optional<String> brokers,
    Path historyFile,
    Consumer<String> log) {
  /** Below this, a batch would touch too few shards to show a stall. */
  public static final long RATE_MIN = 500;

  /** Each node has a loopback address of its own, and a proxy for each other node. */
  public static final int NODES_MAX = 30;

  /** How many nodes may run at once, and so how many ports a run needs. */
  public static int places(int nodes, List<FaultKind> kinds) {
    return nodes
        + (kinds.contains(FaultKind.GROW) ? nodes : kinds.contains(FaultKind.JOIN) ? 2 : 0);
  }

  /** Starts a cluster and applies faults to it. The nodes end with the run, on Ctrl-C too. */
  public void run(Launcher launcher, int nodes, List<FaultKind> kinds)
      throws IOException, InterruptedException {
    try (Recorder recorder = new Recorder(historyFile, log);
        Cluster cluster = new Cluster(launcher, nodes, places(nodes, kinds), recorder)) {
      Thread hook = new Thread(cluster::close);
      Runtime.getRuntime().addShutdownHook(hook);
      try (Load load = new Load(cluster.addresses(), brokers, recorder, seed)) {
        cluster.found();
        load.start(rate);
        Schedule schedule = new Schedule(cluster, load, recorder, seed);
        if (schedule.run(kinds, length)) {
          load.finish();
        }
        schedule.reportCrashes();
      } finally {
        forget(hook);
      }
    }
  }

  /** Only runs the clients, on a cluster whose faults come from elsewhere and end in time. */
  public void watch(List<String> addresses) throws IOException, InterruptedException {
    try (Recorder recorder = new Recorder(historyFile, log);
        Load load = new Load(addresses, brokers, recorder, seed)) {
      load.start(rate);
      recorder.say("the clients are running");
      Thread.sleep(length);
      load.finish();
    }
  }

  private static void forget(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException _) {
      // The process is ending, and the hook is running.
    }
  }
}
