package dev.dunlin.dataflow.match;

import dev.dunlin.core.Batch;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Says which of some filters each row of a batch meets. Immutable. */
public final class Filters {
  private final PredicateIndex index;
  private final int words;

  /** For each distinct filter, the words of a mask with the places at which it was given. */
  private final long[][] masks;

  /** A filter is a list of conditions that must all be true. */
  public Filters(List<List<Term>> filters) {
    words = Math.ceilDiv(filters.size(), Long.SIZE);
    Map<List<Term>, long[]> distinct = new LinkedHashMap<>();
    for (int place = 0; place < filters.size(); place++) {
      distinct.computeIfAbsent(filters.get(place), _ -> new long[words])[place / Long.SIZE] |=
          1L << place;
    }
    index = new PredicateIndex(List.copyOf(distinct.keySet()));
    masks = distinct.values().toArray(long[][]::new);
  }

  /** By word and then by row, a bit for each filter. */
  public long[][] masks(Batch batch) {
    long[][] found = new long[words][batch.size()];
    index.match(
        batch,
        _ -> true,
        (filter, rows) -> {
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
