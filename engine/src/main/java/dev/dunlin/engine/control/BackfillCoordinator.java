package dev.dunlin.engine.control;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.CpuPeriod;
import dev.dunlin.dataflow.Overrun;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Shares;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.engine.machine.shard.ReadAheadReport;
import dev.dunlin.engine.machine.shard.ShardAdmin.TableSizes;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Surveys a node's shards under one roster, and logs what follows for builds, runaways and hot
 * keys. The owner of the ring's first shard moves the scans, with that shard as its sample of the
 * tables. All that a build has done is in the rules, so under the next roster whoever has that
 * shard goes on.
 */
public final class BackfillCoordinator {
  /** Any shard may have a hot key, so all are surveyed once in this many epochs. */
  private static final int ROUND_EPOCHS = 16;

  private final LocalShards localShards;
  private final BuildSettings settings;
  private final Loop eventLoop;
  private final Memory memory;
  private final ResourcePressure resourcePressure;

  private final boolean movesScans;
  private final int shardCount;
  private final Consumer<BuildOrder> log;
  private final BackfillPacer backfillPacer;
  private final HotRoots hotRoots;
  private final OldViews oldViews;
  private final Overloads overloads;
  private final Rebuilds rebuilds;
  private final PastRows pastRows;
  private final ReplaceChecks replaceChecks;
  private final OutdatedZones outdatedZones;
  private final FutureViews futureViews;

  /** Orders that would otherwise be logged again with each survey, until they govern. */
  private final Set<BuildOrder> logged = new HashSet<>();

  private final List<Survey> surveys = new ArrayList<>();

  private Set<Overrun> answered = Set.of();
  private ClusterTime time = ClusterTime.UNKNOWN;
  private Map<Long, Long> readToByTag = Map.of();
  private int surveysOut;
  private long surveyed;
  private long surveyedAll;
  private boolean isResting;
  private boolean swelling;
  private boolean abandoned;

  public BackfillCoordinator(
      LocalShards localShards,
      BuildSettings settings,
      Duration keepChanges,
      Environment environment,
      ResourcePressure resourcePressure,
      boolean movesScans,
      int shardCount,
      long epochMillis,
      ReplaceChecks.Reader reader,
      Consumer<BuildOrder> log) {
    this.localShards = localShards;
    this.settings = settings;
    this.movesScans = movesScans;
    this.shardCount = shardCount;
    this.log = log;
    this.resourcePressure = resourcePressure;

    memory = environment.memory();
    backfillPacer = new BackfillPacer(settings, environment.eventLoop(), epochMillis);
    eventLoop = environment.eventLoop();
    oldViews = new OldViews(environment, log);
    overloads =
        new Overloads(
            environment.eventLoop()::nowMillis,
            this::accounts,
            this::weigh,
            view -> log.accept(new BuildOrder.OverShare(view, environment.calendar().millis())));
    rebuilds =
        new Rebuilds(
            environment.eventLoop(),
            environment.calendar(),
            backfillPacer,
            order -> oldViews.pass(order, localShards.catalogHistory().epochCatalog()));
    pastRows = new PastRows(environment.eventLoop(), keepChanges, log);
    replaceChecks = new ReplaceChecks(environment.eventLoop(), reader, log);
    hotRoots = new HotRoots(settings, shardCount);
    outdatedZones = new OutdatedZones(movesScans ? log : _ -> {});
    futureViews = new FutureViews(log);
  }

  /** Whether clients may see the views. To be called in each turn while the cluster is live. */
  public boolean areViewsValid() {
    return outdatedZones.settle(localShards.catalogHistory().epochCatalog());
  }

  public void abandon() {
    abandoned = true;
    oldViews.abandon();
  }

  /**
   * To be called in each turn while the cluster is live.
   *
   * @param readTo by a scan's tag, how far all shards have read ahead
   */
  public void advance(ClusterTime heard, Map<Long, Long> readTo) {
    readToByTag = readTo;
    time = heard;
    advance();
  }

