package dev.dunlin.sim.fault;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.TrafficClass;
import dev.dunlin.overlay.Founding;
import dev.dunlin.overlay.LevelRange;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.sim.world.Cluster;
import dev.dunlin.sim.world.Delay;
import dev.dunlin.sim.world.Drive;
import dev.dunlin.sim.world.Machine;
import dev.dunlin.sim.world.Network;
import dev.dunlin.sim.world.NodeProcess;
import dev.dunlin.sim.world.Releases;
import dev.dunlin.sim.world.Scheduler;
import dev.dunlin.sim.world.Speed;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Harms a cluster, and in time undoes the harm. */
public final class Faults {
  private static final Delay DOWNTIME = new Delay(400_000, 4, 4_000_000);

  private static final Delay LASTING = new Delay(4_000_000, 8, 20_000_000);
  private static final Delay SHORT_PAUSE = new Delay(100_000, 3, 800_000);
  private static final Delay LEADER_STALL = new Delay(120_000, 5, 400_000);
  private static final Delay PAUSE = new Delay(3_000_000, 20, 80_000_000);

  /** Longer than any time limit of a node, so that one which stops waiting is found out. */
  private static final long LATE_MICROS_MIN = 16_000_000;

  /** A larger cluster would only make its run slow. */
  private static final int GROWING_NODES_MAX = 7;

  /** The first byte of each of the log's messages. */
  private static final byte LOG_TAG = 2;

  private final Cluster cluster;
  private final Scheduler scheduler;
  private final Network network;
  private final RandomGenerator random;
  private final Operator operator;
  private final Losses losses;
  private final Map<Machine, Machine.Backup> backups = new HashMap<>();
  private int inForce;
  private int wrongCalendarCount;
  private long lastEndMicros;

  public Faults(Cluster cluster, RandomGenerator random) {
    this.cluster = cluster;
    this.random = random;
    scheduler = cluster.scheduler();
    network = cluster.network();
    operator = new Operator(cluster, random);
    losses = new Losses(cluster, operator);
  }

  /** Whether all that will be undone has been. */
  public boolean areOver() {
    return inForce == 0;
  }

  public long overForMicros() {
    return areOver() ? scheduler.nowMicros() - lastEndMicros : 0;
  }

  public boolean isOperatorBusy() {
    return operator.isBusy();
  }

  /** Copies some disks, for later faults to put back. */
  public void backUp() {
    for (Machine machine : cluster.machines()) {
      if (!backups.containsKey(machine) || random.nextBoolean()) {
        backups.put(machine, machine.backUp());
      }
    }
  }

