package dev.dunlin.rows.room;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.disk.MemoryScratch;
import dev.dunlin.core.disk.Scratch;
import dev.dunlin.core.meter.MemoryAccount;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;

/**
 * The memory that all of a node's sessions may hold: messages as they come, statements as they are
 * parsed, the rows of a COPY until they are saved, results until they are read, and prepared
 * statements and portals until they are closed.
 */
public final class ClientMemory {
  private static final int ALWAYS_PART = 16_384;
  private static final int LASTING_PART = 4;
  private static final int TRANSACTION_PART = 16;

  private final long bytesMax;
  private final Scratch disk;
  private final FilterMemory filters;
  private final MemoryAccount heldByAll;

  /** With no disk to spill to. */
  public ClientMemory(long bytesMax) {
    this(new MemoryAccount(bytesMax), new MemoryAccount(bytesMax), new MemoryScratch(() -> true));
  }

  public ClientMemory(Memory memory, MemoryUse use, Scratch disk) {
    this(memory.of(use), memory.of(MemoryUse.FILTERS), disk);
  }

  private ClientMemory(MemoryAccount heldByAll, MemoryAccount ofFilters, Scratch disk) {
    this.heldByAll = heldByAll;
    this.disk = disk;
    bytesMax = heldByAll.bytesMax();
    filters = new FilterMemory(ofFilters);
  }

  /** Past this, a transaction's writes go to {@link #disk}. */
  public long transactionBytesMax() {
    return bytesMax / TRANSACTION_PART;
  }

  /** Past this, the rows of a COPY are treated as a transaction's. */
  public long copyBytesMax() {
    return bytesMax / 2;
  }

  public FilterMemory filters() {
    return filters;
  }

  public Scratch disk() {
    return disk;
  }

  /** {@code what} is for errors, as in "this COPY". */
  public Share open(String what) {
    return new Share(what, bytesMax, "Split it");
  }

  /** For what a session may keep for good. One that leaks leaves room for the others. */
  public Share openLasting(String what) {
    return new Share(what, bytesMax / LASTING_PART, "Close some");
  }

  /** What one use holds. It may take more after it is closed. */
  public final class Share implements AutoCloseable {
    private final String what;
    private final long heldMax;
    private final String remedy;
    private long held;

    private Share(String what, long heldMax, String remedy) {
      this.what = what;
      this.heldMax = heldMax;
      this.remedy = remedy;
    }

    /** Throws an error for the client if there is no room, and then holds nothing. */
    public synchronized void take(long bytes) {
      try {
        grow(bytes);
      } catch (SqlException noRoom) {
        close();
        throw noRoom;
      }
    }

    /** Throws an error for the client if there is no room, and then holds what it did before. */
    public synchronized void grow(long bytes) {
      held += bytes;
      long total = heldByAll.add(bytes);
      if (held > heldMax) {
        shrink(bytes);
        throw new SqlException(
                SqlState.LIMIT_EXCEEDED,
                "%s needs more than %d MiB of memory".formatted(what, heldMax >> 20))
            .withDetail("Nothing was saved. " + remedy + ", or give the node more memory.");
      }
      // Small uses always pass, so that a client can still close what it holds.
      if ((total > bytesMax && held > bytesMax / ALWAYS_PART) || !heldByAll.admits(held)) {
        shrink(bytes);
        throw new SqlException(
                SqlState.OUT_OF_MEMORY, "others hold the memory that %s needs".formatted(what))
            .withDetail("Nothing was saved. Try again later, or on another node.");
      }
    }

    /** For what is held already. Others are refused in its place. */
    public synchronized void growAnyway(long bytes) {
      held += bytes;
      heldByAll.add(bytes);
    }

    public synchronized long heldBytes() {
      return held;
    }

    public synchronized void shrink(long bytes) {
      heldByAll.add(-bytes);
      held -= bytes;
    }

    @Override
    public synchronized void close() {
      shrink(held);
    }
  }
}
