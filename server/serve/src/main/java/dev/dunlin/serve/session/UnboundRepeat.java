package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.copy.CopyInput;
import dev.dunlin.serve.wire.Formats;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A named statement that does not bind, and whose name has been used. It may repeat one that was
 * saved before a relation was dropped or altered, and its error would say that nothing is saved. So
 * it is answered from its name, and nothing of it is run.
 *
 * @param write absent for a definition. Only its verb, its table and its RETURNING are real
 */
record UnboundRepeat(
    Session session, ParsedStatement parsed, SqlException error, Optional<Statement.Write> write) {
  /** Throws the error itself, unless the statement could be a repeat. */
  static UnboundRepeat inPlaceOf(
      SqlException error, Session session, ParsedStatement parsed, List<Expr.Literal> values) {
    if (!mayBeOfChange(error) || session.versions().nextWriteId().isEmpty()) {
      throw error;
    }
    session.saveHeld();
    session.deferred().otherFailures().add(parsed, error);
    NameUse use = useOfName(session, parsed);
    boolean mayHaveAnswer = parsed.defines() ? !session.deferred().isNamed() : parsed.writes();
    if (!use.isUsed() || !mayHaveAnswer) {
      throw use.equals(NameUse.ALONE) && parsed.copiesIn()
          ? error
          : withNoAnswer(error, use, session, parsed);
    }
    if (parsed.defines()) {
      return new UnboundRepeat(session, parsed, error, Optional.empty());
    }
    try {
      Statement.Write target =
          SessionMeter.binding(
              session, () -> Binder.bindTarget(parsed, new SessionContext(session, values)));
      return new UnboundRepeat(session, parsed, error, Optional.of(target));
    } catch (SqlException other) {
      // If a lone write's own table is gone, so is all that it has saved.
      throw use.equals(NameUse.ALONE)
              && (!mayBeOfChange(other) || other.state().equals(SqlState.UNDEFINED_TABLE))
          ? error
          : withNoAnswer(error, use, session, parsed);
    }
  }

  /** What to tell of a read that has failed as it ran, on tables that may have changed. */
  static SqlException ofRead(SqlException error, Session session, ParsedStatement parsed) {
    if (!mayBeOfRowsOrChange(error) || session.versions().nextWriteId().isEmpty()) {
      return error;
    }
    session.deferred().otherFailures().add(parsed, error);
    return withNoAnswer(error, useOfName(session, parsed), session, parsed);
  }

  /** The same for a COPY FROM, whose data is read by today's table before it has an answer. */
  static SqlException ofCopyIn(SqlException error, Session session, ParsedStatement parsed) {
    if (!(mayBeOfChange(error) || error.state().startsWith("23"))
        || session.versions().nextWriteId().isEmpty()) {
      return error;
    }
    if (error.state().equals(SqlState.INVALID_PARAMETER)) {
      // A repeat takes short lines, and so finds no answer where the first try refused them.
      SqlException malformed = CopyInput.badFormat("the data is malformed, as at the first try");
      return hadItToo(session.deferred().earlierUse(), parsed, malformed) ? malformed : error;
    }
    session.deferred().otherFailures().add(parsed, error);
    NameUse use = useOfName(session, parsed);
    return use.equals(NameUse.ALONE) ? error : withNoAnswer(error, use, session, parsed);
  }

  private static boolean hadItToo(NameUse use, ParsedStatement parsed, SqlException error) {
    return use.answers().filter(first -> OtherFailures.isIn(first, parsed, error)).isPresent();
  }

  static boolean mayBeOfRowsOrChange(SqlException error) {
    return mayBeOfChange(error) || error.state().equals(SqlState.CARDINALITY_VIOLATION);
  }

  /** Whether a change of the catalog could give this error to a statement that once was right. */
  static boolean mayBeOfChange(SqlException error) {
    return Stream.of("0A", "22", "42").anyMatch(error.state()::startsWith)
        && !error.state().equals(SqlState.PERMISSION_DENIED);
  }

  /** The error would end a request that may be saved, unless that had it too, and went on. */
  private static SqlException withNoAnswer(
      SqlException error, NameUse use, Session session, ParsedStatement parsed) {
    if (!use.isUsed() || hadItToo(use, parsed, error)) {
      return error;
    }
    session.deferred().otherFailures().noteDoubt();
    return inDoubt(error);
  }

  static SqlException inDoubt(SqlException error) {
    return Violations.unknownOutcome(
        "this try was not run, and an earlier one under its name may be saved: "
            + error.getMessage());
  }

  private static NameUse useOfName(Session session, ParsedStatement parsed) {
    return NameUse.of(
        session,
        given ->
            parsed.defines()
                ? NamedDefinition.nextName(session, given, parsed.fillsTable())
                : given);
  }

  /** A name stands for its parameters with their types, which only a whole binding can infer. */
  Prepared prepare(Command command, List<Type> declared) {
    if (declared.size() < parsed.parameterCount() || declared.contains(Type.UNKNOWN)) {
      throw inDoubt(error);
    }
    List<Type> types = declared.stream().map(type -> Type.of(type.kind())).toList();
    return new Prepared(command, types, () -> write.flatMap(Statement::fields), Formats.TEXT);
  }

  Portal portal(List<Expr.Literal> values, Formats formats) {
    return new Portal(
        session,
        write.flatMap(Statement::fields),
        formats,
        _ -> {
          session.show(parsed.text());
          session.versions().describeRequest(parsed.text(), values);
          try {
            return answer();
          } catch (SqlException other) {
            // It is another request, or one that did not bind at the first try either.
            throw other.state().equals(SqlState.INVALID_PARAMETER) ? error : other;
          }
        });
  }

  private Result answer() throws IOException {
    session.transaction().checkNotFailed();
    if (session.versions().nextWriteId().isEmpty()) {
      throw error;
    }
    if (write.isEmpty()) {
      return NamedDefinition.runOnce(
          session,
          parsed.fillsTable(),
          () -> {
            throw error;
          });
    }
    session.deferred().definitions().checkMayRun(write.get());
    Writes writes = new Writes(session, new Reads(session));
    writes.checkAllowed(write.get());
    session.saveHeld();
    session.deferred().prepareFor(write.get());
    return writes.repeat(write.get(), error).withFields(write.get().fields());
  }
}
