package dev.dunlin.overlay;

import static dev.dunlin.overlay.PlacementTest.drained;
import static dev.dunlin.overlay.PlacementTest.next;
import static dev.dunlin.overlay.PlacementTest.remove;
import static dev.dunlin.overlay.PlacementTest.reports;
import static dev.dunlin.overlay.PlacementTest.settle;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clusters with a shard for every three nodes. */
class WitnessingTest {
  private long processes;

  @ParameterizedTest
  @CsvSource({"8, 8, 0", "9, 9, 4", "19, 1, 4", "19, 6, 0", "19, 7, 4", "800, 80, 4"})
  void aLogIsWideFromNineNodesOnOneMachineOrOnSeven(int nodes, int machines, int quorum) {
    Roster roster = founded(nodes, machines, 1);

    for (Shard shard : roster.shards()) {
      assertThat(shard.witnesses().quorum()).isEqualTo(quorum);
      assertThat(shard.witnesses().areSettled()).isTrue();
      assertThat(shard.keepers()).hasSize(quorum == 0 ? 3 : 7).doesNotHaveDuplicates();
      assertThat(counts(roster, shard, Member::machine))
          .hasSize(Math.min(machines, shard.keepers().size()));
    }
    byte[] bytes = WireWriter.encode(out -> RosterCodec.write(roster, out));
    assertThat(RosterCodec.read(new WireReader(bytes))).isEqualTo(roster);
  }

  @Test
  void eachOfThreeZonesHasTwoOrThreeKeepers() {
    Roster roster = founded(40, 40, 3);
    for (Shard shard : roster.shards()) {
      assertThat(counts(roster, shard, Member::zone).values())
          .containsExactlyInAnyOrder(2L, 2L, 3L);
    }
  }

  @Test
  void witnessesCountOnlyOnceTheyAreVeterans() {
    Roster active = started(19, 19, 1);
    Shard learning = active.shards().getFirst();
    assertThat(learning.witnesses().nodes()).hasSize(4);
    assertThat(learning.witnesses().isWide()).isFalse();

    Roster renewed = next(next(active, Set.of(), List.of()), Set.of(), List.of());
    assertThat(renewed.shards().getFirst().witnesses().isWide()).isFalse();
  }

  @Test
  void aChangeOfWitnessesKeepsTheRoutingTerm() {
    Roster roster = founded(19, 19, 1);
    for (int step = 0; step < 6; step++) {
      Roster before = roster;
      roster =
          Placement.next(before, reports(before), 5)
              .map(after -> Terms.assign(before, after, List.of()))
              .orElse(before);
      assertThat(roster.routing()).isEqualTo(before.routing());
    }
    assertThat(roster.shards())
        .allMatch(shard -> shard.witnesses().quorum() == 5 && shard.keepers().size() == 9);
  }

  @Test
  void anyThreeKeepersButAllReplicasAreReplacedAtOnce() {
    Roster whole = founded(19, 19, 1);
    Shard shard = whole.shards().getFirst();
    List<NodeId> lost = shard.keepers().subList(1, 4);

    Roster after = next(whole, Set.copyOf(lost), List.of());
    Shard repaired = after.shards().getFirst();
    assertThat(repaired.active()).isTrue();
    assertThat(repaired.keepers()).hasSize(7).doesNotContainAnyElementsOf(lost);
    assertThat(repaired.logHolders()).containsAll(lost);
    assertThat(settle(after).shards().getFirst().logHolders()).hasSize(7);
  }

