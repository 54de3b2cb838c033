package dev.dunlin.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * One seeded run. It plays the engine's part: owners save, cuts become safe, members become
 * complete, and successors follow. Faults always leave each shard one complete replica with an
 * unharmed disk, which is all that the checkpoints may rely on.
 */
final class FaultRun {
  private static final int NODES = 5;

  /** A shard's place, and what its present owner has made. */
  private final class Placed {
    final ShardId id;
    final History history;
    final List<TestNode> group = new ArrayList<>();
    final List<TestNode> formers = new ArrayList<>();
    final Set<TestNode> complete = new HashSet<>();
    long savedThrough;

    Placed(int number) {
      id = new ShardId(number);
      history = new History(random.nextLong(), 150);
      group.addAll(cluster.nodes.subList(number, number + 3));
    }

    TestNode owner() {
      return group.getFirst();
    }

    boolean survivesWithout(TestNode node) {
      return complete.stream().anyMatch(other -> !other.equals(node) && !flipped.contains(other));
    }
  }

  /** A replica's state, at the cut that it has opened. */
  private record Load(TestNode node, long process, Placed shard, long cut, Collector collector) {}

  private final TestCluster cluster;
  private final RandomGenerator random;
  private final List<Placed> shards = new ArrayList<>();
  private final Map<TestNode, Map<String, byte[]>> backups = new HashMap<>();

  /** Nodes that may have damage that nobody has found, until they are wiped. */
  private final Set<TestNode> flipped = new HashSet<>();

  private final List<Load> loads = new ArrayList<>();
  private long safeCut;
  int checkedReads;

  FaultRun(long seed) {
    cluster = new TestCluster(seed, NODES, CheckpointSettings.TINY, true);
    random = cluster.random;
    shards.add(new Placed(0));
    shards.add(new Placed(2));
  }

  void run() {
    publish();
    for (int round = 0; round < 400; round++) {
      tick();
      if (random.nextInt(8) == 0) {
        injectFault();
      }
    }
    for (long goal = safeCut + 3 * History.STEP, rounds = 0;
        safeCut < goal || shards.stream().anyMatch(shard -> shard.complete.size() < 3);
        rounds++) {
      assertThat(rounds)
          .as("cuts become safe and groups complete, once faults stop")
          .isLessThan(3000);
      tick();
    }
    cluster.clock.run(5000);
    for (Placed shard : shards) {
      for (TestNode node : shard.group) {
        checkReadsBack(node, shard);
      }
    }
    cluster.nodes.forEach(node -> assertThat(node.losses).isEmpty());
  }

  private void tick() {
    cluster.clock.run(random.nextInt(40));
    shards.forEach(this::noteCompleteness);
    checkLoads();
    if (shards.stream()
        .allMatch(
            shard -> isCurrent(shard.owner()) && shard.owner().surveyed.containsKey(shard.id))) {
      playOwners();
    }
  }

  private void playOwners() {
    long stored = Long.MAX_VALUE;
    for (Placed shard : shards) {
      TestNode owner = shard.owner();
      assertThat(owner.surveyed.get(shard.id)).isLessThanOrEqualTo(safeCut);
      if (shard.savedThrough < safeCut + 2 * History.STEP && random.nextBoolean()) {
        long after = Math.max(shard.savedThrough, safeCut);
        shard.savedThrough = after + History.STEP;
        owner
            .checkpoints()
            .save(
                shard.id,
                after,
                shard.savedThrough,
                shard.history.delta(shard.savedThrough, random.nextLong()));
      }
      stored =
          Math.min(stored, Math.min(shard.savedThrough, owner.stored.getOrDefault(shard.id, 0L)));
    }
    safeCut = Math.max(safeCut, stored);
    for (Placed shard : shards) {
      // Owners learn that a cut is safe at different times, and a fault may come first.
      if (random.nextBoolean()) {
        shard.owner().checkpoints().safe(safeCut, History.liveAt(safeCut));
      }
    }
  }

  private boolean isCurrent(TestNode node) {
    return node.roster == cluster.rosterNumber;
  }

  private void noteCompleteness(Placed shard) {
    for (TestNode node : shard.group) {
      Long held = node.held.get(shard.id);
      if (held != null && isCurrent(node)) {
        assertThat(held).isLessThanOrEqualTo(safeCut);
        if (shard.complete.add(node) && !flipped.contains(node)) {
          checkAlone(node, shard);
        }
        if (loads.size() < 4 && random.nextInt(10) == 0) {
          load(node, shard, held);
        }
      }
    }
    if (shard.complete.size() == 3 && !shard.formers.isEmpty()) {
      shard.formers.clear();
      publish();
    }
  }

