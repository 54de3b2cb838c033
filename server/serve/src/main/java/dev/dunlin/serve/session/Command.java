package dev.dunlin.serve.session;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WriteId;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.sql.Binder;
import dev.dunlin.sql.ParsedStatement;
import dev.dunlin.sql.Sql;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.TypedOperations;
import java.io.IOException;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** One statement of a client's text, whose names have not been looked up yet. */
public sealed interface Command {
  int TEXT_COPIES = 4;
  int VALUE_BYTES = 600;

  /** With more, a text has too many tokens, or its commas are inside quotes. */
  int VALUES_MAX = 500_000;

  /** Long statements are lists of values, and a value's syntax takes far more than its text. */
  static long parsingBytes(byte[] text) {
    int commas = 0;
    for (byte next : text) {
      commas += next == ',' ? 1 : 0;
    }
    return (long) TEXT_COPIES * text.length + (long) VALUE_BYTES * Math.min(commas, VALUES_MAX);
  }

  /** Pays for the tokens as they are found, as far as {@link #parsingBytes} has not. */
  static List<Command> parse(String text, ClientMemory.Share memory) {
    Meter paying =
        new Meter() {
          private long totalBytes;

          @Override
          public void charge(long bytes) {
            totalBytes += bytes;
            memory.take(Math.max(0, totalBytes - memory.heldBytes()));
          }
        };
    return paying.during(() -> parse(text));
  }

  static List<Command> parse(String text) {
    return Sql.parse(text).stream().<Command>map(Parsed::new).toList();
  }

  /** {@code declared} has the types of the first parameters, with UNKNOWN for those to infer. */
  Prepared prepare(Session session, List<Type> declared);

  Portal bind(Session session, List<Expr.Literal> values, Formats formats);

  /** About how much memory it holds. */
  long heapBytes();

  /** SQL. */
  record Parsed(ParsedStatement parsed) implements Command {
    private record Bound(Statement statement, SessionContext context) {}

    @Override
    public Prepared prepare(Session session, List<Type> declared) {
      Binder.Description description;
      try {
        description = checked(session, List.of(), context -> describe(session, context, declared));
      } catch (SqlException error) {
        return UnboundRepeat.inPlaceOf(error, session, parsed, List.of()).prepare(this, declared);
      }
      Statement statement = description.statement();
      Optional<List<Field>> fixed = statement.fields();
      // A plan is not kept, since its constants can be far larger than its text.
      Supplier<Optional<List<Field>>> fields =
          statement instanceof Statement.Show
                  || statement instanceof Statement.Fetch
                  || statement instanceof Statement.Execute
              ? () -> session.runner().fields(statement)
              : () -> fixed;
      Command typed =
          description.typedArrays().isEmpty()
              ? this
              : new Parsed(parsed.withArrays(description.typedArrays()));
      return new Prepared(typed, description.parameters(), fields, Formats.TEXT.of(statement))
          .withArraysOf(description);
    }

    /** With no parameters, describing a statement is all the work of binding it. */
    private Binder.Description describe(
        Session session, SessionContext context, List<Type> declared) {
      Binder.Description description = Binder.describe(parsed, context, declared);
      if (parsed.parameterCount() == 0) {
        remember(session, new Bound(description.statement(), context));
      }
      return description;
    }

    private Bound remember(Session session, Bound bound) {
      if (parsed.inserts()
          && bound.statement() instanceof Statement.Write write
          && write.rows().isEmpty()) {
        session.setLastInsert(new LastInsert(parsed, write, bound.context()));
      }
      return bound;
    }

    @Override
    public long heapBytes() {
      return parsed.heapBytes();
    }

    @Override
    public Portal bind(Session session, List<Expr.Literal> values, Formats formats) {
      if (!parsed.inserts()) {
        // Binding may look at the session, such as at its last version.
        session.saveHeld();
      }
      Bound first;
      try {
        first =
            session
                .lastInsert()
                .flatMap(last ->
                    last.bindAgain(parsed, values).map(write -> new Bound(write, last.context())))
                .orElseGet(() -> remember(session, bindNow(session, values, Optional.empty())));
      } catch (SqlException error) {
        return UnboundRepeat.inPlaceOf(error, session, parsed, values).portal(values, formats);
      }
      Statement statement = first.statement();
      return new Portal(
              session,
              session.runner().fields(statement),
              formats.of(statement),
              checkFields -> {
                session.show(parsed.text());
                session.versions().describeRequest(parsed.text(), values);
                try {
                  return NamedDefinition.runOnce(
                      session, statement, () -> run(session, values, first, checkFields));
                } catch (SqlException error) {
                  throw FailedRepeat.of(error, session, parsed, statement);
                }
              })
          .as(Portal.Kind.of(statement))
          .withFormerColumns(
              statement instanceof Statement.Subscribe subscribe
                  && subscribe.after().isPresent()
                  && first.context().find(subscribe.relation().id()).isEmpty());
    }

    /** {@code atFirst} is present for a later try of a named write. */
    private Bound bindNow(
        Session session, List<Expr.Literal> values, Optional<SessionValues> atFirst) {
      Function<SessionContext, Bound> binding =
          context ->
              new Bound(Binder.bind(parsed, atFirst.map(context::with).orElse(context)), context);
      Bound bound = checked(session, values, binding);
      return bound.context().mustBeConfirmedFor(bound.statement()) && !bound.context().isConfirmed()
          ? checked(session, values, binding)
          : bound;
    }

