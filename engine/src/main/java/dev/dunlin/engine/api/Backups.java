package dev.dunlin.engine.api;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.plan.SavedCatalog;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * The steps of a backup and of a restore, as one node offers them. Any thread may call. The caller
 * drives them, and may repeat any step, on any node.
 *
 * <pre>
 * backup    checkpoint, on any node; hold, on every node; read, on any that holds the shard; release
 * restore   beginRestore; load each block, in any order; finishRestore; confirmRestore
 * </pre>
 */
public interface Backups {
  /** A hold ends by itself unless it is renewed within this time. */
  long HOLD_MILLIS = 60_000;

  /** Waits for a completed checkpoint that has every saved write, and no part of a large one. */
  CompletableFuture<Checkpoint> checkpoint();

  /**
   * Keeps this node's files of a checkpoint readable, and lists the shards that it has. Those that
   * have been merged for a later checkpoint are left out.
   */
  CompletableFuture<List<HeldShard>> hold(long backup, Scope scope);

  /**
   * Gives bytes of one of a {@link HeldShard}'s segments. Each replica merges by itself, so all of
   * a shard's segments must come from one node. {@code ShardExport} makes blocks of them.
   */
  CompletableFuture<Bytes> read(long backup, ShardId shard, int segment, long offset, int length);

  /**
   * Says whether the hold still stood. One that has ended is not made again, since the shards would
   * then have other segments than those that the caller has begun to read.
   */
  CompletableFuture<Boolean> renew(long backup);

  void release(long backup);

  /**
   * Fails unless the cluster is new, or holds an unconfirmed restore of this backup. If that has
   * finished, the answer says that nothing has changed.
   */
  CompletableFuture<Database.Defined> beginRestore(long backup, SavedCatalog catalog, long version);

  /** Saves a block. Loading one twice changes nothing. */
  CompletableFuture<Boolean> load(long backup, BackupBlock block);

  CompletableFuture<Database.Defined> finishRestore(
      long backup, SavedCatalog catalog, Instant takenAt);

  /** From now on, the same backup is refused like any other. */
  CompletableFuture<Database.Defined> confirmRestore(long backup);

  /** How many views are yet to be built again. */
  int viewsToBuild();

  /** What a backup saves. {@code catalog} is an encoded {@link SavedCatalog}. */
  record Checkpoint(long cluster, long epoch, long version, List<ShardId> shards, Bytes catalog) {
    public Scope scope() {
      SavedCatalog saved = SavedCatalog.read(new WireReader(catalog.array()));
      return new Scope(
          epoch,
          saved.storedTables().stream().map(RelationId::number).toList(),
          IntStream.rangeClosed(1, saved.connectors().lastId())
              .filter(saved.connectors()::isDropped)
              .boxed()
              .toList());
    }

    public void write(WireWriter out) {
      out.writeLong(cluster)
          .writeLong(epoch)
          .writeLong(version)
          .writeInts(shards.stream().map(ShardId::number).toList())
          .writeBytes(catalog.array());
    }

    public static Checkpoint read(WireReader in) {
      return new Checkpoint(
          in.readLong(),
          in.readLong(),
          in.readLong(),
          in.readInts().stream().map(ShardId::new).toList(),
          new Bytes(in.readBytes()));
    }
  }

  /** A checkpoint, the ids of the tables to save of it, and those of the sources to leave out. */
  record Scope(long epoch, List<Integer> tables, List<Integer> droppedSources) {
    public void write(WireWriter out) {
      out.writeLong(epoch).writeInts(tables).writeInts(droppedSources);
    }

    public static Scope read(WireReader in) {
      return new Scope(in.readLong(), in.readInts(), in.readInts());
    }
  }

  /**
   * What one replica has of a shard at the checkpoint: its segments, oldest first, without the
   * views' state.
   */
  record HeldShard(ShardId id, HashRange range, long cut, List<HeldSegment> segments) {
    public void write(WireWriter out) {
      out.writeInt(id.number()).writeLong(range.first()).writeLong(range.last()).writeLong(cut);
      out.writeList(segments, HeldSegment::write);
    }

    public static HeldShard read(WireReader in) {
      return new HeldShard(
          new ShardId(in.readInt()),
          new HashRange(in.readLong(), in.readLong()),
          in.readLong(),
          in.readList(HeldSegment::read));
    }
  }

  /** What it takes to open a segment's bytes. See {@link dev.dunlin.segment.Segment}. */
  record HeldSegment(long length, int directoryLength, boolean isMixed) {
    private void write(WireWriter out) {
      out.writeLong(length).writeInt(directoryLength).writeBoolean(isMixed);
    }

    private static HeldSegment read(WireReader in) {
      return new HeldSegment(in.readLong(), in.readInt(), in.readBoolean());
    }
  }
}
