package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database.Commit;
import dev.dunlin.engine.api.Database.Receipt;
import dev.dunlin.engine.api.Database.Saved;
import dev.dunlin.engine.api.Database.Staging;
import dev.dunlin.engine.api.Database.Write;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The calls of a {@link Database} that write rows. */
public interface DatabaseWrites {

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
  CompletableFuture<Staging> stage(
      List<Relation.Table> tables, Optional<WriteId> id, Caller caller);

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

  /**
   * A key whose last records from a source are in two partitions and have one timestamp. The row
   * has the key's columns, one of the partitions and that timestamp.
   */
  CompletableFuture<Optional<Batch>> sourceTie(int source, RelationId table);

  /**
   * The partitions and places of a source's records that have lost to newer ones of other
   * partitions, from some partitions' places on. They are kept until the source has passed them.
   */
  CompletableFuture<List<Batch>> sourceLosers(
      int source, RelationId table, Map<Long, Long> firstPlaces);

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

  /** The same for a write that did not search, and went only to the shards of these keys. */
  CompletableFuture<Saved> recallListed(WriteId id, Relation.Table table, LongColumn keyHashes);

  default StagedNames stagedNames() {
    return new StagedNames(0);
  }
}
