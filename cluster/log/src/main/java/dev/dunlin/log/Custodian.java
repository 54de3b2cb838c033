package dev.dunlin.log;

import dev.dunlin.core.NodeId;

/**
 * The owner of a shard that is not active. It only reads, as far as {@link #readable} says.
 *
 * <p>In a narrow log its copy has every committed record and perhaps some more, so the reader must
 * know where to stop. In a wide log another replica may have led, and put other records in place of
 * this copy's last ones. So there it reads only what it knows to be committed, which is all unless
 * the shard stopped during such a takeover.
 */
final class Custodian implements Role {
  private final RecordIndex recordIndex;
  private final boolean isWide;

  Custodian(RecordIndex recordIndex, boolean isWide) {
    this.recordIndex = recordIndex;
    this.isWide = isWide;
  }

  @Override
  public boolean isLevel() {
    return false;
  }

  @Override
  public void receive(NodeId from, Note note) {
    throw new IllegalStateException("a note came for a shard that is not active");
  }

  long readable() {
    return isWide ? recordIndex.readable() : recordIndex.last();
  }
}
