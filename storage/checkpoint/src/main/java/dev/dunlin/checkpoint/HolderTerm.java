package dev.dunlin.checkpoint;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;

/**
 * A holder's part in one active shard under one roster: it tells the group what it has, and tells
 * the engine what that comes to.
 */
final class HolderTerm {
  final Peers peers;
  private final Host host;
  private final long roster;
  private final Shard shard;
  private final NodeId self;
  private Message.Status announced = new Message.Status(0, -1, -1, Inventory.EMPTY);
  private long surveyedEnd = Message.Status.UNSURVEYED;
  private boolean hasAnsweredAlone;
  private long saidStored = -1;
  private long saidHeld = -1;
  private long saidLostAfter = -1;

  HolderTerm(Host host, Roster roster, Shard shard, NodeId self) {
    this.host = host;
    this.roster = roster.number();
    this.shard = shard;
    this.self = self;
    peers = new Peers(roster, shard, self);
  }

  boolean isInGroup() {
    return shard.group().contains(self);
  }

  /**
   * Says whatever has become true, and returns whether this node has all that it should.
   *
   * @param isIntact whether this process has written or read all those deltas
   */
  boolean report(Inventory own, long safeCut, boolean isIntact) {
    boolean isOwner = shard.owner().equals(self);
    if (isOwner && peers.areAllHeard()) {
      reportAsOwner(own, safeCut);
    } else if (isOwner
        && !hasAnsweredAlone
        && shard.witnesses().isWide()
        && shard.complete().contains(self)) {
      // A wide log opens without a slow replica, and so must the epochs. A complete owner could go
      // on if the others were down, and it is the same if they are only heard later.
      hasAnsweredAlone = true;
      host.out.surveyed(roster, shard.id(), safeCut, own.end());
    }
    announce(own, safeCut);
    // A delta past the known safe cut may have been stored on an earlier group, and be safe
    // already.
    long needed =
        isOwner
            ? surveyedEnd
            : peers
                .status(shard.owner())
                .map(Message.Status::surveyedEnd)
                .orElse(Message.Status.UNSURVEYED);
    boolean isWhole =
        isIntact
            && needed != Message.Status.UNSURVEYED
            && own.reach(0) >= Math.max(needed, safeCut);
    if (isWhole && safeCut > saidHeld) {
      saidHeld = safeCut;
      host.out.holds(roster, shard.id(), safeCut);
    }
    return isWhole;
  }

  /** A successor that starts over needs to hear again which cut to load. */
  void repeatHolds() {
    saidHeld = -1;
  }

  void reportIfLost(Inventory own, long neededCut) {
    long reach = peers.joint(own).reach(0);
    if (reach < neededCut && reach != saidLostAfter) {
      saidLostAfter = reach;
      host.out.lost(
          shard.id(),
          "no node that is up has an intact delta for epoch %d, and those up to %d are needed"
              .formatted(reach + 1, neededCut));
    }
  }

  private void reportAsOwner(Inventory own, long safeCut) {
    if (surveyedEnd == Message.Status.UNSURVEYED) {
      surveyedEnd = Math.max(own.end(), peers.end());
      host.out.surveyed(roster, shard.id(), safeCut, surveyedEnd);
    }
    long stored = own.reach(safeCut);
    for (NodeId follower : shard.group().subList(1, shard.group().size())) {
      stored = Math.min(stored, peers.inventory(follower).reach(safeCut));
    }
    if (stored > saidStored) {
      saidStored = stored;
      host.out.stored(roster, shard.id(), stored);
    }
  }

  private void announce(Inventory own, long safeCut) {
    if (!announced.equals(new Message.Status(announced.sequence(), safeCut, surveyedEnd, own))) {
      announced = new Message.Status(announced.sequence() + 1, safeCut, surveyedEnd, own);
      for (NodeId member : shard.group()) {
        if (!member.equals(self)) {
          host.send(member, shard.id(), announced);
        }
      }
    }
  }
}
