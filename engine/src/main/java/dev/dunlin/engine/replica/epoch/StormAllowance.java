package dev.dunlin.engine.replica.epoch;

/**
 * Counts the unfinished epochs that one long version explains. They are no sign of an overload, and
 * longer epochs would only delay the views that are not waiting for that version.
 *
 * <p>A storm is a correction that revises very many rows, all in one version. In an overload every
 * version is slow, so the unfinished epochs soon outnumber those that closed behind any one.
 */
final class StormAllowance {
  /** Ten seconds of the shortest epochs. Each costs some memory until it has finished. */
  private static final int EPOCHS_MAX = 512;

  /**
   * The allowance shrinks by this much with each finished version. So a backlog that does not drain
   * comes to count as an overload.
   */
  private static final double DRAINED_PART_MIN = 0.25;

  private final int usualEpochs;
  private long finished;
  private long closedSinceFinish;
  private double epochs;

  /** A version is long once {@code usualEpochs} have closed while it was the oldest unfinished. */
  StormAllowance(int usualEpochs) {
    this.usualEpochs = usualEpochs;
  }

  void closed() {
    if (++closedSinceFinish >= usualEpochs) {
      epochs = Math.clamp((double) closedSinceFinish, epochs, EPOCHS_MAX);
    }
  }

  void finished(long version, long unfinishedCount) {
    if (version > finished) {
      epochs -= DRAINED_PART_MIN * (double) (version - finished);
      epochs = Math.clamp(epochs, 0, (double) unfinishedCount);
      closedSinceFinish = 0;
      finished = version;
    }
  }

  long epochs() {
    return (long) epochs;
  }
}