  /** What a node holds must be on its own disk, and outlive a power cut. */
  private void checkAlone(TestNode node, Placed shard) {
    TestCluster apart = new TestCluster(0, 1, CheckpointSettings.TINY, false);
    TestNode copy = apart.node(0);
    Map<String, byte[]> synced = node.disk.backUp();
    synced.replaceAll((file, bytes) -> Arrays.copyOf(bytes, (int) node.disk.syncedSize(file)));
    copy.kill();
    copy.disk.restore(synced);
    copy.start();
    if (safeCut > 0) {
      checkReadsBack(copy, shard);
    }
  }

  private void checkReadsBack(TestNode node, Placed shard) {
    Collector read = node.read(shard.id, safeCut, History.liveAt(safeCut));
    assertThat(read.await()).isEqualTo(Collector.Outcome.DONE);
    assertThat(read.state).isEqualTo(shard.history.stateAt(safeCut, History.liveAt(safeCut)));
    checkedReads++;
  }

  private void load(TestNode node, Placed shard, long cut) {
    Collector collector = node.read(shard.id, cut, store -> store != History.DROPPED);
    collector.delayMillis = random.nextInt(30);
    loads.add(new Load(node, node.process, shard, cut, collector));
  }

  private void checkLoads() {
    for (Load load : List.copyOf(loads)) {
      Collector read = load.collector();
      boolean isAlive = load.node().process == load.process();
      read.cancelled = random.nextInt(200) == 0;
      if (read.outcome != Collector.Outcome.READING || !isAlive || read.cancelled) {
        loads.remove(load);
      }
      if (read.outcome == Collector.Outcome.DONE) {
        assertThat(read.state)
            .isEqualTo(load.shard().history.stateAt(load.cut(), store -> store != History.DROPPED));
        checkedReads++;
        if (isAlive && safeCut > load.cut()) {
          load(load.node(), load.shard(), safeCut);
        }
      }
    }
  }

  private void injectFault() {
    TestNode node = cluster.node(random.nextInt(NODES));
    boolean mayHarm = shards.stream().allMatch(shard -> shard.survivesWithout(node));
    switch (random.nextInt(9)) {
      case 0 -> backups.put(node, node.disk.backUp());
      case 1 -> publish();
      case 2 -> move(shards.get(random.nextInt(shards.size())), node);
      case 3 -> flipBit(node, mayHarm);
      case 4 -> discardOrSuspend(node);
      case 5 -> {
        cluster.nodes.forEach(each -> restart(each, () -> each.disk.cutPower(random), false));
        publish();
      }
      default -> {
        switch (mayHarm ? random.nextInt(4) : random.nextInt(2)) {
          case 0 -> restart(node, () -> {}, false);
          case 1 -> restart(node, () -> node.disk.cutPower(random), false);
          case 2 ->
              restart(node, () -> node.disk.restore(backups.getOrDefault(node, Map.of())), true);
          default -> {
            restart(node, () -> node.disk.restore(Map.of()), true);
            flipped.remove(node);
            backups.remove(node);
          }
        }
        publish();
      }
    }
  }

  private void restart(TestNode node, Runnable whileDown, boolean losesData) {
    whileDown.run();
    node.kill();
    node.start();
    for (Placed shard : shards) {
      if (losesData) {
        shard.complete.remove(node);
      }
      if (shard.owner().equals(node)) {
        shard.savedThrough = 0;
      }
    }
  }

  private void flipBit(TestNode node, boolean mayHarm) {
    List<String> files =
        node.disk.list().stream().filter(file -> node.disk.size(file) > 0).toList();
    if (mayHarm && !files.isEmpty() && (flipped.isEmpty() || flipped.contains(node))) {
      String file = files.get(random.nextInt(files.size()));
      node.disk.flipBit(file, random.nextLong(node.disk.size(file)), random.nextInt(8));
      flipped.add(node);
    }
  }

  private void discardOrSuspend(TestNode node) {
    for (Placed shard : shards) {
      if (isCurrent(node) && !shard.group.contains(node) && !shard.formers.contains(node)) {
        node.checkpoints().discard(shard.id);
        assertThat(node.checkpoints().held()).doesNotContain(shard.id);
      }
    }
    node.checkpoints().suspend();
    publish();
  }

  /**
   * The node takes a random place in the group. Whoever leaves is a former until all are complete.
   */
  private void move(Placed shard, TestNode node) {
    TestNode owner = shard.owner();
    int place = random.nextInt(3);
    TestNode leaver = shard.group.get(place);
    if (shard.group.contains(node)) {
      Collections.swap(shard.group, place, shard.group.indexOf(node));
    } else if (shard.survivesWithout(leaver)) {
      shard.group.set(place, node);
      shard.complete.remove(leaver);
      shard.formers.remove(node);
      shard.formers.add(leaver);
    }
    if (!owner.equals(shard.owner())) {
      shard.savedThrough = 0;
    }
    publish();
  }

  private void publish() {
    cluster.publish(
        shards.stream()
            .map(shard -> TestCluster.shard(shard.id, shard.group, shard.formers))
            .toList());
  }
}
