package dev.dunlin.dataflow.match;

import com.carrotsearch.hppc.IntArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Finds the rows of filters that each want a few of one index's many constants. Each constant lists
 * its filters, so a row costs only those. Immutable.
 */
final class Postings {
  /** The filters of all classes end to end, and where those of each class start. */
  private final int[] filters;

  private final int[] starts;
  private final int filterCount;

  /** Takes the classes that each filter lets pass. */
  Postings(List<int[]> classesByFilter, int classCount) {
    filterCount = classesByFilter.size();
    starts = new int[classCount + 1];
    classesByFilter.stream().flatMapToInt(Arrays::stream).forEach(each -> starts[each]++);
    for (int at = 1; at < starts.length; at++) {
      starts[at] += starts[at - 1];
    }
    filters = new int[starts[classCount]];
    for (int filter = 0; filter < filterCount; filter++) {
      for (int each : classesByFilter.get(filter)) {
        filters[--starts[each]] = filter;
      }
    }
  }

  /** Gives the rows of each wanted filter that has any, from the class of each row. */
  void match(int[] classes, IntPredicate isWanted, PredicateIndex.Matches out) {
    int[] counts = new int[filterCount];
    IntArrayList met = new IntArrayList();
    // A filter and a row for each match.
    IntArrayList pairs = new IntArrayList(classes.length);
    for (int row = 0; row < classes.length; row++) {
      for (int at = starts[classes[row]], end = starts[classes[row] + 1]; at < end; at++) {
        pairs.add(filters[at], row);
        if (counts[filters[at]]++ == 0) {
          met.add(filters[at]);
        }
      }
    }
    // Each filter's count becomes its start, and then grows to its end.
    int[] rows = new int[pairs.size() / 2];
    for (int at = 0, start = 0; at < met.size(); at++) {
      int count = counts[met.get(at)];
      counts[met.get(at)] = start;
      start += count;
    }
    for (int at = 0; at < pairs.size(); at += 2) {
      rows[counts[pairs.get(at)]++] = pairs.get(at + 1);
    }
    for (int at = 0, start = 0; at < met.size(); start = counts[met.get(at++)]) {
      if (isWanted.test(met.get(at))) {
        out.accept(met.get(at), Arrays.copyOfRange(rows, start, counts[met.get(at)]));
      }
    }
  }
}
