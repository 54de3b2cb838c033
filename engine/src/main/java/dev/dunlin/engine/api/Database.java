package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.access.User;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The cluster, as one node offers it. Any thread may call, and no call blocks. A future fails with
 * a {@link SqlException}. It may complete on an engine thread, so what is chained to it must be
 * brief.
 */
public interface Database {
  /** Holds every definition that any node has reported as done, unless this node is cut off. */
  Catalog catalog();

  /** The catalog, once every shard's owner has shown that this node is not cut off. */
  CompletableFuture<Catalog> confirmCatalog();

  /**
   * Completes once the definition governs on every node, and a new view is live. Fails unless the
   * user whose id is {@code author} may make it.
   */
  CompletableFuture<Defined> define(Definition definition, long author);

  /** The same, for a client that connected in that tenure. It is refused if that has ended. */
  default CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return define(definition, author);
  }

  /** The same, by the administrator. */
  default CompletableFuture<Defined> define(Definition definition) {
    return define(definition, User.ADMIN.id());
  }

  /** The same, such that its outcome can be found after this node has failed. */
  CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket);

  /**
   * Says whether the definition with this ticket was made, and waits for one that builds. If it was
   * not, it never will be. The version may be later than its first.
   */
  CompletableFuture<Optional<Defined>> settle(Ticket ticket);

  /**
   * Asks that what {@link #define} began be given up. Its future then fails as canceled, unless the
   * definition has taken effect first.
   */
  void cancel(CompletableFuture<Defined> definition);

  /** The views that are building or suspended, as far as this node knows. */
  List<ViewState> viewStates();

  /** The keys that have lately made the most rows on each route, by every shard's samples. */
  CompletableFuture<List<HotKey>> hotKeys();

  /**
   * How many rows of each live view are in error. It answers within about a second, with the last
   * count of a view that takes longer, and without one that has never been counted.
   */
  default CompletableFuture<Map<RelationId, Long>> errorCounts() {
    return CompletableFuture.completedFuture(Map.of());
  }

  /** Throws if a write would now be refused for overload, so that it need not be decoded first. */
  void checkRoomForWrite();

  /** Completes once all of the write is saved. */
  CompletableFuture<Saved> write(Write write);

  /** The same, unless the caller's tenure has ended, or it leaves before the write can be sent. */
  default CompletableFuture<Saved> write(Write write, Caller caller) {
    return write(write);
  }

  /**
   * Saves all of some writes in one version, or none of them, whatever fails meanwhile. The answer
   * has only their version and their count.
   */
  CompletableFuture<Saved> commit(Commit commit, Caller caller);

  /**
   * Begins a try of the transaction with this name, after which no earlier try can be committed.
   * Gives what has been saved under the name, if anything has. With a token that was used before it
   * only asks, and fails with {@code 40003} if a later try is under way.
   */
  CompletableFuture<Optional<Receipt>> claim(WriteId name, long token);

  /**
   * Begins a write to these tables that is too large for one epoch. Each part is then sent {@link
   * Write#into} the staging, and one {@link Commit} saves them all. Call {@link #unstage} in the
   * end.
   *
   * @param id that of all its parts, if they have one
   */
  CompletableFuture<Staging> stage(List<RelationId> tables, Optional<WriteId> id, Caller caller);

  /**
   * The same for a delete of all the rows that match a condition, which takes no disk for their
   * keys. Its parts must still bring every such key, from searches that begin afterwards. It leaves
   * the rows that come to match after its start. Shards compute the condition with no meter, so it
   * must be cheap on any row. It gives a conflict while a large write's rows move to the table.
   */
  CompletableFuture<Staging> stageDelete(
      RelationId table, Expr condition, Optional<WriteId> id, Caller caller);

  /** Gives up what has been staged, unless it is committed. It never fails. */
  CompletableFuture<Void> unstage(Staging staging);

  /**
   * Waits until all rows of a committed {@link Staging#id staging} show in their tables, and gives
   * the version for that. They get there whether anybody waits or not.
   */
  CompletableFuture<Long> awaitStaged(RelationId staging);

  /**
   * The tombstones of some distinct keys, which have only the key's columns. Each is a row of the
   * table with weight -1, its key and its revision. They are no older than any read of this node.
   */
  CompletableFuture<List<Batch>> tombstones(RelationId table, Batch keys);

  /**
   * The place after the last that any shard has taken of a source's partition. Both are as {@link
   * Mutation.Sourced} has them.
   */
  CompletableFuture<Long> nextSourcePlace(int source, long partition);

  Backups backups();

  /** The heap that this node has, which sets the size of a {@link Commit}. */
  Memory memory();

  /** Whom {@link #write(Write)} writes for. */
  default Caller caller() {
    return Caller.staying(tenure());
  }

  /** This node's present tenure. */
  default Tenure tenure() {
    return Tenure.FIRST;
  }

  /**
   * Logs what a write's name stands for, unless that has been said before, and gives the first
   * description. It is remembered for as long as a write is.
   */
  CompletableFuture<Bytes> register(WriteId id, Bytes description);

  /**
   * Gives the answer of a write that was sent under this name as a search of the whole ring, and
   * saves nothing. What has not been saved of that write never will be, and is told as an error.
   */
  default CompletableFuture<Saved> recall(WriteId id, Relation.Table table) {
    return recall(id, table, new LongColumn(new long[0]));
  }

  /** The same, with its rows in their first order, given the hashes of that write's keys. */
  CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn keyHashes);

  /**
   * Reads one version, no lower than {@code versionMin}. Unless {@code latest}, it sees every write
   * that was saved before. Only if {@code latest} can it read a suspended view, at the last version
   * of that, however low.
   */
  CompletableFuture<Answer> read(Query query, long versionMin, boolean latest);

  /** The same, but rows that are in no order may come with a spool, and then have no limit. */
  default CompletableFuture<Answer> readAnySize(Query query, long versionMin, boolean latest) {
    return read(query, versionMin, latest);
  }

  /**
   * A fresh read of any size, for a query that scans a table once, and makes each of its rows from
   * one key of that. Unless it is stale, its answer has {@link Answer#pages} in place of rows.
   */
  CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin);

  /**
   * Follows a table or view: from a snapshot, from the changes {@code after} a version, or with
   * neither from now. No version below {@code versionMin} is given as the snapshot.
   */
  Subscription subscribe(Relation relation, OptionalLong after, boolean snapshot, long versionMin);

  /** Room on this node's disk for rows that have to wait. */
  Spool newSpool();

  /** A view's operators and routes, as lines of text. */
  List<String> explain(RelationId view);

  NodeStatus status();

  /** Whom recent versions waited for. It is there in an outage too. */
  VersionWaits versionWaits();

  /** How versions have skipped, as far as this node knows. It is there in an outage too. */
  default Numbering knownNumbering() {
    return Numbering.PLAIN;
  }

  /** Replaces the numbers that this node gives to any that asks for {@link #notes}. */
  void post(LongColumn note);

  /** What each node that owns a shard has last posted. */
  CompletableFuture<Map<NodeId, LongColumn>> notes();

  CompletableFuture<Workings> workings();

  default StagedNames stagedNames() {
    return new StagedNames(0);
  }

  default LocalSessions localSessions() {
    return new LocalSessions();
  }

  /** What {@link LocalSessions#answer} gives on each node that owns a shard. */
  default CompletableFuture<Map<NodeId, List<Activity>>> sessions(OptionalLong toCancel) {
    return CompletableFuture.completedFuture(Map.of());
  }

  /** The time by which rows expire, as far as this node knows it, or 0. */
  default long clockMicros() {
    return 0;
  }

  /**
   * Asks that a member's shards be moved away, and that it then leave. The roster shows how far
   * that is.
   */
  void drain(NodeId node);

  /**
   * Asks that a member which is down be given up for good. The request lapses after a few seconds.
   *
   * @param force even if it may have the only copy of saved inputs
   */
  void remove(NodeId node, boolean force);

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
   * Writes to be saved together. They have no ids unless on trial, and no two of them share a key.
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
   */
  record Naming(WriteId name, OptionalLong token, Bytes description) {}

  /**
   * {@code version} is that of the commit, or 0 if the name was only {@linkplain #register
   * registered}.
   */
  record Receipt(long version, Bytes description) {}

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
