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
 * of one node, or the parcels of one hop.
 */
final class Cover {
  private static final Comparator<Section> BY_LANE = Comparator.comparingInt(Section::lane);

  private final List<@Nullable List<Section>> parts;
  private int missing;
  private int sectionCount;

  Cover(int partCount) {
    parts = new ArrayList<>(Collections.nCopies(partCount, null));
    missing = partCount;
  }

  /** Returns false, and changes nothing, if the part is already there. */
  boolean add(int part, List<Section> sections) {
    if (parts.get(part) != null) {
      return false;
    }
    parts.set(part, sections);
    sectionCount += sections.size();
    missing--;
    return true;
  }

  boolean isExact() {
    return missing == 0;
  }

  /**
   * Hands over the rows of an exact cover, as one section for each lane and target that has any.
   * Their order does not depend on the order of arrival.
   */
  List<Section> merge() {
    if (sectionCount == 0) {
      return List.of();
    }
    List<Section> all = new ArrayList<>(sectionCount);
    for (int part = 0; part < parts.size(); part++) {
      for (Section section : requireNonNull(parts.set(part, List.of()))) {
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
