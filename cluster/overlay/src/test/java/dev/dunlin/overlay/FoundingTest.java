package dev.dunlin.overlay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class FoundingTest {
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 7, 9, 20, 64, 800})
  void everyNodeOwnsAndKeepsExactlyItsShare(int nodes) {
    for (int shardsPerNode : new int[] {1, 3, 4, 8}) {
      Ring ring = new Ring(Founding.roster(Members.apart(nodes), shardsPerNode, 32, false));
      assertThat(spread(ring, Member::address)).containsOnly(3L);
      for (Member member : ring.roster().members()) {
        assertThat(ring.ownedBy(member.id())).hasSize(shardsPerNode);
        assertThat(ring.keptBy(member.id())).hasSize(3 * shardsPerNode);
        assertThat(mates(ring.keptBy(member.id()), member)).hasSize(Math.min(6, nodes - 1));
        if (shardsPerNode >= 3) {
          assertThat(mates(ring.ownedBy(member.id()), member)).hasSize(Math.min(6, nodes - 1));
        }
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"9,3,3", "12,3,1", "64,4,1", "60,15,3", "800,200,4", "810,270,3", "35,7,7"})
  void groupsSpanMachinesAndZonesWithEvenLoads(int nodes, int machines, int zones) {
    List<Member> members = Members.of(nodes, i -> "m" + i % machines, i -> "z" + i % zones);
    Ring ring = new Ring(Founding.roster(members, 6, 32, false));
    assertThat(spread(ring, Member::machine)).containsOnly(3L);
    assertThat(spread(ring, Member::zone)).containsOnly((long) Math.min(3, zones));
    for (Member member : members) {
      assertThat(ring.keptBy(member.id())).hasSize(18);
      assertThat(mates(ring.keptBy(member.id()), member)).hasSizeBetween(2, 6);
    }
  }

  @Test
  void groupsSpanThreeMachinesHoweverUnevenTheyAre() {
    for (int seed = 0; seed < 300; seed++) {
      Random random = new Random(seed);
      int machines = 1 + random.nextInt(6);
      List<Member> members =
          Members.of(
              3 + random.nextInt(25),
              _ -> "m" + random.nextInt(1 + random.nextInt(machines)),
              _ -> "z" + random.nextInt(3));
      long distinct = members.stream().map(Member::machine).distinct().count();
      Ring ring = new Ring(Founding.roster(members, 4, 32, false));
      assertThat(spread(ring, Member::address)).as("seed " + seed).containsOnly(3L);
      assertThat(spread(ring, Member::machine))
          .as("seed " + seed)
          .containsOnly(Math.min(3, distinct));
    }
  }

  @Test
  void aSmallZoneDoesNotKeepEveryShard() {
    List<Member> members = Members.of(41, i -> "m" + i, i -> i == 0 ? "small" : "z" + i % 2);
    Ring ring = new Ring(Founding.roster(members, 3, 32, false));
    assertThat(ring.keptBy(members.getFirst().id())).hasSize(9);
    assertThat(spread(ring, Member::zone)).doesNotContain(1L);
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 20, 200})
  void oneMoreMemberTakesItsShareAndMovesNoOtherOwner(int nodes) {
    List<Member> members = Members.apart(nodes + 1);
    List<Shard> before = Founding.shards(members.subList(0, nodes), 8 * nodes);
    List<Shard> after = Founding.shards(members, 8 * nodes);
    List<NodeId> newOwners =
        IntStream.range(0, before.size())
            .filter(i -> !before.get(i).owner().equals(after.get(i).owner()))
            .mapToObj(i -> after.get(i).owner())
            .toList();
    assertThat(newOwners).hasSize(8 * nodes / (nodes + 1)).containsOnly(members.getLast().id());
  }

  @Test
  void refusesTwoMembers() {
    assertThatThrownBy(() -> Founding.roster(Members.apart(2), 3, 32, false))
        .hasMessageContaining("at least 3");
  }

  @Test
  void aRosterSurvivesItsCodec() {
    Roster roster = Founding.roster(Members.of(7, i -> "m" + i / 2, i -> "z" + i % 3), 5, 3, true);
    WireWriter out = new WireWriter();
    RosterCodec.write(roster, out);
    assertThat(RosterCodec.read(new WireReader(out.toBytes()))).isEqualTo(roster);
  }

  /** For each group, how many different names its members have. */
  private static List<Long> spread(Ring ring, Function<Member, String> name) {
    Map<NodeId, String> names =
        ring.roster().members().stream().collect(Collectors.toMap(Member::id, name));
    return ring.roster().shards().stream()
        .map(shard -> shard.group().stream().map(names::get).distinct().count())
        .toList();
  }

  private static Set<NodeId> mates(List<Shard> shards, Member member) {
    return shards.stream()
        .flatMap(shard -> shard.group().stream())
        .filter(node -> !node.equals(member.id()))
        .collect(Collectors.toSet());
  }
}
