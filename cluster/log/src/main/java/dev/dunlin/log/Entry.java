package dev.dunlin.log;

/** What a shard's cursor gives: an input, or the end of an epoch. */
public sealed interface Entry {
  long epoch();

  /** A payload, as it was appended under the roster {@code stamp}. Nobody changes its bytes. */
  @SuppressWarnings("ArrayRecordComponent") // Payloads are large, and are never compared.
  record Input(long epoch, byte[] payload, long stamp) implements Entry {
    public Input(long epoch, byte[] payload) {
      this(epoch, payload, Long.MAX_VALUE);
    }
  }

  /** No more inputs will land in this epoch. */
  record Close(long epoch) implements Entry {}
}
