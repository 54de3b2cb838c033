package dev.dunlin.checkpoint;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.overlay.LargeLayout;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Nodes in virtual time, and the rosters that a test gives them. */
final class TestCluster {
  static final long CLUSTER = 77;

  final Clock clock = new Clock();
  final List<TestNode> nodes = new ArrayList<>();
  final RandomGenerator random;
  final CheckpointSettings settings;

  /** Whether messages, syncs and rosters are late, and messages repeated. */
  final boolean isRough;

  long rosterNumber;
  boolean hasGuests;

  TestCluster(long seed, int nodeCount, CheckpointSettings settings, boolean isRough) {
    random = new SplittableRandom(seed);
    this.settings = settings;
    this.isRough = isRough;
    for (int number = 0; number < nodeCount; number++) {
      nodes.add(new TestNode(this, number));
    }
    nodes.forEach(TestNode::start);
  }

  static Shard shard(ShardId id, List<TestNode> group, List<TestNode> formers) {
    return new Shard(
        id,
        Long.MIN_VALUE,
        Long.MAX_VALUE,
        ids(group),
        List.of(),
        ids(formers),
        Optional.empty(),
        true);
  }

  TestNode node(int number) {
    return nodes.get(number);
  }

  long delayMillis() {
    return !isRough ? 1 : random.nextInt(30) == 0 ? random.nextInt(150) : random.nextInt(6);
  }

  Roster publish(List<Shard> shards) {
    List<Member> members =
        nodes.stream()
            .map(node ->
                new Member(node.id, "node" + node.id.number(), "", "", node.process, false, false))
            .toList();
    Roster plain = new Roster(CLUSTER, ++rosterNumber, members, shards, 4, false, nodes.size());
    Roster roster = hasGuests ? plain.foundedAs(CLUSTER, new LargeLayout(1, 1, 3)) : plain;
    nodes.forEach(node -> clock.after(delayMillis(), () -> node.adopt(roster)));
    return roster;
  }

  private static List<NodeId> ids(List<TestNode> some) {
    return some.stream().map(node -> node.id).toList();
  }
}
