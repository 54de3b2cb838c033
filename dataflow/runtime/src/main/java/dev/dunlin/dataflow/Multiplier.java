package dev.dunlin.dataflow;

/** State that can give far more rows than it takes, and so runs behind a {@link FanOutLimit}. */
interface Multiplier extends OperatorInstance {
  /** The rows that its bounds grow with, those of an epoch that has not begun among them. */
  long rowCount();

  /** The new rows of both sides of a join, before it has begun. */
  default long changeCount() {
    return 0;
  }

  /** Those of them that do not merely meet the other side's new rows. */
  default long streamedRowCount() {
    return 0;
  }

  /** More such rows, which it can count only during its work, and at some cost. */
  default long rowsFound() {
    return 0;
  }

  /** The pairs that it is known to try, before it has begun the epoch. */
  long pairsAhead();

  long pairsTried();
}
