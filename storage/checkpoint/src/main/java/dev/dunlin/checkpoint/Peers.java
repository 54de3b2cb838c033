package dev.dunlin.checkpoint;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The other holders of an active shard that are up in one roster, and what they last said they
 * have.
 */
final class Peers {
  /** Something to fetch, and from whom. */
  record Errand(NodeId source, List<Span> spans) {}

  private static final int ERRAND_SPANS_MAX = 256;

  /** The best source first. The owner starts last, since it has the most else to do. */
  private final List<NodeId> sources = new ArrayList<>();

  private final Map<NodeId, Message.Status> statuses = new TreeMap<>();

  /** The last answer of {@link #joint}, and what it was for. Each piece of a copy asks again. */
  private @Nullable Inventory joint;

  private @Nullable Inventory jointWith;

  /** Where the last delta began, when all had first been heard. Negative until then. */
  private long lastStart = -1;

  Peers(Roster roster, Shard shard, NodeId self) {
    for (NodeId holder : shard.holders().reversed()) {
      if (!holder.equals(self) && roster.member(holder).filter(Member::isUp).isPresent()) {
        sources.add(holder);
      }
    }
  }

  void hear(NodeId from, Message.Status status) {
    if (sources.contains(from)) {
      joint = null;
      statuses.merge(from, status, (old, next) -> next.sequence() > old.sequence() ? next : old);
    }
  }

  boolean areAllHeard() {
    return statuses.size() == sources.size();
  }

  Optional<Message.Status> status(NodeId peer) {
    return Optional.ofNullable(statuses.get(peer));
  }

  Inventory inventory(NodeId peer) {
    return status(peer).orElseThrow().inventory();
  }

  /** The most that one answer brings: a long delta, or a bundle of short ones. */
  long bytesOfAnswer(Errand errand, long bundleBytesMax) {
    Map<Span, Long> lengths = inventory(errand.source()).lengths();
    long all = errand.spans().stream().mapToLong(span -> lengths.getOrDefault(span, 0L)).sum();
    return Math.max(
        lengths.getOrDefault(errand.spans().getFirst(), 0L), Math.min(all, bundleBytesMax));
  }

  /** The last cut that any of them has a delta for. */
  long end() {
    return sources.stream().mapToLong(peer -> inventory(peer).end()).max().orElse(0);
  }

  /** The length of the shortest delta that ends at the last cut, or 0 if there is none. */
  long lastBytes(Inventory own) {
    Inventory all = joint(own);
    return all.lengths().entrySet().stream()
        .filter(delta -> delta.getKey().through() == all.end())
        .mapToLong(Map.Entry::getValue)
        .min()
        .orElse(0);
  }

  /** A source has failed us, so the others come first. */
  void demote(NodeId source) {
    if (sources.remove(source)) {
      sources.add(source);
    }
  }

  /** Who has a version of this delta. Only {@code first} is sure to have the same bytes. */
  Optional<NodeId> holderOf(Label label, NodeId first) {
    return Stream.concat(Stream.of(first).filter(sources::contains), sources.stream())
        .filter(peer -> inventory(peer).has(label.span()))
        .findFirst();
  }

  /** What this node and they have between them. */
  Inventory joint(Inventory own) {
    if (joint == null || !own.equals(jointWith)) {
      joint =
          statuses.values().stream().map(Message.Status::inventory).reduce(own, Inventory::union);
      jointWith = own;
    }
    return joint;
  }

  /**
   * Where history ends, and the deltas begin that cannot wait for room. After all have restarted,
   * only merges show a safe cut, which may be far too early. Until the engine names a later one,
   * all but the last of the deltas that were there already count as history.
   */
  long endOfHistory(Inventory own, long safeCut) {
    Inventory all = joint(own);
    if (lastStart < 0) {
      lastStart = all.lengths().keySet().stream().mapToLong(Span::after).max().orElse(0);
    }
    return safeCut > all.safeCut() ? safeCut : Math.max(safeCut, lastStart);
  }

  /** What to fetch next of the deltas after a safe cut. */
  Optional<Errand> recent(Inventory own, long safeCut) {
    return errandFor(
        joint(own).lengths().keySet().stream()
            .filter(span -> span.after() >= safeCut && !own.covers(span.after(), span.through()))
            .toList());
  }

  /**
   * What to fetch next of the chain up to a safe cut. Gaps are filled first, in the quickest way.
   */
  Optional<Errand> history(Inventory own, long safeCut, boolean copiesMerges) {
    long reach = own.reach(0);
    if (reach >= safeCut && !copiesMerges) {
      return Optional.empty();
    }
    Inventory all = joint(own);
    long cut = Math.min(safeCut, all.reach(0));
    Optional<List<Span>> tiling =
        reach < cut ? all.nearestTiling(cut, own) : all.bestTiling(cut).filter(_ -> copiesMerges);
    return errandFor(tiling.orElse(List.of()).stream().filter(span -> !own.has(span)).toList());
  }

  /** From the best source of the first of some missing deltas. */
  private Optional<Errand> errandFor(List<Span> missing) {
    return sources.stream()
        .filter(peer -> !missing.isEmpty() && inventory(peer).has(missing.getFirst()))
        .findFirst()
        .map(peer ->
            new Errand(
                peer,
                missing.stream().takeWhile(inventory(peer)::has).limit(ERRAND_SPANS_MAX).toList()));
  }
}
