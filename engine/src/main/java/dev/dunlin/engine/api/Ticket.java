package dev.dunlin.engine.api;

import java.util.random.RandomGenerator;

/**
 * Stands for one sending of a definition, such that any node can later {@linkplain Database#settle
 * settle} it.
 *
 * @param sinceVersion one that was finished before the definition was sent
 */
public record Ticket(long number, long sinceVersion) {
  /** The tickets that gateways count up for themselves never get this far. */
  private static final long NUMBER_MIN = 3L << 61;

  public static Ticket draw(RandomGenerator random, long sinceVersion) {
    return new Ticket(random.nextLong(NUMBER_MIN, Long.MAX_VALUE), sinceVersion);
  }

  public static boolean isDrawn(long number) {
    return number >= NUMBER_MIN;
  }
}
