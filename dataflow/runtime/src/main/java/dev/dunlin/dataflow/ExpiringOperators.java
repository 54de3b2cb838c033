package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntObjectHashMap;
import com.carrotsearch.hppc.cursors.ObjectCursor;
import dev.dunlin.core.RelationId;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.ObjLongConsumer;

/** One shard's operators that have a {@link Lifetime}. It moves their cutoffs with the horizons. */
final class ExpiringOperators {
  /**
   * Operators of one stage whose cutoffs move together. Thousands of views have a few such groups.
   */
  private static final class Group {
    final Set<Running> members = new LinkedHashSet<>();
    long floor = Long.MIN_VALUE;
  }

  /** The operators of a stage that run first, or else its others. */
  private static final class Phase {
    final Map<Lifetime, Group> groups = new LinkedHashMap<>();

    /** Those whose lifetime has changed since the last pass. */
    final Set<Running> changed = new LinkedHashSet<>();

    Map<RelationId, TableHorizon> horizons = Map.of();
  }

  private final IntObjectHashMap<Phase> phases = new IntObjectHashMap<>();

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

  /** Gives each lifetime with its operators, once for each phase that has some. */
  void forEachGroup(BiConsumer<Lifetime, Set<Running>> out) {
    for (ObjectCursor<Phase> phase : phases.values()) {
      phase.value.groups.forEach((lifetime, group) -> out.accept(lifetime, group.members));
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
