package dev.dunlin.tree;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Lists;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.Offload;
import dev.dunlin.core.Section;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Grid;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Runners;
import dev.dunlin.overlay.Shard;
import dev.dunlin.overlay.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The trees of a whole cluster, on a network that shuffles and repeats messages. */
final class Forest {
  @SuppressWarnings("ArrayRecordComponent") // Messages are never compared.
  record Message(NodeId from, NodeId to, byte[] bytes) {}

  record Key(NodeId node, int route, long epoch) {}

  static final Racing RACING = new Racing(5, 40, 1 << 20, 1 << 20);

  static final int CALLED_ROUTE = 77;
  static final int UNEVEN_ROUTE = 78;

  private record Timer(long atMillis, Runnable task) {}

  final Roster roster;
  final Ring ring;
  private final Grid grid;
  private final Runners runners;
  final Map<NodeId, Trees> trees = new LinkedHashMap<>();
  final Map<Key, Trees.Delivery> delivered = new LinkedHashMap<>();
  final List<NodeId> stranded = new ArrayList<>();
  private final List<Timer> timers = new ArrayList<>();
  private long nowMillis;
  Predicate<Message> isLost = _ -> false;
  Predicate<NodeId> isPackerStalled = _ -> false;
  final List<Runnable> stalledWork = new ArrayList<>();
  final Set<Key> heard = new HashSet<>();
  final List<NodeId> unreadableFrom = new ArrayList<>();
  final List<Message> sent = new ArrayList<>();
  final List<Message> inFlight = new ArrayList<>();

  Forest(int nodes, int shardsPerNode, int width, long rosterNumber) {
    this(nodes, 0, shardsPerNode, width, rosterNumber);
  }

  Forest(int nodes, int idle, int shardsPerNode, int width, long rosterNumber) {
    this(rosterOf(nodes, idle, shardsPerNode, width, rosterNumber));
  }

  /** Each owner and each spare has trees. */
  Forest(Roster roster) {
    this.roster = roster;
    ring = new Ring(roster);
    grid = new Grid(roster);
    runners = Runners.of(roster);
    for (Member member : roster.members()) {
      NodeId self = member.id();
      NodeId owner = runners.shardOf(self).map(Shard::owner).orElse(self);
      if (grid.contains(owner)) {
        trees.put(self, new Trees(self, ring, grid, RACING, offload(self), outbox(self, owner)));
      }
    }
  }

  /** {@code idle} more members, at random places, own no shard. */
  private static Roster rosterOf(
      int nodes, int idle, int shardsPerNode, int width, long rosterNumber) {
    List<Member> members =
        IntStream.range(0, nodes + idle)
            .mapToObj(i -> new Member(new NodeId(2 * i + 5), "n:" + i, "m" + i, ""))
            .toList();
    List<Member> shuffled = new ArrayList<>(members);
    Collections.shuffle(shuffled, new Random(nodes));
    List<Member> owners = shuffled.subList(0, nodes);
    Roster first = Founding.roster(owners, shardsPerNode, width, false);
    Roster untermed =
        new Roster(
            first.cluster(),
            rosterNumber,
            members,
            first.shards(),
            width,
            false,
            first.nextNodeNumber());
    return Terms.assign(first, untermed, List.of());
  }

  List<NodeId> owners() {
    return roster.shards().stream().map(Shard::owner).distinct().toList();
  }

