package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.transaction.Commit;
import dev.dunlin.rows.transaction.CommitRecord;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.rows.transaction.Workspace;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * One try of a transaction that has a name.
 *
 * <p>Its first write claims the name, which settles every earlier try: that one has been committed,
 * or never will be. If it has, this is a repeat. It then runs no write, and gives the answers that
 * were saved with the commit.
 */
final class NamedTransaction implements AutoCloseable {
  private static final long TRANSCRIPT_BYTES_MAX = 16 << 20;

  /** Runs a write statement. */
  interface Write {
    Database.Saved run() throws IOException;
  }

  /** An earlier try that has been committed. */
  private record First(long version, CommitRecord record, Transcript.Reader answers) {}

  /** The fingerprints of a write and of its answer. */
  private record Standing(Bytes statement, Bytes answer) {}

  private final Session session;
  private final WriteId name;
  private final WriteId scoped;
  private final long token = ThreadLocalRandom.current().nextLong();
  private final ClientMemory.Share share;
  private final Transcript transcript = new Transcript();

  /** The writes that have succeeded, and are not undone. */
  private final List<Standing> statements = new ArrayList<>();

  private final Optional<First> first;

  /** Present if the name was registered with no commit. No transaction can have it then. */
  private final Optional<Bytes> registration;

  NamedTransaction(Session session, WriteId name) throws IOException {
    this.session = session;
    this.name = name;
    scoped = session.principal().scoped(name);
    Optional<Database.Receipt> receipt =
        session.waiter().await(session.database().claim(scoped, token));
    registration = receipt.filter(found -> found.version() == 0).map(Database.Receipt::description);
    first =
        receipt
            .filter(found -> found.version() > 0)
            .map(found -> {
              CommitRecord record = CommitRecord.decode(found.description());
              return new First(
                  found.version(), record, new Transcript.Reader(record.answers(), found.rows()));
            });
    share = session.memory().open("this transaction");
    share.take(receipt.map(NamedTransaction::bytesOf).orElse(0));
  }

  private static int bytesOf(Database.Receipt receipt) {
    return receipt.description().array().length
        + receipt.rows().values().stream().mapToInt(rows -> rows.array().length).sum();
  }

  /** What its earlier tries have made of the name. */
  NameUse earlierUse() {
    return first
        .map(earlier -> NameUse.committed(earlier.answers()))
        .or(() -> registration.filter(NamedWrite::mayBeOfFormat5Commit).map(_ -> NameUse.FORMAT_5))
        .orElse(NameUse.NONE);
  }

  /** Whether an earlier try was the running statement, and ran alone. */
  boolean repeatsLoneWrite(Relation.Table table) {
    return registration.isPresent()
        && new NamedWrite(
                new Writes(session, new Reads(session)), name, session.versions().request(), table)
            .isDescribedBy(registration.get());
  }

  /** What the running statement gives. Its rows are kept only if it is {@code returning} them. */
  Database.Saved answer(Relation.Table table, boolean returning, Write write) throws IOException {
    checkIsNotRegistered();
    Bytes text = session.versions().request().finish();
    // A table that is dropped and created again is another, which the first try never reached.
    Bytes statement =
        new Fingerprint().add(text.array()).add(Integer.toString(table.id().number())).finish();
    Transcript.Done done =
        first.isPresent()
            ? repeat(first.get(), statement, text, table)
            : run(statement, text, table, returning, write);
    statements.add(new Standing(statement, done.fingerprint()));
    return new Database.Saved(
        0,
        done.rowCount(),
        new LongColumn(new long[0]),
        returning ? AddedColumns.fit(done.returned(), table) : done.returned());
  }

  int savepoint() {
    return statements.size();
  }

  void rollBackTo(int savepoint) {
    statements.subList(savepoint, statements.size()).clear();
  }

  /** A repeat has no rows, and so is given no {@code tables}. */
  void commit(Commit commit, Workspace workspace, Optional<Database.TableChanges> tables) {
    checkIsNotRegistered();
    Fingerprint all = new Fingerprint().add("transaction");
    Fingerprint answers = new Fingerprint();
    for (Standing each : statements) {
      all.add(each.statement().array());
      answers.add(each.answer().array());
    }
    Bytes request = all.finish();
    if (first.isEmpty()) {
      session.deferred().otherFailures().saveIn(transcript);
      try {
        commit.run(
            workspace,
            session.memory(),
            Optional.of(
                new Commit.Name(scoped, token, request, answers.finish(), transcript.encode())),
            tables);
      } catch (SqlException error) {
        throw unlessOvertaken(error);
      }
    } else if (!first.get().record().request().equals(request)) {
      throw otherRequest();
    } else if (!first.get().record().standing().equals(answers.finish())) {
      throw new SqlException(
              SqlState.OUTCOME_UNKNOWN,
              "the transaction has been saved, but this repeat was given the answer of a write that it undid")
          .withDetail("Send it again with all its writes and savepoints.");
    } else {
      session.versions().wroteUnderName(first.get().version());
      session.transaction().noteWrite();
      first.get().record().staging().ifPresent(commit::finish);
    }
  }

