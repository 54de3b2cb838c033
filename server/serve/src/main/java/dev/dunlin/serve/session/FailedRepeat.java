package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.copy.CopyInput;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Decides what to tell of a request that has failed under a name. Most errors say that nothing is
 * saved, and the client may then send it all again under another name. So if an earlier try may be
 * saved, and the error is not that try's own, the client is told 40003.
 */
public final class FailedRepeat {
  private static final String READ_ONLY = "25006";
  private static final String IN_FAILED_BLOCK = "25P02";

  /** A write that is no statement. */
  public interface Write<T> {
    T run() throws IOException;
  }

  private FailedRepeat() {}

  /** Runs a write of rows, whose session serves no other. */
  public static <T> T guard(Session session, Write<T> write) throws IOException {
    Optional<WriteId> name = session.versions().nextWriteId();
    try {
      return write.run();
    } catch (SqlException error) {
      if (session.versions().registration() != Versions.Registration.NONE) {
        throw afterRegistration(error, session);
      }
      session.versions().restoreWriteId(name);
      throw isFinal(error) && NameUse.of(session, given -> given).mayBeHiddenBy(error, session)
          ? inDoubt(error)
          : error;
    }
  }

  /** For a parameter that does not fit its type, which may have been inferred from a new table. */
  public static SqlException ofParameter(SqlException error, Session session, Command command) {
    return command instanceof Command.Parsed(ParsedStatement parsed)
        ? withNoAnswer(error, session, parsed)
        : error;
  }

  /** For a statement that was bound, and has failed as it ran. */
  static SqlException of(
      SqlException error, Session session, ParsedStatement parsed, Statement statement) {
    return switch (statement) {
      case Statement.Write _ -> ofWrite(error, session, parsed);
      case Statement.CopyIn _ -> ofCopyIn(error, session, parsed);
      case Statement.Select _,
          Statement.Inspect _,
          Statement.Declare _,
          Statement.Fetch _,
          Statement.CopyOut _,
          Statement.ExplainView _ ->
          withNoAnswer(error, session, parsed);
      default -> error;
    };
  }

  /** {@link EarlierTry} and {@link NamedTransaction} have seen to the errors of its rows. */
  static SqlException ofWrite(SqlException error, Session session, ParsedStatement parsed) {
    if (session.versions().registration() != Versions.Registration.NONE) {
      return afterRegistration(error, session);
    }
    return isOfSession(error) ? withNoAnswer(error, session, parsed) : error;
  }

  /** The data of a COPY is read by today's table before it has an answer. */
  private static SqlException ofCopyIn(
      SqlException error, Session session, ParsedStatement parsed) {
    if (session.versions().registration() != Versions.Registration.NONE) {
      return afterRegistration(error, session);
    }
    if (!isFinal(error) || !session.hasWriteId()) {
      return error;
    }
    OtherFailures failures = session.deferred().otherFailures();
    if (error.state().equals(SqlState.INVALID_PARAMETER)
        && session.deferred().earlierUse().isUsed()) {
      // A repeat takes short lines, and so finds no answer where the first try refused them.
      SqlException malformed = CopyInput.badFormat("the data is malformed, as at the first try");
      failures.add(parsed, malformed);
      return failures.isLastIn(session.deferred().earlierUse()) ? malformed : error;
    }
    failures.add(parsed, error);
    NameUse use = NameUse.of(session, given -> given);
    return use.mayBeHiddenBy(error, session) ? unlessAsAtFirst(error, use, session) : error;
  }

  /** The shards give a repeat its first answer, but these errors come before it reaches them. */
  private static SqlException afterRegistration(SqlException error, Session session) {
    boolean isOfThisTry =
        isOfSession(error)
            || Stream.of("53", "57", SqlState.UNDEFINED_TABLE).anyMatch(error.state()::startsWith);
    return isOfThisTry && session.versions().registration() == Versions.Registration.REPEAT
        ? inDoubt(error)
        : error;
  }

  private static SqlException withNoAnswer(
      SqlException error, Session session, ParsedStatement parsed) {
    if (!isFinal(error) || !session.hasWriteId()) {
      return error;
    }
    session.deferred().otherFailures().add(parsed, error);
    return unlessAsAtFirst(error, NameUse.of(session, given -> given), session);
  }

  /**
   * The error would end a request that may be saved, unless that had it too, and went on. It must
   * be the last of the session's {@link OtherFailures}.
   */
  static SqlException unlessAsAtFirst(SqlException error, NameUse use, Session session) {
    OtherFailures failures = session.deferred().otherFailures();
    if (!use.isUsed() || failures.isLastIn(use)) {
      return error;
    }
    failures.noteDoubt();
    return inDoubt(error);
  }

  /** Whether a client would give the request up. The other errors ask for another try, or doubt. */
  static boolean isFinal(SqlException error) {
    return Stream.of("08", "40", "53", "57P", IN_FAILED_BLOCK, SqlState.VERSION_TOO_OLD)
            .noneMatch(error.state()::startsWith)
        && !Prepared.mustBePreparedAgain(error);
  }

  /** Whether the very same request could get it now, and not before, with its table unchanged. */
  static boolean isOfSession(SqlException error) {
    return List.of(
            SqlState.PERMISSION_DENIED, READ_ONLY, SqlState.CANCELED, SqlState.INTERNAL_ERROR)
        .contains(error.state());
  }

  static SqlException inDoubt(SqlException error) {
    return Violations.unknownOutcome(
        "this try was not run, and an earlier one under its name may be saved: "
            + error.getMessage());
  }
}
