package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.IntIntHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnFiller;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Splits rows that start with a <em>tag</em>, such as their operator's number, into a batch for
 * each tag. A tag's rows come in runs, which are copied a column at a time, so that the source is
 * read in order and only once.
 */
final class TaggedRows {
  /** Takes one tag's rows, without the tag. */
  interface Sink {
    void accept(int tag, Batch rows);
  }

  private static final int UNWANTED = -1;

  /** A run has the place of its tag, its first row, its length, and its first row in the result. */
  private static final int RUN_INTS = 4;

  private final Batch[] sources;
  private final IntArrayList tags = new IntArrayList();
  private final IntArrayList sizes = new IntArrayList();
  private final IntArrayList runs = new IntArrayList();

  /** Where each source's runs end. */
  private final int[] runEnds;

  private TaggedRows(Batch[] sources, IntPredicate isWanted) {
    this.sources = sources;
    runEnds = new int[sources.length];
    IntIntHashMap places = new IntIntHashMap(Math.min(sources[0].size(), 32));
    for (int source = 0; source < sources.length; source++) {
      long[] all = ((LongColumn) sources[source].column(0)).values();
      for (int from = 0, to = 0; from < all.length; from = to) {
        while (to < all.length && all[to] == all[from]) {
          to++;
        }
        int place = placeOf((int) all[from], places, isWanted);
        if (place != UNWANTED) {
          runs.add(place, from);
          runs.add(to - from, sizes.buffer[place]);
          sizes.buffer[place] += to - from;
        }
      }
      runEnds[source] = runs.size();
    }
  }

  static void split(Batch tagged, IntPredicate isWanted, Sink out) {
    new TaggedRows(new Batch[] {tagged}, isWanted).copyTo(out);
  }

  /** The same for at least one batch, end to end. */
  static void split(List<Batch> tagged, IntPredicate isWanted, Sink out) {
    new TaggedRows(tagged.toArray(new Batch[0]), isWanted).copyTo(out);
  }

  private int placeOf(int tag, IntIntHashMap places, IntPredicate isWanted) {
    int slot = places.indexOf(tag);
    if (places.indexExists(slot)) {
      return places.indexGet(slot);
    }
    int place = isWanted.test(tag) ? tags.size() : UNWANTED;
    places.indexInsert(slot, tag, place);
    if (place != UNWANTED) {
      tags.add(tag);
      sizes.add(0);
    }
    return place;
  }

  private void copyTo(Sink out) {
    if (tags.isEmpty()) {
      return;
    }
    int width = sources[0].width();
    if (sources.length == 1 && sizes.get(0) == sources[0].size()) {
      out.accept(tags.get(0), sources[0].withColumns(1, width));
      return;
    }
    // By column, and then by the place of the tag.
    Column[][] copies = new Column[width][];
    Column[] parts = new Column[sources.length];
    Column[] zeros = null;
    for (int c = 1; c < width; c++) {
      for (int source = 0; source < parts.length; source++) {
        parts[source] = sources[source].column(c);
      }
      if (!(parts[0] instanceof LongColumn)) {
        copies[c] = copyObjects(parts);
      } else if (areZeros(parts)) {
        // Partial aggregates have many such columns, which can all be one object.
        zeros = zeros == null ? columnsOf(newArrays(), new byte[tags.size()][]) : zeros;
        copies[c] = zeros;
      } else {
        copies[c] = columnsOf(copyLongs(parts), copyMarks(parts));
      }
    }
    for (int source = 0; source < parts.length; source++) {
      parts[source] = new LongColumn(sources[source].weights());
    }
    long[][] weights = copyLongs(parts);
    Column[] own = new Column[width - 1];
    for (int place = 0; place < tags.size(); place++) {
      for (int c = 1; c < width; c++) {
        own[c - 1] = copies[c][place];
      }
      out.accept(tags.get(place), new Batch(Arrays.asList(own), weights[place]));
    }
  }

  private static boolean areZeros(Column[] parts) {
    for (Column part : parts) {
      if (part.marks() != null) {
        return false;
      }
      for (long value : ((LongColumn) part).values()) {
        if (value != 0) {
          return false;
        }
      }
    }
    return true;
  }

  private long[][] newArrays() {
    long[][] arrays = new long[tags.size()][];
    for (int place = 0; place < arrays.length; place++) {
      arrays[place] = new long[sizes.get(place)];
    }
    return arrays;
  }

  private static Column[] columnsOf(long[][] values, byte[][] marks) {
    Column[] columns = new Column[values.length];
    for (int place = 0; place < columns.length; place++) {
      columns[place] = new LongColumn(values[place], marks[place]);
    }
    return columns;
  }

  private long[][] copyLongs(Column[] parts) {
    long[][] copies = newArrays();
    int[] all = runs.buffer;
    for (int source = 0, run = 0; source < parts.length; source++) {
      long[] values = ((LongColumn) parts[source]).values();
      for (; run < runEnds[source]; run += RUN_INTS) {
        System.arraycopy(values, all[run + 1], copies[all[run]], all[run + 3], all[run + 2]);
      }
    }
    return copies;
  }

  /** A tag with no marked cell gets null. */
  private byte[][] copyMarks(Column[] parts) {
    byte[][] copies = new byte[tags.size()][];
    int[] all = runs.buffer;
    for (int source = 0, run = 0; source < parts.length; run = runEnds[source++]) {
      byte[] marks = parts[source].marks();
      for (; marks != null && run < runEnds[source]; run += RUN_INTS) {
        int place = all[run];
        for (int row = 0; row < all[run + 2]; row++) {
          if (marks[all[run + 1] + row] != Marks.VALUE) {
            copies[place] = copies[place] == null ? new byte[sizes.get(place)] : copies[place];
            copies[place][all[run + 3] + row] = marks[all[run + 1] + row];
          }
        }
      }
    }
    return copies;
  }

  private Column[] copyObjects(Column[] parts) {
    ColumnFiller[] fillers = new ColumnFiller[tags.size()];
    for (int place = 0; place < fillers.length; place++) {
      fillers[place] = new ColumnFiller(false, sizes.get(place));
    }
    int[] all = runs.buffer;
    for (int source = 0, run = 0; source < parts.length; source++) {
      for (; run < runEnds[source]; run += RUN_INTS) {
        fillers[all[run]].append(parts[source], all[run + 1], all[run + 1] + all[run + 2]);
      }
    }
    Column[] columns = new Column[fillers.length];
    for (int place = 0; place < columns.length; place++) {
      columns[place] = fillers[place].column();
    }
    return columns;
  }
}
