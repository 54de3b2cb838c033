package dev.dunlin.serve.session;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.transaction.PendingDrops;
import dev.dunlin.serve.transaction.PendingRetentions;
import dev.dunlin.serve.transaction.PendingTables;
import dev.dunlin.serve.transaction.PendingTables.Pending;
import dev.dunlin.sql.Statement;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The definitions that wait for a commit: those that destroy rows, and the naming of staged tables.
 * The commit makes them all in one step. Every other definition takes effect at once.
 */
final class DeferredDefinitions {
  record Savepoint(int dropCount, int tableCount, int retentionCount) {}

  private final Session session;
  private final PendingDrops drops = new PendingDrops();
  private final PendingRetentions retentions = new PendingRetentions();
  private final PendingTables tables;

  /** Discards the transaction's changes to the tables that are dropped. */
  private final Consumer<Predicate<RelationId>> discardWrites;

  /** The try of the running statement, if that is a definition with a name. */
  private Optional<NamedDefinition> running = Optional.empty();

  /**
   * The one that waits, which is then all that does. Its client may want its answer before it says
   * that nothing follows.
   */
  private Optional<NamedDefinition> waiting = Optional.empty();

  /** The columns that it adds. They wait too, since a name stands for one change of the catalog. */
  private List<Definition.ChangeTables.Altered> addedColumns = List.of();

  DeferredDefinitions(
      Session session, PendingTables tables, Consumer<Predicate<RelationId>> discardWrites) {
    this.session = session;
    this.tables = tables;
    this.discardWrites = discardWrites;
  }

  boolean isEmpty() {
    return drops.size() == 0 && tables.size() == 0 && retentions.size() == 0;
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
    return waiting.isPresent() && !isEmpty();
  }

  void checkMayRun(Statement statement) {
    // A read would lack the columns that wait.
    boolean addsColumns = addedColumns.stream().anyMatch(alter -> !alter.actions().isEmpty());
    if (addsColumns
        && (statement instanceof Statement.Source
            || statement instanceof Statement.Inspect
            || statement instanceof Statement.Declare
            || statement instanceof Statement.CopyOut)) {
      throw underName();
    }
    if (waitsUnderName()
        && (statement instanceof Statement.Write
            || statement instanceof Statement.CopyIn
            || statement instanceof Statement.Define
            || statement instanceof Statement.CreateAs)) {
      throw underName();
    }
  }

  void commitUnderName() {
    NamedDefinition named = waiting.orElseThrow();
    named.commit(
        tag -> define(prepareCommit().orElseThrow().change(), Optional.of(named.ticket(tag))));
  }

  boolean hasTables() {
    return tables.size() > 0;
  }

  /** Whether only this session has a table of this name. */
  boolean isPending(String name) {
    return hasTables()
        && tables.find(name, drops.hiddenIn(session.database().catalog())).isPresent();
  }

  /** Whether the name is free only once the transaction has committed. */
  boolean frees(String name) {
    return drops.covers(name);
  }

  Catalog visible(Catalog whole) {
    return tables.shownIn(drops.hiddenIn(whole));
  }

  void add(Pending table) {
    letWait(session.deferred().hasChanges());
    tables.add(table);
  }

  void add(Definition.Drop drop) {
    session.principal().checkAdministers("to drop a table");
    letWait(session.deferred().hasChanges());
    Catalog whole = Catalogs.confirmed(session.database());
    if (!drops.add(tables.withStagedNames(drop, drops.hiddenIn(whole)), whole)) {
      session.notice(Writes.nothingToDrop(drop));
    }
  }

  /** Keeps what would make rows expire, and returns what is left to be made now. */
  Optional<Definition.Alter> add(Definition.Alter alter) {
    session.principal().checkAdministers("to alter a table");
    Catalog whole = Catalogs.confirmed(session.database());
    Relation seen = visible(whole).find(alter.table()).orElse(null);
    if (seen == null && alter.ifExists()) {
      session.notice(Writes.nothingToAlter(alter));
      return Optional.empty();
    }
    Relation.Table table =
        Alteration.applyAll(new Definition.Alter(alter.table(), false, List.of()), seen);
    int waitingCount = retentions.size();
    boolean followsChanges = session.deferred().hasChanges();
    List<Alteration> rest = retentions.add(alter, table);
    if (retentions.size() > waitingCount) {
      letWait(followsChanges);
    }
    if (waitsUnderName()) {
      addedColumns = List.of(new Definition.ChangeTables.Altered(table.id(), rest));
      return Optional.empty();
    }
    // The cluster knows a staged table by another name.
    String name = whole.find(table.id()).orElseThrow().name();
    return Optional.of(new Definition.Alter(name, false, rest)).filter(_ -> !rest.isEmpty());
  }

