package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.plan.access.User;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.transaction.Clocks;
import dev.dunlin.rows.wire.Backend;
import dev.dunlin.rows.wire.FatalException;
import dev.dunlin.rows.wire.Frontend;
import dev.dunlin.rows.wire.Replies;
import dev.dunlin.serve.fanout.Sharing;
import dev.dunlin.serve.login.Principal;
import dev.dunlin.serve.system.Login;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.time.ZoneId;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/** All that is remembered for one SQL client. Only its own thread may call, but for cancel. */
public final class Session implements AutoCloseable {
  private static final long BRIEF_READ_NANOS = 100_000_000;

  static final String WARNING = "01000";

  private final Database database;
  private final Principal principal;
  private final ClientMemory memory;
  private final ClientMemory.Share constants;
  private final Replies replies;
  private final Optional<Postgres> postgres;
  private final int processId;
  private final Waiter waiter;
  private final FreshRead freshRead;
  private final Runner runner;
  private final SessionActivity activity;
  private final Settings settings = new Settings();
  private final Versions versions = new Versions();
  private final PooledName pooledName = new PooledName(this);
  private final AdvisoryLocks locks = new AdvisoryLocks(this);
  private final DeferredWrites deferred;
  private final Transaction transaction;
  private final Registry<Prepared> statements;
  private final Registry<Portal> portals;
  private Optional<Sharing> sharing = Optional.empty();

  /** Whether the running statement ends its request. In a pipeline, only the next message tells. */
  private Optional<Boolean> isLast = Optional.of(true);

  private Runnable readGuard = () -> {};
  private Runnable bindingCheck = () -> {};
  private Optional<LastInsert> lastInsert = Optional.empty();
  private Login login = new Login("dunlin", "dunlin");

  private record Postgres(Frontend frontend, Backend backend) {}

  public Session(
      Database database,
      Principal principal,
      ClientMemory memory,
      Frontend frontend,
      Backend backend,
      int processId) {
    this(
        database,
        principal,
        memory,
        backend,
        Optional.of(new Postgres(frontend, backend)),
        frontend::checkConnected,
        processId);
  }

