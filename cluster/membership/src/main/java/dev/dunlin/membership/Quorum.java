package dev.dunlin.membership;

import java.util.HashSet;
import java.util.Set;

/**
 * The answers to one phase of a ballot.
 *
 * <p>Paxos is safe if any two quorums share an acceptor that remembers the one when it answers the
 * other. So the members that are absent and those that may have forgotten must together be too few
 * to have been a majority. A restarted node's answer thus counts only beside those of a majority of
 * the others. That holds for votes as for promises, since it may have forgotten either.
 */
final class Quorum {
  private final int memberCount;
  private final int majority;
  private final Set<String> answered = new HashSet<>();
  private int unsure;
  private int blank;

  Quorum(View view) {
    memberCount = view.roster.members().size();
    majority = view.majority();
  }

  /** Whether the answer is a new one. */
  boolean add(String address, Memory memory) {
    if (!answered.add(address)) {
      return false;
    }
    unsure += memory == Memory.SURE ? 0 : 1;
    blank += memory == Memory.BLANK ? 1 : 0;
    return true;
  }

  boolean has(String address) {
    return answered.contains(address);
  }

  /** It is enough whatever became of the restarted nodes' disks, or there is nobody else to ask. */
  boolean isBeyondDoubt() {
    return outweighs(unsure) || answered.size() == memberCount;
  }

  /** It is enough if only the blank disks have forgotten, or any one disk. */
  boolean isEnough() {
    return isBeyondDoubt() || outweighs(Math.max(1, blank));
  }

  private boolean outweighs(int forgetful) {
    return answered.size() >= majority && memberCount - answered.size() + forgetful < majority;
  }
}
