package dev.dunlin.engine.machine.shard;

/**
 * Tells when a shard is catching up after a change of owners. Every version waits for that, so it
 * then puts off the work that only checkpoints and unfollowed views need.
 */
final class CatchUp {
  /** A shard with no more epochs unfinished is at its usual pace. */
  private static final int UNFINISHED_MAX = 2;

  /** Some ten seconds of work. A shard that is behind for longer is overloaded. */
  private static final int SLICES_MAX = 8192;

  private final long bytesMax;
  private long firstLive;
  private int slicesLeft;

  /** It ends early once the shard holds more than this of recent changes. */
  CatchUp(long bytesMax) {
    this.bytesMax = bytesMax;
  }

  /** The epochs from this one on had not closed when the owners changed. */
  void begin(long firstLiveEpoch) {
    firstLive = firstLiveEpoch;
    slicesLeft = SLICES_MAX;
  }

  boolean isOn() {
    return slicesLeft > 0;
  }

  /** To be called before each slice of the flow's work. */
  void review(long closed, long finished, long recentBytes) {
    boolean isLevel = finished >= firstLive && closed - finished <= UNFINISHED_MAX;
    slicesLeft = isLevel || recentBytes > bytesMax ? 0 : Math.max(0, slicesLeft - 1);
  }
}
