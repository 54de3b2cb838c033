package dev.dunlin.chaos.fault;

import dev.dunlin.chaos.fault.Network.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Partitions. Clients still reach every node. */
record LinkFaults(Scene scene, Cluster cluster) {
  void partition() throws InterruptedException {
    List<Integer> minority = scene.pick(1 + scene.random.nextInt(scene.minorityMax()));
    List<Way> ways = bothWays(from(minority));
    cut(ways, "cut off " + minority);
    scene.holdAndEnd(minority.size(), minority);
    heal(ways);
  }

  /** Two nodes cannot reach each other, and the rest reach both. */
  void partial() throws InterruptedException {
    List<Integer> ends = scene.pick(2);
    List<Way> ways = bothWays(List.of(new Way(ends.get(0), ends.get(1))));
    cut(ways, "cut the link " + ends);
    scene.holdAndEnd(1, List.of());
    heal(ways);
  }

  void oneWay() throws InterruptedException {
    List<Integer> node = scene.pick(1);
    boolean isMute = scene.random.nextBoolean();
    List<Way> ways = isMute ? from(node) : from(node).stream().map(Network::back).toList();
    cut(ways, (isMute ? "nothing leaves " : "nothing reaches ") + node);
    scene.holdAndEnd(1, node);
    heal(ways);
  }

  /** Cuts nodes off one by one, perhaps until no majority is left, and frees them in any order. */
  void links() throws InterruptedException {
    List<Integer> nodes =
        new ArrayList<>(scene.pick(2 + scene.random.nextInt(cluster.members().size() - 2)));
    scene.begin("cut off in turn " + nodes);
    for (int node : nodes) {
      bothWays(from(List.of(node))).forEach(cluster.network::cut);
      scene.sleepUpTo(2500);
    }
    Collections.shuffle(nodes, scene.random);
    for (int node : nodes) {
      scene.sleepUpTo(2500);
      scene.recorder.say("  free " + node);
      heal(bothWays(from(List.of(node))));
    }
    scene.end();
  }

  /** A partition, a kill and a pause that overlap, and may hit the same nodes. No data is lost. */
  void mixed() throws IOException, InterruptedException {
    List<Integer> apart = scene.pickFew();
    List<Integer> killed = scene.pickFew();
    List<Integer> paused = scene.pick(1);
    List<Way> ways = bothWays(from(apart));
    cut(ways, "cut off " + apart + ", kill " + killed + ", pause " + paused);
    scene.sleepUpTo(3000);
    cluster.kill(killed);
    scene.sleepUpTo(2000);
    new ProcessFaults(scene, cluster).start(killed);
    scene.sleepUpTo(2000);
    cluster.signal("STOP", paused);
    scene.sleepUpTo(2000);
    heal(ways);
    scene.sleepUpTo(2000);
    scene.end();
    cluster.signal("CONT", paused);
  }

  private void cut(List<Way> ways, String description) {
    ways.forEach(cluster.network::cut);
    scene.begin(description);
  }

  private void heal(List<Way> ways) {
    boolean breaksConnections = scene.random.nextBoolean();
    ways.forEach(way -> cluster.network.heal(way, breaksConnections));
  }

  /** From these nodes to every other. */
  private List<Way> from(List<Integer> side) {
    return side.stream()
        .flatMap(from ->
            cluster.members().stream()
                .filter(to -> !side.contains(to))
                .map(to -> new Way(from, to)))
        .toList();
  }

  private static List<Way> bothWays(List<Way> ways) {
    return Stream.concat(ways.stream(), ways.stream().map(Network::back)).toList();
  }
}
