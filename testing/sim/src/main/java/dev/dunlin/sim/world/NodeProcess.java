package dev.dunlin.sim.world;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.checkpoint.Room;
import dev.dunlin.core.Loop;
import dev.dunlin.core.MalformedException;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.engine.Engine;
import dev.dunlin.engine.Underway;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.log.UnusableLogException;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import dev.dunlin.segment.LsmTree;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One life of a node: the production engine, on queues that stand in for its threads. */
public final class NodeProcess {
  /** A thread: it runs its tasks in order, each after a random wait. */
  private class Lane implements Loop {
    private final LongSupplier waitMicros;
    private final Gate busy = new Gate();
    private long lastMicros;

    Lane(LongSupplier waitMicros) {
      this.waitMicros = waitMicros;
    }

    @Override
    public void execute(Runnable task) {
      cpu.whenSpent(() -> {
        lastMicros = Math.max(lastMicros, scheduler.nowMicros() + waitMicros.getAsLong());
        after(lastMicros - scheduler.nowMicros(), () -> busy.pass(() -> runCharged(task)));
      });
    }

    private void runCharged(Runnable task) {
      Runnable charged =
          () -> {
            cpu.spend(machine.speed().taskNanos());
            task.run();
          };
      machine
          .cores()
          .ifPresentOrElse(
              cores -> {
                busy.shut();
                runOn(cores, charged);
              },
              () -> cpu.run(busy, charged));
    }

    private void runOn(SharedCores cores, Runnable task) {
      onCore(
          cores,
          core -> {
            Deque<Cpu.Effect> effects = new ArrayDeque<>();
            long micros = cpu.runShared(effects, () -> run(task));
            takeTurn(cores, core, effects, 0, micros);
          });
    }

    /** A process that is paused or dead keeps no core. */
    private void onCore(SharedCores cores, Consumer<SharedCores.Core> user) {
      cores.acquire(
          !background.contains(this),
          core ->
              scheduler.after(
                  core.microsFor(0),
                  () -> {
                    if (isAlive && threads.isOpen()) {
                      user.accept(core);
                    } else {
                      core.release();
                      after(0, () -> onCore(cores, user));
                    }
                  }));
    }

    /** Spends a task's time from some point on. A long task queues for a core again and again. */
    private void takeTurn(
        SharedCores cores,
        SharedCores.Core core,
        Deque<Cpu.Effect> effects,
        long fromMicros,
        long micros) {
      long until = Math.min(micros, fromMicros + SharedCores.TURN_MICROS);
      while (!effects.isEmpty() && effects.getFirst().spentMicros() <= until) {
        Cpu.Effect effect = effects.removeFirst();
        after(core.microsFor(effect.spentMicros() - fromMicros), effect.action());
      }
      scheduler.after(
          core.microsFor(until - fromMicros),
          () -> {
            if (until == micros) {
              threads.pass(() -> run(busy::open));
            } else {
              onCore(cores, next -> takeTurn(cores, next, effects, until, micros));
            }
            core.release();
          });
    }

    /** Adds to the time that the queued tasks take. */
    void occupy(long micros) {
      lastMicros = Math.max(lastMicros, scheduler.nowMicros()) + micros;
    }

    void stall(long micros) {
      lastMicros = Math.max(lastMicros, scheduler.nowMicros() + micros);
    }

    @Override
    public long nowMillis() {
      long micros = scheduler.nowMicros() + cpu.taskMicros() - unreadMicros;
      unreadMicros = 0;
      return clockOffsetMillis + micros / 1000;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      after(Math.max(0, delayMillis) * 1000, () -> execute(task));
    }
  }

  /** A lane whose tasks may take time. */
  private final class Worker extends Lane {
    Worker() {
      super(() -> cluster.layout().task().draw(random) + workerLagMicros);
    }

    @Override
    public void execute(Runnable task) {
      long micros = workerTaskMicros;
      occupy(micros);
      super.execute(() -> {
        unreadMicros = micros;
        workerReadBytes -= machine.checkpoints().readBytes();
        meters.during(task);
        workerReadBytes += machine.checkpoints().readBytes();
        unreadMicros = 0;
      });
    }
  }

