package dev.dunlin.membership;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Places;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Takes change requests and votes to their members, under one roster. In a large cluster they go
 * along the grid, whose links are open already, so no candidate needs a connection to every member.
 *
 * <p>The grid may be what is broken. So each hop sets a digit of its own choice, a repeat is likely
 * to take another way, and a proposer calls those who stay silent directly. Whoever was called
 * directly answers directly.
 */
final class VoteRouter {
  private static final int DIRECT_MEMBERS_MAX = 32;

  private final View view;
  private final Predicate<String> hasFailed;
  private final Places grid;
  private final Map<NodeId, Integer> places = new HashMap<>();
  private final Set<String> callers = new HashSet<>();

  /** This node, if it uses the grid. */
  private final Optional<Member> self;

  VoteRouter(View view, Predicate<String> hasFailed) {
    this.view = view;
    this.hasFailed = hasFailed;
    grid = view.roster.places();
    self =
        view.memberAt(view.self.address())
            .filter(_ -> view.roster.members().size() > DIRECT_MEMBERS_MAX);
    for (int place = 0; self.isPresent() && place < grid.nodes().size(); place++) {
      places.put(grid.nodes().get(place), place);
    }
  }

  boolean usesGrid() {
    return self.isPresent();
  }

  void calledBy(String address) {
    if (usesGrid() && view.memberAt(address).isPresent()) {
      callers.add(address);
    }
  }

  void send(Iterable<String> addresses, Message.OfRoster message) {
    List<NodeId> distant = new ArrayList<>();
    for (String address : addresses) {
      Optional<Member> member = view.memberAt(address);
      if (!usesGrid() || member.isEmpty() || member.equals(self) || callers.contains(address)) {
        view.sendDirectly(address, message);
      } else {
        distant.add(member.get().id());
      }
    }
    if (!distant.isEmpty()) {
      passOn(new Message.Relay(self.orElseThrow().id(), distant, message));
    }
  }

  /** Sends it on towards the others, and says whether it is for this node too. */
  boolean passOn(Message.Relay relay) {
    if (self.isEmpty()) {
      return false;
    }
    NodeId here = self.get().id();
    int firstHop = view.self.random().nextInt(grid.radices().size());
    Map<Member, List<NodeId>> byNext = new LinkedHashMap<>();
    for (NodeId to : relay.to()) {
      view.member(to)
          .filter(_ -> !to.equals(here))
          .ifPresent(end ->
              byNext.computeIfAbsent(next(here, end, firstHop), _ -> new ArrayList<>()).add(to));
    }
    byNext.forEach((next, to) ->
        view.sendDirectly(next.address(), new Message.Relay(relay.origin(), to, relay.message())));
    return relay.to().contains(here);
  }

  /** A neighbour that is one digit nearer to the end and seems well, or else the end itself. */
  private Member next(NodeId here, Member end, int firstHop) {
    int from = places.getOrDefault(here, 0);
    int to = places.getOrDefault(end.id(), from);
    for (int step = 0; step < grid.radices().size(); step++) {
      int place = grid.withDigitOf(from, (firstHop + step) % grid.radices().size(), to);
      Optional<Member> relay = view.member(grid.nodes().get(place)).filter(this::mayRelay);
      if (place != from && relay.isPresent()) {
        return relay.get();
      }
    }
    return end;
  }

  /** A first roster has nobody up. */
  private boolean mayRelay(Member member) {
    return (member.isUp() || view.up.isEmpty()) && !hasFailed.test(member.address());
  }
}
