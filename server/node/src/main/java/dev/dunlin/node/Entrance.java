package dev.dunlin.node;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Levels;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Finds the cluster of a node with a new folder. If any address of {@code --join} has a cluster,
 * that is the one: so a late founder, a founder that has lost its folder, and a new node all come
 * in alike.
 *
 * <p>Otherwise the founder with the lowest address makes the first roster, once every founder has
 * said that it has none, and one of them has a {@link FoundingOrder}. It names the cluster at
 * random, so that an earlier cluster at the same addresses can never be taken for this one.
 */
final class Entrance {
  private static final System.Logger LOG = System.getLogger(Entrance.class.getName());

  /** With a longer list, only its first node asks everyone, and the rest ask less often. */
  private static final int ALL_ASK_ALL_MAX = 32;

  private static final int ASKED_AT_ONCE_MAX = 16;
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final int PAUSES_MAX = 20;
  private static final Duration NOTICE_EVERY = Duration.ofSeconds(10);

  private final NodeOptions options;
  private final List<Address> listed;
  private final RandomGenerator random = new SecureRandom();
  private List<Address> seeds;

  Entrance(NodeOptions options) {
    this.options = options;
    listed = options.join().stream().distinct().sorted().toList();
    seeds = new ArrayList<>(options.join());
    if (listed.size() > ALL_ASK_ALL_MAX) {
      // Or the whole cluster would call the same few.
      Collections.shuffle(seeds, random);
    }
  }

  /** What this node answers until it has an identity. */
  Answer.Founder introduction() {
    return new Answer.Founder(
        listed.stream().map(Address::toString).toList(),
        options.layout(),
        machine(),
        options.zone().orElse(""),
        FoundingOrder.isGiven(options.directory()),
        Release.LEVELS.newest());
  }

  private String machine() {
    return options.machine().orElse(options.advertise().host());
  }

  /** Whom to ask about the cluster, the likeliest first. */
  List<Address> seeds() {
    return seeds;
  }

  /** Waits for as long as it takes. */
  Identity enter(Optional<Tls> tls, LinkListener linkListener) throws InterruptedException {
    EventLoop loop = linkListener.loop();
    Greeting.Question question = new Greeting.Question(options.advertise().toString());
    Map<Address, Answer.Founder> heard = new HashMap<>();
    Map<Address, String> missing = new TreeMap<>();
    boolean isFounder = listed.isEmpty() || listed.contains(options.advertise());
    long lastNotice = System.nanoTime();
    while (true) {
      missing.clear();
      Answer.Founder own = introduction();
      linkListener.introduceAs(() -> own);
      heard.put(options.advertise(), own);
      List<Address> due = toAsk().stream().filter(address -> !heard.containsKey(address)).toList();
      List<FutureTask<Answer>> answers =
          due.stream()
              .map(address -> new FutureTask<>(() -> Inquiry.ask(address, question, tls, loop)))
              .toList();
      answers.stream().limit(ASKED_AT_ONCE_MAX - 1).forEach(Thread::startVirtualThread);
      for (int index = 0; index < due.size(); index++) {
        answers.stream()
            .skip(index + ASKED_AT_ONCE_MAX - 1L)
            .limit(1)
            .forEach(Thread::startVirtualThread);
        Address address = due.get(index);
        try {
          switch (await(answers.get(index))) {
            case Answer.Founded founded -> {
              seeds = Stream.concat(Stream.of(address), seeds.stream()).toList();
              return identityIn(founded.roster());
            }
            case Answer.Founder founder -> heard.put(address, founder);
            case Answer.Refused refused ->
                throw new NodeException(address + " refused: " + refused.reason());
            case Answer.Welcome _, Answer.Received _ ->
                throw new MalformedException("an answer to another question");
          }
        } catch (IOException | MalformedException e) {
          missing.put(address, Objects.requireNonNullElse(e.getMessage(), "no answer"));
        }
      }
      Optional<Address> caller = linkListener.memberCalling().filter(_ -> isFounder);
      Optional<Roster> claimant =
          caller.isPresent() ? rosterOf(caller.get(), tls, linkListener) : Optional.empty();
      if (claimant.filter(this::hasMostFounders).isPresent()) {
        seeds = Stream.concat(caller.stream(), seeds.stream()).toList();
        return identityIn(claimant.get());
      }
      if (isFounder) {
        // One that is not in its own list only waits to join, as this node may.
        heard
            .entrySet()
            .removeIf(other -> !other.getValue().founders().contains(other.getKey().toString()));
        checkAgreement(own, heard, missing.isEmpty());
        if (heard.size() == listed.size() && listed.getFirst().equals(options.advertise())) {
          if (heard.values().stream().anyMatch(Answer.Founder::isOrdered)) {
            return identityIn(found(heard));
          }
          // Any of them may get the order.
          heard.clear();
        }
      }
      if (System.nanoTime() - lastNotice > NOTICE_EVERY.toNanos()) {
        lastNotice = System.nanoTime();
        LOG.log(Level.INFO, whyWaiting(isFounder, missing));
      }
      // Asking everyone again each time would swamp a founding.
      heard.remove(informant());
      heard.remove(anyListed());
      Thread.sleep(
          PAUSE.multipliedBy(Math.min(PAUSES_MAX, Math.ceilDiv(listed.size(), ALL_ASK_ALL_MAX))));
    }
  }

