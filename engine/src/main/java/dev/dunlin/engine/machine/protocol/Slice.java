package dev.dunlin.engine.machine.protocol;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import java.util.List;

/** A part of a table on one shard, whose rows expire if they are old enough. */
public sealed interface Slice {
  RelationId table();

  /** The rows, or the tombstones, whose keys hash onto an arc. */
  record OnArc(RelationId table, boolean isOfTombstones, Arc arc) implements Slice {

    void write(WireWriter out) {
      out.writeInt(table.number())
          .writeBoolean(isOfTombstones)
          .writeLong(arc.from())
          .writeLong(arc.to());
    }

    static OnArc read(WireReader in) {
      return new OnArc(
          RelationId.read(in), in.readBoolean(), new Arc(in.readLong(), in.readLong()));
    }
  }

  /** The oldest rows and tombstones, named by where they end. Only a log of format 4 has these. */
  record Oldest(RelationId table, Age rowsEnd, Age tombstonesEnd) implements Slice {
    static Oldest read(WireReader in) {
      return new Oldest(
          RelationId.read(in),
          new Age(in.readLong(), in.readLong()),
          new Age(in.readLong(), in.readLong()));
    }
  }

  /** A point in the order of rows by their time, and then by their key's hash. */
  record Age(long time, long hash) {
    /** Those rows that come before it. */
    public Batch before(Batch rows, List<Integer> key, int timeColumn) {
      long[] times = ((LongColumn) rows.column(timeColumn)).values();
      long[] hashes = Hashing.hash(rows.columns(key), rows.size());
      return rows.where(row -> times[row] < time || (times[row] == time && hashes[row] < hash));
    }
  }
}
