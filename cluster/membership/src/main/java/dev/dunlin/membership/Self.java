package dev.dunlin.membership;

import dev.dunlin.core.Loop;
import dev.dunlin.overlay.Origin;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/**
 * This process, and its ways to the outside.
 *
 * @param post sends a letter, to this node too
 */
record Self(
    Origin origin,
    long process,
    Loop loop,
    RandomGenerator random,
    BiConsumer<String, Letter> post) {
  /** Earlier than any reading of a clock, and safe to subtract from one. */
  static final long LONG_AGO = Long.MIN_VALUE / 2;

  /** Later than any reading of a clock, and safe to add a wait to. */
  static final long NEVER = Long.MAX_VALUE / 2;

  String address() {
    return origin.address();
  }

  long now() {
    return loop.nowMillis();
  }
}
