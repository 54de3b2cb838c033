package dev.dunlin.core.meter;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Meters one statement's work on a shard or a gateway, and stops it with an error for the client.
 * That is safe only in work that changes no state. One thread at a time uses it.
 */
public final class StatementMeter extends Meter implements AutoCloseable {
  /** So that small queries are answered while large ones fill the node's memory. */
  private static final long ALWAYS_BYTES = 1 << 20;

  private final StatementMemory memory = MeterHost.current().statementMemory();
  private final BooleanSupplier isCanceled;
  private final AtomicLong statementBytes;
  private MeterHost host = MeterHost.current();
  private long deadlineNanos = Long.MAX_VALUE;
  private long heldBytes;
  private boolean isClosed;

  /** The long values that functions have made in this step, which are garbage after it. */
  private long grownBytes;

  /** Unwinds a step that has used up its time. */
  private static final class OutOfTime extends RuntimeException {
    private static final long serialVersionUID = 1L;

    OutOfTime() {
      super(null, null, false, false);
    }
  }

  /**
   * @param isCanceled may become true on any thread
   * @param statementBytes what the statement's meters on all of this node's shards hold together
   */
  public StatementMeter(BooleanSupplier isCanceled, AtomicLong statementBytes) {
    this.statementBytes = statementBytes;
    this.isCanceled = isCanceled;
  }

  /** Does a step of the statement on this thread, for as long as it takes. */
  public <T> T step(Supplier<T> work) {
    host = MeterHost.current();
    try {
      return during(work);
    } finally {
      charge(-grownBytes);
      grownBytes = 0;
    }
  }

  /** Does a step on a thread that others wait for, and gives it up after this much CPU time. */
  public <T> Optional<T> stepWithin(long nanos, Supplier<T> work) {
    deadlineNanos = MeterHost.current().cpuNanos() + nanos;
    try {
      return Optional.of(step(work));
    } catch (OutOfTime _) {
      return Optional.empty();
    } finally {
      deadlineNanos = Long.MAX_VALUE;
    }
  }

  public synchronized boolean isSmall() {
    return heldBytes <= ALWAYS_BYTES;
  }

  @Override
  public long nanos() {
    return host.cpuNanos();
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long moreBytes) {
    if (moreBytes > 0) {
      grownBytes += moreBytes;
      charge(moreBytes);
    }
    check();
  }

  @Override
  public void copied(long bytes) {
    grownBytes += bytes;
    charge(bytes);
  }

  @Override
  public void check() {
    host.yieldIfDue();
    if (isCanceled.getAsBoolean()) {
      throw new SqlException(SqlState.CANCELED, "the statement was canceled");
    }
    if (deadlineNanos != Long.MAX_VALUE && host.cpuNanos() > deadlineNanos) {
      throw new OutOfTime();
    }
  }

  @Override
  public synchronized void charge(long bytes) {
    if (isClosed) {
      return;
    }
    heldBytes += bytes;
    boolean fits = memory.add(bytes);
    if (statementBytes.addAndGet(bytes) > memory.statementBytesMax() && bytes > 0) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED,
              "the query is too large: its rows, groups and long texts take over %d MB"
                  .formatted(memory.statementBytesMax() >> 20))
          .withDetail("Narrow it with WHERE or LIMIT, or make it a materialized view.");
    }
    // What fills it may be other queries, or the parts of this one that wait on its gateway.
    if (!fits && bytes > 0 && !(isSmall() && memory.admitsSmall(heldBytes))) {
      throw new SqlException(SqlState.OUT_OF_MEMORY, "a node has no memory left for this query")
          .withDetail("Try again later, or ask for fewer rows.");
    }
  }

  /** Gives back all that it holds. Any thread may call, also during a step. */
  @Override
  public synchronized void close() {
    charge(-heldBytes);
    isClosed = true;
  }
}
