package dev.dunlin.checkpoint;

import dev.dunlin.core.Loop;

/** Gives one kind of a node's traffic its turns, one after another. */
final class Pacer {
  /** How long the turn is for some bytes of a delta. */
  interface Price {
    double millis(long bytes, long deltaBytes);
  }

  private final Loop clock;
  private final Price price;
  private double freeAtMillis = Double.NEGATIVE_INFINITY;

  Pacer(Loop clock, Price price) {
    this.clock = clock;
    this.price = price;
  }

  /** How long until the next turn. */
  long waitMillis() {
    return (long) Math.max(0, freeAtMillis - (double) clock.nowMillis());
  }

  /** Gives no turn for this long. */
  void pause(long millis) {
    freeAtMillis = Math.max(freeAtMillis, (double) (clock.nowMillis() + millis));
  }

  /** Takes the next turn. */
  void spend(long bytes, long deltaBytes) {
    freeAtMillis =
        Math.max(freeAtMillis, (double) clock.nowMillis()) + price.millis(bytes, deltaBytes);
  }
}
