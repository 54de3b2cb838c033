package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.Manifest;
import dev.dunlin.segment.Merge;
import dev.dunlin.segment.MergePolicy;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Starts and paces the merges of a node's owned shards. The other replicas copy the outcomes.
 * Merges run side by side, so that a long one never lets small segments pile up.
 */
final class Merges {
  private static final int RUNNING_MAX = 3;

  /**
   * Only one merge of more packs than this runs at a time, since it needs its length in free disk.
   */
  private static final int LARGE_PACKS = 4;

  /** How many times its own length a step is followed by rest, while merges keep up. */
  private static final int LEISURELY_REST = 2;

  /** A merge is behind once the shard has grown by this part of its input since it began. */
  private static final int LATE_PART = 4;

  /**
   * The same for a large one. The other shards wait for it, and their garbage piles up meanwhile.
   */
  private static final int LARGE_LATE_PART = 64;

  private final Host host;
  private final Function<ShardId, @Nullable Replica> replicas;
  private final List<Running> running = new ArrayList<>();

  /** The newest safe cuts, each with what is live at it in the shards that were owned then. */
  private final NavigableMap<Long, Map<ShardId, Sieve>> safeCuts = new TreeMap<>();

  /**
   * The shards to look at, in their turn. Each comes back with the next safe cut or its merge's
   * end.
   */
  private final SequencedSet<ShardId> unjudged = new LinkedHashSet<>();

  Merges(Host host, Function<ShardId, @Nullable Replica> replicas) {
    this.host = host;
    this.replicas = replicas;
  }

  void safe(long cut, Map<ShardId, Sieve> sieves) {
    safeCuts.put(cut, sieves);
    if (safeCuts.size() > host.settings.cutsKept() + 1) {
      safeCuts.pollFirstEntry();
    }
    if (safeCuts.size() > host.settings.cutsKept()) {
      unjudged.addAll(sieves.keySet());
      startDue();
    }
  }

  /** Merges are made for the oldest of the cuts, so that the later ones can still be opened. */
  private void startDue() {
    while (running.size() < RUNNING_MAX && !unjudged.isEmpty()) {
      ShardId shard = unjudged.removeFirst();
      long cut = safeCuts.firstKey();
      Sieve sieve = safeCuts.firstEntry().getValue().get(shard);
      Replica replica = replicas.apply(shard);
      if (sieve != null
          && replica != null
          && replica.isOwner()
          && replica.chain.inventory().safeCut() <= cut) {
        try {
          replica
              .chain
              .tiling(cut)
              .filter(tiling -> Format4.nextInputs(tiling).isEmpty())
              .ifPresent(
                  tiling -> startIfDue(replica, tiling, host.open.open(shard, cut, tiling), sieve));
        } catch (DamagedSegmentError _) {
          // The chain hears of the damage, and then fetches that delta again.
        }
      }
    }
  }

  private void startIfDue(Replica replica, List<Delta> tiling, Manifest manifest, Sieve sieve) {
    Set<Delta> taken =
        running.stream()
            .filter(each -> each.replica == replica)
            .flatMap(each -> each.inputs.stream())
            .collect(Collectors.toSet());
    MergePolicy.Choice choice =
        host.settings
            .merges()
            .choose(manifest, sieve::isLive, place -> !taken.contains(tiling.get(place)))
            .orElse(null);
    List<Delta> inputs = choice == null ? List.of() : tiling.subList(choice.from(), choice.to());
    if (choice == null
        || (isLarge(inputs) && running.stream().anyMatch(each -> isLarge(each.inputs)))) {
      manifest.release().run();
      return;
    }
    running.add(new Running(replica, inputs, manifest));
    new Compaction(
            host,
            replica,
            inputs,
            manifest.cut(),
            new Merge(manifest, choice, sieve::isLive, sieve::holds, host.settings.segments()),
            running.getLast())
        .start();
  }

  private boolean isLarge(List<Delta> inputs) {
    return bytesOf(inputs) > LARGE_PACKS * host.settings.packBytes();
  }

  private static long bytesOf(List<Delta> deltas) {
    return deltas.stream().mapToLong(delta -> delta.label().length()).sum();
  }

  private final class Running implements Compaction.Schedule {
    final Replica replica;
    final List<Delta> inputs;
    final Manifest manifest;
    final long startCut;

    Running(Replica replica, List<Delta> inputs, Manifest manifest) {
      this.replica = replica;
      this.inputs = inputs;
      this.manifest = manifest;
      startCut = replica.chain.inventory().end();
    }

    @Override
    public boolean isWanted() {
      return replica.isOwner();
    }

    /** All shards fall due at about the same time, and in one burst would hold up the live work. */
    @Override
    public long restMillis(long workMillis) {
      Map<Span, Long> lengths = replica.chain.inventory().lengths();
      long grownBytes =
          lengths.entrySet().stream()
              .filter(delta -> delta.getKey().through() > startCut)
              .mapToLong(Map.Entry::getValue)
              .sum();
      boolean isBehind =
          lengths.size() > host.settings.merges().crowd()
              || grownBytes > bytesOf(inputs) / (isLarge(inputs) ? LARGE_LATE_PART : LATE_PART);
      return isBehind ? 0 : ((LEISURELY_REST + 1L) * running.size() - 1) * workMillis;
    }

    @Override
    public void ended() {
      manifest.release().run();
      running.remove(this);
      unjudged.add(replica.chain.files.shard);
      startDue();
    }
  }
}
