package dev.dunlin.backup;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.shard.ShardExport;
import dev.dunlin.segment.ByteSource;
import dev.dunlin.segment.DamagedSegmentError;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Work on the files of one shard. The command does it, or sends it to a node: see {@link Mover}.
 */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
sealed interface Job {
  /** The calls that a job makes of the cluster. */
  interface Cluster {
    byte[] read(ShardId shard, int segment, long offset, int length) throws InterruptedException;

    /** Tries again through a failover. Any thread may call. */
    void load(BackupBlock block) throws InterruptedException;
  }

  /**
   * What a job has saved, and a count of the bytes that it has sent or the rows that it has loaded.
   */
  record Result(List<BackupManifest.Entry> files, long count) {}

  Result run(BackupFiles files, Cluster cluster) throws InterruptedException;

  /**
   * Saves one segment.
   *
   * @param backup its number in the place
   * @param earlier the files that the backup before has of the shard
   */
  record Save(int backup, int shard, int segment, long length, List<BackupManifest.Entry> earlier)
      implements Job {
    /** A file is held in memory, and is one request to S3. */
    private static final int FILE_BYTES = 4 << 20;

    @Override
    public Result run(BackupFiles files, Cluster cluster) throws InterruptedException {
      Map<String, BackupManifest.Entry> byChecksum = new HashMap<>();
      earlier.forEach(file -> byChecksum.put(file.sha256(), file));
      List<BackupManifest.Entry> saved = new ArrayList<>();
      AtomicLong sentBytes = new AtomicLong();
      for (long offset = 0; offset < length; offset += FILE_BYTES) {
        int count = (int) Math.min(FILE_BYTES, length - offset);
        byte[] bytes = cluster.read(new ShardId(shard), segment, offset, count);
        saved.add(files.save(backup, bytes, byChecksum, sentBytes));
      }
      return new Result(saved, sentBytes.get());
    }
  }

  /** Holds files against their checksums. */
  record Check(List<BackupManifest.Entry> entries) implements Job {
    @Override
    public Result run(BackupFiles files, Cluster cluster) {
      entries.forEach(files::check);
      return new Result(List.of(), 0);
    }
  }

  /** Loads the blocks of one file of format 1. */
  record LoadBlocks(BackupManifest.Entry file) implements Job {
    @Override
    public Result run(BackupFiles files, Cluster cluster) throws InterruptedException {
      return Loads.run(Format1.blocksOf(file, files)::forEach, cluster);
    }
  }

  /** Adds up a shard's segments, and loads their rows. */
  record LoadShard(BackupManifest.SavedShard shard) implements Job {
    @Override
    public Result run(BackupFiles files, Cluster cluster) throws InterruptedException {
      List<ByteSource> bytes = shard.segments().stream().map(new SavedBytes(files)::of).toList();
      try {
        return Loads.run(new ShardExport(shard.asHeld(), bytes)::forEachBlock, cluster);
      } catch (DamagedSegmentError _) {
        throw new BackupException(
            "a file of shard %d at %s has changed since it was checked"
                .formatted(shard.id(), files.place));
      }
    }
  }
}
