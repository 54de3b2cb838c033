package dev.dunlin.chaos.fault;

import dev.dunlin.chaos.fault.Network.Way;
import dev.dunlin.core.Lists;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Kills and pauses, and what may happen to a killed node's folder. */
record ProcessFaults(Scene scene, Cluster cluster) {
  /** Longer than any time limit of a node, so that one which stops waiting is found out. */
  private static final int LATE_MILLIS = 16_000;

  private static final int LEADER_PAUSE_COUNT = 30;

  /** From just under a spare's patience with a late close, to well under a node's time to die. */
  private static final int LEADER_PAUSE_MILLIS_MIN = 30;

  private static final int LEADER_PAUSE_MILLIS_MAX = 300;

  enum Damage {
    EMPTY("empty disk"),
    OLD("old disk"),
    FLIPPED("flipped bits");

    private final String description;

    Damage(String description) {
      this.description = description;
    }
  }

  void kill(List<Integer> nodes) throws IOException, InterruptedException {
    scene.begin("kill " + nodes);
    cluster.kill(nodes);
    scene.holdAndEnd(nodes.size(), List.of());
    start(nodes);
  }

  /** The node is back before the others may have noticed. */
  void restart(List<Integer> nodes) throws IOException, InterruptedException {
    scene.begin("restart " + nodes);
    cluster.kill(nodes);
    scene.end();
    start(nodes);
  }

  /** Each node is asked to stop, and started again, without waiting for the cluster to mend. */
  void restartInTurn(List<Integer> nodes) throws IOException, InterruptedException {
    scene.begin("stop and start in turn " + nodes);
    for (int node : nodes) {
      cluster.stop(node);
      start(List.of(node));
      scene.sleepUpTo(3000);
    }
    scene.end();
  }

  /** Each kill falls into the recovery from the last. */
  void killAgain() throws IOException, InterruptedException {
    List<List<Integer>> victims = Stream.generate(() -> scene.pick(1)).limit(4).toList();
    scene.begin("kill in turn " + victims);
    for (List<Integer> victim : victims) {
      cluster.kill(victim);
      scene.sleepUpTo(1500);
      start(victim);
      scene.sleepUpTo(3000);
    }
    scene.end();
  }

  void pause(List<Integer> nodes) throws IOException, InterruptedException {
    cluster.signal("STOP", nodes);
    scene.begin("pause " + nodes);
    scene.holdAndEnd(nodes.size(), nodes);
    cluster.signal("CONT", nodes);
  }

  /** Pauses about as long as it takes to be thought dead. */
  void stutter() throws IOException, InterruptedException {
    scene.begin("short pauses");
    for (int i = 0; i < 5; i++) {
      List<Integer> nodes = scene.pickFew();
      scene.recorder.say("  pause " + nodes);
      cluster.signal("STOP", nodes);
      scene.sleepUpTo(2000);
      cluster.signal("CONT", nodes);
      scene.sleepUpTo(500);
    }
    scene.end();
  }

  /**
   * Pauses a shard's owner again and again, too briefly for a roster, so that a spare takes its log
   * over. Each pause outlasts an epoch, and so holds up a close. Half of the time a spare is paused
   * too while it may lead, and the two wake in any order.
   */
  void pauseLeaders() throws IOException, InterruptedException {
    Cluster.Keepers keepers = cluster.keepersOfShard(scene.random.nextDouble());
    long takeoversBefore = scene.takeovers();
    scene.begin("brief pauses of owner " + keepers.owner() + " and of " + keepers.followers());
    for (int i = 0; i < LEADER_PAUSE_COUNT; i++) {
      List<Integer> leaders =
          List.of(keepers.owner(), scene.shuffled(keepers.followers()).getFirst())
              .subList(0, 1 + scene.random.nextInt(2));
      for (int node : leaders) {
        cluster.signal("STOP", List.of(node));
        Thread.sleep(scene.random.nextInt(LEADER_PAUSE_MILLIS_MIN, LEADER_PAUSE_MILLIS_MAX));
      }
      for (int node : scene.shuffled(leaders)) {
        cluster.signal("CONT", List.of(node));
        scene.sleepUpTo(LEADER_PAUSE_MILLIS_MAX);
      }
    }
    scene.recorder.say("  takeovers: " + (scene.takeovers() - takeoversBefore));
    scene.end();
  }

