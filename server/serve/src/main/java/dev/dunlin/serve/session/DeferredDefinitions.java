package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Violations;
import dev.dunlin.serve.transaction.PendingDrops;
import dev.dunlin.serve.transaction.PendingTables;
import dev.dunlin.serve.transaction.PendingTables.Pending;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * The definitions that wait for a commit: DROP TABLE, and the naming of the tables of CREATE TABLE
 * AS. All others take effect at once, so one that depends on these ends their wait.
 */
final class DeferredDefinitions {
  record Savepoint(int dropCount, int tableCount) {}

  private final Session session;
  private final PendingDrops drops = new PendingDrops();
  private final PendingTables tables;

  /** Discards the transaction's changes to the tables that are dropped. */
  private final Consumer<Predicate<RelationId>> discardWrites;

  DeferredDefinitions(
      Session session, PendingTables tables, Consumer<Predicate<RelationId>> discardWrites) {
    this.session = session;
    this.tables = tables;
    this.discardWrites = discardWrites;
  }

  boolean isEmpty() {
    return drops.size() == 0 && tables.size() == 0;
  }

  boolean hasTables() {
    return tables.size() > 0;
  }

  /** Whether only this session has a table of this name. */
  boolean isPending(String name) {
    return hasTables()
        && tables.find(name, drops.hiddenIn(session.database().catalog())).isPresent();
  }

  Catalog visible(Catalog whole) {
    return tables.shownIn(drops.hiddenIn(whole));
  }

  void add(Pending table) {
    tables.add(table);
  }

  void add(Definition.Drop drop) {
    session.principal().checkAdministers("to drop a table");
    Catalog whole = Catalogs.confirmed(session.database());
    if (!drops.add(tables.withStagedNames(drop, drops.hiddenIn(whole)), whole)) {
      session.notice(Writes.nothingToDrop(drop));
    }
  }

  List<Pending> tablesNeededBy(Definition definition) {
    return tables.neededBy(definition).stream().filter(this::isKept).toList();
  }

  List<Pending> tablesWith(Predicate<RelationId> which) {
    return tables.all().stream().filter(table -> which.test(table.id())).toList();
  }

  void dropWhatStandsInWayOf(Definition definition) {
    if (drops.standInWayOf(definition)) {
      dropEarly();
    }
  }

  /** They show to everybody from now on, so they must hold nothing that may be rolled back. */
  void nameEarly(List<Pending> needed) {
    for (Pending table : needed) {
      if (table.holdsUncommitted()) {
        throw SqlException.notSupported(
                "this use of table \"%s\" before COMMIT".formatted(table.name()))
            .withDetail(
                "It would show others a table that was made from writes that are not committed. COMMIT first.");
      }
    }
    if (needed.stream().map(Pending::name).anyMatch(drops::covers)) {
      dropEarly();
    }
    for (Pending table : needed) {
      define(table.renaming());
      tables.release(table::equals);
      warnInBlock("table \"%s\" now exists for everybody".formatted(table.name()));
    }
  }

  /**
   * Throws if the definitions cannot be made. Otherwise it gives what makes them, to be run once
   * the transaction's writes are saved.
   */
  Runnable prepareCommit(boolean hasWrites) {
    if (isEmpty()) {
      return () -> {};
    }
    Catalog left = drops.hiddenIn(Catalogs.confirmed(session.database()));
    List<Definition.Drop> due = takeDrops();
    for (Pending table : tables.all()) {
      if (left.find(table.name()).isPresent()) {
        throw Violations.exists(table.name());
      }
      var _ = left.find(table.id()).orElseThrow(Violations::dropped);
    }
    boolean isOneStep = !hasWrites && due.size() + tables.size() == 1;
    return () -> {
      try {
        due.forEach(this::define);
        tables.all().forEach(table -> define(table.renaming()));
      } catch (SqlException error) {
        throw isOneStep || error.state().equals(SqlState.OUTCOME_UNKNOWN)
            ? error
            : Violations.unknownOutcome(
                "any writes are saved, but a DROP TABLE or CREATE TABLE AS failed: "
                    + error.getMessage());
      }
    };
  }

  Savepoint savepoint() {
    return new Savepoint(drops.size(), tables.size());
  }

  void rollBackTo(Savepoint savepoint) {
    discardWrites.accept(tables.after(savepoint.tableCount())::contains);
    drops.keepFirst(savepoint.dropCount());
    tables.keepFirst(savepoint.tableCount());
  }

  void discard() {
    rollBackTo(new Savepoint(0, 0));
  }

  private boolean isKept(Pending table) {
    return !drops.covers(table.id());
  }

  private void dropEarly() {
    takeDrops().forEach(this::define);
    warnInBlock("the transaction's DROP TABLE has now taken effect");
  }

  private List<Definition.Drop> takeDrops() {
    discardWrites.accept(drops::covers);
    tables.release(table -> !isKept(table));
    return drops.size() == 0 ? List.of() : drops.take(Catalogs.confirmed(session.database()));
  }

  private void define(Definition definition) {
    session.transaction().noteWrite();
    session
        .versions()
        .wrote(
            Waiter.outcome(session.database().define(definition, session.principal().id()))
                .version());
  }

  private void warnInBlock(String text) {
    if (session.transaction().inBlock()) {
      session.warn(new SqlException(Session.WARNING, text));
    }
  }
}
