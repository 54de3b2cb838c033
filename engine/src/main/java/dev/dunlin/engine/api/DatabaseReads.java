package dev.dunlin.engine.api;

import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Database.Answer;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The calls of a {@link Database} that read and subscribe. */
public interface DatabaseReads {
  /** The newest that this node has. On a guest it may be any number of epochs old. */
  Catalog catalog();

  /**
   * Completes once the {@link #catalog} holds every definition that any node has reported as done,
   * unless this node is cut off. A guest asks its host, and an owner need not ask.
   *
   * @param isForWrite whether to wait through an outage for as long as a write does
   */
  default CompletableFuture<?> catchUp(boolean isForWrite) {
    return CompletableFuture.completedFuture(null);
  }

  /** The catalog, once every shard's owner has shown that this node is not cut off. */
  CompletableFuture<Catalog> confirmCatalog();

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
   * neither from now. No version below {@code versionMin} is given as the snapshot. With both, the
   * snapshot is as of {@code after}, which must be the first version of one of a view's query
   * versions.
   */
  Subscription subscribe(Relation relation, OptionalLong after, boolean snapshot, long versionMin);

  /**
   * The epochs after one, up to another, of which the shards keep changes of a relation's origin or
   * of one of the {@link SinkTraces}. It fails if those are not all kept.
   */
  default CompletableFuture<Set<Long>> epochsWithChanges(
      RelationId origin, long after, long through) {
    return CompletableFuture.failedFuture(Violations.notKept());
  }

  /** Room on this node's disk for rows that have to wait. */
  Spool newSpool();

  /** Completes when this node next finishes a version. It asks for none. */
  default CompletableFuture<?> nextVersion() {
    return new CompletableFuture<>();
  }

  /** How versions have skipped, as far as this node knows. It is there in an outage too. */
  default Numbering knownNumbering() {
    return Numbering.PLAIN;
  }

  /**
   * This node's time of day, corrected by the other nodes' clocks, or 0. Throws if those leave it
   * in doubt.
   */
  default long nowMicros() {
    return 0;
  }

  /** The time by which rows expire, as far as this node knows it, or 0. */
  default long clockMicros() {
    return 0;
  }

  /** The time by which a table judges the age of a new row. Its horizon may put that ahead. */
  default long clockMicrosFor(Relation.Table table) {
    return clockMicros();
  }
}
