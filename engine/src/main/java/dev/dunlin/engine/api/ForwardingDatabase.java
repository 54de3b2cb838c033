package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Expr;
import dev.dunlin.membership.Tenure;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** Passes every call on, for a subclass that changes a few. */
public abstract class ForwardingDatabase implements Database {
  private final Database inner;

  protected ForwardingDatabase(Database inner) {
    this.inner = inner;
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
  public final CompletableFuture<Defined> define(Definition definition, long author) {
    return define(definition, author, tenure());
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return inner.define(definition, author, sentIn);
  }

  @Override
  public CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket) {
    return inner.define(definition, author, sentIn, ticket);
  }

  @Override
  public CompletableFuture<Optional<Defined>> settle(Ticket ticket) {
    return inner.settle(ticket);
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
  public CompletableFuture<Map<RelationId, Long>> errorCounts() {
    return inner.errorCounts();
  }

  @Override
  public void checkRoomForWrite() {
    inner.checkRoomForWrite();
  }

  @Override
  public Tenure tenure() {
    return inner.tenure();
  }

  @Override
  public final CompletableFuture<Saved> write(Write write) {
    return write(write, caller());
  }

  @Override
  public CompletableFuture<Saved> write(Write write, Caller caller) {
    return inner.write(write, caller);
  }

  @Override
  public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
    return inner.commit(commit, caller);
  }

  @Override
  public CompletableFuture<Optional<Receipt>> claim(WriteId name, long token) {
    return inner.claim(name, token);
  }

  @Override
  public CompletableFuture<Staging> stage(
      List<RelationId> tables, Optional<WriteId> id, Caller caller) {
    return inner.stage(tables, id, caller);
  }

  @Override
  public CompletableFuture<Staging> stageDelete(
      RelationId table, Expr condition, Optional<WriteId> id, Caller caller) {
    return inner.stageDelete(table, condition, id, caller);
  }

  @Override
  public CompletableFuture<Void> unstage(Staging staging) {
    return inner.unstage(staging);
  }

  @Override
  public CompletableFuture<Long> awaitStaged(RelationId staging) {
    return inner.awaitStaged(staging);
  }

  @Override
  public CompletableFuture<List<Batch>> tombstones(RelationId table, Batch keys) {
    return inner.tombstones(table, keys);
  }

  @Override
  public CompletableFuture<Long> nextSourcePlace(int source, long partition) {
    return inner.nextSourcePlace(source, partition);
  }

  @Override
  public Backups backups() {
    return inner.backups();
  }

  @Override
  public Memory memory() {
    return inner.memory();
  }

  @Override
  public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
    return inner.register(id, description);
  }

  @Override
  public CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn keyHashes) {
    return inner.recall(id, table, keyHashes);
  }

  @Override
  public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
    return inner.read(query, versionMin, latest);
  }

  @Override
  public CompletableFuture<Answer> readAnySize(Query query, long versionMin, boolean latest) {
    return inner.readAnySize(query, versionMin, latest);
  }

  @Override
  public CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin) {
    return inner.readInPages(query, table, versionMin);
  }

  @Override
  public Subscription subscribe(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    return inner.subscribe(relation, after, snapshot, versionMin);
  }

  @Override
  public Spool newSpool() {
    return inner.newSpool();
  }

  @Override
  public List<String> explain(RelationId view) {
    return inner.explain(view);
  }

  @Override
  public VersionWaits versionWaits() {
    return inner.versionWaits();
  }

  @Override
  public NodeStatus status() {
    return inner.status();
  }

  @Override
  public Numbering knownNumbering() {
    return inner.knownNumbering();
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
  public void remove(NodeId node, boolean force) {
    inner.remove(node, force);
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

  @Override
  public StagedNames stagedNames() {
    return inner.stagedNames();
  }

  @Override
  public LocalSessions localSessions() {
    return inner.localSessions();
  }

  @Override
  public CompletableFuture<Map<NodeId, List<Activity>>> sessions(OptionalLong toCancel) {
    return inner.sessions(toCancel);
  }
}
