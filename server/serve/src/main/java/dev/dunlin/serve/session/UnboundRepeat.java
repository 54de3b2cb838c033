package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.wire.Formats;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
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
  /** What an earlier try has made of the name. */
  private enum Use {
    NONE,
    ALONE,
    COMMITTED
  }

  /** Throws the error itself, unless the statement could be a repeat. */
  static UnboundRepeat inPlaceOf(
      SqlException error, Session session, ParsedStatement parsed, List<Expr.Literal> values) {
    if (!mayBeOfChange(error) || session.versions().nextWriteId().isEmpty()) {
      throw error;
    }
    boolean changes = parsed.writes() || parsed.defines();
    session.saveHeld();
    Use use = useOfName(session, parsed);
    if (use == Use.NONE || !changes) {
      throw withNoAnswer(error, use, session);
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
      throw use == Use.ALONE
              && mayBeOfChange(other)
              && !other.state().equals(SqlState.UNDEFINED_TABLE)
          ? inDoubt(error)
          : withNoAnswer(error, use, session);
    }
  }

  /** Whether a change of the catalog could give this error to a statement that once was right. */
  static boolean mayBeOfChange(SqlException error) {
    return Stream.of("0A", "22", "42").anyMatch(error.state()::startsWith)
        && !error.state().equals(SqlState.PERMISSION_DENIED);
  }

  /**
   * The error would end a transaction that is saved. Under a savepoint it need not, and the first
   * try may have had it too.
   */
  private static SqlException withNoAnswer(SqlException error, Use use, Session session) {
    return use == Use.COMMITTED && !session.transaction().hasSavepoint() ? inDoubt(error) : error;
  }

  static SqlException inDoubt(SqlException error) {
    return Violations.unknownOutcome(
        "this try was not run, and an earlier one under its name may be saved: "
            + error.getMessage());
  }

  private static Use useOfName(Session session, ParsedStatement parsed) {
    Optional<WriteId> given = session.versions().nextWriteId();
    if (given.isEmpty() || session.deferred().isNamed()) {
      // A new claim would take the name from this very transaction.
      return !parsed.defines() && session.deferred().isRepeat() ? Use.COMMITTED : Use.NONE;
    }
    WriteId name =
        parsed.defines()
            ? NamedDefinition.nextName(session, given.get(), parsed.fillsTable())
            : given.get();
    long token = ThreadLocalRandom.current().nextLong();
    return Waiter.outcome(session.database().claim(session.principal().scoped(name), token))
        .map(receipt -> receipt.version() > 0 ? Use.COMMITTED : Use.ALONE)
        .orElse(Use.NONE);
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
