package dev.dunlin.sim.world;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.Hosts;
import dev.dunlin.overlay.LevelRange;
import dev.dunlin.overlay.Levels;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import dev.dunlin.segment.LsmTree;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The machines of a run, and all that can be done to them. */
public final class Cluster {
  /** How a process stops. */
  public enum Ending {
    /** The page cache survives, and peers' connections are refused. */
    KILL,
    /** What was not synced is lost or torn, and peers' connections are refused. */
    RESET,
    /** As a reset, but peers hear nothing at all. */
    POWER_OFF
  }

  private static final Instant START = Instant.parse("2027-01-04T10:00:00Z");

  private final Scheduler scheduler;
  private final Layout layout;
  private final Sharing sharing;
  private final List<SharedCores> sharedCores = new ArrayList<>();
  private final SplittableRandom random;
  private final int zoneCount;
  private final Rosters rosters;
  private final Network network;
  private final Map<String, Machine> everMade = new LinkedHashMap<>();
  private final Map<Long, LevelRange> releasesByProcess = new HashMap<>();
  private Roster founding;
  private List<Machine> machines = List.of();
  private long cacheBytesMax = Long.MAX_VALUE;
  private ToLongFunction<Machine> relayedBytesMax = _ -> Long.MAX_VALUE;
  private Consumer<Machine> watcher = _ -> {};

  BiConsumer<ShardId, LsmTree.Checkpoint> cutWatcher = (_, _) -> {};

  /** Founds a cluster. Its nodes start one by one. */
  public Cluster(Scheduler scheduler, Layout layout, SplittableRandom random) {
    this(scheduler, layout, random, Sharing.NONE);
  }

  public Cluster(Scheduler scheduler, Layout layout, SplittableRandom random, Sharing sharing) {
    this.sharing = sharing;
    this.scheduler = scheduler;
    this.layout = layout;
    this.random = random;
    scheduler.allowFor(layout.nodes());
    zoneCount = random.nextInt(1, 5);
    network = new Network(this, random.split());
    List<Member> members = new ArrayList<>();
    for (int number = 0; number < layout.nodes(); number++) {
      Machine machine = addMachine();
      members.add(
          new Member(new NodeId(number), machine.address(), machine.hardware(), machine.zone()));
    }
    founding =
        Founding.roster(
                members,
                layout.shardsPerNode(),
                layout.nodesPerShard(),
                layout.gridWidth(),
                layout.standby())
            .with(Levels.at(Releases.NEW.newest()));
    rosters = new Rosters(scheduler, founding);
  }

  /** Call before any node has started. */
  public void foundWithOldRelease() {
    machines.forEach(machine -> machine.install(Releases.OLD));
    founding = founding.with(Levels.at(Releases.OLD.newest()));
    rosters.refound(founding);
  }

  public LevelRange releaseOf(long process) {
    return requireNonNull(releasesByProcess.get(process));
  }

  /** Nodes that start from now on have only this much room for caches. */
  public void limitCaches(long bytes) {
    cacheBytesMax = bytes;
  }

  /**
   * Nodes that start from now on find a few rows too many for a relay. Their limits differ, so the
   * runners of a shard often disagree.
   */
  public void limitRelays() {
    relayedBytesMax = machine -> 100L << Math.floorMod(machine.address().hashCode(), 7);
  }

  Memory memoryOf(Machine machine) {
    return new Memory(machine.heapBytes(), machine::isHeapNearlyFull)
        .cachingAtMost(cacheBytesMax)
        .relayingAtMost(relayedBytesMax.applyAsLong(machine));
  }

  public Scheduler scheduler() {
    return scheduler;
  }

  /** The true time of day. */
  public Instant calendar() {
    return START.plus(scheduler.nowMicros(), ChronoUnit.MICROS);
  }

  public Layout layout() {
    return layout;
  }

  public Rosters rosters() {
    return rosters;
  }

  public Network network() {
    return network;
  }

  /** Those that are not retired. */
  public List<Machine> machines() {
    return machines;
  }

  /** Empty unless nodes share their machines. */
  public List<SharedCores> sharedCores() {
    return List.copyOf(sharedCores);
  }

