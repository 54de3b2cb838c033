package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one family that no operator has needed yet, in the sections that brought them. An
 * epoch then costs nothing for each operator that waits. Rows leave for their operators' {@link
 * Timeline timelines} many epochs at a time, or earlier for one operator that is read.
 */
final class Backlog {
  private static final int DEALT_ROWS_MAX = 32_768;

  /** In place of an operator's number, for a row that it has taken. */
  private static final int TAKEN = -1;

  private final Deque<Entry> entries = new ArrayDeque<>();
  private final boolean holdsWholeRows;
  private long bytes;

  /** Some {@link Packed} rows, and the number of the operator that each is for. */
  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record Entry(long epoch, int part, int[] operators, byte[] rows) {
    long bytes() {
      return Packed.bytes(rows) + (long) Integer.BYTES * operators.length;
    }
  }

  Backlog(boolean holdsWholeRows) {
    this.holdsWholeRows = holdsWholeRows;
  }

  boolean isEmpty() {
    return entries.isEmpty();
  }

  long bytes() {
    return bytes;
  }

  boolean hasRowsThrough(long epoch) {
    return !entries.isEmpty() && entries.getFirst().epoch() <= epoch;
  }

  /** Copies the rows at the first {@code count} of some places of a section. */
  void add(long epoch, int part, Batch tagged, int[] places, int count) {
    Batch own = count == tagged.size() ? tagged : tagged.gather(places, 0, count);
    entries.addLast(
        new Entry(epoch, part, Family.operators(own), Packed.pack(Family.untagged(own))));
    bytes += entries.getLast().bytes();
  }

  /** Gives an operator all its rows. It looks only at the epochs since it last did. */
  void giveTo(Running operator) {
    Deque<Entry> unseen = new ArrayDeque<>();
    for (Entry entry : entries.reversed()) {
      if (entry.epoch() <= operator.takenThrough) {
        break;
      }
      unseen.addFirst(entry);
    }
    IntArrayList places = new IntArrayList();
    for (Entry entry : unseen) {
      int[] tags = entry.operators();
      for (int row = 0; row < tags.length; row++) {
        if (tags[row] == operator.number) {
          tags[row] = TAKEN;
          places.add(row);
        }
      }
      if (!places.isEmpty()) {
        Batch rows = Packed.unpack(entry.rows()).gather(places.buffer, 0, places.size());
        operator.timeline.postpone(entry.epoch(), entry.part(), rows);
        places.clear();
      }
      operator.takenThrough = entry.epoch();
    }
  }

  /**
   * Gives some of the oldest rows to their operators, as the input of a version below which none
   * will be read. Says how many rows those were.
   *
   * @param receivers the timeline of each operator that is still there
   */
  long deal(long version, IntFunction<@Nullable Timeline> receivers) {
    Map<Integer, List<Entry>> byPart = new TreeMap<>();
    long rowCount = 0;
    long epoch = 0;
    // An epoch leaves whole, so that no state takes some of its parts without the others.
    while (hasRowsThrough(rowCount < DEALT_ROWS_MAX ? version : epoch)) {
      Entry entry = entries.removeFirst();
      bytes -= entry.bytes();
      byPart.computeIfAbsent(entry.part(), _ -> new ArrayList<>()).add(entry);
      rowCount += entry.operators().length;
      epoch = entry.epoch();
    }
    long last = epoch;
    byPart.forEach((part, some) -> {
      IntArrayList operators = new IntArrayList();
      some.forEach(entry -> operators.add(entry.operators()));
      Family.forEachMember(
          operators.toArray(),
          Batch.concat(some.stream().map(entry -> Packed.unpack(entry.rows())).toList()),
          (number, rows) -> {
            Timeline timeline = number == TAKEN ? null : receivers.apply(number);
            if (timeline != null && holdsWholeRows) {
              // A row that came and went costs a sorted state far more than finding that out.
              timeline.postponeInSlices(last, rows.hasDeletes() ? Folding.consolidate(rows) : rows);
            } else if (timeline != null) {
              timeline.postpone(last, part, rows);
            }
          });
    });
    return rowCount;
  }
}
