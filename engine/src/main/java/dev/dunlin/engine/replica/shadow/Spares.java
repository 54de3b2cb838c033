package dev.dunlin.engine.replica.shadow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Runners;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of other nodes' spares: where they are, and what those of its own shards still
 * need. Nothing here ever waits for a spare. Used on the event loop.
 */
public final class Spares {
  /** A spare repeats its need, so one that is silent for this long is resting or gone. */
  private static final long NEED_MILLIS_MAX = 5_000;

  /** An owner is behind a spare that is so far ahead, which is more than a collection's pause. */
  private static final long AHEAD_MILLIS_MIN = 500;

  /** Several epochs are always on their way, and a few more pass in a tick. */
  private static final int NEAR_EPOCHS = 14;

  /** Spares tell their progress once a tick, so one that keeps up may seem two ticks behind. */
  private static final long AHEAD_OF_SPARE_MILLIS_MIN = 280;

  private record Copy(ShardId shard, NodeId node) {}

  private record Heard(ReplicaMessage.Need need, long atMillis) {}

  private record Readings(long storedCut, long shortages) {}

  private record Placed(NodeId self, Ring ring, Runners runners) {}

  private final Post post;

  private final Loop clock;
  private final Map<Copy, Heard> needs = new HashMap<>();

  /** For each owned shard that has resumed in the present routing term. */
  private final Map<ShardId, Lead> leads = new HashMap<>();

  private final Map<NodeId, Long> restingUntilMillis = new HashMap<>();

  /** For those that it has had to open, the first epoch that is no replay. */
  private final Map<ShardId, Long> replaysUntil = new HashMap<>();

  private final Map<ShardId, Readings> readings = new HashMap<>();
  private @Nullable Placed placed;

  Spares(Post post, Environment environment) {

    this.post = post;

    clock = environment.eventLoop();
  }

  void adopt(Ring ring, NodeId self, Runners runners) {
    placed = new Placed(self, ring, runners);
    restingUntilMillis.keySet().removeIf(node -> runners.shardOf(node).isEmpty());
    leads
        .values()
        .removeIf(lead ->
            lead.routing() != ring.roster().routing()
                || !ring.shard(lead.shard()).owner().equals(self));
    readings.keySet().retainAll(leads.keySet());
    replaysUntil.keySet().retainAll(leads.keySet());

    needs.keySet().removeIf(spare -> !sparesOf(spare.shard()).contains(spare.node()));
  }

  void suspend() {
    placed = null;
    leads.clear();
  }

  /** An owned shard's barrier has said this. Its spares' are to say the same. */
  public void said(ShardId shard, long storedCut, long shortages) {
    readings.put(shard, new Readings(storedCut, shortages));
  }

