package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Chooses the sets of three nodes that may keep a shard. There are as many sets as members, and
 * each member is in three, so it has six group-mates.
 *
 * <p>Members stand in a circle by their hashes, and each starts a set with those 1 and 3 steps on.
 * No two such sets share a pair, and a new member disturbs only the sets that span it. Sets then
 * swap members to spread over machines and zones, which leaves every load as it was.
 */
final class Groups {
  private static final int[] STEPS = {0, 1, 3};

  // A clash of one kind outweighs all the clashes of the next kind in two sets.
  private static final int SAME_NODE = 100;
  private static final int SAME_MACHINE = 10;
  private static final int SAME_ZONE = 1;

  private final List<Member> members;
  private final int[] machines;
  private final int[] zones;
  private final int[][] sets;
  private final int firstMovableSeat;

  /** How often each member has been called into a set that it is not in. */
  private final int[] borrowed;

  Groups(List<Member> members) {
    this(members, 1);
  }

  /** With more than one node for each set, each set begins with its owner, who is in no other. */
  Groups(List<Member> members, int nodesPerSet) {
    this.members = members;
    machines = numbered(Member::machine);
    zones = numbered(Member::zone);
    borrowed = new int[members.size()];
    List<Integer> circle =
        IntStream.range(0, members.size())
            .boxed()
            .sorted(Comparator.comparingLong(index -> Founding.point(members.get(index))))
            .toList();
    firstMovableSeat = nodesPerSet == 1 ? 0 : 1;
    sets =
        nodesPerSet == 1
            ? overlappingSets(circle)
            : ownedSets(circle, members.size() / nodesPerSet);
    boolean improved = true;
    while (improved) {
      improved = false;
      for (int set = 0; set < sets.length; set++) {
        improved |= improve(set);
      }
    }
  }

  private static int[][] overlappingSets(List<Integer> circle) {
    return IntStream.range(0, circle.size())
        .mapToObj(set ->
            Arrays.stream(STEPS).map(step -> circle.get((set + step) % circle.size())).toArray())
        .toArray(int[][]::new);
  }

  /**
   * An owner has far more work than a follower, so each machine gets its share of them. Those of
   * one machine come together, and so are neighbours in the {@link Grid}.
   */
  private int[][] ownedSets(List<Integer> circle, int count) {
    List<Integer> byMachine =
        circle.stream().sorted(Comparator.comparingInt(member -> machines[member])).toList();
    List<Integer> owners =
        IntStream.range(0, count)
            .mapToObj(set -> byMachine.get(set * circle.size() / count))
            .toList();
    List<Integer> others = circle.stream().filter(member -> !owners.contains(member)).toList();
    return IntStream.range(0, count)
        .mapToObj(set ->
            new int[] {
              owners.get(set),
              others.get(2 * set % others.size()),
              others.get((2 * set + 1) % others.size())
            })
        .toArray(int[][]::new);
  }

  /** For each member, the groups that it may own shards in, with itself first. */
  List<List<List<NodeId>>> byOwner() {
    List<List<List<NodeId>>> groups = new ArrayList<>();
    members.forEach(_ -> groups.add(new ArrayList<>()));
    for (int seat = 0; seat < STEPS.length; seat++) {
      for (int[] set : sets) {
        int[] group = {set[seat], set[(seat + 1) % 3], set[(seat + 2) % 3]};
        separateMachines(group);
        groups.get(group[0]).add(Arrays.stream(group).mapToObj(m -> members.get(m).id()).toList());
      }
    }
    return groups;
  }

  /** Each set as one group. */
  List<List<NodeId>> onePerSet() {
    List<List<NodeId>> groups = new ArrayList<>();
    for (int[] group : sets) {
      separateMachines(group);
      groups.add(Arrays.stream(group).mapToObj(member -> members.get(member).id()).toList());
    }
    return groups;
  }

  /** Makes the nearest swap that lessens the clashes of a set and its partner, if there is one. */
  private boolean improve(int set) {
    int[] mine = sets[set];
    for (int distance = 1; distance < sets.length && clashes(mine) > 0; distance++) {
      int[] theirs = sets[(set + distance) % sets.length];
      int before = clashes(mine) + clashes(theirs);
      for (int seat = firstMovableSeat; seat < mine.length; seat++) {
        for (int otherSeat = firstMovableSeat; otherSeat < theirs.length; otherSeat++) {
          swap(mine, seat, theirs, otherSeat);
          if (clashes(mine) + clashes(theirs) < before) {
            return true;
          }
          swap(mine, seat, theirs, otherSeat);
        }
      }
    }
    return false;
  }

  /**
   * A machine with over a third of the nodes must be in some set twice. Three machines are a
   * promise and even loads are not, so nodes of the other machines keep more than their share.
   */
  private void separateMachines(int[] group) {
    for (int seat = 1; seat < group.length; seat++) {
      int machine = machines[group[seat]];
      if (machine != machines[group[0]] && (seat == 1 || machine != machines[group[1]])) {
        continue;
      }
      int best = -1;
      for (int other = 0; other < machines.length; other++) {
        boolean apart =
            machines[other] != machines[group[0]]
                && machines[other] != machines[group[1]]
                && machines[other] != machines[group[2]];
        if (apart && (best < 0 || borrowed[other] < borrowed[best])) {
          best = other;
        }
      }
      if (best >= 0) {
        borrowed[best]++;
        group[seat] = best;
      }
    }
  }

  private int clashes(int[] set) {
    return clash(set[0], set[1]) + clash(set[0], set[2]) + clash(set[1], set[2]);
  }

  private int clash(int one, int other) {
    return (one == other ? SAME_NODE : 0)
        + (machines[one] == machines[other] ? SAME_MACHINE : 0)
        + (zones[one] == zones[other] ? SAME_ZONE : 0);
  }

  private static void swap(int[] one, int seat, int[] other, int otherSeat) {
    int member = one[seat];
    one[seat] = other[otherSeat];
    other[otherSeat] = member;
  }

  /** Numbers that are equal where the members' names are. With one name, nothing can clash less. */
  private int[] numbered(Function<Member, String> name) {
    List<String> names = members.stream().map(name).toList();
    boolean allSame = names.stream().distinct().count() == 1;
    return IntStream.range(0, names.size())
        .map(index -> allSame ? index : names.indexOf(names.get(index)))
        .toArray();
  }
}