    /** A view keeps the zone that its session has now, and must go on to compute the same. */
    private Function<Catalog, Definition> binderOfDefinition(
        Session session, List<Expr.Literal> values, Definition first, SessionContext firstContext) {
      ZoneId zone = session.zone();
      List<String> searchPath = new SessionContext(session, values).searchPath();
      long token = firstContext.statementToken().orElseThrow();
      return catalog ->
          SessionMeter.running(
              session,
              () -> {
                SessionContext context =
                    new SessionContext(session, values, catalog, zone, searchPath, token);
                Definition again = ((Statement.Define) Binder.bind(parsed, context)).definition();
                // One that named no relation has no catalog, and a fetch would bind it again.
                Catalog then = firstContext.catalogAtHand().orElse(catalog);
                TypedOperations.checkComputesTheSame(first, then, again, catalog);
                return again;
              });
    }

    Statement statement(Session session) {
      return checked(session, List.of(), context -> Binder.bind(parsed, context));
    }

    /**
     * Where PostgreSQL would wait for a lock and then plan again, this binds again until the plan
     * holds.
     */
    private Result run(
        Session session,
        List<Expr.Literal> values,
        Bound first,
        Consumer<Optional<List<Field>>> checkFields)
        throws IOException {
      try (ViewPauses pauses = new ViewPauses(session)) {
        return run(session, values, first, checkFields, pauses);
      }
    }

    private Result run(
        Session session,
        List<Expr.Literal> values,
        Bound first,
        Consumer<Optional<List<Field>>> checkFields,
        ViewPauses pauses)
        throws IOException {
      Bound bound = first;
      Optional<SessionValues> atFirst = Optional.empty();
      for (int attempt = 0; ; attempt++) {
        if (bound.statement() instanceof Statement.Define define
            && pauses.awaitOthers(define.definition())) {
          bound = bindNow(session, values, atFirst);
        }
        Statement statement = bound.statement();
        if (statement instanceof Statement.Write) {
          // Drivers send a statement again after this error, so it must come before the write.
          checkFields.accept(statement.fields());
        } else if (statement instanceof Statement.Define define) {
          session
              .deferred()
              .definitions()
              .bindAgainWith(
                  binderOfDefinition(session, values, define.definition(), bound.context()));
        }
        Optional<WriteId> name = session.versions().nextWriteId();
        boolean hadChanges = session.deferred().hasChanges();
        // An error may then be an earlier statement's, whose rows a new try would leave out.
        boolean followsHeld = session.runner().holdsInserts();
        if (name.isPresent()) {
          session
              .versions()
              .noteBinding(
                  bound.context().returningFunctionsHash(), Optional.of(bound.context().values()));
        }
        try {
          session.guardReadsWith(bound.context().readGuard());
          SessionContext context = bound.context();
          session.checkBindingWith(() ->
              context.checkNotOutdated(
                  statement instanceof Statement.CreateAs
                      || statement instanceof Statement.Define));
          session.readGuard().run();
          if (session.settings().get(Setting.READ_MODE).equals("latest")) {
            session.versions().saw(bound.context().newestDefinitionVersion());
          }
          return session.runner().run(statement).withFields(session.runner().fields(statement));
        } catch (SessionValues.OthersAtFirst others) {
          atFirst = Optional.of(others.first);
          session.deferred().startOverUnder(name);
          bound = bindNow(session, values, atFirst);
          continue;
        } catch (SqlException error) {
          boolean isOutdated =
              error.state().equals(SqlState.OUTDATED_PLAN)
                  && !Conflicts.isConflict(error)
                  && !(statement instanceof Statement.Commit);
          // Another relation may have its name by now. A write's own name is tied to its table.
          boolean mayBeSwapped =
              (statement instanceof Statement.Select
                      || (statement instanceof Statement.CopyOut copy
                          && copy.source() instanceof Statement.Select)
                      || (statement instanceof Statement.Define define
                          && define.definition().definedName().isPresent())
                      || statement instanceof Statement.Write)
                  && name.equals(session.versions().nextWriteId())
                  && !followsHeld
                  && hadChanges == session.deferred().hasChanges()
                  && ((Violations.isDropped(error) && bound.context().namesDroppedRelation())
                      || (StaleWrites.isConflict(error) && !session.deferred().isDeferring()));
          if (!isOutdated && !mayBeSwapped) {
            throw error;
          }
          session.deferred().definitions().checkMayWaitAgain(error, attempt);
          if (statement instanceof Statement.Define define) {
            pauses.noteLost(define.definition());
          }
        }
        Catalogs.awaitChange(session, attempt);
        bound = bindNow(session, values, atFirst);
      }
    }

    private <T> T checked(
        Session session, List<Expr.Literal> values, Function<SessionContext, T> binding) {
      Function<SessionContext, T> attempt =
          context -> SessionMeter.binding(session, () -> binding.apply(context));
      SessionContext first = new SessionContext(session, values);
      try {
        T bound = attempt.apply(first);
        if (first.wasCurrent(parsed.writes())) {
          return bound;
        }
      } catch (SqlException error) {
        session.transaction().checkNotFailed();
        if (error.state().equals(SqlState.UNAVAILABLE) && parsed.writes()) {
          // This ends a connection on which no write can succeed any more.
          session.database().checkRoomForWrite();
        }
        if (!Catalogs.mayBeOutdated(error) || first.isConfirmed()) {
          throw error;
        }
      }
      return attempt.apply(new SessionContext(session, values));
    }
  }

  /** A text with no statement in it. */
  record Empty() implements Command {
    @Override
    public Prepared prepare(Session session, List<Type> declared) {
      List<Type> types =
          declared.stream().map(type -> type.equals(Type.UNKNOWN) ? Type.TEXT : type).toList();
      return new Prepared(this, types, Optional::empty, Formats.TEXT);
    }

    @Override
    public Portal bind(Session session, List<Expr.Literal> values, Formats formats) {
      return new Portal(session, Optional.empty(), formats, _ -> Result.done(""));
    }

    @Override
    public long heapBytes() {
      return 0;
    }
  }
}
