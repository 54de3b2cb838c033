package dev.dunlin.overlay;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Where the members sit in the {@link Grid}. A member keeps its place while it is down, and a
 * newcomer takes a vacant one or a new row. All move only when the cluster has outgrown the shape,
 * or has halved.
 *
 * @param radices for each hop, how many places it chooses among
 * @param nodes the member at each place, or {@link #VACANT}
 */
public record Places(List<Integer> radices, List<NodeId> nodes) {
  public static final NodeId VACANT = new NodeId(-1);
  public static final Places NONE = new Places(List.of(), List.of());

  /**
   * Past two hops of this many places, a third is cheaper. Each link costs some frames in every
   * epoch, and one more hop costs as much as about nine links. See journal/quiet-nodes.md.
   */
  private static final int USUAL_RADIX_MAX = 16;

  /**
   * A relay sends all that its row has, three times over, and the round waits for that. So rows are
   * no longer than this if the width allows, though that takes more messages. See
   * journal/relays.md.
   */
  private static final int RELAYED_ROW_LENGTH = 8;

  /**
   * The members in a shape with even radices. But if most machines have as many nodes, the first
   * hop stays inside a machine, where it costs no network and folds what leaves.
   */
  static Places of(List<Member> members, int width) {
    if (members.isEmpty()) {
      return NONE;
    }
    List<Integer> radices = new ArrayList<>();
    int hops = hopsFor(members.size(), width);
    Collection<List<Member>> machines =
        members.stream()
            .collect(
                Collectors.groupingBy(Member::machine, LinkedHashMap::new, Collectors.toList()))
            .values();
    int count = rowLengthInMachines(machines, members.size(), hops, width);
    List<Member> inOrder = members;
    if (count > 1) {
      radices.add(count);
      inOrder = inRows(machines, count);
    }
    return inEvenHops(inOrder.stream().map(Member::id).toList(), radices, hops);
  }

  /**
   * A place for each shard, with its owner. So an owner's successor takes its place, and nobody
   * else gets other links. An owner of several shards has only the first one's place. Most rounds
   * here go by relays, and use few of the links, so a hop may have the full width.
   */
  static Places ofShards(List<Shard> shards, int width) {
    Set<NodeId> placed = new HashSet<>();
    List<NodeId> owners = new ArrayList<>();
    shards.forEach(shard -> owners.add(placed.add(shard.owner()) ? shard.owner() : VACANT));
    int hops = hopsOf(shards.size(), width);
    int rowLength = Math.max(RELAYED_ROW_LENGTH, Math.ceilDiv(shards.size(), width));
    boolean hasShortRows = hops == 2 && rowLength * rowLength < shards.size();
    return inEvenHops(owners, hasShortRows ? List.of(rowLength) : List.of(), hops);
  }

  private static Places inEvenHops(List<NodeId> inOrder, List<Integer> firstRadices, int hops) {
    List<Integer> radices = new ArrayList<>(firstRadices);
    int count = radices.stream().reduce(1, Math::multiplyExact);
    for (int hopsLeft = hops - radices.size(); hopsLeft > 0; hopsLeft--) {
      int radix = 1;
      while (Math.pow(radix, hopsLeft) < Math.ceilDiv(inOrder.size(), count)) {
        radix++;
      }
      radices.add(radix);
      count *= radix;
    }
    List<NodeId> nodes = new ArrayList<>(inOrder);
    nodes.addAll(Collections.nCopies(count - inOrder.size(), VACANT));
    return new Places(List.copyOf(radices), List.copyOf(nodes));
  }

  /** These places, changed as little as may be for the members that have come and gone. */
  public Places fitTo(List<Member> members, int width) {
    if (2 * members.size() <= nodes.size() || !hasFittingHops(members.size(), width)) {
      return of(members, width);
    }
    int rowLength = nodes.size() / radices.getLast();
    int rowCount = Math.max(radices.getLast(), Math.ceilDiv(members.size(), rowLength));
    if (radices.size() > 1
        && rowCount > Math.max(radices.getLast(), Math.min(width, 2 * radices.getFirst()))) {
      return of(members, width);
    }
    Set<NodeId> unplaced = new LinkedHashSet<>(members.stream().map(Member::id).toList());
    List<NodeId> placed = new ArrayList<>(nodes);
    placed.replaceAll(node -> unplaced.remove(node) ? node : VACANT);
    placed.addAll(Collections.nCopies(rowLength * rowCount - nodes.size(), VACANT));
    unplaced.forEach(node -> placed.set(placed.indexOf(VACANT), node));
    List<Integer> grown = new ArrayList<>(radices);
    grown.set(grown.size() - 1, rowCount);
    return new Places(List.copyOf(grown), List.copyOf(placed));
  }

  /** A place, with the digit of one hop taken from another. */
  public int withDigitOf(int place, int hop, int other) {
    int stride = 1;
    for (int radix : radices.subList(0, hop)) {
      stride *= radix;
    }
    int radix = radices.get(hop);
    return place + (other / stride % radix - place / stride % radix) * stride;
  }

  /** How many nodes of one machine share a first hop, or 1 if the shape ignores machines. */
  private static int rowLengthInMachines(
      Collection<List<Member>> machines, int memberCount, int hops, int width) {
    int median = machines.stream().map(List::size).sorted().toList().get(machines.size() / 2);
    if (hops == 1 || machines.size() == 1) {
      return 1;
    }
    if (hops == 2) {
      boolean areAlike = machines.stream().allMatch(machine -> machine.size() == median);
      return areAlike && Math.max(median, machines.size()) <= width ? median : 1;
    }
    int radixMax = Math.min(width, USUAL_RADIX_MAX);
    int length = Math.min(median, radixMax);
    while (median % length != 0) {
      length--;
    }
    return length * Math.pow(radixMax, hops - 1) >= memberCount ? length : 1;
  }

  /** Each machine's whole rows, and then the members that are left over. */
  private static List<Member> inRows(Collection<List<Member>> machines, int rowLength) {
    List<Member> inOrder = new ArrayList<>();
    List<Member> leftOver = new ArrayList<>();
    for (List<Member> machine : machines) {
      int whole = machine.size() - machine.size() % rowLength;
      inOrder.addAll(machine.subList(0, whole));
      leftOver.addAll(machine.subList(whole, machine.size()));
    }
    inOrder.addAll(leftOver);
    return inOrder;
  }

  /**
   * A cluster that shrinks keeps its extra hop, so that joins and drains at one size move nobody.
   */
  private boolean hasFittingHops(int memberCount, int width) {
    int hops = hopsFor(memberCount, width);
    return radices.size() == hops || (radices.size() > hops && hops > 1 && width > USUAL_RADIX_MAX);
  }

  private static int hopsFor(int memberCount, int width) {
    return hopsOf(memberCount, memberCount <= width ? width : Math.min(width, USUAL_RADIX_MAX));
  }

  private static int hopsOf(int placeCount, int radixMax) {
    check(radixMax >= 2, "a grid is at least 2 wide");
    int hops = 1;
    while (Math.pow(radixMax, hops) < placeCount) {
      hops++;
    }
    return hops;
  }
}