  public Machine machine(String address) {
    return requireNonNull(everMade.get(address), address);
  }

  public Machine machine(Roster roster, NodeId node) {
    return machine(roster.member(node).orElseThrow().address());
  }

  /** {@code each} hears what any copy of a shard has stored between two cuts. */
  public void watchCuts(BiConsumer<ShardId, LsmTree.Checkpoint> each) {
    cutWatcher = each;
  }

  /** {@code each} hears of the machines that there are, and of those to come. */
  public void watchMachines(Consumer<Machine> each) {
    watcher = each;
    machines.forEach(each);
  }

  public boolean wasEverShortOfDisk() {
    return everMade.values().stream().anyMatch(Machine::wasEverNearlyFull);
  }

  public List<NodeProcess> processes() {
    return machines.stream().flatMap(machine -> machine.process().stream()).toList();
  }

  /** Whether the newest roster names the process that runs there now. */
  public boolean isSeated(Machine machine) {
    return machine.process().filter(process -> process.isNamedIn(rosters.newest())).isPresent();
  }

  /** Whether every owner and guest of the newest roster is ready under it. */
  public boolean isServing() {
    Roster roster = rosters.newest();
    return roster.shards().stream().allMatch(shard -> isReady(roster, shard.owner()))
        && Hosts.of(roster).byGuest().keySet().stream().allMatch(guest -> isReady(roster, guest));
  }

  private boolean isReady(Roster roster, NodeId node) {
    return machine(roster, node)
        .process()
        .filter(process -> process.isReady() && process.roster().number() == roster.number())
        .isPresent();
  }

  /** Whether it serves, its members are just the machines, and every replica is complete. */
  public boolean isHealthy() {
    return rosters.isWhole()
        && rosters.newest().members().size() == machines.size()
        && rosters.newest().members().stream().noneMatch(Member::draining)
        && machines.stream().allMatch(this::isSeated)
        && isServing();
  }

  /** Adds a machine with an empty disk, which starts soon. */
  public Machine addMachine() {
    int box = everMade.size() / sharing.nodes();
    if (sharing.cores() > 0 && box == sharedCores.size()) {
      sharedCores.add(new SharedCores("m" + box, sharing.cores(), scheduler, random.split()));
    }
    Machine machine =
        new Machine(
            "n" + everMade.size(),
            "zone" + box % zoneCount,
            sharedCores.stream().skip(box).findFirst());
    everMade.put(machine.address(), machine);
    machines = Stream.concat(machines.stream(), Stream.of(machine)).toList();
    watcher.accept(machine);
    scheduler.after(random.nextLong(100_000), () -> start(machine));
    return machine;
  }

  /** Starts a machine's node, unless it runs already or is retired. */
  public void start(Machine machine) {
    if (machine.isRetired() || machine.process().isPresent()) {
      return;
    }
    scheduler.note(() -> machine + " starts");
    String address = machine.address();
    Origin origin =
        new Origin(
            address,
            machine.hardware(),
            machine.zone(),
            Optional.of(founding).filter(first -> first.memberAt(address).isPresent()),
            machines.stream().map(Machine::address).filter(seed -> !seed.equals(address)).toList(),
            false,
            machine.release());
    NodeProcess process = new NodeProcess(machine, origin, this, random.split());
    releasesByProcess.put(process.number(), machine.release());
    machine.started(process);
    network.retransmit();
  }

  public void stop(Machine machine, Ending ending) {
    scheduler.note(() -> machine + " ends by " + ending);
    Optional<NodeProcess> dying = machine.process();
    machine.stopped(ending == Ending.POWER_OFF);
    for (Drive drive : machine.drives()) {
      if (ending == Ending.KILL) {
        drive.kill();
      } else {
        drive.cutPower(random);
      }
    }
    dying.ifPresent(NodeProcess::die);
    dying.ifPresent(network::died);
  }

  /** Stops a machine for good. */
  public void retire(Machine machine, Ending ending) {
    stop(machine, ending);
    machine.retire();
    machines = machines.stream().filter(other -> !other.isRetired()).toList();
  }
}
