package dev.dunlin.dataflow;

import dev.dunlin.core.RelationId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one shard's {@link PassMeter meters} remember from one epoch to the next. */
final class Overruns {
  /** One large correction is finite, so an operator falls behind only by several long epochs. */
  private static final int STREAK_EPOCHS = 5;

  private static final long STREAK_NANOS = 1_500_000_000;

  /** A streak ends once the operator has taken less than this part of the time since it began. */
  private static final int STREAK_PART = 10;

  /** With fewer open epochs the shard is keeping up. */
  private static final int BEHIND_EPOCHS = 4;

  private record Streak(long sinceNanos, int epochs, long nanos) {}

  /** An epoch's rows stay in memory for about this long, until a checkpoint has them. */
  private static final long BURST_NANOS = 5_000_000_000L;

  private static final int BURST_EPOCHS_MAX = 256;

  private record Burst(RelationId view, long epoch, long bytes, long atNanos) {}

  /** What one shard's meter tells the others of its node. */
  record Stop(int operator, Overrun.Kind kind) {}

  private final Halts halts;
  private final List<Epoch> open;
  private final Map<Integer, Overrun.Kind> stoppedTargets = new TreeMap<>();
  private final Map<RelationId, Overrun.Kind> stoppedViews = new TreeMap<>();
  private final Map<Integer, Streak> streaks = new HashMap<>();
  private final List<Burst> bursts = new ArrayList<>();
  private List<Object> stopsSeen = List.of();
  private volatile List<Overrun> found = List.of();
  private volatile long lastLargeEpoch;
  private boolean isShadow;

  /** {@code open} is the flow's own list of its open epochs. */
  Overruns(Halts halts, List<Epoch> open) {
    this.halts = halts;
    this.open = open;
  }

  /** Any thread may ask. */
  List<Overrun> found() {
    return found;
  }

  /** A pass of this epoch has come near to flooding. */
  void noteLarge(long epoch) {
    lastLargeEpoch = Math.max(lastLargeEpoch, epoch);
  }

  /** Any thread may ask. */
  long lastLargeEpoch() {
    return lastLargeEpoch;
  }

  /** What a shadow's meters find must not reach the views, which its owner may run well. */
  void setShadow(boolean shadow) {
    isShadow = shadow;
  }

  boolean isShadow() {
    return isShadow;
  }

  /** A shadow also reports what no view has felt yet, and so starts over before it takes over. */
  void publish(SharedPlan plan) {
    if (found.isEmpty() && !hasStoppedAny() && halts.operators().isEmpty()) {
      return;
    }
    List<Overrun> all = new ArrayList<>();
    if (isShadow) {
      stoppedTargets.forEach(
          (target, kind) -> all.add(new Overrun.OfOperator(target, Halts.NEVER, kind)));
    }
    for (int operator : halts.operators()) {
      Overrun.Kind kind = halts.kindOf(operator);
      // The survey reports a blown fuse, once its epoch has finished.
      if (kind != Overrun.Kind.BURST
          && plan.takesInput(operator)
          && (isShadow || plan.nodes().get(operator).viewCount() > 0)) {
        all.add(new Overrun.OfOperator(operator, halts.firstEpochOf(operator), kind));
      }
    }
    stoppedViews.forEach((view, kind) -> all.add(new Overrun.OfView(view, kind)));
    found = all;
  }

  /** Forgets what the plan no longer has. */
  void switchedTo(SharedPlan plan) {
    stoppedViews
        .keySet()
        .removeIf(
            view -> plan.views().find(view.number()) == null || plan.suspension(view).isPresent());
    streaks.keySet().removeIf(operator -> !plan.takesInput(operator));
    stoppedTargets.keySet().removeIf(operator -> !plan.takesInput(operator));
  }

  /**
   * An operator is ordered to halt, so later epochs need compute nothing for it. Says whether that
   * is news.
   */
  boolean stopTarget(int operator, Overrun.Kind kind) {
    return stoppedTargets.putIfAbsent(operator, kind) == null;
  }

  /**
   * Follows the orders of the node's other shards, and says whether it has not seen these before.
   */
  @SuppressWarnings("ReferenceEquality") // The list is the same object until it changes.
  boolean takeStops(List<Object> stops, SharedPlan plan) {
    if (stops == stopsSeen) {
      return false;
    }
    stopsSeen = stops;
    for (Object note : stops) {
      if (note instanceof Stop(int operator, Overrun.Kind kind) && plan.takesInput(operator)) {
        var _ = stopTarget(operator, kind);
      }
    }
    return true;
  }

  Overrun.@Nullable Kind whyStopped(int target) {
    return stoppedTargets.get(target);
  }

  boolean hasStoppedAny() {
    return !stoppedTargets.isEmpty() || !stoppedViews.isEmpty();
  }

  void stopView(RelationId view, Overrun.Kind kind) {
    stoppedViews.putIfAbsent(view, kind);
  }

  boolean isStopped(RelationId view) {
    return !stoppedViews.isEmpty() && stoppedViews.containsKey(view);
  }

  /** Notes an epoch in which an operator took too long, and says whether that is one too many. */
  boolean fallsBehind(int operator, long excessNanos, long nowNanos) {
    Streak streak =
        Optional.ofNullable(streaks.get(operator))
            .filter(old -> (old.nanos() + excessNanos) * STREAK_PART > nowNanos - old.sinceNanos())
            .map(old -> new Streak(old.sinceNanos(), old.epochs() + 1, old.nanos() + excessNanos))
            .orElseGet(() -> new Streak(nowNanos - excessNanos, 1, excessNanos));
    streaks.put(operator, streak);
    return streak.epochs() >= STREAK_EPOCHS
        && streak.nanos() >= STREAK_NANOS
        && open.size() >= BEHIND_EPOCHS;
  }

  /** Notes the rows that a view has made so far in an epoch, and gives its recent total. */
  long addBurst(RelationId view, long epoch, long bytes, long nowNanos) {
    bursts.removeIf(old ->
        nowNanos - old.atNanos() >= BURST_NANOS
            || old.epoch() < epoch - BURST_EPOCHS_MAX
            || (old.view().equals(view) && old.epoch() == epoch));
    bursts.add(new Burst(view, epoch, bytes, nowNanos));
    return bursts.stream().filter(burst -> burst.view().equals(view)).mapToLong(Burst::bytes).sum();
  }

  boolean hasLaterPlan(SharedPlan plan) {
    return !open.getLast().plan.hasOperatorsOf(plan);
  }

  /**
   * Whether a later epoch has dropped all that an operator works for. A view that is replaced must
   * be whole until its successor takes over, so nothing is abandoned while one may be on its way.
   */
  boolean isAbandoned(int operator, SharedPlan plan) {
    SharedPlan later = open.getLast().plan;
    // A threshold or a helper also leaves the plan while the aggregates that it feeds live on.
    return later.nodes().find(operator) == null
        && plan.downstream(List.of(operator)).stream()
            .allMatch(reached -> later.nodes().find(reached) == null)
        && later.views().values().stream()
            .allMatch(
                view -> plan.views().find(view.id().number()) != null && plan.isBuilt(view.id()));
  }
}
