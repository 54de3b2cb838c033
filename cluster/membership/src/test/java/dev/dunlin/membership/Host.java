package dev.dunlin.membership;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Origin;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One address of the world, with its disk and its present process. */
final class Host {
  final String address;
  final MemoryDisk disk;
  final List<String> log = new ArrayList<>();
  long process;
  long pausedUntilMillis;
  int syncMillisMax = 3;
  boolean isRemoved;
  boolean isLeftBehind;
  Origin origin;

  private final World world;
  private @Nullable Membership membership;
  private @Nullable Roster roster;
  private long syncedMillis;

  Host(World world, Origin origin) {
    this.world = world;
    this.origin = origin;
    address = origin.address();
    disk = new MemoryDisk(this::sync);
  }

  Membership membership() {
    return requireNonNull(membership);
  }

  Roster roster() {
    return requireNonNull(roster);
  }

  boolean isRunning() {
    return process != Member.DOWN;
  }

  boolean isSeated() {
    return isRunning()
        && roster != null
        && roster.memberAt(address).filter(member -> member.process() == process).isPresent();
  }

  void start() {
    process = world.random.nextLong() | 1;
    pausedUntilMillis = 0;
    isRemoved = false;
    roster = null;
    membership =
        new Membership(
            origin,
            process,
            disk,
            new EventLoop(),
            world.random,
            new Out(),
            world.placement,
            world.restMillis);
    membership.start();
    if (world.reportsReplicas) {
      reportReplicas();
    }
  }

  /** Every copy is done at once. */
  private void reportReplicas() {
    if (roster != null && isSeated()) {
      NodeId self = roster.memberAt(address).orElseThrow().id();
      List<ShardId> fresh =
          roster.shards().stream()
              .filter(shard ->
                  shard.active()
                      && shard.group().contains(self)
                      && !shard.complete().contains(self))
              .map(Shard::id)
              .toList();
      membership().report(roster.number(), fresh, List.of());
    }
    after(200, this::reportReplicas);
  }

  /** The system closes the sockets, so its peers hear of it. */
  void kill() {
    process = Member.DOWN;
    disk.kill();
    world.hangUp(this);
  }

  void cutPower() {
    process = Member.DOWN;
    disk.cutPower(world.random);
  }

  void pause(long millis) {
    pausedUntilMillis = world.now + millis;
  }

  /** Runs a task in the present process, once it is awake. */
  void after(long millis, Runnable task) {
    long owner = process;
    world.after(
        millis,
        () -> {
          if (isRunning() && process == owner) {
            if (world.now < pausedUntilMillis) {
              after(pausedUntilMillis - world.now, task);
            } else {
              task.run();
            }
          }
        });
  }

  private void sync(Runnable done) {
    syncedMillis =
        Math.max(syncedMillis + 1, world.now + world.random.nextInt(1, syncMillisMax + 1));
    after(syncedMillis - world.now, done);
  }

  private final class EventLoop implements Loop {
    private final long skew = world.random.nextLong(-1_000_000, 1_000_000);

    @Override
    public long nowMillis() {
      return world.now + skew;
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      after(delayMillis, task);
    }

    @Override
    public void execute(Runnable task) {
      after(0, task);
    }
  }

  private final class Out implements Membership.Outbox {
    @Override
    public void send(String to, Consumer<WireWriter> message) {
      WireWriter out = new WireWriter();
      message.accept(out);
      world.send(Host.this, to, out.toBytes());
    }

    @Override
    public void adopted(Roster next) {
      assertThat(next.number()).isGreaterThan(roster == null ? 0 : roster.number());
      roster = next;
      world.adopted(next);
    }

    @Override
    public void removed() {
      isRemoved = true;
    }

    @Override
    public void leftBehind(int level) {
      isLeftBehind = true;
    }

    @Override
    public void log(String line) {
      log.add(world.now + " " + line);
    }
  }
}
