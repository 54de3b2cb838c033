package dev.dunlin.engine.api;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.plan.SavedCatalog;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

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
   * have been merged for a later checkpoint are left out. A repeat renews the hold.
   */
  CompletableFuture<List<HeldShard>> hold(long backup, long epoch);

  /**
   * Every replica of a shard gives the same rows for a section and an arc. If they would take too
   * much memory, it fails with {@code 54000}: ask for each half of the arc.
   */
  CompletableFuture<List<BackupBlock>> read(long backup, ShardId shard, long section, Arc arc);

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

  /** One replica's list of what a shard has at the checkpoint. */
  record HeldShard(ShardId id, List<Section> sections) {
    public void write(WireWriter out) {
      out.writeInt(id.number()).writeList(sections, Section::write);
    }

    public static HeldShard read(WireReader in) {
      return new HeldShard(new ShardId(in.readInt()), in.readList(Section::read));
    }
  }

  /**
   * A part of a shard's state. It may belong to a table or source that is gone.
   *
   * @param id means something only to {@link Backups#read}
   * @param owner see {@link BackupBlock#owner}
   * @param arcCount into how many equal arcs to cut it, so that each takes little memory
   */
  record Section(long id, BackupBlock.Kind kind, int owner, int arcCount) {
    public Arc arc(int index) {
      return new Arc(Arc.TURN * index / arcCount, Arc.TURN * (index + 1) / arcCount);
    }

    /** Those of some sections that belong in a backup with this catalog. */
    public static List<Section> wanted(List<Section> all, SavedCatalog catalog) {
      Set<RelationId> tables = Set.copyOf(catalog.storedTables());
      return all.stream()
          .filter(section ->
              switch (section.kind) {
                case ROWS, TOMBSTONES, KEY_ORDER -> tables.contains(new RelationId(section.owner));
                case SOURCE_POSITIONS -> !catalog.connectors().isDropped(section.owner);
                case WRITES, FORGOTTEN_WRITES -> true;
              })
          .toList();
    }

    private void write(WireWriter out) {
      out.writeLong(id).writeEnum(kind).writeInt(owner).writeInt(arcCount);
    }

    private static Section read(WireReader in) {
      return new Section(
          in.readLong(), in.readEnum(BackupBlock.Kind.class), in.readInt(), in.readInt());
    }
  }
}
