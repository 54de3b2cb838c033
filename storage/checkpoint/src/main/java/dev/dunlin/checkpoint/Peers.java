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

/**
 * The other holders of an active shard that are up in one roster, and what they last said they
 * have.
 */
final class Peers {
  /** Something to fetch, and from whom. */
  record Errand(NodeId source, boolean isBase, long after, long through) {}

  /** The best source first. The owner starts last, since it has the most else to do. */
  private final List<NodeId> sources = new ArrayList<>();

  private final Map<NodeId, Message.Status> statuses = new TreeMap<>();

  Peers(Roster roster, Shard shard, NodeId self) {
    for (NodeId holder : shard.holders().reversed()) {
      if (!holder.equals(self) && roster.member(holder).filter(Member::isUp).isPresent()) {
        sources.add(holder);
      }
    }
  }

  void hear(NodeId from, Message.Status status) {
    if (sources.contains(from)) {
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

  /** The last cut that any of them has a delta for. */
  long end() {
    return sources.stream().mapToLong(peer -> inventory(peer).end()).max().orElse(0);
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
        .filter(peer ->
            label.isBase()
                ? inventory(peer).base() == label.through()
                : inventory(peer).reachByRuns(label.after()) >= label.through())
        .findFirst();
  }

  /** The first gap in a range that somebody has the deltas for. */
  Optional<Errand> firstGap(Inventory own, long after, long through) {
    Errand best = null;
    for (NodeId peer : sources) {
      for (Inventory.Run run : inventory(peer).runs()) {
        long from = own.reach(Math.max(after, run.after()));
        long to = Math.min(Math.min(through, run.through()), own.gapEnd(from));
        if (from < to && (best == null || from < best.after())) {
          best = new Errand(peer, false, from, to);
        }
      }
    }
    return Optional.ofNullable(best);
  }

  /**
   * What to fetch next of the chain up to a safe cut. Gaps are filled with deltas where that can be
   * done, which is the quickest way to a whole chain. A newer base then only frees space.
   */
  Optional<Errand> history(Inventory own, long safeCut) {
    Optional<Errand> base = newestBase().filter(newest -> newest.through() > own.base());
    long start = own.reach(0);
    return base.filter(newest -> start == 0 || jointReach(own, start) < newest.through())
        .or(() -> firstGap(own, 0, safeCut))
        .or(() -> base);
  }

  /** How far from 0 the chain could be made whole. */
  long jointReach(Inventory own) {
    return jointReach(own, newestBase().map(Errand::through).orElse(0L));
  }

  private long jointReach(Inventory own, long from) {
    long reach = own.reach(from);
    for (NodeId peer : sources) {
      reach = Math.max(reach, inventory(peer).reachByRuns(from));
    }
    return reach == from ? from : jointReach(own, reach);
  }

  private Optional<Errand> newestBase() {
    return sources.stream()
        .map(peer -> new Errand(peer, true, 0, inventory(peer).base()))
        .reduce((best, next) -> next.through() > best.through() ? next : best);
  }
}
