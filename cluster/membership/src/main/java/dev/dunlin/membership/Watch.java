package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Terms;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Pings this node's subjects and partners, and says what is wrong with them. An evicted node goes
 * on pinging those that it had, to find out whether it is fit to return.
 */
final class Watch {
  /** A longer gap between two ticks was this node's own pause, and does not count. */
  private static final long TICK_MILLIS_MAX = 100;

  /** With no more, pings cost little. */
  private static final int FEW_MEMBERS = 16;

  /** So a link that stops the epochs is pinged as soon, on average, as if none had closed. */
  private static final long FLOW_MILLIS = Link.PARTNER_MILLIS / 2;

  private final Self self;
  private final Map<String, Link> links = new TreeMap<>();
  private final Set<NodeId> acquaintances = new TreeSet<>();

  /** The peers to or from which a message may be lost, each with the roster of its last loss. */
  private final Map<NodeId, Long> lossy = new TreeMap<>();

  private final Stalls stalls = new Stalls();
  private final Grace grace;
  private boolean hadLastingStalls;
  private long awake;
  private long tickedMillis;
  private long epochClosedMillis = Self.LONG_AGO;
  private boolean isSeated;

  Watch(Self self, Grace grace) {
    this.self = self;
    tickedMillis = self.now();
    this.grace = grace;
  }

  void adopt(View view) {
    hadLastingStalls = stalls.areTooMany(self.now());
    stalls.adopt(view);
    lossy
        .entrySet()
        .removeIf(loss ->
            view.seat
                .map(me ->
                    Terms.areRenewed(
                        view.roster, new Terms.Loss(me.id(), loss.getKey()), loss.getValue()))
                .orElse(true));
    if (isSeated != view.seat.isPresent()) {
      links.clear();
    }
    isSeated = view.seat.isPresent();
    // What is known of a process outlives the roster, or a run of changes would hide a failure.
    links.values().removeIf(link -> !view.names(link.peer.address(), link.peer.process()));
    links.values().forEach(link -> link.everyMillis = Self.NEVER);
    if (view.seat.isEmpty()) {
      acquaintances.forEach(node -> pingEvery(view, node, Link.PARTNER_MILLIS));
      return;
    }
    Member me = view.seat.get();
    acquaintances.clear();
    for (NodeId partner : Neighbours.partners(view.roster, me.id())) {
      acquaintances.add(partner);
      if (Neighbours.isPinger(me.id(), partner)) {
        pingEvery(view, partner, Link.PARTNER_MILLIS);
      }
    }
    for (NodeId subject : Neighbours.subjects(view, me)) {
      acquaintances.add(subject);
      pingEvery(view, subject, Link.OBSERVER_MILLIS);
    }
  }

  void tick(View view) {
    long now = self.now();
    awake += Math.clamp(now - tickedMillis, 0, TICK_MILLIS_MAX);
    tickedMillis = now;
    links
        .values()
        .removeIf(link -> link.everyMillis == Self.NEVER && link.trouble(awake).isEmpty());
    boolean isDataFlowing = view.up.size() > FEW_MEMBERS && now - epochClosedMillis < FLOW_MILLIS;
    for (Link link : links.values()) {
      if (link.ping(awake, isDataFlowing)) {
        view.sendDirectly(
            link.peer.address(), new Message.Ping(now, link.pads(awake, isDataFlowing)));
      }
    }
  }

  void epochClosed() {
    epochClosedMillis = self.now();
  }

  void answered(String address, Message.Pong pong) {
    Link link = links.get(address);
    if (link != null && link.peer.process() == pong.process()) {
      link.answered(pong.pingSentMillis());
      if (pong.isPadded()) {
        link.answeredPadded(awake);
      }
    }
  }

  /** Starts probing the peer. */
  void broke(View view, String address, boolean lostMessages) {
    Optional<Member> peer = view.memberAt(address).filter(Member::isUp);
    if (isSeated && peer.isPresent() && !address.equals(self.address())) {
      if (lostMessages) {
        lossy.put(peer.get().id(), view.roster.number());
      }
      links.computeIfAbsent(address, _ -> new Link(peer.get(), grace)).broke(awake, self.now());
    }
  }

  void stalled(View view, String address) {
    view.memberAt(address)
        .filter(peer -> isSeated && peer.isUp())
        .ifPresent(peer -> stalls.note(peer.id(), self.now()));
  }

  /** Whether links kept stalling under the roster before this one. */
  boolean hadLastingStalls() {
    return hadLastingStalls;
  }

  void lostAll(View view) {
    view.seat.ifPresent(me -> lossy.put(me.id(), view.roster.number()));
  }

  /**
   * The peers with which it needs new terms. It waits for the probes: if a peer has died, one
   * roster should deal with both.
   */
  List<NodeId> lost() {
    Set<NodeId> probed = new TreeSet<>();
    links.values().stream()
        .filter(link -> link.isProbing(awake))
        .forEach(link -> probed.add(link.peer.id()));
    return lossy.keySet().stream().filter(peer -> !probed.contains(peer)).toList();
  }

  List<ChangeRequest.Complaint> complaints() {
    List<ChangeRequest.Complaint> complaints = new ArrayList<>();
    if (isSeated) {
      List<NodeId> stalling = stalls.lasting(self.now());
      stalling.forEach(
          peer -> complaints.add(new ChangeRequest.Complaint(peer, ChangeRequest.Trouble.LASTING)));
      for (Link link : links.values()) {
        link.trouble(awake)
            .filter(_ -> !stalling.contains(link.peer.id()))
            .ifPresent(
                trouble -> complaints.add(new ChangeRequest.Complaint(link.peer.id(), trouble)));
      }
    }
    return complaints;
  }

  boolean hasFailed(String address) {
    Link link = links.get(address);
    return link != null
        && link.trouble(awake).filter(trouble -> trouble != ChangeRequest.Trouble.LATE).isPresent();
  }

  boolean reachesAll() {
    return links.values().stream().allMatch(link -> link.isSound(awake));
  }

  /** False too if it does not ping one of them. */
  boolean reachesAll(List<Member> members) {
    return reachesAll() && members.stream().allMatch(member -> links.containsKey(member.address()));
  }

  boolean hasLateLink() {
    return links.values().stream().anyMatch(link -> link.trouble(awake).isPresent());
  }

  private void pingEvery(View view, NodeId node, long millis) {
    view.member(node)
        .filter(Member::isUp)
        .ifPresent(peer ->
            links.computeIfAbsent(peer.address(), _ -> new Link(peer, grace)).everyMillis = millis);
  }
}
