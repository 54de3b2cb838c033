package dev.dunlin.tree;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the disjoint parts that make up a range of sources, each once. The parts are the shards
 * of one node, or the exchange messages of one hop.
 */
final class Cover {

  private final List<@Nullable Part> parts;
  private int missing;

  Cover(int partCount) {
    parts = new ArrayList<@Nullable Part>(Collections.<@Nullable Part>nCopies(partCount, null));
    missing = partCount;
  }

  /** Returns false, and changes nothing, if the part is already there. */
  boolean add(int index, Part part) {
    if (parts.get(index) != null) {
      return false;
    }
    parts.set(index, part);
    missing--;
    return true;
  }

  boolean has(int index) {
    return parts.get(index) != null;
  }

  boolean isEmpty() {
    return missing == parts.size();
  }

  boolean lacksOne() {
    return missing == 1;
  }

  boolean isExact() {
    return missing == 0;
  }

  /** Hands over the parts of an exact cover that have rows. Their order is not that of arrival. */
  List<Part> take() {
    List<Part> taken = new ArrayList<>();
    for (int index = 0; index < parts.size(); index++) {
      Part part = requireNonNull(parts.set(index, Part.EMPTY));
      if (!part.equals(Part.EMPTY)) {
        taken.add(part);
      }
    }
    return taken;
  }

  /** The parts' rows, for each lane and target that has any. Any thread may call. */
  static List<LaneRows> merge(List<Part> parts) {
    List<Fragment> fragments = new ArrayList<>();
    for (Part part : parts) {
      for (Fragment fragment : part.open()) {
        if (fragment.size() > 0) {
          fragments.add(fragment);
        }
      }
    }
    Fragment[] all = sortedByLane(fragments);
    List<LaneRows> merged = new ArrayList<>();
    int from = 0;
    boolean oneTarget = true;
    for (int to = 1; to <= all.length; to++) {
      if (to < all.length && all[to].heading().lane() == all[from].heading().lane()) {
        oneTarget &= all[to].heading().target().equals(all[from].heading().target());
        continue;
      }
      Fragment[] lane = Arrays.copyOfRange(all, from, to);
      if (oneTarget) {
        merged.add(new LaneRows(lane));
      } else {
        mergeByTarget(lane, merged);
      }
      from = to;
      oneTarget = true;
    }
    return merged;
  }

  /** The sort is stable. It is of numbers, since a comparator costs an indirect call each time. */
  private static Fragment[] sortedByLane(List<Fragment> fragments) {
    long[] order = new long[fragments.size()];
    for (int at = 0; at < order.length; at++) {
      order[at] = ((long) fragments.get(at).heading().lane() << Integer.SIZE) | at;
    }
    Arrays.sort(order);
    Fragment[] sorted = new Fragment[order.length];
    for (int at = 0; at < order.length; at++) {
      sorted[at] = fragments.get((int) order[at]);
    }
    return sorted;
  }

  private static void mergeByTarget(Fragment[] lane, List<LaneRows> merged) {
    Map<Section.Target, List<Fragment>> byTarget = new LinkedHashMap<>();
    for (Fragment fragment : lane) {
      byTarget.computeIfAbsent(fragment.heading().target(), _ -> new ArrayList<>()).add(fragment);
    }
    for (List<Fragment> fragments : byTarget.values()) {
      merged.add(new LaneRows(fragments.toArray(new Fragment[0])));
    }
  }
}
