package dev.dunlin.log;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import org.jspecify.annotations.Nullable;

/**
 * The owner of a shard that is not active, whose copy is {@linkplain
 * dev.dunlin.overlay.Shard#isWholeOnOwner whole}. It only reads. The copy has every committed
 * record and perhaps some more, so the reader must know where to stop.
 */
final class Custodian implements Role, Reading {
  private final int shard;
  private final Storage storage;
  private final RecordIndex recordIndex;
  private @Nullable Cursor cursor;

  Custodian(int shard, Storage storage) {
    this.shard = shard;
    this.storage = storage;
    recordIndex = storage.recordIndex(shard);
  }

  @Override
  public boolean isLevel() {
    return false;
  }

  @Override
  public void receive(NodeId from, Note note) {
    throw new IllegalStateException("a note came for a shard that is not active");
  }

  @Override
  public long openEpoch() {
    return recordIndex.openEpoch();
  }

  @Override
  public long lastInputEpoch() {
    return recordIndex.lastInputEpoch();
  }

  @Override
  public long trimmedThrough() {
    return recordIndex.base().epoch();
  }

  @Override
  public long readable() {
    return recordIndex.last();
  }

  @Override
  public void seek(long afterEpoch, int inputsSkipped) {
    cursor = new Cursor(storage, shard, afterEpoch, inputsSkipped, recordIndex.last(), true);
  }

  @Override
  public @Nullable Entry peek() {
    return requireNonNull(cursor).peek(recordIndex.last());
  }

  @Override
  public void pop() {
    requireNonNull(cursor).pop(recordIndex.last());
  }
}
