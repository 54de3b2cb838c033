package dev.dunlin.operators.aggregate;

/**
 * Numbers the distinct keys of a list, from 0 and in the order in which they first come. Its table
 * serves list after list, and is not cleared in between.
 */
final class KeyNumbering {
  private static final long SCATTER = 0x9E3779B97F4A7C15L;

  /** Keys below this are their own slots. */
  private static final int DIRECT_KEYS_MAX = 1 << 17;

  /** The place in the last list at which each of its keys first came. */
  int[] firstPlaces = {};

  /** A slot has its key's number plus {@link #base}. With less, it is empty. */
  private int[] slots = {};

  private int base = 1;

  /**
   * Sets the numbers of some keys, and says how many differ. Unless {@code limit} is the highest
   * long, all are at least 0 and below it.
   */
  int number(long[] keys, int count, long limit, int[] numbers) {
    return number(keys, count, 0, limit, numbers);
  }

  private int number(long[] keys, int count, long least, long limit, int[] numbers) {
    boolean isDirect = limit <= DIRECT_KEYS_MAX;
    int bits = 2 + Integer.SIZE - Integer.numberOfLeadingZeros(count);
    int slotCount = isDirect ? (int) limit : 1 << bits;
    if (slots.length < slotCount || base > Integer.MAX_VALUE - count) {
      slots = new int[Math.max(slots.length, Integer.highestOneBit(2 * slotCount - 1))];
      base = 1;
    }
    if (firstPlaces.length < count) {
      firstPlaces = new int[2 * count];
    }
    int found =
        isDirect ? numberDirectly(keys, count, least, numbers) : numberByHash(keys, count, bits, numbers);
    base += found;
    return found;
  }

  /** As {@link #number}, for any longs. Ids and amounts mostly lie close enough to be slots. */
  int numberAny(long[] keys, int[] numbers) {
    long least = Long.MAX_VALUE;
    long most = Long.MIN_VALUE;
    for (long key : keys) {
      least = Math.min(least, key);
      most = Math.max(most, key);
    }
    long range = most - least;
    return range >= 0 && range < DIRECT_KEYS_MAX
        ? number(keys, keys.length, least, range + 1, numbers)
        : number(keys, keys.length, 0, Long.MAX_VALUE, numbers);
  }

  /** It has no branch, since no processor could predict which keys are new. */
  private int numberDirectly(long[] keys, int count, long least, int[] numbers) {
    int[] table = slots;
    int[] firsts = firstPlaces;
    int first = base;
    int found = 0;
    for (int at = 0; at < count; at++) {
      int slot = (int) (keys[at] - least);
      int known = table[slot] - first;
      int isNew = known >> (Integer.SIZE - 1);
      int number = (found & isNew) | (known & ~isNew);
      table[slot] = first + number;
      numbers[at] = number;
      firsts[found] = at;
      found -= isNew;
    }
    return found;
  }

  private int numberByHash(long[] keys, int count, int bits, int[] numbers) {
    int[] table = slots;
    int[] firsts = firstPlaces;
    int first = base;
    int found = 0;
    for (int at = 0; at < count; at++) {
      long key = keys[at];
      // Nearly all rows have the same window of time.
      if (at > 0 && key == keys[at - 1]) {
        numbers[at] = numbers[at - 1];
        continue;
      }
      long product = key * SCATTER;
      int slot = (int) (((product ^ (product >>> Integer.SIZE)) * SCATTER) >>> (Long.SIZE - bits));
      while (table[slot] >= first && keys[firsts[table[slot] - first]] != key) {
        slot = (slot + 1) & ((1 << bits) - 1);
      }
      if (table[slot] < first) {
        firsts[found] = at;
        table[slot] = first + found++;
      }
      numbers[at] = table[slot] - first;
    }
    return found;
  }
}
