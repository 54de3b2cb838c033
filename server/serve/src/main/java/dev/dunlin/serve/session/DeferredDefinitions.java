package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.User;
import dev.dunlin.rows.transaction.PendingColumns;
import dev.dunlin.rows.transaction.PendingDefinitions;
import dev.dunlin.rows.transaction.TableReads;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Decides what becomes of the definitions of a transaction. A new relation is created at once, so
 * that the session can use it in every way, but is hidden from all others until the commit. Every
 * other definition waits for the commit, and so does a new view that rests on one of those.
 */
final class DeferredDefinitions {
  /** The node drops what was rolled back in any case. A session waits only to go on without it. */
  private static final long ROLLBACK_WAIT_SECONDS = 2;

  /** About five seconds' worth. */
  private static final int WAITS_WHILE_HOLDING_MAX = 20;

  record Savepoint(int stepCount, int holderCount) {}

  private final Session session;
  private final PendingDefinitions pending;

  /** Binds the running statement again, if that is a definition. */
  private Function<Catalog, Definition> binder =
      _ -> {
        throw new IllegalStateException("no definition is running");
      };

  /** The try of the running statement, if that is a definition with a name. */
  private Optional<NamedDefinition> running = Optional.empty();

  /**
   * The one that waits, which is then all that does. Its client may want its answer before it says
   * that nothing follows.
   */
  private Optional<NamedDefinition> waiting = Optional.empty();

  DeferredDefinitions(Session session) {
    this.session = session;
    pending = new PendingDefinitions(session.database(), () -> session.principal().id());
  }

  boolean isEmpty() {
    return !hasSteps() && pending.holderCount() == 0;
  }

  /** Whether any definition waits for the commit. */
  boolean hasSteps() {
    return pending.stepCount() > 0;
  }

  /** Of the relations that it has made, and not committed. */
  List<String> createdNames() {
    return pending.createdNames();
  }

  boolean isAsCreated(String table) {
    return pending.isAsCreated(table, session.database().catalog());
  }

  void bindAgainWith(Function<Catalog, Definition> again) {
    binder = again;
  }

  void begin(NamedDefinition named) {
    running = Optional.of(named);
  }

  void end() {
    running = Optional.empty();
  }

  /** For the running statement's own definition, just before it is sent. */
  Optional<Ticket> ticket(String tag) {
    return running.map(named -> named.ticket(tag));
  }

  boolean waitsUnderName() {
    return waiting.isPresent() && hasSteps();
  }

  void checkMayRun(Statement statement) {
    if (waitsUnderName()
        && (statement instanceof Statement.Write
            || statement instanceof Statement.CopyIn
            || statement instanceof Statement.Define
            || statement instanceof Statement.CreateAs)) {
      throw underName();
    }
  }

  Catalog visible(Catalog whole) {
    return pending.visible(whole);
  }

  PendingColumns columns() {
    return new PendingColumns(visible(session.database().catalog()), pending.savedWidths());
  }

  /** Whether no shard has a relation yet as the transaction sees it. */
  boolean waitsFor(Relation relation) {
    return DraftCatalog.isDraft(relation.id()) || pending.savedWidths().containsKey(relation.id());
  }

  boolean drops(RelationId table) {
    return pending.drops(table);
  }

  /** Under a name, only the commit may make it, since a repeat takes what is made as done. */
  boolean mayCreateNow(Definition definition) {
    return definition.definedName().isPresent()
        && !session.hasWriteId()
        && !session.deferred().isNamed()
        && (pending.isIndependent(definition, session.database().catalog())
            || pending.isIndependent(definition, Catalogs.confirmed(session.database())));
  }

  boolean rebuildsViewsOver(Relation.Table table) {
    return pending.rebuildsViewsOver(table.id());
  }

  /** Starts to create a relation that only this transaction sees. */
  PendingDefinition create(Definition creation) {
    StagedName holder = pending.hold(creation.definedName().orElseThrow());
    return new PendingDefinition(session, new Definition.Uncommitted(creation, holder));
  }

  /**
   * Call before a definition is tried again. Two transactions could each wait for a relation of the
   * other, and no node knows of both.
   */
  void checkMayWaitAgain(SqlException error, int attempt) {
    if (attempt >= WAITS_WHILE_HOLDING_MAX
        && pending.holderCount() > 0
        && error.getMessage().equals(Violations.heldUp().getMessage())) {
      throw new SqlException("40P01", "possible deadlock: " + error.getMessage())
          .withDetail("That one may be waiting for this transaction. Run it again.");
    }
  }

  void noteMade(StagedName holder) {
    pending.noteMade(holder);
  }

  /** For a creation that has failed, or had nothing to do. */
  void release(StagedName holder) {
    pending.release(holder);
  }

  /** Throws what the definition would. Returns false if it has nothing to do. */
  boolean add(Definition definition) {
    checkMayWait();
    Catalog whole = Catalogs.confirmed(session.database());
    boolean isKept = SessionMeter.planning(session, () -> pending.add(definition, binder, whole));
    waiting = isKept ? running : waiting;
    return isKept;
  }

  /** Has the commit give a staged table its name. */
  void addRenaming(Definition renaming, StagedName staged) {
    checkMayWait();
    pending.addRenaming(renaming, staged);
    waiting = running;
  }

  /** The repeat of a transaction knows only its rows, and would make these once more. */
  private void checkMayWait() {
    if (running.isPresent() && session.deferred().hasChanges()) {
      throw underName();
    }
  }

  static SqlException underName() {
    return SqlException.notSupported("a definition beside other changes under one write_id")
        .withDetail("Send that statement in a transaction of its own.");
  }

  /** As {@link DefinitionCommit#run}. */
  void commit(
      Set<RelationId> written,
      TableReads reads,
      Consumer<Optional<Database.TableChanges>> saveRows) {
    new DefinitionCommit(session, pending, Optional::empty).run(written, reads, saveRows);
  }

  void commitUnderName() {
    NamedDefinition named = waiting.orElseThrow();
    named.commit(tag ->
        new DefinitionCommit(session, pending, () -> Optional.of(named.ticket(tag)))
            .run(Set.of(), new TableReads(), _ -> {}));
  }

  Savepoint savepoint() {
    return new Savepoint(pending.stepCount(), pending.holderCount());
  }

  /** {@code narrow} hears of each table that loses columns, as it is to be again. */
  void rollBackTo(Savepoint savepoint, Consumer<Relation.Table> narrow) {
    for (PendingDefinitions.Step step :
        pending.steps().subList(savepoint.stepCount(), pending.stepCount()).reversed()) {
      step.widened().ifPresent(narrow);
      pending.remove(pending.stepCount() - 1);
    }
    List<StagedName> holders =
        pending.holders().subList(savepoint.holderCount(), pending.holderCount());
    holders.forEach(pending::release);
    rollBack(holders);
  }

  /** Undoes what some holders have created or prepared. */
  void rollBack(List<StagedName> holders) {
    if (!holders.isEmpty()) {
      var _ =
          session
              .database()
              .define(new Definition.Rollback(holders), User.ADMIN.id())
              .handle((_, _) -> true)
              .completeOnTimeout(false, ROLLBACK_WAIT_SECONDS, TimeUnit.SECONDS)
              .join();
    }
  }

  void discard() {
    if (!isEmpty()) {
      rollBackTo(new Savepoint(0, 0), _ -> {});
    }
    waiting = Optional.empty();
  }
}
