package dev.dunlin.serve.session;

import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.serve.transaction.CommitRecord;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.UnaryOperator;

/**
 * What earlier tries have made of a session's write_id.
 *
 * @param answers those of a transaction that is saved under it, if they were kept
 */
record NameUse(Kind kind, Optional<Transcript.Reader> answers) {
  enum Kind {
    NONE,
    ALONE,

    /** It is committed, or may be one of format 5. */
    TRANSACTION
  }

  static final NameUse NONE = new NameUse(Kind.NONE, Optional.empty());
  static final NameUse ALONE = new NameUse(Kind.ALONE, Optional.empty());
  static final NameUse FORMAT_5 = new NameUse(Kind.TRANSACTION, Optional.empty());

  static NameUse committed(Transcript.Reader answers) {
    return new NameUse(Kind.TRANSACTION, Optional.of(answers));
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

  boolean isUsed() {
    return kind != Kind.NONE;
  }

  private static NameUse in(Database.Receipt receipt) {
    if (receipt.version() > 0) {
      return committed(new Transcript.Reader(CommitRecord.decode(receipt.description()).answers()));
    }
    return NamedWrite.mayBeOfFormat5Commit(receipt.description()) ? FORMAT_5 : ALONE;
  }
}
