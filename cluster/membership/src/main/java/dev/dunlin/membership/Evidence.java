package dev.dunlin.membership;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.LevelRange;
import dev.dunlin.overlay.Levels;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Terms;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the change requests at a desk come to, at one moment. */
final class Evidence {
  /** When more than one member in this many is unhealthy, the cause is load and not the nodes. */
  private static final int FEW = 4;

  /** Nodes trail in an overload too, and each one that goes adds to the load of the others. */
  private static final int MACHINES_FOR_EACH_TRAILING = 32;

  private static final int ACCUSERS_SHOWN = 5;

  final Verdict verdict;

  private final View view;

  private final Map<NodeId, ChangeRequest> seated = new TreeMap<>();
  private final List<Facts.Started> started = new ArrayList<>();
  private final Set<NodeId> restarted = new TreeSet<>();
  private final Set<NodeId> returned = new TreeSet<>();
  private final Set<NodeId> unhealthy = new TreeSet<>();
  private final Set<NodeId> drain = new TreeSet<>();
  private final Set<NodeId> stop = new TreeSet<>();
  private final Map<NodeId, Boolean> remove = new TreeMap<>();
  private final Map<NodeId, Boolean> slow = new TreeMap<>();
  private final Map<NodeId, Boolean> spent = new TreeMap<>();
  private final List<Terms.Loss> losses = new ArrayList<>();
  private final Map<String, LevelRange> releases = new TreeMap<>();
  private boolean renew;
  private boolean isRaiseAsked;

  /**
   * Only change requests made under this roster come here. A process that knows the roster and is
   * not the one named in it must be the later one, so a late message displaces nobody.
   */
  Evidence(View view, Map<String, ChangeRequest> changeRequests) {
    this.view = view;

    changeRequests.forEach(this::add);
    verdict = Verdict.of(view, seated, restarted);
  }

  private void add(String address, ChangeRequest changeRequest) {
    Optional<Member> member = view.memberAt(address);
    int floor = view.roster.levels().floor();
    if (view.names(address, changeRequest.process())) {
      seated.put(member.orElseThrow().id(), changeRequest);
      changeRequest.lost().forEach(peer -> losses.add(new Terms.Loss(member.get().id(), peer)));
      if (changeRequest.changesSlow()) {
        slow.put(member.get().id(), !member.get().slow());
      }
      if (member.get().spent() != (changeRequest.fitness() == Fitness.SPENT)) {
        spent.put(member.get().id(), !member.get().spent());
      }
      if (changeRequest.stopping()) {
        stop.add(member.get().id());
      }
      isRaiseAsked |= changeRequest.raiseTo() == floor + 1;
    } else if (changeRequest.seat().filter(seat -> seat.release().contains(floor)).isPresent()) {
      ChangeRequest.Seat seat = changeRequest.seat().get();
      releases.put(address, seat.release());
      started.add(new Facts.Started(address, seat.machine(), seat.zone(), changeRequest.process()));
      member
          .filter(_ -> view.isVoter(address))
          .ifPresent(known -> (known.isUp() ? restarted : returned).add(known.id()));
    }
    if (member.isPresent()) {
      renew |= changeRequest.renew();
      if (changeRequest.fitness() != Fitness.WELL) {
        unhealthy.add(member.get().id());
      }
      changeRequest.drain().stream()
          .filter(node -> view.member(node).isPresent())
          .forEach(drain::add);
      changeRequest.remove().stream()
          .filter(removal -> view.member(removal.node()).isPresent())
          .forEach(removal -> remove.merge(removal.node(), removal.force(), Boolean::logicalOr));
    }
  }

  /** Whether a node has failed, or the cluster stands still for want of one that is here now. */
  boolean isUrgent() {
    return !verdict.down().isEmpty()
        || !restarted.isEmpty()
        || (!started.isEmpty() && !view.isActive);
  }

  /** Whether a slow owner's successor is ready. Until it has the shard, no checkpoint may end. */
  boolean relievesSlowOwner() {
    return view.roster.hasGuests()
        && view.roster.shards().stream()
            .anyMatch(shard ->
                shard
                        .successor()
                        .map(seated::get)
                        .filter(request -> request.warm().contains(shard.id()))
                        .isPresent()
                    && view.roster.isSlow(shard.owner()));
  }

