package dev.dunlin.node;

import com.sun.management.ThreadMXBean;
import dev.dunlin.core.meter.StatementMemory;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The host of a thread that runs shards, and so their views. */
final class WorkerHost extends ThreadHost {
  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final int NO_OPERATOR = -1;

  /** Rows of this size take a worker a few tenths of a second to send, apply and save. */
  private static final long BURST_BYTES_MAX = 8 << 20;

  private static final long JUST_NANOS = 2_000_000_000;

  private final long threadId = Thread.currentThread().threadId();
  private final long viewBytesMax;
  private final Suspects suspects;
  private final AtomicInteger running = new AtomicInteger(NO_OPERATOR);

  private @Nullable Object slowCall;
  private long slowAtNanos;

  // The watcher's own.
  private int watched = NO_OPERATOR;
  private long allocatedBytes;
  private long allocatedBeforeBytes;

  /** Call on the thread. */
  WorkerHost(StatementMemory memory, Background background, long viewBytesMax, Suspects suspects) {
    super(memory, background);
    this.viewBytesMax = viewBytesMax;
    this.suspects = suspects;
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
  public void noteSlow(Object call) {
    slowCall = call;
    slowAtNanos = System.nanoTime();
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // All shards run the same compiled call.
  public boolean wasJustSlow(Object call) {
    return call == slowCall && System.nanoTime() - slowAtNanos < JUST_NANOS;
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
}