  /** Returns false, having done nothing, if the fault would now go past the promise. */
  public boolean inject(Fault fault) {
    if (!isCovered(fault)) {
      return false;
    }
    lastEndMicros = scheduler.nowMicros();
    List<Machine> all = new ArrayList<>(cluster.machines());
    Collections.shuffle(all, random);
    Machine one = all.getFirst();
    int some = random.nextInt(1, all.size());
    scheduler.note(() -> "FAULT %s, drawn for %s of %s".formatted(fault, some, all));
    switch (fault) {
      case CRASH_ONE -> crash(one);
      case CRASH_SEVERAL -> all.subList(0, Math.max(2, some)).forEach(this::crash);
      case CRASH_ALL -> all.forEach(this::crash);
      case HAND_OVER -> all.subList(0, Math.min(some, 2)).forEach(this::handOver);
      case BREAK_LINK -> {
        if (random.nextBoolean()) {
          network.breakOne();
        } else {
          network.overflowOne();
        }
      }
      case ECHO -> network.echo();
      case PARTITION -> last(LASTING, block(split(all.subList(0, some))));
      case PARTIAL_PARTITION -> last(LASTING, block(partial(all, some)));
      case ONE_WAY_PARTITION -> last(LASTING, block(oneWay(all.subList(0, some))));
      case BLOCK_LINKS -> blockOneByOne(all.subList(0, Math.min(some, 3)));
      case PAUSE -> last(PAUSE, pause(one));
      case STUTTER -> stutter(one, random.nextInt(2, 8));
      case STALL_LEADERS -> {
        List<Shard> shards = new ArrayList<>(cluster.rosters().newest().shards());
        Collections.shuffle(shards, random);
        shards.stream()
            .limit(random.nextInt(1, 4))
            .forEach(shard -> stallLeader(shard.id(), random.nextInt(5, 30)));
      }
      case LOSE_RUNNERS -> loseRunners();
      case SLOW_CPU -> last(LASTING, slowDown(one, Speed.USUAL.withCpuSlower(drawSlowdown())));
      case SLOW_LINK ->
          last(LASTING, slowDown(one, Speed.USUAL.withLinkSlower(8 * drawSlowdown())));
      case STALL_THREAD -> one.process().ifPresent(this::stallThread);
      case CLOCK_JUMP -> one.process().ifPresent(this::moveClock);
      case SLOW_DISK ->
          last(LASTING, slowDisk(someDrives(one), random.nextLong(50_000, 1_000_000)));
      case STUCK_DISK -> last(LASTING, stuckDisk(someDrives(one)));
      case FULL_DISK -> last(LASTING, fullDisk(one));
      case TWO_STUCK_DISKS ->
          all.subList(0, 2)
              .forEach(each ->
                  lastFor(LATE_MICROS_MIN + LASTING.draw(random), stuckDisk(someDrives(each))));
      case LOSE_LARGE -> {
        int bytesMax = 1 << random.nextInt(7, 14);
        last(LASTING, loseMessages(one, message -> message.length > bytesMax));
      }
      case LOSE_LANE -> {
        List<TrafficClass> trafficClasses = List.of(TrafficClass.values());
        TrafficClass trafficClass = trafficClasses.get(random.nextInt(trafficClasses.size()));
        last(LASTING, loseMessages(one, message -> TrafficClass.of(message) == trafficClass));
      }
      case WRONG_CALENDARS -> setCalendarsWrong(all);
      case FLIP_BIT, BAD_SECTOR, WIPE, ROLL_BACK, DESTROY -> {
        return lose(fault, one);
      }
      case UPGRADE -> changeReleases(2 * all.size());
      case JOIN -> cluster.addMachine();
      case GROW -> {
        return grow();
      }
      case DRAIN -> {
        return drain(one);
      }
      case OUTAGE, ROLL_BACK_TWO, ROLL_BACK_GROWN, LOSE_QUORUM ->
          throw new IllegalArgumentException(fault + " takes several steps");
    }
    return true;
  }

  /**
   * {@link Fault#ROLL_BACK_TWO}: stops two of a shard's replicas and the third, or every node, and
   * puts the copies back on the two. Returns false, having done nothing, if that would go past the
   * promise.
   */
  public boolean rollBackTwo(List<Machine> replicas, Map<Machine, Machine.Backup> copies) {
    List<Machine> group = new ArrayList<>(replicas);
    Collections.shuffle(group, random);
    List<Machine> stale = group.subList(0, 2);
    Machine intact = group.getLast();
    if (!losses.allows(stale, Fault.ROLL_BACK_TWO, areOver())) {
      return false;
    }
    scheduler.note(() -> "FAULT ROLL_BACK_TWO of %s, with %s late".formatted(stale, intact));
    lastFor(LATE_MICROS_MIN + LASTING.draw(random), stop(intact));
    (random.nextInt(4) == 0 ? stale : cluster.machines())
        .stream().filter(machine -> !machine.equals(intact)).forEach(this::crash);
    for (Machine machine : stale) {
      losses.add(machine);
      boolean isEmptied = machine.equals(stale.getLast()) && random.nextInt(3) == 0;
      machine.restore(
          isEmptied ? Machine.Backup.EMPTY : requireNonNull(copies.get(machine)), machine.drives());
    }
    return true;
  }