  /** The last epoch of which all spares of a shard have the rows, as far as they have said. */
  public long heardThrough(ShardId shard) {
    return recentNeeds()
        .filter(need -> need.shard().equals(shard))
        .mapToLong(ReplicaMessage.Need::heardThrough)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** The last epoch that another node's spare of a shard has finished, or 0 if none is running. */
  public long finished(ShardId shard) {
    long finished = 0;
    for (Copy copy : needs.keySet()) {
      finished = Math.max(finished, finished(shard, copy.node()));
    }
    return finished;
  }

  /**
   * Whether another node's spare is near an epoch, as far as its word of the last tick can show.
   */
  public boolean keepsUp(ShardId shard, long epoch) {
    return finished(shard) >= Math.max(1, epoch - NEAR_EPOCHS);
  }

  /** The same of one spare. */
  long finished(ShardId shard, NodeId spare) {
    return ifRunning(new Copy(shard, spare)).map(ReplicaMessage.Need::finished).orElse(0L);
  }

  /** Whether a shard that this node owns has a spare which is far ahead of it. */
  public boolean isOwnerOutdone() {
    return needs.keySet().stream()
        .filter(copy -> leads.containsKey(copy.shard()))
        .flatMap(copy -> ifRunning(copy).stream())
        .anyMatch(need -> need.aheadMillis() >= AHEAD_MILLIS_MIN);
  }

  /** Whether a shard has enough runners without this node's spare. */
  boolean isSurplus(ShardId shard) {
    NodeId self = requireNonNull(placed).self();
    long ahead =
        sparesOf(shard).stream()
            .takeWhile(node -> !node.equals(self))
            .filter(node -> finished(shard, node) > 0)
            .count();
    return 1 + ahead >= dev.dunlin.overlay.Turns.of("runners", 3);
  }

  /** Whether the shard's other spare says that it is well ahead of this node's. */
  public boolean isLeftBehind(ShardId shard) {
    return needs.keySet().stream()
        .filter(copy -> copy.shard().equals(shard))
        .flatMap(copy -> ifRunning(copy).stream())
        .anyMatch(need -> need.aheadOfSpareMillis() >= AHEAD_OF_SPARE_MILLIS_MIN);
  }

  private Optional<ReplicaMessage.Need> ifRunning(Copy copy) {
    Placed now = placed;
    return Optional.ofNullable(needs.get(copy))
        .filter(heard -> clock.nowMillis() - heard.atMillis() < NEED_MILLIS_MAX / 2)
        .map(Heard::need)
        .filter(need -> now != null && need.routing() == now.ring().roster().routing())
        .filter(_ -> !isResting(copy.node()));
  }

  /** An owned shard goes on in a new routing term. See {@link Lead}. */
  public void resumed(LocalShard owned, long resentAfter, long firstLive, long openEpoch) {
    replaysUntil.put(owned.id(), owned.hasRun() ? 0 : openEpoch);
    lead(owned, resentAfter, firstLive, 0);
  }

  /** An owned shard has finished an epoch. */
  void finished(LocalShard owned, long epoch) {
    Lead last = leads.get(owned.id());
    if (last != null) {

      lead(
          owned,
          last.resentAfter(),
          last.firstLive(),
          epoch + 1 < replaysUntil.getOrDefault(owned.id(), 0L) ? 0 : epoch);
    }
  }

  void receive(NodeId from, ReplicaMessage.Need need) {
    if (sparesOf(need.shard()).contains(from)) {
      needs.put(new Copy(need.shard(), from), new Heard(need, clock.nowMillis()));
      Lead lead = leads.get(need.shard());
      if (lead != null && need.finished() == 0) {
        // A new spare must hear how the term began, also from an owner that finishes nothing.
        post.prepare(from, lead).run();
      }
    }
  }

  void receive(NodeId from, ReplicaMessage.Rest rest) {
    restingUntilMillis.put(from, clock.nowMillis() + rest.millis());
  }

  /** Tells every runner that sends to the place of this node's spare. */
  void announce(ReplicaMessage.Rest rest) {
    Placed now = requireNonNull(placed);
    NodeId owner = now.ring().shard(rest.shard()).owner();
    post.prepare(owner, rest).run();
    now.runners().sparesOf(owner).forEach(spare -> post.prepare(spare, rest).run());
    for (NodeId neighbour : new Grid(now.ring().roster()).neighbours(owner)) {
      post.prepare(neighbour, rest).run();
      now.runners().sparesOf(neighbour).forEach(spare -> post.prepare(spare, rest).run());
    }
  }

  /** Whether it has asked to be sent no rows. */
  public boolean isResting(NodeId spare) {
    Long untilMillis = restingUntilMillis.get(spare);
    return untilMillis != null && clock.nowMillis() < untilMillis;
  }

  /** Whether some successor cannot be opened until a later cut is safe. */
  boolean awaitsCutAfter(long safeCut) {
    return !needs.isEmpty() && recentNeeds().anyMatch(need -> need.awaitedCut() > safeCut);
  }

  private void lead(LocalShard owned, long resentAfter, long firstLive, long finished) {
    Readings said = readings.getOrDefault(owned.id(), new Readings(0, 0));
    Lead lead =
        new Lead(
            owned.id(),
            requireNonNull(placed).ring().roster().routing(),
            resentAfter,
            firstLive,
            finished,
            owned.worker().admin().diskBytesMax(),
            said.storedCut(),
            said.shortages());
    leads.put(lead.shard(), lead);
    sparesOf(lead.shard()).forEach(spare -> post.prepare(spare, lead).run());
  }

  private Stream<ReplicaMessage.Need> recentNeeds() {
    return needs.values().stream()
        .filter(heard -> clock.nowMillis() - heard.atMillis() < NEED_MILLIS_MAX)
        .map(Heard::need);
  }

  private List<NodeId> sparesOf(ShardId shard) {
    Placed now = placed;
    return now == null || !now.ring().has(shard)
        ? List.of()
        : now.runners().sparesOf(now.ring().shard(shard));
  }
}
