package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.LongLongHashMap;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Numbering;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.RowSet;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What a shard still knows of the writes whose outcomes it has let go: enough never to take one for
 * new.
 *
 * <p>It keeps each producer's highest forgotten sequence, by a hash of its name. With too many
 * producers, some go to {@link SpilledTraces}. Those that are dated long ago give way to a
 * <em>floor</em> instead, which never stops a new one. Formats 4 and 5 had a floor of sequences
 * too.
 */
final class Forgotten {

  /** Date, producer's hash and sequence. A negative date is one of those below. */
  private static final List<Type> TYPES = Collections.nCopies(3, Type.BIGINT);

  private static final long UNDATED = -1;
  private static final long FLOORS = -2;

  // What stands in for a producer in the rows of the floors.
  private static final long EPOCH_FLOOR = 0;
  private static final long DATE_FLOOR = 1;
  private static final long SEQUENCE_FLOOR = 2;

  /** In a backup, a row with this limits a producer. Any other names a floor. */
  static final long PRODUCER_LIMIT = -1;

  /** A producer may still be new with a date that is so many versions old. */
  private static final long RECENT_VERSIONS = 4 * 4096;

  /** What a date costs, counted in producers. */
  private static final int DATE_COST = 8;

  private final NavigableMap<Long, LongLongHashMap> byDate = new TreeMap<>();
  private BatchBuilder changes = new BatchBuilder(TYPES, 0);

  private final RowSet stored;
  private final SpilledTraces spilled;

  Forgotten(LsmTree state) {
    stored = state.open(Store.FORGOTTEN.number(0), Store.SMALL).withoutPastVersions();
    stored.latest().scan(Arc.WHOLE, this::load);
    spilled = new SpilledTraces(state);
  }

  /**
   * The last epoch that format 4 had forgotten. Some of its outcomes may be stored still, and do
   * not count.
   */
  long through() {
    return highest(FLOORS, EPOCH_FLOOR);
  }

  long bytes() {
    return byDate.values().stream().mapToLong(LongLongHashMap::ramBytesAllocated).sum();
  }

  boolean mayInclude(WriteId id) {
    return mayIncludeInMemory(id) || id.sequence() <= spilled.highest(hash(id));
  }

  private boolean mayIncludeInMemory(WriteId id) {
    if (byDate.isEmpty()) {
      return false;
    }
    long date = id.date().orElse(UNDATED);
    return id.sequence() <= highest(date, hash(id))
        || (date == UNDATED
            ? id.sequence() <= highest(FLOORS, SEQUENCE_FLOOR)
            : date <= highest(FLOORS, DATE_FLOOR));
  }

  /**
   * Takes a write that was settled in a version. If it was dated later, it was rejected for that.
   */
  void add(WriteId id, long version) {
    long date = id.date().orElse(UNDATED);
    if (date <= version && !mayIncludeInMemory(id)) {
      raise(date, hash(id), id.sequence());
    }
  }

  /** Dated producers get a quarter as much room again. */
  void limitTo(Command.Forget forget, long epoch, Numbering numbering) {
    int producersMax = forget.producersMax();
    LongLongHashMap leaving = new LongLongHashMap();
    LongLongHashMap undated = table(UNDATED);
    if (undated.size() > producersMax && forget.spills()) {
      spill(UNDATED, leaving);
    } else if (undated.size() > producersMax) {
      long[] sequences = undated.values().toArray();
      Arrays.sort(sequences);
      raise(FLOORS, SEQUENCE_FLOOR, sequences[sequences.length - producersMax / 4 * 3 - 1]);
      dropUnderFloors(changes);
    }
    long room = producersMax / 4;
    for (long date : List.copyOf(byDate.tailMap(0L, true).reversed().keySet())) {
      room -= DATE_COST + table(date).size();
      if (room < 0 && forget.spills() && date > numbering.versionOf(epoch - RECENT_VERSIONS)) {
        spill(date, leaving);
      } else if (room < 0) {
        raise(FLOORS, DATE_FLOOR, date);
        dropUnderFloors(changes);
        break;
      }
    }
    spilled.add(epoch, leaving);
  }

