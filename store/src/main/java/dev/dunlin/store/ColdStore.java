package dev.dunlin.store;

import dev.dunlin.core.Batch;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** One container's weighted rows on disk. They are found by their keys' hashes. */
interface ColdStore {
  /** Starts a pass, which will bring about this many keys. */
  void beginPass(long keyCount);

  /** Takes rows whose positions are past all earlier ones of the pass. */
  void append(Batch rows);

  void endPass();

  /** Takes any rows, at any time. */
  void add(Batch rows);

  /** Takes out the rows of the keys that are {@code wanted}, which is asked only of likely ones. */
  @Nullable Batch take(long[] hashes, IntPredicate wanted);

  /** Where a step of work that starts at a position should end. */
  long reach(long from);

  /** The rows from one position up to another, without those that cancel. */
  @Nullable Batch read(long from, long to);

  /** Takes out those of them that come before an age. */
  @Nullable Batch takeBefore(long from, long to, Age end);

  /** Does a step of its upkeep, and says whether there was one. */
  boolean tidy();

  /** Whether reads suffer for want of upkeep. */
  boolean isUntidy();

  /** Rows that cancel may be among them. */
  long size();

  /** The memory that it holds. */
  long bytes();

  void close();
}