  /** The repeat of a transaction knows only its rows, and would make these once more. */
  private void letWait(boolean followsChanges) {
    if (running.isPresent() && (session.transaction().inBlock() || followsChanges)) {
      throw underName();
    }
    waiting = running;
  }

  static SqlException underName() {
    return SqlException.notSupported(
            "DROP TABLE, CREATE TABLE AS or a shorter retention in a transaction with a write_id")
        .withDetail("Send that statement alone, under a write_id of its own.");
  }

  /** No drop is made early, and no table shows early if it holds what may be rolled back. */
  Optional<SqlException> whyCommitMustPrecede(Definition definition) {
    List<Pending> needed = tablesNeededBy(definition);
    if (drops.standInWayOf(definition)
        || needed.stream().map(Pending::name).anyMatch(drops::covers)) {
      return Optional.of(
          SqlException.notSupported("this definition after a DROP TABLE that is not committed")
              .withDetail(
                  "It takes effect at once, and would need the table to be gone for good. COMMIT first."));
    }
    return needed.stream()
        .filter(Pending::holdsUncommitted)
        .findFirst()
        .map(table ->
            SqlException.notSupported(
                    "this use of table \"%s\" before COMMIT".formatted(table.name()))
                .withDetail(
                    "It would show others a table that was made from writes that are not committed. COMMIT first."));
  }

  /** Names the staged tables that a definition uses. They show to everybody from now on. */
  void nameTablesFor(Definition definition) {
    for (Pending table : tablesNeededBy(definition)) {
      name(table, Optional.empty());
      tables.release(table::equals);
      if (session.transaction().inBlock()) {
        session.warn(
            new SqlException(
                Session.WARNING, "table \"%s\" now exists for everybody".formatted(table.name())));
      }
    }
  }

  /** Gives a staged table its name now. */
  void name(Pending table, Optional<Ticket> ticket) {
    define(new Definition.ChangeTables(List.of(), List.of(table.renaming())), ticket);
  }

  List<Pending> tablesWith(Predicate<RelationId> which) {
    return tables.all().stream().filter(table -> which.test(table.id())).toList();
  }

  /** Throws if the definitions cannot be made. Otherwise it gives them, for the commit to make. */
  Optional<Database.TableChanges> prepareCommit() {
    if (isEmpty()) {
      return Optional.empty();
    }
    List<Pending> kept = tablesWith(this::isKept);
    Definition.ChangeTables change =
        new Definition.ChangeTables(
            drops.tables(),
            Lists.concat(
                Lists.concat(addedColumns, retentions.all()).stream()
                    .filter(alter -> isKept(alter.table()))
                    .toList(),
                kept.stream().map(Pending::renaming).toList()));
    check(kept);
    discardWrites.accept(drops::covers);
    return Optional.of(new Database.TableChanges(change, session.principal().id()));
  }

  /** The cluster checks the same again, but by then a large commit may have saved some parts. */
  private void check(List<Pending> kept) {
    Catalog whole = Catalogs.confirmed(session.database());
    session.principal().checkAdministers("to change a table");
    drops.checkAgainst(whole);
    Catalog left = drops.hiddenIn(whole);
    List<String> building =
        session.database().viewStates().stream()
            .map(state -> state.view().name())
            .filter(name -> whole.find(name).isEmpty())
            .toList();
    for (Pending table : kept) {
      if (left.find(table.name()).isPresent() || building.contains(table.name())) {
        throw Violations.exists(table.name());
      }
    }
    Stream.concat(
            kept.stream().map(Pending::id),
            retentions.all().stream().map(Definition.ChangeTables.Altered::table))
        .filter(this::isKept)
        .filter(table -> whole.find(table).isEmpty())
        .findAny()
        .ifPresent(_ -> {
          throw Violations.dropped();
        });
  }

  Savepoint savepoint() {
    return new Savepoint(drops.size(), tables.size(), retentions.size());
  }

  void rollBackTo(Savepoint savepoint) {
    discardWrites.accept(tables.after(savepoint.tableCount())::contains);
    drops.keepFirst(savepoint.dropCount());
    tables.keepFirst(savepoint.tableCount());
    retentions.keepFirst(savepoint.retentionCount());
  }

  void discard() {
    rollBackTo(new Savepoint(0, 0, 0));
    waiting = Optional.empty();
    addedColumns = List.of();
  }

  private List<Pending> tablesNeededBy(Definition definition) {
    return tables.neededBy(definition).stream().filter(table -> isKept(table.id())).toList();
  }

  private boolean isKept(RelationId table) {
    return !drops.covers(table);
  }

  private void define(Definition definition, Optional<Ticket> ticket) {
    session
        .versions()
        .wrote(Waiter.outcome(PendingDefinition.send(session, definition, ticket)).version());
    session.transaction().noteWrite();
  }
}
