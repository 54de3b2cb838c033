package dev.dunlin.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Placement;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Witnesses;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MajorityTest implements Loop {
  @Test
  void theBarrierDoesNotSpeakForFollowersThatCommitsCanDoWithout() {
    Roster narrow = founding(18);
    List<NodeId> owners = narrow.shards().stream().map(Shard::owner).toList();
    List<Shard> witnessedByOwners =
        narrow.shards().stream()
            .map(shard -> {
              List<NodeId> others =
                  owners.stream().filter(node -> !node.equals(shard.owner())).limit(4).toList();
              return shard.with(new Witnesses(others, List.of(), others, 4, 4, true));
            })
            .toList();

    assertThat(Majority.fewestBehindBarrier(narrow)).isEqualTo(18);
    assertThat(
            Majority.fewestBehindBarrier(
                new Roster(1, 1, narrow.members(), witnessedByOwners, 32, false, 18)))
        .isEqualTo(6);
  }

  /** A roll call from each of 800 nodes would swamp the links. */
  @ParameterizedTest
  @ValueSource(ints = {19, 120, 800})
  void witnessesAreSpreadSoThatTheBarrierShowsAMajority(int nodes) {
    Roster roster = settled(founding(nodes));
    assertThat(roster.shards()).allMatch(shard -> shard.witnesses().quorum() == 4);
    assertThat(Majority.fewestBehindBarrier(roster)).isGreaterThan(nodes / 2);

    Set<NodeId> killed =
        IntStream.range(0, nodes / 20)
            .mapToObj(index -> new NodeId(19 * index))
            .collect(Collectors.toSet());
    assertThat(Majority.fewestBehindBarrier(next(roster, killed))).isGreaterThan(nodes / 2);
  }

  @Test
  void anOwnerForWhichASpareHasSpokenDoesNotCount() {
    Roster roster = settled(founding(120));
    Majority majority = new Majority(new RollCall(this, 1, () -> null));
    majority.adopt(roster);
    int toSpare = Majority.fewestBehindBarrier(roster) - 61;

    majority.tookBarrier(7, toSpare);
    majority.tookBarrier(8, toSpare + 1);
    assertThat(majority.lastHeardOf()).isEqualTo(7);
  }

  @Override
  public long nowMillis() {
    return 0;
  }

  @Override
  public void execute(Runnable task) {
    throw new AssertionError("no roll is called");
  }

  @Override
  public void schedule(long delayMillis, Runnable task) {
    execute(task);
  }

  private static Roster founding(int nodes) {
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(index -> new Member(new NodeId(index), "n:" + index, "m" + index % 80, ""))
            .toList();
    return Founding.roster(members, 1, 3, 32, false);
  }

  private static Roster settled(Roster founding) {
    Roster roster = founding;
    for (int step = 0; step < 6; step++) {
      roster = next(roster, Set.of());
    }
    return roster;
  }

  /** All others run, and have all that they should. */
  private static Roster next(Roster roster, Set<NodeId> down) {
    List<Facts.Started> started =
        roster.members().stream()
            .filter(member -> !member.isUp())
            .map(member -> new Facts.Started(member.address(), member.machine(), member.zone(), 1))
            .toList();
    Set<Facts.Replica> complete =
        roster.shards().stream()
            .flatMap(
                shard -> shard.keepers().stream().map(node -> new Facts.Replica(shard.id(), node)))
            .collect(Collectors.toSet());
    Facts facts =
        new Facts(
            started,
            down,
            Set.of(),
            Set.of(),
            Map.of(),
            Map.of(),
            Map.of(),
            complete,
            Set.of(),
            OptionalLong.empty(),
            true);
    return Placement.next(roster, facts).orElseThrow();
  }
}
