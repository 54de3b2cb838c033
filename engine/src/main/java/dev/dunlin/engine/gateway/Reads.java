package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.engine.lookup.LiveIndexes;
import dev.dunlin.engine.lookup.PlanningCost;
import dev.dunlin.engine.lookup.Prober;
import dev.dunlin.engine.lookup.ReadPlanner;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Lookup;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.Faults;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.overlay.Shard;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One-off queries: picks a version, runs the query's fragments on the shards, and finishes it here.
 */
final class Reads {
  /**
   * How long a read waits for the version with every saved write, before it settles for an older
   * one.
   */
  static final long FRESH_WAIT_MILLIS = 2_000;

  static final long WORK_WAIT_MILLIS = 600_000;
  private static final long FEW_BYTES_MAX = 1 << 10;
  private static final long ANSWER_WAIT_MILLIS = 60_000;

  /** Planning that takes this long may be why the shards no longer have the read's version. */
  private static final long LONG_PLANNING_MILLIS = 1_000;

  /** A query as the shards get it. */
  private record Routed(SplitQuery split, Optional<LongColumn> homes, boolean fitsAnyVersion) {}

  private final class Read {
    final Query query;
    final boolean latest;
    final boolean anySize;
    final long startedAtMillis;
    final CompletableFuture<Database.Answer> result;
    final Claim claim;
    final PlanningThread planning;
    long versionMin;

    /** The table by whose shards its answer is to be finished, if it is read in pages. */
    Optional<RelationId> paged = Optional.empty();

    /** The indexes that it will use, if it is to be planned with probes. */
    Optional<List<Relation.View>> indexes = Optional.empty();

    /** The choice of those, from when it begins until the read starts over. */
    @Nullable CompletableFuture<Optional<List<Relation.View>>> choice;

    /** How many of its versions have gone while it was planned. */
    int outlivedCount;

    long askedAtMillis;

    /** Its last plan, if that took long and fits any version. */
    @Nullable SplitQuery plan;

    /** Completes once this node knows of every write that was saved before the read began. */
    @Nullable CompletableFuture<?> inquiry;

    /** 0 until the cluster is live. */
    long versionWanted;

    long wantedAtMillis;

    /** When it began, or a part of its answer last came. */
    long movedAtMillis;

    /** The origins of the relations that it must not see in the middle of a large write. */
    List<RelationId> origins = List.of();

    /** The parts that have come, until they are the client's. */
    @Nullable Spool spool;

    void dropParts() {
      if (spool != null) {
        spool.close();
      }
      spool = null;
    }

    Read(
        Query query,
        long versionMin,
        boolean latest,
        boolean anySize,
        long startedAtMillis,
        CompletableFuture<Database.Answer> result) {
      this.query = query;
      claim = new Claim(versionMin);
      planning = new PlanningThread(gatewayContext, PlanningCost.isBrief(query), result);
      this.latest = latest;
      this.anySize = anySize;
      this.startedAtMillis = startedAtMillis;
      movedAtMillis = startedAtMillis;
      this.result = result;
    }
  }

  private final GatewayContext gatewayContext;
  private final ScatterGather scatterGather;
  private final LiveIndexes liveIndexes = new LiveIndexes();
  private final List<Read> waiting = new ArrayList<>();
  private final Map<Read, Long> asked = new LinkedHashMap<>();

  /** Whether the reads that were asked before this outage have been taken back. */
  private boolean isRecalled;

  /** The first epoch after the last outage, when that ended, and when its replay last went on. */
  private long firstLiveEpoch;

  private long resumedAtMillis;
  private long replayedAtMillis;

  Reads(GatewayContext gatewayContext, ScatterGather scatterGather) {
    this.gatewayContext = gatewayContext;
    this.scatterGather = scatterGather;
  }

  /** If {@code anySize}, an answer that is too large for memory may come with a spool. */
  void start(
      Query query,
      long versionMin,
      boolean latest,
      boolean anySize,
      CompletableFuture<Database.Answer> result) {
    start(new Read(query, versionMin, latest, anySize, gatewayContext.nowMillis(), result));
  }

