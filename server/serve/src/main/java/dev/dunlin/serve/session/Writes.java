package dev.dunlin.serve.session;

import dev.dunlin.connect.kafka.Preflight;
import dev.dunlin.connect.kafka.SinkSwitches;
import dev.dunlin.connect.sink.SinkStatements;
import dev.dunlin.connect.subscription.SubscriptionStatements;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.ConnectorChange;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Statements that change tables or the catalog. */
record Writes(Session session, Reads reads) {
  /** The engine keeps a hash, a position and two row numbers for each row of a write. */
  private static final long ROUTING_ROW_BYTES = 28;

  static final String NOT_REPEATABLE =
      "Sent again, it may count twice: it had no write_id or Idempotency-Key. Look at the table first.";

  /** About five seconds' worth. */
  static final int SEARCHES_MAX = 20;

  /** To hold rows takes several epochs, and their other writers wait meanwhile. */
  static final int SEARCHES_BEFORE_HOLD = 3;

  /** Whether a write is to give its rows, and which of their columns it need not. */
  record Returned(boolean isWanted, List<Integer> unread) {
    static final Returned NONE = new Returned(false, List.of());

    static Returned of(Statement.Write write) {
      return write.returning().map(wanted -> of(wanted, write.table())).orElse(NONE);
    }

    static Returned of(Statement.Returning returning, Relation.Table table) {
      return new Returned(
          true,
          IntStream.range(0, table.fields().size())
              .filter(c -> returning.columns().stream().noneMatch(column -> column.inputs().get(c)))
              .boxed()
              .toList());
    }
  }

  Result define(Definition bound) throws IOException {
    session.transaction().checkWritable(tag(bound));
    if (bound instanceof Definition.ChangeConnector(ConnectorChange change)) {
      return change.kind() == Connector.Kind.SUBSCRIPTION
          ? changeSubscription(change)
          : submit(tried(change));
    }
    return submit(bound);
  }

  private Result submit(Definition definition) throws IOException {
    SinkSwitches.awaitBefore(definition, session.database(), Waiter::outcome);
    DeferredDefinitions definitions = session.deferred().definitions();
    if (!session.deferred().isDeferring()) {
      return finish(
          new PendingDefinition(session, definition, definitions.ticket(tag(definition))));
    }
    if (definitions.mayCreateNow(definition)) {
      return finish(definitions.create(definition));
    }
    if (definition instanceof Definition.Create(Relation.Table table, boolean _)
        && definitions.visible(session.database().catalog()).find(table.name()).isEmpty()) {
      // Rows need a table that the shards know, and its name is not free yet.
      new CreateTableAs(session, this).stage(table, Batch.empty(table.types()));
    } else if (!definitions.add(definition)) {
      noticeSkipped(definition);
    }
    return Result.done(tag(definition));
  }

  /** For a CREATE whose name is taken. */
  void skipOrRefuse(Definition.Create create) {
    if (!create.ifNotExists()) {
      throw Violations.exists(create.relation().name());
    }
    session.notice(skipping(create));
  }

  /** The engine checks the author too, but only after this node has connected out. */
  private Catalog catalogForConnector() {
    Catalog catalog = session.deferred().visible(Catalogs.confirmed(session.database()));
    session.principal().checkAdministers("to change a source or sink");
    return catalog;
  }

  private Result changeSubscription(ConnectorChange change) throws IOException {
    Catalog catalog = catalogForConnector();
    if (session.deferred().isDeferring()) {
      throw new SqlException("25001", change.tag() + " cannot run inside a transaction block")
          .withDetail("Send it alone. No rollback could undo what it does to a replication slot.");
    }
    try (SubscriptionStatements statements =
        new SubscriptionStatements(
            session.database(), catalog, session.principal().id(), Waiter::outcome)) {
      return submit(new Definition.ChangeConnector(statements.prepare(change)));
    }
  }

  private Definition tried(ConnectorChange change) {
    Catalog catalog = catalogForConnector();
    return new Definition.ChangeConnector(
        SinkStatements.withStart(
            Preflight.check(change, catalog), session.database(), catalog, Waiter::outcome));
  }