  /** One or two nodes return with spoiled folders. */
  void spoil(Damage damage) throws IOException, InterruptedException, Scene.Stuck {
    List<Integer> nodes = scene.pickFew();
    prepare(damage, nodes);
    scene.begin(damage.description + " " + nodes);
    cluster.kill(nodes);
    apply(damage, nodes);
    // Half the time they are back while the roster still counts on what they held.
    if (scene.random.nextBoolean()) {
      scene.sleepUpTo(3000);
    }
    scene.end();
    start(nodes);
  }

  /** No running process remembers anything, the spoiled folders come first, and a good one last. */
  void coldStart() throws IOException, InterruptedException, Scene.Stuck {
    Damage damage = Damage.values()[scene.random.nextInt(Damage.values().length)];
    List<Integer> spoiled = scene.pickFew();
    List<Integer> rest =
        scene.pick(cluster.members().size()).stream()
            .filter(node -> !spoiled.contains(node))
            .toList();
    prepare(damage, spoiled);
    scene.begin("cold start, " + damage.description + " " + spoiled + ", late " + rest.getLast());
    cluster.kill(cluster.members());
    apply(damage, spoiled);
    start(spoiled);
    scene.sleepUpTo(2000);
    start(rest.subList(0, rest.size() - 1));
    Thread.sleep(scene.random.nextBoolean() ? LATE_MILLIS : 0);
    scene.end();
    start(List.of(rest.getLast()));
  }

  /**
   * Just a quorum of a shard's keepers gets its last writes. Two of those return with folders that
   * lack them, or one of the two with nothing. The rest of the quorum is intact, and late.
   */
  void rollBackTwo() throws IOException, InterruptedException {
    Cluster.Keepers keepers = cluster.keepersOfShard(scene.random.nextDouble());
    List<Integer> others = scene.shuffled(keepers.others());
    List<Integer> lagging = others.subList(keepers.quorum() - 1, others.size());
    List<Integer> quorum =
        scene.shuffled(
            Lists.concat(List.of(keepers.owner()), others.subList(0, keepers.quorum() - 1)));
    List<Integer> stale = quorum.subList(0, 2);
    List<Integer> late = quorum.subList(2, quorum.size());
    scene.begin("cold start, lagging " + lagging + ", rolled back " + stale + ", late " + late);
    cluster.signal("STOP", stale);
    for (int node : stale) {
      Folders.copy(cluster.launcher.folder(node), copyOf(node));
    }
    cluster.signal("CONT", stale);
    List<Way> ways = lagging.stream().map(node -> new Way(keepers.owner(), node)).toList();
    ways.forEach(cluster.network::cut);
    // From about one write to several checkpoints.
    Thread.sleep(1L << scene.random.nextInt(14));
    cluster.kill(cluster.members());
    ways.forEach(way -> cluster.network.heal(way, true));
    apply(Damage.OLD, stale);
    if (scene.random.nextInt(3) == 0) {
      apply(Damage.EMPTY, stale.subList(0, 1));
    }
    start(cluster.members().stream().filter(node -> !late.contains(node)).toList());
    Thread.sleep(2L * LATE_MILLIS);
    scene.end();
    start(late);
  }

  void start(List<Integer> nodes) throws IOException {
    for (int node : nodes) {
      cluster.start(node);
    }
  }

  /** An old folder needs a copy, and then writes that the copy lacks. */
  private void prepare(Damage damage, List<Integer> nodes)
      throws IOException, InterruptedException, Scene.Stuck {
    if (damage == Damage.OLD) {
      scene.begin("kill and copy " + nodes);
      cluster.kill(nodes);
      for (int node : nodes) {
        Folders.copy(cluster.launcher.folder(node), copyOf(node));
      }
      scene.end();
      start(nodes);
      scene.awaitWhole();
      scene.sleepUpTo(6000);
    }
  }

  private void apply(Damage damage, List<Integer> nodes) throws IOException {
    for (int node : nodes) {
      switch (damage) {
        case EMPTY -> Folders.delete(cluster.launcher.folder(node));
        case OLD -> {
          Folders.copy(copyOf(node), cluster.launcher.folder(node));
          Folders.delete(copyOf(node));
          // The hard case is an old folder that looks sound, so most do.
          if (scene.random.nextInt(4) > 0) {
            Folders.passForOriginal(cluster.launcher.folder(node));
          }
        }
        case FLIPPED -> {
          for (int flips = 1 + scene.random.nextInt(3); flips > 0; flips--) {
            scene.recorder.say("  node " + node + ": " + cluster.flipBit(node, scene.random));
          }
        }
      }
    }
  }

  private Path copyOf(int node) {
    return cluster.launcher.folder(node).resolveSibling("node-" + node + ".old");
  }
}
