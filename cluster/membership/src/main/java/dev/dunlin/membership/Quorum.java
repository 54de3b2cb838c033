package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The answers to one phase of a ballot.
 *
 * <p>Paxos is safe if any two quorums share an acceptor that remembers the one when it answers the
 * other. So the members that are absent and those that may have forgotten must together be too few
 * to have been a majority. A restarted node's answer thus counts only beside those of a majority of
 * the others. That holds for votes as for promises, since it may have forgotten either.
 */
final class Quorum {
  private final View view;
  private final int memberCount;
  private final int majority;
  private final Set<String> answered = new HashSet<>();
  private int unsure;
  private int blank;
  private int copied;

  Quorum(View view) {
    this.view = view;
    memberCount = view.voters.size();
    majority = view.majority();
  }

  /** Whether the answer is a new one. */
  boolean add(String address, Memory memory) {
    if (!view.isVoter(address) || !answered.add(address)) {
      return false;
    }
    unsure += memory == Memory.SURE ? 0 : 1;
    blank += memory == Memory.BLANK ? 1 : 0;
    copied += memory == Memory.COPIED ? 1 : 0;
    return true;
  }

  boolean has(String address) {
    return answered.contains(address);
  }

  /** Whether it is enough whatever became of the restarted nodes' disks. */
  boolean isBeyondDoubt() {
    return outweighs(unsure);
  }

  boolean hasAll() {
    return answered.size() == memberCount;
  }

  /**
   * Whether it may add members. Old members that forget a join do not know whom else to ask, so as
   * many must store it as store an input. Only in a cluster of three is a majority fewer.
   */
  boolean witnesses(Set<NodeId> givenUp) {
    return answered.size() >= Founding.GROUP_SIZE || silent().allMatch(givenUp::contains);
  }

  /**
   * It is enough if only the blank disks have forgotten, or any fewer than a majority.
   *
   * @param givenUp members that an operator is removing. What only they know is lost anyway, so the
   *     rest need not wait for them to outweigh the old disks
   */
  boolean isEnough(Set<NodeId> givenUp) {
    if (isBeyondDoubt()) {
      return true;
    }
    if (blank + copied >= Math.max(majority, Math.min(memberCount, Founding.GROUP_SIZE))) {
      // The cluster may have gone on since, without the rest. Two of three cannot have: the third
      // has stored every join and every input.
      return false;
    }
    if (hasAll()) {
      // A majority that has lost its folders may have decided anything, and the rest be outdated.
      return blank < majority;
    }
    if (!outweighs(Math.max(1, blank))) {
      return false;
    }
    // Any number of disks may be old without a shard losing all three, but not a majority.
    int forgetful = Math.min(unsure, majority - 1);
    return silent().filter(node -> !givenUp.contains(node)).count() + forgetful < majority;
  }

  /** Those that have not answered, if a majority has, so that only old disks stand in the way. */
  List<NodeId> awaited() {
    return answered.size() >= majority ? silent().toList() : List.of();
  }

  private Stream<NodeId> silent() {
    return view.voters.stream().filter(member -> !has(member.address())).map(Member::id);
  }

  private boolean outweighs(int forgetful) {
    return answered.size() >= majority && memberCount - answered.size() + forgetful < majority;
  }
}
