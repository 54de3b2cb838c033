package dev.dunlin.sim.world;

import java.util.random.RandomGenerator;

/**
 * How long something takes: mostly up to {@code usualMicros}, and once in {@code stallOneIn} up to
 * {@code stallMicros}.
 */
public record Delay(long usualMicros, int stallOneIn, long stallMicros) {
  public long draw(RandomGenerator random) {
    return 1 + random.nextLong(random.nextInt(stallOneIn) == 0 ? stallMicros : usualMicros);
  }
}
