package dev.dunlin.tree;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Section;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Gathers the disjoint parts that make up a range of sources, each once. The parts are the shards
 * of one node, or the exchange messages of one hop.
 */
final class Cover {
  private static final Comparator<Section> BY_LANE = Comparator.comparingInt(Section::lane);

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

  /** The parts' rows, as one section for each lane and target that has any. Any thread may call. */
  static List<Section> merge(List<Part> parts) {
    List<Section> all = new ArrayList<>();
    for (Part part : parts) {
      for (Section section : part.open()) {
        if (!section.rows().isEmpty()) {
          all.add(section);
        }
      }
    }
    all.sort(BY_LANE);
    List<Section> merged = new ArrayList<>();
    int from = 0;
    boolean oneTarget = true;
    for (int to = 1; to <= all.size(); to++) {
      if (to < all.size() && all.get(to).lane() == all.get(from).lane()) {
        oneTarget &= all.get(to).target().equals(all.get(from).target());
        continue;
      }
      if (oneTarget) {
        merged.add(concat(all.subList(from, to)));
      } else {
        mergeByTarget(all.subList(from, to), merged);
      }
      from = to;
      oneTarget = true;
    }
    return merged;
  }

  private static void mergeByTarget(List<Section> lane, List<Section> merged) {
    Map<Section.Target, List<Section>> byTarget = new LinkedHashMap<>();
    for (Section section : lane) {
      byTarget.computeIfAbsent(section.target(), _ -> new ArrayList<>()).add(section);
    }
    for (List<Section> sections : byTarget.values()) {
      merged.add(concat(sections));
    }
  }

  private static Section concat(List<Section> sections) {
    Section first = sections.getFirst();
    if (sections.size() == 1) {
      return first;
    }
    List<Batch> batches = new ArrayList<>(sections.size());
    int sumCount = Section.NO_FOLD;
    for (Section section : sections) {
      batches.add(section.rows());
      sumCount = Math.max(sumCount, section.sumCount());
    }
    return new Section(first.lane(), first.target(), sumCount, Batch.concat(batches));
  }
}
