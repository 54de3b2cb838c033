package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/**
 * CREATE TABLE AS. The table is filled under a {@link StagedName}, and one definition then gives it
 * its own: at once, or at the transaction's commit. So it appears whole or not at all.
 */
record CreateTableAs(Session session, Writes writes) {
  Result run(Statement.CreateAs statement) throws IOException {
    if (statement.addsKey()) {
      return addKey(statement);
    }
    session.transaction().checkWritable("CREATE TABLE AS");
    Relation.Table wanted = (Relation.Table) statement.create().relation();
    DeferredWrites deferred = session.deferred();
    session.principal().checkAdministers("to create a table");
    if (deferred.visible(Catalogs.confirmed(session.database())).find(wanted.name()).isPresent()) {
      writes.skipOrRefuse(statement.create());
      return Result.done("CREATE TABLE AS");
    }
    Batch rows = writes.reads().readForWrite(deferred.overlaid(statement.rows()));
    session.checkBinding();
    stage(wanted, rows);
    return Result.done(tag(rows));
  }

  /**
   * Drops the table and makes it again, so nobody else may have seen it, and it may have nothing
   * that the new one would lack. The drop is refused if anything reads it.
   */
  private Result addKey(Statement.CreateAs statement) throws IOException {
    session.transaction().checkWritable("ALTER TABLE");
    Relation.Table keyed = (Relation.Table) statement.create().relation();
    DeferredWrites deferred = session.deferred();
    if (!deferred.definitions().isAsCreated(keyed.name())) {
      throw SqlException.notSupported("adding a primary key to a table that is in use")
          .withDetail(
              "Add it in the transaction that creates the table, before any other change of the catalog. Or copy the rows to a new table.");
    }
    Batch rows = writes.reads().readForWrite(deferred.overlaid(statement.rows()));
    if (!rows.isEmpty()
        && keyed.defaults().stream().anyMatch(each -> Identity.of(each).isPresent())) {
      throw SqlException.notSupported("adding a primary key to a table with numbered rows")
          .withDetail("Its serial or identity column would start over. Add the key first.");
    }
    session.checkBinding();
    var _ =
        deferred
            .definitions()
            .add(new Definition.Drop(List.of(keyed.name()), Relation.Kind.TABLE, false, false));
    stage(keyed, rows);
    return Result.done("ALTER TABLE");
  }

  private static String tag(Batch rows) {
    return "SELECT " + rows.size();
  }

  /** Saves a table with these rows, and names it now or at the commit. */
  void stage(Relation.Table wanted, Batch rows) throws IOException {
    DeferredWrites deferred = session.deferred();
    StagedName staged = session.database().stagedNames().take();
    boolean waitsForCommit = false;
    try {
      Relation.Table table = fill(wanted, staged, new Mutation.Insert(rows, false));
      Definition renaming =
          new Definition.ChangeTables(
              List.of(),
              List.of(
                  new Definition.ChangeTables.Altered(
                      table.id(), List.of(new Alteration.Rename(wanted.name())))));
      if (deferred.isDeferring()) {
        deferred.definitions().addRenaming(renaming, staged);
        waitsForCommit = true;
      } else {
        session.waiter().checkCanceled();
        name(renaming, deferred.definitions().ticket(tag(rows)));
      }
    } finally {
      if (!waitsForCommit) {
        session.database().stagedNames().release(staged);
      }
    }
  }

  private void name(Definition renaming, Optional<Ticket> ticket) {
    session
        .versions()
        .wrote(Waiter.outcome(PendingDefinition.send(session, renaming, ticket)).version());
    session.transaction().noteWrite();
  }

  /** Nobody can see the table yet, so no failure here leaves an outcome unknown. */
  private Relation.Table fill(Relation.Table wanted, StagedName staged, Mutation rows)
      throws IOException {
    Database database = session.database();
    try {
      Definition create = new Definition.Create(wanted.named(staged.text()), false);
      session.versions().wrote(new PendingDefinition(session, create).await().version());
      Relation.Table table =
          (Relation.Table) database.catalog().find(staged.text()).orElseThrow(Violations::dropped);
      Mutation filled = NewRows.prepare(rows, table, Optional.empty(), session);
      Database.Write write =
          new Database.Write(Optional.empty(), table.named(wanted.name()), filled, false);
      session.versions().wrote(session.waiter().await(database.write(write)).version());
      return table;
    } catch (SqlException error) {
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
              || error.state().equals(SqlState.UNDEFINED_TABLE)
          ? new SqlException(
                  SqlState.UNAVAILABLE, "table \"%s\" was not created".formatted(wanted.name()))
              .withDetail("A fault came while it was being filled. Send the statement again.")
          : error;
    }
  }
}
