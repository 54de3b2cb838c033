package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * One try of a definition that is made at most once under a name. A repeat of a DROP would
 * otherwise take a newer table, and that of a replace or a grant would undo a later one.
 */
final class NamedDefinition {
  /** The definition's statement. */
  interface Action {
    Result run() throws IOException;
  }

  private final Session session;
  private final DefinitionTries tries;

  /** What its client has been told, if it waits for a commit. */
  private String tag = "";

  private NamedDefinition(Session session, WriteId name) {
    this.session = session;
    tries = new DefinitionTries(session, name);
  }

  /** Runs any other statement, and a definition with no name, as it is. */
  static Result runOnce(Session session, Statement statement, Action action) throws IOException {
    session.deferred().definitions().checkMayRun(statement);
    boolean fillsTable = statement instanceof Statement.CreateAs;
    return session.versions().nextWriteId().isPresent()
            && (fillsTable || statement instanceof Statement.Define)
        ? runOnce(session, fillsTable, action)
        : action.run();
  }

  /** For a definition, while a name is set. */
  static Result runOnce(Session session, boolean fillsTable, Action action) throws IOException {
    session.transaction().checkNotFailed();
    Versions versions = session.versions();
    WriteId name = nextName(session, versions.nextWriteId().orElseThrow(), fillsTable);
    boolean usesNameUp = usesNameUp(session, fillsTable);
    if (!usesNameUp) {
      versions.countDefinition();
    }
    NamedWrite.claim(session, name, versions.request().finish());
    Result result = new NamedDefinition(session, name).run(action);
    if (usesNameUp) {
      versions.setWriteId(Optional.empty());
    }
    return result;
  }

  static WriteId nextName(Session session, WriteId given, boolean fillsTable) {
    return usesNameUp(session, fillsTable)
        ? given
        : DefinitionTries.derived("definition " + session.versions().nextDefinition(), given);
  }

  /** On a connection, the name is still needed for the write that follows a definition. */
  private static boolean usesNameUp(Session session, boolean fillsTable) {
    return fillsTable || !session.hasBackend();
  }

  /** Call just before the definition is sent. Throws if another try has made it. */
  Ticket ticket(String commandTag) {
    return tries
        .announce(commandTag)
        .orElseThrow(() -> Violations.unknownOutcome("another try has made this definition"));
  }

  /** Makes a definition that has waited. {@code define} is given its command's tag. */
  void commit(Consumer<String> define) {
    try {
      define.accept(tag);
      tries.succeeded(tag, session.versions().lastWrite());
    } catch (SqlException error) {
      if (!answerInPlaceOf(error).tag().equals(tag)) {
        throw Violations.unknownOutcome("another try has made this table, with other rows");
      }
    }
  }

  private Result run(Action action) throws IOException {
    Optional<DefinitionTries.Answer> first = tries.firstAnswer();
    if (first.isPresent()) {
      return give(first.get());
    }
    DeferredDefinitions definitions = session.deferred().definitions();
    // A client that has given up will come back for the outcome.
    Runnable restore = session.waiter().outlastClient();
    definitions.begin(this);
    try {
      Result result = action.run();
      tag = result.tag();
      if (!definitions.waitsUnderName()) {
        tries.succeeded(tag, session.versions().lastWrite());
      }
      return result;
    } catch (SqlException error) {
      return answerInPlaceOf(error);
    } finally {
      definitions.end();
      restore.run();
    }
  }

  /**
   * Throws the error itself, unless another try has made the definition, and so may be its cause.
   */
  private Result answerInPlaceOf(SqlException error) {
    boolean isUnknown = error.state().equals(SqlState.OUTCOME_UNKNOWN);
    return give((isUnknown ? tries.knownAnswer() : tries.failed()).orElseThrow(() -> error));
  }

  private Result give(DefinitionTries.Answer answer) {
    session.versions().wroteUnderName(answer.version());
    session.transaction().noteWrite();
    return Result.done(answer.tag());
  }
}
