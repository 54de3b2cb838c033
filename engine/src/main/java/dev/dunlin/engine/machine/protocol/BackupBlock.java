package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.Collections;
import java.util.List;

/**
 * Some rows of a backup. This is a stored format: see docs/internals/formats.md.
 *
 * @param owner the id of the table or source that they belong to, or else 0
 */
public record BackupBlock(Kind kind, int owner, int rowCount, Bytes encodedRows) {
  /**
   * What the rows are. Those that a shard keeps about its keys as a whole start with the first and
   * the last hash of that shard, since the restored cluster's ring may be cut in another way.
   */
  public enum Kind {
    /** A table's rows in their stored form. They may lack the last added columns. */
    ROWS,
    /** A key, its revision, and the time from which its retention counts. */
    TOMBSTONES,
    /** Range, producer, sequence, place and outcome. Place -1 has a name, and 0 all its rows. */
    WRITES,
    /** Range, what is limited (a producer's sequence, or a floor), its hash, and the limit. */
    FORGOTTEN_WRITES,
    /** Range, partition, and the place after the last record that the range has taken. */
    SOURCE_POSITIONS,
    /**
     * A key, and of its last record from a source the partition, timestamp, version, revision,
     * digest, whether it is tied, and the source's id. The owner is the table.
     */
    KEY_ORDER
  }

  public static final List<Type> WRITE_TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.TEXT, Type.BIGINT, Type.BIGINT, Type.UNKNOWN);
  public static final List<Type> FORGOTTEN_TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT);
  public static final List<Type> KEY_ORDER_TYPES = Collections.nCopies(7, Type.BIGINT);
  public static final List<Type> POSITION_TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.BIGINT);

  public static BackupBlock of(Kind kind, int owner, Batch rows) {
    return new BackupBlock(kind, owner, rows.size(), BatchCodec.encode(rows));
  }

  public Batch rows() {
    return BatchCodec.read(new WireReader(encodedRows.array()));
  }

  public void write(WireWriter out) {
    out.writeEnum(kind).writeInt(owner).writeInt(rowCount).writeBytes(encodedRows.array());
  }

  public static BackupBlock read(WireReader in) {
    return new BackupBlock(
        in.readEnum(Kind.class), in.readInt(), in.readInt(), new Bytes(in.readBytes()));
  }
}