  private void spill(long date, LongLongHashMap leaving) {
    LongLongHashMap table = requireNonNull(byDate.remove(date));
    for (long producer : Arrays.stream(table.keys().toArray()).sorted().toArray()) {
      changes.add(-1, date, producer, table.get(producer));
    }
    leaving.putAll(table);
  }

  /** What a stored row limits, as a backup has it. */
  static long limitOf(long date, long producer) {
    return date == FLOORS ? producer : PRODUCER_LIMIT;
  }

  /**
   * Takes the limits that the shards of a backed-up cluster had. The producers go to disk, since a
   * smaller cluster may have no memory for them. A floor of epochs means nothing here.
   */
  void load(long[] limits, long[] producers, long[] sequences, long epoch) {
    LongLongHashMap highest = new LongLongHashMap();
    for (int row = 0; row < limits.length; row++) {
      if (limits[row] == PRODUCER_LIMIT) {
        long before = highest.getOrDefault(producers[row], Long.MIN_VALUE);
        highest.put(producers[row], Math.max(before, sequences[row]));
      } else if (limits[row] != EPOCH_FLOOR) {
        raise(FLOORS, limits[row], sequences[row]);
      }
    }
    spilled.add(epoch, highest);
    flush(epoch);
  }

  void flush(long epoch) {
    if (changes.size() > 0) {
      stored.add(epoch, changes.build());
      changes = new BatchBuilder(TYPES, 0);
    }
  }

  /** Every number only rises, so the order does not matter. */
  private void load(Batch rows) {
    long[] dates = ((LongColumn) rows.column(0)).values();
    long[] producers = ((LongColumn) rows.column(1)).values();
    long[] sequences = ((LongColumn) rows.column(2)).values();
    boolean hasRaisedFloor = false;
    for (int row = 0; row < rows.size(); row++) {
      long date = dates[row];
      if (rows.weights()[row] > 0
          && sequences[row] > highest(date, producers[row])
          && !isUnderFloor(date, sequences[row])) {
        table(date).put(producers[row], sequences[row]);
        hasRaisedFloor |= date == FLOORS && producers[row] != EPOCH_FLOOR;
      }
    }
    if (hasRaisedFloor) {
      dropUnderFloors(new BatchBuilder(TYPES, 0));
    }
  }

  /** Two names with one hash can only make a write seem too old. */
  static long hash(WriteId id) {
    long hash = 0;
    for (int at = 0; at < id.producer().length(); at++) {
      hash = Hashing.combine(hash, id.producer().charAt(at));
    }
    return hash;
  }

  private long highest(long date, long producer) {
    LongLongHashMap table = byDate.get(date);
    return table == null ? Long.MIN_VALUE : table.getOrDefault(producer, Long.MIN_VALUE);
  }

  private LongLongHashMap table(long date) {
    return byDate.computeIfAbsent(date, _ -> new LongLongHashMap());
  }

  private void raise(long date, long producer, long sequence) {
    long before = highest(date, producer);
    if (sequence > before) {
      if (before != Long.MIN_VALUE) {
        changes.add(-1, date, producer, before);
      }
      changes.add(1, date, producer, sequence);
      table(date).put(producer, sequence);
    }
  }

  private boolean isUnderFloor(long date, long sequence) {
    return date == UNDATED
        ? sequence <= highest(FLOORS, SEQUENCE_FLOOR)
        : date >= 0 && date <= highest(FLOORS, DATE_FLOOR);
  }

  private void dropUnderFloors(BatchBuilder deletes) {
    byDate.forEach((date, table) -> {
      if (date != UNDATED && !isUnderFloor(date, 0)) {
        return;
      }
      // The tables' own order differs from one process to the next.
      for (long producer : Arrays.stream(table.keys().toArray()).sorted().toArray()) {
        if (isUnderFloor(date, table.get(producer))) {
          deletes.add(-1, date, producer, table.remove(producer));
        }
      }
    });
    byDate.values().removeIf(LongLongHashMap::isEmpty);
  }
}
