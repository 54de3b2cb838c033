package dev.dunlin.node;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;

/**
 * Counts how this node has ended since it last got past a replay. Whatever in the log stopped it
 * would stop it again, so from some count on it replays only its tables, and views are built again.
 *
 * <p>A node may be killed at any time, so the file always holds the count that would be right if it
 * ended now. A JVM whose heap runs out leaves a file of its own, which the next start adds.
 */
final class FailedStarts {
  private static final System.Logger LOG = System.getLogger(FailedStarts.class.getName());

  /** For an end on a bug, or with a heap that has run out. */
  private static final int OWN_FAULT = 3;

  /**
   * For any other end in a replay. It is most likely a kill, which may be the system's, for lack of
   * memory.
   */
  private static final int UNEXPLAINED = 1;

  private final int countToGiveUp;
  private final NumbersFile file;
  private volatile int count;
  private volatile boolean isReplaying;
  private boolean isFinal;

  /** If it {@code hasCulprit}, which is barred from this start on, that gets one try first. */
  FailedStarts(Path directory, boolean hasCulprit) {
    countToGiveUp = (hasCulprit ? 3 : 2) * OWN_FAULT;
    file = new NumbersFile(directory.resolve("failed-starts"));
    boolean ranOutOfMemory = directory.resolve("out-of-memory").toFile().delete();
    count = file.read().stream().findFirst().orElse(0) + (ranOutOfMemory ? OWN_FAULT : 0);
    save();
    if (replaysTablesOnly()) {
      LOG.log(
          Level.WARNING,
          "this node has stopped again and again. If it has input to replay, it replays only its tables, and all views are built again");
    }
  }

  /** Any thread may ask. */
  boolean replaysTablesOnly() {
    return count >= countToGiveUp;
  }

  void noteReplay() {
    if (!isReplaying) {
      synchronized (this) {
        isReplaying = true;
        save();
      }
    }
  }

  synchronized void noteRecovered() {
    count = 0;
    isReplaying = false;
    save();
  }

  /** The node is stopping on a bug in a shard's work. */
  synchronized void failed() {
    count += OWN_FAULT;
    save();
    isFinal = true;
  }

  /** The node is stopping because it was asked to. */
  synchronized void close() {
    isReplaying = false;
    save();
    isFinal = true;
  }

  private void save() {
    int total = count + (isReplaying ? UNEXPLAINED : 0);
    if (!isFinal) {
      file.write(total == 0 ? List.of() : List.of(total));
    }
  }
}
