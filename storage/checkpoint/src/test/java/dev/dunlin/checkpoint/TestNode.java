package dev.dunlin.checkpoint;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.ForwardingDisk;
import dev.dunlin.core.disk.MemoryDisk;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import java.io.IOException;
import java.io.Reader;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** A node's checkpoints on a disk in memory, and all that they have said under its roster. */
final class TestNode implements Checkpoints.Outbox {
  final NodeId id;
  final MemoryDisk disk;
  final Map<ShardId, Long> surveyed = new TreeMap<>();
  final Map<ShardId, Long> stored = new TreeMap<>();
  final Map<ShardId, Long> held = new TreeMap<>();
  final List<String> losses = new ArrayList<>();

  /** Files whose first half gives an error. */
  final List<String> unreadable = new ArrayList<>();

  long process = Member.DOWN;
  long capacityBytes = 1L << 40;
  long reserveBytes = 1 << 20;
  long roster;
  long sentBytes;
  long statusBytes;
  long receivedBytes;
  long readBytes;
  int readCount;
  int openCount;
  private final TestCluster cluster;
  private final List<Runnable> heldBack = new ArrayList<>();
  private @Nullable Checkpoints checkpoints;
  private long lastSyncMillis;

  TestNode(TestCluster cluster, int number) {
    this.cluster = cluster;
    id = new NodeId(number);
    disk =
        new MemoryDisk(task -> {
          long now = cluster.clock.nowMillis();
          lastSyncMillis = Math.max(lastSyncMillis, now + cluster.delayMillis());
          cluster.clock.after(lastSyncMillis - now, task);
        });
  }

  boolean isUp() {
    return process != Member.DOWN;
  }

  Checkpoints checkpoints() {
    return requireNonNull(checkpoints);
  }

  void start() {

    process = cluster.random.nextLong(1, Long.MAX_VALUE);
    Loop loop = new ProcessLoop(process);
    checkpoints =
        new Checkpoints(
            new CountingDisk(),
            new Room(() -> capacityBytes - diskBytes(), reserveBytes),
            loop,
            step -> loop.schedule(cluster.isRough ? cluster.delayMillis() : 0, step),
            this,
            cluster.settings);
  }

  void kill() {
    disk.kill();
    process = Member.DOWN;
    checkpoints = null;
    roster = 0;
    heldBack.clear();
    forget();
  }

  void adopt(Roster next) {
    if (next.number() <= roster || next.member(id).orElseThrow().process() != process || !isUp()) {
      return;
    }
    roster = next.number();
    forget();
    checkpoints().adopt(next, id);
    List<Runnable> again = List.copyOf(heldBack);
    heldBack.clear();
    again.forEach(Runnable::run);
  }

  Collector read(ShardId shard, long cut, LongPredicate stores) {
    return new Collector(
        cluster.clock,
        new ProcessLoop(process),
        stores,
        reader -> checkpoints().open(shard, cut, History.sieve(cut, _ -> true), reader));
  }

  long diskBytes() {
    return disk.list().stream().mapToLong(disk::size).sum();
  }

  @Override
  public void send(NodeId to, Consumer<WireWriter> message) {
    WireWriter out = new WireWriter();
    message.accept(out);
    byte[] bytes = out.toBytes();
    sentBytes += copiedBytes(bytes);
    statusBytes += bytes.length - copiedBytes(bytes);
    long under = roster;
    TestNode receiver = cluster.node(to.number());
    for (int copies = cluster.isRough && cluster.random.nextInt(10) == 0 ? 2 : 1;
        copies > 0;
        copies--) {
      cluster.clock.after(cluster.delayMillis(), () -> receiver.receive(id, under, bytes));
    }
  }

  @Override
  public void surveyed(long rosterNumber, ShardId shard, long safeCut, long lastCut) {
    assertThat(rosterNumber).isEqualTo(roster);
    assertThat(surveyed.put(shard, safeCut)).isNull();
  }

  @Override
  public void stored(long rosterNumber, ShardId shard, long through) {
    assertThat(rosterNumber).isEqualTo(roster);
    assertThat(surveyed).containsKey(shard);
    stored.put(shard, through);
  }

  @Override
  public void holds(long rosterNumber, ShardId shard, long safeCut) {
    assertThat(rosterNumber).isEqualTo(roster);
    held.put(shard, safeCut);
  }

  @Override
  public void lost(ShardId shard, String why) {
    losses.add(why);
  }

  private void receive(NodeId from, long under, byte[] bytes) {
    if (isUp() && under > roster) {
      heldBack.add(() -> receive(from, under, bytes));
    } else if (isUp() && under == roster) {
      receivedBytes += copiedBytes(bytes);
      checkpoints().receive(from, new WireReader(bytes));
    }
  }

  /** A status lists every delta, and most tests let those pile up unmerged. */
  private static int copiedBytes(byte[] message) {
    WireReader in = new WireReader(message);
    in.readInt();
    return Message.read(in) instanceof Message.Status ? 0 : message.length;
  }

  private void forget() {
    surveyed.clear();
    stored.clear();
    held.clear();
  }

  private final class ProcessLoop implements Loop {
    private final long owner;

    ProcessLoop(long owner) {
      this.owner = owner;
    }

    @Override
    public long nowMillis() {
      return cluster.clock.nowMillis();
    }

    @Override
    public void schedule(long delayMillis, Runnable task) {
      cluster.clock.after(
          delayMillis,
          () -> {
            if (process == owner) {
              task.run();
            }
          });
    }

    @Override
    public void execute(Runnable task) {
      schedule(0, task);
    }
  }

  private final class CountingDisk extends ForwardingDisk {
    CountingDisk() {
      super(disk);
    }

    @Override
    public void append(String file, byte[] bytes) {
      disk.append(file, bytes);
      if (capacityBytes < 1L << 40) {
        assertThat(diskBytes()).as("the files of a disk").isLessThanOrEqualTo(capacityBytes);
      }
    }

    @Override
    public byte[] read(String file, long offset, int length) {
      assertThat(unreadable).as("a read whose failure stops the node").doesNotContain(file);
      readBytes += length;
      readCount++;
      return disk.read(file, offset, length);
    }

    @Override
    public Reader open(String file) {
      Reader reader = disk.open(file);
      openCount++;
      return new Reader() {
        @Override
        public byte[] read(long offset, int length) {
          if (unreadable.contains(file) && offset < disk.size(file) / 2) {
            throw new UncheckedIOException(new IOException("Input/output error"));
          }
          readBytes += length;
          return reader.read(offset, length);
        }

        @Override
        public void close() {
          openCount--;
          reader.close();
        }
      };
    }
  }
}
