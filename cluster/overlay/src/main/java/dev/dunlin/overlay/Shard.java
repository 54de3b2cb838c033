package dev.dunlin.overlay;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A range of the ring and the nodes that keep it.
 *
 * @param first the first hash of the range, in signed order
 * @param last its last hash
 * @param group the owner, its standby, then any other replica. An active shard has three, all up
 * @param complete the replicas that hold all of its log and checkpoints, and have not restarted
 *     since
 * @param formers nodes that have left the group, and keep their data until three are complete
 * @param successor a replica that keeps the shard's state in memory, ready to own it
 * @param active whether it is safe for the owner to recover and run it
 * @param splitting whether the owner is loading its halves, which will then take its place
 * @param term the roster since which its log has had the same holders. See {@link Terms}
 */
public record Shard(
    ShardId id,
    long first,
    long last,
    List<NodeId> group,
    List<NodeId> complete,
    List<NodeId> formers,
    Optional<NodeId> successor,
    boolean active,
    boolean splitting,
    long term) {
  /** A shard that is not splitting, and has had no term yet. */
  public Shard(
      ShardId id,
      long first,
      long last,
      List<NodeId> group,
      List<NodeId> complete,
      List<NodeId> formers,
      Optional<NodeId> successor,
      boolean active) {
    this(id, first, last, group, complete, formers, successor, active, false, 0);
  }

  public NodeId owner() {
    return group.getFirst();
  }

  /** The replica that is to take it if its owner fails, and so keeps its caches warm. */
  public Optional<NodeId> standby() {
    return group.stream().skip(1).findFirst();
  }

  /** Whether it has the same owner and replicas as another, whichever is the standby. */
  public boolean hasGroupOf(Shard other) {
    return owner().equals(other.owner())
        && group.size() == other.group.size()
        && group.containsAll(other.group);
  }

  public boolean holds(long hash) {
    return first <= hash && hash <= last;
  }

  /** The part of the ring that it has, from 0 to 1. */
  public double share() {
    return Math.scalb((double) ((last - first) >>> 1), 1 - Long.SIZE);
  }

  /** What it splits into. The same nodes keep both halves, so nothing is copied. */
  public List<Shard> halves() {
    long middle = first + ((last - first) >>> 1);
    return List.of(
        half(id.halves().getFirst(), first, middle), half(id.halves().getLast(), middle + 1, last));
  }

  /** The group, then the formers. */
  public List<NodeId> holders() {
    return Stream.concat(group.stream(), formers.stream()).toList();
  }

  Shard inTerm(long next) {
    return new Shard(id, first, last, group, complete, formers, successor, active, splitting, next);
  }

  private Shard half(ShardId half, long from, long to) {
    return new Shard(half, from, to, group, complete, formers, successor, active);
  }
}
