package dev.dunlin.sim;

import dev.dunlin.core.Bytes;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.shard.ShardExport;
import dev.dunlin.segment.ByteSource;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Copies a held shard's segments as a backup does, and makes blocks of them as a restore does. */
final class HeldRows {
  /** Short and odd, so that reads start and end anywhere in a run. */
  private static final int READ_BYTES = 997;

  private HeldRows() {}

  static List<BackupBlock> of(
      Backups replica,
      long backup,
      Backups.HeldShard shard,
      Function<CompletableFuture<Bytes>, Bytes> await) {
    List<ByteSource> copies = new ArrayList<>();
    for (Backups.HeldSegment segment : shard.segments()) {
      ByteArrayOutputStream copy = new ByteArrayOutputStream();
      while (copy.size() < segment.length()) {
        int length = (int) Math.min(READ_BYTES, segment.length() - copy.size());
        copy.writeBytes(
            await
                .apply(replica.read(backup, shard.id(), copies.size(), copy.size(), length))
                .array());
      }
      copies.add(ByteSource.of(copy.toByteArray()));
    }
    List<BackupBlock> blocks = new ArrayList<>();
    new ShardExport(shard, copies).forEachBlock(blocks::add);
    return blocks;
  }
}
