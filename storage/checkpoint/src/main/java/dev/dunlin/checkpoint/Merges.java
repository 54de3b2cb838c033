package dev.dunlin.checkpoint;

import dev.dunlin.core.ShardId;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.Merge;
import dev.dunlin.segment.MergePolicy;
import dev.dunlin.segment.SegmentManifest;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Starts and paces the merges of all replicas on a node. Each replica merges for itself, so only
 * new deltas cross the links. Merges run side by side, so that a long one never lets small segments
 * pile up.
 */
final class Merges {
  private static final int RUNNING_MIN = 3;

  /**
   * Only one merge of more packs than this runs at a time, since it needs its length in free disk.
   */
  private static final int LARGE_PACKS = 4;

  /** While merges keep up, they take one core for this many replicas, and a third at least. */
  private static final double REPLICAS_FOR_EACH_CORE = 36;

  private static final double CORES_MIN = 1.0 / 3;

  /** A merge is behind once the deltas after its input have this share of its length. */
  private static final double LATE_SHARE = 0.75;

  /**
   * The same for growth during a large merge for garbage. The other shards wait for it, and their
   * garbage piles up meanwhile.
   */
  private static final double GARBAGE_LATE_SHARE = 1.0 / 64;

  /** The last turn for a small merge comes when it is so near to being behind, or after so long. */
  private static final double LAST_TURN_SHARE = 0.7;

  private static final long LAST_TURN_MILLIS = 30_000;

  /** Until its turn, it takes one step in this time. */
  private static final long CRAWL_MILLIS = 250;

  /** A shard under this part of the spare room can do no harm before it is weighed. */
  private static final int SPARE_PART_UNWEIGHED = 8;

  private static final int CUTS_WITH_RULES_MAX = 16;

  private final Host host;
  private final Executor threads;
  private final List<Running> running = new ArrayList<>();

  /** Which stores are live at the newest safe cuts. A node that owns no shard is not told. */
  private final NavigableMap<Long, LongPredicate> liveStores = new TreeMap<>();

  /** The replicas to look at, in their turn. Each comes back with a safe cut or its merge's end. */
  private final SequencedSet<CheckpointReplica> unjudged = new LinkedHashSet<>();

  private LongPredicate isRead = _ -> true;
  private long replicaCount;
  private boolean hasMergedGarbage;

  Merges(Host host, Executor threads) {
    this.host = host;
    this.threads = threads;
  }

  void keep(long replicas) {
    replicaCount = replicas;
  }

  void noteRead(LongPredicate stores) {
    isRead = stores;
  }

  void noteLive(long cut, LongPredicate isLive) {
    liveStores.put(cut, isLive);
    if (liveStores.size() > CUTS_WITH_RULES_MAX) {
      liveStores.pollFirstEntry();
    }
  }

  /** Whether a merge for garbage runs, or has ended since the last call. */
  boolean takeIsMergingGarbage() {
    boolean isMerging = hasMergedGarbage || running.stream().anyMatch(each -> each.isForGarbage);
    hasMergedGarbage = false;
    return isMerging;
  }

  /** The replica has learned of a later safe cut. */
  void consider(CheckpointReplica replica) {
    unjudged.add(replica);
    startDue();
  }

  /**
   * Weighs what a start has found, since merges are first judged some cuts later. On a disk with
   * room to spare that is soon enough, and the start need not read more.
   */
  void weighAtStart(CheckpointReplica replica) {
    List<Delta> tiling = replica.chain.tiling(replica.chain.inventory().end()).orElse(List.of());
    if (bytesOf(tiling) <= host.room.spareBytes() / SPARE_PART_UNWEIGHED
        || !Format4.nextInputs(tiling).isEmpty()) {
      return;
    }
    try {
      SegmentManifest manifest =
          host.open.outline(replica.chain.files.shard, tiling.getLast().span().through(), tiling);
      replica.chain.liveBytes =
          host.settings.merges().weighAll(manifest, _ -> true).outcomeBytes(0, tiling.size());
    } catch (DamagedSegmentError _) {
      // The chain hears of the damage, and then fetches that delta again.
    }
  }