  /**
   * Begins {@link Fault#LOSE_QUORUM}: holds up the log's messages of as many keepers of one wide
   * log as its commits can do without. None of them owns a shard. Empty if there is no such log.
   */
  public Optional<Lag> lagSomeKeepers() {
    Roster roster = cluster.rosters().newest();
    Shard shard = roster.shards().get(random.nextInt(roster.shards().size()));
    if (shard.witnesses().quorum() == 0) {
      return Optional.empty();
    }
    List<NodeId> keepers = new ArrayList<>(shard.keepers());
    Collections.shuffle(keepers, random);
    List<Machine> laggards = new ArrayList<>();
    List<Machine> quorum =
        new ArrayList<>(keepers.stream().map(node -> cluster.machine(roster, node)).toList());
    Set<String> zones = zonesOf(shard.group().stream().map(node -> cluster.machine(roster, node)));
    for (NodeId node : keepers) {
      Machine keeper = cluster.machine(roster, node);
      if (quorum.size() > shard.witnesses().quorum()
          && roster.shards().stream().noneMatch(any -> any.owner().equals(node))
          && zonesOf(quorum.stream().filter(other -> !other.equals(keeper))).size()
              >= zones.size()) {
        quorum.remove(keeper);
        laggards.add(keeper);
      }
    }
    scheduler.note(() -> "FAULT LOSE_QUORUM: the logs of %s lag".formatted(laggards));
    List<Runnable> undo =
        laggards.stream()
            .map(laggard -> loseMessages(laggard, message -> message[0] == LOG_TAG))
            .toList();
    return Optional.of(new Lag(quorum, () -> lastFor(0, () -> undo.forEach(Runnable::run))));
  }

  /** The keepers that do not lag, and what ends the others' lag. */
  public record Lag(List<Machine> quorum, Runnable end) {}

  private static Set<String> zonesOf(Stream<Machine> machines) {
    return machines.map(Machine::zone).collect(Collectors.toSet());
  }

  /**
   * Ends {@link Fault#LOSE_QUORUM}. Returns false, having done nothing, if that would go past the
   * promise.
   */
  public boolean loseQuorum(List<Machine> quorum, Map<Machine, Machine.Backup> copies) {
    List<Machine> stale = quorum.subList(0, random.nextInt(4) == 0 ? random.nextInt(2) : 2);
    if (!losses.allows(stale, Fault.LOSE_QUORUM, areOver())) {
      return false;
    }
    scheduler.note(() -> "FAULT LOSE_QUORUM of %s, with %s rolled back".formatted(quorum, stale));
    for (Machine machine : quorum) {
      if (stale.contains(machine)) {
        crash(machine);
        losses.add(machine);
        machine.restore(
            random.nextInt(3) == 0 ? Machine.Backup.EMPTY : requireNonNull(copies.get(machine)),
            machine.drives());
      } else {
        lastFor(LATE_MICROS_MIN + LASTING.draw(random), stop(machine));
      }
    }
    return true;
  }

  /** Puts back the copies of up to two machines, or empties them. Returns whether it did any. */
  public boolean rollBackSome(Map<Machine, Machine.Backup> copies) {
    List<Machine> earlier = new ArrayList<>(cluster.machines());
    earlier.retainAll(copies.keySet());
    Collections.shuffle(earlier, random);
    List<Machine> stale = earlier.subList(0, Math.min(2, earlier.size()));
    if (!isCovered(Fault.ROLL_BACK_GROWN)
        || !losses.allows(stale, Fault.ROLL_BACK_GROWN, areOver())) {
      return false;
    }
    scheduler.note(() -> "FAULT ROLL_BACK_GROWN of " + stale);
    (random.nextBoolean() ? stale : cluster.machines()).forEach(this::crash);
    for (Machine machine : stale) {
      losses.add(machine);
      machine.restore(
          random.nextInt(3) == 0 ? Machine.Backup.EMPTY : requireNonNull(copies.get(machine)),
          machine.drives());
    }
    return true;
  }

  /** Makes one node useless in one of several ways. Returns what ends that. */
  public Runnable disable(Machine machine) {
    int way = random.nextInt(6);
    scheduler.note(() -> "FAULT OUTAGE of %s, in way %s".formatted(machine, way));
    Runnable undo =
        switch (way) {
          case 0 -> stop(machine);
          case 1 -> pause(machine);
          case 2 -> block(split(List.of(machine)));
          case 3 -> block(oneWay(List.of(machine)));
          case 4 -> stuckDisk(machine.drives());
          default -> slowDisk(machine.drives(), 1_000_000);
        };
    return () -> lastFor(0, undo);
  }

