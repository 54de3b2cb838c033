package dev.dunlin.core.meter;

import java.util.List;

/**
 * What a thread that runs queries gives its meters. The node binds one to each such thread. This
 * base class has no clock and no limits, so a thread without a host works deterministically.
 */
public class MeterHost {
  /**
   * The property saves the readings of the clocks, by a gain that was not recorded. It is off
   * because a careless query can then stop its node. Turn it on only to test such a stop, or to
   * time the meters. See journal/meters.md.
   */
  public static final boolean IS_METERING = !Boolean.getBoolean("dunlin.unmetered");

  private static final MeterHost NONE = new MeterHost(new StatementMemory(Long.MAX_VALUE / 4));
  private static final ScopedValue<MeterHost> CURRENT = ScopedValue.newInstance();

  private final StatementMemory statementMemory;

  protected MeterHost(StatementMemory statementMemory) {
    this.statementMemory = statementMemory;
  }

  public static MeterHost current() {
    return CURRENT.orElse(NONE);
  }

  /** Does some work with this as the current host. */
  public final void during(Runnable work) {
    ScopedValue.where(CURRENT, this).run(work);
  }

  /** That of the whole node. */
  public final StatementMemory statementMemory() {
    return statementMemory;
  }

  /** The CPU time of this thread. A pause, a collection or a busy neighbour does not count. */
  public long cpuNanos() {
    return 0;
  }

  public long elapsedNanos() {
    return 0;
  }

  /**
   * Runs a task on a thread that no epoch waits for, with a host of its own.
   *
   * @param turnsHad about how much its query has run or will. Those with less go first
   */
  public void runInBackground(long turnsHad, Runnable task) {
    task.run();
  }

  /** Lets other background tasks have their turn, if this is one and has had its own. */
  public void yieldIfDue() {}

  /**
   * The memory that one view may fill on one shard in a burst, if its input does not explain it.
   */
  public long viewBytesMax() {
    return Long.MAX_VALUE / 4;
  }

  /** The same for rows, which take the later stages long however large the heap is. */
  public long burstBytesMax() {
    return viewBytesMax();
  }

  /**
   * What one stage may hold of one epoch's rows on a shard, which has this part of the node's
   * memory for recent changes.
   */
  public long passBytesMax(long recentBytesMax) {
    return recentBytesMax;
  }

  /** What one partition may take while a build reads it. */
  public long partitionBytesMax() {
    return Long.MAX_VALUE;
  }

  /** How much of one relation's version a shard may send to subscribers unasked. */
  public long pushBytesMax(long usualBytes) {
    return usualBytes;
  }

  /**
   * Tells the node's other shards what a meter has stopped, so that they need not find it out too.
   */
  public void noteStop(Object stop) {}

  /** Reports an exception that has halted views, and not the node. */
  public void noteFailure(RuntimeException failure) {}

  /** The node's latest such notes. It is the same object until another comes. */
  public List<Object> stops() {
    return List.of();
  }

  /** Whether this operator was at work when the node stopped by itself, more than once. */
  public boolean isBarred(int operator) {
    return false;
  }

  /** Whether the node's replays have failed so often that it must give up its views. */
  public boolean replaysTablesOnly() {
    return false;
  }

  /** Operators are about to replay some input. */
  public void noteReplay() {}

  /** Nothing that the node may have had to replay will be replayed again. */
  public void noteRecovered() {}

  /** An operator has been given so many rows. A simulated thread takes its time over them. */
  public void noteRows(int rowCount) {}

  /** Notes the operator that this thread is about to run, or with -1 that it runs none. */
  public void running(int operator) {}
}
