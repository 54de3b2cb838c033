package dev.dunlin.chaos.fault;

import dev.dunlin.chaos.history.Event;
import dev.dunlin.chaos.history.Patience;
import dev.dunlin.chaos.history.Recorder;
import dev.dunlin.chaos.load.Load;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** One fault as it unfolds: its seeded choices, its waits, and its lines in the history. */
final class Scene {
  private static final int GROUP_SIZE = 3;

  /** Ends the faults, since the next could take the cluster outside its promises. */
  static final class Stuck extends Exception {
    private static final long serialVersionUID = 1L;

    Stuck(String why) {
      super(why);
    }
  }

  /** A node that crashes at every start is given up. */
  private static final int REVIVALS_MAX = 3;

  /** Past the time for which a node hides an outage from its clients. */
  private static final int LONG_FAULT_MILLIS = 11_000;

  final Cluster cluster;
  final Random random;
  final Recorder recorder;
  private final Load load;
  private String what = "";
  private long start;

  Scene(Cluster cluster, Load load, Recorder recorder, Random random) {
    this.cluster = cluster;
    this.load = load;
    this.recorder = recorder;
    this.random = random;
  }

  /** That many members, at random. */
  List<Integer> pick(int count) {
    return List.copyOf(shuffled(cluster.members()).subList(0, count));
  }

  List<Integer> shuffled(List<Integer> nodes) {
    List<Integer> all = new ArrayList<>(nodes);
    Collections.shuffle(all, random);
    return all;
  }

  /** One member or two, but fewer than a group and fewer than half of the cluster. */
  List<Integer> pickFew() {
    return pick(1 + random.nextInt(Math.min(GROUP_SIZE - 1, minorityMax())));
  }

  int minorityMax() {
    return (cluster.members().size() - 1) / 2;
  }

  /** Whether a whole cluster has to go on without this many nodes, whichever they are. */
  boolean canSpare(int count) {
    return count < GROUP_SIZE
        && count <= minorityMax()
        && cluster.members().size() - count >= GROUP_SIZE;
  }

  void sleepUpTo(int millis) throws InterruptedException {
    Thread.sleep(random.nextInt(millis));
  }

  /** How often the running members have taken a log over, since each started. */
  long takeovers() throws InterruptedException {
    return load.sumOfCounter("dunlin_takeovers_total", cluster.members());
  }

  /** Notes that a fault is in force from now. */
  void begin(String description) {
    what = description;
    start = recorder.now();
    recorder.say(description);
  }

  /** Notes that the fault is about to be undone. */
  void end() {
    end(false, List.of());
  }

  /** Keeps up a fault that takes out some nodes: until the rest go on, if they must, and longer. */
  void holdAndEnd(int lost, List<Integer> cutOff) throws InterruptedException {
    boolean mustRideOut = canSpare(lost);
    if (mustRideOut && !load.awaitService()) {
      recorder.say("the other nodes did not go on");
    }
    if (random.nextInt(3) == 0) {
      Thread.sleep(LONG_FAULT_MILLIS);
    }
    sleepUpTo(4000);
    end(mustRideOut, cutOff);
  }

  /** Waits until every node is back, every shard is whole, and clients are served. */
  void awaitWhole() throws IOException, InterruptedException, Stuck {
    for (int revivals = 0; ; revivals++) {
      if (!Patience.await(() -> !cluster.ended().isEmpty() || cluster.whyNotWhole().isEmpty())) {
        throw new Stuck(
            "after "
                + what
                + ", "
                + cluster.whyNotWhole().orElse("the cluster was whole too late"));
      }
      if (cluster.ended().isEmpty()) {
        break;
      }
      cluster.reviveCrashed();
      if (revivals == REVIVALS_MAX) {
        throw new Stuck("after " + what + ", nodes keep crashing");
      }
    }
    if (!load.awaitService()) {
      cluster.reviveCrashed();
      throw new Stuck("after " + what + ", the nodes were ready, but no write was saved and shown");
    }
  }

  private void end(boolean mustRideOut, List<Integer> cutOff) {
    recorder.add(new Event.Fault(what, start, recorder.now(), mustRideOut, cutOff));
    recorder.say("  end");
  }
}
