package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;

/** A scene of five nodes and one shard, whose group is nodes 0, 1 and 2 until it is moved. */
final class OneShard {
  static final ShardId ID = new ShardId(0);

  final TestGroup group;
  private Shard shard;

  OneShard(Limits limits) {
    group = new TestGroup(1, 5, limits);
    move(List.of(0, 1, 2), List.of());
  }

  static List<NodeId> ids(List<Integer> numbers) {
    return numbers.stream().map(NodeId::new).toList();
  }

  InputLog owner() {
    return group.node(shard.owner()).log;
  }

  TestGroup.Node node(int number) {
    return group.nodes.get(number);
  }

  MemoryDisk disk(int number) {
    return node(number).disk;
  }

  /** Makes a roster. Nodes that are down don't learn of it. */
  void move(List<Integer> members, List<Integer> formers, Integer... down) {
    shard = TestGroup.shard(0, ids(members), List.of(), ids(formers), true);
    Roster roster = group.roster(List.of(shard), Set.copyOf(ids(List.of(down))));
    roster.members().stream().filter(Member::isUp).forEach(up -> group.node(up.id()).learn(roster));
    group.settle();
    if (owner().isLevel(ID)) {
      owner().seek(ID, owner().trimmedThrough(ID), 0);
    }
  }

  /** Starts every process anew, with the first group. */
  void restart() {
    group.nodes.forEach(TestGroup.Node::restart);
    group.network.clear();
    group.lines.clear();
    move(List.of(0, 1, 2), List.of());
  }

  void append(String payload) {
    owner().append(ID, payload.getBytes(StandardCharsets.UTF_8));
  }

  void save(String payload) {
    append(payload);
    group.settle();
  }

  void saveEpoch(String payload) {
    append(payload);
    owner().closeEpoch(ID);
    group.settle();
  }

  List<String> drain() {
    return TestGroup.drain(owner(), ID, Integer.MAX_VALUE);
  }
}