  private static String tag(Definition definition) {
    return switch (definition) {
      case Definition.Create create -> "CREATE " + kind(create.relation().kind());
      case Definition.Replace _ -> "CREATE MATERIALIZED VIEW";
      case Definition.ReplacePlain replace -> "CREATE " + kind(replace.view().kind());
      case Definition.ChangeAccess(AccessChange change) -> change.tag();
      case Definition.ChangeConnector(ConnectorChange change) -> change.tag();
      case Definition.Alter _, Definition.ChangeTables _ -> "ALTER TABLE";
      case Definition.Migrate migrate -> "ALTER " + kind(migrate.migration().kind());
      case Definition.Restore _ -> "RESTORE";
      case Definition.Uncommitted uncommitted -> tag(uncommitted.creation());
      case Definition.Batch _, Definition.Prepare _ -> "COMMIT";
      case Definition.Rollback _ -> "ROLLBACK";
      case Definition.Drop drop -> "DROP " + kind(drop.kind());
    };
  }

  Result finish(PendingDefinition pending) throws IOException {
    Definition definition = pending.definition();
    if (definition instanceof Definition.Uncommitted uncommitted) {
      return finish(pending, uncommitted);
    }
    Database.Defined defined;
    try {
      defined = pending.await();
    } catch (SqlException error) {
      throw noted(error);
    }
    session.versions().wrote(defined.version());
    if (definition instanceof Definition.ChangeAccess(AccessChange change)) {
      session.principal().noteChange(change);
    }
    if (defined.changed()) {
      session.transaction().noteWrite();
      awaitHistories(session, List.of(definition));
    } else {
      noticeSkipped(definition);
    }
    return Result.done(tag(definition));
  }

  static void awaitHistories(Session session, List<Definition> made) {
    Runnable checkWanted =
        () -> {
          session.waiter().checkCanceled();
          session.waiter().checkPresent();
        };
    if (!SinkSwitches.awaitHistories(made, session.database(), Waiter::outcome, checkWanted)) {
      session.notice("the sink exists, but its history has yet to begin: see dunlin.sinks");
    }
  }

  /** Nobody else sees the relation, so no failure here leaves an outcome unknown. */
  private Result finish(PendingDefinition pending, Definition.Uncommitted uncommitted)
      throws IOException {
    boolean isCreated = false;
    try {
      Database.Defined defined = pending.await();
      session.versions().saw(defined.version());
      isCreated = defined.changed();
    } catch (SqlException error) {
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? new SqlException(
              SqlState.UNAVAILABLE, "the cluster is not available, and nothing was created")
          : error;
    } finally {
      if (isCreated) {
        session.deferred().definitions().noteMade(uncommitted.holder());
      } else {
        session.deferred().definitions().release(uncommitted.holder());
      }
    }
    if (!isCreated) {
      noticeSkipped(uncommitted.creation());
    }
    return Result.done(tag(uncommitted));
  }

  private void noticeSkipped(Definition definition) {
    if (definition instanceof Definition.Create create) {
      session.notice(skipping(create));
    } else if (definition instanceof Definition.Drop drop) {
      session.notice(nothingToDrop(drop));
    } else if (definition instanceof Definition.ChangeConnector(ConnectorChange change)) {
      session.notice(
          "nothing to do for %s \"%s\", skipping".formatted(change.kind().word(), change.name()));
    } else if (definition instanceof Definition.Alter alter) {
      session.notice(nothingToAlter(alter.table()));
    } else if (definition instanceof Definition.Migrate migrate) {
      session.notice(nothingToAlter(migrate.migration().name()));
    }
  }

  private static String skipping(Definition.Create create) {
    return "relation \"" + create.relation().name() + "\" already exists, skipping";
  }

  private static String nothingToAlter(String name) {
    return "nothing to alter in relation \"" + name + "\", skipping";
  }

  private static String nothingToDrop(Definition.Drop drop) {
    return "relation \"" + String.join("\", \"", drop.names()) + "\" does not exist, skipping";
  }

