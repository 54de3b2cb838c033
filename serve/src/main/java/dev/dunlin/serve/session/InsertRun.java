package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Single-row INSERTs that a client sent without waiting, held so that they are saved as one write.
 * Their answers are written at once but not flushed, and are taken back if the write fails. Rows of
 * one write may land in any order across keys, so a session must ask for this.
 */
final class InsertRun {
  /** {@code mark} is where its answer starts. */
  private record Held(Statement.Write write, int mark) {}

  private final Session session;
  private final Writes writes;
  private final List<Held> held = new ArrayList<>();

  InsertRun(Session session, Writes writes) {
    this.session = session;
    this.writes = writes;
  }

  /** Holds the statement and gives its answer, or saves what is held so that it can run itself. */
  Optional<Result> hold(Statement statement) {
    if (!(statement instanceof Statement.Write write && canHold(write))) {
      save();
      return Optional.empty();
    }
    if (!held.isEmpty() && !alike(held.getFirst().write(), write)) {
      save();
    }
    held.add(new Held(write, session.backend().mark()));
    return Optional.of(Result.done(Writes.tag(write.verb(), 1)));
  }

  /** Must come before a flush, and before anything that an earlier error should have skipped. */
  void save() {
    if (held.isEmpty()) {
      return;
    }
    List<Held> run = List.copyOf(held);
    held.clear();
    Batch rows = Batch.concat(run.stream().map(one -> one.write().mutation().rows()).toList());
    Held first = run.getFirst();
    try {
      writes.save(first.write().table(), first.write().mutation().withRows(rows), false);
    } catch (SqlException error) {
      if (error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
        session.backend().rewind(first.mark());
        throw error.withContext("this INSERT and the " + (run.size() - 1) + " after it");
      }
      // Nothing was saved, so one by one they meet just the fate that they would have had.
      run.forEach(this::saveAlone);
    }
  }

  private void saveAlone(Held one) {
    try {
      writes.save(one.write().table(), one.write().mutation(), false);
    } catch (SqlException error) {
      session.backend().rewind(one.mark());
      throw error;
    }
  }

  /** The answer must be known beforehand: one row, if there is no error. */
  private boolean canHold(Statement.Write write) {
    return session.settings().get(Setting.BATCH_INSERTS).equals("on")
        && write.verb() == Statement.Verb.INSERT
        && write.rows().isEmpty()
        && write.returning().isEmpty()
        && write.table().options().revision().isEmpty()
        && write.mutation().rows().size() == 1
        && session.versions().nextWriteId().isEmpty()
        && !session.transaction().isReadOnly()
        && switch (write.mutation()) {
          case Mutation.Put _ -> true;
          case Mutation.Insert insert -> !insert.skipConflicts();
          case Mutation.Upsert upsert -> upsert.condition().equals(Ops.TRUE);
          case Mutation.Update _, Mutation.Delete _ -> false;
        };
  }

  private static boolean alike(Statement.Write first, Statement.Write second) {
    return first.table().id().equals(second.table().id())
        && first.mutation().withRows(second.mutation().rows()).equals(second.mutation());
  }
}