  @Override
  public void close() {
    share.close();
  }

  /**
   * The name is a lone write's, or that of a transaction of format 5. That release kept no answers,
   * and may have saved some of its tables and not others.
   */
  private void checkIsNotRegistered() {
    if (registration.isEmpty()) {
      return;
    }
    throw NamedWrite.mayBeOfFormat5Commit(registration.get())
        ? Violations.usedBeforeUpgrade(name)
        : NamedWrite.mismatch(name, registration.get(), session);
  }

  private Transcript.Done run(
      Bytes statement, Bytes text, Relation.Table table, boolean returning, Write write)
      throws IOException {
    Database.Saved saved;
    try {
      saved = write.run();
    } catch (SqlException error) {
      // Such a statement is bound again, and its client sees no error.
      if (!error.state().equals(SqlState.OUTDATED_PLAN)) {
        note(new Transcript.Failed(statement, error), text, table);
      }
      throw unlessOvertaken(error);
    }
    Batch returned = returning ? saved.returned() : Batch.empty(List.of());
    Transcript.Done done =
        new Transcript.Done(
            statement,
            saved.rowCount(),
            returned,
            returned.isEmpty()
                ? Optional.empty()
                : Optional.of(session.versions().returned().digest()),
            Optional.empty());
    note(done, text, table);
    return done;
  }

  private void note(Transcript.Entry entry, Bytes text, Relation.Table table) {
    int before = transcript.bytes();
    transcript.add(session.versions().text(), session.versions()::signature);
    transcript.add(
        entry instanceof Transcript.Done done
            ? transcript.signed(done, session.versions().text(), session.versions()::signature)
            : entry,
        text,
        table.id());
    share.growAnyway(2L * (transcript.bytes() - before) + 128);
    checkKept(session, transcript.bytes());
  }

  /** Bounds what is logged under a name for the answers of its repeats. */
  static void checkKept(Session session, long bytes) {
    long bytesMax =
        Math.min(TRANSCRIPT_BYTES_MAX, session.database().memory().wholeWriteBytesMax());
    if (bytes > bytesMax) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "the answers under a write_id are over the limit of %d MiB".formatted(bytesMax >> 20))
          .withDetail("They are kept for its repeats. Return fewer rows, or split it.");
    }
  }

  private Transcript.Done repeat(First earlier, Bytes statement, Bytes text, Relation.Table table) {
    Optional<Transcript.Entry> entry = earlier.answers().next(statement);
    if (entry.isEmpty() && ParameterChanges.mayDifferFrom(earlier.answers(), session)) {
      session.deferred().otherFailures().noteDoubt();
      throw ParameterChanges.inDoubt();
    }
    if (entry.isEmpty() && earlier.answers().hasText(text)) {
      // Its first answer would tell of rows that this table does not have.
      session.deferred().otherFailures().noteDoubt();
      throw new SqlException(
              SqlState.OUTCOME_UNKNOWN,
              "the transaction has been saved, but \"%s\" was another table then"
                  .formatted(table.name()))
          .withDetail("Nothing of this try was saved. To write to this table, use a new name.");
    }
    return switch (entry.orElseThrow(this::otherRequest)) {
      case Transcript.Failed failed -> {
        if (failed.error().state().equals(SqlState.OUTCOME_UNKNOWN)) {
          session.deferred().otherFailures().noteDoubt();
        }
        throw failed.error();
      }
      case Transcript.Done done -> {
        if (!done.returned().isEmpty()) {
          restoreReturning(earlier, done, table);
        }
        yield done;
      }
    };
  }

  private void restoreReturning(First earlier, Transcript.Done done, Relation.Table table) {
    try {
      new FirstReturning(session, table, earlier.version())
          .restore(
              done.columns(),
              earlier.answers().encodedSignatureOf(done, session.versions().text()),
              false);
    } catch (SqlException changed) {
      session.deferred().otherFailures().noteDoubt();
      throw changed;
    }
  }

  private SqlException otherRequest() {
    SqlException error = NamedWrite.usedForAnother(name);
    return session.deferred().otherFailures().hasCausedDoubt()
        ? FailedRepeat.inDoubt(error)
        : error;
  }

  /**
   * The rows that stand in the way may be those of a later try. The client must then not be told
   * that nothing is saved, or it would send it all again under a new name.
   */
  private SqlException unlessOvertaken(SqlException error) {
    boolean restsOnRows = Conflicts.isConflict(error) || error.state().startsWith("23");
    return restsOnRows && Waiter.outcome(session.database().claim(scoped, token)).isPresent()
        ? Conflicts.takenOver()
        : error;
  }
}
