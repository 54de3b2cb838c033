package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.RelationId;
import dev.dunlin.dataflow.CpuPeriod;
import dev.dunlin.dataflow.Eviction;
import dev.dunlin.dataflow.Overrun;
import dev.dunlin.dataflow.ShardFlow;
import dev.dunlin.dataflow.Survey;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The administration of one shard: the limits that its node sets, and the statistics that it asks
 * for.
 */
public final class ShardAdmin {
  private final Shard shard;
  private final Turns turns;
  private final Tables tables;
  private final ShardFlow flow;
  private final Switches switches;
  private final Outputs outputs;
  private final CacheBudget.Account caches;

  private volatile long recentBytesMax = Long.MAX_VALUE / 4;
  private volatile long diskBytesMax = Long.MAX_VALUE;

  ShardAdmin(
      Shard shard,
      Turns turns,
      Tables tables,
      ShardFlow flow,
      Switches switches,
      Outputs outputs,
      CacheBudget.Account caches) {
    this.shard = shard;
    this.turns = turns;
    this.tables = tables;
    this.flow = flow;
    this.switches = switches;
    this.outputs = outputs;
    this.caches = caches;
  }

  /** How many rows each table has on one shard, and about the most that those can take. */
  public record TableSizes(Map<RelationId, Long> rows, Map<RelationId, Long> bytesMax) {}

  /** Tells the event loop what the flow has found, and how large the tables are here. */
  public void survey(boolean measure, BiConsumer<Survey, TableSizes> onEventLoop) {
    turns.submit(() -> {
      Survey survey = flow.survey(measure);
      TableSizes sizes = new TableSizes(tables.sizes(), tables.bytesMax());
      turns.tellEventLoop(() -> onEventLoop.accept(survey, sizes));
    });
  }

  /** Tells the event loop {@link ShardFlow#takeCpuPeriod}. */
  public void weigh(Consumer<CpuPeriod> onEventLoop) {
    turns.submitNext(() -> {
      CpuPeriod period = flow.takeCpuPeriod();
      turns.tellEventLoop(() -> onEventLoop.accept(period));
    });
  }

  /**
   * Takes how much one node can hold of a replace's difference. It shares that with the node's
   * other shards, and what goes to subscribers with all shards. It queues nothing.
   */
  public void limitDifferences(long bytes, int shardsOnNode) {
    double share = ((double) shard.last() - (double) shard.first()) / 0x1p64;
    switches.limitTo(bytes / shardsOnNode, (long) (share * (double) bytes));
    outputs.limitTo((long) (share * (double) bytes) / 6);
  }

  /** Takes its part of what the node may hold of recent changes. It queues nothing. */
  public void limitRecent(long bytes) {
    recentBytesMax = bytes;
  }

  /** Takes its part of what the disks have room for, which bounds a pass too. It queues nothing. */
  public void limitByDisk(long bytes) {
    diskBytesMax = bytes;
  }

  /** The halts that no suspension has followed yet. It queues nothing. */
  public List<Overrun> overruns() {
    return flow.overruns();
  }

  /** See {@link ShardFlow#lastLargeEpoch}. It queues nothing. */
  public long lastLargeEpoch() {
    return flow.lastLargeEpoch();
  }

  /** It queues nothing. */
  public Optional<Eviction.Pinned> pinned() {
    return caches.pinned();
  }

  /** The size of its caches. It queues nothing. */
  public long cacheBytes() {
    return caches.heldBytes();
  }

  long passBytesMax() {
    return Math.min(recentBytesMax, diskBytesMax);
  }

  long recentBytesMax() {
    return recentBytesMax;
  }

  /** What {@link #limitByDisk} was last given. It queues nothing. */
  public long diskBytesMax() {
    return diskBytesMax;
  }
}
