package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.transaction.Fingerprint;
import dev.dunlin.serve.copy.NamedRows;
import dev.dunlin.serve.copy.PartialRule;
import dev.dunlin.serve.copy.RowLoader;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;
import java.util.function.Consumer;

/** Saves a stream of named rows in a table, as upserts and deletes, and leaves out the bad ones. */
public final class TableFeed {
  /** {@code saved} has a position for each of {@code loaded}'s rows. */
  public record Outcome(RowLoader.Loaded loaded, Database.Saved saved) {}

  private final Session session;
  private final Relation.Table table;
  private final Consumer<Privilege> guard;

  public TableFeed(Session session, String name) {
    this.session = session;
    session.transaction().checkWritable("INSERT");
    // The binder settles defaults such as now().
    Command.Parsed copy =
        (Command.Parsed)
            Command.parse("COPY " + Catalogs.sqlName(name, session.database()) + " FROM STDIN")
                .getFirst();
    table = ((Statement.CopyIn) copy.statement(session)).table();
    // Errors tell of the columns.
    if (!session.principal().permissions().sees(table)) {
      session.principal().check(Privilege.INSERT, table);
    }
    guard = session.principal().uploadGuard(table);
    session.database().checkRoomForWrite();
  }

  /** If the write is named, {@code request} must cover the rows once they have been read. */
  public Outcome save(
      NamedRows rows, PartialRule rule, Fingerprint request, ClientMemory.Share memory)
      throws IOException {
    Optional<WriteId> given = session.versions().takeWriteId();
    // A repeat must bring the same rows, so only the shards may judge the age of a named write's.
    // This node's own clock may be ahead.
    Optional<Instant> now =
        Optional.of(Instant.EPOCH.plus(session.database().clockMicrosFor(table), ChronoUnit.MICROS))
            .filter(_ -> given.isEmpty());
    RowLoader loader =
        new RowLoader(table, NewIdentities.columnsOf(table), session.zone(), now, rule);
    RowLoader.Loaded loaded = loader.load(rows, memory);
    // With no good row, a name and the refusals would still be logged.
    if (!loaded.rows().isEmpty()
        || !session.principal().permissions().holds(Privilege.DELETE, table)) {
      session.principal().checkMayPut(table, loaded.rows());
      Principal.neededToPut(loaded.rows()).forEach(guard);
    }
    if (!loaded.refusals().isEmpty()) {
      confirmColumns();
    }
    Writes writes = new Writes(session, new Reads(session));
    if (given.isPresent()) {
      return new NamedWrite(writes, given.get(), request, table)
          .pastConflicts(write -> {
            RowLoader.Loaded first =
                write.asAtFirst(loaded, fill -> loader.checkNumbered(loaded, fill, memory));
            return save(writes, Optional.of(write.nameOfRest(first.refusals())), first);
          });
    }
    NewIdentities taken = NewIdentities.take(loaded.mutation(), table, session);
    RowLoader.Loaded good = loader.checkNumbered(loaded, all -> taken.fill(all, table), memory);
    Mutation numbered = taken.leavingGaps(loaded, good).fill(good.mutation(), table);
    return save(
        writes, Optional.empty(), new RowLoader.Loaded(numbered, good.lines(), good.refusals()));
  }

  private Outcome save(Writes writes, Optional<WriteId> name, RowLoader.Loaded numbered) {
    try {
      return new Outcome(numbered, writes.saveRows(name, table, numbered.mutation()));
    } catch (SqlException error) {
      throw session.principal().told(error, table, numbered.mutation());
    }
  }

  /** A node that is cut off would call a row bad for naming a column that it has not heard of. */
  private void confirmColumns() {
    Relation now =
        Catalogs.confirmed(session.database()).find(table.id()).orElseThrow(Violations::dropped);
    if (now.fields().size() != table.fields().size()) {
      throw new SqlException(
              SqlState.UNAVAILABLE, "the table has gained a column, and no row was saved")
          .withDetail("Send them again.");
    }
  }
}