  private boolean isCovered(Fault fault) {
    return switch (fault) {
      case BREAK_LINK, ECHO, FULL_DISK, JOIN, GROW -> true;
      // With fewer members, the wrong calendars could be a majority.
      case DRAIN, DESTROY -> wrongCalendarCount == 0 && !losses.isMajorityTight();
      case WRONG_CALENDARS -> !operator.isBusy() && !losses.isMajorityTight();
      default -> !losses.isMajorityTight();
    };
  }

  private void loseRunners() {
    Roster roster = cluster.rosters().newest();
    List<Machine> group =
        roster.shards().get(random.nextInt(roster.shards().size())).group().stream()
            .map(node -> cluster.machine(roster, node))
            .toList();
    Machine heir = group.getLast();
    long micros = LASTING.draw(random);
    heir.setLoad(1);
    heir.process().ifPresent(process -> process.stallWorkers(micros));
    List<Machine> victims = group.subList(0, random.nextInt(3) == 0 ? 1 : group.size() - 1);
    lastFor(
        micros + random.nextLong(-micros / 4, micros / 8 + 1),
        () -> {
          heir.setLoad(0);
          if (isCovered(Fault.CRASH_SEVERAL)) {
            victims.stream().filter(victim -> !victim.isRetired()).forEach(this::crash);
          }
        });
  }

  private void last(Delay time, Runnable undo) {
    lastFor(time.draw(random), undo);
  }

  private void lastFor(long micros, Runnable undo) {
    inForce++;
    scheduler.after(
        micros,
        () -> {
          inForce--;
          lastEndMicros = scheduler.nowMicros();
          undo.run();
        });
  }

  public void crash(Machine machine, long downMicros) {
    lastFor(downMicros, stop(machine));
  }

  private void crash(Machine machine) {
    last(random.nextInt(12) == 0 ? LASTING : DOWNTIME, stop(machine));
  }

  /** Later steps fall among other faults, and may come after the level has risen. */
  private void changeReleases(int steps) {
    if (steps == 0 || !isCovered(Fault.UPGRADE)) {
      return;
    }
    List<Machine> all = new ArrayList<>(cluster.machines());
    Collections.shuffle(all, random);
    Optional<Machine> old =
        all.stream().filter(machine -> machine.release().equals(Releases.OLD)).findFirst();
    if (random.nextInt(6) == 0) {
      restartWith(Releases.OLD, all.getFirst());
    } else {
      old.ifPresent(machine -> restartWith(Releases.NEW, machine));
    }
    last(DOWNTIME, this::askForNewLevel);
    last(DOWNTIME, () -> changeReleases(steps - 1));
  }

  public void restartWith(LevelRange release, Machine machine) {
    scheduler.note(() -> machine + " gets the release of " + release);
    machine.install(release);
    if (random.nextBoolean()) {
      handOver(machine);
    } else {
      crash(machine);
    }
  }

  /** Unlike the real command, it asks whether or not the members are ready for that. */
  public void askForNewLevel() {
    operator.askAny("to raise the level", database -> database.raiseLevel(Releases.NEW.newest()));
  }

  /** As a service manager does, it kills a process that takes too long. */
  private void handOver(Machine machine) {
    machine
        .process()
        .ifPresent(process -> {
          Runnable end =
              () -> {
                if (machine.process().equals(Optional.of(process))) {
                  crash(machine);
                }
              };
          process.handOver(end);
          last(LASTING, end);
        });
  }

  private Runnable stop(Machine machine) {
    cluster.stop(machine, ending());
    return () -> cluster.start(machine);
  }

  private Cluster.Ending ending() {
    List<Cluster.Ending> endings = List.of(Cluster.Ending.values());
    return endings.get(random.nextInt(endings.size()));
  }

  private Runnable block(Network.Block block) {
    network.block(block);
    return noting("a block ends", () -> network.free(block));
  }

  private Network.Block split(List<Machine> side) {
    return new Network.Split(Set.copyOf(side));
  }

  private Network.Block partial(List<Machine> all, int some) {
    List<Machine> left = all.subList(0, random.nextBoolean() ? 1 : some);
    List<Machine> right = all.subList(some, random.nextInt(some, all.size()) + 1);
    scheduler.note(() -> left + " is cut from " + right);
    return (from, to) ->
        (left.contains(from) && right.contains(to)) || (right.contains(from) && left.contains(to));
  }