  @Test
  void withFourKeepersGoneAShardWaitsForAllAndItsOwnerStillAnswersStaleReads() {
    Roster whole = founded(19, 19, 1);
    List<NodeId> lost = whole.shards().getFirst().witnesses().nodes();

    Roster after = next(whole, Set.copyOf(lost), List.of());
    assertThat(after.shards().getFirst().active()).isFalse();
    assertThat(after.isReadable()).isTrue();
    assertThat(after.awaitedBy(after.shards().getFirst())).extracting(Member::id).containsAll(lost);
    assertThat(remove(after, lost.getFirst(), false).member(lost.getFirst())).isPresent();
    assertThat(remove(after, lost.getFirst(), true).histories().isPending()).isTrue();

    Roster threeBack = next(after, Set.of(), starts(after, lost.subList(0, 3)));
    assertThat(threeBack.shards().getFirst().active()).isFalse();
    assertThat(next(threeBack, Set.of(), starts(after, lost.subList(3, 4))).isActive()).isTrue();
  }

  @Test
  void aNewOwnerThatHasYetToOpenTheLogIsNoCustodian() {
    Roster whole = founded(19, 19, 1);
    Shard shard = whole.shards().getFirst();
    Roster failedOver = next(whole, Set.of(shard.owner()), List.of());

    Roster stopped = next(failedOver, Set.copyOf(shard.witnesses().nodes()), List.of());
    assertThat(stopped.shards().getFirst().complete())
        .contains(stopped.shards().getFirst().owner());
    assertThat(stopped.isReadable()).isFalse();
  }

  @Test
  void salvageNeedsTheThreeReplicasOrFourKeepers() {
    Roster whole = founded(9, 9, 1);
    NodeId[] owners = whole.shards().stream().map(Shard::owner).toArray(NodeId[]::new);
    NodeId[] standbys =
        whole.shards().stream().map(shard -> shard.group().get(1)).toArray(NodeId[]::new);
    NodeId[] others =
        whole.members().stream()
            .map(Member::id)
            .filter(node -> !List.of(owners).contains(node))
            .toArray(NodeId[]::new);

    assertThatThrownBy(() -> Placement.salvage(whole, false, owners))
        .hasMessageContaining("may lack the last writes");
    assertThat(Placement.salvage(whole, false, others).members()).hasSize(6);
    Shard first = whole.shards().getFirst();
    assertThat(first.isWholeOn(first.group()::contains)).isTrue();
    assertThat(first.isWholeOn(first.group().subList(0, 2)::contains)).isFalse();
    assertThatThrownBy(() -> Placement.salvage(whole, false, standbys))
        .hasMessageContaining("may lack the last writes");
    Roster forced = Placement.salvage(whole, true, standbys);
    assertThat(settle(next(forced, Set.of(), starts(forced, List.of(standbys)))).shards())
        .allMatch(shard -> shard.active() && shard.witnesses().equals(Witnesses.NONE));
  }

  @Test
  void aClusterThatShrinksNarrowsItsLogs() {
    Roster whole = founded(12, 12, 1);
    Set<NodeId> leaving =
        whole.members().stream().skip(5).map(Member::id).collect(Collectors.toSet());

    Roster small = drained(whole, leaving);
    assertThat(small.members()).hasSize(5);
    assertThat(small.shards())
        .allMatch(shard -> shard.witnesses().nodes().isEmpty() && !shard.witnesses().isWide());
  }

  private static Map<String, Long> counts(
      Roster roster, Shard shard, Function<Member, String> name) {
    return shard.keepers().stream()
        .map(node -> roster.member(node).orElseThrow())
        .collect(Collectors.groupingBy(name, Collectors.counting()));
  }

  private Roster founded(int nodes, int machines, int zones) {
    return settle(started(nodes, machines, zones));
  }

  private Roster started(int nodes, int machines, int zones) {
    List<Member> members =
        Members.of(nodes, index -> "m" + index % machines, index -> "z" + index % zones);
    Roster first = Founding.roster(members, 1, 3, 32, false);
    return next(first, Set.of(), starts(first, members.stream().map(Member::id).toList()));
  }

  private List<Facts.Started> starts(Roster roster, Collection<NodeId> nodes) {
    return nodes.stream()
        .map(node -> roster.member(node).orElseThrow())
        .map(member ->
            new Facts.Started(member.address(), member.machine(), member.zone(), ++processes))
        .toList();
  }
}