  /**
   * A piece of an INSERT is known by its rows' places, so a named one has them in a fixed order.
   * Only the rows of shards come in none.
   */
  private Query rowsOf(Statement.Write write) {
    Query query = write.rows().orElseThrow();
    if (write.verb() != Statement.Verb.INSERT
        || session.versions().nextWriteId().isEmpty()
        || !query.order().isEmpty()
        || Rels.relations(query.rows()).isEmpty()) {
      return query;
    }
    // Ties are broken by the rows' values.
    List<SortKey> allTie = List.of(new SortKey(Ops.TRUE, false, false));
    return new Query(query.rows(), query.fields(), allTie, query.offset(), query.limit());
  }

  Result write(Statement.Write write) throws IOException {
    return write(write, false, () -> answer(write));
  }

  /** Gives the first answer of an {@link UnboundRepeat}, or else its error. */
  Result repeat(Statement.Write target, SqlException error) throws IOException {
    NamedTransaction.Write failing =
        () -> {
          throw error;
        };
    return write(
        target,
        true,
        () -> session.deferred().answer(target.table(), target.returning().isPresent(), failing));
  }

  private Result write(Statement.Write write, boolean isUnbound, NamedTransaction.Write run)
      throws IOException {
    session.transaction().checkWritable(write.verb().name());
    session.versions().noteReturned(write);
    Optional<WriteId> name = session.versions().nextWriteId();
    Database.Saved saved;
    try {
      saved = run.run();
    } catch (SqlException error) {
      if (name.isEmpty() || session.deferred().isDeferring()) {
        throw error;
      }
      saved = new EarlierTry(this, name.get(), write, isUnbound).answerInPlaceOf(error);
    }
    return result(write, saved);
  }

  private Database.Saved answer(Statement.Write write) throws IOException {
    DeferredWrites deferred = session.deferred();
    Optional<WriteId> name = session.versions().nextWriteId();
    try {
      return deferred.answer(write.table(), write.returning().isPresent(), () -> run(write));
    } catch (ReturningGuard.CannotJudge _) {
      // Nothing has been sent.
    } catch (SqlException error) {
      // The shards remember a refusal under the name that it was sent with.
      boolean mayGoOn = !deferred.isDeferring() && name.equals(session.versions().nextWriteId());
      if (!mayGoOn
          || !ReturningGuard.mayBeOfItsCost(error)
          || ReturningGuard.computed(write).isEmpty()) {
        throw error;
      }
    }
    return new LoneTransaction(this, write, () -> run(write)).save();
  }

  private Result result(Statement.Write write, Database.Saved saved) {
    String tag = tag(write.verb(), saved.rowCount());
    return session
        .versions()
        .returning()
        .map(returning -> new Result(reads.heldAnyway(returned(returning, saved)), tag, false))
        .orElseGet(() -> Result.done(tag));
  }

  /**
   * A write that rests on a search fails if a row has changed since, in a way that its owner cannot
   * judge. It then searches again, unless it is a named INSERT: that name is tied to its rows.
   */
  private Database.Saved run(Statement.Write write) throws IOException {
    Optional<WriteId> name = session.versions().nextWriteId();
    for (int attempt = 0; ; attempt++) {
      boolean isDeferring = session.deferred().isDeferring();
      boolean isNamedAlone = !isDeferring && name.isPresent();
      boolean searchesAgain =
          write.rows().isPresent() && !(isNamedAlone && write.verb() == Statement.Verb.INSERT);
      boolean mayTryAgain = searchesAgain && attempt < SEARCHES_MAX - 1;
      // Only a try that holds nothing can wait for another statement's hold.
      boolean holds =
          !isDeferring
              && write.verb() != Statement.Verb.INSERT
              && attempt >= SEARCHES_BEFORE_HOLD
              && attempt % 2 == 1;
      try {
        Optional<Expr> condition = Optional.empty();
        try {
          Optional<Database.Saved> saved = holds ? tryHolding(write) : tryWrite(write);
          if (saved.isPresent()) {
            return saved.get();
          }
        } catch (SqlException error) {
          condition = Optional.of(DeleteCondition.inPlaceOf(error, write));
          session.versions().restoreWriteId(name);
        }
        mayTryAgain = false;
        return new Database.Saved(
            0,
            new PagedWrite(this, write, condition).run(),
            new LongColumn(new long[0]),
            Batch.empty(List.of()));
      } catch (SqlException error) {
        if (!Conflicts.isConflict(error) || !error.state().equals(SqlState.OUTDATED_PLAN)) {
          throw error;
        }
        if (!mayTryAgain) {
          // No refusal is logged, so another try under its name may still be saved.
          throw isNamedAlone && searchesAgain
              ? Violations.unknownOutcome("its rows kept changing, and this try was not saved")
              : error;
        }
        session.versions().restoreWriteId(name);
      }
      Catalogs.awaitChange(session, attempt);
    }
  }