  /** Lets time pass, and delivers all messages at each step. */
  void runFor(long millis, Random random) {
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      drain(random);
      List<Timer> due = timers.stream().filter(timer -> timer.atMillis() <= nowMillis).toList();
      timers.removeAll(due);
      due.forEach(timer -> timer.task().run());
    }
    drain(random);
  }

  void send(Shard shard, int route, long epoch, List<Section> sections) {
    trees.get(shard.owner()).send(shard.id(), route, epoch, sections);
  }

  void receive(Message message) {
    if (!isLost.test(message)) {
      trees.get(message.to()).receive(message.from(), new WireReader(message.bytes()));
    }
  }

  /** Delivers some message in flight, which may stay in flight to come again. */
  void step(Random random) {
    if (!inFlight.isEmpty()) {
      Collections.swap(inFlight, random.nextInt(inFlight.size()), inFlight.size() - 1);
      receive(random.nextInt(4) == 0 ? inFlight.getLast() : inFlight.removeLast());
    }
  }

  void drain(Random random) {
    while (!inFlight.isEmpty()) {
      step(random);
    }
  }

  /** The runners at these owners' places. */
  private Set<NodeId> runnersOf(List<NodeId> owners) {
    Set<NodeId> found = new HashSet<>(owners);
    owners.forEach(owner -> found.addAll(runners.sparesOf(owner)));
    return found;
  }

  /**
   * The relay of a row with gaps may be in another column than the others. So a message may also go
   * from one relay of its epoch to another, if it is of the hop between them, or a word about that.
   */
  private boolean isBetweenRelays(NodeId fromOwner, NodeId to, byte[] message) {
    if (!roster.hasGuests() || grid.hops() != 2) {
      return false;
    }
    WireReader in = new WireReader(message);
    ExchangeMessageName first = ExchangeMessageName.read(in);
    boolean isAboutOneRound =
        first.hop() == ExchangeMessageName.CALL || first.hop() == ExchangeMessageName.WIDEN;
    List<ExchangeMessageName> names =
        first.hop() >= 0 || isAboutOneRound
            ? List.of(first)
            : in.readList(ExchangeMessageName::read);
    return names.stream()
        .allMatch(name ->
            (isAboutOneRound || name.hop() == grid.hops() + RelayPaths.ACROSS)
                && relaysOf(name.epoch()).contains(fromOwner)
                && runnersOf(relaysOf(name.epoch())).contains(to));
  }

  /** One owner of each row. */
  private List<NodeId> relaysOf(long epoch) {
    return owners().stream()
        .sorted(Comparator.comparingInt(grid::place))
        .collect(Collectors.groupingBy(owner -> grid.digit(grid.place(owner), 1)))
        .values()
        .stream()
        .map(row -> row.get(Math.floorMod(epoch, grid.radix(0)) % row.size()))
        .toList();
  }

  private Offload offload(NodeId self) {
    return (_, work) -> {
      if (isPackerStalled.test(self)) {
        stalledWork.add(() -> work.get().run());
      } else {
        work.get().run();
      }
    };
  }

  private Trees.Outbox outbox(NodeId self, NodeId owner) {
    Set<NodeId> neighbours =
        roster.hasGuests()
            ? runnersOf(Lists.concat(grid.neighbours(owner), List.of(owner)))
            : Set.copyOf(grid.neighbours(owner));
    return new Trees.Outbox() {
      @Override
      public byte[] seal(Consumer<WireWriter> body) {
        return WireWriter.encode(body);
      }

      @Override
      public void malformed(NodeId from, MalformedException why) {
        unreadableFrom.add(from);
      }

      @Override
      public void send(NodeId to, byte[] message) {
        assertThat(neighbours.contains(to) || isBetweenRelays(owner, to, message))
            .as("sent to a neighbour, or between the epoch's relays")
            .isTrue();
        sent.add(new Message(self, to, message));
        inFlight.add(sent.getLast());
      }

      @Override
      public long nowMillis() {
        return nowMillis;
      }

      @Override
      public void schedule(long millis, Runnable task) {
        timers.add(new Timer(nowMillis + millis, task));
      }

      @Override
      public void lost(int route, long epoch) {
        stranded.add(self);
      }

      @Override
      public int unevenness(int route) {
        return route == UNEVEN_ROUTE ? 4 : 1;
      }

      @Override
      public boolean goesInConvoy(int route) {
        return route != CALLED_ROUTE;
      }

      @Override
      public boolean isCalled(int route) {
        return route == CALLED_ROUTE;
      }

      @Override
      public void heard(int route, long epoch) {
        assertThat(heard.add(new Key(self, route, epoch))).as("heard once").isTrue();
      }

      @Override
      public void deliver(int route, long epoch, Trees.Delivery delivery) {
        assertThat(delivered.put(new Key(self, route, epoch), delivery)).as("once").isNull();
      }
    };
  }
}
