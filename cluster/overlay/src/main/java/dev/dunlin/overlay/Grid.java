package dev.dunlin.overlay;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The links of the overlay. A member's {@linkplain Places place} is read as digits of mixed radix,
 * the lowest first. Hop {@code h} of a path sets digit {@code h} to that of its end.
 *
 * <p>Only the members that own a shard take part. Any other place is hosted by a stand-in: the
 * nearest owner of those that share the most of its low digits, and so already relay to the same
 * roots. If no owner shares even the lowest, no path leads through the place.
 *
 * <p>Where most members own nothing, the places are the shards' instead, and the others are reached
 * through their {@link Hosts}. Immutable.
 */
public final class Grid {
  private static final int NO_HOST = -1;

  private final List<NodeId> nodes;
  private final Roster roster;
  private final boolean hasGuests;
  private final Map<NodeId, Integer> places = new HashMap<>();
  private final BitSet occupied = new BitSet();

  /** For each hop, the product of the radices before it. Last, the number of places. */
  private final int[] strides;

  /** For each place, that of its host. */
  private final int[] hosts;

  public Grid(Roster roster) {
    Set<NodeId> owners = roster.shards().stream().map(Shard::owner).collect(Collectors.toSet());
    this.roster = roster;
    hasGuests = roster.hasGuests();
    Places shape =
        hasGuests ? Places.ofShards(roster.shards(), roster.gridWidth()) : roster.places();
    nodes = shape.nodes();
    for (int place = 0; place < nodes.size(); place++) {
      if (owners.contains(nodes.get(place))) {
        places.put(nodes.get(place), place);
        occupied.set(place);
      }
    }
    List<Integer> radices = shape.radices();
    strides = new int[radices.size() + 1];
    strides[0] = 1;
    for (int hop = 0; hop < radices.size(); hop++) {
      strides[hop + 1] = strides[hop] * radices.get(hop);
    }
    hosts = IntStream.range(0, nodes.size()).map(this::findHost).toArray();
  }

  /** The most hops between two nodes. */
  public int hops() {
    return strides.length - 1;
  }

  /** How many places a hop chooses among. */
  public int radix(int hop) {
    return strides[hop + 1] / strides[hop];
  }

  /** The product of the radices of the first {@code hops} hops. */
  public int stride(int hops) {
    return strides[hops];
  }

  public int digit(int place, int hop) {
    return place % strides[hop + 1] / strides[hop];
  }

  public int withDigit(int place, int hop, int digit) {
    return place + (digit - digit(place, hop)) * strides[hop];
  }

  /** Whether some owner has this place's digits from that of {@code hop} up. */
  public boolean hasSource(int place, int hop) {
    int first = place - place % strides[hop];
    int next = occupied.nextSetBit(first);
    return next >= 0 && next < first + strides[hop];
  }

  /** Whether some owner has this place's digits up to that of {@code hop}. */
  public boolean hasTarget(int place, int hop) {
    return hosts[place] != NO_HOST && (hosts[place] - place) % strides[hop + 1] == 0;
  }

  public boolean contains(NodeId node) {
    return places.containsKey(node);
  }

  /** Whether a node is in the grid, or has a host there whenever it serves clients. */
  public boolean reaches(NodeId node) {
    return hasGuests || contains(node);
  }

  /** A guest has that of its host. */
  public int place(NodeId node) {
    NodeId owner = hasGuests && !contains(node) ? roster.homeOf(node).owner() : node;
    return requireNonNull(places.get(owner), "not in the grid");
  }

  /** The owner at a place, or its stand-in. Some path must lead through it. */
  public NodeId host(int place) {
    return nodes.get(hosts[place]);
  }

  /** A node's own place, and any that it stands in for, in order. */
  public List<Integer> placesHostedBy(NodeId node) {
    int own = place(node);
    return IntStream.range(0, hosts.length).filter(place -> hosts[place] == own).boxed().toList();
  }

  /** The next node on the way. It is {@code to} itself on the last hop, or if already there. */
  public NodeId nextHop(NodeId from, NodeId to) {
    int here = place(from);
    int end = place(to);
    for (int hop = 0; hop < hops(); hop++) {
      if (digit(here, hop) != digit(end, hop)) {
        return host(withDigit(here, hop, digit(end, hop)));
      }
    }
    return to;
  }

  /** All that a node may send to or hear from, in order. It is a neighbour of each. */
  public List<NodeId> neighbours(NodeId node) {
    Set<NodeId> found = new TreeSet<>();
    for (int place : placesHostedBy(node)) {
      for (int hop = 0; hop < hops(); hop++) {
        for (int digit = 0; digit < radix(hop); digit++) {
          int next = withDigit(place, hop, digit);
          if (hosts[next] != NO_HOST) {
            found.add(host(next));
          }
        }
      }
    }
    found.remove(node);
    return List.copyOf(found);
  }

  /** Whom {@code at} passes a broadcast from {@code origin} to: the paths to it, reversed. */
  public List<NodeId> children(NodeId origin, NodeId at) {
    List<NodeId> children = new ArrayList<>();
    for (NodeId neighbour : neighbours(at)) {
      if (nextHop(neighbour, origin).equals(at)) {
        children.add(neighbour);
      }
    }
    return children;
  }

  private int findHost(int place) {
    for (int shared = hops(); shared > 0; shared--) {
      for (int back = 0; back < nodes.size(); back += strides[shared]) {
        int other = Math.floorMod(place - back, nodes.size());
        if (occupied.get(other)) {
          return other;
        }
      }
    }
    return NO_HOST;
  }
}
