package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

/**
 * CREATE TABLE AS, which takes a definition and a write. The table is filled under a name that says
 * that it is unfinished, and gets its own only when it is complete. In a transaction it needs its
 * own name at once, so it is dropped unless the commit saves its rows.
 */
record CreateTableAs(Session session, Writes writes) {
  private static final String UNFINISHED = "unfinished_table_";

  Result run(Statement.CreateAs statement) throws IOException {
    Relation.Table wanted = (Relation.Table) statement.create().relation();
    DeferredWrites deferred = session.deferred();
    if (deferred.visible(session.database().catalog()).find(wanted.name()).isPresent()) {
      writes.define(statement.create());
      return Result.done("CREATE TABLE AS");
    }
    // Outside a block, its rows need wait only if they may be made of writes that wait.
    deferred.decide(true);
    if (!deferred.isDeferring()) {
      // A repeat finds the table, or fills another, so a write_id has no use here.
      var _ = session.versions().takeWriteId();
    }
    // The rows are read first, so that a query which fails leaves no table.
    Mutation rows =
        new Mutation.Insert(
            writes.reads().readForWrite(deferred.overlaid(statement.rows())), false);
    if (deferred.isDeferring()) {
      Relation.Table table = create(wanted);
      deferred.dropUnlessCommitted(table);
      return Result.done("SELECT " + writes.save(table, rows, false).rowCount());
    }
    Relation.Table unfinished =
        create(wanted.named(UNFINISHED + UUID.randomUUID().toString().replace("-", "")));
    try {
      long rowCount = writes.save(unfinished, rows, false).rowCount();
      writes.define(
          new Definition.Alter(
              unfinished.name(), false, List.of(new Alteration.Rename(wanted.name()))));
      return Result.done("SELECT " + rowCount);
    } catch (SqlException | IOException failure) {
      drop(session, unfinished);
      throw failure;
    }
  }

  /**
   * Drops a table that was not filled, unless its name has come to mean another. It never throws.
   */
  static void drop(Session session, Relation.Table table) {
    Database database = session.database();
    try {
      if (database.catalog().find(table.id()).isPresent()) {
        Definition drop =
            new Definition.Drop(List.of(table.name()), Relation.Kind.TABLE, true, false);
        var _ = Waiter.outcome(database.define(drop, session.principal().id()));
      }
    } catch (SqlException error) {
      session.warn(
          new SqlException(
                  Session.WARNING,
                  "table \"%s\" was not filled, and may be left: drop it".formatted(table.name()))
              .withDetail(error.getMessage()));
    }
  }

  private Relation.Table create(Relation.Table wanted) throws IOException {
    writes.define(new Definition.Create(wanted, false));
    if (session.database().catalog().find(wanted.name()).orElse(null)
            instanceof Relation.Table table
        && table.fields().equals(wanted.fields())) {
      return table;
    }
    throw Violations.dropped();
  }
}
