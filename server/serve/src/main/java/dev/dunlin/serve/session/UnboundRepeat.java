package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A named statement that does not bind, and whose name has been used. It may repeat one that was
 * saved before a relation was dropped or altered, and its error would say that nothing is saved. So
 * it is answered from its name, and nothing of it is run.
 *
 * @param write absent for a definition. Only its verb, its table and its RETURNING are real
 * @param signature that of the earlier try, if it has logged one
 * @param functionsHash that of the RETURNING, if that had to be bound
 */
record UnboundRepeat(
    Session session,
    ParsedStatement parsed,
    SqlException error,
    Optional<Statement.Write> write,
    Optional<WriteSignature> signature,
    long functionsHash) {
  /** Throws the error itself, unless the statement could be a repeat. */
  static UnboundRepeat inPlaceOf(
      SqlException error, Session session, ParsedStatement parsed, List<Expr.Literal> values) {
    if (!FailedRepeat.isFinal(error) || session.versions().nextWriteId().isEmpty()) {
      throw error;
    }
    session.saveHeld();
    session.deferred().otherFailures().add(parsed, error);
    NameUse use = useOfName(session, parsed);
    boolean mayHaveAnswer = parsed.defines() ? !session.deferred().isNamed() : parsed.writes();
    if (!use.isUsed() || !mayHaveAnswer) {
      throw parsed.copiesIn() && !use.mayBeHiddenBy(error, session, parsed.text())
          ? error
          : FailedRepeat.unlessAsAtFirst(error, use, session);
    }
    if (parsed.defines()) {
      return new UnboundRepeat(session, parsed, error, Optional.empty(), Optional.empty(), 0);
    }
    Optional<WriteSignature> first = use.signatureOf(parsed.text());
    SessionContext context = new SessionContext(session, values);
    try {
      Statement.Write target =
          SessionMeter.binding(
              session,
              () ->
                  Binder.bindTarget(
                      parsed,
                      context,
                      table -> first.flatMap(known -> known.returningOver(table))));
      return new UnboundRepeat(
          session, parsed, error, Optional.of(target), first, context.returningFunctionsHash());
    } catch (SqlException other) {
      throw other.state().equals(SqlState.UNDEFINED_TABLE)
              && !use.mayBeHiddenBy(other, session, parsed.text())
          ? error
          : FailedRepeat.unlessAsAtFirst(error, use, session);
    }
  }

  private static NameUse useOfName(Session session, ParsedStatement parsed) {
    return NameUse.of(
        session,
        given ->
            parsed.defines()
                ? NamedDefinition.nextName(session, given, parsed.fillsTable())
                : given);
  }

  /** A name stands for its parameters with their types, so it takes those of the first try. */
  Prepared prepare(Command command, List<Type> declared) {
    List<Type> inferred = signature.map(WriteSignature::parameters).orElse(List.of());
    List<Type> types = new ArrayList<>();
    for (int place = 0; place < Math.max(declared.size(), parsed.parameterCount()); place++) {
      if (place < declared.size() && !declared.get(place).equals(Type.UNKNOWN)) {
        types.add(declared.get(place).unconstrained());
      } else if (place < inferred.size()) {
        types.add(inferred.get(place).unconstrained());
      } else {
        throw FailedRepeat.inDoubt(error);
      }
    }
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
          session.versions().noteBinding(functionsHash, Optional.empty());
          try {
            return answer();
          } catch (SqlException other) {
            if (other.state().equals(SqlState.INVALID_PARAMETER)
                && signature.isPresent()
                && !values.isEmpty()) {
              // With no binding, a list or a local time may have been read in another way.
              throw FailedRepeat.inDoubt(error);
            }
            // It is another request, or one that did not bind at the first try either.
            throw other.state().equals(SqlState.INVALID_PARAMETER)
                ? error
                : other.equals(error) || write.isEmpty()
                    ? other
                    : FailedRepeat.ofWrite(other, session, parsed);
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