  private Optional<Database.Saved> tryHolding(Statement.Write write) throws IOException {
    Batch wanted = search(write).rows();
    Optional<WriteId> name = session.versions().nextWriteId().map(session.principal()::scoped);
    try (HeldRows held = new HeldRows(session.database(), write.table(), name)) {
      held.hold(wanted);
      Mutation found = guarded(write, search(write));
      return Optional.of(
          save(
              session.versions().takeWriteId(),
              write.table(),
              found,
              Returned.of(write),
              Optional.of(Database.Stretch.WHOLE),
              held::save));
    }
  }

  Mutation search(Statement.Write write) throws IOException {
    Batch rows = reads.readForWrite(session.deferred().overlaid(rowsOf(write)));
    session.checkBinding();
    return write.mutation().withRows(rows);
  }

  private Mutation guarded(Statement.Write write, Mutation bare) {
    List<Expr> computed = ReturningGuard.computed(write);
    if (session.deferred().isDeferring() || computed.isEmpty()) {
      return bare;
    }
    if (SessionMeter.running(session, () -> ReturningGuard.canJudge(bare, computed))) {
      return ReturningGuard.around(bare, write.table(), computed);
    }
    // Its first try was not a transaction, as it never was in an earlier release.
    if (session.deferred().repeatsLoneWrite()) {
      return bare;
    }
    throw new ReturningGuard.CannotJudge();
  }

  /** Throws, with its name still unused, if its RETURNING would be too much for the shards. */
  private void tryCost(Statement.Write write, Mutation guarded) {
    if (session.deferred().isDeferring()
        || session.deferred().repeatsLoneWrite()
        || !session.hasWriteId()
        || guarded.expressions().isEmpty()
        || guarded.rows().size() < 2
        || ReturningGuard.computed(write).stream().noneMatch(OpenEnded::isIn)) {
      return;
    }
    Database database = session.database();
    Database.Write trial =
        new Database.Write(Optional.empty(), write.table(), TextGrowth.limit(guarded), false);
    try {
      var _ =
          outcome(
              database.commit(
                  new Database.Commit(List.of(trial), Optional.empty(), true), database.caller()));
    } catch (SqlException error) {
      // The write itself meets any other error again, unless it is a repeat.
      if (ReturningGuard.mayBeOfItsCost(error)) {
        throw error;
      }
    }
  }

  /** Empty if it finds too many rows, and can be taken in pages. Those have their own tries. */
  private Optional<Database.Saved> tryWrite(Statement.Write write) throws IOException {
    Mutation mutation = write.mutation();
    if (write.rows().isPresent()) {
      try {
        mutation = search(write);
      } catch (SqlException error) {
        if (!PagedWrite.mayRescue(write, error, session.database().catalog())) {
          throw error;
        }
        // With no room on the disk, its pages are read apart, and none of those reads checks this.
        session.checkBinding();
        return Optional.empty();
      }
    }
    Mutation guarded = guarded(write, mutation);
    try (ClientMemory.Share memory = session.memory().open("this INSERT")) {
      if (write.rows().isPresent() && write.verb() == Statement.Verb.INSERT) {
        memory.take(bytesUntilSaved(mutation.rows()));
      }
      tryCost(write, guarded);
      return Optional.of(
          save(
              write.table(),
              guarded,
              Returned.of(write),
              write.rows().map(_ -> Database.Stretch.WHOLE)));
    }
  }

