package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;

/**
 * The builds that are under way in one version of the plan.
 *
 * @param cursors for each operator that has taps, how far its scan has got
 * @param filling the operators that still lack some of their input, or of its columns
 * @param unready those of them that no live view reads
 * @param onTrial the views that may yet halt in their builds, until a whole epoch has left them
 *     unhalted
 */
record Fills(
    Set<RelationId> largeTables,
    SortedMap<Integer, Long> cursors,
    Set<Integer> filling,
    Set<Integer> unready,
    SortedSet<RelationId> onTrial) {
  long cursorOf(int operator) {
    return cursors.getOrDefault(operator, 0L);
  }
}
