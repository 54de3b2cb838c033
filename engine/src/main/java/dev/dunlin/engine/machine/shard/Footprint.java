package dev.dunlin.engine.machine.shard;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RowBytes;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * About how much memory one shard holds. Its worker keeps count, and the event loop reads the
 * totals.
 */
public final class Footprint {
  /** Weighing visits every operator, so it waits for changes of this part of the state. */
  private static final int CHANGED_PART = 100;

  private static final int UNWEIGHED_TURNS_MAX = 8;

  /** Operators' rows, until their epoch is over and what is left of them has been weighed. */
  private final Tally inFlow = new Tally();

  private final LongSupplier scales;

  private final AtomicLong newInputRows = new AtomicLong();
  private final AtomicLong newChangeBytes = new AtomicLong();
  private long keptByFlowBytes;
  private long unweighedBytes;
  private int unweighedTurns;
  private volatile long stateBytes;
  private volatile long recentBytes;
  private long handledBytes;
  private final AtomicLong inputBytes = new AtomicLong();

  /** Bytes by epoch. */
  private static final class Tally {
    private final NavigableMap<Long, Long> byEpoch = new TreeMap<>();
    private long bytes;

    /** Each view adds in each epoch, so those bytes enter the map together. */
    private long lastEpochBytes;

    private long lastEpoch;

    void add(long epoch, long more) {
      if (epoch != lastEpoch) {
        settle();
        lastEpoch = epoch;
      }
      lastEpochBytes += more;
      bytes += more;
    }

    private void settle() {
      if (lastEpochBytes != 0) {
        byEpoch.merge(lastEpoch, lastEpochBytes, Long::sum);
        lastEpochBytes = 0;
      }
    }

    void forgetThrough(long epoch) {
      settle();
      while (!byEpoch.isEmpty() && byEpoch.firstKey() <= epoch) {
        bytes -= byEpoch.pollFirstEntry().getValue();
      }
    }
  }

  /** {@code scales} weigh the shard's caches, and evict what is too much. */
  Footprint(LongSupplier scales) {

    this.scales = scales;
  }

  public long stateBytes() {
    return stateBytes;
  }

  public long recentBytes() {
    return recentBytes;
  }

  /** The size of all the changes that it has ever made, sent or received. */
  long handledBytes() {
    return handledBytes;
  }

  /** The part of those that are changes of its tables. */
  public long inputBytes() {
    return inputBytes.get();
  }

  void addSent(Batch rows) {
    handledBytes += RowBytes.onHeap(rows);
  }

  /** The rows by which tables have changed since the last call. */
  public long takeInputRows() {
    return newInputRows.getAndSet(0);
  }

  /** The size of those, and of all that operators have made of them, since the last call. */
  public long takeChangeBytes() {
    return newChangeBytes.getAndSet(0);
  }

  /** For the middle of a long epoch, whose rows may fill the caches before it ends. */
  void weighIfPast(long changeBytes) {
    if (unweighedBytes > changeBytes) {
      weighState();
    }
  }

  /** The LSM tree counts these as recent for as long as it holds them. */
  void addChanges(Batch rows) {
    newInputRows.addAndGet(rows.size());
    long bytes = RowBytes.onHeap(rows);
    inputBytes.addAndGet(bytes);
    add(bytes);
  }

  void addInFlow(long epoch, long bytes) {
    inFlow.add(epoch, bytes);
    add(bytes);
  }

  /** Takes what the flow still holds of the epochs that it has finished. */
  void flowed(long epoch, long keptBytes) {
    inFlow.forgetThrough(epoch);
    keptByFlowBytes = keptBytes;
  }

  /** Called a few times a second. */
  void weighIfDue() {
    if (unweighedBytes > stateBytes / CHANGED_PART || ++unweighedTurns >= UNWEIGHED_TURNS_MAX) {
      weighState();
    }
  }

  void weighState() {
    stateBytes = scales.getAsLong();
    unweighedBytes = 0;
    unweighedTurns = 0;
  }

  /** {@code recoveryBytes} are kept until a cut is safe. */
  void publish(long recoveryBytes) {
    recentBytes = inFlow.bytes + keptByFlowBytes + recoveryBytes;
  }

  private void add(long bytes) {
    handledBytes += bytes;
    newChangeBytes.addAndGet(bytes);
    unweighedBytes += bytes;
  }
}
