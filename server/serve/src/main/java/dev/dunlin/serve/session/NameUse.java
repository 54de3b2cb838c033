package dev.dunlin.serve.session;

import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.rows.transaction.CommitRecord;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/**
 * What earlier tries have made of a session's write_id.
 *
 * @param answers those of a transaction that is saved under it, if they were kept
 * @param registration what a lone write has logged under it
 */
record NameUse(Kind kind, Optional<Transcript.Reader> answers, Optional<Bytes> registration) {
  enum Kind {
    NONE,
    ALONE,

    /** It is committed, or may be one of format 5. */
    TRANSACTION
  }

  static final NameUse NONE = new NameUse(Kind.NONE, Optional.empty(), Optional.empty());
  static final NameUse FORMAT_5 = new NameUse(Kind.TRANSACTION, Optional.empty(), Optional.empty());

  static NameUse committed(Transcript.Reader answers) {
    return new NameUse(Kind.TRANSACTION, Optional.of(answers), Optional.empty());
  }

  /** Asks the cluster about the name that the running statement derives from the write_id. */
  static NameUse of(Session session, UnaryOperator<WriteId> derive) {
    Optional<WriteId> given = session.versions().nextWriteId();
    if (given.isEmpty() || session.deferred().isNamed()) {
      // A new claim would take the name from this very transaction.
      return session.deferred().earlierUse();
    }
    WriteId name = session.principal().scoped(derive.apply(given.get()));
    long token = ThreadLocalRandom.current().nextLong();
    return Waiter.outcome(session.database().claim(name, token)).map(NameUse::in).orElse(NONE);
  }

  /** That of an earlier try's write with this text. */
  Optional<WriteSignature> signatureOf(String sql) {
    return registration
        .flatMap(first -> NamedWrite.signatureIn(first, sql))
        .or(() -> answers.flatMap(all -> all.signatureOf(FirstBinding.Text.of(sql, List.of()))));
  }

  boolean isUsed() {
    return kind != Kind.NONE;
  }

  /**
   * Whether a write with this error could be the repeat of a saved one. A lone write fits its own
   * table for as long as that is unchanged, so one that does not is then another request.
   */
  boolean mayBeHiddenBy(SqlException error, Session session) {
    return registration
        .map(first ->
            FailedRepeat.isOfSession(error) || !NamedWrite.hasUnchangedTable(first, session))
        .orElse(isUsed());
  }

  /** The same for a statement that does not bind, which a search path can also cause. */
  boolean mayBeHiddenBy(SqlException error, Session session, String sql) {
    return mayBeHiddenBy(error, session)
        || registration
            .flatMap(NamedWrite::bindingIn)
            .filter(first -> first.hasSql(sql))
            .isPresent();
  }

  private static NameUse in(Database.Receipt receipt) {
    if (receipt.version() > 0) {
      Bytes answers = CommitRecord.decode(receipt.description()).answers();
      return committed(new Transcript.Reader(answers, receipt.rows()));
    }
    return NamedWrite.mayBeOfFormat5Commit(receipt.description())
        ? FORMAT_5
        : new NameUse(Kind.ALONE, Optional.empty(), Optional.of(receipt.description()));
  }
}
