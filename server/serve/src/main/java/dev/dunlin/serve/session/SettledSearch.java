package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SealPause;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.User;
import dev.dunlin.rows.transaction.KeyProbe;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * Keeps a write's search from seeing part of a large write, whose rows are committed and still on
 * their way to their tables. The rest would land after this write, even if one session sent both.
 * Plain reads wait for that too, but not for a write that shows in parts.
 */
record SettledSearch(Session session, Query query) {
  /** After so many reads it asks for a {@link SealPause}, since later writes could starve it. */
  private static final int READS_BEFORE_PAUSE = 2;

  /** A read has chosen its version by then, however long it runs. */
  private static final Executor AFTER_CHOICE =
      CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

  interface Read {
    Database.Answer run() throws IOException;
  }

  interface LookUp {
    Database.Answer run(boolean mustBeFresh) throws IOException;
  }

  /** Returns once all that the query wants of a committed stage is in its table. */
  private interface Wait {
    void on(List<StagingTable> committed) throws IOException;
  }

  /** For a query of some keys, which need not wait for the other rows of a large write. */
  Batch lookUp(Relation.Table table, Batch keys, LookUp read) throws IOException {
    return settled(
            _ -> {
              var _ =
                  session
                      .waiter()
                      .await(KeyProbe.of(session.database(), table, keys, Optional.empty()));
            },
            read)
        .rows();
  }

  Database.Answer run(Read read) throws IOException {
    return settled(
        committed -> {
          for (StagingTable stagingTable : committed) {
            await(stagingTable);
          }
        },
        _ -> read.run());
  }

  /** The catalog of the read's own version tells which writes that version may have in part. */
  private Database.Answer settled(Wait wait, LookUp read) throws IOException {
    if (!Reads.asksShards(query)) {
      return read.run(false);
    }
    Database database = session.database();
    for (int reads = 0; reads < Writes.SEARCHES_MAX; reads++) {
      Optional<StagedName> pause =
          reads < READS_BEFORE_PAUSE
              ? Optional.empty()
              : Optional.of(database.stagedNames().take());
      Runnable endPause = () -> pause.ifPresent(database.stagedNames()::release);
      try {
        if (pause.isPresent()) {
          begin(pause.get());
        }
        List<StagingTable> awaited = committedIn(database.catalog());
        if (!awaited.isEmpty()) {
          wait.on(awaited);
        }
        pause.ifPresent(_ -> AFTER_CHOICE.execute(endPause));
        Database.Answer answer = read.run(reads > 0 || !awaited.isEmpty());
        if (answer.catalog().map(this::committedIn).map(awaited::containsAll).orElse(true)) {
          return answer;
        }
        answer.more().ifPresent(Spool::close);
      } finally {
        endPause.run();
      }
    }
    throw unsettled("large writes keep changing a table that this one reads", "Send it again.");
  }

  private void begin(StagedName pause) throws IOException {
    Database database = session.database();
    Definition create =
        new Definition.Create(SealPause.tableFor(pause, inputs(database.catalog())), false);
    // The search can do without, and meets any outage itself.
    var _ =
        session.waiter().await(database.define(create, User.ADMIN.id()).handle((_, _) -> pause));
  }

  private void await(StagingTable stagingTable) throws IOException {
    try {
      var _ = session.waiter().await(session.database().awaitStaged(stagingTable.id()));
    } catch (SqlException error) {
      if (!error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        throw error;
      }
      throw unsettled(
          "an earlier large write has yet to reach a table that this one reads",
          "That write needs the cluster to be available, and to have room.");
    }
  }

  private SqlException unsettled(String why, String remedy) {
    // A named transaction has asked for its earlier tries by now, but a lone write has not.
    return session.versions().nextWriteId().isPresent() && !session.deferred().isDeferring()
        ? Violations.unknownOutcome(why)
            .withDetail(remedy + " It may be an earlier try under this name.")
        : new SqlException(SqlState.UNAVAILABLE, why).withDetail("Nothing was saved. " + remedy);
  }

  private List<StagingTable> committedIn(Catalog catalog) {
    List<StagingTable> all =
        StagingTable.allIn(catalog).stream().filter(StagingTable::isCommitted).toList();
    Set<RelationId> read = all.isEmpty() ? Set.of() : inputs(catalog);
    return all.stream().filter(stagingTable -> read.contains(stagingTable.target())).toList();
  }

  /** What the query reads, by itself or through views. */
  private Set<RelationId> inputs(Catalog catalog) {
    Set<RelationId> read = new HashSet<>();
    Rels.relations(query.rows()).forEach(id -> catalog.addWithInputs(id, read));
    return read;
  }
}
