package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The cluster, as one node offers it. Any thread may call, and no call blocks. A future fails with
 * a {@link SqlException}. It may complete on an engine thread, so what is chained to it must be
 * brief.
 */
public interface Database extends DatabaseWrites, DatabaseReads, DatabaseAdmin {

  /** {@code changed} is false if IF EXISTS or IF NOT EXISTS made it do nothing. */
  record Defined(long version, boolean changed) {}

  /**
   * A write. Without an id, the node names it. With {@code returning}, the answer has the rows that
   * were written, or for a delete the rows that were removed.
   *
   * @param searched where its keys were looked for, if a repeat could find others. Each shard there
   *     logs it, even with no rows, and so knows a repeat
   * @param inOneEpoch whether all its rows are to be saved or none. They then have one position. If
   *     they are over {@link Memory#wholeWriteBytesMax}, some show in earlier versions
   * @param staging the larger write of which it is a part, so that it saves nothing by itself. With
   *     {@code inOneEpoch}, the staging holds its keys, and takes its rows only if they are too
   *     many
   * @param unreturned the columns that nobody reads in the returned rows. They may be NULL there
   */
  record Write(
      Optional<WriteId> id,
      Relation.Table table,
      Mutation mutation,
      boolean returning,
      Optional<Stretch> searched,
      boolean inOneEpoch,
      Optional<Staging> staging,
      List<Integer> unreturned) {
    public Write(Optional<WriteId> id, Relation.Table table, Mutation mutation, boolean returning) {
      this(id, table, mutation, returning, Optional.empty(), false);
    }

    public Write(
        Optional<WriteId> id,
        Relation.Table table,
        Mutation mutation,
        boolean returning,
        Optional<Stretch> searched,
        boolean inOneEpoch) {
      this(id, table, mutation, returning, searched, inOneEpoch, Optional.empty(), List.of());
    }

    /** No two parts share a key. If they have an id, they share no shard either. */
    public Write into(Staging whole) {
      return new Write(
          id, table, mutation, returning, searched, false, Optional.of(whole), unreturned);
    }

    /** It is saved by itself, and passes the hold that a trial of this staging has on its keys. */
    public Write heldBy(Staging holder) {
      return new Write(
          id, table, mutation, returning, searched, true, Optional.of(holder), unreturned);
    }

    public Write inPieces() {
      return new Write(id, table, mutation, returning, searched, false, staging, unreturned);
    }

    public Write with(Relation.Table form, Mutation other) {
      return new Write(id, form, other, returning, searched, inOneEpoch, staging, unreturned);
    }

    public Write notReturning(List<Integer> columns) {
      return new Write(id, table, mutation, returning, searched, inOneEpoch, staging, columns);
    }

    public boolean hasNothingToLog() {
      return mutation.rows().isEmpty() && searched.isEmpty();
    }
  }

  /**
   * Writes to be saved together. They have no ids unless on trial, and no two of them share a key,
   * unless they are sources' and leave it the same row.
   *
   * @param isTrial whether they are only to be tried
   * @param staging what is to be saved in place of any writes. With a trial of one write, it only
   *     holds the keys of that
   */
  record Commit(
      List<Write> writes,
      Optional<Naming> naming,
      Optional<TableChanges> tables,
      boolean isTrial,
      Optional<Staging> staging) {
    public Commit(List<Write> writes, Optional<Naming> naming, boolean isTrial) {
      this(writes, naming, Optional.empty(), isTrial, Optional.empty());
    }

    public static Commit of(
        Staging staging, Optional<Naming> naming, Optional<TableChanges> tables) {
      return new Commit(List.of(), naming, tables, false, Optional.of(staging));
    }
  }

  /** The stages of one large write. Its rows hold their keys against other writes. */
  record Staging(List<StagingTable> stagingTables, Optional<WriteId> name) {
    public RelationId id() {
      return stagingTables.getFirst().id();
    }

    public RelationId stageOf(RelationId table) {
      return stagingTables.stream()
          .filter(stagingTable -> stagingTable.target().equals(table))
          .findAny()
          .orElseThrow()
          .id();
    }
  }

  /** A definition that is made if a commit's rows are saved, and without which none is. */
  record TableChanges(Definition.Batch change, long author) {}

  /**
   * What a commit registers as it is saved. It fails with {@code 40003} if the name has a
   * description.
   *
   * @param token that of the {@link #claim} which must still be the name's latest, if any
   * @param description encoded {@link ReceiptParts}
   */
  record Naming(WriteId name, OptionalLong token, Bytes description) {}

  /**
   * {@code version} is that of the commit, or 0 if the name was only {@linkplain #register
   * registered}. {@code rows} are those of {@link ReceiptParts}, less those of dropped tables.
   */
  record Receipt(long version, Bytes description, Map<RelationId, Bytes> rows) {
    public Receipt(long version, Bytes description) {
      this(version, description, Map.of());
    }
  }

  /** The part of the ring from one hash through another, made of whole shards. */
  record Stretch(long first, long last) {
    public static final Stretch WHOLE = new Stretch(Long.MIN_VALUE, Long.MAX_VALUE);

    public boolean holds(long hash) {
      return first <= hash && hash <= last;
    }
  }

  /**
   * A saved write. One that was sent before gets the same answer again.
   *
   * @param version the first version that holds all of it
   * @param rowCount the rows that it inserted, changed or deleted, or found already as it wanted
   *     them
   * @param positions the position of each of the mutation's rows
   */
  record Saved(long version, long rowCount, LongColumn positions, Batch returned) {
    /** Whether it is a part that waits for its {@link Staging}'s commit. A repeat may not. */
    public boolean isStaged() {
      return version == 0;
    }

    public Saved asStaged() {
      return new Saved(0, rowCount, positions, returned);
    }

    /** The same, if all its rows count only from a later version. */
    public Saved atLeastAt(long later) {
      long[] all = new long[positions.size()];
      Arrays.fill(all, Math.max(version, later));
      return new Saved(Math.max(version, later), rowCount, new LongColumn(all), returned);
    }
  }

  /**
   * A result, in order, with each row of weight 1 and no cell an error.
   *
   * @param stale whether the cluster could not reach, in time, a version with every saved write
   * @param more further rows. The caller must close it
   * @param catalog as its version has left it, if shards were asked
   * @param pages they last until {@code more} is closed, which is then not to be read
   */
  record Answer(
      long version,
      boolean stale,
      Batch rows,
      Optional<Spool> more,
      Optional<Catalog> catalog,
      Optional<Pages> pages) {
    public Answer(long version, boolean stale, Batch rows) {
      this(version, stale, rows, Optional.empty(), Optional.empty(), Optional.empty());
    }
  }
}
