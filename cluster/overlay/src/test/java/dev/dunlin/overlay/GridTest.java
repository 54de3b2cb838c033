package dev.dunlin.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class GridTest {
  @ParameterizedTest
  @CsvSource({
    "5,32,5",
    "32,32,32",
    "9,3,3 3",
    "64,32,8 8",
    "256,32,16 16",
    "257,32,7 7 6",
    "800,32,10 9 9",
    "1025,32,11 10 10"
  })
  void radicesAreBalanced(int nodes, int width, String expected) {
    Grid grid = new Grid(Founding.roster(Members.apart(nodes), 1, width, false));
    assertThat(IntStream.range(0, grid.hops()).mapToObj(hop -> "" + grid.radix(hop)))
        .containsExactly(expected.split(" ", -1));
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 7, 32})
  void pathsAndBroadcastsReachEveryNodeOverSymmetricLinks(int width) {
    for (int nodes = 3; nodes <= 50; nodes++) {
      List<Member> members = Members.apart(nodes);
      Grid whole = new Grid(Founding.roster(members, 1, width, false));
      assertThat(members)
          .allMatch(member -> whole.neighbours(member.id()).size() <= 2 * width * whole.hops());
      assertReachesAll(whole, members);

      List<Member> owners = new ArrayList<>(members);
      Random random = new Random(nodes);
      Collections.shuffle(owners, random);
      owners.subList(random.nextInt(3, nodes + 1), nodes).clear();
      assertReachesAll(grid(members, owners, width), owners);
    }
  }

  /** A dead node's links go, and its stand-in gains one to each other node of its row. */
  @ParameterizedTest
  @CsvSource({"100,10", "1000,32"})
  void aFailureChangesOnlyTheLinksOfOneRowAndColumn(int nodes, int radix) {
    List<Member> members = Members.apart(nodes);
    Set<List<NodeId>> before = links(grid(members, members, 32), members);
    for (int victim = 0; victim < nodes; victim += nodes / 10 + 1) {
      List<Member> rest = new ArrayList<>(members);
      rest.remove(victim);
      Set<List<NodeId>> after = links(grid(members, rest, 32), rest);
      assertThat(after.stream().filter(link -> !before.contains(link)).count())
          .isBetween(1L, 2L * radix);
      assertThat(before.stream().filter(link -> !after.contains(link)).count())
          .isLessThan(4L * radix);
    }
  }

  @Test
  void theFirstHopStaysInsideMachinesThatHaveAsManyNodes() {
    List<Member> members =
        IntStream.range(0, 120)
            .mapToObj(id -> new Member(new NodeId(id), "n" + id, "m" + id % 30, ""))
            .toList();
    Roster roster = Founding.roster(members, 1, 32, false);
    Grid grid = new Grid(roster);
    assertThat(roster.places().radices()).containsExactly(4, 30);
    for (Member member : members) {
      NodeId firstInRow = grid.host(grid.withDigit(grid.place(member.id()), 0, 0));
      assertThat(roster.member(firstInRow).orElseThrow().machine()).isEqualTo(member.machine());
    }
    assertThat(roster.places().fitTo(members.subList(1, 120), 32).radices()).containsExactly(4, 30);
    assertThat(Founding.roster(members.subList(1, 120), 1, 32, false).places().radices())
        .containsExactly(11, 11);
  }

  @ParameterizedTest
  @CsvSource({"800,100,8 10 10,0", "799,100,8 10 10,0", "798,100,8 10 10,1", "300,15,10 6 5,0"})
  void theFirstOfThreeHopsStaysInsideAMachine(
      int nodes, int machines, String radices, int strangerCount) {
    List<Member> members =
        IntStream.range(0, nodes)
            .mapToObj(id -> new Member(new NodeId(id), "n" + id, "m" + id % machines, ""))
            .toList();
    Roster roster = Founding.roster(members, 1, 32, false);
    Grid grid = new Grid(roster);
    assertThat(roster.places().radices().stream().map(String::valueOf))
        .containsExactly(radices.split(" ", -1));
    assertThat(members)
        .filteredOn(member -> {
          NodeId firstInRow = grid.host(grid.withDigit(grid.place(member.id()), 0, 0));
          return !roster.member(firstInRow).orElseThrow().machine().equals(member.machine());
        })
        .hasSize(strangerCount);
  }

  @Test
  void aDrainDoesNotUndoTheThirdHop() {
    List<Member> members = Members.apart(257);
    Places grown = Places.of(members.subList(0, 256), 32).fitTo(members, 32);
    assertThat(grown.radices()).hasSize(3);
    assertThat(grown.fitTo(members.subList(0, 256), 32).radices()).isEqualTo(grown.radices());
  }

  @Test
  void membersKeepTheirPlacesUntilTheShapeIsOutgrownOrHalfEmpty() {
    List<Member> all = Members.apart(1000);
    List<Member> members = new ArrayList<>(all.subList(0, 3));
    Places places = Places.of(members, 32);
    Random random = new Random(1);
    List<Integer> reshapedAt = new ArrayList<>();
    for (int step = 3; step < 2 * all.size() - 3; step++) {
      if (step < all.size()) {
        members.add(all.get(step));
      } else {
        members.remove(random.nextInt(members.size()));
      }
      Places before = places;
      Places after = before.fitTo(members, 32);
      assertThat(after.nodes().stream().filter(node -> !node.equals(Places.VACANT)).sorted())
          .containsExactlyElementsOf(members.stream().map(Member::id).toList());
      assertThat(after.radices()).allMatch(radix -> radix <= 32);
      assertThat(after.fitTo(members, 32)).isEqualTo(after);
      if (!rowShape(after).equals(rowShape(before)) && members.size() > 32) {
        reshapedAt.add(members.size());
      } else if (members.size() > 32) {
        assertThat(
                IntStream.range(0, before.nodes().size())
                    .filter(place -> !after.nodes().get(place).equals(before.nodes().get(place)))
                    .count())
            .isLessThanOrEqualTo(1);
      }
      places = after;
    }
    assertThat(reshapedAt).hasSizeLessThan(15);
  }

  private static List<Integer> rowShape(Places places) {
    return places.radices().subList(0, places.radices().size() - 1);
  }

  private static Grid grid(List<Member> members, List<Member> owners, int width) {
    List<Shard> shards = Founding.roster(owners, 1, width, false).shards();
    return new Grid(new Roster(1, 1, members, shards, width, false, 0));
  }

  private static Set<List<NodeId>> links(Grid grid, List<Member> owners) {
    Set<List<NodeId>> links = new HashSet<>();
    for (Member owner : owners) {
      grid.neighbours(owner.id()).stream()
          .filter(other -> other.compareTo(owner.id()) > 0)
          .forEach(other -> links.add(List.of(owner.id(), other)));
    }
    return links;
  }

  private static void assertReachesAll(Grid grid, List<Member> owners) {
    Map<NodeId, List<NodeId>> links = new LinkedHashMap<>();
    owners.forEach(member -> links.put(member.id(), grid.neighbours(member.id())));
    for (NodeId from : links.keySet()) {
      assertThat(links.get(from))
          .doesNotContain(from)
          .allMatch(other -> links.get(other).contains(from));
      for (NodeId to : links.keySet()) {
        NodeId at = from;
        for (int hop = 0; hop < grid.hops() && !at.equals(to); hop++) {
          assertThat(links.get(at).contains(grid.nextHop(at, to))).isTrue();
          at = grid.nextHop(at, to);
        }
        assertThat(at).isEqualTo(to);
      }
      List<NodeId> reached = new ArrayList<>(List.of(from));
      for (int i = 0; i < reached.size() && i <= owners.size(); i++) {
        reached.addAll(grid.children(from, reached.get(i)));
      }
      assertThat(reached).containsExactlyInAnyOrderElementsOf(links.keySet());
    }
  }
}
