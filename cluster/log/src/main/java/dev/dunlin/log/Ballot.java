package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.stream.Stream;

/**
 * One node's turn to lead a shard's log: a term, which a roster begins, and a round in it. Round 0
 * is the owner's. Any replica may begin a later round at any moment, with no roster.
 *
 * <p>The replicas take the rounds in turn, and a term names each one's process. So a ballot has one
 * leader, which leads it once, and a {@link Mark} names one record.
 */
record Ballot(long term, int round) implements Comparable<Ballot> {
  static final Ballot NONE = new Ballot(0, 0);

  private static final int TERM_BITS = 40;

  /** With this round a term has no more takeovers. */
  static final int ROUND_MAX = (1 << (Long.SIZE - 1 - TERM_BITS)) - 1;

  static Ballot ofStamp(long stamp) {
    return new Ballot(stamp & ((1L << TERM_BITS) - 1), (int) (stamp >>> TERM_BITS));
  }

  /** Orders the ballots of two stamps. */
  static int compareStamps(long one, long other) {
    return ofStamp(one).compareTo(ofStamp(other));
  }

  /** As its records bear it. That of round 0 is just the term, as in every older format. */
  long stamp() {
    return (long) round << TERM_BITS | term;
  }

  NodeId leaderIn(Shard shard) {
    int turn = round % shard.group().size();
    return turn == 0 ? shard.owner() : leaders(shard).get(turn);
  }

  /** The first later ballot that this replica leads. */
  Ballot nextOf(NodeId replica, Shard shard) {
    List<NodeId> leaders = leaders(shard);
    return new Ballot(
        term, round + 1 + Math.floorMod(leaders.indexOf(replica) - round - 1, leaders.size()));
  }

  @Override
  public int compareTo(Ballot other) {
    return term != other.term
        ? Long.compare(term, other.term)
        : Integer.compare(round, other.round);
  }

  /** The followers are sorted, since a roster may swap them within a term. */
  private static List<NodeId> leaders(Shard shard) {
    return Stream.concat(Stream.of(shard.owner()), shard.group().stream().skip(1).sorted())
        .toList();
  }
}
