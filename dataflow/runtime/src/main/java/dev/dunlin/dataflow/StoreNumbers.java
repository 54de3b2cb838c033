package dev.dunlin.dataflow;

/**
 * Each part of each operator's input is a <em>store</em>, whose number is the same on every node
 * and is never used twice.
 */
final class StoreNumbers {
  private static final int PART_BITS = 24;

  /** The part of a halted operator that holds the first epoch which it lacks. */
  static final int HALT_PART = (1 << PART_BITS) - 1;

  private StoreNumbers() {}

  static int operatorOf(long store) {
    return (int) (store >>> PART_BITS);
  }

  static int partOf(long store) {
    return (int) store & ((1 << PART_BITS) - 1);
  }

  /** Takes a number {@link #inTree}. */
  static boolean isOfOperator(long store) {
    return store >>> 56 == inTree(0, 0) >>> 56;
  }

  static boolean isHalt(long store) {
    return partOf(store) == HALT_PART;
  }

  /** The number of a store in the LSM tree, where the top byte tells operators' from the others. */
  static long inTree(int operator, int part) {
    return 3L << 56 | (long) operator << PART_BITS | part;
  }
}
