package dev.dunlin.overlay;

import dev.dunlin.core.Lists;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * A range of the ring and the nodes that keep it.
 *
 * @param first the first hash of the range, in signed order
 * @param last its last hash
 * @param group the owner, its standby, then any other replica. An active shard has three, all up
 * @param complete the replicas that have got all of its log and checkpoints, and have not restarted
 *     since. If the log is wide, they may lag behind its commits
 * @param formers nodes that have left the group, and keep their data until three are complete
 * @param successor a replica that keeps the shard's state in memory, ready to own it
 * @param active whether it is safe for the owner to recover and run it
 * @param splitting whether the owner is loading its halves, which will then take its place
 * @param term the roster since which its log has had the same holders. See {@link Terms}
 * @param witnesses who else keeps its log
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
    long term,
    Witnesses witnesses) {
  /** A shard that is not splitting, has no witnesses, and has had no term yet. */
  public Shard(
      ShardId id,
      long first,
      long last,
      List<NodeId> group,
      List<NodeId> complete,
      List<NodeId> formers,
      Optional<NodeId> successor,
      boolean active) {
    this(id, first, last, group, complete, formers, successor, active, false, 0, Witnesses.NONE);
  }

  public NodeId owner() {
    return group.getFirst();
  }

  /** The replica that is to take it if its owner fails, and so keeps its caches warm. */
  public Optional<NodeId> standby() {
    return group.stream().skip(1).findFirst();
  }

  /** Whether it has the same owner, replicas, witnesses and quorum as another. */
  public boolean hasKeepersOf(Shard other) {
    return hasGroupOf(other)
        && witnesses.nodes().equals(other.witnesses.nodes())
        && witnesses.quorum() == other.witnesses.quorum();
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

  /** Those that are sent its records: the group, then the witnesses. */
  public List<NodeId> keepers() {
    return Lists.concat(group, witnesses.nodes());
  }

  /** All that have a copy of its log: the keepers, then those that were. */
  public List<NodeId> logHolders() {
    return Stream.of(group, witnesses.nodes(), formers, witnesses.formers())
        .flatMap(List::stream)
        .distinct()
        .toList();
  }

  /** Whether a node is one of the {@link #logHolders}. */
  public boolean isLogHeldBy(NodeId node) {
    return group.contains(node)
        || witnesses.nodes().contains(node)
        || formers.contains(node)
        || witnesses.formers().contains(node);
  }

  /** Whether a node has synced an opening record, and has kept the log in one process since. */
  public boolean isVeteran(NodeId node) {
    return complete.contains(node) || witnesses.veterans().contains(node);
  }

  /**
   * Whether these nodes have every committed record between them, and can keep every earlier owner
   * from committing another.
   *
   * <p>Take any earlier term, and a set of veterans. If one of them has synced a later term's
   * opening record, it has all that the earlier term committed, and that term was fenced before the
   * later one opened. If none has, then all were keepers in the earlier term, in the processes that
   * they have now, and remember what they synced. If the other keepers of that term were too few
   * for a quorum, each of its commits took one of the set, and so would any further one. In a
   * narrow term that holds for one complete replica, and in a wide one for {@link
   * Witnesses#veteransNeeded}. Either kind of term may have gone before, so both are asked for.
   *
   * <p>A restarted keeper is no veteran, since any two may have come back with old disks, and an
   * old disk looks sound. With too few veterans, only hearing every holder is sure to find each
   * record: at least three synced it. No time limit ends that wait. Only an operator who removes a
   * holder does.
   */
  public boolean canRecoverFrom(Predicate<NodeId> isHeard) {
    return awaitedBeside(isHeard).isEmpty();
  }

  /** The holders that a recovery must hear beside these. See {@link #canRecoverFrom}. */
  List<NodeId> awaitedBeside(Predicate<NodeId> isHeard) {
    long veteranCount = keepers().stream().filter(this::isVeteran).filter(isHeard).count();
    List<NodeId> needed =
        veteranCount < witnesses.veteransNeeded()
            ? logHolders()
            : complete.stream().noneMatch(isHeard) ? holders() : List.of();
    return needed.stream().filter(isHeard.negate()).toList();
  }

  /**
   * Whether the owner's own copy can give the last version of a shard that has stopped. In a wide
   * log that takes an owner which has opened it, and so has heard of each commit since.
   */
  public boolean isReadableOnOwner() {
    return complete.contains(owner()) && !witnesses.awaitOpening();
  }

  /**
   * Whether these nodes have every committed record between them, though they could fence nobody.
   * Each commit is on some replica, and a term's opening record follows all earlier ones.
   */
  boolean isWholeOn(Predicate<NodeId> survives) {
    return canRecoverFrom(survives)
        || (!witnesses.awaitOpening()
            && complete.containsAll(group)
            && group.stream().allMatch(survives));
  }

  public Shard with(Witnesses others) {
    return new Shard(
        id, first, last, group, complete, formers, successor, active, splitting, term, others);
  }

  Shard inTerm(long next) {
    return new Shard(
        id, first, last, group, complete, formers, successor, active, splitting, next, witnesses);
  }

  private Shard half(ShardId half, long from, long to) {
    return new Shard(half, from, to, group, complete, formers, successor, active).with(witnesses);
  }
}
