package dev.dunlin.engine.shard;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.Suspension;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.rules.Watches;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;

/** Gathers the changes of one shard's watched relations, for their subscribers' nodes. */
final class Outputs {
  private record StageEpoch(int stage, long epoch) {}

  /** A new query version, with what has been taken of its difference from the last. */
  private record Switch(Relation live, Difference difference) {}

  private final Map<StageEpoch, Map<RelationId, List<Batch>>> gathering = new HashMap<>();

  /** The new query versions whose rows are still to be taken. */
  private final Map<StageEpoch, List<Switch>> switching = new HashMap<>();

  private final History history;
  private final ShardFlow flow;
  private volatile long differenceBytesMax = Long.MAX_VALUE;

  Outputs(History history, ShardFlow flow) {
    this.history = history;
    this.flow = flow;
  }

  /** Any thread may call. */
  void limitDifferences(long bytes) {
    differenceBytesMax = bytes;
  }

  /**
   * Call between two epochs, while the flow still has the plan of the first. Where a query version
   * takes over, the changes are all its rows less all those of the last one.
   */
  void enter(long epoch, Rules before, Rules rules) {
    if (before.catalog().equals(rules.catalog())) {
      return;
    }
    for (RelationId origin : new TreeSet<>(rules.watches().byRelation().keySet())) {
      Relation live = rules.catalog().findByOrigin(origin).orElseThrow();
      Relation last = before.catalog().findByOrigin(origin).orElse(live);
      if (!last.id().equals(live.id())) {
        StageEpoch place = new StageEpoch(rules.plan().stageOf(live.id()), epoch);
        Difference difference = new Difference(live.types());
        switching.computeIfAbsent(place, _ -> new ArrayList<>()).add(new Switch(live, difference));
        scan(last, epoch - 1, Batch::negate, difference);
      }
    }
  }

  void add(RelationId relation, long epoch, Batch changes, Rules rules) {
    RelationId origin = rules.catalog().find(relation).map(Relation::origin).orElse(relation);
    Watches.Watched watched = rules.watches().byRelation().get(origin);
    if (watched != null) {
      StageEpoch place = new StageEpoch(watched.stage(), epoch);
      if (switching.getOrDefault(place, List.of()).stream()
          .noneMatch(one -> one.live().id().equals(relation))) {
        parts(place, origin).add(changes);
      }
    }
  }

  /** Keeps what a stage gave in an epoch, and returns it addressed to the nodes that want it. */
  List<Section> finish(int stage, long epoch, Watches watches, Delta delta) {
    StageEpoch place = new StageEpoch(stage, epoch);
    for (Switch one : requireNonNullElse(switching.remove(place), List.<Switch>of())) {
      Relation live = one.live();
      scan(live, epoch, UnaryOperator.identity(), one.difference());
      parts(place, live.origin())
          .add(
              one.difference()
                  .finish(differenceBytesMax)
                  .orElseGet(() -> Suspension.sign(live.types())));
    }
    Map<RelationId, List<Batch>> gathered = gathering.remove(place);
    if (gathered == null) {
      return List.of();
    }
    List<Section> sections = new ArrayList<>();
    gathered.forEach((relation, parts) -> {
      Batch changes = Batch.concat(parts);
      delta.add(history.keep(relation, epoch, changes));
      for (NodeId node : requireNonNull(watches.byRelation().get(relation)).pushTo()) {
        sections.add(
            new Section(relation.number(), new Section.ToNode(node), Section.NO_FOLD, changes));
      }
    });
    return sections;
  }

  private List<Batch> parts(StageEpoch place, RelationId origin) {
    return gathering
        .computeIfAbsent(place, _ -> new TreeMap<>())
        .computeIfAbsent(origin, _ -> new ArrayList<>());
  }

  /** A view that has run away lacks the version, and so its subscribers cannot cross the switch. */
  private void scan(Relation view, long version, UnaryOperator<Batch> signed, Difference into) {
    try {
      check(
          flow.scan(view.id(), version, rows -> into.add(signed.apply(rows))),
          "view %d is not there at version %d",
          view.id().number(),
          version);
    } catch (SqlException _) {
      into.add(Suspension.sign(view.types()));
    }
  }
}
