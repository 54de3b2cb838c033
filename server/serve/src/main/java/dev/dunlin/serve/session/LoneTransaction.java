package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Runs a lone write as a transaction of its own, and commits it at once. Its client has had no
 * answer yet, so after a conflict it starts over. A commit may never win a busy row, so every other
 * later try is a {@link HeldWrite}.
 */
record LoneTransaction(Writes writes, Statement.Write write, NamedTransaction.Write run) {
  Database.Saved save() throws IOException {
    Session session = session();
    Optional<WriteId> name = session.versions().nextWriteId();
    for (int attempt = 0; ; attempt++) {
      boolean holds = canHold() && attempt >= Writes.SEARCHES_BEFORE_HOLD && attempt % 2 == 1;
      try {
        return holds ? new HeldWrite(writes, write).save() : tryOnce();
      } catch (SqlException error) {
        if (attempt == Writes.SEARCHES_MAX - 1
            || !isConflict(error)
            || session.deferred().repeatsLoneWrite()) {
          throw error;
        }
      }
      session.versions().restoreWriteId(name);
      Catalogs.awaitChange(session, attempt);
    }
  }

  private Session session() {
    return writes.session();
  }

  private boolean canHold() {
    return write.mutation() instanceof Mutation.Update
        || write.mutation() instanceof Mutation.Delete;
  }

  private static boolean isConflict(SqlException error) {
    return Conflicts.isConflict(error) && error.state().equals(SqlState.OUTDATED_PLAN);
  }

  /**
   * An earlier try has registered the name, so no commit can have it. If that try was held and cut
   * off, only another held one can save the write. If it was saved, the list may fail on the rows
   * that it has left, and the shards then give its answer to a try with a guard.
   */
  private Database.Saved repeatAlone() throws IOException {
    Versions versions = session().versions();
    Optional<WriteId> name = versions.nextWriteId();
    for (int attempt = 0; attempt < Writes.SEARCHES_MAX; attempt++) {
      try {
        return new HeldWrite(writes, write).save();
      } catch (SqlException error) {
        if (!isConflict(error)) {
          boolean isSent = versions.nextWriteId().isEmpty();
          if (isSent || Stream.of("40", "53", "57").anyMatch(error.state()::startsWith)) {
            throw error;
          }
          return run.run();
        }
      }
      versions.restoreWriteId(name);
      Catalogs.awaitChange(session(), attempt);
    }
    throw Violations.unknownOutcome("its rows kept changing, and this try was not saved");
  }

  private Database.Saved tryOnce() throws IOException {
    Session session = session();
    DeferredWrites deferred = session.deferred();
    Optional<WriteId> name = session.versions().nextWriteId();
    deferred.decide(false);
    try {
      Database.Saved saved =
          deferred.answer(
              write.table(),
              write.returning().isPresent(),
              () -> deferred.repeatsLoneWrite() && canHold() ? repeatAlone() : run.run());
      if (deferred.repeatsLoneWrite()) {
        return saved;
      }
      check(saved.returned());
      return saved.atLeastAt(session.versions().versionOf(deferred::commit));
    } catch (SqlException error) {
      deferred.discard();
      if (!deferred.repeatsLoneWrite()) {
        // Only a commit uses the name up, and the statement may be run again.
        session.versions().restoreWriteId(name);
      }
      throw error;
    } finally {
      deferred.decide(true);
    }
  }

  private void check(Batch returned) {
    if (!returned.isEmpty()) {
      var _ =
          SessionMeter.running(
              session(), () -> ReturningGuard.evaluate(ReturningGuard.computed(write), returned));
    }
  }
}
