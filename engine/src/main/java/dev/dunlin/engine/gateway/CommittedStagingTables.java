package dev.dunlin.engine.gateway;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.WriteId;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Shortage;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.expr.Ops;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.StagingTable;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * Moves the rows of committed {@link StagingTable}s to their tables, and then drops the stages. The
 * node that made them does that, or the one that stands in for it, and any whose client waits for
 * them. A row leaves its stage as it reaches its table, so several nodes may do it at once. For the
 * event loop.
 */
final class CommittedStagingTables {
  /**
   * At most about so many rows are moved at a time. Shards offer fewer if views make much of them.
   */
  private static final int STEP_ROWS = 32_768;

  private static final int SHARD_ROWS_MIN = 256;

  /** A step at the reserve cannot stop halfway, so it allows this much for a row and its views. */
  private static final long BORROWED_ROW_BYTES = 4096;

  /** Merges may give room back within this time, and a client waits for longer. */
  private static final long STUCK_MILLIS_MAX = 20_000;

  /** The first band has this part of the shards, which is about one on each disk. */
  private static final int FIRST_BAND_PART = 8;

  private record Waiter(RelationId stage, long sinceMillis, CompletableFuture<Long> result) {}

  /**
   * Some kinds of the rows of one stage.
   *
   * @param band the points of the ring that it takes, unless it takes all
   */
  private record Pass(
      StagingTable stagingTable, List<StagingTable.Kind> kinds, Optional<Database.Stretch> band) {
    Pass(StagingTable stagingTable, List<StagingTable.Kind> kinds) {
      this(stagingTable, kinds, Optional.empty());
    }

    boolean isMixed() {
      return kinds.size() > 1;
    }
  }

  private final GatewayContext gatewayContext;
  private final Database database;
  private final ScatterGather scatterGather;
  private final WriteRequests requests;
  private final Registrations registrations;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Map<StagedName, Job> jobs = new LinkedHashMap<>();
  private CatalogVersion searched = CatalogVersion.EMPTY;

  CommittedStagingTables(
      GatewayContext gatewayContext,
      Database database,
      ScatterGather scatterGather,
      WriteRequests requests,
      Registrations registrations) {
    this.gatewayContext = gatewayContext;
    this.database = database;
    this.scatterGather = scatterGather;
    this.requests = requests;
    this.registrations = registrations;
  }

  void await(RelationId stage, CompletableFuture<Long> result) {
    waiters.add(new Waiter(stage, gatewayContext.nowMillis(), result));
    tick();
  }

  /** A step that has failed is made again at the next tick, for as long as it takes. */
  void tick() {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null) {
      follow(cluster.epochCatalog().catalog());
      List.copyOf(jobs.values()).stream()
          .filter(job -> job.isIdle && job.isDue())
          .forEach(Job::step);
    }
    for (Waiter waiter : List.copyOf(waiters)) {
      if (cluster != null && searched.isDropped(waiter.stage())) {
        waiters.remove(waiter);
        answer(waiter, gatewayContext.numbering().versionOf(cluster.openEpoch()));
      } else if (Writes.hasWaitedTooLong(gatewayContext, movedAtMillis(waiter))) {
        waiters.remove(waiter);
        waiter.result().completeExceptionally(notShownYet());
      }
    }
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  private void follow(CatalogVersion catalog) {
    if (catalog != searched) {
      searched = catalog;
      Map<StagedName, List<StagingTable>> committed =
          StagingTable.allIn(catalog).stream()
              .filter(StagingTable::isCommitted)
              .collect(
                  Collectors.groupingBy(
                      StagingTable::write, LinkedHashMap::new, Collectors.toList()));
      jobs.keySet().retainAll(committed.keySet());
      committed.forEach(
          (write, stagingTables) -> jobs.computeIfAbsent(write, _ -> new Job(stagingTables)));
    }
  }

  /** The live views that read a table directly. */
  private static List<RelationId> viewsOf(RelationId table, EpochCatalog epochCatalog) {
    return epochCatalog.catalog().relations().stream()
        .filter(one ->
            one instanceof Relation.View view && Rels.relations(view.query()).contains(table))
        .map(Relation::id)
        .filter(view -> epochCatalog.plan().suspension(view).isEmpty())
        .toList();
  }

  private long movedAtMillis(Waiter waiter) {
    return jobs.values().stream()
        .filter(job -> job.has(waiter.stage()))
        .mapToLong(job -> job.movedAtMillis)
        .reduce(waiter.sinceMillis(), Math::max);
  }

