package dev.dunlin.engine.machine.shard;

import static java.util.Objects.requireNonNull;

import com.carrotsearch.hppc.IntObjectHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.Section;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.LastRows;
import dev.dunlin.engine.machine.catalog.Watches;
import dev.dunlin.engine.machine.protocol.FeedExchangeMessages;
import dev.dunlin.engine.machine.protocol.Replaces;
import dev.dunlin.plan.Relation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gathers the changes of one shard's watched relations, for their subscribers' nodes. */
final class Outputs {
  /** A small view may have all its changes on one shard. */
  private static final long PUSH_BYTES_MIN = 1 << 20;

  /** So few changes are encoded as they come, while they are in the processor's cache. */
  private static final int EAGER_ROWS_MAX = 256;

  private static final long EAGER_BYTES_MAX = 16 << 10;

  /**
   * What the catalog says about a watched relation.
   *
   * @param key that by which its replaces may be shortened, or null
   */
  private record Audience(
      RelationId origin, Watches.Watched watched, @Nullable List<Integer> key) {}

  /** The changes that one stage gives in one epoch. */
  private static final class StageChanges {
    final int stage;
    final long epoch;
    final IntObjectHashMap<Gathered> byOrigin = new IntObjectHashMap<>();
    final List<Gathered> inOrder = new ArrayList<>();

    StageChanges(int stage, long epoch) {
      this.stage = stage;
      this.epoch = epoch;
    }
  }

  /** One relation's changes in one epoch. */
  private static final class Gathered {
    final Audience audience;
    final @Nullable List<Integer> key;
    final List<Batch> unpacked = new ArrayList<>(1);

    /** The encoded changes. If {@link #isDraft}, they are those of the one unpacked batch. */
    final List<Bytes> packed = new ArrayList<>(1);

    boolean isDraft;
    long packedBytes;

    Gathered(Audience audience, @Nullable List<Integer> key) {
      this.audience = audience;
      this.key = key;
    }

    void add(Batch changes) {
      if (isDraft) {
        packed.clear();
      }
      isDraft = unpacked.isEmpty() && packed.isEmpty() && isSmall(changes);
      if (isDraft) {
        encode(changes);
      }
      unpacked.add(changes);
    }

    /** Says how many bytes that has added to the packed ones. */
    long pack() {
      int first = isDraft ? 0 : packed.size();
      if (!isDraft && !unpacked.isEmpty()) {
        encode(Batch.concat(unpacked));
      }
      isDraft = false;
      unpacked.clear();
      long before = packedBytes;
      for (int part = first; part < packed.size(); part++) {
        packedBytes += packed.get(part).array().length;
      }
      return packedBytes - before;
    }

    private void encode(Batch changes) {
      ChangeHistory.encode(key == null ? changes : Replaces.mark(changes, key), packed);
    }

    private static boolean isSmall(Batch changes) {
      return changes.size() <= EAGER_ROWS_MAX && RowBytes.of(changes) <= EAGER_BYTES_MAX;
    }
  }

  /** There are few: one for each stage that is at work. */
  private final List<StageChanges> gathering = new ArrayList<>();

  /** By the relation's number. A cache of the catalog and watches below. */
  private IntObjectHashMap<Audience> audiences = new IntObjectHashMap<>();

