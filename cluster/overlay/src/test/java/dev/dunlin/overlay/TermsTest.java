package dev.dunlin.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 owns one shard, with 1 and 2, and node 3 the other, with 4 and 5. Node 6 is spare. */
class TermsTest {
  private static final Shard FIRST = shard(2, nodes(0, 1, 2), nodes(0, 1, 2), nodes());
  private static final Shard SECOND = shard(3, nodes(3, 4, 5), nodes(3, 4, 5), nodes());
  private static final Roster START =
      Terms.assign(roster(1, Set.of()), roster(2, Set.of(), FIRST, SECOND), List.of());

  @Test
  void aRosterThatChangesNoGroupEndsNothing() {
    assertThat(terms(next(START, Set.of(6), FIRST, SECOND))).containsExactly(2L, 2L, 2L);
  }

  @Test
  void aNewFollowerEndsOnlyItsShardsTermAndLettingTheFormerGoEndsNone() {
    Roster moved = next(START, Set.of(), shard(2, nodes(0, 1, 6), nodes(0, 1), nodes(2)), SECOND);
    assertThat(terms(moved)).containsExactly(3L, 2L, 2L);
    Shard settled = shard(2, nodes(0, 1, 6), nodes(0, 1, 6), nodes());
    assertThat(terms(next(moved, Set.of(), settled, SECOND))).containsExactly(3L, 2L, 2L);
  }

  @Test
  void aHolderThatRestartsEndsItsShardsTerm() {
    assertThat(terms(next(START, Set.of(4), FIRST, SECOND))).containsExactly(2L, 3L, 2L);
  }

  @Test
  void aNewOwnerEndsTheRoutingTermAndSoDoesItsWayBack() {
    Roster away = next(START, Set.of(), shard(2, nodes(1, 0, 2), nodes(0, 1, 2), nodes()), SECOND);
    assertThat(terms(away)).containsExactly(3L, 2L, 3L);
    assertThat(terms(next(away, Set.of(), FIRST, SECOND))).containsExactly(4L, 2L, 4L);
  }

  /** A node builds its trees from the first roster of the term that it sees. */
  @Test
  void anotherGridEndsTheRoutingTerm() {
    Roster narrow = new Roster(1, 3, START.members(), List.of(FIRST, SECOND), 3, false, 7);
    assertThat(terms(Terms.assign(START, narrow, List.of()))).containsExactly(2L, 2L, 3L);
  }

  @Test
  void aLostMessageEndsWhatItsTwoEndsShare() {
    assertThat(afterLoss(1, 2)).containsExactly(3L, 2L, 2L);
    assertThat(afterLoss(0, 3)).containsExactly(2L, 2L, 3L);
    assertThat(afterLoss(1, 4)).containsExactly(2L, 2L, 2L);
    assertThat(afterLoss(3, 3)).containsExactly(2L, 3L, 3L);
  }

  @Test
  void anUnrelatedRosterDoesNotMakeALossGood() {
    Roster unrelated = next(START, Set.of(4), FIRST, SECOND);
    assertThat(Terms.areRenewed(unrelated, loss(1, 2), 2)).isFalse();
    assertThat(Terms.areRenewed(unrelated, loss(0, 3), 2)).isFalse();
    assertThat(Terms.areRenewed(unrelated, loss(3, 5), 2)).isTrue();
    assertThat(Terms.areRenewed(unrelated, loss(3, 5), 3)).isFalse();
  }

  @Test
  void withGuestsAShardGoesToASpareAndBackWithinTheRoutingTerm() {
    Roster start = nextWithGuests(roster(1, Set.of()), List.of(), FIRST, SECOND);
    Shard handed = shard(2, nodes(1, 0, 2), nodes(0, 1, 2), nodes());
    Roster away = nextWithGuests(start, List.of(), handed, SECOND);
    assertThat(terms(away)).containsExactly(3L, 2L, 2L);
    assertThat(away.requests()).isEqualTo(3);
    assertThat(away.homeOf(new NodeId(0))).isEqualTo(away.shards().getFirst());
    Routing back = nextWithGuests(away, List.of(), FIRST, SECOND).routingTerms();
    assertThat(back.term()).isEqualTo(2);
    assertThat(back.hasReplacedSince(new NodeId(0), 2)).isTrue();
    assertThat(back.hasReplacedSince(new NodeId(0), 3)).isFalse();
  }

  @Test
  void aSpareWhoseRowsGoToAnotherPlaceNeedsANewRoutingTerm() {
    Roster start = nextWithGuests(roster(1, Set.of()), List.of(), FIRST, SECOND);
    Shard joined = shard(3, nodes(3, 4, 6), nodes(3, 4, 6), nodes());
    Roster moved = nextWithGuests(start, List.of(), FIRST, joined);
    assertThat(moved.requests()).isEqualTo(2);
    Shard handed = shard(3, nodes(6, 4, 3), nodes(3, 4, 6), nodes());
    Roster away = nextWithGuests(moved, List.of(), FIRST, handed);
    assertThat(away.routing()).isEqualTo(4);
    assertThat(away.homeOf(new NodeId(6))).isEqualTo(away.shards().getLast());
  }

  @Test
  void withGuestsALossEndsTheRoutingTermOnlyIfAnOwnerHasLostAll() {
    Roster start = nextWithGuests(roster(1, Set.of()), List.of(), FIRST, SECOND);
    Roster mended = nextWithGuests(start, List.of(loss(0, 3)), FIRST, SECOND);
    assertThat(List.of(mended.routing(), mended.requests())).containsExactly(2L, 3L);
    assertThat(Terms.areRenewed(mended, loss(0, 3), 2)).isTrue();
    assertThat(Terms.areRenewed(mended, loss(3, 3), 2)).isFalse();
    assertThat(nextWithGuests(start, List.of(loss(3, 3)), FIRST, SECOND).routing()).isEqualTo(3);
  }

  private static Roster nextWithGuests(Roster before, List<Terms.Loss> losses, Shard... shards) {
    Roster after = roster(before.number() + 1, Set.of(), shards);
    return Terms.assign(before, after.foundedAs(1, new LargeLayout(0, 1, 3)), losses);
  }

  private static List<Long> afterLoss(int one, int other) {
    return terms(
        Terms.assign(START, roster(3, Set.of(), FIRST, SECOND), List.of(loss(one, other))));
  }

  private static Terms.Loss loss(int one, int other) {
    return new Terms.Loss(new NodeId(one), new NodeId(other));
  }

  /** Those of the two shards, and the routing term. */
  private static List<Long> terms(Roster roster) {
    return List.of(
        roster.shards().getFirst().term(), roster.shards().getLast().term(), roster.routing());
  }

  private static Roster next(Roster before, Set<Integer> restarted, Shard... shards) {
    return Terms.assign(before, roster(before.number() + 1, restarted, shards), List.of());
  }

  private static Roster roster(long number, Set<Integer> restarted, Shard... shards) {
    List<Member> members =
        IntStream.range(0, 7)
            .mapToObj(id ->
                new Member(
                    new NodeId(id),
                    "n" + id,
                    "m" + id,
                    "",
                    restarted.contains(id) ? 2 : 1,
                    false,
                    false))
            .toList();
    return new Roster(1, number, members, List.of(shards), 32, false, members.size());
  }

  private static Shard shard(
      int id, List<NodeId> group, List<NodeId> complete, List<NodeId> formers) {
    return new Shard(new ShardId(id), id, id, group, complete, formers, Optional.empty(), true);
  }

  private static List<NodeId> nodes(int... numbers) {
    return Arrays.stream(numbers).mapToObj(NodeId::new).toList();
  }
}