  /**
   * Whether some neighbouring deltas are all that start in a range of epochs from one multiple of a
   * power of two to the next. Any two such ranges nest or lie apart. So replicas that merge at
   * their own pace still share boundaries, and one that was away need fetch little more than it
   * missed.
   */
  static boolean isAligned(List<Span> tiling, int from, int to) {
    long outer =
        Math.min(
            from == 0 ? Long.MAX_VALUE : tiling.get(from - 1).rank(), tiling.get(to - 1).rank());
    for (int place = from; place < to - 1; place++) {
      if (tiling.get(place).rank() >= outer) {
        return false;
      }
    }
    return true;
  }

  private void startDue() {
    while (running.size() < Math.max(RUNNING_MIN, replicaCount / 4) && !unjudged.isEmpty()) {
      CheckpointReplica replica = unjudged.removeFirst();
      long cut = replica.cutForMerges();
      if (cut > 0 && replica.chain.inventory().safeCut() <= cut) {
        try {
          replica
              .chain
              .tiling(cut)
              .filter(tiling -> Format4.nextInputs(tiling).isEmpty())
              .ifPresent(tiling -> startIfDue(replica, cut, tiling));
        } catch (DamagedSegmentError _) {
          // The chain hears of the damage, and then fetches that delta again.
        }
      }
    }
  }

  private void startIfDue(CheckpointReplica replica, long cut, List<Delta> tiling) {
    ShardId shard = replica.chain.files.shard;
    SegmentManifest outline = host.open.outline(shard, cut, tiling);
    // A store that is dropped stays so, and therefore the word of an earlier cut is safe.
    Map.Entry<Long, LongPredicate> known = liveStores.floorEntry(cut);
    LongPredicate isLive = known == null ? _ -> true : known.getValue();
    Set<Delta> taken =
        running.stream()
            .filter(each -> each.replica.equals(replica))
            .flatMap(each -> each.inputs.stream())
            .collect(Collectors.toSet());
    List<Span> spans = tiling.stream().map(Delta::span).toList();
    MergePolicy policy = host.settings.merges();
    MergePolicy.Weights weights =
        host.room.isShort() ? policy.weighAll(outline, isLive) : policy.weigh(outline, isLive);
    replica.chain.liveBytes = weights.outcomeBytes(0, tiling.size());
    IntPredicate isFree = place -> !taken.contains(tiling.get(place));
    long[] pinnedBytes = replica.chain.pinnedBytes(tiling);
    LongFunction<Optional<MergePolicy.Choice>> within =
        bytesMax ->
            (host.room.isShort()
                    ? policy.forRoom(
                        weights,
                        pinnedBytes,
                        isFree,
                        fitting(weights, tiling, Room.Use.MERGE_FOR_ROOM, bytesMax))
                    : Optional.<MergePolicy.Choice>empty())
                .or(() ->
                    policy.choose(
                        weights,
                        isFree,
                        (from, to) -> isAligned(spans, from, to),
                        fitting(weights, tiling, Room.Use.MERGE, bytesMax)))
                .or(() ->
                    policy.almostFree(
                        weights,
                        pinnedBytes,
                        isFree,
                        fitting(weights, tiling, Room.Use.MERGE, bytesMax)));
    MergePolicy.Choice choice = within.apply(Long.MAX_VALUE).orElse(null);
    Running large = running.stream().filter(each -> isLarge(each.inputs)).findFirst().orElse(null);
    if (choice != null && large != null && isLarge(tiling.subList(choice.from(), choice.to()))) {
      large.holdsUpGarbage |= choice.isForGarbage();
      choice = within.apply(largeBytes()).orElse(null);
    }
    Room.Claim claim =
        choice == null
            ? null
            : host.room
                .claim(
                    choice.isForGarbage() ? Room.Use.MERGE_FOR_ROOM : Room.Use.MERGE,
                    weights.outcomeBytes(choice.from(), choice.to()))
                .orElse(null);
    if (choice == null || claim == null) {
      return;
    }
    SegmentManifest manifest = host.open.open(shard, cut, tiling);
    List<Delta> inputs = tiling.subList(choice.from(), choice.to());
    running.add(new Running(replica, inputs, manifest, claim, choice.isForGarbage()));
    Merge merge =
        new Merge(manifest, choice, isLive, replica.ringPoints(), host.settings.segments())
            .readingOnly(isRead);
    new Compaction(host, replica, inputs, cut, merge, threads, running.getLast()).start();
  }

