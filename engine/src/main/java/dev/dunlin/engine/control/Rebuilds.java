package dev.dunlin.engine.control;

import dev.dunlin.core.Loop;
import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.ViewChange;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import dev.dunlin.plan.Relation;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings back the views that are suspended through no fault of their queries. All that it goes by
 * is in the rules, so the next routing term goes on where it has stopped.
 *
 * <pre>
 * a live view is suspended for a passing reason   all such views are built again, many at once
 * a view that is building is                      its build starts over, in small steps
 * that has happened three times                   a statement fails, and a rebuild is deferred
 * the builds have spent a disk                    they are deferred
 * a view's rebuild is deferred                    it is tried alone, after ever longer pauses
 * it was over its share                           it waits, and is then tried like those
 * its time is in the future                       it waits, and is then built with all such views
 * </pre>
 */
final class Rebuilds {
  /** Every node plans an order's views in one step of its event loop, which must not seem stuck. */
  private static final int TOGETHER_MAX = 100;

  private static final int RETRIES_MAX = 3;
  private static final long FIRST_PAUSE_MILLIS = 1_000;
  private static final long PAUSE_MILLIS_MAX = 300_000;

  /** When a view may be built again, and the pause that comes before that. */
  private record Due(long atMillis, long pauseMillis) {}

  /** An idle cluster may make no further cut. */
  private static final long SAVING_MILLIS_MAX = 5_000;

  /** When a view was first known to have all its rows. */
  private record Whole(long epoch, long atMillis) {}

  private final Loop clock;
  private final BackfillPacer backfillPacer;
  private final Consumer<BuildOrder> log;
  private final InstantSource calendar;

  /** By the origins of the views that have been tried, and are not back yet. */
  private final Map<RelationId, Due> due = new HashMap<>();

  /** The origins among those whose last try has flooded too often. */
  private final Set<RelationId> overtaxing = new HashSet<>();

  /** By the first view of each build. */
  private final Map<RelationId, Integer> retries = new HashMap<>();

  /** The suspensions of building views that have had their order. */
  private final Map<RelationId, Suspension> answered = new HashMap<>();

  /** The building views whose last versions may have stopped a node. */
  private final Set<RelationId> suspects = new HashSet<>();

  private final Map<RelationId, Whole> wholeSince = new HashMap<>();

  /** The views of the last order, if it may have left others out. Those wait until it governs. */
  private Set<RelationId> fullOrder = Set.of();

  private @Nullable EpochCatalog reviewed;
  private List<Relation.View> suspended = List.of();
  private long lastSuspension;
  private long orderedAtMillis;

  Rebuilds(
      Loop clock, InstantSource calendar, BackfillPacer backfillPacer, Consumer<BuildOrder> log) {
    this.calendar = calendar;
    this.clock = clock;
    this.backfillPacer = backfillPacer;
    this.log = log;
  }

  /**
   * To be called only while this node knows of no halt that lacks its suspension. A halt reaches
   * every shard, so no halted operator is then left for a new view to share.
   */
  @SuppressWarnings("ReferenceEquality") // The rules are the same object until they change.
  void advance(EpochCatalog epochCatalog, long finished, boolean hasDiskRoom, ClusterTime time) {
    if (epochCatalog != reviewed) {
      review(epochCatalog);
    }
    if (finished >= lastSuspension) {
      epochCatalog.building().forEach(change -> unblock(change, epochCatalog));
      rebuild(epochCatalog, hasDiskRoom, epochCatalog.clock().micros() > time.earliestMicros());
    }
  }

  /**
   * Takes their rows from all builds and copies that need more steps. They could go no further, and
   * would keep the room that deletes need.
   */
  static List<BuildOrder.SuspendView> deferAll(EpochCatalog epochCatalog) {
    return epochCatalog.building().stream()
        .flatMap(change ->
            Stream.concat(
                change.views().stream().map(Relation::id),
                change.replaced().stream().map(view -> Plan.copyOf(view.id()))))
        .filter(view -> epochCatalog.plan().has(view) && epochCatalog.plan().progress(view) < 1)
        .map(view -> new BuildOrder.SuspendView(view, BuildOrder.Cause.REBUILD_FAILED))
        .toList();
  }

  /**
   * Whether a view that has all its rows may go live. One that may have stopped a node waits until
   * those are saved too, so that if it does so again, it is found while it builds.
   */
  boolean mayPass(RelationId view, CatalogHistory catalogHistory) {
    if (!suspects.contains(view)) {
      return true;
    }
    Whole whole =
        wholeSince.computeIfAbsent(
            view, _ -> new Whole(catalogHistory.current(), clock.nowMillis()));
    return catalogHistory.safeCut() >= whole.epoch()
        || clock.nowMillis() - whole.atMillis() > SAVING_MILLIS_MAX;
  }