  /** For one request over HTTP. {@code whileWaiting} is run several times a second in a wait. */
  public Session(
      Database database,
      Principal principal,
      ClientMemory memory,
      Replies replies,
      Attempt whileWaiting) {
    this(
        database,
        principal,
        memory,
        replies,
        Optional.empty(),
        whileWaiting,
        ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE));
  }

  private Session(
      Database database,
      Principal principal,
      ClientMemory memory,
      Replies replies,
      Optional<Postgres> postgres,
      Attempt whileWaiting,
      int processId) {
    this.database = new SessionDatabase(database, settings);
    this.principal = principal;
    this.memory = memory;
    constants = memory.open("this statement");
    this.replies = replies;
    this.postgres = postgres;
    this.processId = processId;
    deferred = new DeferredWrites(this);
    transaction = new Transaction(settings, deferred, () -> Clocks.now(database));
    statements = new Registry<>(memory, "prepared statement", Prepared.UNDEFINED, "42P05", _ -> {});
    portals = new Registry<>(memory, "cursor", "34000", "42P03", Portal::close);
    waiter = new Waiter(whileWaiting);
    freshRead = new FreshRead(postgres.map(Postgres::frontend));
    runner = new Runner(this, memory);
    activity = new SessionActivity(processId, waiter::cancel);
  }

  /** For replies that are sent as they come, and so can go on for ever. */
  public Session allowingSubscribe(Sharing shared) {
    sharing = Optional.of(shared);
    return this;
  }

  /** Takes the parameters of the start-up packet. */
  public void configure(Map<String, String> parameters) {
    String user = principal.name();
    login = new Login(user, parameters.getOrDefault("database", user));
    new SettingStatements(this).startUp(parameters);
    settings.keepAsDefaults();
    identify();
    database.localSessions().add(processId, activity);
    postgres.ifPresent(client -> settings.report(client.backend(), ""));
  }

  /** Ends the statements that were sent together, and asks the client for more. */
  public void ready() throws IOException {
    if (!transaction.inBlock()) {
      endTransaction(true);
    }
    deferred.endRequest();
    transaction.endRequest();
    constants.close();
    activity.rest(transaction.inBlock());
    Backend backend = backend();
    settings.report(backend, pooledName.endRequest());
    backend.readyForQuery(transaction.status());
    backend.flush();
  }

  /** Ends the connection of a user who has been shut out, or has lost a lock. */
  public void checkLogin() throws FatalException {
    Optional<SqlException> ended = principal.whyEnded();
    if (ended.isPresent()) {
      throw new FatalException(ended.get());
    }
    locks.checkNoneIsLost();
  }

  /** Starts on the client's next request. A cancel that came while we were idle has no effect. */
  public void wake() {
    waiter.forgetCancel();
  }

  /** Saves any INSERTs that are held for {@code batch_inserts}, or throws the first one's error. */
  public void saveHeld() {
    runner.saveHeld();
  }

  /** Saves the writes of the statements that were sent together, unless they are in a block. */
  public void finishRequest() {
    runner.saveHeldAsLast();
    if (!transaction.inBlock()) {
      deferred.commit();
    }
  }

  /** Ends a request of the extended protocol. In a block, its portals outlive it. */
  public void sync() throws IOException {
    finishRequest();
    if (transaction.inBlock()) {
      Portal.startBoundQueries(this);
    }
  }

  /** For a session that ends with its request, so that no COMMIT can follow. */
  public void checkNoBlockIsOpen() {
    if (transaction.inBlock()) {
      throw new SqlException(
              "25000",
              "the request ended before COMMIT, and its transaction's writes are not saved")
          .withDetail(
              "A transaction cannot span requests. Send BEGIN, its statements and COMMIT in one.");
    }
  }

  void setIsLast(boolean last) {
    isLast = Optional.of(last);
  }

  public void setIsLastUnknown() {
    isLast = Optional.empty();
  }

  /**
   * A COPY's client may wait for it to start before it sends more, so that one is not waited for.
   * It asks {@link #isLastAfterCopy} once it has its data.
   */
  boolean isLast(Statement statement) throws IOException {
    return isLast.isPresent()
        ? isLast.get()
        : statement instanceof Statement.CopyIn || frontend().isSyncNext();
  }

  /** Under a name it stays a lone write, or its repeat might be taken for another. */
  boolean isLastAfterCopy() throws IOException {
    return isLast.isPresent() || hasWriteId() || frontend().isSyncNext();
  }

  /** Tells the client of an error, unless a statement that was held fails before it. */
  public void fail(SqlException latest) {
    SqlException error = latest;
    try {
      saveHeld();
    } catch (SqlException earlier) {
      error = earlier;
    }
    error = asAnswer(error);

    portals.forEach(Portal::endIfInFetch);
    if (transaction.inBlock()) {

      transaction.fail();
      portals.removeIf(portal -> !portal.endTransaction(false));
    } else {
      // The name was for a write that has not happened, and must not pass to another. But a driver
      // sends a statement again by itself, with no SET, if it only has to be prepared anew.
      Optional<WriteId> name = versions.nextWriteId();
      endTransaction(false);
      versions.restoreWriteId(Prepared.mustBePreparedAgain(error) ? name : Optional.empty());
    }
    replies.error(error);
  }

  /**
   * What the client is told of an error in its request. Every SQLSTATE but 40003 says that nothing
   * of the request is saved, so that it may be sent again.
   */
  public SqlException asAnswer(SqlException error) {
    if (!transaction.hasRequestWritten() || error.state().equals(SqlState.OUTCOME_UNKNOWN)) {
      return error;
    }
    return new SqlException(
            SqlState.OUTCOME_UNKNOWN,
            "some statements of this request are saved, and not undone. It then failed with %s: %s"
                .formatted(error.state(), error.getMessage()))
        .withDetail(error.detail())
        .withContext(error.context())
        .at(error.position());
  }

  /** Stops the statement that is running, if there is one. */
  public void cancel() {
    waiter.cancel();
  }

  @Override
  public void close() {
    database.localSessions().remove(processId, activity);
    deferred.discard();
    locks.endTransaction();
    locks.unlockAll();
    constants.close();
    portals.clear();
    statements.clear();
  }

  public Registry<Prepared> statements() {
    return statements;
  }

  public Registry<Portal> portals() {
    return portals;
  }

  public ZoneId zone() {
    return settings.zone();
  }

  /** The newest version that it has read or written. */
  public long version() {
    return versions.floor();
  }

  /** Whether its next write has a name. */
  public boolean hasWriteId() {
    return versions.nextWriteId().isPresent();
  }

  /** Shows a statement as the one that is running. */
  void show(String text) {
    identify();
    activity.begin(text);
  }

  private void identify() {
    activity.identify(principal.knownId(), login, settings.get(Setting.APPLICATION_NAME));
  }

  void beginStatement() {
    startTimeout();
    deferred.beginStatement();
  }

  void startTimeout() {
    waiter.beginStatement(
        settings.timeoutMillis(), principal.limits(Limit.STATEMENT_TIMEOUT).values());
  }

  void endTransaction(boolean committed) {
    if (transaction.inBlock()) {
      versions.setWriteId(Optional.empty());
    }
    transaction.end(committed);
    locks.endTransaction();
    portals.removeIf(portal -> !portal.endTransaction(committed));
  }

  void warn(SqlException warning) {
    if (!settings.get(Setting.MESSAGES_MIN).equals("error")) {
      replies.warning(warning);
    }
  }

  void notice(String text) {
    if (settings.get(Setting.MESSAGES_MIN).equals("notice")) {
      replies.notice(text);
    }
  }

  Database database() {
    return database;
  }

  ClientMemory memory() {
    return memory;
  }

  /** For the long values that were computed as the last statement was bound. */
  ClientMemory.Share constants() {
    return constants;
  }

  Replies replies() {
    return replies;
  }

  /** Whether its answers wait in a {@link #backend}, from which they can be taken back. */
  boolean hasBackend() {
    return postgres.isPresent();
  }

  Backend backend() {
    return postgres().backend();
  }

  Frontend frontend() {
    return postgres().frontend();
  }

  /** Throws if the session may not subscribe. */
  Sharing sharing() {
    return sharing.orElseThrow(() ->
        SqlException.notSupported("SUBSCRIBE in /v1/sql").withDetail("Use /v1/subscribe/NAME."));
  }

  private Postgres postgres() {
    return postgres.orElseThrow(() ->
        SqlException.notSupported("COPY over HTTP")
            .withDetail("Send rows to /v1/tables/NAME/rows, and read them with SELECT."));
  }

  int processId() {
    return processId;
  }

  Principal principal() {
    return principal;
  }

  /** Checks that the user may still read what the running statement names. */
  Runnable readGuard() {
    return readGuard;
  }

  void guardReadsWith(Runnable guard) {
    readGuard = guard;
  }

  /**
   * Has the running statement bound again if its catalog was old. A node that was voted out learns
   * that only while it waits to read, so call this after the statement's first read.
   */
  void checkBinding() {
    bindingCheck.run();
  }

  void checkBindingWith(Runnable check) {
    bindingCheck = check;
  }

  /**
   * Before rows are given that no other node has seen go out. A node that is cut off may not know
   * of a revoke.
   */
  void confirmGrants() {
    if (principal.knownId() != User.ADMIN.id()) {
      var _ = Catalogs.confirmed(database);
    }
  }

  /**
   * Gives what to run in place of {@link #confirmGrants} after a read that is about to begin. The
   * two then take one round trip together. A long read is confirmed again at its end.
   */
  Runnable beginConfirmingGrants() {
    if (principal.knownId() == User.ADMIN.id()) {
      return this::confirmGrants;
    }
    long startNanos = System.nanoTime();
    CompletableFuture<Catalog> confirming = database.confirmCatalog();
    return () -> {
      if (System.nanoTime() - startNanos < BRIEF_READ_NANOS) {
        var _ = Catalogs.outcome(confirming);
      } else {
        confirmGrants();
      }
    };
  }

  Optional<LastInsert> lastInsert() {
    return lastInsert;
  }

  void setLastInsert(@Nullable LastInsert last) {
    lastInsert = Optional.ofNullable(last);
  }

  Login login() {
    return login;
  }

  Waiter waiter() {
    return waiter;
  }

  FreshRead freshRead() {
    return freshRead;
  }

  Runner runner() {
    return runner;
  }

  Settings settings() {
    return settings;
  }

  Versions versions() {
    return versions;
  }

  AdvisoryLocks locks() {
    return locks;
  }

  PooledName pooledName() {
    return pooledName;
  }

  DeferredWrites deferred() {
    return deferred;
  }

  Transaction transaction() {
    return transaction;
  }
}
