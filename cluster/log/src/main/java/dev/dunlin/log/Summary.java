package dev.dunlin.log;

import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Optional;

/**
 * What one node has of a shard, as it reports it and as it writes it in a manifest.
 *
 * @param lineage its records. Nobody changes it
 * @param committed the last record that it knows was committed, even if it no longer has it
 * @param joined the last roster whose opening record it took as a member of the group, or 0
 * @param beganEmpty whether it was a holder when it started on an empty disk, and has not joined
 *     since
 * @param damage how it may have lost records, unless it has joined a roster since
 */
record Summary(
    Lineage lineage, Mark committed, long joined, boolean beganEmpty, Optional<String> damage) {
  static Summary read(WireReader in) {
    return new Summary(
        Lineage.read(in),
        Mark.read(in),
        in.readLong(),
        in.readBoolean(),
        in.readBoolean() ? Optional.of(in.readString()) : Optional.empty());
  }

  void write(WireWriter out) {
    committed
        .write(lineage.write(out))
        .writeLong(joined)
        .writeBoolean(beganEmpty)
        .writeBoolean(damage.isPresent());
    damage.ifPresent(out::writeString);
  }
}
