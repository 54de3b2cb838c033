package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Finds the first answer of a named write that has run alone, and has failed before any shard could
 * say that it is a repeat. Its error would tell the client that nothing is saved. If it is the
 * first try, and has failed on the rows that it read, its error is kept for the repeats.
 */
record EarlierTry(Writes writes, WriteId name, Statement.Write write, boolean isUnbound) {
  /** Throws the error itself, unless an earlier try was saved. */
  Database.Saved answerInPlaceOf(SqlException error) throws IOException {
    Session session = writes.session();
    boolean restsOnRead = restsOnRead(error) || missesRelation(error);
    if (!restsOnRead && !isUnbound && !error.state().equals(SqlState.INVALID_PARAMETER)) {
      throw error;
    }
    NamedWrite named = new NamedWrite(writes, name, session.versions().request(), write.table());
    Optional<Database.Receipt> receipt = claim();
    if (receipt.isEmpty() && !isUnbound && restsOnRead(error) && !named.registerFailure(error)) {
      // Another try has come in between.
      receipt = claim();
    }
    if (receipt.isEmpty()) {
      throw error;
    }
    if (receipt.get().version() > 0) {
      // How a request's bytes arrive decides whether it is a transaction.
      return session.deferred().repeatCommitted(name, write);
    }
    if (!named.isDescribedBy(receipt.get().description())) {
      SqlException mismatch = named.mismatch(receipt.get().description());
      throw mismatch.state().equals(SqlState.INVALID_PARAMETER)
              && ParameterChanges.arePresentIn(session)
              && NamedWrite.isFromBeforeFormat8(receipt.get().description())
          ? ParameterChanges.inDoubt()
          : mismatch;
    }
    if (!restsOnRead) {
      throw isUnbound ? FailedRepeat.inDoubt(error) : error;
    }
    session.versions().setWriteId(Optional.empty());
    return named.recallInPlaceOf(error, receipt.get().description());
  }

  private Optional<Database.Receipt> claim() throws IOException {
    Session session = writes.session();
    long token = ThreadLocalRandom.current().nextLong();
    return session
        .waiter()
        .await(session.database().claim(session.principal().scoped(name), token));
  }

  /** Only a write that reads another relation can lose one of its names, or its grant. */
  private boolean missesRelation(SqlException error) {
    return writes.session().versions().nextWriteId().isPresent()
        && error.state().startsWith("42")
        && (isUnbound || !error.state().equals(SqlState.PERMISSION_DENIED));
  }

  /** Whether the rows that it has read may be at fault, which were others at the first try. */
  private boolean restsOnRead(SqlException error) {
    // The name is taken once the query is over. Shards then judge all but an INSERT's own cells.
    boolean isOfQuery = writes.session().versions().nextWriteId().isPresent();
    return write.rows().isPresent()
        && (isOfQuery || write.verb() == Statement.Verb.INSERT)
        && Stream.of("21", "22", "23", "54", "55").anyMatch(error.state()::startsWith)
        && !error.state().equals(SqlState.UNIQUE_VIOLATION);
  }
}