  private Network.Block oneWay(List<Machine> side) {
    boolean isMute = random.nextBoolean();
    scheduler.note(() -> side + (isMute ? " is mute" : " is deaf"));
    return (from, to) -> side.contains(from) == isMute && side.contains(to) != isMute;
  }

  private void blockOneByOne(List<Machine> victims) {
    for (Machine victim : victims) {
      for (Machine peer : cluster.machines()) {
        Network.Block link =
            (from, to) ->
                (from.equals(victim) && to.equals(peer))
                    || (from.equals(peer) && to.equals(victim));
        last(DOWNTIME, () -> lastFor(random.nextLong(4_000_000), block(link)));
      }
    }
  }

  private Runnable pause(Machine machine) {
    Optional<NodeProcess> process = machine.process();
    process.ifPresent(NodeProcess::pause);
    return noting(machine + " wakes", () -> process.ifPresent(NodeProcess::resume));
  }

  private void stutter(Machine machine, int pauses) {
    if (pauses > 0) {
      Runnable wake = pause(machine);
      last(
          SHORT_PAUSE,
          () -> {
            wake.run();
            last(SHORT_PAUSE, () -> stutter(machine, pauses - 1));
          });
    }
  }

  private void stallLeader(ShardId shard, int stalls) {
    if (stalls == 0) {
      return;
    }
    List<Runnable> undo =
        cluster.processes().stream()
            .filter(process -> process.leads(shard))
            .map(NodeProcess::machine)
            .map(leader ->
                random.nextInt(6) == 0
                    ? loseMessages(leader, message -> message[0] == LOG_TAG)
                    : pause(leader))
            .toList();
    // The next stall may begin first, and hit the spare that has taken over.
    last(LEADER_STALL, () -> undo.forEach(Runnable::run));
    lastFor(2 * LEADER_STALL.draw(random), () -> stallLeader(shard, stalls - 1));
  }

  private long drawSlowdown() {
    return 1L << random.nextInt(2, 8);
  }

  private Runnable slowDown(Machine machine, Speed speed) {
    scheduler.note(() -> machine + " has " + speed);
    machine.setSpeed(speed);
    return noting(machine + " is quick again", () -> machine.setSpeed(Speed.UNLIMITED));
  }

  private void moveClock(NodeProcess process) {
    long millis = random.nextBoolean() ? random.nextLong(30_000) : -random.nextLong(3_000);
    scheduler.note(() -> "the clock of %s moves by %s ms".formatted(process.machine(), millis));
    process.moveClock(millis);
  }

  /** Makes the largest minority wrong, with any calendar that the clients have set wrong. */
  private void setCalendarsWrong(List<Machine> all) {
    List<Machine> right = all.stream().filter(each -> each.calendarError().isZero()).toList();
    int count =
        (int) Math.max(0, (operator.membersStaying() - 1) / 2 - (all.size() - right.size()));
    Duration error = Duration.ofDays(random.nextBoolean() ? 20_000 : -10_000);
    for (Machine machine : right.subList(0, count)) {
      machine.setCalendarError(error);
      wrongCalendarCount++;
      last(
          LASTING,
          () -> {
            machine.setCalendarError(Duration.ZERO);
            wrongCalendarCount--;
          });
    }
    right.stream()
        .skip(count)
        .limit(random.nextInt(1, 3))
        .forEach(each -> last(LASTING, stop(each)));
  }

  private Runnable loseMessages(Machine machine, Predicate<byte[]> isLost) {
    Network.Loss loss = new Network.Loss(machine, isLost);
    network.begin(loss);
    return noting(machine + "'s links carry all again", () -> network.end(loss));
  }

  private void stallThread(NodeProcess process) {
    long micros = DOWNTIME.draw(random);
    process.stallOneThread(micros);
    lastFor(micros, () -> {});
  }

  /** All of a machine's folders, or just one. */
  private List<Drive> someDrives(Machine machine) {
    if (random.nextBoolean()) {
      return machine.drives();
    }
    int drive = random.nextInt(machine.drives().size());
    scheduler.note(() -> "only its " + List.of("roster", "log", "checkpoints").get(drive));
    return List.of(machine.drives().get(drive));
  }

