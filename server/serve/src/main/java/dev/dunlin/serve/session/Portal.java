package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.rows.wire.Replies;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A statement with its parameters in place, and how far it has run. A cursor is one too. */
public final class Portal {
  /** Runs the statement. */
  interface Action {
    /** {@code checkFields} throws if the client could not take rows with the given columns. */
    Result run(Consumer<Optional<List<Field>>> checkFields) throws IOException;
  }

  /** When a portal is closed, unless the client does it sooner. */
  enum Life {
    TRANSACTION,
    SESSION_IF_COMMITTED,
    SESSION
  }

  /** What its statement means for a query that is bound and has not run. */
  enum Kind {
    QUERY,
    HARMLESS,
    OTHER;

    static Kind of(Statement statement) {
      return switch (statement) {
        case Statement.Select _ -> QUERY;
        case Statement.Commit _, Statement.Rollback _ -> HARMLESS;
        default -> OTHER;
      };
    }
  }

  private final Session session;
  private Kind kind = Kind.OTHER;
  private Optional<List<Field>> fields;
  private final Formats formats;
  private @Nullable Action action;
  private Life life = Life.TRANSACTION;
  private @Nullable Result result;

  /** Why it failed, if it ran before the client asked for its rows. */
  private @Nullable SqlException earlyError;

  /** Its place among the session's cursors, or 0 if it is none. */
  private long cursorNumber;

  /** Whether the client has yet to be told of its columns, so that they may still change. */
  private boolean isUntold;

  /** Whether it resumes a view that has since been replaced, and so has the columns of then. */
  private boolean hasFormerColumns;

  /** Whether a FETCH has taken some of its rows, and has not ended. */
  private boolean isInFetch;

  Portal(Session session, Optional<List<Field>> fields, Formats formats, Action action) {
    this.session = session;
    this.fields = fields;
    this.formats = formats;
    this.action = action;
  }

  /** This portal without its plan, which can be far larger than its text and parameters. */
  public Portal boundAgainBy(Supplier<Portal> binding) {
    return new Portal(session, fields, formats, check -> binding.get().result(check)).as(kind);
  }

  Portal as(Kind newKind) {
    kind = newKind;
    return this;
  }

  Portal withFormerColumns(boolean has) {
    hasFormerColumns = has;
    return this;
  }

  boolean hasFormerColumns() {
    return hasFormerColumns;
  }

  public Optional<List<Field>> fields() {
    return fields;
  }

  public Formats formats() {
    return formats;
  }

  /**
   * As for a simple query: describes the rows once the statement has succeeded, then sends them.
   */
  public void executeWhole() throws IOException {
    startBoundQueries();
    session.beginStatement();
    Result all = result(_ -> {});
    fieldsOf(all).ifPresent(present -> session.replies().rowDescription(present, formats));
    send(all, OptionalLong.empty());
  }

  /**
   * Notes that the client knows nothing of its columns, and will go by the portal's description.
   */
  public void markUntold() {
    isUntold = true;
  }

  public boolean isUntold() {
    return isUntold;
  }

  /** The columns, for a client that will decode the rows by them. */
  public Optional<List<Field>> describe() {
    isUntold = false;
    return fields;
  }

  /**
   * Runs the statement, unless it has run. Until it is described, it takes the columns that it
   * gets.
   */
  public void start() throws IOException {
    if (action != null) {
      startBoundQueries();
      session.beginStatement();
      Optional<List<Field>> given = fieldsOf(result());
      fields = isUntold ? given : fields;
    }
  }

  /** A query sees the session's rows as they were when it was bound, as in PostgreSQL. */
  private void startBoundQueries() throws IOException {
    if (kind == Kind.OTHER) {
      startBoundQueries(session);
    }
  }

  /** Call it before a client hears that a query is bound, which must then see no later commit. */
  public static void startBoundQueries(Session session) throws IOException {
    if (session.transaction().hasFailed()) {
      return;
    }
    List<Portal> bound = new ArrayList<>();
    session.portals().forEach(bound::add);
    for (Portal other : bound) {
      if (other.kind == Kind.QUERY && other.action != null) {
        session.saveHeld();
        other.startEarly();
      }
    }
  }

  private void startEarly() throws IOException {
    try {
      start();
    } catch (SqlException error) {
      if (error.state().equals(SqlState.CANCELED)) {
        throw error;
      }
      earlyError = error;
    }
  }

  /** Runs the statement the first time, and sends its next rows. */
  public void execute(OptionalLong countMax) throws IOException {
    if (action == null) {
      session.transaction().checkNotFailed();
      if (fields.isEmpty()) {
        throw cannotRun();
      }
    }
    if (action == null) {
      session.beginStatement();
      session.confirmGrants();
    }
    start();
    Result running = result();
    Prepared.checkSameTypes(fields, fieldsOf(running));
    send(running, countMax);
  }

  private Optional<List<Field>> fieldsOf(Result running) {
    return running.fields().or(() -> fields);
  }

  Result result() throws IOException {
    return result(given -> {
      if (!isUntold) {
        Prepared.checkSameTypes(fields, given);
      }
    });
  }

  private Result result(Consumer<Optional<List<Field>>> checkFields) throws IOException {
    Action once = action;
    if (once != null) {
      // The action holds the plan, which is not needed again.
      action = null;
      result = once.run(checkFields);
    }
    if (result == null) {
      throw earlyError == null ? cannotRun() : earlyError;
    }
    return result;
  }

  /** The rows of one FETCH. */
  Rows fetch(long count) throws IOException {
    Rows rows = result().rows().take(count);
    return countMax -> {
      Batch part = rows.next(countMax);
      isInFetch = part != null;
      return part;
    };
  }

  /** After an error. The client may have dropped the rows of its FETCH, so none may follow them. */
  void endIfInFetch() {
    if (isInFetch) {
      close();
    }
  }

  void declare(boolean hold) {
    cursorNumber = session.transaction().numberCursor();
    life = hold ? Life.SESSION_IF_COMMITTED : Life.TRANSACTION;
  }

  boolean isCursorAfter(long number) {
    return cursorNumber > number;
  }

  /** Returns whether the portal lives on. */
  boolean endTransaction(boolean committed) {
    if (committed && life == Life.SESSION_IF_COMMITTED) {
      life = Life.SESSION;
    }
    return life == Life.SESSION;
  }

  void close() {
    if (result != null) {
      result.rows().close();
    }
    result = null;
  }

  private void send(Result running, OptionalLong countMax) throws IOException {
    Replies replies = session.replies();
    if (countMax.isPresent()) {
      running.rows().beginFetch();
    }
    if (fields.isPresent()) {
      session.saveHeld();
    }
    ZoneId zone = session.zone();
    List<Field> columns = fieldsOf(running).orElse(List.of());
    if (!running.drain(
        session, countMax, (rows, row) -> replies.dataRow(columns, formats, zone, rows, row))) {
      session.backend().signal(Backend.Signal.PORTAL_SUSPENDED);
    } else if (running.tag().isEmpty()) {
      session.backend().signal(Backend.Signal.EMPTY_QUERY);
    } else {
      replies.commandComplete(running.tag());
    }
  }

  private static SqlException cannotRun() {
    return new SqlException("55000", "the portal cannot be run again");
  }
}