  /** Any version from now on has all the rows. The first to be given is logged, for the repeats. */
  private void answer(Waiter waiter, long version) {
    CompletableFuture<Bytes> first = new CompletableFuture<>();
    var _ =
        first.whenComplete((logged, failure) -> {
          if (failure == null) {
            waiter.result().complete(new WireReader(logged.array()).readLong());
          } else {
            waiter.result().completeExceptionally(versionNotLogged());
          }
        });
    registrations.register(
        // Stages end in any order, so each needs a producer of its own, and a sequence over any
        // floor.
        new WriteId(WriteId.SCOPE_MARK + "stage " + waiter.stage().number(), Long.MAX_VALUE),
        new Bytes(WireWriter.encode(out -> out.writeLong(version))),
        first);
  }

  /** A version that is not logged may differ from the one that a repeat gets. */
  private static SqlException versionNotLogged() {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN, "the write is saved, but the cluster has not given its version");
  }

  private static SqlException notShownYet() {
    return new SqlException(
            SqlState.OUTCOME_UNKNOWN, "the write is saved, but not all of its rows show yet")
        .withDetail("The rest follows by itself, once the cluster is available and has room.");
  }

  /** Finishes the stages of one write. */
  private final class Job {
    final List<StagingTable> stagingTables;
    boolean isIdle = true;
    long movedAtMillis = gatewayContext.nowMillis();
    private final List<Pass> passes = new ArrayList<>();

    /** How far the first pass has come on the circle of {@link Arc arcs}. */
    private long from;

    private int keysMax = MoveStep.FIRST_KEYS;
    private long roomAtReserveBytes;
    private long stuckAtMillis = Long.MAX_VALUE;

    Job(List<StagingTable> stagingTables) {
      this.stagingTables = stagingTables;
      if (stagingTables.getFirst().hidesVersions()) {
        // Nobody sees the order, and readers wait for each turn round the circle.
        stagingTables.forEach(stagingTable ->
            passes.add(new Pass(stagingTable, List.of(StagingTable.Kind.values()))));
      } else {
        goKindByKind();
      }
    }

    private void goKindByKind() {
      passes.clear();
      from = 0;
      keysMax = MoveStep.FIRST_KEYS;
      for (StagingTable.Kind kind : StagingTable.Kind.values()) {
        stagingTables.stream()
            .filter(stagingTable ->
                kind == StagingTable.Kind.REMOVED || stagingTable.condition().isEmpty())
            .forEach(stagingTable -> passes.add(new Pass(stagingTable, List.of(kind))));
      }
    }

    /**
     * Deleted rows give their room back in a merge that writes the rest of their shard again.
     * Spread over all shards, the little that is spare would cost a copy of the whole table each
     * time.
     */
    private void goBandByBand() {
      Pass whole = passes.removeFirst();
      List<Shard> shards = gatewayContext.place().ring().roster().shards();
      // Each band has about the room that those before it have freed.
      for (int end = shards.size(); end > 0; ) {
        int start = end * FIRST_BAND_PART <= shards.size() ? 0 : end / 2;
        Database.Stretch band =
            new Database.Stretch(shards.get(start).first(), shards.get(end - 1).last());
        passes.addFirst(new Pass(whole.stagingTable(), whole.kinds(), Optional.of(band)));
        end = start;
      }
    }

    boolean has(RelationId stage) {
      return stagingTables.stream().anyMatch(one -> one.id().equals(stage));
    }

    boolean isDue() {
      StagedName name = stagingTables.getFirst().write();
      return database.stagedNames().isOwn(name)
          || AbandonedTables.fallsToThisNode(name, gatewayContext)
          || waiters.stream().anyMatch(waiter -> has(waiter.stage()));
    }

    void step() {
      Cluster cluster = gatewayContext.cluster();
      isIdle = cluster == null || !jobs.containsValue(this);
      if (cluster == null || isIdle) {
        return;
      }
      if (passes.isEmpty()) {
        List<Definition.ChangeTables.Dropped> drops =
            stagingTables.stream()
                .map(stagingTable -> new Definition.ChangeTables.Dropped(stagingTable.id(), false))
                .toList();
        then(database.define(new Definition.ChangeTables(drops, List.of())), _ -> tick());
        return;
      }
      // Only deletes may take the last of the room.
      if (passes.getFirst().isMixed()
          && (cluster.isShortOf(Shortage.DISK) || cluster.isShortOf(Shortage.STATE))) {
        goKindByKind();
      }
      if (cluster.isShortOf(Shortage.DISK)
          && passes.getFirst().band().isEmpty()
          && passes.getFirst().kinds().contains(StagingTable.Kind.REMOVED)) {
        goBandByBand();
      }
      Pass pass = passes.getFirst();
      if (searched.isDropped(pass.stagingTable().target())) {
        goOnFrom(Arc.TURN);
        return;
      }
      // The stage gives back the disk that its rows take, but not the room that views need.
      List<RelationId> views =
          pass.kinds().contains(StagingTable.Kind.REMOVED)
              ? List.of()
              : viewsOf(pass.stagingTable().target(), cluster.epochCatalog());
      boolean isShort = !views.isEmpty() && cluster.isShortOf(Shortage.DISK);
      boolean borrows = isShort && mayBorrow(cluster);
      if (isShort && !borrows) {
        waitOrSuspend(views, cluster);
      } else {
        stuckAtMillis = Long.MAX_VALUE;
      }
      int shardCount = gatewayContext.place().ring().roster().shards().size();
      long stepRows =
          borrows ? Math.min(STEP_ROWS, cluster.diskRoomBytes() / BORROWED_ROW_BYTES) : STEP_ROWS;
      int rowsMax = Math.max(SHARD_ROWS_MIN, (int) stepRows / shardCount);
      Database.Stretch band = pass.band().orElse(Database.Stretch.WHOLE);
      int stepKeysMax = keysMax;
      Question.StagedKeys question =
          new Question.StagedKeys(
              pass.stagingTable().id(),
              pass.kinds(),
              from,
              rowsMax,
              band.first(),
              band.last(),
              stepBytesMin(pass, cluster));
      long firstVersion = searched.firstVersion(pass.stagingTable().id());
      // No shard may answer before it has all that was staged, and views have the last step.
      CompletableFuture<List<Tagged>> keys =
          gatewayContext
              .inquiries
              .ask(Cluster::askVersionWithAllSaved, true)
              .thenCompose(allSaved -> ask(Math.max(allSaved, firstVersion), question));
      then(
          keys.thenComposeAsync(
              answers ->
                  move(
                      pass.stagingTable(),
                      MoveStep.of(pass.stagingTable(), answers, stepKeysMax),
                      borrows || views.isEmpty()),
              gatewayContext.queries),
          step -> {
            keysMax = step.nextKeysMax();
            goOnFrom(step.end());
          });
    }

    /** Shards allow for all of them moving rows at once, and for what views may make of those. */
    private long stepBytesMin(Pass pass, Cluster cluster) {
      return pass.band().isPresent()
              && viewsOf(pass.stagingTable().target(), cluster.epochCatalog()).isEmpty()
          ? Math.min(
              cluster.diskRoomBytes() / FIRST_BAND_PART,
              gatewayContext.memory.unfinishedWriteBytesMax())
          : 0;
    }

    /**
     * Until it has ended, its table shows part of it and cannot be searched. So at the reserve it
     * goes on in small steps, with a part of the room that is kept for deletes.
     */
    private boolean mayBorrow(Cluster cluster) {
      roomAtReserveBytes = Math.max(roomAtReserveBytes, cluster.diskRoomBytes());
      return cluster.diskRoomBytes() >= roomAtReserveBytes / 2
          && !cluster.isShortOf(Shortage.DISK_FOR_DELETES);
    }

    /** Views can be built again once there is room, but a committed write cannot be taken back. */
    private void waitOrSuspend(List<RelationId> views, Cluster cluster) {
      stuckAtMillis = Math.min(stuckAtMillis, gatewayContext.nowMillis());
      if (gatewayContext.nowMillis() - stuckAtMillis > STUCK_MILLIS_MAX) {
        stuckAtMillis = gatewayContext.nowMillis();
        ShardId first = gatewayContext.place().ring().roster().shards().getFirst().id();
        for (RelationId view : views) {
          Command order =
              new Command.Build(new BuildOrder.SuspendView(view, BuildOrder.Cause.NO_DISK));
          cluster.sendToOwner(first, new Message.Append(first, new Bytes(order.encode())));
        }
      }
    }

    /** Runs off the event loop. */
    private CompletableFuture<MoveStep> move(
        StagingTable stagingTable, MoveStep step, boolean asDelete) {
      if (step.keys().isEmpty()) {
        return CompletableFuture.completedFuture(step);
      }
      Mutation delete = new Mutation.Delete(step.keys(), Ops.TRUE);
      return requests
          .write(
              requests.split(
                  new Database.Write(Optional.empty(), stagingTable.table(), delete, false),
                  database.caller()),
              new WriteKind.Move(),
              asDelete,
              database.caller())
          .thenApply(_ -> step);
    }

    private void goOnFrom(long end) {
      movedAtMillis = gatewayContext.nowMillis();
      from = end % Arc.TURN;
      if (from == 0) {
        passes.removeFirst();
        keysMax = MoveStep.FIRST_KEYS;
      }
      step();
    }

    private CompletableFuture<List<Tagged>> ask(long version, Question question) {
      CompletableFuture<List<Tagged>> answer = new CompletableFuture<>();
      scatterGather.ask(version, question, answer::complete, answer::completeExceptionally);
      return answer;
    }

    private <T> void then(CompletableFuture<T> step, Consumer<T> next) {
      var _ =
          step.whenCompleteAsync(
              (value, failure) -> {
                if (failure == null) {
                  next.accept(value);
                } else {
                  isIdle = true;
                }
              },
              gatewayContext.eventLoop);
    }
  }
}
