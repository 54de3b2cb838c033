package dev.dunlin.serve;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.connect.ConnectorTables;
import dev.dunlin.rows.room.Turns;
import dev.dunlin.serve.login.ClientConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The database as one connection sees it: all that it sends counts as sent in the tenure in which
 * it was made. Nothing tells how long its bytes have waited, in this kernel or in the client's. So
 * once that tenure is over it may still read, but a write is refused, and ends the connection.
 */
final class ConnectionDatabase extends ForwardingDatabase {
  private final ClientConnection connection;

  /** The last catch-up that succeeded began after so many of the client's bytes had come. */
  private final AtomicLong caughtUpBytes = new AtomicLong(-1);

  ConnectionDatabase(Database inner, ClientConnection connection) {
    super(inner);
    this.connection = connection;
  }

  @Override
  public Tenure tenure() {
    return connection.tenure();
  }

  @Override
  public Caller caller() {
    return new Caller(tenure(), connection::presence);
  }

  /** Statements that came together share one, so that a batch does not wait for each. */
  @Override
  public CompletableFuture<?> catchUp(boolean isForWrite) {
    if (connection.readBytes() <= caughtUpBytes.get()) {
      return CompletableFuture.completedFuture(null);
    }
    long arrivedBytes = connection.arrivedBytes();
    return super.catchUp(isForWrite)
        .thenRun(() -> caughtUpBytes.accumulateAndGet(arrivedBytes, Math::max));
  }

  @Override
  public void checkRoomForWrite() {
    checkCurrent();
    super.checkRoomForWrite();
  }

  @Override
  public CompletableFuture<Saved> write(Write write, Caller caller) {
    ConnectorTables.checkClientMayWrite(write.table(), catalog());
    return endingIfOutdated(Turns.taking(() -> super.write(write, caller)));
  }

  @Override
  public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
    // A subscription may have taken a table since the transaction wrote to it.
    Catalog now = catalog();
    commit.writes().forEach(write -> ConnectorTables.checkClientMayWrite(write.table(), now));
    commit.staging().stream()
        .flatMap(staging -> staging.stagingTables().stream())
        .flatMap(stage -> now.find(stage.target()).stream())
        .forEach(table -> ConnectorTables.checkClientMayWrite(table, now));
    return endingIfOutdated(Turns.taking(() -> super.commit(commit, caller)));
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return endingIfOutdated(super.define(definition, author, sentIn));
  }

  @Override
  public CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket) {
    return endingIfOutdated(super.define(definition, author, sentIn, ticket));
  }

  @Override
  public void raiseLevel(int level) {
    checkCurrent();
    super.raiseLevel(level);
  }

  @Override
  public void drain(NodeId node) {
    checkCurrent();
    super.drain(node);
  }

  @Override
  public void remove(NodeId node, boolean force) {
    checkCurrent();
    super.remove(node, force);
  }

  private void checkCurrent() {
    if (isOutdated()) {
      connection.endInput();
      throw new SqlException(SqlState.UNAVAILABLE, "this node was out of the cluster: ask again");
    }
  }

  boolean isOutdated() {
    return !tenure().lastsInto(super.tenure());
  }

  /** A pool would otherwise keep a connection on which no write can ever succeed. */
  private <T> CompletableFuture<T> endingIfOutdated(CompletableFuture<T> request) {
    var _ =
        request.whenComplete((_, failure) -> {
          if (failure != null && isOutdated() && !isBadInput(failure)) {
            connection.endInput();
          }
        });
    return request;
  }

  /** The session may go on to find out which of its statements has caused it. */
  private static boolean isBadInput(Throwable failure) {
    return (failure instanceof CompletionException ? failure.getCause() : failure)
            instanceof SqlException error
        && error.state().startsWith("2");
  }
}
