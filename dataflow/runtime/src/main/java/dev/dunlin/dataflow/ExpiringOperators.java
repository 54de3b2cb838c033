package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import dev.dunlin.core.RelationId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/** One shard's operators that have a {@link Lifetime}. It moves their cutoffs with the horizons. */
final class ExpiringOperators {
  /**
   * Operators of one stage whose cutoffs move together. Thousands of views have a few such groups.
   */
  private static final class Group {
    final Set<Running> members = new LinkedHashSet<>();
    long floor = Long.MIN_VALUE;

    /** The members that may read their expired rows, as of the watchers and the plan below. */
    List<Running> readers = List.of();
  }

  /** The operators of a stage that run first, or else its others. */
  private static final class Phase {
    final Map<Lifetime, Group> groups = new LinkedHashMap<>();

    /** Those whose lifetime has changed since the last pass. */
    final Set<Running> changed = new LinkedHashSet<>();

    Map<RelationId, TableHorizon> horizons = Map.of();
  }

  private final IntObjectHashMap<Phase> phases = new IntObjectHashMap<>();
  private @Nullable Watchers readersWatchers;
  private @Nullable SharedPlan readersPlan;

  /** Takes an operator's lifetime from a plan that the shard switches to. */
  void review(Running operator, SharedPlan plan) {
    Lifetime lifetime = plan.lifetimes().of(operator.node.operator(), plan.nodes());
    if (Objects.equals(lifetime, operator.lifetime)) {
      return;
    }
    remove(operator);
    operator.lifetime = lifetime;
    // One that is frozen keeps the rows of its last version, and so that version's cutoff.
    if (!operator.node.operator().isFrozen()) {
      Phase phase = phaseOf(operator);
      phase.changed.add(operator);
      if (lifetime != null) {
        phase
            .groups
            .computeIfAbsent(lifetime, _ -> newGroup(lifetime, phase))
            .members
            .add(operator);
      }
    }
  }

  void remove(Running operator) {
    Phase phase = phaseOf(operator);
    phase.changed.remove(operator);
    Group group = phase.groups.get(operator.lifetime);
    if (group != null && group.members.remove(operator) && group.members.isEmpty()) {
      phase.groups.remove(operator.lifetime);
    }
  }

  /**
   * Gives each lifetime with those of its operators that may {@linkplain Running#readsExpired read
   * their expired rows}, once for each phase that has some. Most operators do not.
   *
   * @param plan the one that the shard has last switched to
   */
  @SuppressWarnings("ReferenceEquality") // Each is the same object until it changes.
  void forEachGroupOfReaders(
      Watchers watchers, SharedPlan plan, BiConsumer<Lifetime, List<Running>> out) {
    boolean isStale = watchers != readersWatchers || plan != readersPlan;
    readersWatchers = watchers;
    readersPlan = plan;
    for (ObjectCursor<Phase> phase : phases.values()) {
      phase.value.groups.forEach((lifetime, group) -> {
        if (isStale) {
          group.readers =
              group.members.stream().filter(each -> each.mayReadExpired(watchers)).toList();
        }
        if (!group.readers.isEmpty()) {
          out.accept(lifetime, group.readers);
        }
      });
    }
  }

  /** Gives each operator of a phase whose floor these horizons change, with the new one. */
  void forEachMoved(
      int stage,
      boolean areThresholds,
      Map<RelationId, TableHorizon> horizons,
      ObjLongConsumer<Running> out) {
    Phase phase = phases.get(phaseNumber(stage, areThresholds));
    if (phase != null) {
      forEachMoved(phase, horizons, out);
    }
  }

  /** The same for all operators, while no epoch is open. */
  void forEachMoved(Map<RelationId, TableHorizon> horizons, ObjLongConsumer<Running> out) {
    for (ObjectCursor<Phase> phase : phases.values()) {
      forEachMoved(phase.value, horizons, out);
    }
  }

  private static void forEachMoved(
      Phase phase, Map<RelationId, TableHorizon> horizons, ObjLongConsumer<Running> out) {
    if (!horizons.equals(phase.horizons)) {
      phase.horizons = horizons;
      phase.groups.forEach((lifetime, group) -> {
        long floor = lifetime.floor(horizons);
        if (floor != group.floor) {
          group.floor = floor;
          for (Running member : group.members) {
            if (!phase.changed.contains(member)) {
              out.accept(member, floor);
            }
          }
        }
      });
    }
    if (!phase.changed.isEmpty()) {
      for (Running operator : phase.changed) {
        Group group = phase.groups.get(operator.lifetime);
        out.accept(operator, group == null ? Long.MIN_VALUE : group.floor);
      }
      phase.changed.clear();
    }
  }

  static int phaseNumber(int stage, boolean areThresholds) {
    return 2 * stage + (areThresholds ? 0 : 1);
  }

  private static Group newGroup(Lifetime lifetime, Phase phase) {
    Group group = new Group();
    group.floor = lifetime.floor(phase.horizons);
    return group;
  }

  private Phase phaseOf(Running operator) {
    if (!phases.containsKey(operator.phase)) {
      phases.put(operator.phase, new Phase());
    }
    return phases.get(operator.phase);
  }
}
