package dev.dunlin.log;

import org.jspecify.annotations.Nullable;

/** A shard's log as its owner reads it. {@link InputLog} says what each call means. */
sealed interface Reading permits Leader, Custodian {
  long openEpoch();

  long lastInputEpoch();

  long trimmedThrough();

  /** The index of the last record that may be read. */
  long readable();

  void seek(long afterEpoch, int inputsSkipped);

  @Nullable Entry peek();

  void pop();
}
