package dev.dunlin.engine.api;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.machine.protocol.HotKey;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Passes each call on to the part that serves its kind. */
public abstract class CompositeDatabase implements Database {
  protected abstract DatabaseWrites writePart();

  protected abstract DatabaseReads readPart();

  protected abstract DatabaseAdmin adminPart();

  @Override
  public void checkRoomForWrite() {
    writePart().checkRoomForWrite();
  }

  @Override
  public Tenure tenure() {
    return writePart().tenure();
  }

  @Override
  public final CompletableFuture<Saved> write(Write write) {
    return write(write, caller());
  }

  @Override
  public CompletableFuture<Saved> write(Write write, Caller caller) {
    return writePart().write(write, caller);
  }

  @Override
  public CompletableFuture<Saved> commit(Commit commit, Caller caller) {
    return writePart().commit(commit, caller);
  }

  @Override
  public CompletableFuture<Optional<Receipt>> claim(WriteId name, long token) {
    return writePart().claim(name, token);
  }

  @Override
  public CompletableFuture<Staging> stage(
      List<Relation.Table> tables, Optional<WriteId> id, Caller caller) {
    return writePart().stage(tables, id, caller);
  }

  @Override
  public CompletableFuture<Staging> stageDelete(
      RelationId table, Expr condition, Optional<WriteId> id, Caller caller) {
    return writePart().stageDelete(table, condition, id, caller);
  }

  @Override
  public CompletableFuture<Void> unstage(Staging staging) {
    return writePart().unstage(staging);
  }

  @Override
  public CompletableFuture<Long> awaitStaged(RelationId staging) {
    return writePart().awaitStaged(staging);
  }

  @Override
  public CompletableFuture<List<Batch>> tombstones(RelationId table, Batch keys) {
    return writePart().tombstones(table, keys);
  }

  @Override
  public CompletableFuture<Optional<Batch>> sourceTie(int source, RelationId table) {
    return writePart().sourceTie(source, table);
  }

  @Override
  public CompletableFuture<List<Batch>> sourceLosers(
      int source, RelationId table, Map<Long, Long> firstPlaces) {
    return writePart().sourceLosers(source, table, firstPlaces);
  }

  @Override
  public CompletableFuture<Long> nextSourcePlace(int source, long partition) {
    return writePart().nextSourcePlace(source, partition);
  }

  @Override
  public CompletableFuture<Bytes> register(WriteId id, Bytes description) {
    return writePart().register(id, description);
  }

  @Override
  public CompletableFuture<Saved> recallListed(
      WriteId id, Relation.Table table, LongColumn keyHashes) {
    return writePart().recallListed(id, table, keyHashes);
  }

  @Override
  public CompletableFuture<Saved> recall(WriteId id, Relation.Table table, LongColumn keyHashes) {
    return writePart().recall(id, table, keyHashes);
  }

  @Override
  public StagedNames stagedNames() {
    return writePart().stagedNames();
  }

  @Override
  public Catalog catalog() {
    return readPart().catalog();
  }

  @Override
  public CompletableFuture<?> catchUp(boolean isForWrite) {
    return readPart().catchUp(isForWrite);
  }

  @Override
  public CompletableFuture<Catalog> confirmCatalog() {
    return readPart().confirmCatalog();
  }

  @Override
  public CompletableFuture<Answer> read(Query query, long versionMin, boolean latest) {
    return readPart().read(query, versionMin, latest);
  }

  @Override
  public CompletableFuture<Answer> readAnySize(Query query, long versionMin, boolean latest) {
    return readPart().readAnySize(query, versionMin, latest);
  }

  @Override
  public CompletableFuture<Answer> readInPages(Query query, RelationId table, long versionMin) {
    return readPart().readInPages(query, table, versionMin);
  }

  @Override
  public Subscription subscribe(
      Relation relation, OptionalLong after, boolean snapshot, long versionMin) {
    return readPart().subscribe(relation, after, snapshot, versionMin);
  }

  @Override
  public CompletableFuture<Set<Long>> epochsWithChanges(
      RelationId origin, long after, long through) {
    return readPart().epochsWithChanges(origin, after, through);
  }

  @Override
  public Spool newSpool() {
    return readPart().newSpool();
  }

  @Override
  public Numbering knownNumbering() {
    return readPart().knownNumbering();
  }

  @Override
  public CompletableFuture<?> nextVersion() {
    return readPart().nextVersion();
  }

  @Override
  public long nowMicros() {
    return readPart().nowMicros();
  }

  @Override
  public long clockMicros() {
    return readPart().clockMicros();
  }

  @Override
  public long clockMicrosFor(Relation.Table table) {
    return readPart().clockMicrosFor(table);
  }

  @Override
  public final CompletableFuture<Defined> define(Definition definition, long author) {
    return define(definition, author, tenure());
  }

  @Override
  public CompletableFuture<Defined> define(Definition definition, long author, Tenure sentIn) {
    return adminPart().define(definition, author, sentIn);
  }

  @Override
  public CompletableFuture<Defined> define(
      Definition definition, long author, Tenure sentIn, Ticket ticket) {
    return adminPart().define(definition, author, sentIn, ticket);
  }

  @Override
  public CompletableFuture<Optional<Defined>> settle(Ticket ticket) {
    return adminPart().settle(ticket);
  }

  @Override
  public void cancel(CompletableFuture<Defined> definition) {
    adminPart().cancel(definition);
  }

  @Override
  public List<ViewState> viewStates() {
    return adminPart().viewStates();
  }

  @Override
  public CompletableFuture<List<HotKey>> hotKeys() {
    return adminPart().hotKeys();
  }

  @Override
  public CompletableFuture<Map<RelationId, Long>> errorCounts() {
    return adminPart().errorCounts();
  }

  @Override
  public Backups backups() {
    return adminPart().backups();
  }

  @Override
  public Memory memory() {
    return adminPart().memory();
  }

  @Override
  public List<String> explain(RelationId view) {
    return adminPart().explain(view);
  }

  @Override
  public List<List<String>> accessPaths(Query query) {
    return adminPart().accessPaths(query);
  }

  @Override
  public VersionWaits versionWaits() {
    return adminPart().versionWaits();
  }

  @Override
  public WriteWaits writeWaits() {
    return adminPart().writeWaits();
  }

  @Override
  public NodeStatus status() {
    return adminPart().status();
  }

  @Override
  public void raiseLevel(int level) {
    adminPart().raiseLevel(level);
  }

  @Override
  public void drain(NodeId node) {
    adminPart().drain(node);
  }

  @Override
  public void remove(NodeId node, boolean force) {
    adminPart().remove(node, force);
  }

  @Override
  public void post(LongColumn note) {
    adminPart().post(note);
  }

  @Override
  public CompletableFuture<Map<NodeId, LongColumn>> notes() {
    return adminPart().notes();
  }

  @Override
  public CompletableFuture<Workings> workings() {
    return adminPart().workings();
  }

  @Override
  public LocalSessions localSessions() {
    return adminPart().localSessions();
  }

  @Override
  public CompletableFuture<Map<NodeId, List<Activity>>> sessions(OptionalLong toCancel) {
    return adminPart().sessions(toCancel);
  }
}
