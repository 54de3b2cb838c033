package dev.dunlin.engine.replica.shadow;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.machine.protocol.Strain;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Runners;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows of other nodes' spares: where they are, and what those of its own shards still
 * need. Nothing here ever waits for a spare. Used on the event loop.
 */
public final class Spares {
  /** A spare repeats its need, so one that is silent for this long is resting or gone. */
  private static final long NEED_MILLIS_MAX = 5_000;

  /** A spare tells its progress once a tick, so one that keeps up may seem so far behind. */
  private static final int LEVEL_EPOCHS = 10;

  /** A spare that is further ahead of the standby should inherit the shard in its place. */
  private static final int HEIR_LEAD_EPOCHS = 6;

  private record Copy(ShardId shard, NodeId node) {}

  private record Heard(ReplicaMessage.Need need, long atMillis) {}

  private record Readings(long storedCut, long shortages) {}

  private record Placed(NodeId self, Ring ring, Runners runners) {}

  private final Post post;

  private final Loop clock;
  private final Map<Copy, Heard> needs = new HashMap<>();

  /** For each owned shard that has resumed in the present routing term. */
  private final Map<ShardId, Lead> leads = new HashMap<>();

  /** For those, when word came that a spare had finished each epoch which this node has not. */
  private final Map<ShardId, NavigableMap<Long, Long>> outrunAtMillis = new HashMap<>();

  private final Map<NodeId, Long> restingUntilMillis = new HashMap<>();

  private final Map<ShardId, Readings> readings = new HashMap<>();
  private @Nullable Placed placed;
  private Strain strain = Strain.NONE;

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
    outrunAtMillis.keySet().retainAll(leads.keySet());
    needs.keySet().removeIf(spare -> !sparesOf(spare.shard()).contains(spare.node()));
  }

  void suspend() {
    placed = null;
    leads.clear();
    outrunAtMillis.clear();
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

  /** Whether a spare has last said that it is well short of an epoch, or has said nothing. */
  boolean isBehind(ShardId shard, NodeId spare, long epoch) {
    Heard heard = needs.get(new Copy(shard, spare));
    return heard == null || heard.need().finished() + HEIR_LEAD_EPOCHS < epoch;
  }

  /** Whether a spare has lately said that it runs a shard. */
  boolean isRunning(ShardId shard, NodeId spare) {
    return strainIfRunning(shard, spare).isPresent();
  }

  Optional<Strain> strainIfRunning(ShardId shard, NodeId spare) {
    return Optional.ofNullable(needs.get(new Copy(shard, spare)))
        .filter(heard -> heard.need().finished() > 0)
        .filter(heard -> clock.nowMillis() - heard.atMillis() < NEED_MILLIS_MAX / 2)
        .map(heard -> heard.need().strain());
  }

  /** That of each spare which keeps up with one of this node's shards. */
  public List<Strain> strains() {
    return recentNeeds()
        .filter(need -> leads.containsKey(need.shard()) && need.finished() > 0)
        .filter(need ->
            need.finished() + LEVEL_EPOCHS >= requireNonNull(leads.get(need.shard())).finished())
        .map(ReplicaMessage.Need::strain)
        .toList();
  }

  /** This node's own, which its spare tells the shard's other runners. */
  public void setStrain(Strain own) {
    strain = own;
  }

  Strain strain() {
    return strain;
  }

  /** For how long some spare has been ahead of this node, which owns its shard, or 0. */
  public long outrunMillis() {
    return outrunAtMillis.values().stream()
        .filter(at -> !at.isEmpty())
        .mapToLong(at -> clock.nowMillis() - at.firstEntry().getValue())
        .max()
        .orElse(0);
  }

  /** An owned shard goes on in a new routing term. See {@link Lead}. */
  public void resumed(LocalShard owned, long resentAfter, long firstLive) {
    lead(owned, resentAfter, firstLive, 0);
  }

  /** An owned shard has finished an epoch. */
  void finished(LocalShard owned, long epoch) {
    Lead last = leads.get(owned.id());
    if (last != null) {
      Optional.ofNullable(outrunAtMillis.get(owned.id()))
          .ifPresent(at -> at.headMap(epoch, true).clear());
      lead(owned, last.resentAfter(), last.firstLive(), epoch);
    }
  }

  void receive(NodeId from, ReplicaMessage.Need need) {
    if (sparesOf(need.shard()).contains(from)) {
      needs.put(new Copy(need.shard(), from), new Heard(need, clock.nowMillis()));
      Lead lead = leads.get(need.shard());
      if (lead != null && need.finished() > lead.finished()) {
        outrunAtMillis
            .computeIfAbsent(need.shard(), _ -> new TreeMap<>())
            .putIfAbsent(need.finished(), clock.nowMillis());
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
