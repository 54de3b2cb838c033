package dev.dunlin.engine.resident;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.Manifest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The shards that this node would inherit if their owners failed. It keeps their operators' caches
 * filled and current from each safe cut's checkpoint, so that a failover replays at full speed.
 * Used on the hub.
 *
 * <p>This is work for the node's slack. One shard takes one cut at a time, and only while the owned
 * shards keep up. Meanwhile the cuts wait, with their files held open.
 */
final class WarmReplicas {
  /** A shard with more cuts waiting skips the oldest, which costs it its caches. */
  private static final int WAITING_CUTS_MAX = 16;

  private record Cut(Resident resident, Manifest manifest, Rules rules) {}

  private final Loader loader;
  private final Map<ShardId, Resident> replicas = new TreeMap<>();
  private final Deque<Cut> waiting = new ArrayDeque<>();
  private @Nullable Resident working;
  private boolean hasSlack;

  WarmReplicas(Loader loader) {
    this.loader = loader;
  }

  Collection<Resident> all() {
    return replicas.values();
  }

  /** Keeps these shards warm from now on, and no others. */
  void keep(List<Shard> shards, Function<Shard, Resident> newResident) {
    for (ShardId id : List.copyOf(replicas.keySet())) {
      if (shards.stream().noneMatch(shard -> shard.id().equals(id))) {
        var _ = drop(id);
      }
    }
    for (Shard shard : shards) {
      if (!replicas.containsKey(shard.id())) {
        replicas.put(shard.id(), newResident.apply(shard));
      }
    }
  }

  void clear() {
    List.copyOf(replicas.keySet()).forEach(this::drop);
  }

  /** Says whether it had the shard. */
  boolean drop(ShardId shard) {
    Optional<Resident> dropped = take(shard);
    dropped.ifPresent(Resident::abandon);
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
    advance();
  }

  private void add(Cut cut) {
    if (!replicas.containsValue(cut.resident())) {
      cut.manifest().release().run();
      return;
    }
    waiting.add(cut);
    List<Cut> own = cutsOf(cut.resident());
    if (own.size() > WAITING_CUTS_MAX) {
      waiting.remove(own.getFirst());
      own.getFirst().manifest().release().run();
    }
    advance();
  }

  private void advance() {
    if (working == null && hasSlack && !waiting.isEmpty()) {
      Cut cut = waiting.removeFirst();
      working = cut.resident();
      cut.resident().worker().warm(cut.manifest(), cut.rules(), () -> done(cut.resident()));
    }
  }

  private void done(Resident resident) {
    working = resident.equals(working) ? null : working;
    advance();
  }

  private List<Cut> cutsOf(Resident resident) {
    return waiting.stream().filter(cut -> cut.resident().equals(resident)).toList();
  }
}
