package dev.dunlin.node;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.List;

/**
 * Counts how this node has ended since it last got past a replay. Whatever in the log stopped it
 * would stop it again, so from some count on it replays only its tables, and views are built again.
 *
 * <p>The JVM ends at once when its heap runs out, which looks like a kill from outside. So the file
 * always holds the count that would be right if the node ended now.
 */
final class FailedStarts {
  private static final System.Logger LOG = System.getLogger(FailedStarts.class.getName());

  /** For an end on a bug, or with a heap that is nearly full. */
  private static final int OWN_FAULT = 3;

  /** For any other end in a replay. It is most likely a kill, but one huge array can do it too. */
  private static final int UNEXPLAINED = 1;

  private final int countToGiveUp;
  private final NumbersFile file;
  private volatile int count;
  private volatile boolean isReplaying;
  private boolean isCrowded;
  private boolean isFinal;

  /** If it {@code hasCulprit}, which is barred from this start on, that gets one try first. */
  FailedStarts(Path path, boolean hasCulprit) {
    countToGiveUp = (hasCulprit ? 3 : 2) * OWN_FAULT;
    file = new NumbersFile(path);
    count = file.read().stream().findFirst().orElse(0);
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

  synchronized void setCrowded(boolean crowded) {
    isCrowded = crowded;
    save();
  }

  /** The node is stopping on a bug in a shard's work. */
  synchronized void failed() {
    setCrowded(true);
    isFinal = true;
  }

  /** The node is stopping because it was asked to. */
  synchronized void close() {
    isReplaying = false;
    setCrowded(false);
    isFinal = true;
  }

  private void save() {
    int total = count + (isCrowded ? OWN_FAULT : isReplaying ? UNEXPLAINED : 0);
    if (!isFinal) {
      file.write(total == 0 ? List.of() : List.of(total));
    }
  }
}