  private Runnable slowDisk(List<Drive> drives, long lagMicros) {
    drives.forEach(drive -> drive.addLag(lagMicros));
    return noting("a disk is quick again", () -> drives.forEach(drive -> drive.addLag(-lagMicros)));
  }

  private Runnable stuckDisk(List<Drive> drives) {
    drives.forEach(drive -> drive.gate().shut());
    return noting("a disk moves again", () -> drives.forEach(drive -> drive.gate().open()));
  }

  private Runnable fullDisk(Machine machine) {
    machine.setNearlyFull(true);
    return noting(machine + "'s disk has room", () -> machine.setNearlyFull(false));
  }

  private boolean lose(Fault fault, Machine machine) {
    Optional<Member> member = cluster.rosters().newest().memberAt(machine.address());
    if (member.isEmpty() || !losses.allows(List.of(machine), fault, areOver())) {
      scheduler.note(() -> "but that would go past the promise");
      return false;
    }
    losses.add(machine);
    if (fault == Fault.DESTROY) {
      cluster.retire(machine, ending());
      operator.removeAfter(LASTING.draw(random), member.get().id());
      if (operator.membersStaying() - losses.size() < Founding.GROUP_SIZE || random.nextBoolean()) {
        cluster.addMachine();
      }
      return true;
    }
    if ((fault != Fault.FLIP_BIT && fault != Fault.BAD_SECTOR) || random.nextBoolean()) {
      crash(machine);
    }
    switch (fault) {
      case FLIP_BIT -> flipBits(machine);
      case BAD_SECTOR -> spoilSector(machine);
      case ROLL_BACK ->
          machine.restore(backups.getOrDefault(machine, Machine.Backup.EMPTY), someDrives(machine));
      default -> machine.restore(Machine.Backup.EMPTY, someDrives(machine));
    }
    return true;
  }

  private void flipBits(Machine machine) {
    for (int flips = random.nextInt(1, 4); flips > 0; flips--) {
      Drive drive = machine.drives().get(random.nextInt(machine.drives().size()));
      // A running node reads nothing that is not synced, so there a flip may as well come later.
      ToLongFunction<String> size = machine.process().isPresent() ? drive::syncedSize : drive::size;
      List<String> files =
          drive.list().stream().filter(file -> size.applyAsLong(file) > 0).toList();
      if (!files.isEmpty()) {
        String file = files.get(random.nextInt(files.size()));
        long offset = random.nextLong(size.applyAsLong(file));
        scheduler.note(
            () -> "a bit of %s flips at %s of %s".formatted(file, offset, drive.size(file)));
        drive.flipBit(file, offset, random.nextInt(Byte.SIZE));
        if (machine.process().isPresent()) {
          losses.addFlaw(machine, drive, file);
        }
      }
    }
  }

  private void spoilSector(Machine machine) {
    Drive drive = machine.checkpoints();
    List<String> files = drive.list().stream().filter(file -> drive.syncedSize(file) > 0).toList();
    if (!files.isEmpty()) {
      String file = files.get(random.nextInt(files.size()));
      long offset = random.nextLong(drive.syncedSize(file));
      scheduler.note(() -> "%s cannot be read at %s".formatted(file, offset));
      drive.spoil(file, offset);
      if (machine.process().isPresent()) {
        losses.addFlaw(machine, drive, file);
      }
    }
  }

  private boolean grow() {
    int count = cluster.machines().size();
    if (count > GROWING_NODES_MAX) {
      return false;
    }
    for (int added = random.nextInt(2, count + 1); added > 0; added--) {
      cluster.addMachine();
    }
    return true;
  }

  private boolean drain(Machine machine) {
    Optional<Member> member = cluster.rosters().newest().memberAt(machine.address());
    if (member.isEmpty() || losses.size() > 0 || operator.membersStaying() <= Founding.GROUP_SIZE) {
      return false;
    }
    operator.drain(member.get().id());
    return true;
  }

  private Runnable noting(String line, Runnable undo) {
    return () -> {
      scheduler.note(() -> line);
      undo.run();
    };
  }
}