  /** How many voters that are down ask to be named. */
  int returnedCount() {
    return returned.size();
  }

  /**
   * Whether the next roster raises the floor. All members are ahead by this roster, and no process
   * of the earlier release asks to be named, so neither roster lets such a process act.
   */
  boolean raisesFloor() {
    Levels levels = view.roster.levels();
    return isRaiseAsked
        && levels.behind(view.roster.members()).isEmpty()
        && releases.values().stream().allMatch(release -> release.contains(levels.floor() + 1));
  }

  /** The levels of a next roster with these members. */
  Levels levelsAmong(List<Member> members) {
    Levels levels = view.roster.levels();
    return raisesFloor() ? Levels.at(levels.floor() + 1) : levels.among(members, releases);
  }

  List<Terms.Loss> losses() {
    return losses;
  }

  boolean needsRenewal() {
    return renew;
  }

  /** The members to evict for their own word that they are stuck. */
  List<NodeId> ailing() {

    // Those that are out already count, or all could go one by one.
    boolean areFew = unhealthy.size() <= Math.max(1, view.roster.members().size() / FEW);
    boolean areOnFewMachines =
        unhealthy.stream().map(view::machineOf).distinct().count()
            <= Math.max(1, view.machineCount() / MACHINES_FOR_EACH_TRAILING);
    boolean areMostWell = 2 * unhealthy.size() < view.roster.members().size();
    List<NodeId> ailing =
        unhealthy.stream()
            .filter(seated::containsKey)
            .filter(node ->
                switch (requireNonNull(seated.get(node)).fitness()) {
                  case WELL, AILING -> areFew;
                  case CRAWLING -> areMostWell;
                  case TRAILING -> areOnFewMachines;
                  case STUCK, FULL, SPENT -> true;
                })
            .toList();
    boolean leavesAGroup =
        view.up.size() - verdict.down().size() - ailing.size() >= Founding.GROUP_SIZE;
    return leavesAGroup ? ailing : List.of();
  }

  /** Why a member that is up would be marked down, in words for the log. */
  String against(Member member) {
    NodeId node = member.id();
    if (verdict.down().contains(node)) {
      List<String> accusers =
          seated.entrySet().stream()
              .filter(entry -> entry.getValue().accuses(node))
              .map(entry -> view.member(entry.getKey()).orElseThrow().address())
              .limit(ACCUSERS_SHOWN)
              .toList();
      return accusers.isEmpty()
          ? "it has lasting trouble with its links to others"
          : "it did not answer the pings of, or kept losing its link to, "
              + String.join(", ", accusers);
    }
    if (unhealthy.contains(node)) {
      return "it reports that its disk or a worker is stuck, that its disk is full, or that it is far behind";
    }
    if (stop.contains(node) || view.member(node).orElseThrow().stopping()) {
      return "it was told to stop";
    }
    return "it was absent from the vote, or another node began the vote";
  }

  /** Evicts those of the verdict and then the others given, as long as a majority stays up. */
  Facts facts(List<NodeId> alsoDown) {
    int spare = view.up.size() + returned.size() - view.majority();
    Set<NodeId> down =
        Stream.concat(verdict.down().stream(), alsoDown.stream())
            .distinct()
            .filter(node -> !restarted.contains(node))
            .limit(Math.max(0, spare))
            .collect(Collectors.toCollection(TreeSet::new));
    Set<Facts.Replica> complete = new LinkedHashSet<>();
    Set<Facts.Replica> warm = new LinkedHashSet<>();
    seated.forEach((node, changeRequest) -> {
      if (!down.contains(node)) {
        changeRequest.complete().forEach(shard -> complete.add(new Facts.Replica(shard, node)));
        changeRequest.warm().forEach(shard -> warm.add(new Facts.Replica(shard, node)));
      }
    });
    OptionalLong commonEpoch =
        seated.values().stream()
            .flatMapToLong(changeRequest -> changeRequest.commonEpoch().stream())
            .min();
    return new Facts(
        started,
        down,
        drain,
        stop,
        remove,
        slow,
        spent,
        complete,
        warm,
        commonEpoch,
        renew || raisesFloor());
  }
}
