package dev.dunlin.serve.direct;

import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.protocol.CellCheck;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.overlay.Roster;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Migrations;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StaleWrites;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.serve.login.ClientConnection;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.login.Seats;
import dev.dunlin.serve.session.Catalogs;
import java.io.EOFException;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** One connection of the Java client. It trusts nothing that it reads. */
public final class DirectSession {
  private static final System.Logger LOG = System.getLogger(DirectSession.class.getName());

  /** Once unanswered requests hold this much memory, the session stops reading. */
  private static final int BUDGET_BYTES = 128 << 20;

  private static final int REQUEST_COST_BYTES = 4096;
  private static final long FRAME_COPIES = 4;
  private static final int NAME_LENGTH_MAX = 200;
  private static final int TARGETS_MAX = 8;

  /** How long a client that broke the protocol has to take the message that says so. */
  private static final Duration FAREWELL = Duration.ofSeconds(2);

  private final Database database;
  private final BooleanSupplier isOutdated;
  private final Principal principal;
  private final ClientConnection connection;
  private final Seats seats;
  private final ClientMemory.Share reading;
  private final Outbox outbox;
  private final Feeds feeds;
  private final Confirmations confirmations;
  private final BackupCalls backupCalls;
  private final ClientMemory memory;

  /** For the positions of writes, until the client has been sent them. */
  private final Set<ClientMemory.Share> unacknowledged = ConcurrentHashMap.newKeySet();

  private final Semaphore budget = new Semaphore(BUDGET_BYTES);
  private volatile boolean ended;

  /** The cluster that the client has come for, or 0. */
  private long clientsCluster;

  /** The tables of recent writes. Checking a stamp costs more than decoding a small write. */
  private final Map<RelationId, Target> targets = new HashMap<>();

  private record Target(long stamp, WeakReference<Catalog> catalog, Described found) {}

  private interface ConfirmedTask {
    /** {@code catalog} throws if the cluster has not vouched for it. */
    void run(Supplier<Catalog> catalog) throws IOException;
  }

  private DirectSession(
      Database database,
      BooleanSupplier isOutdated,
      Principal principal,
      ClientConnection connection,
      ClientMemory memory,
      Seats seats) {
    this.seats = seats;
    this.memory = memory;
    reading = memory.open("this request");
    this.database = database;
    this.isOutdated = isOutdated;
    this.principal = principal;
    this.connection = connection;
    outbox = new Outbox(connection);
    feeds = new Feeds(database, principal, outbox);
    confirmations = new Confirmations(database);
    backupCalls = new BackupCalls(database, principal, memory);
  }

  /**
   * Serves a connection whose client has logged in, until it ends.
   *
   * @param isOutdated whether the connection can no longer write, since the node was out
   */
  public static void serve(
      Database database,
      BooleanSupplier isOutdated,
      Principal principal,
      ClientConnection connection,
      ClientMemory memory,
      Seats seats) {
    new DirectSession(database, isOutdated, principal, connection, memory, seats).run();
  }

  static Response.Failed failure(Throwable thrown, String stateIfUnexpected) {
    Throwable cause =
        thrown instanceof CompletionException && thrown.getCause() != null
            ? thrown.getCause()
            : thrown;
    if (cause instanceof RuntimeException bug
        && stateIfUnexpected.equals(SqlState.INTERNAL_ERROR)) {
      return new Response.Failed(SqlException.of(bug));
    }
    return new Response.Failed(
        cause instanceof SqlException error
            ? error
            : new SqlException(stateIfUnexpected, cause.toString()));
  }

  private void run() {
    Thread writer = Thread.ofVirtual().name("direct-writer").start(this::writeAll);
    try {
      SqlException farewell = readAll();
      outbox.post(() -> {
        outbox.send(0, new Response.Failed(farewell));
        outbox.flush();
        throw new IOException(farewell);
      });
      writer.join(FAREWELL);
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "a client has gone", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      closeConnection();
      writer.interrupt();
      unacknowledged.forEach(ClientMemory.Share::close);
      backupCalls.close();
    }
  }

  private void writeAll() {
    try {
      outbox.run();
    } catch (IOException | InterruptedException e) {
      LOG.log(Level.DEBUG, "a client has gone", e);
    } finally {
      ended = true;
      budget.release(BUDGET_BYTES);
      closeConnection();
      feeds.cancelAll();
    }
  }

