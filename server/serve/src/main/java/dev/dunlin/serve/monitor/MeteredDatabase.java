package dev.dunlin.serve.monitor;

import dev.dunlin.core.Changes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.HotKey;
import dev.dunlin.engine.api.NodeStatus;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.api.Workings;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/** A database whose writes, reads and subscriptions are counted. */
final class MeteredDatabase implements Database {
  private final Database inner;
  private final Traffic traffic;

  MeteredDatabase(Database inner, Traffic traffic) {
    this.inner = inner;
    this.traffic = traffic;
  }

  @Override
  public Catalog catalog() {
    return inner.catalog();
  }

  @Override
  public CompletableFuture<Catalog> confirmCatalog() {
    return inner.confirmCatalog();
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author) {
    return inner.define(definition, author);
  }

  @Override
  public void cancel(CompletableFuture<Defined> definition) {
    inner.cancel(definition);
  }

  @Override
  public List<ViewState> viewStates() {
    return inner.viewStates();
  }

  @Override
  public CompletableFuture<List<HotKey>> hotKeys() {
    return inner.hotKeys();
  }

  @Override
  public void checkRoomForWrite() {
    try {
      inner.checkRoomForWrite();
    } catch (SqlException refusal) {
      traffic.wrote(refusal);
      throw refusal;
    }
  }

  @Override
  public CompletableFuture<Saved> write(Write write) {
    return traffic.write(write);
  }

  @Override
  public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
    return traffic.read(query, versionMin, latest);
  }

  @Override
  public Subscription subscribe(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    return new Counted(inner.subscribe(relation, after, snapshot, versionMin));
  }

  @Override
  public List<String> explain(RelationId view) {
    return inner.explain(view);
  }

  @Override
  public NodeStatus status() {
    return inner.status();
  }

  @Override
  public long clockMicros() {
    return inner.clockMicros();
  }

  @Override
  public void drain(NodeId node) {
    inner.drain(node);
  }

  @Override
  public void remove(NodeId node) {
    inner.remove(node);
  }

  @Override
  public void post(LongColumn note) {
    inner.post(note);
  }

  @Override
  public CompletableFuture<Map<NodeId, LongColumn>> notes() {
    return inner.notes();
  }

  @Override
  public CompletableFuture<Workings> workings() {
    return inner.workings();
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
    public void close() {
      if (isOpen.getAndSet(false)) {
        traffic.subscriptions.decrement();
      }
      subscription.close();
    }
  }
}
