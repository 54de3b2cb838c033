package dev.dunlin.dataflow;

/** State that can give far more rows than it takes, and so runs behind a {@link Fuse}. */
interface Multiplier extends Holder {
  /** The rows that its bounds grow with, those of an epoch that has not begun among them. */
  long rowCount();

  /** More such rows, which it can count only during its work, and at some cost. */
  default long rowsFound() {
    return 0;
  }

  /** The pairs that it is known to try, before it has begun the epoch. */
  long pairsAhead();

  long pairsTried();
}
