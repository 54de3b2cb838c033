package dev.dunlin.segment;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;

/**
 * One store's rows at one version, apart from their tree. It has the files open, and its own list
 * of the store's recent rows. So the tree may forget the version, and a read of any length holds
 * back no other store's memory. Any one thread at a time may read it.
 */
public final class PinnedRows implements AutoCloseable {
  final Sources sources;
  private final RowSet rows;
  private final Users users;
  private final long heapBytes;
  private final AtomicBoolean isClosed = new AtomicBoolean();

  /** {@code release} lets go of the files. */
  PinnedRows(RowSet store, Sources live, Runnable release) {
    users = new Users(release);
    sources = live.detached();
    rows = store.reading(sources);
    heapBytes = sources.heapBytes();
  }

  /** The store as it was pinned, whatever version is asked for. It takes no rows. */
  public RowSet rows() {
    return rows;
  }

  /** The rows that were not in files yet. The tree has most of them too, for some seconds. */
  public long heapBytes() {
    return heapBytes;
  }

  /** Does a read that another thread's {@link #close} may overtake. Empty if that came first. */
  public <T> Optional<T> whileOpen(Supplier<T> read) {
    if (!users.tryJoin()) {
      return Optional.empty();
    }
    try {
      return Optional.of(read.get());
    } finally {
      users.leave();
    }
  }

  /** Any thread may call, also more than once. */
  @Override
  public void close() {
    if (!isClosed.getAndSet(true)) {
      users.leave();
    }
  }
}