  private void advance() {
    answerOverruns();
    overloads.advance(localShards.catalogHistory().current() - 1, localShards.finished());
    Plan plan = localShards.catalogHistory().epochCatalog().plan();
    if (movesScans) {
      backfillPacer.noteInput(
          localShards.ownedWorkers().stream()
              .mapToLong(each -> each.footprint().inputBytes())
              .sum());
      backfillPacer.observe(plan, localShards.catalogHistory().current(), localShards.finished());
      oldViews.resumeReplaces(localShards.catalogHistory().epochCatalog());
      if (resourcePressure.hasDiskRoom() && resourcePressure.hasRoomForBuilds()) {
        oldViews.renew(localShards.catalogHistory().epochCatalog());
      }
      advanceReplaces();
      futureViews.advance(
          localShards.catalogHistory().epochCatalog(),
          time,
          localShards.catalogHistory().current());
      if (answered.isEmpty()) {
        rebuilds.advance(
            localShards.catalogHistory().epochCatalog(),
            localShards.finished(),
            resourcePressure.hasDiskRoom(),
            time);
      }
    }
    if (surveysOut == 0 && surveyed < localShards.finished()) {
      surveyed = localShards.finished();
      if (plan.hasAmplified() || surveyed >= surveyedAll + ROUND_EPOCHS) {
        surveyedAll = surveyed;
        survey(localShards.ownedWorkers().size());
      } else {
        survey(movesScans || isStarving() ? 1 : 0);
      }
    }
  }

  private Optional<Function<CpuPeriod, List<RelationId>>> accounts(boolean withBuilds) {
    EpochCatalog rules = localShards.catalogHistory().epochCatalog();
    Shares shares =
        new Shares(
            rules.catalog(),
            rules.plan(),
            rules.building().stream()
                .filter(change -> withBuilds || wasOverShare(change, rules.plan()))
                .flatMap(change -> change.views().stream())
                .toList());
    return shares.isEmpty() ? Optional.empty() : Optional.of(shares::over);
  }

  private static boolean wasOverShare(ViewChange change, Plan plan) {
    return change.replaced().stream()
        .flatMap(view -> plan.suspension(view.id()).stream())
        .anyMatch(Suspension::isForShare);
  }

  private int weigh(Consumer<CpuPeriod> answer) {
    List<ShardWorker> workers = localShards.ownedWorkers();
    workers.forEach(worker ->
        worker
            .admin()
            .weigh(period -> {
              if (!abandoned) {
                answer.accept(period);
              }
            }));
    return workers.size();
  }

  private void advanceReplaces() {
    EpochCatalog rules = localShards.catalogHistory().epochCatalog();
    long current = localShards.catalogHistory().current();
    replaceChecks.retain(rules.building());
    pastRows.advance(
        rules,
        resourcePressure.hasDiskRoom(),
        change -> replaceChecks.hasPassed(change, rules, current));
  }

  /** This waits for no survey, since the shard's epoch may be long in finishing. */
  private void answerOverruns() {
    Set<Overrun> overruns = new LinkedHashSet<>();
    for (ShardWorker worker : localShards.ownedWorkers()) {
      for (Overrun overrun : worker.admin().overruns()) {
        if (overruns.add(overrun) && !answered.contains(overrun)) {
          log.accept(ViewLimits.after(overrun));
        }
      }
    }
    answered = overruns;
  }

  private boolean isStarving() {
    return !resourcePressure.hasRoomForBuilds()
        && !localShards.catalogHistory().epochCatalog().building().isEmpty();
  }

  private List<BuildOrder.Large> largeTables(TableSizes sizes, Plan plan) {
    Collection<RelationId> tables = sizes.rows().keySet();
    if (settings.sliceRows() == 0) {
      // The sample may have no row of a table that has some.
      tables =
          localShards.catalogHistory().epochCatalog().catalog().relations().stream()
              .filter(Relation.Table.class::isInstance)
              .map(Relation::id)
              .toList();
    }
    return tables.stream()
        .filter(table -> isLarge(table, sizes) && !plan.isLarge(table))
        .map(BuildOrder.Large::new)
        .toList();
  }

  /** One key of a new view may draw the rows of all shards to one. */
  private boolean isLarge(RelationId table, TableSizes sizes) {
    return sizes.rows().getOrDefault(table, 0L) >= settings.sliceRows()
        || sizes.bytesMax().getOrDefault(table, 0L) * shardCount > memory.recentBytesMax() / 2;
  }