  void startInPages(
      Query query, RelationId table, long versionMin, CompletableFuture<Database.Answer> result) {
    Read read = new Read(query, versionMin, false, true, gatewayContext.nowMillis(), result);
    read.paged = Optional.of(table);
    start(read);
  }

  private void start(Read read) {
    if (!leaves(read)) {
      waiting.add(read);
    }
  }

  /** For each read that waits, the relations that it needs a whole version of. */
  Stream<List<RelationId>> awaited() {
    return waiting.stream().map(read -> read.origins);
  }

  /** The cluster is live again, and its owners may have yet to replay the earlier epochs. */
  void resume(Cluster cluster) {
    firstLiveEpoch = cluster.openEpoch();
    resumedAtMillis = gatewayContext.nowMillis();
    replayedAtMillis = resumedAtMillis;
  }

  /** Starts the reads whose version has come, and ends those that have waited too long. */
  void advance() {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null && firstLiveEpoch > 0) {
      replayedAtMillis = gatewayContext.nowMillis();
      firstLiveEpoch = cluster.finished() < firstLiveEpoch - 1 ? firstLiveEpoch : 0;
    }
    if (gatewayContext.cluster() == null
        && (gatewayContext.standstill != null || gatewayContext.obstacle != null)
        && !isRecalled) {
      recallAsked();
    }
    waiting.removeIf(this::leaves);
    asked
        .entrySet()
        .removeIf(entry -> {
          Read read = entry.getKey();
          if ((read.result.isDone() || hasWorkedTooLong(read))
              && scatterGather.cancel(entry.getValue())) {
            read.dropParts();
            read.result.completeExceptionally(
                gatewayContext.cluster() == null ? GatewayContext.unavailable() : tookTooLong());
          }
          return read.result.isDone();
        });
  }

  /**
   * The outage may last, so reads that have been asked must fail in time, or take an old version.
   */
  private void recallAsked() {
    isRecalled = true;
    asked.forEach((read, ticket) -> {
      if (scatterGather.cancel(ticket)) {
        retry(read);
      }
    });
    asked.clear();
  }

  private void retry(Read read) {
    read.dropParts();
    read.choice = null;
    read.inquiry = null;
    read.versionWanted = 0;
    waiting.add(read);
  }

  /**
   * Reads that wait choose their version afresh: if this node had been voted out, the old one may
   * lack writes that were saved before they began. Those that have been asked go on, since this
   * node finished their versions while it was still a member.
   */
  void startOver() {
    isRecalled = false;

    for (Read read : waiting) {
      read.versionWanted = 0;
      read.inquiry = null;
      read.claim.reset();
    }
  }

  /**
   * In a live cluster, shards that send nothing are at work: an aggregate answers only at its end.
   */
  private boolean hasWorkedTooLong(Read read) {
    return gatewayContext.cluster() == null
        ? isOverdue(read)
        : gatewayContext.nowMillis() - read.movedAtMillis > WORK_WAIT_MILLIS;
  }

  private static SqlException tookTooLong() {
    return new SqlException(
            SqlState.CANCELED,
            "the query gave no rows for %d minutes, and was stopped"
                .formatted(WORK_WAIT_MILLIS / 60_000))
        .withDetail("Narrow it with WHERE, or make it a materialized view.");
  }

  private boolean isOverdue(Read read) {
    return gatewayContext.nowMillis() - read.movedAtMillis > ANSWER_WAIT_MILLIS;
  }

  private boolean leaves(Read read) {
    try {
      Cluster cluster = gatewayContext.cluster();
      if (read.result.isDone() || (cluster != null && tryAsk(read, cluster))) {
        return true;
      }
      boolean hasWaited = gatewayContext.nowMillis() - read.startedAtMillis >= FRESH_WAIT_MILLIS;
      GatewayContext.Standstill still = gatewayContext.standstill;
      if (still != null && (hasWaited || read.latest) && tryAsk(read, still, hasWaited)) {
        return true;
      }
      if (cluster == null && gatewayContext.obstacle != null && hasWaited) {
        throw unreachable(gatewayContext.obstacle);
      }
      if (gatewayContext.outageOutlasts(read.startedAtMillis) || isOverdue(read)) {
        throw GatewayContext.unavailable();
      }
    } catch (RuntimeException failure) {
      read.result.completeExceptionally(SqlException.of(failure));
    }
    return read.result.isDone();
  }

  private boolean tryAsk(Read read, Cluster cluster) {
    CatalogVersion catalog = cluster.epochCatalog().catalog();
    if (read.versionWanted == 0) {
      if (!read.latest && read.inquiry == null) {
        read.inquiry = cluster.askVersionWithAllSaved();
      }
      if (!read.claim.isReached(cluster) || (read.inquiry != null && !read.inquiry.isDone())) {
        return false;
      }
      read.wantedAtMillis = gatewayContext.nowMillis();
      raiseFloor(read, catalog);
      read.versionWanted =
          Math.max(read.versionMin, read.latest ? cluster.finished() : cluster.openEpoch());
    }
    cluster.want(read.versionWanted);
    read.indexes = Optional.empty();
    long version = cluster.finished();
    if (version < read.versionWanted || read.latest) {
      version = cluster.finishedFor(Rels.relations(read.query.rows()));
    }
    if (version >= read.versionWanted) {
      // Probes are planned anew for each version, so they could outlive every one.
      boolean mayProbe = read.paged.isEmpty() && read.plan == null && read.outlivedCount < 2;
      if (mayProbe && !tryChooseIndexes(read, cluster.epochCatalog())) {
        return false;
      }
      List<RelationId> indexes =
          read.indexes.stream().flatMap(List::stream).map(Relation::id).toList();
      long indexed = indexes.isEmpty() ? version : cluster.finishedFor(indexes);
      if (indexed >= read.versionWanted) {
        version = Math.min(version, indexed);
      } else if (gatewayContext.nowMillis() - read.wantedAtMillis < FRESH_WAIT_MILLIS) {
        return false;
      } else {
        read.indexes = Optional.empty();
      }
    }
    long whole = cluster.epochCatalog().partialVersions().lastWhole(read.origins, version);
    if (whole < version && whole < read.versionWanted) {
      waitForMove(read, cluster);
      return false;
    }
    version = whole;
    boolean stale = version < read.versionWanted;
    // Its reader could not subscribe after such a version.
    boolean isInDoubt = catalog.numbering().isInDoubt(catalog.numbering().versionOf(version));
    if (version < read.versionMin
        || !scatterGather.hasRoom()
        || (stale ? goesOnWaiting(read, cluster) : isInDoubt)) {
      return false;
    }
    boolean lacksTime = lacksTime(read, cluster.epochCatalog());
    if (lacksTime && gatewayContext.nowMillis() - read.wantedAtMillis < FRESH_WAIT_MILLIS) {
      return false;
    } else if (lacksTime && !read.query.usesVersion()) {
      throw ViewTimeCheck.error();
    }
    return tryAskAt(read, version, stale || lacksTime, cluster.epochCatalog());
  }

  /**
   * Whether a read wants fresh rows of a view whose time stands still, and not of a suspended one.
   */
  private boolean lacksTime(Read read, EpochCatalog rules) {
    return !read.latest
        && gatewayContext.viewTime.isStale(Rels.relations(read.query.rows()), rules.catalog())
        && !ViewStates.readsSuspended(read.query, rules);
  }

  private boolean tryChooseIndexes(Read read, EpochCatalog rules) {
    if (read.planning.isBrief()) {
      read.indexes = liveIndexes.usedBy(read.query, rules);
      return true;
    }
    if (read.choice == null) {
      read.choice = read.planning.compute(() -> new LiveIndexes().usedBy(read.query, rules));
      var _ = read.choice.whenComplete((_, _) -> gatewayContext.eventLoop.execute(this::advance));
    }
    if (!read.choice.isDone()) {
      return false;
    } else if (read.choice.isCompletedExceptionally()) {
      throw errorOf(read.choice.exceptionNow());
    }
    Predicate<Relation.View> isStillLive =
        index ->
            rules.catalog().find(index.id()).isPresent()
                && rules.plan().suspension(index.id()).isEmpty();
    read.indexes = read.choice.join().map(chosen -> chosen.stream().filter(isStillLive).toList());
    return true;
  }

  /** Shards keep past versions only briefly, so the one before the move will not do. */
  private void waitForMove(Read read, Cluster cluster) {
    long newest = cluster.openEpoch();
    if (cluster.epochCatalog().partialVersions().lastWhole(read.origins, newest) == newest) {
      cluster.want(newest);
    }
    if (!waitsForWork(read)) {
      throw stillMoving();
    }
  }

  private static SqlException stillMoving() {
    return new SqlException(
            SqlState.UNAVAILABLE, "a large write has yet to reach a table that this query reads")
        .withDetail("Its rows move while the cluster takes writes and has room. Ask again.");
  }

  /**
   * If the tables have reached the version, the cluster is whole and only a view is still at work,
   * as on a large correction. A query that could not take an older version then waits for it. So it
   * does during an upgrade's rebuild, whose steps for all views at once hold up the tables too, and
   * during a replay.
   */
  private boolean goesOnWaiting(Read read, Cluster cluster) {
    long waitedMillis = gatewayContext.nowMillis() - read.wantedAtMillis;
    if (waitedMillis < FRESH_WAIT_MILLIS) {
      return true;
    }
    List<RelationId> table =
        cluster.epochCatalog().catalog().tables().stream().map(Relation::id).limit(1).toList();
    return (cluster.finishedFor(table) >= read.versionWanted
            || isRecovering()
            || ViewStates.isUpgrading(cluster.rulesAfter(cluster.finished() - 1)))
        && !read.query.usesVersion()
        && waitsForWork(read);
  }

  /** The writes that have waited for a replay may take as long again. */
  private boolean isRecovering() {
    return firstLiveEpoch > 0
        || gatewayContext.nowMillis() - replayedAtMillis < replayedAtMillis - resumedAtMillis;
  }

  /** Work on a view is no outage, so it does not count towards the wait for an answer. */
  private boolean waitsForWork(Read read) {
    boolean waits = gatewayContext.nowMillis() - read.startedAtMillis < WORK_WAIT_MILLIS;
    if (waits) {
      read.movedAtMillis = gatewayContext.nowMillis();
    }
    return waits;
  }

  private boolean tryAsk(Read read, GatewayContext.Standstill still, boolean hasWaited) {
    CatalogVersion catalog = still.cluster().epochCatalog().catalog();
    raiseFloor(read, catalog);
    if (still.cluster().epochCatalog().partialVersions().lastWhole(read.origins, still.version())
        < still.version()) {
      if (hasWaited) {
        throw stillMoving();
      }
      return false;
    }
    if (still.version() < read.versionMin && hasWaited) {
      throw unreachable(
          "Some shard lacks three replicas, so the cluster stays at version %d, and this read needs %d."
              .formatted(
                  catalog.numbering().versionOf(still.version()),
                  catalog.numbering().versionOf(read.versionMin)));
    }
    if (still.version() < read.versionMin || !scatterGather.hasRoom()) {
      return false;
    }
    OldZoneRules.refuse(read.query, catalog);
    read.indexes = Optional.empty();
    return tryAskAt(read, still.version(), !read.latest, still.cluster().epochCatalog());
  }

  private boolean tryAskAt(Read read, long version, boolean stale, EpochCatalog epochCatalog) {
    if (ViewStates.awaitsRebuild(read.query, epochCatalog) && waitsForWork(read)) {
      return false;
    }
    Optional<Suspension> suspended = ViewStates.suspension(read.query, read.latest, epochCatalog);
    if (suspended.isEmpty()) {
      ask(read, version, stale, epochCatalog);
      return true;
    } else if (version >= suspended.get().since()) {
      ask(read, suspended.get().lastVersion(), true, epochCatalog);
      return true;
    }
    return false;
  }

  private static void raiseFloor(Read read, CatalogVersion catalog) {
    // The query may read a column that earlier versions lack.
    read.versionMin =
        Math.max(read.claim.epoch(catalog.numbering()), catalog.tableDates().lastAltered());
    List<RelationId> origins = new ArrayList<>();
    for (RelationId relation : Rels.relations(read.query.rows())) {
      read.versionMin = Math.max(read.versionMin, catalog.firstVersion(relation));
      origins.add(catalog.require(relation).origin());
    }
    read.origins = read.query.takesPartialVersions() ? List.of() : origins;
  }

  private static SqlException unreachable(String why) {
    return GatewayContext.unavailable().withDetail(why);
  }

  private void ask(Read read, long epoch, boolean stale, EpochCatalog epochCatalog) {
    VersionTimes times = timesOf(epoch);
    CatalogVersion names = epochCatalog.catalog();
    Optional<Catalog> catalog =
        Optional.of(requireNonNull(gatewayContext.readable()).rulesAfter(epoch).catalog());
    long version = names.numbering().versionOf(epoch);
    boolean asksAllShards = read.outlivedCount > 0;
    boolean mayBeKept = !read.planning.isBrief() && read.indexes.isEmpty();
    Function<Query, Routed> route =
        query -> {
          SplitQuery split = split(query, version, times, names::require);
          return new Routed(
              split,
              asksAllShards ? Optional.empty() : Lookup.homes(split.fragments(), epochCatalog),
              mayBeKept && !VersionTimes.matterTo(query));
        };
    read.askedAtMillis = gatewayContext.nowMillis();
    CompletableFuture<Routed> planned =
        read.plan == null
            ? read.planning.run(() -> withLookups(read, times, epochCatalog).thenApply(route))
            : CompletableFuture.completedFuture(new Routed(read.plan, Optional.empty(), true))
                .whenCompleteAsync((_, _) -> {}, gatewayContext.eventLoop);
    var _ =
        planned
            .thenAccept(routed -> {
              if (hasPlannedForLong(read) && routed.fitsAnyVersion()) {
                read.plan = routed.split();
              }
              // The term may have ended while another thread planned, or finished a probe.
              if (gatewayContext.readable() == null) {
                asked.remove(read);
                retry(read);
              } else if (read.paged.isEmpty()) {
                send(read, routed, epoch, version, stale, catalog);
              } else if (stale) {
                read.result.complete(new Database.Answer(version, true, Batch.empty(List.of())));
              } else {
                askInPages(read, times, names, catalog);
              }
            })
            .exceptionally(failure -> {
              failed(read, errorOf(requireNonNull(failure.getCause())));
              return null;
            });
  }

  private boolean hasPlannedForLong(Read read) {
    return !read.planning.isBrief()
        && gatewayContext.nowMillis() - read.askedAtMillis >= LONG_PLANNING_MILLIS;
  }

  private static SqlException errorOf(Throwable failure) {
    return SqlException.of(
        failure instanceof RuntimeException known ? known : new CompletionException(failure));
  }

  private CompletableFuture<Query> withLookups(
      Read read, VersionTimes times, EpochCatalog epochCatalog) {
    if (read.indexes.isEmpty()) {
      return CompletableFuture.completedFuture(read.query);
    }
    long epoch = times.epoch();
    CatalogVersion catalog = epochCatalog.catalog();
    Map<RelationId, List<Relation.View>> indexes =
        read.indexes.get().stream()
            .filter(index -> catalog.firstVersion(index.id()) <= epoch)
            .collect(Collectors.groupingBy(index -> catalog.scannedBy(index).getFirst()));
    Prober prober =
        new ShardProber(
            gatewayContext,
            scatterGather,
            epochCatalog,
            epoch,
            probe ->
                split(
                    new Query(
                        probe.rows(),
                        probe.fields(),
                        probe.order(),
                        0,
                        probe.limit(),
                        read.query.overlays()),
                    catalog.numbering().versionOf(epoch),
                    times,
                    catalog::require),
            read.planning,
            ticket -> asked.put(read, ticket),
            read.result);
    return new ReadPlanner(
            epochCatalog, relation -> indexes.getOrDefault(relation, List.of()), prober)
        .plan(read.query)
        .thenApply(planned -> read.query.withRows(planned.rows()));
  }

  private void send(
      Read read,
      Routed routed,
      long epoch,
      long version,
      boolean stale,
      Optional<Catalog> catalog) {
    SplitQuery split = routed.split();
    Optional<LongColumn> homes = routed.homes();
    Consumer<List<Tagged>> done =
        parts -> {
          Optional<Spool> spool = Optional.ofNullable(read.spool);
          read.spool = null;
          spool.ifPresent(more -> closeIfUnwanted(more, read.result));
          scatterGather.hold(parts, read.result);
          Supplier<Database.Answer> answer =
              () ->
                  new Database.Answer(
                      version,
                      stale,
                      spool.isPresent()
                          ? finishBefore(spool.get(), split, parts)
                          : finish(split, parts),
                      spool,
                      catalog,
                      Optional.empty());
          if (homes.isPresent() && split.isOnlyGathered() && areFew(parts)) {
            // This costs less than handing it on, and the pool may be busy with subscribers.
            GatewayContext.completing(read.result, answer).run();
          } else {
            gatewayContext.queries.execute(new LastStep<>(parts, answer, read.result));
          }
        };
    Consumer<SqlException> failed = error -> failed(read, error);
    asked.put(
        read,
        read.anySize && !stale && split.canFinishInParts()
            ? scatterGather.askInParts(
                epoch, split.fragments(), homes, part -> putAway(read, split, part), done, failed)
            : scatterGather.ask(epoch, new Question.Rows(split.fragments()), homes, done, failed));
  }

  private void askInPages(
      Read read, VersionTimes times, CatalogVersion names, Optional<Catalog> catalog) {
    long epoch = times.epoch();
    long version = names.numbering().versionOf(epoch);
    Function<Query, SplitQuery> splits = query -> split(query, version, times, names::require);
    Spool spool = gatewayContext.newSpool();
    read.spool = spool;
    SpooledPages pages =
        new SpooledPages(
            gatewayContext, scatterGather, spool, read.paged.orElseThrow(), version, splits);
    ScatterGather.Overflow putAway =
        part -> {
          read.movedAtMillis = gatewayContext.nowMillis();
          return CompletableFuture.runAsync(() -> pages.add(part), gatewayContext.queries);
        };
    Consumer<List<Tagged>> done =
        last -> {
          List<Shard> ring = gatewayContext.place().ring().roster().shards();
          read.spool = null;
          closeIfUnwanted(spool, read.result);
          scatterGather.hold(last, read.result);
          gatewayContext.compute(
              read.result,
              () -> {
                pages.add(last);
                pages.endWith(ring);
                return new Database.Answer(
                    version,
                    false,
                    Batch.empty(List.of()),
                    Optional.of(spool),
                    catalog,
                    Optional.of(pages));
              });
        };
    asked.put(
        read,
        scatterGather.askInParts(
            epoch,
            splits.apply(read.query).fragments(),
            Optional.empty(),
            putAway,
            done,
            error -> failed(read, error)));
  }

  static boolean areFew(List<Tagged> parts) {
    return parts.stream().mapToLong(Tagged::heapBytes).sum() <= FEW_BYTES_MAX
        && parts.stream()
            .allMatch(part ->
                Arrays.stream(part.rows().weights()).allMatch(weight -> Math.abs(weight) == 1));
  }

  /** A part is finished first, so that any error in its rows comes before the client has a row. */
  private CompletableFuture<?> putAway(Read read, SplitQuery split, List<Tagged> part) {
    Spool spool = read.spool == null ? gatewayContext.newSpool() : read.spool;
    read.spool = spool;
    read.movedAtMillis = gatewayContext.nowMillis();
    CompletableFuture<List<Batch>> finished = new CompletableFuture<>();
    gatewayContext.queries.execute(
        new LastStep<>(part, () -> split.finishEach(byFragment(split, part)), finished));
    return finished.thenAccept(each -> addSections(each, 0, spool));
  }

  /** Finishes the last parts of an answer that has a spool. It gives the rows that come first. */
  private static Batch finishBefore(Spool spool, SplitQuery split, List<Tagged> parts) {
    List<Batch> each = split.finishEach(byFragment(split, parts));
    addSections(each, 1, spool);
    return each.getFirst();
  }

  private static void addSections(List<Batch> sections, int first, Spool spool) {
    for (int section = first; section < sections.size(); section++) {
      if (!sections.get(section).isEmpty()) {
        spool.add(section, BatchCodec.encode(sections.get(section)));
      }
    }
  }

  private static void closeIfUnwanted(Spool spool, CompletableFuture<?> result) {
    var _ =
        result.whenComplete((_, failure) -> {
          if (failure != null) {
            spool.close();
          }
        });
  }

  /**
   * A shard that is short of memory keeps versions only briefly. A newer one will do as well. And a
   * shard knows of a halt before its reason is logged, which says whether the view will be back.
   */
  private void failed(Read read, SqlException error) {
    boolean mayBeBack =
        error.state().equals(SqlState.SUSPENDED)
            && (!ViewStates.readsSuspended(read.query, gatewayContext.epochCatalog())
                || ViewStates.awaitsRebuild(read.query, gatewayContext.epochCatalog()));
    boolean mayLackIndex =
        error.state().equals(SqlState.UNDEFINED_TABLE) && !read.indexes.orElse(List.of()).isEmpty();
    boolean isTooOld = error.state().equals(SqlState.VERSION_TOO_OLD);
    if (isTooOld && hasPlannedForLong(read) && ++read.outlivedCount <= 2) {
      // Its next try has less to plan.
      read.movedAtMillis = gatewayContext.nowMillis();
    }
    if (mayBeBack || mayLackIndex || isTooOld) {
      asked.remove(read);
      retry(read);
    } else {
      read.dropParts();
      read.result.completeExceptionally(error);
    }
  }

  private VersionTimes timesOf(long epoch) {
    EpochCatalog epochCatalog = requireNonNull(gatewayContext.readable()).rulesAfter(epoch - 1);
    return new VersionTimes(
        epoch, epochCatalog.clock(), epochCatalog.horizons(), epochCatalog.catalog());
  }

  static SplitQuery split(
      Query query, long version, VersionTimes times, Function<RelationId, Relation> relations) {
    UnaryOperator<Expr> withVersion =
        expr ->
            expr.mapLeaves(leaf ->
                switch (leaf) {
                  case Expr.ReadVersion _ -> new Expr.Literal(Type.BIGINT, version);
                  default -> times.valueOf(leaf);
                });
    Rel rows = Rels.mapExpressions(times.withoutLeftWindows(query.rows()), withVersion);
    return SplitQuery.of(
        new Query(
            query.keepsErrors() ? rows : Faults.carry(rows, relations, query.hidesRows()),
            query.fields(),
            query.order().stream().map(key -> key.map(withVersion)).toList(),
            query.offset(),
            query.limit(),
            query.overlays(),
            query.keepsErrors(),
            query.hidesRows(),
            query.takesPartialVersions(),
            query.isAsItComes()));
  }

  static Batch finish(SplitQuery split, List<Tagged> parts) {
    return split.finish(byFragment(split, parts));
  }

  private static List<List<Batch>> byFragment(SplitQuery split, List<Tagged> parts) {
    List<List<Batch>> results = new ArrayList<>();
    for (int i = 0; i < split.fragments().size(); i++) {
      results.add(new ArrayList<>());
    }
    for (Tagged part : parts) {
      results.get((int) part.tag()).add(part.rows());
    }
    return results;
  }
}
