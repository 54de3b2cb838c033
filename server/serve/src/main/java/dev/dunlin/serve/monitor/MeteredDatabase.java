package dev.dunlin.serve.monitor;

import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Caller;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.ForwardingDatabase;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.HiddenTables;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A database whose writes, reads and subscriptions are counted. */
final class MeteredDatabase extends ForwardingDatabase {
  private final Traffic traffic;

  MeteredDatabase(Database inner, Traffic traffic) {
    super(inner);
    this.traffic = traffic;
  }

  @Override
  public void checkRoomForWrite() {
    try {
      super.checkRoomForWrite();
    } catch (SqlException refusal) {
      traffic.wrote(refusal);
      throw refusal;
    }
  }

  @Override
  public CompletableFuture<Saved> write(Write write, Caller caller) {
    return HiddenTables.has(write.table().id())
        ? super.write(write, caller)
        : traffic.write(() -> super.write(write, caller));
  }

  @Override
  public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
    return commit.isTrial() || commit.writes().isEmpty()
        ? super.commit(commit, caller)
        : traffic.write(() -> super.commit(commit, caller));
  }

  @Override
  public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
    return traffic.read(() -> super.read(query, versionMin, latest));
  }

  @Override
  public CompletableFuture<Answer> readAnySize(Query query, long versionMin, boolean latest) {
    return traffic.read(() -> super.readAnySize(query, versionMin, latest));
  }

  @Override
  public CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin) {
    return traffic.read(() -> super.readInPages(query, table, versionMin));
  }

  @Override
  public Subscription subscribe(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    return new Counted(super.subscribe(relation, after, snapshot, versionMin));
  }

  private final class Counted implements Subscription {
    private final Subscription subscription;
    private final AtomicBoolean isOpen = new AtomicBoolean(true);

    Counted(Subscription subscription) {
      this.subscription = subscription;
      traffic.subscriptions.increment();
    }

    @Override
    public CompletableFuture<Changes> next() {
      return subscription.next();
    }

    @Override
    public void hideFailedRows() {
      subscription.hideFailedRows();
    }

    @Override
    public void reportProgressEvery(long millis) {
      subscription.reportProgressEvery(millis);
    }

    @Override
    public void close() {
      if (isOpen.getAndSet(false)) {
        traffic.subscriptions.decrement();
      }
      subscription.close();
    }
  }
}
