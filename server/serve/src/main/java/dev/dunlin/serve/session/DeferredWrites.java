package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.plan.Violations;
import dev.dunlin.rows.transaction.Commit;
import dev.dunlin.rows.transaction.SavedRows;
import dev.dunlin.rows.transaction.TableReads;
import dev.dunlin.rows.transaction.Workspace;
import dev.dunlin.sql.Statement;
import java.io.IOException;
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

  private static final int BULK_ROWS_MIN = 100;

  /** What is fixed by a transaction's first write. */
  private static final class Naming {
    final Optional<WriteId> name;
    final Optional<NamedTransaction> named;

    /** New rows of a table with no key get their ids from it. */
    final String seed = UUID.randomUUID().toString();

    long writeCount;

    Naming(Optional<WriteId> name, Optional<NamedTransaction> named) {
      this.name = name;
      this.named = named;
    }
  }

  record Savepoint(int undoCount, int writeCount, DeferredDefinitions.Savepoint definitions) {}

  private final Session session;
  private final DeferredDefinitions definitions;
  private final OtherFailures otherFailures = new OtherFailures(this::namedWriteCount);

  private @Nullable Workspace workspace;
  private @Nullable Naming naming;
  private TableReads reads = new TableReads();
  private boolean isDeferring;

  /** Whether the statements that were sent along with the running one have had a write_id. */
  private boolean requestHasName;

  /** The request's name, if that has turned out to stand for its first write alone. */
  private Optional<WriteId> nameOfLoneWrite = Optional.empty();

  private boolean hasSavedBeforeLoneWrite;

  DeferredWrites(Session session) {
    this.session = session;
    definitions = new DeferredDefinitions(session);
  }

  DeferredDefinitions definitions() {
    return definitions;
  }

  TableReads reads() {
    return reads;
  }

  /** Whether the running write waits for a commit. */
  boolean isDeferring() {
    return isDeferring;
  }

  /** Whether the running write has turned out to repeat one that ran alone. */
  boolean repeatsLoneWrite() {
    return nameOfLoneWrite.isPresent();
  }

  /** What earlier tries have made of the open transaction's name, once a write has claimed it. */
  NameUse earlierUse() {
    return named().map(NamedTransaction::earlierUse).orElse(NameUse.NONE);
  }

  OtherFailures otherFailures() {
    return otherFailures;
  }

  boolean isNamed() {
    return naming != null && naming.name.isPresent();
  }

  /** Whether a write would now run without the name that its request had. */
  boolean hasUsedName() {
    return requestHasName && session.versions().nextWriteId().isEmpty();
  }

  /** A name that was set in an earlier request's block is for that block alone. */
  void beginStatement() {
    requestHasName |=
        !session.transaction().inBlock() && session.versions().nextWriteId().isPresent();
  }

  void endRequest() {
    requestHasName = false;
    nameOfLoneWrite = Optional.empty();
  }

  /** Outside a block, another write_id ends the writes that the last one names. */
  void changeName(Optional<String> text) {
    if (!session.transaction().inBlock() && (isNamed() || definitions.waitsUnderName())) {
      commit();
    }
    session.versions().setWriteId(text);
    nameOfLoneWrite = Optional.empty();
    requestHasName = session.versions().nextWriteId().isPresent();
  }

  /** The running write has sent nothing, and is to run again. */
  void startOverUnder(Optional<WriteId> name) {
    session.versions().restoreWriteId(name);
    nameOfLoneWrite = Optional.empty();
  }

  /** For the write that is about to run. */
  void decide(boolean isLast) {
    isDeferring = session.transaction().inBlock() || hasChanges() || !isLast;
    if (!isDeferring) {
      // A commit of nothing could still fail, and that after this write is saved.
      discard();
    }
  }

  /**
   * Some statements make sense only once the writes are saved. Outside a block they end the wait.
   */
  void prepareFor(Statement statement) throws IOException {
    boolean writes = statement instanceof Statement.Write || statement instanceof Statement.CopyIn;
    boolean mayWait =
        writes || statement instanceof Statement.CreateAs || statement instanceof Statement.Define;
    boolean hasName = session.versions().nextWriteId().isPresent();
    if (writes && nameOfLoneWrite.isPresent()) {
      if (!hasSavedBeforeLoneWrite) {
        // It is no repeat after all, so the write that is saved is another request's.
        session.transaction().endRequest();
      }
      throw NamedWrite.usedForAnother(nameOfLoneWrite.get());
    }
    if (writes && hasUsedName()) {
      throw SqlException.notSupported("a write after the statement that has used up the write_id")
          .withDetail(
              "A repeat would count it twice. Set another write_id before it, or RESET write_id.");
    }
    if (session.transaction().inBlock() || (writes && isNamed())) {
      if (asksForVersion(statement) && (writes || hasChanges())) {
        throw new SqlException(SqlState.NOT_SUPPORTED, "a write has no version before its COMMIT")
            .withDetail("Use SHOW last_version after COMMIT, or write outside a transaction.");
      }
      if (subscribed(statement).filter(definitions::waitsFor).isPresent()) {
        throw SqlException.notSupported(
            "SUBSCRIBE to a relation whose definition waits for COMMIT");
      }
      isDeferring = true;
      return;
    }

    if (asksForVersion(statement) || subscribed(statement).isPresent()) {
      boolean wasBoundByDraft = definitions.hasSteps() && !(statement instanceof Statement.Show);
      commit();
      isDeferring = false;
      if (wasBoundByDraft) {
        throw new SqlException(SqlState.OUTDATED_PLAN, "its relations have just been committed");
      }
    } else if (mayWait) {
      if (hasName && !isNamed()) {
        commit();
      }
      boolean needsCommit =
          statement instanceof Statement.Define(Definition definition)
              && definition.needsPreparedCommit();
      // Only a commit checks that what it drops is as it was read.
      boolean mayNeedGuard = statement instanceof Statement.Define && !hasName && reads.isAnyUsed();
      decide(session.isLast(statement) && !needsCommit && !mayNeedGuard);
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

  private static Optional<Relation> subscribed(Statement statement) {
    return switch (statement) {
      case Statement.CopyOut copy -> subscribed(copy.source());
      case Statement.Declare declare -> subscribed(declare.source());
      case Statement.Subscribe subscribe -> Optional.of(subscribe.relation());
      default -> Optional.empty();
    };
  }

  /** The query as the session sees it. */
  Query overlaid(Query query) {
    return workspace == null && !definitions.hasSteps()
        ? query
        : workspace().overlaid(query, definitions.columns(), session.transaction()::start);
  }

  /** Runs a write statement, unless its transaction has been committed before under its name. */
  Database.Saved answer(Relation.Table table, boolean returning, NamedTransaction.Write write)
      throws IOException {
    if (!isDeferring) {
      return write.run();
    }
    Optional<WriteId> name = session.versions().nextWriteId();
    if (name.isPresent() && definitions.hasSteps()) {
      throw DeferredDefinitions.underName();
    }
    if (naming == null && name.isPresent()) {
      NamedTransaction transaction = new NamedTransaction(session, name.get());
      // How a request's bytes arrive decides whether it is a transaction, so its tries may differ.
      if (!session.transaction().inBlock() && transaction.repeatsLoneWrite(table)) {
        transaction.close();
        isDeferring = false;
        nameOfLoneWrite = name;
        hasSavedBeforeLoneWrite = session.transaction().hasRequestWritten();
        return write.run();
      }
      naming = new Naming(name, Optional.of(transaction));
    }
    Optional<NamedTransaction> named = naming().named;
    return named.isPresent() ? named.get().answer(table, returning, write) : write.run();
  }

  /** The answer of a lone write whose name has been committed, if that was with the same write. */
  Database.Saved repeatCommitted(WriteId name, Statement.Write write) throws IOException {
    session.versions().restoreWriteId(Optional.of(name));
    isDeferring = true;
    try {
      Database.Saved first =
          answer(
              write.table(),
              write.returning().isPresent(),
              () -> {
                throw Violations.unknownOutcome("its name has just been forgotten");
              });
      return first.atLeastAt(session.versions().versionOf(this::commit));
    } finally {
      discard();
      isDeferring = false;
    }
  }

  private Naming naming() {
    if (naming == null) {
      naming = new Naming(Optional.empty(), Optional.empty());
    }
    checkName(naming);
    return naming;
  }

  /** Runs a write in the workspace. Under a name, call it only from within {@link #answer}. */
  Database.Saved save(Relation.Table table, Mutation mutation, boolean returning) {
    if (DraftCatalog.isDraft(table.id())) {
      throw SqlException.notSupported("writing to a source's rejects before that is committed");
    }
    if (definitions.rebuildsViewsOver(table)) {
      // The rows are saved in the last version of the old views, whose plans would misread them.
      throw SqlException.notSupported(
              "writing to a table in the transaction that has changed a column which its materialized views use")
          .withDetail("Write before the ALTER TABLE, or after the COMMIT.");
    }
    Naming names = naming();
    reads.noteUse();
    Mutation filled = NewRows.prepare(TextGrowth.limit(mutation), table, Optional.empty(), session);
    Workspace.Written written =
        write(table, filled, new WriteId(names.seed, ++names.writeCount), returning);
    return new Database.Saved(0, written.rowCount(), new LongColumn(new long[0]), written.rows());
  }

  private Workspace.Written write(
      Relation.Table table, Mutation mutation, WriteId id, boolean returning) {
    boolean isRecent = session.freshRead().isRecent();
    boolean isFresh = session.freshRead().servesRunningStatement();
    // JDBC sends a batch as many small requests. New rows need no fresh read for each, since the
    // commit finds a key that was taken just before. Only an error must be confirmed by one.
    ClusterReader reader = new ClusterReader();
    SavedRows saved = new SavedRows(reader, isFresh);
    if (isRecent
        && mutation instanceof Mutation.Insert insert
        && !insert.skipConflicts()
        && insert.rows().size() >= BULK_ROWS_MIN
        && table.options().revision().isEmpty()) {
      saved.allowStaleReads();
    }
    Workspace.Written written = workspace().write(table, mutation, id, saved, returning);
    // Keys that the transaction has written before are not looked up: the commit checks their rows.
    reads.noteUse(table, mutation, Math.min(reader.firstVersion, session.versions().floor()));
    return written;
  }

  /** A repeat that was grouped in another way would count twice. */
  private void checkName(Naming names) {
    if (session.transaction().inBlock() && !names.name.equals(session.versions().nextWriteId())) {
      throw SqlException.notSupported("changing write_id after a transaction's first write")
          .withDetail("One write_id names the whole transaction. Set it before the first write.");
    }
  }

  /** Saves what has waited. Whatever the outcome, nothing waits afterwards. */
  void commit() {
    Naming names = naming;
    if (definitions.waitsUnderName()) {
      try {
        definitions.commitUnderName();
      } finally {
        discard();
      }
      return;
    }
    try {
      if (names != null) {
        checkName(names);
        session.waiter().checkCanceled();
      }
      if (definitions.isEmpty()) {
        saveRows(Optional.empty());
      } else {
        workspace().discard(definitions::drops);
        definitions.commit(workspace().changedTables(), reads, this::saveRows);
      }
    } catch (SqlException error) {
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN) && !isNamed()
          ? error.withDetail((error.detail() + " " + Writes.NOT_REPEATABLE).strip())
          : error;
    } finally {
      discard();
    }
  }

  private void saveRows(Optional<Database.TableChanges> tables) {
    if (naming == null && tables.isEmpty()) {
      return;
    }
    Commit commit =
        new Commit(
            session.database(),
            Writes::outcome,
            version -> {
              session.versions().wrote(version);
              session.transaction().noteWrite();
            });
    if (named().isPresent()) {
      named().get().commit(commit, workspace(), tables);
    } else {
      commit.run(workspace(), session.memory(), Optional.empty(), tables);
    }
  }

  void discard() {
    if (isNamed()) {
      session.versions().setWriteId(Optional.empty());
    }
    named().ifPresent(NamedTransaction::close);
    naming = null;
    otherFailures.clear();
    reads = new TableReads();
    definitions.discard();
    if (workspace != null) {
      workspace.close();
      workspace = null;
    }
  }

  Catalog visible(Catalog whole) {
    return definitions.visible(whole);
  }

  Savepoint savepoint() {
    return new Savepoint(workspace().savepoint(), namedWriteCount(), definitions.savepoint());
  }

  private int namedWriteCount() {
    return named().map(NamedTransaction::savepoint).orElse(0);
  }

  void rollBackTo(Savepoint savepoint) {
    workspace().rollBackTo(savepoint.undoCount());
    named().ifPresent(named -> named.rollBackTo(savepoint.writeCount()));
    definitions.rollBackTo(savepoint.definitions(), workspace()::narrow);
  }

  void forgetSavepoints() {
    workspace().forgetSavepoints();
  }

  private Optional<NamedTransaction> named() {
    return naming == null ? Optional.empty() : naming.named;
  }

  boolean hasChanges() {
    // The repeat of a named transaction has its changes in the cluster already.
    return isNamed() || !definitions.isEmpty() || (workspace != null && workspace.hasChanges());
  }

  private Workspace workspace() {
    if (workspace == null) {
      workspace = new Workspace(session.database(), session.memory());
    }
    return workspace;
  }

  private final class ClusterReader implements SavedRows.Reader {
    long firstVersion = Long.MAX_VALUE;

    @Override
    public Batch read(Query asked, Relation.Table seen, Batch keys, boolean fresh) {
      boolean isAltered = definitions.waitsFor(seen);
      Query query = isAltered ? asked.withRows(definitions.columns().filled(asked.rows())) : asked;
      Relation.Table table =
          isAltered
              ? (Relation.Table)
                  session.database().catalog().find(seen.id()).orElseThrow(Violations::dropped)
              : seen;
      try {
        return new SettledSearch(session, query)
            .lookUp(
                table,
                keys,
                mustBeFresh -> {
                  Database.Answer answer =
                      new Reads(session).readForTransaction(query, fresh || mustBeFresh);
                  firstVersion = Math.min(firstVersion, answer.version());
                  return answer;
                });
      } catch (IOException gone) {
        throw ended(gone);
      }
    }

    @Override
    public List<Batch> tombstones(RelationId table, Batch keys) {
      try {
        return session.waiter().await(session.database().tombstones(table, keys));
      } catch (IOException gone) {
        throw ended(gone);
      }
    }

    /** The node itself ends the input of a connection from before an outage. */
    private static SqlException ended(IOException gone) {
      return new SqlException(
          SqlState.UNAVAILABLE, "the connection has ended, and nothing was saved: " + gone);
    }
  }
}