  /** The query that has found the rows has ended, and no longer pays for them. */
  private static long bytesUntilSaved(Batch rows) {
    return rows.estimatedBytes()
        + ROUTING_ROW_BYTES * rows.size()
        + rows.columns().stream()
            .mapToLong(cells -> RowBytes.ownObjects(cells, Integer.MAX_VALUE))
            .sum();
  }

  /**
   * A write that looks at stored rows takes SELECT too, since its count and its errors tell of
   * them.
   */
  void checkAllowed(Statement.Write write) {
    Principal principal = session.principal();
    boolean upserts = write.mutation() instanceof Mutation.Upsert;
    switch (write.verb()) {
      case INSERT -> checkMayInsert(write.table());
      case UPDATE -> principal.check(Privilege.UPDATE, write.table());
      case DELETE -> principal.check(Privilege.DELETE, write.table());
      case TRUNCATE -> principal.check(Privilege.TRUNCATE, write.table());
    }
    if (upserts) {
      principal.check(Privilege.UPDATE, write.table());
    }
    if (upserts
        || write.returning().isPresent()
        || write.verb() == Statement.Verb.UPDATE
        || write.verb() == Statement.Verb.DELETE) {
      principal.check(Privilege.SELECT, write.table());
    }
    ConnectorTables.checkClientMayWrite(write.table(), session.database().catalog());
  }

  /** Under a revision column, an insert may replace a row. */
  void checkMayInsert(Relation.Table table) {
    session.principal().check(Privilege.INSERT, table);
    if (table.options().revision().isPresent()) {
      session.principal().check(Privilege.UPDATE, table);
    }
    ConnectorTables.checkClientMayWrite(table, session.database().catalog());
  }

  static String tag(Statement.Verb verb, long rowCount) {
    if (verb == Statement.Verb.TRUNCATE) {
      return "TRUNCATE TABLE";
    }
    return verb + (verb == Statement.Verb.INSERT ? " 0 " : " ") + rowCount;
  }

  Database.Saved save(Relation.Table table, Mutation mutation, boolean returning) {
    return save(table, mutation, new Returned(returning, List.of()), Optional.empty());
  }

  private Database.Saved save(
      Relation.Table table,
      Mutation mutation,
      Returned returning,
      Optional<Database.Stretch> searched) {
    return save(table, mutation, returning, searched, session.database()::write);
  }

  /**
   * Once a write is with the engine, it is not canceled: it could then land after the session's
   * next one.
   */
  Database.Saved save(
      Relation.Table table,
      Mutation mutation,
      Returned returning,
      Optional<Database.Stretch> searched,
      Function<Database.Write, CompletableFuture<Database.Saved>> send) {
    session.waiter().checkCanceled();
    Optional<WriteId> id =
        session.deferred().isDeferring() ? Optional.empty() : session.versions().takeWriteId();
    return id.isPresent()
        ? new NamedWrite(this, id.get(), session.versions().request(), table)
            .save(mutation, returning, searched, send)
        : save(id, table, mutation, returning, searched, send);
  }

  /** Rows that may show in parts need not wait for an epoch, and are saved key by key. */
  Database.Saved saveRows(Optional<WriteId> given, Relation.Table table, Mutation mutation) {
    Database database = session.database();
    return save(
        given,
        table,
        mutation,
        Returned.NONE,
        Optional.empty(),
        write -> database.write(database.caller().showsInParts() ? write.inPieces() : write));
  }

  Database.Saved save(
      Optional<WriteId> given,
      Relation.Table table,
      Mutation mutation,
      Returned returning,
      Optional<Database.Stretch> searched) {
    return save(given, table, mutation, returning, searched, session.database()::write);
  }