  /** The first byte of the membership's messages. */
  private static final byte MEMBERSHIP_TAG = 1;

  /** For so long after a routing term has begun, or a node has returned, spares may lack rounds. */
  private static final long UNSETTLED_MICROS = 5_000_000;

  private final Machine machine;
  private final Room room;
  private final Cluster cluster;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Cpu cpu = new Cpu(this::after);
  private final Lane eventLoop;
  private final Lane membershipThread;
  private final MemoryScratch cold;
  private final Engine engine;
  private Set<ShardId> damagedShards = new TreeSet<>();
  private final List<Lane> background = new ArrayList<>();
  private final List<String> logLines = new ArrayList<>();
  private final Gate threads = new Gate();
  private final Gate membershipMail = new Gate();

  /** What to tell each client that waits here, if the process dies. */
  private final Set<Runnable> connections = new LinkedHashSet<>();

  private Predicate<byte[]> ignored = _ -> false;
  private Predicate<byte[]> isHeld = _ -> false;
  private final List<Runnable> heldMail = new ArrayList<>();
  private long clockOffsetMillis;
  private long collectorMillis;
  private long rosterNumber;
  private long linkBacklogBytes;
  private long workerLagMicros;
  private long workerTaskMicros;
  private long workerReadBytes;
  private Optional<Executor> spareTime = Optional.empty();
  private MeterHost meters =
      new MeterHost(MeterHost.current().statementMemory()) {
        @Override
        public void noteRows(int rowCount) {
          cpu.spend(rowCount * machine.speed().rowNanos());
        }

        @Override
        public long cpuNanos() {
          return machine.cores().isPresent() ? cpu.totalNanos() : 0;
        }
      };

  /** A task runs at the end of its time, so its first reading of the clock is this much earlier. */
  private long unreadMicros;

  private boolean isAlive = true;

  NodeProcess(Machine machine, Origin origin, Cluster cluster, SplittableRandom random) {
    this.machine = machine;
    room = new Room(machine::freeBytes, machine.reserveBytes());
    this.cluster = cluster;
    this.random = random;
    scheduler = cluster.scheduler();
    clockOffsetMillis = random.nextLong(1_000_000);
    Layout layout = cluster.layout();
    eventLoop = thread();
    membershipThread = thread();
    Lane checkpointThread = thread();
    background.add(checkpointThread);
    List<Executor> workers = new ArrayList<>();
    for (int count = random.nextInt(layout.workersMax()) + 1; count > 0; count--) {
      background.add(new Worker());
      workers.add(background.getLast());
    }
    cold = new MemoryScratch(machine::isNearlyFull);
    mount(machine.roster(), membershipThread);
    mount(machine.log(), eventLoop);
    mount(machine.checkpoints(), checkpointThread);
    Environment environment =
        new Environment(
            eventLoop,
            new Environment.Control(membershipThread, new Wires()),
            checkpointThread,
            task -> after(layout.task().draw(random), task),
            workers,
            task -> after(layout.task().draw(random), task),
            task ->
                spareTime.orElse(later -> after(layout.task().draw(random), later)).execute(task),
            task -> after(layout.task().draw(random), task),
            this::offload,
            new Wires(),
            new Environment.Disks(
                machine.roster(), machine.log(), machine.checkpoints(), cold, room),
            cluster.memoryOf(machine),
            random.split(),
            () -> cluster.calendar().plus(machine.calendarError()),
            () -> cpu.totalMillis() / workers.size(),
            machine::load,
            () -> collectorMillis,
            new Observer());
    engine = new Engine(origin, environment, layout.settings());
    eventLoop.execute(engine::start);
  }

  long number() {
    return engine.process();
  }

  public Machine machine() {
    return machine;
  }

  public Database database() {
    return engine.database();
  }

  /** The newest roster that it knows. */
  public Roster roster() {
    return database().status().roster();
  }