  private MergePolicy.Alignment fitting(
      MergePolicy.Weights weights, List<Delta> tiling, Room.Use use, long inputBytesMax) {
    long roomBytes = host.room.claimableBytes(use);
    boolean isShort = host.room.isShort();
    long spareBytes = host.room.spareBytes();
    return (from, to) ->
        weights.bytes(from, to) <= inputBytesMax
            && weights.outcomeBytes(from, to) <= roomBytes
            && !(isShort && strandedBytes(tiling, from, to) > spareBytes);
  }

  /**
   * What a merge would not give back, because other deltas keep the packs of its inputs. It must
   * not take the room that the merge of a whole shard needs.
   */
  private static long strandedBytes(List<Delta> tiling, int from, int to) {
    Set<String> kept =
        Stream.concat(tiling.stream().limit(from), tiling.stream().skip(to))
            .map(Delta::file)
            .collect(Collectors.toSet());
    return bytesOf(
        tiling.subList(from, to).stream().filter(delta -> kept.contains(delta.file())).toList());
  }

  private boolean isLarge(List<Delta> inputs) {
    return bytesOf(inputs) > largeBytes();
  }

  private long largeBytes() {
    return LARGE_PACKS * host.settings.packBytes();
  }

  private static long bytesOf(List<Delta> deltas) {
    return deltas.stream().mapToLong(delta -> delta.label().length()).sum();
  }

  private final class Running implements Compaction.Schedule {
    final CheckpointReplica replica;
    final List<Delta> inputs;
    final SegmentManifest manifest;
    final Room.Claim claim;
    final boolean isForGarbage;

    /** It is behind once the deltas after this cut have that many bytes. */
    final long sinceCut;

    final double lateBytes;
    final long startedAtMillis = host.loop.nowMillis();

    /** Whether a large merge for garbage waits for it to end. */
    boolean holdsUpGarbage;

    Running(
        CheckpointReplica replica,
        List<Delta> inputs,
        SegmentManifest manifest,
        Room.Claim claim,
        boolean isForGarbage) {
      this.claim = claim;
      this.isForGarbage = isForGarbage;
      this.replica = replica;
      this.inputs = inputs;
      this.manifest = manifest;
      boolean isUrgent = isForGarbage && isLarge(inputs);
      sinceCut = isUrgent ? replica.chain.inventory().end() : inputs.getLast().span().through();
      lateBytes = (double) bytesOf(inputs) * (isUrgent ? GARBAGE_LATE_SHARE : LATE_SHARE);
    }

    @Override
    public boolean isWanted() {
      return replica.isKept() && !claim.isOverdrawn();
    }

    @Override
    public void wrote(long bytes) {
      claim.wrote(bytes);
    }

    /** All shards fall due at about the same time, and in one burst would hold up the live work. */
    @Override
    public long restMillis(long workMillis) {
      Map<Span, Long> lengths = replica.chain.inventory().lengths();
      long grownBytes = 0;
      for (Map.Entry<Span, Long> delta : lengths.entrySet()) {
        grownBytes += delta.getKey().through() > sinceCut ? delta.getValue() : 0;
      }
      boolean isBehind =
          holdsUpGarbage
              || host.room.isShort()
              || lengths.size() > host.settings.merges().crowd()
              || (double) grownBytes > lateBytes;
      double cores = Math.max(CORES_MIN, (double) replicaCount / REPLICAS_FOR_EACH_CORE);
      double factor = isBehind ? 0 : running.size() / cores - 1;
      long restMillis =
          Math.max(
              (long) (factor * (double) workMillis),
              isBehind || hasTurn(grownBytes) ? 0 : CRAWL_MILLIS);
      return Math.max(host.mergeSteps.waitMillis(), restMillis);
    }

    private boolean hasTurn(long grownBytes) {
      double place = replica.placeInMerges();
      return isLarge(inputs)
          || (double) grownBytes >= place * LAST_TURN_SHARE * lateBytes
          || (double) (host.loop.nowMillis() - startedAtMillis) >= place * LAST_TURN_MILLIS;
    }

    @Override
    public void ended() {
      manifest.release().run();
      claim.release();
      hasMergedGarbage |= isForGarbage;
      running.remove(this);
      consider(replica);
    }
  }
}
