package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.StagedNames;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.serve.transaction.Commit;
import dev.dunlin.serve.transaction.PendingTables;
import dev.dunlin.serve.transaction.SavedRows;
import dev.dunlin.serve.transaction.Workspace;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a session's writes wait for a commit, and keeps those in a {@link Workspace}. In
 * a block all do. Outside one, the statements of a request are an implicit transaction, but its
 * only write can go straight to the shards if it is its last statement.
 */
final class DeferredWrites {
  /**
   * A fresh read waits for an epoch. Statements that were sent together were all sent before any
   * was answered, so one such read does for those that run this soon after it.
   */
  private static final Duration FRESH_FOR = Duration.ofMillis(200);

  private static final int BULK_ROWS_MIN = 100;

  /** Within this, each shard's rows make one piece, and so can all land in one version. */
  private static final int ONE_EPOCH_ROWS_MAX = 4096;

  /** What is fixed by a transaction's first write. */
  private static final class Naming {
    final Optional<WriteId> name;
    final Relation.Table firstTable;

    /** Stands for the name when new rows get their ids, so that a repeat makes the same ones. */
    final WriteId seed;

    final Fingerprint statements = new Fingerprint();
    @Nullable Fingerprint lastStatement;
    int insertCount;

    Naming(Optional<WriteId> name, Relation.Table firstTable) {
      this.name = name;
      this.firstTable = firstTable;
      seed = name.orElseGet(() -> new WriteId(UUID.randomUUID().toString(), 0));
    }
  }

  record Savepoint(int undoCount, DeferredDefinitions.Savepoint definitions) {}

  private final Session session;
  private final DeferredDefinitions definitions;

  private @Nullable Workspace workspace;
  private @Nullable Naming naming;
  private boolean isDeferring;
  private boolean hasReadInRequest;
  private long freshUntilNanos = System.nanoTime();

  DeferredWrites(Session session, StagedNames stagedNames) {
    this.session = session;
    definitions =
        new DeferredDefinitions(
            session,
            new PendingTables(stagedNames),
            isDropped -> {
              if (workspace != null) {
                workspace.discard(isDropped);
              }
            });
  }

  DeferredDefinitions definitions() {
    return definitions;
  }

  /** Whether the running write waits for a commit. */
  boolean isDeferring() {
    return isDeferring;
  }

  boolean isNamed() {
    return naming != null && naming.name.isPresent();
  }

  void beginRequest() {
    hasReadInRequest = false;
  }

  /** For the write that is about to run. */
  void decide(boolean isLast) {
    isDeferring = session.transaction().inBlock() || hasChanges() || !isLast;
  }

  /**
   * Some statements make sense only once the writes are saved. Outside a block they end the wait.
   */
  void prepareFor(Statement statement) throws IOException {
    boolean writes =
        statement instanceof Statement.Write
            || statement instanceof Statement.CopyIn
            || statement instanceof Statement.CreateAs;
    if (session.transaction().inBlock()) {
      if (asksForVersion(statement) && (writes || hasChanges())) {
        throw new SqlException(SqlState.NOT_SUPPORTED, "a write has no version before its COMMIT")
            .withDetail("Use SHOW last_version after COMMIT, or write outside a transaction.");
      }
      isDeferring = true;
    } else if (asksForVersion(statement)
        || subscribes(statement)
        || (writes && session.versions().nextWriteId().isPresent())) {
      commit();
      isDeferring = false;
    } else if (writes || statement instanceof Statement.Define(Definition.Drop _)) {
      decide(session.isLast(statement));
    }
  }

  private static boolean asksForVersion(Statement statement) {
    return switch (statement) {
      case Statement.Show show -> show.name().filter("last_version"::equalsIgnoreCase).isPresent();
      case Statement.Write write ->
          write.returning().stream()
              .flatMap(returning -> returning.columns().stream())
              .anyMatch(column -> column.inputs().get(write.table().fields().size()));
      default -> false;
    };
  }

  private static boolean subscribes(Statement statement) {
    return (statement instanceof Statement.CopyOut copy ? copy.source() : statement)
        instanceof Statement.Subscribe;
  }

  /** The query as the session sees it. */
  Query overlaid(Query query) {
    return workspace == null ? query : workspace.overlaid(query);
  }

  /** Runs a write in the workspace. If it {@code hasSearched}, it has just made a fresh read. */
  Database.Saved save(Relation.Table table, Mutation mutation, boolean hasSearched) {
    Naming names = naming == null ? new Naming(session.versions().nextWriteId(), table) : naming;
    naming = names;
    checkName(names);
    if (names.name.isPresent()) {
      // A repeat must find the table that the shards remember this name for, and not make another.
      definitions.nameEarly(definitions.tablesWith(table.id()::equals));
    }
    Fingerprint statement = session.versions().request();
    if (names.name.isPresent() && !statement.equals(names.lastStatement)) {
      names.lastStatement = statement;
      names.statements.add(statement.finish().array());
    }
    names.insertCount +=
        mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert ? 1 : 0;
    WriteId id =
        session
            .principal()
            .scoped(
                new WriteId(
                    "insert " + names.insertCount + " of " + names.seed.producer(),
                    names.seed.sequence()));
    Mutation filled =
        NewRows.prepare(
            TextGrowth.limit(mutation),
            table,
            names.name.map(_ -> id),
            session.transaction().start());
    Batch rows = write(table, filled, id, hasSearched);
    return new Database.Saved(0, rows.size(), new LongColumn(new long[0]), rows);
  }