  private @Nullable CatalogVersion audiencesCatalog;
  private @Nullable Watches audiencesWatches;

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
    Audience audience = audienceOf(relation, epochCatalog);
    if (audience != null) {
      gathered(audience.watched().stage(), audience, epoch, epochCatalog).add(changes);
    }
  }

  /** The relation of that origin is watched. */
  void add(int stage, RelationId origin, long epoch, Batch changes, EpochCatalog epochCatalog) {
    gathered(stage, requireNonNull(audienceOf(origin, epochCatalog)), epoch, epochCatalog)
        .add(changes);
  }

  /**
   * Encodes a view's changes so far, and says how much those take that it had not yet encoded.
   * Replaces are found only among those, so a key may have at most one old row and one new one in
   * the whole epoch.
   */
  long pack(RelationId view, long epoch, EpochCatalog epochCatalog) {
    Audience audience = audienceOf(view, epochCatalog);
    return audience == null
        ? 0
        : gathered(audience.watched().stage(), audience, epoch, epochCatalog).pack();
  }

  /** Keeps what a stage gave in an epoch, and returns it addressed to the nodes that want it. */
  List<Section> finish(int stage, long epoch, EpochCatalog epochCatalog) {
    // Otherwise a shard with no changes would keep an old catalog in memory.
    follow(epochCatalog);
    StageChanges finished = find(stage, epoch);
    if (finished == null) {
      return List.of();
    }
    gathering.remove(finished);
    FeedExchangeMessages exchangeMessages = new FeedExchangeMessages();
    long bytesMax = MeterHost.current().pushBytesMax(pushBytesMax);
    for (Gathered changes : finished.inOrder) {
      RelationId origin = changes.audience.origin();
      changes.pack();
      history.keep(origin, epoch, changes.packed);
      for (NodeId node : changes.audience.watched().pushTo()) {
        if (changes.packedBytes > bytesMax) {
          exchangeMessages.addTooMany(node, origin);
        } else {
          exchangeMessages.add(node, origin, changes.packed);
        }
      }
    }
    return exchangeMessages.sections();
  }

  private Gathered gathered(int stage, Audience audience, long epoch, EpochCatalog epochCatalog) {
    StageChanges all = find(stage, epoch);
    if (all == null) {
      all = new StageChanges(stage, epoch);
      gathering.add(all);
    }
    Gathered own = all.byOrigin.get(audience.origin().number());
    if (own == null) {
      // Changes that may be summed with those of other epochs must keep their old rows.
      boolean mayBeNetted = epochCatalog.partialVersions().mayBeNetted(audience.origin(), epoch);
      own = new Gathered(audience, mayBeNetted ? null : audience.key());
      all.byOrigin.put(audience.origin().number(), own);
      all.inOrder.add(own);
    }
    return own;
  }

  private @Nullable StageChanges find(int stage, long epoch) {
    for (StageChanges changes : gathering) {
      if (changes.stage == stage && changes.epoch == epoch) {
        return changes;
      }
    }
    return null;
  }

  @SuppressWarnings("ReferenceEquality") // Each is the same object until it changes.
  private void follow(EpochCatalog epochCatalog) {
    if (epochCatalog.catalog() != audiencesCatalog || epochCatalog.watches() != audiencesWatches) {
      audiences = new IntObjectHashMap<>();
      audiencesCatalog = epochCatalog.catalog();
      audiencesWatches = epochCatalog.watches();
    }
  }

  /** Null if the relation is not watched. */
  private @Nullable Audience audienceOf(RelationId relation, EpochCatalog epochCatalog) {
    follow(epochCatalog);
    Audience known = audiences.get(relation.number());
    if (known != null) {
      return known;
    }
    RelationId origin = originOf(relation, epochCatalog);
    Watches.Watched watched = epochCatalog.watches().byRelation().get(origin);
    if (watched == null) {
      return null;
    }
    Audience audience = new Audience(origin, watched, keyOfReplaces(origin, epochCatalog));
    // Whether a later query version has last rows depends on more than the catalog.
    if (epochCatalog
        .catalog()
        .findByOrigin(origin)
        .filter(live -> live.queryVersion() > 1)
        .isEmpty()) {
      audiences.put(relation.number(), audience);
    }
    return audience;
  }

  /** Most views have never been replaced, and are their own origins. */
  private static RelationId originOf(RelationId relation, EpochCatalog epochCatalog) {
    return epochCatalog.watches().byRelation().containsKey(relation)
        ? relation
        : epochCatalog.catalog().find(relation).map(Relation::origin).orElse(relation);
  }

  /**
   * A table keeps its old rows, since a subscriber may lack the only columns in which they differ.
   * So does a view with {@link LastRows}, or with new columns and a sink, since its later changes
   * may have to be taken back.
   */
  private static @Nullable List<Integer> keyOfReplaces(
      RelationId origin, EpochCatalog epochCatalog) {
    return epochCatalog
        .catalog()
        .findByOrigin(origin)
        .filter(Relation.View.class::isInstance)
        .filter(view -> view.queryVersion() == 1 || LastRows.of(view, epochCatalog).isEmpty())
        .filter(view -> !hasNewColumnsForSink(view, epochCatalog.catalog()))
        .flatMap(Relation::key)
        .orElse(null);
  }

  private static boolean hasNewColumnsForSink(Relation view, CatalogVersion catalog) {
    return !catalog.queryVersions(view).entries().getFirst().origin().equals(view.origin())
        && catalog.connectors().all().stream().anyMatch(sink -> sink.uses(view.name()));
  }
}
