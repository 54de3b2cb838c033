package dev.dunlin.store;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Arc;
import java.util.Arrays;
import java.util.function.IntConsumer;

/**
 * A multi-map from 32-bit hashes to ids. It grows by splitting one small segment at a time
 * (extendible hashing), and keeps each id's hash beside it, so growing reads no records.
 */
final class HashSlots {
  private static final int SEGMENT_BITS = 13;
  private static final int SEGMENT_SLOTS = 1 << SEGMENT_BITS;
  private static final int SLOTS_MIN = 4;

  /** Below this depth a split would use the bits that choose the slot, so segments grow instead. */
  private static final int DEPTH_MAX = Integer.SIZE - SEGMENT_BITS;

  /** Chosen by the top {@link #depth} bits of a hash. Neighbours may be one segment. */
  private Segment[] directory = {new Segment(1, 0)};

  private int depth;
  private int size;
  private long slotCount;

  /** Linear probing. A slot holds a hash above its id plus one, or 0. */
  private static final class Segment {
    final int depth;
    long[] slots;
    int size;

    Segment(int length, int depth) {
      slots = new long[length];
      this.depth = depth;
    }

    void put(long entry) {
      int mask = slots.length - 1;
      int at = hashOf(entry) & mask;
      while (slots[at] != 0) {
        at = (at + 1) & mask;
      }
      slots[at] = entry;
      size++;
    }

    int placeOf(int hash, int id) {
      long entry = entry(hash, id);
      int mask = slots.length - 1;
      int at = hash & mask;
      while (slots[at] != entry) {
        check(slots[at] != 0, "a record is missing from its index");
        at = (at + 1) & mask;
      }
      return at;
    }

    int idFrom(int start, int hash) {
      int mask = slots.length - 1;
      for (int at = start & mask; slots[at] != 0; at = (at + 1) & mask) {
        if (hashOf(slots[at]) == hash) {
          return (int) slots[at] - 1;
        }
      }
      return RowStore.NONE;
    }
  }

  int size() {
    return size;
  }

  /** Slots that deletes have left over are left out, since later entries take them. */
  long bytes() {
    return 96L
        + (long) Integer.BYTES * directory.length
        + Long.BYTES * Math.min(slotCount, 5L * size / 2);
  }

  /** Reads the slot where a search for this hash starts, which brings it into the cache. */
  long touch(int hash) {
    long[] slots = segment(hash).slots;
    return slots[hash & (slots.length - 1)];
  }

  /** The first id with this hash, or {@link RowStore#NONE}. */
  int first(int hash) {
    return segment(hash).idFrom(hash, hash);
  }

  /** The id with this hash that follows {@code id}, or {@link RowStore#NONE}. */
  int next(int hash, int id) {
    Segment segment = segment(hash);
    return segment.idFrom(segment.placeOf(hash, id) + 1, hash);
  }

  /** Gives the ids whose hashes are on an arc, in no order. */
  void forEachOn(Arc arc, IntConsumer ids) {
    if (arc.to() - arc.from() == 1) {
      int hash = (int) arc.from();
      for (int id = first(hash); id != RowStore.NONE; id = next(hash, id)) {
        ids.accept(id);
      }
      return;
    }
    Segment first = segment((int) arc.from());
    for (long at = arc.from(); at < arc.to(); ) {
      Segment segment = segment((int) at);
      if (segment.equals(first) && at > arc.from()) {
        return;
      }
      for (long entry : segment.slots) {
        if (entry != 0 && arc.holds(hashOf(entry))) {
          ids.accept((int) entry - 1);
        }
      }
      at = (at | ((Arc.TURN >>> segment.depth) - 1)) + 1;
    }
  }

  void add(int hash, int id) {
    Segment segment = segment(hash);
    while ((segment.size + 1L) * 5 > segment.slots.length * 4L) {
      if (segment.slots.length < SEGMENT_SLOTS || segment.depth == DEPTH_MAX) {
        resize(segment, Math.max(SLOTS_MIN, segment.slots.length * 2));
      } else {
        split(segment, hash);
        segment = segment(hash);
      }
    }
    segment.put(entry(hash, id));
    size++;
  }

  void replace(int hash, int id, int otherId) {
    Segment segment = segment(hash);
    segment.slots[segment.placeOf(hash, id)] = entry(hash, otherId);
  }

  void remove(int hash, int id) {
    Segment segment = segment(hash);
    long[] slots = segment.slots;
    int mask = slots.length - 1;
    int hole = segment.placeOf(hash, id);
    // Later entries move back over the hole, so that deletes leave no tombstones.
    for (int at = (hole + 1) & mask; slots[at] != 0; at = (at + 1) & mask) {
      if (((at - hashOf(slots[at])) & mask) >= ((at - hole) & mask)) {
        slots[hole] = slots[at];
        hole = at;
      }
    }
    slots[hole] = 0;
    segment.size--;
    size--;
    if (slots.length > SLOTS_MIN && segment.size * 8L < slots.length) {
      resize(segment, slots.length / 2);
    }
  }

  private Segment segment(int hash) {
    return directory[placeInDirectory(hash)];
  }

  private int placeInDirectory(int hash) {
    return (int) (Integer.toUnsignedLong(hash) >>> (Integer.SIZE - depth));
  }

  private void resize(Segment segment, int length) {
    long[] entries = segment.slots;
    segment.slots = new long[length];
    segment.size = 0;
    slotCount += length - entries.length;
    for (long entry : entries) {
      if (entry != 0) {
        segment.put(entry);
      }
    }
  }

  private void split(Segment segment, int hash) {
    if (segment.depth == depth) {
      Segment[] doubled = new Segment[directory.length * 2];
      for (int place = 0; place < doubled.length; place++) {
        doubled[place] = directory[place / 2];
      }
      directory = doubled;
      depth++;
    }
    int span = 1 << (depth - segment.depth);
    int from = placeInDirectory(hash) & -span;
    for (int half = from; half < from + span; half += span / 2) {
      Arrays.fill(directory, half, half + span / 2, new Segment(SEGMENT_SLOTS, segment.depth + 1));
    }
    slotCount += SEGMENT_SLOTS;
    for (long entry : segment.slots) {
      if (entry != 0) {
        segment(hashOf(entry)).put(entry);
      }
    }
  }

  private static long entry(int hash, int id) {
    return (long) hash << Integer.SIZE | (id + 1L);
  }

  private static int hashOf(long entry) {
    return (int) (entry >>> Integer.SIZE);
  }
}
