package dev.dunlin.engine.resident;

import dev.dunlin.core.Loop;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.Manifest;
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
 * filled and current from each safe cut's checkpoint, so that a failover replays at full speed.
 * Used on the hub.
 *
 * <p>This is work for the node's slack. One shard takes one cut at a time, with a rest after it,
 * and only while the owned shards keep up. Meanwhile the cuts wait, with their files held open. To
 * fill the caches costs far more than to keep them, so shards begin one by one, when none waits.
 */
final class WarmReplicas {
  /**
   * A shard with more cuts waiting is given up, and begins again when there is time. A failover
   * would have to take them all before the shard could acknowledge a write.
   */
  private static final int WAITING_CUTS_MAX = 8;

  /** No shard begins until the node has kept up while so many cuts became safe. */
  private static final int CALM_CUTS = 3;

  private static final long REST_MILLIS_MAX = 5_000;

  private record Cut(Resident resident, Manifest manifest, Rules rules) {}

  private final Loader loader;
  private final Loop hub;
  private final Map<ShardId, Resident> replicas = new TreeMap<>();
  private final Deque<Cut> waiting = new ArrayDeque<>();

  /** The shards that have not begun, and so take no cuts. */
  private final SequencedMap<ShardId, Shard> cold = new LinkedHashMap<>();

  private final Function<Shard, Resident> newResident;
  private @Nullable Resident working;
  private boolean isResting;
  private boolean hasSlack;
  private long calmCuts;

  WarmReplicas(Loader loader, Loop hub, Function<Shard, Resident> newResident) {
    this.loader = loader;
    this.hub = hub;
    this.newResident = newResident;
  }

  Collection<Resident> all() {
    return replicas.values();
  }

  /** Keeps these shards warm from now on, and no others. */
  void keep(List<Shard> shards) {
    cold.clear();
    shards.forEach(shard -> cold.put(shard.id(), shard));
    for (ShardId id : List.copyOf(replicas.keySet())) {
      if (cold.remove(id) == null) {
        take(id).ifPresent(Resident::abandon);
      }
    }
  }

  /** Lets a shard begin again with nothing. Says whether it had begun. */
  boolean restart(ShardId shard) {
    Optional<Resident> dropped = take(shard);
    dropped.ifPresent(resident -> {
      resident.abandon();
      cold.put(shard, resident.range);
    });
    return dropped.isPresent();
  }

  /** Gives up a shard, to be opened. Its worker first takes the cuts that were waiting. */
  Optional<Resident> take(ShardId shard) {
    Resident resident = replicas.remove(shard);
    if (resident != null) {
      for (Cut cut : cutsOf(resident)) {
        waiting.remove(cut);
        resident.worker().warm(cut.manifest(), cut.rules(), () -> {});
      }
      working = resident.equals(working) ? null : working;
    }
    return Optional.ofNullable(resident);
  }

  /** A cut that these rules govern has become safe. */
  void safe(long cut, Rules rules) {
    calmCuts += hasSlack ? 1 : 0;
    if (!cold.isEmpty() && waiting.isEmpty() && calmCuts >= CALM_CUTS) {
      Shard shard = cold.pollFirstEntry().getValue();
      replicas.put(shard.id(), newResident.apply(shard));
    }
    for (Resident resident : replicas.values()) {
      loader.open(
          resident,
          cut,
          resident.sieve(rules),
          manifest -> add(new Cut(resident, manifest, rules)));
    }
  }

  /** Says whether the node's own shards keep up. */
  void setSlack(boolean slack) {
    hasSlack = slack;
    calmCuts = slack ? calmCuts : 0;
    advance();
  }

  private void add(Cut cut) {
    if (!replicas.containsValue(cut.resident())) {
      cut.manifest().release().run();
      return;
    }
    waiting.add(cut);
    if (cutsOf(cut.resident()).size() > WAITING_CUTS_MAX) {
      var _ = restart(cut.resident().id());
    }
    advance();
  }

  private void advance() {
    if (working == null && !isResting && hasSlack && !waiting.isEmpty()) {
      Cut cut = waiting.removeFirst();
      long startMillis = hub.nowMillis();
      working = cut.resident();
      working.worker().warm(cut.manifest(), cut.rules(), () -> rest(cut.resident(), startMillis));
    }
  }

  /** Rests for as long as the turn took, unless cuts are piling up. */
  private void rest(Resident resident, long startMillis) {
    if (resident.equals(working)) {
      working = null;
      isResting = true;
      hub.schedule(
          waiting.size() > replicas.size()
              ? 0
              : Math.min(REST_MILLIS_MAX, hub.nowMillis() - startMillis),
          () -> {
            isResting = false;
            advance();
          });
    }
  }

  private List<Cut> cutsOf(Resident resident) {
    return waiting.stream().filter(cut -> cut.resident().equals(resident)).toList();
  }
}
