package dev.dunlin.operators.window;

import dev.dunlin.core.ColumnBuilder;

/** What one call comes to over a run of rows. */
interface CallResult {
  /** Whether both give one result, and still will when the same rows join their open ends. */
  boolean agreesWith(CallResult ofSameCall);

  void give(ColumnBuilder out);
}