  /** The last epoch that each of its shards has finished. */
  public Map<ShardId, Long> progress() {
    return engine.progress();
  }

  /**
   * The shards that have met a flipped bit or a bad sector since the last call, and so were lost.
   */
  public Set<ShardId> takeDamagedShards() {
    Set<ShardId> taken = damagedShards;
    damagedShards = new TreeSet<>();
    return taken;
  }

  public long catalogSnapshotEpoch() {
    return engine.catalogSnapshotEpoch();
  }

  public long safeCut() {
    return engine.safeCut();
  }

  /** What its workers have read of checkpoint files. */
  public long workerReadBytes() {
    return workerReadBytes;
  }

  /** How far the shard that it runs as a spare is behind its owner. Empty unless it runs one. */
  public OptionalLong spareLagMillis() {
    return engine.spareLagMillis();
  }

  public List<String> logLines() {
    return List.copyOf(logLines);
  }

  public Room room() {
    return room;
  }

  public Underway underway() {
    return engine.underway();
  }

  public boolean isReady() {
    return isAlive && threads.isOpen() && database().status().ready();
  }

  /** As on SIGTERM. {@code done} runs when the process would end. */
  public void handOver(Runnable done) {
    eventLoop.execute(() -> engine.handOver(() -> after(0, done)));
  }

  public boolean isNamedIn(Roster roster) {
    return roster.memberAt(machine.address()).map(Member::process).orElse(Member.DOWN)
        == engine.process();
  }

  /** Stops all its threads, as a long garbage collection does. Its links stay up. */
  public void pause() {
    threads.shut();
  }

  /** A pause that its garbage collector counts. */
  public void collectGarbage(long millis) {
    pause();
    scheduler.after(
        millis * 1000,
        () -> {
          collectorMillis += millis;
          resume();
        });
  }

  public void resume() {
    threads.open();
  }

  public long takeoverCount() {
    return engine.takeoverCount();
  }

  public boolean leads(ShardId shard) {
    return engine.leads(shard);
  }

  /** While this is shut, it gets its data but no pings, votes or rosters. */
  public Gate membershipMail() {
    return membershipMail;
  }

  /**
   * A worker or the checkpoint thread takes no new task for a while, and the event loop goes on.
   */
  public void stallOneThread(long micros) {
    background.get(random.nextInt(background.size())).stall(micros);
  }

  /** The same for all workers. */
  public void stallWorkers(long micros) {
    background.stream().filter(Worker.class::isInstance).forEach(lane -> lane.stall(micros));
  }

  /** Its meters halt an operator from now on. Those of another process, or of a replay, do not. */
  public void bar(int operator) {
    bar(other -> other == operator);
  }

  public void bar(IntPredicate operators) {
    meters =
        new MeterHost(MeterHost.current().statementMemory()) {
          @Override
          public boolean isBarred(int other) {
            return operators.test(other);
          }
        };
  }

  /** From now on its meters let a view hold only so much on a shard. */
  public void limitViewBytes(long bytes) {
    meters =
        new MeterHost(MeterHost.current().statementMemory()) {
          @Override
          public long viewBytesMax() {
            return bytes;
          }

          @Override
          public long passBytesMax(long recentBytesMax) {
            return bytes;
          }
        };
  }

  /**
   * From now on its meters have clocks, so that views are charged for their time.
   *
   * @param rowNanos by an operator's number, what it takes for each row that a stage has been given
   */
  public void meterOperators(IntToLongFunction rowNanos) {
    meters =
        new MeterHost(MeterHost.current().statementMemory()) {
          private long unpaidRows;
          private int operator;

          @Override
          public void noteRows(int rowCount) {
            unpaidRows += rowCount;
          }

          @Override
          public void running(int next) {
            operator = next;
          }

          // An operator's slice is timed between two calls, and the first makes it pay.
          @Override
          public long cpuNanos() {
            long before = cpu.totalNanos();
            if (operator >= 0) {
              cpu.spend(unpaidRows * rowNanos.applyAsLong(operator));
              unpaidRows = 0;
            }
            return before;
          }

          @Override
          public long elapsedNanos() {
            return 1_000 * (scheduler.nowMicros() + cpu.taskMicros());
          }
        };
  }

