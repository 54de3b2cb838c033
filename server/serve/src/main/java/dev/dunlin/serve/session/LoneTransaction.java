package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.shard.Conflicts;
import dev.dunlin.plan.Mutation;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.Optional;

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
      boolean holds =
          (write.mutation() instanceof Mutation.Update
                  || write.mutation() instanceof Mutation.Delete)
              && attempt >= Writes.SEARCHES_BEFORE_HOLD
              && attempt % 2 == 1;
      try {
        return holds ? new HeldWrite(writes, write).save() : tryOnce();
      } catch (SqlException error) {
        if (attempt == Writes.SEARCHES_MAX - 1
            || !Conflicts.isConflict(error)
            || !error.state().equals(SqlState.OUTDATED_PLAN)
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

  private Database.Saved tryOnce() throws IOException {
    Session session = session();
    DeferredWrites deferred = session.deferred();
    Optional<WriteId> name = session.versions().nextWriteId();
    deferred.decide(false);
    try {
      Database.Saved saved = deferred.answer(write.table(), write.returning().isPresent(), run);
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
