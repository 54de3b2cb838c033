package dev.dunlin.dataflow;

/** State that can give far more rows than it takes, and so runs behind a {@link Fuse}. */
interface Multiplier extends Holder {
  /** The rows that its bounds grow with, those of an epoch that has not begun among them. */
  long rowCount();

  /** Begins the epoch, and says how many pairs it will try at most. */
  long pairsAhead();

  long pairsTried();
}