  /** From now on it has no time to spare, and such work waits in the result. */
  public List<Runnable> holdSpareTime() {
    List<Runnable> waiting = new ArrayList<>();
    spareTime = Optional.of(waiting::add);
    return waiting;
  }

  /** From now on its meters are these. */
  public void setMeters(MeterHost host) {
    meters = host;
  }

  /** Each task keeps its worker busy for this long, as on a slow machine. */
  public void setWorkerTaskMicros(long micros) {
    workerTaskMicros = micros;
  }

  /** As in one long task of the event loop. The other threads go on. */
  public void stallEventLoop(long micros) {
    eventLoop.stall(micros);
  }

  /** Each task of a worker comes this much later, so work of many turns takes long. */
  public void setWorkerLag(long micros) {
    workerLagMicros = micros;
  }

  public MemoryScratch cold() {
    return cold;
  }

  /** What the engine is told waits for its links. They deliver as fast as before. */
  public void setLinkBacklog(long bytes) {
    linkBacklogBytes = bytes;
  }

  /** From now on it drops these messages, and their senders are not told. */
  public void ignore(Predicate<byte[]> messages) {
    ignored = messages;
  }

  /** From now on these messages wait, with no harm to their links. It gets all others that did. */
  public void hold(Predicate<byte[]> messages) {
    isHeld = messages;
    List<Runnable> waited = List.copyOf(heldMail);
    heldMail.clear();
    waited.forEach(Runnable::run);
  }

  public void moveClock(long millis) {
    clockOffsetMillis += millis;
  }

  /** A future of this process as its client sees it: if the process dies first, it fails. */
  public <T> CompletableFuture<T> overConnection(CompletableFuture<T> answer) {
    CompletableFuture<T> seen = answer.copy();
    Runnable hangUp =
        () ->
            seen.completeExceptionally(
                new SqlException(SqlState.CONNECTION_FAILURE, "the node died"));
    if (!isAlive) {
      hangUp.run();
    }
    connections.add(hangUp);
    return seen.whenComplete((_, _) -> connections.remove(hangUp));
  }

  boolean isAlive() {
    return isAlive;
  }

  public void receive(Machine from, byte[] message) {
    if (message[0] == MEMBERSHIP_TAG) {
      membershipMail.pass(
          () -> membershipThread.execute(() -> engine.receiveControl(from.address(), message)));
    } else if (isHeld.test(message)) {
      heldMail.add(() -> receive(from, message));
    } else if (ignored.test(message)) {
      noteLoss(from);
    } else {
      eventLoop.execute(() -> {
        cpu.spend(message.length * machine.speed().receivedByteNanos());
        engine.receive(from.address(), message);
      });
    }
  }

  void linkDown(Machine peer) {
    membershipThread.execute(() -> engine.linkDown(peer.address()));
  }

  void linkBroken(Machine peer) {
    membershipThread.execute(() -> {
      noteLoss(peer);
      engine.linkBroken(peer.address());
    });
  }

  private void noteLoss(Machine peer) {
    machine.noteLoss(peer, cluster.rosters().newest().number());
  }

  void die() {
    isAlive = false;
    List.copyOf(connections).forEach(Runnable::run);
  }

  /** A real node offloads only large exchange messages, and the simulator has none. */
  private void offload(long bytes, Supplier<Runnable> work) {
    if (bytes == 0 || random.nextInt(4) > 0) {
      work.get().run();
    } else {
      after(cluster.layout().task().draw(random), () -> eventLoop.execute(work.get()));
    }
  }

  private Lane thread() {
    Delay delay = cluster.layout().task();
    return new Lane(() -> delay.draw(random));
  }

