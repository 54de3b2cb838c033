package dev.dunlin.operators.aggregate;

import com.carrotsearch.hppc.predicates.ObjectLongPredicate;
import dev.dunlin.operators.state.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/** Boxed values in order, each with a weight that is not zero. They are held in short blocks. */
final class SortedValues implements KeyTable.Sized {
  private static final int BLOCK_VALUES_MAX = 256;

  private static final class Block {
    Object[] values = new Object[2];
    long[] weights = new long[2];
    int size;
    long weight;

    void insert(int at, Object value) {
      if (size == values.length) {
        values = Arrays.copyOf(values, 2 * size);
        weights = Arrays.copyOf(weights, 2 * size);
      }
      shift(at, at + 1);
      values[at] = value;
      weights[at] = 0;
    }

    /** Moves the values from one place on to another, so that the block grows or shrinks. */
    void shift(int from, int to) {
      System.arraycopy(values, from, values, to, size - from);
      System.arraycopy(weights, from, weights, to, size - from);
      size += to - from;
    }

    Block splitOffEnd() {
      Block end = new Block();
      end.size = size / 2;
      size -= end.size;
      end.values = Arrays.copyOfRange(values, size, size + end.size);
      end.weights = Arrays.copyOfRange(weights, size, size + end.size);
      end.weight = Arrays.stream(end.weights).sum();
      weight -= end.weight;
      return end;
    }
  }

  private final Comparator<Object> order;

  /** None is empty. */
  private final List<Block> blocks = new ArrayList<>(1);

  private int size;
  private long weight;
  private long bytes = 128;

  SortedValues(Comparator<Object> order) {
    this.order = order;
  }

  /** The number of distinct values. */
  int size() {
    return size;
  }

  long weight() {
    return weight;
  }

  @Override
  public long bytes() {
    return bytes;
  }

  /** Returns by how many bytes it has grown. */
  long add(Object value, long change) {
    long bytesBefore = bytes;
    if (blocks.isEmpty()) {
      blocks.add(new Block());
    }
    int place = blockOf(value);
    Block block = blocks.get(place);
    int at = Arrays.binarySearch(block.values, 0, block.size, value, order);
    if (at < 0) {
      at = -at - 1;
      block.insert(at, value);
      size++;
      bytes += KeyTable.bytesOf(value);
    }
    block.weights[at] += change;
    block.weight += change;
    weight += change;
    if (block.weights[at] == 0) {
      block.shift(at + 1, at);
      size--;
      bytes -= KeyTable.bytesOf(value);
    }
    if (block.size == 0) {
      blocks.remove(place);
    } else if (block.size == BLOCK_VALUES_MAX) {
      blocks.add(place + 1, block.splitOffEnd());
    }
    return bytes - bytesBefore;
  }

  Object first() {
    return blocks.getFirst().values[0];
  }

  long firstWeight() {
    return blocks.getFirst().weights[0];
  }

  Object last() {
    Block block = blocks.getLast();
    return block.values[block.size - 1];
  }

  /** Returns by how many bytes it has grown. */
  long removeLast() {
    Block block = blocks.getLast();
    return add(last(), -block.weights[block.size - 1]);
  }

  /** The value that has a copy at a place, which counts from 0 and is below {@link #weight}. */
  Object at(long place) {
    long left = place;
    for (Block block : blocks) {
      if (left >= block.weight) {
        left -= block.weight;
        continue;
      }
      int at = 0;
      while (left >= block.weights[at]) {
        left -= block.weights[at++];
      }
      return block.values[at];
    }
    throw new AssertionError("no value is at place " + place);
  }

  /** Gives the values in order, with their weights, for as long as they pass a test. */
  boolean allMatch(ObjectLongPredicate<Object> test) {
    return allMatch(false, test);
  }

  boolean allMatch(boolean descending, ObjectLongPredicate<Object> test) {
    for (Block block : descending ? blocks.reversed() : blocks) {
      for (int step = 0; step < block.size; step++) {
        int at = descending ? block.size - 1 - step : step;
        if (!test.apply(block.values[at], block.weights[at])) {
          return false;
        }
      }
    }
    return true;
  }

  /** The last block that does not start after a value, or else the first. */
  private int blockOf(Object value) {
    int low = 0;
    for (int high = blocks.size() - 1; low < high; ) {
      int middle = (low + high + 1) >>> 1;
      if (order.compare(blocks.get(middle).values[0], value) <= 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }
}
