package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Grouping;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Single-row INSERTs that a client sent without waiting, held so that they run as one write. Their
 * answers are written at once but not flushed, and are taken back if the write fails. The write
 * lands in one epoch, so no version holds a statement without those before it.
 */
final class InsertRun {
  /** Within these, the rows are saved whole on any heap, unless they replace far wider ones. */
  private static final int ROWS_MAX = 4096;

  private static final long BYTES_MAX = 512 << 10;

  /** {@code mark} is where its answer starts. */
  private record Held(Statement.Write write, int mark) {}

  private final Session session;
  private final Writes writes;
  private final List<Held> held = new ArrayList<>();
  private long heldBytes;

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
    long bytes = RowBytes.of(write.mutation().rows());
    if (!held.isEmpty()
        && (held.size() == ROWS_MAX
            || heldBytes + bytes > BYTES_MAX
            || !alike(held.getFirst().write(), write))) {
      save();
    }
    held.add(new Held(write, session.backend().mark()));
    heldBytes += bytes;
    return Optional.of(Result.done(Writes.tag(write.verb(), 1)));
  }

  boolean isEmpty() {
    return held.isEmpty();
  }

  /** Must come before a flush, and before anything that an earlier error should have skipped. */
  void save() {
    save(false);
  }

  /**
   * At the end of a request. If they are all that it writes, they can go straight to the shards.
   */
  void saveAsLast() {
    save(true);
  }

  private void save(boolean isLast) {
    session.setLastInsert(null);
    if (!held.isEmpty()) {
      List<Held> run = List.copyOf(held);
      held.clear();
      heldBytes = 0;
      session.deferred().decide(isLast);
      save(run);
    }
  }

  private void save(List<Held> run) {
    Held first = run.getFirst();
    try {
      saveAsOne(run);
    } catch (SqlException error) {
      if (Violations.isDropped(error)) {
        session.backend().rewind(first.mark());
        String table = first.write().table().name();
        Catalog now = Catalogs.confirmed(session.database());
        // This throws if a fault has cost the transaction a table of its own.
        var _ = session.deferred().visible(now);
        // It is too late to bind them again.
        throw now.committed().find(table).isEmpty()
            ? error
            : Violations.conflict("Another table has taken the name \"%s\".".formatted(table));
      }
      boolean isInDoubt = error.state().equals(SqlState.OUTCOME_UNKNOWN);
      if (run.size() == 1 || isInDoubt || isRefusalOfAll(error)) {
        session.backend().rewind(first.mark());
        throw isInDoubt && run.size() > 1
            ? error.withContext("this INSERT and the " + (run.size() - 1) + " after it")
            : error;
      }
      // Nothing was saved, so in halves each meets just the fate that it would have had alone. The
      // first half must wait for the second, which may fail.
      session.deferred().decide(false);
      save(run.subList(0, run.size() / 2));
      save(run.subList(run.size() / 2, run.size()));
    }
  }

  private void saveAsOne(List<Held> run) {
    Statement.Write first = run.getFirst().write();
    if (run.size() == 1) {
      if (writes.save(first.table(), first.mutation(), false).rowCount() == 0) {
        answerNone(run.getFirst());
      }
      return;
    }
    Batch rows = Batch.concat(run.stream().map(one -> one.write().mutation().rows()).toList());
    // The keys are settled here, so that the rows which were inserted can be told by them.
    Mutation all =
        NewRows.prepare(
            first.mutation().withRows(rows), first.table(), Optional.empty(), writes.session());
    boolean maySkip = all instanceof Mutation.Insert insert && insert.skipConflicts();
    Database.Saved saved = writes.save(first.table(), all, maySkip);
    long[] positions = saved.positions().values();
    if (Arrays.stream(positions).anyMatch(position -> position != positions[0])) {
      throw new SqlException(
          SqlState.OUTCOME_UNKNOWN,
          "the rows were too large to be saved at once, and may not have kept their order");
    }
    if (maySkip && saved.rowCount() < run.size()) {
      answerSkipped(run, all.rows(), saved.returned());
    }
  }

  /** Of several rows with one key, only the first can have been inserted. */
  private void answerSkipped(List<Held> run, Batch rows, Batch inserted) {
    List<Integer> key = run.getFirst().write().table().primaryKey();
    Batch both =
        Batch.concat(
            List.of(
                rows.withColumns(rows.columns(key)), inserted.withColumns(inserted.columns(key))));
    int[] first = Grouping.firstRows(both.columns(), both.size());
    BitSet isInserted = new BitSet();
    Arrays.stream(first, rows.size(), first.length).forEach(isInserted::set);
    for (int row = 0; row < run.size(); row++) {
      if (!isInserted.get(row)) {
        answerNone(run.get(row));
      }
    }
  }

  private void answerNone(Held one) {
    session.backend().replaceTag(one.mark(), Writes.tag(one.write().verb(), 0));
  }

  private static boolean isRefusalOfAll(SqlException error) {
    return error.state().startsWith("53") || error.state().equals(SqlState.UNAVAILABLE);
  }

  /** The answer is one row, if there is no error and no conflict is skipped. */
  private boolean canHold(Statement.Write write) {
    return session.hasBackend()
        && session.settings().get(Setting.BATCH_INSERTS).equals("on")
        && write.verb() == Statement.Verb.INSERT
        && write.rows().isEmpty()
        && write.returning().isEmpty()
        && write.table().options().revision().isEmpty()
        && write.mutation().rows().size() == 1
        && session.versions().nextWriteId().isEmpty()
        && !session.deferred().hasUsedName()
        && !session.transaction().isReadOnly()
        && switch (write.mutation()) {
          case Mutation.Put _, Mutation.Insert _ -> true;
          case Mutation.Upsert upsert -> upsert.condition().equals(Ops.TRUE);
          case Mutation.Update _, Mutation.Delete _, Mutation.Sourced _, Mutation.CompareAndSet _ ->
              false;
        };
  }

  private static boolean alike(Statement.Write first, Statement.Write second) {
    return first.table().id().equals(second.table().id())
        && first.mutation().width() == second.mutation().width()
        && first.mutation().withRows(second.mutation().rows()).equals(second.mutation());
  }
}
