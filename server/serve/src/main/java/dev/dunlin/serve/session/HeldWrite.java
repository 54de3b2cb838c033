package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.rows.transaction.SavedRows;
import dev.dunlin.rows.transaction.Workspace;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/**
 * One try of a lone UPDATE or DELETE on busy rows, whose RETURNING their owners cannot try. It
 * holds the rows, tries the list here on what they will become, and then sends the write with no
 * guard.
 */
record HeldWrite(Writes writes, Statement.Write write) implements SavedRows.Reader {
  /** No write that changes stored rows makes ids from its own. */
  private static final WriteId REHEARSAL = new WriteId("rehearsal", 1);

  Database.Saved save() throws IOException {
    Session session = writes.session();
    Batch wanted = mutation().rows();
    Optional<WriteId> name = session.versions().nextWriteId().map(session.principal()::scoped);
    try (HeldRows held = new HeldRows(session.database(), write.table(), name)) {
      held.hold(wanted);
      Mutation found = mutation();
      try {
        var _ = SessionMeter.running(session, () -> rehearse(found));
      } catch (UncheckedIOException gone) {
        throw gone.getCause();
      }
      return writes.save(
          write.table(),
          found,
          Writes.Returned.of(write),
          write.rows().map(_ -> Database.Stretch.WHOLE),
          held::save);
    }
  }

  private Mutation mutation() throws IOException {
    return write.rows().isPresent() ? writes.search(write) : write.mutation();
  }

  private Batch rehearse(Mutation found) {
    Session session = writes.session();
    try (Workspace scratch = new Workspace(session.database(), session.memory())) {
      Batch rows =
          scratch
              .write(
                  write.table(),
                  TextGrowth.limit(found),
                  REHEARSAL,
                  new SavedRows(this, false),
                  true)
              .rows();
      return rows.isEmpty() ? rows : ReturningGuard.evaluate(ReturningGuard.computed(write), rows);
    }
  }

  /**
   * The hold has waited for large writes. A {@link SettledSearch} could wait for the hold itself.
   */
  @Override
  public Batch read(Query query, Relation.Table table, Batch keys, boolean fresh) {
    try {
      return writes.reads().readForTransaction(query, fresh).rows();
    } catch (IOException gone) {
      throw new UncheckedIOException(gone);
    }
  }

  @Override
  public List<Batch> tombstones(RelationId table, Batch keys) {
    return Waiter.outcome(writes.session().database().tombstones(table, keys));
  }
}
