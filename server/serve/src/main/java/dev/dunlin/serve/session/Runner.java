package dev.dunlin.serve.session;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.access.Power;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.sql.Statement;
import dev.dunlin.sql.relational.PlanText;
import java.io.IOException;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** Runs each kind of statement, or hands it on. */
final class Runner {
  private final Session session;
  private final SettingStatements settings;
  private final Reads reads;
  private final Writes writes;
  private final Copies copies;
  private final InsertRun inserts;

  Runner(Session session, ClientMemory memory) {
    this.session = session;
    settings = new SettingStatements(session);
    reads = new Reads(session);
    writes = new Writes(session, reads);
    copies = new Copies(session, memory, writes);
    inserts = new InsertRun(session, writes);
  }

  boolean holdsInserts() {
    return !inserts.isEmpty();
  }

  void saveHeld() {
    inserts.save();
  }

  void saveHeldAsLast() {
    inserts.saveAsLast();
  }

  Result finish(PendingDefinition definition) throws IOException {
    return writes.finish(definition);
  }

  /** The columns of a statement's rows, if it gives rows. */
  Optional<List<Field>> fields(Statement statement) {
    return switch (statement) {
      case Statement.Show show -> Optional.of(SettingStatements.fields(show));
      case Statement.Fetch fetch when !fetch.move() ->
          session.portals().find(fetch.cursor()).flatMap(Portal::fields);
      case Statement.Execute execute -> session.statements().get(execute.name()).fields().get();
      default -> statement.fields();
    };
  }

  Result run(Statement statement) throws IOException {
    session.pooledName().check(statement);
    if (!(statement instanceof Statement.Commit
        || statement instanceof Statement.Rollback
        || statement instanceof Statement.RollbackTo)) {
      session.transaction().checkNotFailed();
    }
    if (statement instanceof Statement.Source
        || statement instanceof Statement.Inspect
        || statement instanceof Statement.Write
        || statement instanceof Statement.CopyIn
        || statement instanceof Statement.CopyOut
        || statement instanceof Statement.Declare) {
      session.transaction().noteQuery();
    }
    if (statement instanceof Statement.Write write) {
      writes.checkAllowed(write);
    }
    Optional<Result> held = inserts.hold(statement);
    if (held.isPresent()) {
      return held.get();
    }
    session.deferred().prepareFor(statement);
    return switch (statement) {
      case Statement.Define define -> writes.define(define.definition());
      case Statement.CreateAs create -> new CreateTableAs(session, writes).run(create);
      case Statement.Write write -> write(write);
      case Statement.Source source -> reads.open(source);

      case Statement.CopyIn copy -> copies.copyIn(copy);
      case Statement.CopyOut copy -> copies.copyOut(copy, reads);
      case Statement.Declare declare -> reads.declare(declare);
      case Statement.Fetch fetch -> reads.fetch(fetch);
      case Statement.Close close -> remove(session.portals(), close.cursor(), "CLOSE CURSOR");
      case Statement.Deallocate free -> remove(session.statements(), free.name(), "DEALLOCATE");
      case Statement.Prepare prepare -> {
        Prepared prepared =
            new Command.Parsed(prepare.statement()).prepare(session, prepare.types());
        session.statements().put(prepare.name(), prepared, prepared.heapBytes());
        yield Result.done("PREPARE");
      }
      case Statement.Execute execute ->
          session.statements().get(execute.name()).execute(session, execute);
      case Statement.NothingToDo(String tag) -> Result.done(tag);
      case Statement.Discard discard -> discard(discard.what());
      case Statement.ExplainView explain -> lines(explain(explain.view()));
      case Statement.ExplainPlan explain ->
          lines(explain.query().flatMap(this::explain).orElse(explain.lines()));
      case Statement.Show show -> settings.show(show);
      case Statement.SetSetting set -> {
        settings.set(set.name(), set.value(), set.local());
        yield Result.done("SET");
      }
      case Statement.Reset reset -> {
        reset
            .name()
            .ifPresentOrElse(
                name -> settings.set(name, Optional.empty(), false), settings::resetAll);
        yield Result.done("RESET");
      }
      case Statement.SetTransaction set -> setTransaction(set);
      case Statement.Begin begin -> begin(begin);
      case Statement.Commit _ -> end(!session.transaction().hasFailed());
      case Statement.Rollback _ -> end(false);
      case Statement.Savepoint point -> {
        session.transaction().save(point.name());
        yield Result.done("SAVEPOINT");
      }
      case Statement.Release point -> {
        session.transaction().release(point.name());
        yield Result.done("RELEASE");
      }
      case Statement.RollbackTo point -> {
        long lastKept = session.transaction().rollBackTo(point.name());
        session.portals().removeIf(portal -> portal.isCursorAfter(lastKept));
        yield Result.done("ROLLBACK");
      }
    };
  }

