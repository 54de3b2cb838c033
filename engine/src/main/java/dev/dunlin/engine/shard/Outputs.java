package dev.dunlin.engine.shard;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Section;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.message.FeedExchangeMessages;
import dev.dunlin.engine.message.Replaces;
import dev.dunlin.engine.message.Tagged;
import dev.dunlin.engine.rules.EpochCatalog;
import dev.dunlin.engine.rules.LastRows;
import dev.dunlin.engine.rules.Watches;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Gathers the changes of one shard's watched relations, for their subscribers' nodes. */
final class Outputs {
  /** A small view may have all its changes on one shard. */
  private static final long PUSH_BYTES_MIN = 1 << 20;

  private record StageEpoch(int stage, long epoch) {}

  /** One relation's changes in one epoch. */
  private static final class Gathered {
    final List<Batch> unpacked = new ArrayList<>(1);
    final List<Bytes> packed = new ArrayList<>(1);
    long packedBytes;

    /** Says how many bytes that has added to the packed ones. */
    long pack(RelationId origin, long epoch, EpochCatalog epochCatalog) {
      if (unpacked.isEmpty()) {
        return 0;
      }
      List<Bytes> parts =
          ChangeHistory.encode(shortened(Batch.concat(unpacked), origin, epoch, epochCatalog));
      unpacked.clear();
      long before = packedBytes;
      for (Bytes part : parts) {
        packed.add(part);
        packedBytes += part.array().length;
      }
      return packedBytes - before;
    }
  }

  private final Map<StageEpoch, Map<RelationId, Gathered>> gathering = new HashMap<>();

  private final ChangeHistory history;
  private volatile long pushBytesMax = PUSH_BYTES_MIN;

  Outputs(ChangeHistory history) {
    this.history = history;
  }

  /**
   * How much of one relation's version it may send unasked. A subscriber's node takes all shards'
   * parts at once. Any thread may call.
   */
  void limitTo(long bytes) {
    pushBytesMax = Math.max(PUSH_BYTES_MIN, bytes);
  }

  void add(RelationId relation, long epoch, Batch changes, EpochCatalog epochCatalog) {
    RelationId origin = originOf(relation, epochCatalog);
    Watches.Watched watched = epochCatalog.watches().byRelation().get(origin);
    if (watched != null) {
      add(watched.stage(), origin, epoch, changes);
    }
  }

  /** The relation of that origin is watched. */
  void add(int stage, RelationId origin, long epoch, Batch changes) {
    gathered(stage, origin, epoch).unpacked.add(changes);
  }

  /**
   * Encodes a view's changes so far, and says how much those take that it had not yet encoded.
   * Replaces are found only among those, so a key may have at most one old row and one new one in
   * the whole epoch.
   */
  long pack(RelationId view, long epoch, EpochCatalog epochCatalog) {
    RelationId origin = originOf(view, epochCatalog);
    Watches.Watched watched = epochCatalog.watches().byRelation().get(origin);
    return watched == null
        ? 0
        : gathered(watched.stage(), origin, epoch).pack(origin, epoch, epochCatalog);
  }

  /** Keeps what a stage gave in an epoch, and returns it addressed to the nodes that want it. */
  List<Section> finish(int stage, long epoch, EpochCatalog epochCatalog) {
    Map<RelationId, Gathered> gathered = gathering.remove(new StageEpoch(stage, epoch));
    if (gathered == null) {
      return List.of();
    }
    FeedExchangeMessages exchangeMessages = new FeedExchangeMessages();
    long bytesMax = MeterHost.current().pushBytesMax(pushBytesMax);
    gathered.forEach((relation, changes) -> {
      changes.pack(relation, epoch, epochCatalog);
      List<Tagged> kept = history.keep(relation, epoch, changes.packed);
      boolean areTooMany = changes.packedBytes > bytesMax;
      for (NodeId node :
          requireNonNull(epochCatalog.watches().byRelation().get(relation)).pushTo()) {
        if (areTooMany) {
          exchangeMessages.addTooMany(node, relation);
        } else {
          kept.forEach(part -> exchangeMessages.add(node, relation, part));
        }
      }
    });
    return exchangeMessages.sections();
  }

  private Gathered gathered(int stage, RelationId origin, long epoch) {
    return gathering
        .computeIfAbsent(new StageEpoch(stage, epoch), _ -> new LinkedHashMap<>())
        .computeIfAbsent(origin, _ -> new Gathered());
  }

  /** Most views have never been replaced, and are their own origins. */
  private static RelationId originOf(RelationId relation, EpochCatalog epochCatalog) {
    return epochCatalog.watches().byRelation().containsKey(relation)
        ? relation
        : epochCatalog.catalog().find(relation).map(Relation::origin).orElse(relation);
  }

  /**
   * A table keeps its old rows, since a subscriber may lack the only columns in which they differ.
   * So does a view with {@link LastRows}, since its later changes may have to be taken back, and
   * one whose changes may be summed with those of other epochs.
   */
  private static Batch shortened(
      Batch changes, RelationId origin, long epoch, EpochCatalog epochCatalog) {
    return epochCatalog
        .catalog()
        .findByOrigin(origin)
        .filter(Relation.View.class::isInstance)
        .filter(view -> view.queryVersion() == 1 || LastRows.of(view, epochCatalog).isEmpty())
        .filter(_ -> !epochCatalog.partialVersions().mayBeNetted(origin, epoch))
        .flatMap(Relation::key)
        .map(key -> Replaces.mark(changes, key))
        .orElse(changes);
  }
}