  private void mount(Drive drive, Executor user) {
    Lane device = new Lane(() -> cluster.layout().sync().draw(random) + drive.takeLagMicros());
    drive.mount(done -> device.execute(() -> drive.gate().pass(() -> user.execute(done))));
  }

  private void after(long delayMicros, Runnable task) {
    scheduler.after(delayMicros, () -> threads.pass(() -> run(task)));
  }

  private void run(Runnable task) {
    if (!isAlive) {
      return;
    }
    try {
      task.run();
    } catch (RuntimeException | AssertionError failure) {
      scheduler.note(() -> machine + " stops on " + failure);
      if (!(failure instanceof UnusableLogException && machine.log().hadFlip())) {
        throw failure;
      }
      // The node has found a flipped bit. It exits, as it must, and its supervisor starts it again.
      cluster.stop(machine, Cluster.Ending.KILL);
      scheduler.after(random.nextLong(200_000), () -> cluster.start(machine));
      return;
    }
    Roster roster = roster();
    if (roster.number() != rosterNumber) {
      rosterNumber = roster.number();
      cluster.rosters().adopted(machine, roster);
    }
  }

  private final class Wires implements Environment.Network {
    @Override
    public void send(String address, byte[] message) {
      cpu.whenSpent(() -> cluster.network().send(NodeProcess.this, address, message));
    }

    @Override
    public void hangUp(String address, MalformedException why) {
      throw new AssertionError("no message is ever damaged here", why);
    }

    /** Its messages share one queue. */
    @Override
    public long waitingBytes(String address) {
      return waitingBytes();
    }

    @Override
    public long waitingBytes() {
      return linkBacklogBytes
          + machine.outgoing.waitingBytes(scheduler.nowMicros(), machine.speed());
    }
  }

  private final class Observer implements Environment.Observer {
    @Override
    public void log(String line) {
      scheduler.note(() -> "  " + machine + ": " + line);
      logLines.add(line);
      if (line.equals(Engine.DROPS_ITS_WORK)) {
        noteLoss(machine);
      } else if (line.startsWith(Engine.ASKS_FOR_ROUTING)) {
        check(mayLackRounds(), "a needless routing term: %s".formatted(line));
        // While all owners stay, a request does not excuse what the new term disturbs.
        // This node may be the first to adopt the roster that has changed one.
        Roster known = cluster.rosters().newest();
        Roster newest = roster().number() > known.number() ? roster() : known;
        if (!newest.routingTerms().formerOwners().isEmpty()) {
          noteLoss(machine);
        }
      } else if (line.startsWith("shard ")) {
        progress().keySet().stream()
            .filter(shard -> line.startsWith(Engine.reopens(shard)))
            .forEach(this::reopened);
      }
    }

    /** Deaths and hand-overs alone never call for a routing term. */
    private boolean mayLackRounds() {
      Rosters rosters = cluster.rosters();
      return rosters.newest().routing() > roster().routing()
          || scheduler.nowMicros() - rosters.unsettledAtMicros() < UNSETTLED_MICROS
          || cluster.machines().stream()
              .anyMatch(one ->
                  cluster.machines().stream()
                      .anyMatch(other -> one.lostUnder(other) >= roster().routing()));
    }

    private void reopened(ShardId shard) {
      Drive drive = machine.checkpoints();
      check(
          drive.takeFailedRead() || drive.hadFlip(), "a shard reopens, though its files are sound");
      damagedShards.add(shard);
    }

    @Override
    public void cut(ShardId shard, LsmTree.Checkpoint delta) {
      cluster.cutWatcher.accept(shard, delta);
    }

    /** It exits, and its operator starts the right release. */
    @Override
    public void leftBehind(int level) {
      scheduler.note(() -> machine + " is left behind at level " + level);
      cluster.stop(machine, Cluster.Ending.KILL);
      machine.install(Releases.NEW);
      scheduler.after(random.nextLong(200_000), () -> cluster.start(machine));
    }

    @Override
    public void removed() {
      after(random.nextLong(200_000), () -> cluster.retire(machine, Cluster.Ending.KILL));
    }
  }
}