  private void review(EpochCatalog epochCatalog) {
    reviewed = epochCatalog;
    suspended = new ArrayList<>();
    for (Relation.View relation : epochCatalog.suspendedViews()) {
      Suspension why = epochCatalog.plan().suspension(relation.id()).orElse(null);
      if (why != null && (why.isPassing() || why.isDeferred())) {
        suspended.add(relation);
        lastSuspension = Math.max(lastSuspension, why.since());
      }
    }
    due.keySet().retainAll(suspended.stream().map(Relation::origin).collect(Collectors.toSet()));
    overtaxing.retainAll(due.keySet());
    Set<RelationId> builds = new HashSet<>();
    suspects.clear();
    for (ViewChange change : epochCatalog.building()) {
      if (change.replaced().stream()
          .flatMap(view -> epochCatalog.plan().suspension(view.id()).stream())
          .anyMatch(why -> why.isDeferred() || why.reason().equals(Suspension.RECOVERY))) {
        change.views().forEach(view -> suspects.add(view.id()));
      }
      builds.add(change.views().getFirst().id());
      holdUp(change, epochCatalog)
          .ifPresent(why -> lastSuspension = Math.max(lastSuspension, why.since()));
      suspended.removeIf(view -> change.replaces(view.id()));
    }
    wholeSince.keySet().retainAll(suspects);
    retries.keySet().retainAll(builds);
    answered.keySet().retainAll(builds);
    backfillPacer.setFloods(
        epochCatalog.building().stream().mapToInt(this::floodsOf).max().orElse(0));
  }

  /**
   * Steps are sized by this node's memory, and another may have far less. So a try after a failed
   * one goes on from that one's smallest steps.
   */
  private int floodsOf(ViewChange change) {
    boolean hasFailed =
        change.replaced().stream().map(Relation::origin).anyMatch(overtaxing::contains);
    return retries.getOrDefault(change.views().getFirst().id(), 0)
        + (hasFailed ? RETRIES_MAX + 1 : 0);
  }

  /** The latest passing suspension among the views of a build. */
  private static Optional<Suspension> holdUp(ViewChange change, EpochCatalog epochCatalog) {
    return change.views().stream()
        .flatMap(view -> epochCatalog.plan().suspension(view.id()).stream())
        .filter(Suspension::isPassing)
        .max(Comparator.comparingLong(Suspension::since));
  }

  private void unblock(ViewChange change, EpochCatalog epochCatalog) {
    RelationId build = change.views().getFirst().id();
    Suspension why = holdUp(change, epochCatalog).orElse(null);
    if (why == null || why.equals(answered.put(build, why))) {
      return;
    }
    List<Suspension> before =
        change.replaced().stream()
            .flatMap(view -> epochCatalog.plan().suspension(view.id()).stream())
            .filter(old -> old.isPassing() || old.isDeferred())
            .toList();
    if (why.reason().equals(Suspension.RECOVERY)) {
      // The build may be what stopped the node. It is known to be once it has done so on its own.
      boolean isAmongOthers = before.stream().anyMatch(Suspension::isPassing);
      giveUp(build, isAmongOthers, BuildOrder.Cause.STOPPED_NODE);
    } else if (retries.merge(build, 1, Integer::sum) > RETRIES_MAX) {
      change.replaced().forEach(view -> overtaxing.add(view.origin()));
      giveUp(build, !before.isEmpty(), BuildOrder.Cause.LARGE_STEPS);
    } else {
      log.accept(new BuildOrder.Retry(build));
    }
  }

  private void giveUp(RelationId build, boolean defers, BuildOrder.Cause otherwise) {
    log.accept(new BuildOrder.GiveUp(build, defers ? BuildOrder.Cause.REBUILD_FAILED : otherwise));
  }

  private void rebuild(EpochCatalog epochCatalog, boolean hasDiskRoom, boolean mayBeInFuture) {
    if (suspended.isEmpty()) {
      return;
    }
    long nowMillis = clock.nowMillis();
    if (suspended.stream().anyMatch(view -> fullOrder.contains(view.id()))
        && nowMillis < orderedAtMillis + FIRST_PAUSE_MILLIS) {
      return;
    }
    Function<Relation.View, Suspension> why =
        view -> epochCatalog.plan().suspension(view.id()).orElseThrow();
    List<Relation.View> ready =
        suspended.stream()
            .filter(view -> !(mayBeInFuture && why.apply(view).isForTime()))
            .filter(view -> hasWaitedForShare(view, why.apply(view), epochCatalog))
            .filter(view -> due.getOrDefault(view.origin(), new Due(0, 0)).atMillis() <= nowMillis)
            .toList();
    List<Relation.View> chosen =
        ready.stream()
            .filter(view -> why.apply(view).isPassing() || why.apply(view).isForTime())
            .limit(TOGETHER_MAX)
            .toList();
    if (chosen.isEmpty()
        && hasDiskRoom
        && epochCatalog.building().isEmpty()
        && orderedAtMillis + FIRST_PAUSE_MILLIS <= nowMillis) {
      chosen = ready.stream().limit(1).toList();
    }
    if (chosen.isEmpty()) {
      return;
    }
    for (Relation.View view : chosen) {
      Due last = due.get(view.origin());
      long pauseMillis =
          last == null ? FIRST_PAUSE_MILLIS : Math.min(PAUSE_MILLIS_MAX, 2 * last.pauseMillis());
      due.put(view.origin(), new Due(nowMillis + pauseMillis, pauseMillis));
    }
    orderedAtMillis = nowMillis;
    List<RelationId> ids = chosen.stream().map(Relation::id).toList();
    fullOrder = ids.size() < TOGETHER_MAX ? Set.of() : new HashSet<>(ids);
    log.accept(new BuildOrder.Rebuild(ids));
  }

  private boolean hasWaitedForShare(Relation.View view, Suspension why, EpochCatalog rules) {
    return !why.isForShare()
        || rules.shareWaits().isOver(view.origin(), why.since(), calendar.millis());
  }
}
