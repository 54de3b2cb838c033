package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.message.FeedParcels;
import dev.dunlin.engine.message.Replaces;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.LastRows;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.rules.Watches;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Gathers the changes of one shard's watched relations, for their subscribers' nodes. */
final class Outputs {
  /** A small view may have all its changes on one shard. */
  private static final long PUSH_BYTES_MIN = 1 << 20;

  private record StageEpoch(int stage, long epoch) {}

  private record Part(RelationId origin, Batch changes) {}

  private final Map<StageEpoch, List<Part>> gathering = new HashMap<>();

  private final History history;
  private volatile long pushBytesMax = PUSH_BYTES_MIN;

  Outputs(History history) {
    this.history = history;
  }

  /**
   * How much of one relation's version it may send unasked. A subscriber's node takes all shards'
   * parts at once. Any thread may call.
   */
  void limitTo(long bytes) {
    pushBytesMax = Math.max(PUSH_BYTES_MIN, bytes);
  }

  void add(RelationId relation, long epoch, Batch changes, Rules rules) {
    // Most views have never been replaced, and are their own origins.
    RelationId origin = relation;
    Watches.Watched watched = rules.watches().byRelation().get(origin);
    if (watched == null) {
      origin = rules.catalog().find(relation).map(Relation::origin).orElse(relation);
      watched = rules.watches().byRelation().get(origin);
    }
    if (watched != null) {
      add(watched.stage(), origin, epoch, changes);
    }
  }

  /** The relation of that origin is watched. */
  void add(int stage, RelationId origin, long epoch, Batch changes) {
    gathering
        .computeIfAbsent(new StageEpoch(stage, epoch), _ -> new ArrayList<>())
        .add(new Part(origin, changes));
  }

  /** Keeps what a stage gave in an epoch, and returns it addressed to the nodes that want it. */
  List<Section> finish(int stage, long epoch, Rules rules) {
    List<Part> gathered = gathering.remove(new StageEpoch(stage, epoch));
    if (gathered == null) {
      return List.of();
    }
    FeedParcels parcels = new FeedParcels();
    gathered.sort(Comparator.comparingInt(part -> part.origin().number()));
    List<Batch> parts = new ArrayList<>();
    for (int index = 0; index < gathered.size(); index++) {
      RelationId relation = gathered.get(index).origin();
      parts.add(gathered.get(index).changes());
      if (index + 1 == gathered.size() || !gathered.get(index + 1).origin().equals(relation)) {
        List<Tagged> kept =
            history.keep(relation, epoch, shortened(Batch.concat(parts), relation, rules));
        boolean areTooMany =
            kept.stream().mapToLong(Tagged::sizeBytes).sum()
                > MeterHost.current().pushBytesMax(pushBytesMax);
        for (NodeId node : requireNonNull(rules.watches().byRelation().get(relation)).pushTo()) {
          if (areTooMany) {
            parcels.addTooMany(node, relation);
          } else {
            kept.forEach(part -> parcels.add(node, relation, part));
          }
        }
        parts = new ArrayList<>();
      }
    }
    return parcels.sections();
  }

  /**
   * A table keeps its old rows, since a subscriber may lack the only columns in which they differ.
   * So does a view with {@link LastRows}, since its later changes may have to be taken back.
   */
  private static Batch shortened(Batch changes, RelationId origin, Rules rules) {
    return rules
        .catalog()
        .findByOrigin(origin)
        .filter(Relation.View.class::isInstance)
        .filter(view -> view.queryVersion() == 1 || LastRows.of(view, rules).isEmpty())
        .flatMap(Relation::key)
        .map(key -> Replaces.mark(changes, key))
        .orElse(changes);
  }
}