  private static Result remove(Registry<?> registry, Optional<String> name, String tag) {
    if (name.isEmpty()) {
      registry.clear();
      return Result.done(tag + " ALL");
    }
    registry.get(name.get());
    registry.remove(name.get());
    return Result.done(tag);
  }

  /** A session has no plans, sequences or temporary tables, so only ALL has anything to do. */
  private Result discard(String what) {
    if (what.equals("ALL")) {
      if (session.transaction().inBlock()) {
        throw new SqlException("25001", "DISCARD ALL cannot run inside a transaction block");
      }
      session.portals().clear();
      session.statements().clear();
      session.locks().unlockAll();
      settings.resetAll();
    }
    return Result.done("DISCARD " + what);
  }

  /** The operators that a view shares show parts of other users' queries. */
  private List<String> explain(Relation.View view) {
    return session.principal().user().has(Power.READ_ALL) && !DraftCatalog.isDraft(view.id())
        ? session.database().explain(view.id())
        : PlanText.of(view.query(), session.deferred().visible(session.database().catalog()));
  }

  /** Empty if it reads a relation that only this session knows. */
  private Optional<List<String>> explain(Query query) {
    Catalog saved = session.database().catalog();
    if (!Rels.relations(query.rows()).stream().allMatch(id -> saved.find(id).isPresent())) {
      return Optional.empty();
    }
    Iterator<List<String>> paths = session.database().accessPaths(query).iterator();
    return Optional.of(PlanText.of(query, _ -> paths.next()));
  }

  private static Result lines(List<String> lines) {
    BatchBuilder rows = new BatchBuilder(List.of(Type.TEXT), lines.size());
    lines.forEach(line -> rows.add(1, line));
    return new Result(Rows.of(rows.build()), "EXPLAIN", false);
  }

  private Result setTransaction(Statement.SetTransaction set) {
    if (set.session()) {
      Transaction.checkIsolation(set.modes());
      set.modes()
          .readOnly()
          .map(readOnly -> Optional.of(readOnly.toString()))
          .ifPresent(value -> session.settings().set(Setting.READ_ONLY, value, false));
    } else {
      session.transaction().setModes(set.modes());
    }
    return Result.done("SET");
  }

  private Result begin(Statement.Begin begin) {
    Transaction transaction = session.transaction();
    transaction.setModes(begin.modes());
    if (transaction.inBlock()) {
      session.warn(new SqlException("25001", "there is already a transaction in progress"));
    } else {
      transaction.begin();
    }
    return Result.done(begin.start() ? "START TRANSACTION" : "BEGIN");
  }

  private Result write(Statement.Write write) throws IOException {
    Result result = writes.write(write);
    write.returning().stream()
        .flatMap(returning -> returning.columns().stream())
        .forEach(column -> session.deferred().reads().noteReadByLastWrite(write.table(), column));
    return result;
  }

  private Result end(boolean commit) {
    if (!session.transaction().inBlock()) {
      session.warn(new SqlException("25P01", "there is no transaction in progress"));
    }
    boolean wrote = session.transaction().hasWritten();
    try {
      if (commit) {
        session.deferred().commit();
      }
    } catch (SqlException error) {
      session.endTransaction(false);
      throw wrote ? error.withContext("a COMMIT, after statements that were saved early") : error;
    } catch (RuntimeException unexpected) {
      session.endTransaction(false);
      throw unexpected;
    }
    session.endTransaction(commit);
    if (wrote && !commit) {
      throw SqlException.notSupported("rolling back statements that are saved")
          .withDetail(
              "Outside a block, asking for a version or setting a write_id saves the statements before it. The later ones are not saved.");
    }
    return Result.done(commit ? "COMMIT" : "ROLLBACK");
  }
}