  private Batch write(Relation.Table table, Mutation mutation, WriteId id, boolean hasSearched) {
    boolean isRecent = System.nanoTime() - freshUntilNanos < 0;
    boolean isFresh = hasSearched || (isRecent && hasReadInRequest);
    // JDBC sends a batch as many small requests. New rows need no fresh read for each, since the
    // commit finds a key that was taken just before. Only an error must be confirmed by one.
    if (!isFresh
        && isRecent
        && mutation instanceof Mutation.Insert insert
        && !insert.skipConflicts()
        && insert.rows().size() >= BULK_ROWS_MIN
        && table.options().revision().isEmpty()) {
      try {
        return workspace().write(table, mutation, id, new SavedRows(this::read, true));
      } catch (SqlException error) {
        if (!error.state().equals(SqlState.UNIQUE_VIOLATION)) {
          throw error;
        }
      }
    }
    return workspace().write(table, mutation, id, new SavedRows(this::read, isFresh));
  }

  /** A repeat that was grouped in another way would count twice. */
  private void checkName(Naming names) {
    if (session.transaction().inBlock() && !names.name.equals(session.versions().nextWriteId())) {
      throw SqlException.notSupported("changing write_id after a transaction's first write")
          .withDetail("One write_id names the whole transaction. Set it before the first write.");
    }
  }

  private Batch read(Query query, boolean fresh) {
    try {
      Batch rows = new Reads(session).readForTransaction(query, fresh);
      if (fresh) {
        hasReadInRequest = true;
        freshUntilNanos = System.nanoTime() + FRESH_FOR.toNanos();
      }
      return rows;
    } catch (IOException gone) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the client has gone: " + gone);
    }
  }

  /** Saves what has waited. Whatever the outcome, nothing waits afterwards. */
  void commit() {
    Naming names = naming;
    try {
      Runnable define = definitions.prepareCommit(names != null);
      if (names != null) {
        checkName(names);
        session.waiter().checkCanceled();
        Writes writes = new Writes(session, new Reads(session));
        names.name.ifPresent(name ->
            new NamedWrite(writes, name, names.statements, names.firstTable).registerSearch());
        new Commit(
                workspace(),
                session.database(),
                session.memory(),
                names.name,
                new SavedRows(this::read, false),
                (id, table, part) -> send(writes, id, table, part))
            .run();
      }
      define.run();
    } catch (SqlException error) {
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN) && !isNamed()
          ? error.withDetail(Writes.NOT_REPEATABLE)
          : error;
    } finally {
      discard();
    }
  }

  private long send(Writes writes, Optional<WriteId> id, Relation.Table table, Mutation part) {
    // A repeat may have other keys, so every shard must know the name.
    Database.Write write =
        new Database.Write(
            id.map(session.principal()::scoped),
            table,
            part,
            false,
            id.map(_ -> Database.Stretch.WHOLE),
            id.isEmpty() && part.rows().size() > 1 && part.rows().size() <= ONE_EPOCH_ROWS_MAX);
    Database.Saved saved = writes.send(write);
    session.versions().wrote(saved.version());
    return saved.rowCount();
  }

  void discard() {
    if (isNamed() || definitions.hasTables()) {
      session.versions().setWriteId(Optional.empty());
    }
    naming = null;
    definitions.discard();
    if (workspace != null) {
      workspace.close();
      workspace = null;
    }
  }

  Catalog visible(Catalog whole) {
    return definitions.visible(whole);
  }

  /** Returns whether the DROP now waits for the commit. If not, it is the caller's to run. */
  boolean defer(Definition.Drop drop) {
    if (!isDeferring || drop.kind() != Relation.Kind.TABLE) {
      return false;
    }
    definitions.add(drop);
    return true;
  }

  /** The definition takes effect at once, so what it may depend on can wait no longer. */
  void makeRoomFor(Definition definition) {
    List<PendingTables.Pending> needed = definitions.tablesNeededBy(definition);
    if (!needed.isEmpty() && !session.transaction().inBlock()) {
      commit();
    } else {
      definitions.nameEarly(needed);
      definitions.dropWhatStandsInWayOf(definition);
    }
  }

  Savepoint savepoint() {
    return new Savepoint(workspace().savepoint(), definitions.savepoint());
  }

  void rollBackTo(Savepoint savepoint) {
    workspace().rollBackTo(savepoint.undoCount());
    definitions.rollBackTo(savepoint.definitions());
  }

  void forgetSavepoints() {
    workspace().forgetSavepoints();
  }

  private boolean hasChanges() {
    return !definitions.isEmpty() || (workspace != null && workspace.hasChanges());
  }

  private Workspace workspace() {
    if (workspace == null) {
      workspace = new Workspace(session.database(), session.memory());
    }
    return workspace;
  }
}