  private void closeConnection() {
    try {
      connection.close();
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "could not close a client's connection", e);
    }
  }

  /**
   * Returns only if the client breaks the protocol, is shut out, must connect again or finds no
   * room, with what to tell it.
   */
  private SqlException readAll() throws IOException, InterruptedException {
    SlowInput input = new SlowInput(connection.input(), this::speakUp);
    try (Seats.Seat _ = seats.take(principal, connection);
        reading) {
      for (boolean first = true; ; first = false) {
        reading.close();
        WireReader frame =
            new WireReader(input.readFrame(length -> reading.take(FRAME_COPIES * length)));
        long call = frame.readLong();
        Request request = Request.decode(frame);
        if (first != (request instanceof Request.Hello) || first != (call == 0)) {
          throw new MalformedException("a connection has one hello, which comes first, as call 0");
        }
        if (request instanceof Request.Hello hello && hello.version() != Frames.VERSION) {
          return new SqlException(
              SqlState.NOT_SUPPORTED,
              "the client speaks protocol version "
                  + hello.version()
                  + ", and this node "
                  + Frames.VERSION);
        }
        if (request instanceof Request.Hello hello) {
          hello.user().ifPresent(name -> principal.takeName(name, database::confirmCatalog));
          principal.checkMayLogIn();
          connection.admit();
        }
        if (request instanceof Request.Ping ping) {
          clientsCluster = ping.cluster().orElse(0);
        }
        if (isOfOtherCluster()) {
          return new SqlException(SqlState.UNAVAILABLE, "this node is of another cluster");
        }
        Optional<SqlException> shutOut = principal.whyEnded();
        if (shutOut.isPresent()) {
          return shutOut.get();
        }
        // To be told that the node is ready would bring a write, which could only be refused.
        if (request instanceof Request.Ping
            && isOutdated.getAsBoolean()
            && database.status().wantsClients()) {
          return new SqlException(
              SqlState.UNAVAILABLE, "this node was out of the cluster: connect again");
        }
        handle(call, request);
      }
    } catch (EOFException ended) {
      // Its seat ends the input of a user who is barred.
      return principal.whyEnded().orElseThrow(() -> ended);
    } catch (MalformedException e) {
      return new SqlException(SqlState.PROTOCOL_VIOLATION, "malformed request: " + e.getMessage());
    } catch (SqlException noRoom) {
      return noRoom;
    }
  }

  /** Sends a heartbeat that was not asked for, unless too much waits already. */
  private void speakUp() {
    if (budget.tryAcquire(REQUEST_COST_BYTES)) {
      outbox.post(() -> {
        budget.release(REQUEST_COST_BYTES);
        outbox.send(0, NodeReports.pong(database.status(), false));
      });
    }
  }

  private void handle(long call, Request request) throws IOException, InterruptedException {
    try {
      switch (request) {
        case Request.Hello _ -> {}
        case Request.Status _ -> {
          principal.checkAdministers("to see a node's status");
          post(call, () -> outbox.send(call, NodeReports.status(database.status())));
        }
        case Request.Members _ ->
            post(call, () -> outbox.send(call, NodeReports.members(database.status())));
        case Request.LogIn _ -> throw new MalformedException("a login comes before the hello");
        case Request.Ping ping ->
            post(
                call,
                () ->
                    outbox.send(
                        call, NodeReports.pong(database.status(), ping.cluster().isPresent())));
        case Request.Drain drain -> {
          principal.checkAdministers("to drain a node");
          Departures.drain(database, drain.node());
          post(call, () -> outbox.send(call, NodeReports.status(database.status())));
        }
        case Request.Remove remove -> {
          principal.checkAdministers("to remove a node");
          Departures.remove(database, remove.node(), remove.force());
          post(call, () -> outbox.send(call, NodeReports.status(database.status())));
        }
        case Request.RaiseLevel raise -> {
          principal.checkAdministers("to raise the level");
          Response level = new Response.Level(LevelRaises.ask(database, raise.level()));
          post(call, () -> outbox.send(call, level));
        }
        case Request.Describe describe -> {
          checkName(describe.name());
          postConfirmed(call, catalog -> outbox.send(call, describe(describe, catalog.get())));
        }
        case Request.Backup part -> backUp(call, part);
        case Request.Write write -> write(call, write);
        case Request.Subscribe subscribe -> subscribe(call, subscribe);
        case Request.Credit credit -> post(call, () -> feeds.credit(call, credit.bytes()));
        case Request.Cancel _ -> post(call, () -> feeds.cancel(call));
      }
    } catch (SqlException e) {
      post(call, () -> outbox.send(call, new Response.Failed(e)));
    }
  }

  /** A write names its table by a number, which means another table in another cluster. */
  private boolean isOfOtherCluster() {
    Roster roster = database.status().roster();
    return clientsCluster != 0 && roster.number() > 0 && roster.cluster() != clientsCluster;
  }

  /** Leaves a task for the outbox. A {@link SqlException} from it fails the call. */
  private void post(long call, Outbox.Task task) throws IOException, InterruptedException {
    spend(REQUEST_COST_BYTES);
    postPaid(call, task);
  }

  private void postPaid(long call, Outbox.Task task) {
    outbox.post(() -> {
      budget.release(REQUEST_COST_BYTES);
      try {
        task.run();
      } catch (SqlException e) {
        outbox.send(call, new Response.Failed(e));
      }
    });
  }

  /**
   * For an answer that no shard would check. Neither of the connection's threads waits for the
   * cluster, since the client would take their silence for the node's death.
   */
  private void postConfirmed(long call, ConfirmedTask task)
      throws IOException, InterruptedException {
    spend(REQUEST_COST_BYTES);
    CompletableFuture<Catalog> confirming = confirmations.next();
    var _ =
        confirming.whenComplete(
            (_, _) -> postPaid(call, () -> task.run(() -> Catalogs.outcome(confirming))));
  }

  private void backUp(long call, Request.Backup part) throws IOException, InterruptedException {
    Optional<CompletableFuture<Response>> answer = backupCalls.take(part);
    if (answer.isPresent()) {
      spend(REQUEST_COST_BYTES);
      var _ =
          answer.get().thenAccept(response -> postPaid(call, () -> outbox.send(call, response)));
    }
  }

  private void subscribe(long call, Request.Subscribe request)
      throws IOException, InterruptedException {
    request.name().ifPresent(DirectSession::checkName);
    post(call, () -> feeds.announce(call));
    postConfirmed(
        call, catalog -> feeds.start(call, () -> findToFollow(request, catalog.get()), request));
  }

  private void spend(int bytes) throws IOException, InterruptedException {
    budget.acquire(bytes);
    if (ended) {
      throw new IOException("the connection has ended");
    }
  }

  private void write(long call, Request.Write request) throws IOException, InterruptedException {
    checkName(request.id().producer());
    if (request.id().sequence() < 0) {
      throw new SqlException(SqlState.INVALID_PARAMETER, "a sequence number cannot be negative");
    }
    Catalog known = database.catalog();
    try {
      save(call, request, targetOf(request, known), known);
    } catch (SqlException error) {
      if (error.state().startsWith("53") || error.state().equals(SqlState.UNAVAILABLE)) {
        throw error;
      }
      postConfirmed(call, catalog -> refuse(call, error, known, catalog.get()));
    }
  }

  private Described targetOf(Request.Write request, Catalog catalog) {
    Target target = targets.get(request.table());
    if (target == null
        || !target.catalog().refersTo(catalog)
        || target.stamp() != request.stamp()) {
      // An idle connection must not keep an old catalog in memory.
      target =
          new Target(
              request.stamp(),
              new WeakReference<>(catalog),
              described(stored(request.table(), catalog), request.stamp(), catalog));
      if (targets.size() == TARGETS_MAX) {
        targets.clear();
      }
      targets.put(request.table(), target);
    }
    return target.found();
  }

  /** The client sends a write again after 57P03. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  private void refuse(long call, SqlException error, Catalog known, Catalog confirmed)
      throws IOException {
    outbox.send(call, new Response.Failed(known == confirmed ? error : definitionHasChanged()));
  }

  private void save(long call, Request.Write request, Described target, Catalog checkedBy)
      throws IOException, InterruptedException {
    Relation relation = target.relation();
    if (!(relation instanceof Relation.Table table)) {
      throw new SqlException(
          SqlState.WRONG_OBJECT_TYPE,
          "cannot change materialized view \"" + relation.name() + "\"");
    }
    database.checkRoomForWrite();
    if (StaleWrites.isFencedOff(target.columns().size(), table)) {
      throw StaleWrites.conflict(table);
    }
    Batch sent = BatchCodec.read(new WireReader(request.rows().array()), CellCheck.CELLS_MAX);
    List<Integer> places = new ArrayList<>();
    List<Field> known = new ArrayList<>();
    for (int place : DroppedColumns.livePlaces(target.columns())) {
      // The client may have described the table before it gained its last columns.
      if (places.size() < sent.width() || place < AddedColumns.firstWidth(table)) {
        places.add(place);
        known.add(table.fields().get(place));
      }
    }
    int cost = (int) Math.min(BUDGET_BYTES, REQUEST_COST_BYTES + CellCheck.checkWrite(known, sent));
    principal.checkMayPut(table, sent);
    Batch rows =
        normalized(
            table, DroppedColumns.areIn(table) ? DroppedColumns.spread(sent, places, table) : sent);
    // It must not wipe what others have saved in columns that it does not know.
    Mutation put =
        rows.width() < table.fields().size() && table.key().isPresent()
            ? Mutation.Put.ofFirstColumns(rows)
            : new Mutation.Put(rows);
    ClientMemory.Share positions = memory.open("this write");
    positions.take((long) Long.BYTES * sent.size());
    unacknowledged.add(positions);
    spend(cost);
    var _ =
        database
            .write(
                new Database.Write(
                    Optional.of(principal.scoped(request.id())),
                    table,
                    put,
                    false,
                    Optional.empty(),
                    request.isWhole()),
                database.caller().recheckedBy(() -> recheck(request, table, sent, checkedBy)))
            .whenComplete((saved, error) ->
                outbox.post(() -> {
                  budget.release(cost);
                  unacknowledged.remove(positions);
                  positions.close();
                  outbox.send(
                      call,
                      error == null
                          ? new Response.Written(saved.version(), saved.positions())
                          : new Response.Failed(
                              principal.told(
                                  failure(error, SqlState.OUTCOME_UNKNOWN).error(), table, put)));
                }));
  }

  /** A guest learns only on a write's way whether its catalog was current. */
  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  private void recheck(Request.Write request, Relation.Table table, Batch sent, Catalog checkedBy) {
    Catalog now = database.catalog();
    if (now != checkedBy) {
      Relation present = described(stored(request.table(), now), request.stamp(), now).relation();
      // The shards judge each row's age by their own catalog. Only a write that must be saved
      // whole needs the retention here, to know whether to try its rows first.
      if (!present.equals(table)
          && (request.isWhole()
              || !(present instanceof Relation.Table altered)
              || !withoutRetention(altered).equals(withoutRetention(table)))) {
        throw definitionHasChanged();
      }
      ConnectorTables.checkClientMayWrite(table, now);
      principal.checkMayPut(table, sent);
    }
  }

  private static Relation.Table withoutRetention(Relation.Table table) {
    return table.with(table.options().withRetention(Optional.empty()));
  }

  private static SqlException definitionHasChanged() {
    return new SqlException(SqlState.UNAVAILABLE, "a definition has changed meanwhile: ask again");
  }

  /** Clients know neither the normal form of a JSONB cell, nor how a time is rounded. */
  private static Batch normalized(Relation.Table table, Batch rows) {
    List<Column> columns = new ArrayList<>(rows.columns());
    for (int c = 0; c < columns.size(); c++) {
      Type type = table.fields().get(c).type();
      if (type.isSentAsText() || type.hasTimePrecision()) {
        ColumnBuilder cells = new ColumnBuilder(type, rows.size());
        for (int row = 0; row < rows.size(); row++) {
          cells.add(
              switch (rows.column(c).cell(row)) {
                case String text -> parsed(text, table, c);
                case Long micros -> rounded(micros, table, c);
                case null, default -> null;
              });
        }
        columns.set(c, cells.build());
      }
    }
    return rows.withColumns(columns);
  }

  /** The client orders its writes by their keys, so two of those must not become one here. */
  private static long rounded(long micros, Relation.Table table, int column) {
    Field field = table.fields().get(column);
    long rounded = Timestamps.round(micros, field.type());
    if (rounded != micros && table.primaryKey().contains(column)) {
      throw SqlException.roundedKey(field.type()).withContext("column " + field.name());
    }
    return rounded;
  }

  private static Object parsed(String text, Relation.Table table, int column) {
    Type type = table.fields().get(column).type();
    Object cell = TextFormat.parse(type, text);
    if (table.primaryKey().contains(column)) {
      ExactValues.checkWholeKey(type, text, cell);
    }
    return cell;
  }

  private Response describe(Request.Describe request, Catalog catalog) {
    if (!request.asksStamp()) {
      throw clientTooOld();
    }
    String name = request.name();
    Relation live =
        catalog
            .committed()
            .find(name)
            .orElseThrow(() ->
                new SqlException(
                    SqlState.UNDEFINED_TABLE, "relation \"" + name + "\" does not exist"));
    Violations.checkStored(live);
    if (!principal.permissions().sees(live)) {
      principal.check(Privilege.SELECT, live);
    }
    Relation relation =
        request.after().isPresent() ? catalog.asOf(live, request.after().getAsLong()) : live;
    Relation shown = DroppedColumns.hiddenIn(relation);
    TableOptions options =
        shown instanceof Relation.Table table ? table.options() : TableOptions.NONE;
    return new Response.Described(
        new RelationInfo(
            relation.origin(),
            relation.name(),
            relation instanceof Relation.Table,
            shown.fields(),
            shown.key(),
            options.revision(),
            options
                .retention()
                .map(kept ->
                    new RelationInfo.Retention(
                        kept.column(), Duration.of(kept.lagMicros(), ChronoUnit.MICROS))),
            RelationStamps.of(relation, catalog)));
  }

  /** A relation, with its columns as they were when the client described it. */
  record Described(Relation relation, List<Field> columns) {}

  private static Relation stored(RelationId id, Catalog catalog) {
    Relation relation = catalog.findByOrigin(id).orElseThrow(() -> catalog.whyEnded(id));
    Violations.checkStored(relation);
    return relation;
  }

  /** A resume may be owed versions of a view that has since been replaced with other columns. */
  private static Relation followed(Request.Subscribe request, Catalog catalog) {
    RelationId id = request.relation();
    if (request.snapshot() || catalog.findByOrigin(id).isPresent()) {
      return stored(id, catalog);
    }
    return catalog
        .successorOf(id)
        .map(live -> catalog.asOf(live, request.version()))
        .filter(former -> former.origin().equals(id))
        .orElseThrow(() -> catalog.whyEnded(id));
  }

  private static Described described(Relation relation, long stamp, Catalog catalog) {
    if (stamp == 0) {
      throw clientTooOld();
    }
    return new Described(
        relation,
        RelationStamps.columnsOf(relation, stamp, catalog).orElseThrow(DirectSession::outdated));
  }

  /** With no stamp, its rows could reach another table or column after a restore. */
  private static SqlException clientTooOld() {
    return new SqlException(SqlState.NOT_SUPPORTED, "this Java client is too old for the cluster")
        .withDetail("Build the program with this release's dunlin-client.");
  }

  private static SqlException outdated() {
    return Violations.dropped()
        .withDetail(
            "The cluster has gone back to before it was created or altered, or it has been altered too often since. Describe it again.");
  }

  private Described findToFollow(Request.Subscribe request, Catalog catalog) {
    Relation relation = followed(request, catalog);
    if (request.isReconnection() && request.stamp() == 0) {
      return new Described(relation, relation.fields());
    }
    Described found = described(relation, request.stamp(), catalog);
    int added = RelationStamps.addedSince(found.relation(), request.stamp(), catalog);
    List<Field> known = found.columns().subList(0, found.columns().size() - added);
    if (!Migrations.fitsSubscribersOf(known, found.relation().fields())) {
      throw Migrations.columnsChanged(found.relation());
    }
    return new Described(found.relation(), known);
  }

  private static void checkName(String name) {
    if (name.isEmpty() || name.length() > NAME_LENGTH_MAX) {
      throw new SqlException(
          SqlState.INVALID_PARAMETER, "a name must have 1 to " + NAME_LENGTH_MAX + " characters");
    }
  }
}
