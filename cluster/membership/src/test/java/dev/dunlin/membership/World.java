package dev.dunlin.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Hashing;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.WireReader;
import dev.dunlin.overlay.Facts;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Seeded time and network for some hosts. It checks that a number never has two rosters. */
final class World {
  private record Event(long millis, long order, Runnable task) {}

  private record Way(String from, String to) {}

  final Random random;
  final List<Host> hosts = new ArrayList<>();
  final NavigableMap<Long, Roster> rosters = new TreeMap<>();
  BiFunction<Roster, Facts, Optional<Roster>> placement = SimplePlacement::next;

  /** Messages that this picks vanish, and nobody is told. */
  BiPredicate<Host, Message> drops = (_, _) -> false;

  /** Whether a test has gone past the bounds, so that a number may have two rosters. */
  boolean mayBranch;

  boolean reportsReplicas;
  long restMillis = Absences.REST_MILLIS;
  int delayMillisMax = 2;
  long now;
  long messageCount;

  private final long seed;
  private final PriorityQueue<Event> events =
      new PriorityQueue<>(Comparator.comparingLong(Event::millis).thenComparingLong(Event::order));
  private final Map<String, Host> byAddress = new HashMap<>();
  private final Set<Way> used = new HashSet<>();
  private final Set<Way> refusing = new HashSet<>();

  /** A cut cable breaks no connection: what was sent arrives once it is mended. */
  private final Map<Way, List<Runnable>> cut = new LinkedHashMap<>();

  private long order;

  World(long seed, int founderCount) {
    this(seed, founderCount, 1);
  }

  private World(long seed, int founderCount, int nodesOnMachine) {
    this.seed = seed;
    random = new Random(Hashing.combine(0, seed));
    List<Member> members =
        IntStream.range(0, founderCount)
            .mapToObj(i -> new Member(new NodeId(i), "n:" + i, "m" + i / nodesOnMachine, ""))
            .toList();
    Optional<Roster> founding = Optional.of(Founding.roster(members, 2, 4, false));
    members.forEach(
        member -> add(new Origin(member.address(), member.machine(), "", founding, List.of())));
  }

  /** A cluster that is up, at some point between two heartbeats. */
  static World running(long seed, int count) {
    return running(seed, count, 1);
  }

  static World running(long seed, int count, int nodesOnMachine) {
    World world = new World(seed, count, nodesOnMachine);
    world.hosts.forEach(host -> world.after(world.random.nextInt(250), host::start));
    world.run(2_000 + world.random.nextInt(1_000));
    assertThat(world.isWhole()).as(world.toString()).isTrue();
    return world;
  }

  Host add(Origin origin) {
    Host host = new Host(this, origin);
    hosts.add(host);
    byAddress.put(host.address, host);
    return host;
  }

  Host addJoiner(Host seedHost) {
    return add(
        new Origin(
            "n:" + hosts.size(),
            "m" + hosts.size(),
            "",
            Optional.empty(),
            List.of(seedHost.address)));
  }

  /** Some different hosts, at random. */
  List<Host> pick(int count) {
    List<Host> shuffled = new ArrayList<>(hosts);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, count);
  }

  Host any() {
    return pick(1).getFirst();
  }

  Roster newest() {
    return rosters.lastEntry().getValue();
  }

  NodeId id(Host host) {
    return newest().memberAt(host.address).orElseThrow().id();
  }

  boolean isUp(Host host) {
    return newest().memberAt(host.address).filter(Member::isUp).isPresent();
  }

  /** Whether every host that has not been removed is named in the newest roster, and knows it. */
  boolean isWhole() {
    return hosts.stream()
        .allMatch(host ->
            host.isRemoved || (host.isSeated() && host.roster().number() == newest().number()));
  }

  void after(long millis, Runnable task) {
    events.add(new Event(now + millis, order++, task));
  }

  void run(long millis) {
    long end = now + millis;
    while (!events.isEmpty() && events.element().millis() <= end) {
      Event event = events.remove();
      now = event.millis();
      event.task().run();
    }
    now = end;
  }

  /** Fails unless the condition comes true in time, and says how long that took. */
  long await(long millisMax, BooleanSupplier condition) {
    long start = now;
    while (!condition.getAsBoolean()) {
      if (now - start >= millisMax) {
        throw new AssertionError("not within " + millisMax + " ms from " + start + ": " + this);
      }
      run(5);
    }
    return now - start;
  }

  void assertStill(long millis) {
    long number = newest().number();
    run(millis);
    assertThat(newest().number()).as(this::toString).isEqualTo(number);
  }

  void cut(Host from, Host to) {
    cut.putIfAbsent(new Way(from.address, to.address), new ArrayList<>());
  }

  void refuse(Host from, Host to) {
    refusing.add(new Way(from.address, to.address));
  }

  void isolate(List<Host> side) {
    for (Host inside : side) {
      hosts.stream()
          .filter(host -> !side.contains(host))
          .forEach(outside -> {
            cut(inside, outside);
            cut(outside, inside);
          });
    }
  }

  void heal() {
    refusing.clear();
    for (List<Runnable> held : cut.values()) {
      after(random.nextInt(200), () -> held.forEach(Runnable::run));
    }
    cut.clear();
  }

  /** Mends the cables, and gives the caller what was waiting in them. */
  List<Runnable> mendAndHoldBack() {
    List<Runnable> held = cut.values().stream().flatMap(List::stream).toList();
    cut.clear();
    return held;
  }

  void adopted(Roster roster) {
    Roster first = rosters.computeIfAbsent(roster.number(), _ -> roster);
    if (!first.equals(roster) && !mayBranch) {
      throw new AssertionError("two rosters have the number " + roster.number() + ": " + this);
    }
  }

  void hangUp(Host dead) {
    for (Host peer : hosts) {
      if (used.remove(new Way(peer.address, dead.address))) {
        peer.after(1, () -> peer.membership().linkBroken(dead.address));
      }
    }
  }

  void send(Host from, String address, byte[] bytes) {
    messageCount++;
    Way way = new Way(from.address, address);
    Host to = requireNonNull(byAddress.get(address));
    used.add(way);
    if (drops.test(to, Letter.read(new WireReader(bytes)).message())) {
      return;
    }
    Runnable arrive =
        () -> {
          if (to.isRunning() && !refusing.contains(way)) {
            to.after(0, () -> to.membership().receive(from.address, new WireReader(bytes)));
          } else {
            from.after(1, () -> from.membership().linkBroken(address));
          }
        };
    List<Runnable> held = cut.get(way);
    if (held != null) {
      held.add(arrive);
      return;
    }
    for (int copies = random.nextInt(50) == 0 ? 2 : 1; copies > 0; copies--) {
      after(random.nextInt(1, delayMillisMax + 1), arrive);
    }
  }

  @Override
  public String toString() {
    StringJoiner text =
        new StringJoiner(
            "\n", "seed " + seed + ", " + hosts.size() + " hosts, at " + now + "\n", "");
    for (Host host : hosts.subList(0, Math.min(9, hosts.size()))) {
      text.add(
          host.address + " " + host.log.subList(Math.max(0, host.log.size() - 3), host.log.size()));
    }
    return text.toString();
  }
}
