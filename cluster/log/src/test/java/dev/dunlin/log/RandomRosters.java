package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;

/** Makes rosters that keep the rules for groups, and are otherwise arbitrary. */
final class RandomRosters implements RosterSource {
  /** High enough that no shard seems to be split from another. */
  private static final int FIRST_SHARD = 8;

  private final TestGroup group;
  private final boolean sparesOne;
  private Roster last;

  /** With {@code sparesOne}, a shard with no complete replica may go on without one holder. */
  RandomRosters(TestGroup group, int shardCount, boolean sparesOne) {
    this.group = group;
    this.sparesOne = sparesOne;
    List<Shard> shards = new ArrayList<>();
    for (int i = 0; i < shardCount; i++) {
      shards.add(
          TestGroup.shard(
              FIRST_SHARD + i, shuffledUp(Set.of()).subList(0, 3), List.of(), List.of(), false));
    }
    last = group.roster(shards, Set.of());
  }

  @Override
  public Roster last() {
    return last;
  }

  @Override
  public Roster next(Set<NodeId> down, double moveChance) {
    last =
        group.roster(
            last.shards().stream().map(shard -> next(shard, down, moveChance)).toList(),
            down,
            List.of());
    return last;
  }

  private Shard next(Shard shard, Set<NodeId> down, double moveChance) {
    int number = shard.id().number();
    List<NodeId> complete = new ArrayList<>(shard.group());
    complete.removeIf(id -> down.contains(id) || !isComplete(shard, group.node(id)));
    List<NodeId> holders = complete.size() == 3 ? shard.group() : shard.holders();
    long downCount = holders.stream().filter(down::contains).count();
    List<NodeId> up = shuffledUp(down);
    if ((complete.isEmpty() && downCount > (sparesOne ? 1 : 0)) || up.size() < 3) {
      return TestGroup.shard(number, shard.group(), complete, shard.formers(), false);
    }
    List<NodeId> wanted = new ArrayList<>();
    boolean moves = group.random.nextDouble() < moveChance;
    if (!complete.isEmpty()) {
      wanted.add(complete.get(moves ? group.random.nextInt(complete.size()) : 0));
    }
    shard.group().stream()
        .filter(id -> !down.contains(id) && !(moves && group.random.nextBoolean()))
        .forEach(wanted::add);
    wanted.addAll(up);
    List<NodeId> members = wanted.stream().distinct().limit(3).toList();
    complete.retainAll(members);
    List<NodeId> formers = holders.stream().filter(id -> !members.contains(id)).toList();
    return TestGroup.shard(number, members, complete, formers, true);
  }

  private boolean isComplete(Shard shard, TestGroup.Node node) {
    return last.member(node.id).orElseThrow().process() == node.process
        && (shard.complete().contains(node.id)
            || (last.equals(node.roster) && node.log.isLevel(shard.id())));
  }

  private List<NodeId> shuffledUp(Set<NodeId> down) {
    List<NodeId> up = new ArrayList<>();
    group.nodes.stream().map(node -> node.id).filter(id -> !down.contains(id)).forEach(up::add);
    Collections.shuffle(up, group.random);
    return up;
  }
}
