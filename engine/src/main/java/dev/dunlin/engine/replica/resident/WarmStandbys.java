package dev.dunlin.engine.replica.resident;

import dev.dunlin.core.Loop;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.SegmentManifest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this node would inherit if their owners failed. It keeps their operators' caches
 * filled and current from each completed checkpoint's checkpoint, so that a failover replays at
 * full speed. Used on the event loop.
 *
 * <p>This is work for the node's slack. One shard takes one cut at a time, with a rest after it,
 * and only while the owned shards keep up. Meanwhile the cuts wait, with their files held open. To
 * fill the caches costs far more than to keep them, so shards begin only when no cut waits: one at
 * first, and then as many again and one more.
 */
final class WarmStandbys {
  /**
   * A shard with more cuts waiting is given up, and begins again when there is time. A failover
   * would have to take them all before the shard could acknowledge a write.
   */
  private static final int WAITING_CUTS_MAX = 8;

  /** No shard begins until the node has kept up while so many cuts became safe. */
  private static final int CALM_CUTS = 3;

  private static final long REST_MILLIS_MAX = 5_000;

  private record Cut(LocalShard localShard, SegmentManifest manifest, EpochCatalog epochCatalog) {}

  private final Loader loader;
  private final Loop eventLoop;
  private final Map<ShardId, LocalShard> replicas = new TreeMap<>();
  private final Deque<Cut> waiting = new ArrayDeque<>();

  /** The shards that have not begun, and so take no cuts. */
  private final SequencedMap<ShardId, Shard> cold = new LinkedHashMap<>();

  private final Function<Shard, LocalShard> newLocalShard;
  private @Nullable LocalShard working;
  private boolean isResting;
  private boolean hasSlack;
  private long calmCuts;

  WarmStandbys(Loader loader, Loop eventLoop, Function<Shard, LocalShard> newLocalShard) {
    this.loader = loader;
    this.eventLoop = eventLoop;
    this.newLocalShard = newLocalShard;
  }

  Collection<LocalShard> all() {
    return replicas.values();
  }

  /** With those that have not begun. */
  int count() {
    return replicas.size() + cold.size();
  }

  /** Keeps these shards warm from now on, and no others. */
  void keep(List<Shard> shards) {
    cold.clear();
    shards.forEach(shard -> cold.put(shard.id(), shard));
    for (ShardId id : List.copyOf(replicas.keySet())) {
      if (cold.remove(id) == null) {
        take(id).ifPresent(LocalShard::abandon);
      }
    }
  }

  /** Lets a shard begin again with nothing. Says whether it had begun. */
  boolean restart(ShardId shard) {
    Optional<LocalShard> dropped = take(shard);
    dropped.ifPresent(localShard -> {
      localShard.abandon();
      cold.put(shard, localShard.range);
    });
    return dropped.isPresent();
  }

  /** Gives up a shard, to be opened. Its worker first takes the cuts that were waiting. */
  Optional<LocalShard> take(ShardId shard) {
    LocalShard localShard = replicas.remove(shard);
    if (localShard != null) {
      for (Cut cut : cutsOf(localShard)) {
        waiting.remove(cut);
        localShard.worker().warm(cut.manifest(), cut.epochCatalog(), () -> {});
      }
      working = localShard.equals(working) ? null : working;
    }
    return Optional.ofNullable(localShard);
  }

  /** A cut that these rules govern has become safe. */
  void safe(long cut, EpochCatalog epochCatalog) {
    calmCuts += hasSlack ? 1 : 0;
    if (waiting.isEmpty() && calmCuts >= CALM_CUTS) {
      for (int count = Math.min(cold.size(), replicas.size() + 1); count > 0; count--) {
        Shard shard = cold.pollFirstEntry().getValue();
        replicas.put(shard.id(), newLocalShard.apply(shard));
      }
    }
    for (LocalShard localShard : replicas.values()) {
      loader.open(
          localShard,
          cut,
          localShard.sieve(epochCatalog),
          manifest -> add(new Cut(localShard, manifest, epochCatalog)));
    }
  }

  /** Says whether the node's own shards keep up. */
  void setSlack(boolean slack) {
    hasSlack = slack;
    calmCuts = slack ? calmCuts : 0;
    advance();
  }

  private void add(Cut cut) {
    if (!replicas.containsValue(cut.localShard())) {
      cut.manifest().release().run();
      return;
    }
    waiting.add(cut);
    if (cutsOf(cut.localShard()).size() > WAITING_CUTS_MAX) {
      var _ = restart(cut.localShard().id());
    }
    advance();
  }

  private void advance() {
    if (working == null && !isResting && hasSlack && !waiting.isEmpty()) {
      Cut cut = waiting.removeFirst();
      long startMillis = eventLoop.nowMillis();
      working = cut.localShard();
      working
          .worker()
          .warm(cut.manifest(), cut.epochCatalog(), () -> rest(cut.localShard(), startMillis));
    }
  }

  /** Rests for as long as the turn took, unless cuts are piling up. */
  private void rest(LocalShard localShard, long startMillis) {
    if (localShard.equals(working)) {
      working = null;
      isResting = true;
      eventLoop.schedule(
          waiting.size() > replicas.size()
              ? 0
              : Math.min(REST_MILLIS_MAX, eventLoop.nowMillis() - startMillis),
          () -> {
            isResting = false;
            advance();
          });
    }
  }

  private List<Cut> cutsOf(LocalShard localShard) {
    return waiting.stream().filter(cut -> cut.localShard().equals(localShard)).toList();
  }
}