  Database.Saved save(
      Optional<WriteId> given,
      Relation.Table table,
      Mutation mutation,
      Returned returning,
      Optional<Database.Stretch> searched,
      Function<Database.Write, CompletableFuture<Database.Saved>> send) {
    // A COPY, or an INSERT that was held, may have begun long ago.
    if (mutation instanceof Mutation.Insert || mutation instanceof Mutation.Upsert) {
      checkMayInsert(table);
    }
    if (session.deferred().isDeferring()) {
      return SessionMeter.running(
          session, () -> session.deferred().save(table, mutation, returning.isWanted()));
    }
    try {
      session
          .database()
          .catalog()
          .find(table.id())
          .filter(now -> !now.fields().equals(table.fields()))
          .ifPresent(now ->
              StaleWrites.checkNoneIsDropped(StaleWrites.columnsGivenBy(mutation, table), now));
    } catch (SqlException conflict) {
      // No shard has been asked, so an earlier try may be saved.
      boolean isRepeat =
          given.isPresent()
              && session.versions().lastRegistration() == Versions.Registration.REPEAT;
      boolean searchesAgain = searched.isPresent() && !NamedWrite.isInsert(mutation);
      throw isRepeat && !searchesAgain ? FailedRepeat.inDoubt(conflict) : conflict;
    }
    Optional<WriteId> id = given.map(session.principal()::scoped);
    // Only a named write can be repeated.
    Optional<Database.Stretch> toMark = searched.filter(_ -> id.isPresent());
    if (mutation.rows().isEmpty() && toMark.isEmpty()) {
      return new Database.Saved(0, 0, new LongColumn(new long[0]), mutation.rows());
    }
    Mutation filled = NewRows.prepare(TextGrowth.limit(mutation), table, id, session);
    Database.Write write =
        new Database.Write(id, table, filled, returning.isWanted(), toMark, true)
            .notReturning(returning.unread());
    Database.Saved saved;
    try {
      saved = await(SessionMeter.running(session, () -> send.apply(write)));
    } catch (SqlException error) {
      boolean repeatsDouble =
          id.isEmpty()
              && (table.key().isEmpty()
                  || mutation instanceof Mutation.Update
                  || mutation instanceof Mutation.Upsert);
      throw repeatsDouble && error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? error.withDetail((error.detail() + " " + NOT_REPEATABLE).strip())
          : error;
    }
    // One page of several leaves it to the others to say when the statement was saved.
    if (saved.rowCount() > 0 || searched.stream().allMatch(Database.Stretch.WHOLE::equals)) {
      session.versions().wrote(saved.version());
    }
    return saved;
  }

  /** Waits for a write. If the engine fails in a way of its own, the write may be saved. */
  static <T> T outcome(CompletableFuture<T> answer) {
    try {
      return Waiter.outcome(answer);
    } catch (CompletionException unexpected) {
      throw new SqlException(SqlState.OUTCOME_UNKNOWN, "internal error: " + unexpected);
    }
  }

  Database.Saved await(CompletableFuture<Database.Saved> answer) {
    Database.Saved saved;
    try {
      saved = outcome(answer);
    } catch (SqlException error) {
      throw noted(error);
    }
    if (saved.rowCount() > 0) {
      session.transaction().noteWrite();
    }
    return saved;
  }

  private SqlException noted(SqlException error) {
    if (error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
      session.transaction().noteWrite();
    }
    return error;
  }

  private Batch returned(Statement.Returning returning, Database.Saved saved) {
    if (saved.returned().isEmpty()) {
      return Batch.empty(Field.types(returning.fields()));
    }
    List<Column> columns = new ArrayList<>(saved.returned().columns());
    columns.add(SubscriptionRows.repeated(saved.version(), saved.returned().size()));
    try {
      return SessionMeter.running(
          session,
          () ->
              ReturningGuard.evaluate(returning.columns(), saved.returned().withColumns(columns)));
    } catch (SqlException error) {
      // The error's own SQLSTATE would say that nothing was saved.
      throw session.deferred().isDeferring()
          ? error
          : new SqlException(
              SqlState.OUTCOME_UNKNOWN,
              "the write is saved, but RETURNING failed: " + error.getMessage());
    }
  }

  private static String kind(Relation.Kind kind) {
    return kind.words().toUpperCase(Locale.ROOT);
  }
}
