package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Says which of some filters each row of a batch meets, and counts how many rows do. */
public final class Filters {
  private final PredicateIndex index;
  private final int filterCount;
  private final int words;

  /** For each distinct filter, the words of a mask with the places at which it was given. */
  private final long[][] masks;

  private final long[] matchCounts;

  /** A filter is a list of conditions that must all be true. */
  public Filters(List<List<CompiledExpression>> filters) {
    filterCount = filters.size();
    words = Math.ceilDiv(filters.size(), Long.SIZE);
    Map<List<CompiledExpression>, long[]> distinct = new LinkedHashMap<>();
    for (int place = 0; place < filters.size(); place++) {
      distinct.computeIfAbsent(filters.get(place), _ -> new long[words])[place / Long.SIZE] |=
          1L << place;
    }
    index = new PredicateIndex(List.copyOf(distinct.keySet()));
    masks = distinct.values().toArray(long[][]::new);
    matchCounts = new long[masks.length];
  }

  /**
   * Sorts the filters into classes that have each been met by about as many rows so far. Equal
   * filters get the same class.
   */
  public int[] spreadOver(int classCount) {
    int[] classes = new int[filterCount];
    long[] loads = new long[classCount];
    IntStream.range(0, masks.length)
        .boxed()
        .sorted(Comparator.comparingLong(filter -> -matchCounts[filter]))
        .forEachOrdered(filter -> {
          int lightest = 0;
          for (int each = 1; each < classCount; each++) {
            lightest = loads[each] < loads[lightest] ? each : lightest;
          }
          loads[lightest] += 1 + matchCounts[filter];
          for (int place : BitSet.valueOf(masks[filter]).stream().toArray()) {
            classes[place] = lightest;
          }
        });
    return classes;
  }

  /** By word and then by row, a bit for each filter. */
  public long[][] masks(Batch batch) {
    long[][] found = new long[words][batch.size()];
    index.match(
        batch,
        _ -> true,
        (filter, rows) -> {
          matchCounts[filter] += rows.length;
          for (int word = 0; word < words; word++) {
            long bits = masks[filter][word];
            for (int at = 0; bits != 0 && at < rows.length; at++) {
              found[word][rows[at]] |= bits;
            }
          }
        });
    return found;
  }
}
