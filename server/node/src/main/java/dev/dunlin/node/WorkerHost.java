package dev.dunlin.node;

import com.sun.management.ThreadMXBean;
import dev.dunlin.core.Lists;
import dev.dunlin.core.meter.StatementMemory;
import java.io.UncheckedIOException;
import java.lang.System.Logger.Level;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** The host of a thread that runs shards, and so their views. */
final class WorkerHost extends ThreadHost {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final System.Logger LOG = System.getLogger(WorkerHost.class.getName());
  private static final int NO_OPERATOR = -1;

  /** Rows of this size take a worker a few tenths of a second to send, apply and save. */
  private static final long BURST_BYTES_MAX = 8 << 20;

  /** Of the heap. A one-off query may take as much. */
  private static final int PARTITION_PART = 6;

  private static final int STOPS_MAX = 256;

  private final long threadId = Thread.currentThread().threadId();
  private final long viewBytesMax;
  private final Suspects suspects;
  private final FailedStarts failedStarts;
  private final AtomicInteger running = new AtomicInteger(NO_OPERATOR);

  /** All workers share it. */
  private final AtomicReference<List<Object>> stops;

  // The watcher's own.
  private int watched = NO_OPERATOR;
  private long allocatedBytes;
  private long allocatedBeforeBytes;

  /** Call on the thread. */
  WorkerHost(
      StatementMemory memory,
      Background background,
      long viewBytesMax,
      Suspects suspects,
      FailedStarts failedStarts,
      AtomicReference<List<Object>> stops) {
    super(memory, background);
    this.stops = stops;
    this.viewBytesMax = viewBytesMax;
    this.suspects = suspects;
    this.failedStarts = failedStarts;
  }

  @Override
  public long viewBytesMax() {
    return IS_METERING ? viewBytesMax : super.viewBytesMax();
  }

  @Override
  public long burstBytesMax() {
    return IS_METERING ? Math.min(viewBytesMax, BURST_BYTES_MAX) : viewBytesMax();
  }

  @Override
  public long passBytesMax(long recentBytesMax) {
    return IS_METERING ? recentBytesMax : viewBytesMax();
  }

  @Override
  public long partitionBytesMax() {
    return IS_METERING ? Runtime.getRuntime().maxMemory() / PARTITION_PART : Long.MAX_VALUE;
  }

  @Override
  public boolean replaysTablesOnly() {
    return failedStarts.replaysTablesOnly();
  }

  @Override
  public void noteReplay() {
    failedStarts.noteReplay();
  }

  @Override
  public void noteRecovered() {
    failedStarts.noteRecovered();
  }

  @Override
  public void noteStop(Object stop) {
    stops.updateAndGet(old ->
        Lists.concat(
            old.subList(Math.max(0, old.size() + 1 - STOPS_MAX), old.size()), List.of(stop)));
  }

  @Override
  public List<Object> stops() {
    return stops.get();
  }

  @Override
  public boolean isBarred(int operator) {
    return suspects.isBarred(operator);
  }

  @Override
  public void running(int operator) {
    running.lazySet(operator);
  }

  /** A task of this thread has failed. A damaged file is no operator's fault. */
  void failed(Throwable failure) {
    boolean isOfCode =
        failure instanceof VirtualMachineError
            || failure instanceof AssertionError
            || (failure instanceof RuntimeException
                && !(failure instanceof NodeException || failure instanceof UncheckedIOException));
    if (isOfCode) {
      failedStarts.failed();
    }
    if (isOfCode && running.get() != NO_OPERATOR) {
      suspects.blame(running.get());
    }
  }

  /** The operator that it runs, if that has allocated this much since another was last seen. */
  OptionalInt glutton(long bytesMin) {
    int operator = running.get();
    if (operator != watched) {
      watched = operator;
      allocatedBeforeBytes = allocatedBytes;
    }
    allocatedBytes = THREADS.getThreadAllocatedBytes(threadId);
    return operator != NO_OPERATOR && allocatedBytes - allocatedBeforeBytes > bytesMin
        ? OptionalInt.of(operator)
        : OptionalInt.empty();
  }

  @Override
  public void noteFailure(RuntimeException failure) {
    LOG.log(Level.ERROR, "an internal error has halted a view", failure);
  }
}
