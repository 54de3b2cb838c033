package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Bounds the bytes that one {@link StagePass} holds. What a pass sends, and what it gives to
 * subscribers, is whole in memory until the pass ends, and then again where it arrives. The bound
 * is the same for writes, corrections, builds and moves: a share of the heap, beyond what the pass
 * was given.
 */
final class HeldRows {

  /** Weighing copies all rows, so at least this part of the bound is sent between two weighings. */
  private static final int UNWEIGHED_PART = 4;

  /** Writes have a far lower bound of their own, so a few views may always take all of theirs. */
  private static final int TABLE_COPIES = 4;

  /**
   * Subscribers' changes may also take as much as the revised partitions do, while both together
   * stay within this many times the limit of one partition.
   */
  private static final double PARTITIONS_AND_CHANGES_MAX = 2.25;

  /** A view's changes are packed in lots of at least this part of the bound. */
  private static final int UNPACKED_PART = 16;

  private static final int NEAR_PART = 4;

  /** Rows that go only once all these operators have halted. */
  private record Load(List<Integer> targets, long bytes) {}

  private final Epoch epoch;
  private final Consumer<BiFunction<Integer, Batch, Batch>> waiting;
  private final IntLongHashMap shownByView = new IntLongHashMap();

  /** The part of those bytes that has been packed. */
  private final Map<RelationId, Long> packedByView = new HashMap<>(0);

  private final Map<Integer, Long> partitionBytesByOperator = new HashMap<>(0);
  private final long diskBytesMax;
  private final long partitionBytesMax;
  private long bytesMax;
  private long partitionBytes;
  private long shownBytes;
  private long weighedBytes;
  private long unweighedBytes;

  /** {@code waiting} shows the rows that have been sent and have not left, by lane. */
  HeldRows(
      Epoch epoch,
      long bytesMax,
      long diskBytesMax,
      long partitionBytesMax,
      Consumer<BiFunction<Integer, Batch, Batch>> waiting) {
    this.epoch = epoch;
    this.bytesMax = bytesMax;
    this.diskBytesMax = diskBytesMax;
    this.partitionBytesMax = partitionBytesMax;
    this.waiting = waiting;
  }

  static long bytesOf(Batch rows) {
    return RowBytes.received(rows);
  }

  /** Input is in memory already, and to pass it on needs no more than that. */
  void allowFor(Running operator, Batch input) {
    bytesMax +=
        (operator.operatorInstance instanceof OperatorInstance.Table ? TABLE_COPIES : 1)
            * bytesOf(input);
  }

  void countSent(Batch rows) {
    unweighedBytes += bytesOf(rows);
  }

  /**
   * One row may revise its whole partition. That is in memory already, within a limit of its own,
   * and its packed changes mostly take far less.
   */
  void allowForPartitions(Running operator) {
    long bytes = operator.operatorInstance.bytes();
    long before = partitionBytesByOperator.getOrDefault(operator.number, 0L);
    if (bytes > before) {
      partitionBytesByOperator.put(operator.number, bytes);
      partitionBytes += bytes - before;
    }
  }

  /** Counts changes for a view's subscribers, unless they are too many. */
  boolean tryShow(RelationId view, Batch changes) {
    long bytes = bytesOf(changes);
    long own = shownByView.addTo(view.number(), bytes);
    shownBytes += bytes;
    long jointBytesMax = (long) (PARTITIONS_AND_CHANGES_MAX * (double) partitionBytesMax);
    long revisedBytes = Math.min(partitionBytes, jointBytesMax - partitionBytes);
    long shownBytesMax = Math.max(bytesMax, Math.min(diskBytesMax, bytesMax + revisedBytes));
    // Past the bound, only the views with a small part in it go on.
    return shownBytes <= shownBytesMax || own < bytesMax / UNWEIGHED_PART / shownByView.size();
  }

  /** Has the shard pack a view's changes if they are many, and counts what is left of them. */
  void packShown(RelationId view, ShardFlow.Shard shard) {
    long unpacked = shownByView.get(view.number()) - packedByView.getOrDefault(view, 0L);
    if (unpacked > bytesMax / UNPACKED_PART / shownByView.size()) {
      long savedBytes = unpacked - shard.pack(view, epoch.number).orElse(unpacked);
      packedByView.put(view, shownByView.addTo(view.number(), -savedBytes));
      shownBytes -= savedBytes;
    }
  }

  /** Whether it holds so much that another runner, with a slightly lower bound, might halt. */
  boolean isNearBound() {
    return Math.max(weighedBytes + unweighedBytes, shownBytes) > bytesMax / NEAR_PART;
  }

  /** Rows fold while they wait, so only a weighing can tell. */
  boolean mayBeTooMany() {
    return weighedBytes + unweighedBytes > bytesMax && unweighedBytes > bytesMax / UNWEIGHED_PART;
  }

  /** The operators that must halt so that the rest fits with room to spare, or none if all fits. */
  List<Integer> weigh() {
    weighedBytes = 0;
    unweighedBytes = 0;
    waiting.accept((_, rows) -> {
      weighedBytes += bytesOf(rows);
      return rows;
    });
    if (weighedBytes <= bytesMax) {
      return List.of();
    }
    List<Integer> flooded = new ArrayList<>();
    for (Load load : inOrderOfBlame(loads())) {
      if (weighedBytes > bytesMax / 2) {
        flooded.addAll(load.targets());
        weighedBytes -= load.bytes();
      }
    }
    return flooded;
  }

  /** The largest come first. But if builds hold most of the rows, they give way to live views. */
  private List<Load> inOrderOfBlame(List<Load> loads) {
    Comparator<Load> largest = Comparator.comparingLong(load -> -load.bytes());
    long buildBytes = loads.stream().filter(this::isOfBuild).mapToLong(Load::bytes).sum();
    return loads.stream()
        .sorted(
            buildBytes > weighedBytes / 2
                ? Comparator.<Load, Boolean>comparing(load -> !isOfBuild(load))
                    .thenComparing(largest)
                : largest)
        .toList();
  }

  private boolean isOfBuild(Load load) {
    return load.targets().stream().allMatch(epoch::isBuilding);
  }

  private List<Load> loads() {
    Map<List<Integer>, Long> bytes = new LinkedHashMap<>();
    waiting.accept((lane, rows) -> {
      if (lane == Halts.LANE) {
        return rows;
      }
      if (Shuffle.hasLane(lane)) {
        List<Edge> edges = Shuffle.of(lane, epoch.plan.nodes()).edges();
        bytes.merge(edges.stream().map(Edge::target).toList(), bytesOf(rows), Long::sum);
      } else if (epoch.plan.exchangeInputsByLane().get(lane)
          instanceof ExchangeInput.JoinSide side) {
        bytes.merge(List.of(side.join()), bytesOf(rows), Long::sum);
      } else {
        TaggedRows.split(
            rows,
            _ -> true,
            (member, own) ->
                bytes.merge(
                    List.of(member), bytesOf(own) + (long) Long.BYTES * own.size(), Long::sum));
      }
      return rows;
    });
    return bytes.entrySet().stream().map(load -> new Load(load.getKey(), load.getValue())).toList();
  }
}
