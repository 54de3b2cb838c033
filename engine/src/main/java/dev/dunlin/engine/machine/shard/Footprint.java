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

  /** What finished epochs have shown of a row's cost fades over about so many rows. */
  private static final double FADING_ROWS = 200_000;

  /** As if so many more rows had cost nothing, so that one correction's storm is no trend. */
  private static final double FREE_ROWS = 50_000;

  /** The rows by which tables have changed, until operators have finished their epoch. */
  private final Tally unfinishedRows = new Tally();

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
  private volatile long owedBytes;
  private double finishedRows;
  private double finishedRowsBytes;
  private long bytesSinceFinish;
  private long handledBytes;
  private final AtomicLong inputBytes = new AtomicLong();

  /** Bytes or rows by epoch. */
  private static final class Tally {
    private final NavigableMap<Long, Long> byEpoch = new TreeMap<>();
    private long total;

    /** Each view adds in each epoch, so those bytes enter the map together. */
    private long lastEpochBytes;

    private long lastEpoch;

    void add(long epoch, long more) {
      if (epoch != lastEpoch) {
        settle();
        lastEpoch = epoch;
      }
      lastEpochBytes += more;
      total += more;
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
        total -= byEpoch.pollFirstEntry().getValue();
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

  /**
   * About what operators will make of the input that its tables have taken already. Tables are far
   * quicker, and a write is acknowledged by them alone, so {@link #recentBytes} shows this too
   * late.
   */
  public long owedBytes() {
    return owedBytes;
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
  void addChanges(long epoch, Batch rows) {
    unfinishedRows.add(epoch, rows.size());
    publishOwed();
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

  /** Operators have finished an epoch. {@code recoveryBytes} are kept until a cut is safe. */
  void publish(long epoch, long recoveryBytes) {
    recentBytes = inFlow.total + keptByFlowBytes + recoveryBytes;

    long rowsBefore = unfinishedRows.total;
    unfinishedRows.forgetThrough(epoch);
    long rows = rowsBefore - unfinishedRows.total;
    // An epoch with no input has had a step of a build or of expiry, which have their own pace.
    if (rows > 0) {
      double kept = FADING_ROWS / (FADING_ROWS + (double) rows);
      finishedRows = kept * finishedRows + (double) rows;
      finishedRowsBytes = kept * finishedRowsBytes + (double) bytesSinceFinish;
    }
    bytesSinceFinish = 0;
    publishOwed();
  }

  private void publishOwed() {
    owedBytes =
        (long) ((double) unfinishedRows.total * finishedRowsBytes / (finishedRows + FREE_ROWS));
  }

  private void add(long bytes) {
    handledBytes += bytes;
    newChangeBytes.addAndGet(bytes);
    unweighedBytes += bytes;
    bytesSinceFinish += bytes;
  }
}
