package dev.dunlin.dataflow.match;

import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;

/**
 * Tests the comparisons of up to 64 filters at once. For each class of each index, it has a word
 * with a bit for each filter that lets the class pass. A row meets the filters whose bits are in
 * all its words. Immutable.
 */
final class FilterBlock {
  static final int FILTERS_MAX = Long.SIZE;

  /** The numbers of the indexes that its filters use, and the words of each by class. */
  private final int[] indexes;

  private final long[][] words;

  /**
   * @param filters for each, by the number of an index, the classes that it lets pass
   */
  FilterBlock(List<Map<Integer, BitSet>> filters, List<ValueIndex> byNumber) {
    indexes =
        filters.stream()
            .flatMap(each -> each.keySet().stream())
            .mapToInt(Integer::intValue)
            .sorted()
            .distinct()
            .toArray();
    words = new long[indexes.length][];
    Arrays.setAll(
        words, at -> wordsOf(filters, indexes[at], byNumber.get(indexes[at]).classCount()));
  }

  private static long[] wordsOf(List<Map<Integer, BitSet>> filters, int index, int classCount) {
    // A filter's bit is first flipped at both ends of each run of its classes.
    long[] words = new long[classCount + 1];
    for (int filter = 0; filter < filters.size(); filter++) {
      BitSet classes = filters.get(filter).get(index);
      if (classes == null) {
        words[0] ^= 1L << filter;
        continue;
      }
      for (int from = classes.nextSetBit(0); from >= 0; ) {
        int to = classes.nextClearBit(from);
        words[from] ^= 1L << filter;
        words[to] ^= 1L << filter;
        from = classes.nextSetBit(to);
      }
    }
    for (int at = 1; at < words.length; at++) {
      words[at] ^= words[at - 1];
    }
    return words;
  }

  /**
   * Lists the rows that meet any of the filters, each with the bits of those, and says how many
   * there are. Both arrays have room for all rows.
   */
  int match(IntFunction<int[]> classesByIndex, int[] rows, long[] met) {
    int[] classes = classesByIndex.apply(indexes[0]);
    long[] byClass = words[0];
    int count = 0;
    for (int row = 0; row < classes.length; row++) {
      long bits = byClass[classes[row]];
      rows[count] = row;
      met[count] = bits;
      count += isAny(bits);
    }
    for (int at = 1; at < indexes.length && count > 0; at++) {
      count = narrow(words[at], classesByIndex.apply(indexes[at]), rows, met, count);
    }
    return count;
  }

  private static int narrow(long[] byClass, int[] classes, int[] rows, long[] met, int count) {
    int kept = 0;
    for (int at = 0; at < count; at++) {
      int row = rows[at];
      long bits = met[at] & byClass[classes[row]];
      rows[kept] = row;
      met[kept] = bits;
      kept += isAny(bits);
    }
    return kept;
  }

  /** Those of some rows that meet one of the filters. It may change the array. */
  int[] select(int filter, IntFunction<int[]> classesByIndex, int[] rows) {
    int count = rows.length;
    for (int place = 0; place < indexes.length && count > 0; place++) {
      int[] classes = classesByIndex.apply(indexes[place]);
      long[] byClass = words[place];
      int kept = 0;
      for (int at = 0; at < count; at++) {
        rows[kept] = rows[at];
        kept += (int) (byClass[classes[rows[at]]] >>> filter) & 1;
      }
      count = kept;
    }
    return count == rows.length ? rows : Arrays.copyOf(rows, count);
  }

  /** 1 or 0, with no branch, since no processor could predict one. */
  private static int isAny(long bits) {
    return (int) ((bits | -bits) >>> (Long.SIZE - 1));
  }
}