  private void survey(int count) {
    surveysOut = count;
    surveys.clear();
    for (ShardWorker worker : localShards.ownedWorkers().subList(0, count)) {
      worker.admin().survey(swelling, this::take);
    }
  }

  private void take(Survey survey, TableSizes sizes) {
    surveys.add(survey);

    if (--surveysOut > 0 || abandoned) {
      return;
    }
    Plan plan = localShards.catalogHistory().epochCatalog().plan();
    List<BuildOrder> orders =
        new ArrayList<>(
            ViewLimits.find(
                surveys,
                localShards.catalogHistory().epochCatalog(),
                memory.swollenBytesMax(),
                !resourcePressure.hasRoomForBuilds()));
    // An operator's next step has the same order as its last, so these are not held back.
    hotRoots.orders(surveys, plan, sizes.rows()).forEach(log);
    swelling = surveys.stream().anyMatch(each -> !each.swelling().isEmpty());
    if (movesScans) {
      survey.passed().stream()
          .filter(view -> rebuilds.mayPass(view, localShards.catalogHistory()))
          .forEach(view -> orders.add(new BuildOrder.Pass(view)));
      // Logged first, so that no join finds a table large and still takes it for one to copy.
      sizes
          .rows()
          .forEach((table, rows) -> {
            if (!hotRoots.canCopy(rows) && !plan.isUncopyable(table)) {
              orders.add(new BuildOrder.Uncopyable(table));
            }
          });
      orders.addAll(largeTables(sizes, plan));
    }
    resourcePressure
        .operatorToSuspend()
        .ifPresent(operator ->
            orders.add(ViewLimits.running(operator, BuildOrder.Cause.LARGE_PARTITIONS)));
    if (isStarving()) {
      orders.add(new BuildOrder.Starve());
    }
    if (movesScans && resourcePressure.isAnyDiskSpent()) {
      orders.addAll(Rebuilds.deferAll(localShards.catalogHistory().epochCatalog()));
    }
    orders.stream().filter(order -> !logged.contains(order)).forEach(log);
    logged.clear();
    logged.addAll(orders);
    if (movesScans
        && resourcePressure.hasDiskForSteps()
        && backfillPacer.mayStep(resourcePressure.isAnyTight())) {
      backfillPacer.weigh(surveys.stream().map(Survey::lastStep).toList());
      if (backfillPacer.restMillis() == 0 || plan.scans().isEmpty()) {
        backfillPacer.step(plan.scans(), sizes.rows(), readAhead(), awaited()).forEach(log);
      } else {
        surveyAgainIn(backfillPacer.restMillis());
      }
    }
    advance();
  }

  /** With no writes, the next epoch may be a second away. */
  private void surveyAgainIn(long millis) {
    if (!isResting) {
      isResting = true;
      eventLoop.schedule(
          millis,
          () -> {
            isResting = false;
            if (!abandoned && surveysOut == 0) {
              survey(1);
            }
          });
    }
  }

  private boolean hasOwnCursors() {
    return localShards.catalogHistory().epochCatalog().catalog().level().isAtLeast(Level.V9);
  }

  /** The operators of the views that are being built, if those can go before others. */
  private Set<Integer> awaited() {
    EpochCatalog rules = localShards.catalogHistory().epochCatalog();
    return rules.building().stream()
        .flatMap(change -> change.views().stream())
        .map(Relation.View::id)
        .filter(view -> hasOwnCursors() && rules.plan().has(view))
        .flatMap(view -> rules.plan().operatorsOf(view).stream())
        .collect(Collectors.toSet());
  }

  /** By tag, what the slowest shard has read, with the first shard's count of rows. */
  private Map<Long, ReadAheadReport> readAhead() {
    Map<Long, ReadAheadReport> all = new HashMap<>();
    for (ReadAheadReport own : localShards.ownedWorkers().getFirst().readAhead()) {
      all.put(
          own.tag(),
          new ReadAheadReport(
              own.tag(),
              readToByTag.getOrDefault(own.tag(), 0L),
              own.wantedRows(),
              hasOwnCursors() ? own.cheapFeeds() : List.of()));
    }
    return all;
  }
}