  private static String whyWaiting(boolean isFounder, Map<Address, String> missing) {
    return "waiting for one node of --join to have a cluster."
        + (isFounder
            ? " If this node had one, name a live member of it in --join. A new one is founded once all run, and `dunlin found --dir D` has been run for one."
            : "")
        + (missing.isEmpty() ? "" : " No answer from: " + missing);
  }

  /** The roster of a node that has called, if it answers and has a member at this address. */
  private Optional<Roster> rosterOf(Address caller, Optional<Tls> tls, LinkListener linkListener)
      throws InterruptedException {
    String address = options.advertise().toString();
    try {
      if (Inquiry.ask(caller, new Greeting.Question(address), tls, linkListener.loop())
              instanceof Answer.Founded(Roster roster)
          && roster.memberAt(address).isPresent()) {
        return Optional.of(roster);
      }
      linkListener.forgetCall();
    } catch (IOException e) {
      LOG.log(Level.DEBUG, "no answer from a member that has called", e);
    }
    return Optional.empty();
  }

  /** Otherwise these may be the founders of another cluster, at an address that is still in use. */
  private boolean hasMostFounders(Roster roster) {
    return 2
            * listed.stream()
                .filter(founder -> roster.memberAt(founder.toString()).isPresent())
                .count()
        > listed.size();
  }

  private List<Address> toAsk() {
    return listed.size() <= ALL_ASK_ALL_MAX || listed.getFirst().equals(options.advertise())
        ? listed
        : Stream.of(informant(), anyListed()).distinct().toList();
  }

  private Address informant() {
    return listed.get(informantOf(listed.indexOf(options.advertise())));
  }

  /**
   * The news of a founding spreads from the first of the list, down a tree. Its inner nodes are
   * called all the time, so they are far apart in the list, whose neighbors often share a machine.
   */
  static int informantOf(int place) {
    for (int stride = ALL_ASK_ALL_MAX; stride < place; stride *= ALL_ASK_ALL_MAX) {
      if (place % stride != 0) {
        return place - place % stride;
      }
    }
    return 0;
  }

  private Address anyListed() {
    return listed.get(random.nextInt(listed.size()));
  }

  private static Answer await(Future<Answer> answer) throws IOException, InterruptedException {
    try {
      return answer.get();
    } catch (ExecutionException e) {
      throw new IOException(requireNonNull(e.getCause()).getMessage(), e);
    }
  }

  /** Refuses options that contradict what the folder or the cluster began with. */
  void checkOptions(Identity identity) {
    checkSame("--advertise", Optional.of(options.advertise().toString()), identity.address());
    checkSame("--machine", options.machine(), identity.machine());
    checkSame("--zone", options.zone(), identity.zone());
    checkSame("--grid-width", options.gridWidth(), identity.first().gridWidth());
    checkSame("--standby", options.standby(), identity.first().standby());
  }

  private <T> void checkSame(String option, Optional<T> given, T founded) {
    if (given.isPresent() && !given.get().equals(founded)) {
      throw new NodeException(
          "the node in %s was founded with %s '%s', which cannot change to '%s'"
              .formatted(options.directory(), option, founded, given.get()));
    }
  }

  private void checkAgreement(
      Answer.Founder own, Map<Address, Answer.Founder> heard, boolean allAnswered) {
    if (allAnswered && listed.size() < Founding.GROUP_SIZE) {
      throw new NodeException(
          "a new folder needs --join: any live member of a cluster, or all the nodes that found one, which are at least 3, with this node's %s among them"
              .formatted(options.advertise()));
    }
    heard.forEach((address, other) -> {
      if (!other.founders().equals(own.founders())) {
        throw new NodeException(
            "%s has --join %s: give every founder the same list"
                .formatted(address, String.join(",", other.founders())));
      }
      if (!other.layout().equals(own.layout())) {
        throw new NodeException(
            "%s has %s, and this node has %s: give every founder the same"
                .formatted(address, other.layout(), own.layout()));
      }
    });
  }

  private Roster found(Map<Address, Answer.Founder> heard) {
    List<Member> members = new ArrayList<>();
    for (Address address : listed) {
      Answer.Founder founder = requireNonNull(heard.get(address));
      NodeId id = new NodeId(members.size());
      members.add(new Member(id, address.toString(), founder.machine(), founder.zone()));
    }
    Layout layout = options.layout();
    Roster roster =
        Founding.roster(
            members,
            layout.shardsPerNode(),
            layout.nodesPerShard(),
            layout.gridWidth(),
            layout.standby());
    int floor = heard.values().stream().mapToInt(Answer.Founder::newestLevel).min().orElseThrow();
    return roster.foundedAs(random.nextLong() | 1, roster.large()).with(Levels.at(floor));
  }

  /** A member that has lost its folder keeps its machine and zone, unless it is given others. */
  private Identity identityIn(Roster roster) {
    if (!Release.LEVELS.contains(roster.levels().floor())) {
      throw Release.cannotRunAt(roster.levels().floor());
    }
    String address = options.advertise().toString();
    Optional<Member> member = roster.memberAt(address);
    return new Identity(
        address,
        options.machine().or(() -> member.map(Member::machine)).orElse(machine()),
        options.zone().or(() -> member.map(Member::zone)).orElse(""),
        roster);
  }
}
