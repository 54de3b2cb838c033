package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Catalog;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.syntax.Limits;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The status and the savepoints of a transaction block. Its changes are {@link DeferredWrites}. */
final class Transaction {
  private enum State {
    IDLE,
    OPEN,
    FAILED
  }

  private static final int SAVEPOINTS_MAX = 10_000;

  private record Savepoint(
      String name,
      long cursorCount,
      DeferredWrites.Savepoint changes,
      Optional<Boolean> readOnly,
      Settings.Saved settings) {}

  private final Settings settings;
  private final DeferredWrites deferred;
  private final InstantSource clock;
  private final List<Savepoint> savepoints = new ArrayList<>();
  private State state = State.IDLE;
  private Optional<Boolean> readOnly = Optional.empty();
  private boolean hasQueried;

  /** No version can be held open. So REPEATABLE READ, as pg_dump asks for it, reads rows once. */
  private boolean isRepeatable;

  private boolean hasReadRows;
  private @Nullable Catalog listed;
  private long writes;

  /** Unlike the rest, this outlasts a COMMIT: it ends with the client's request. */
  private boolean hasRequestWritten;

  private long cursorCount;
  private @Nullable Instant start;

  Transaction(Settings settings, DeferredWrites deferred, InstantSource clock) {
    this.clock = clock;
    this.deferred = deferred;
    this.settings = settings;
  }

  boolean inBlock() {
    return state != State.IDLE;
  }

  boolean hasFailed() {
    return state == State.FAILED;
  }

  char status() {
    return switch (state) {
      case IDLE -> 'I';
      case OPEN -> 'T';
      case FAILED -> 'E';
    };
  }

  /** What {@code now()} gives: one time for the whole transaction. */
  Instant start() {
    if (start == null) {
      start = clock.instant();
    }
    return start;
  }

  /** Whether any statement has asked for {@link #start}. */
  boolean hasReadTime() {
    return start != null;
  }

  void begin() {
    state = State.OPEN;
  }

  void setModes(Statement.TransactionModes modes) {
    if (!hasQueried
        && modes.equals(
            new Statement.TransactionModes(Optional.of("repeatable read"), Optional.of(true)))) {
      isRepeatable = true;
      return;
    }
    checkIsolation(modes);
    if (modes.readOnly().equals(Optional.of(false))
        && isReadOnly()
        && (isRepeatable || hasQueried || !savepoints.isEmpty())) {
      throw new SqlException(
          "25001", "transaction read-write mode must be set before any query or savepoint");
    }
    readOnly = modes.readOnly().or(() -> readOnly);
  }

  /** From its first query on, a transaction that is read-only stays so. */
  void noteQuery() {
    hasQueried = true;
  }

  void noteReadOfRows() {
    if (isRepeatable && hasReadRows) {
      throw SqlException.notSupported("a second read of rows under REPEATABLE READ")
          .withDetail(
              "It could see a later version. Give pg_dump --schema-only or one --table, or use dunlin backup.");
    }
    hasReadRows = true;
  }

  /** The catalog that the system's relations show. */
  Catalog listed(Supplier<Catalog> newest) {
    if (isRepeatable && listed == null) {
      listed = newest.get();
    }
    return listed == null ? newest.get() : listed;
  }

  static void checkIsolation(Statement.TransactionModes modes) {
    modes
        .isolation()
        .filter(level -> !level.startsWith("read "))
        .ifPresent(level -> {
          throw SqlException.notSupported("the isolation level " + level)
              .withDetail("Each statement reads the newest version, as in READ COMMITTED.");
        });
  }

  boolean isReadOnly() {
    return isRepeatable
        || readOnly.orElse(settings.atTransactionStart(Setting.READ_ONLY).equals("on"));
  }

  void checkWritable(String command) {
    if (isReadOnly()) {
      throw new SqlException("25006", "cannot execute " + command + " in a read-only transaction");
    }
  }

  void checkNotFailed() {
    if (hasFailed()) {
      throw new SqlException(
          "25P02",
          "current transaction is aborted, commands ignored until end of transaction block");
    }
  }

  /** Notes a definition or a write that is saved, or may be. */
  void noteWrite() {
    writes++;
    hasRequestWritten = true;
  }

  boolean hasWritten() {
    return writes > 0;
  }

  boolean hasRequestWritten() {
    return hasRequestWritten;
  }

  void endRequest() {
    hasRequestWritten = false;
  }

  long numberCursor() {
    return ++cursorCount;
  }

  void save(String name) {
    requireBlock("SAVEPOINT");
    Limits.checkSize(savepoints.size() + 1L, SAVEPOINTS_MAX, "the transaction", "savepoints");
    savepoints.add(
        new Savepoint(name, cursorCount, deferred.savepoint(), readOnly, settings.save()));
  }

  void release(String name) {
    int place = find(name, "RELEASE SAVEPOINT");
    // As in PostgreSQL, the mode ends with its savepoint, though other settings stay.
    readOnly = savepoints.get(place).readOnly();
    savepoints.subList(place, savepoints.size()).clear();
    if (savepoints.isEmpty()) {
      deferred.forgetSavepoints();
    }
  }

  /** Returns the number of the last cursor that was declared before the savepoint. */
  long rollBackTo(String name) {
    int place = find(name, "ROLLBACK TO SAVEPOINT");
    Savepoint point = savepoints.get(place);
    savepoints.subList(place + 1, savepoints.size()).clear();
    deferred.rollBackTo(point.changes());
    settings.restore(point.settings());
    readOnly = point.readOnly();
    state = State.OPEN;
    return point.cursorCount();
  }

  private int find(String name, String command) {
    requireBlock(command);
    int place = savepoints.stream().map(Savepoint::name).toList().lastIndexOf(name);
    if (place < 0) {
      throw new SqlException("3B001", "savepoint \"" + name + "\" does not exist");
    }
    return place;
  }

  void requireBlock(String command) {
    if (!inBlock()) {
      throw new SqlException("25P01", command + " can only be used in transaction blocks");
    }
  }

  void fail() {
    state = inBlock() ? State.FAILED : State.IDLE;
  }

  /** Ends a block, or the statements that were sent together outside one. */
  void end(boolean committed) {
    deferred.discard();
    settings.endTransaction(committed);
    state = State.IDLE;
    readOnly = Optional.empty();
    hasQueried = false;
    isRepeatable = false;
    hasReadRows = false;
    listed = null;
    writes = 0;
    savepoints.clear();
    start = null;
  }
}
