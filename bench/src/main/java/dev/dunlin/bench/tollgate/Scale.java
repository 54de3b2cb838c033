package dev.dunlin.bench.tollgate;

import java.time.Duration;
import java.util.Optional;

/**
 * How many cards and devices there are, and how many payments are loaded before a run.
 *
 * @param fleetHistory the payments that each fleet card has among those
 * @param retention how long payments are kept
 */
public record Scale(long cards, long history, long fleetHistory, Optional<Duration> retention) {
  public static final int MERCHANTS = 60_000;

  /** Cards 1 to 20 have so many payments that correcting one is a storm. */
  public static final int FLEET_CARDS = 20;

  /** The scale at which figures for one machine count. */
  public static final Scale FULL = new Scale(10_000_000, 5_000_000, 20_000);

  private static final Duration MOVE_MAX = Duration.ofMinutes(10);
  private static final Duration RETENTION_MIN = Duration.ofMinutes(1);

  public Scale {
    if (retention.isPresent() && (history > 0 || retention.get().compareTo(RETENTION_MIN) < 0)) {
      throw new IllegalArgumentException("a retention is at least a minute, and needs --history 0");
    }
    if (cards <= FLEET_CARDS || history < 0) {
      throw new IllegalArgumentException(
          "there must be more than " + FLEET_CARDS + " cards, and the history cannot be negative");
    }
    if (fleetHistory < 0 || fleetHistory > history / FLEET_CARDS) {
      throw new IllegalArgumentException(
          "each fleet card can have from 0 to "
              + history / FLEET_CARDS
              + " payments of this history");
    }
  }

  public Scale(long cards, long history, long fleetHistory) {
    this(cards, history, fleetHistory, Optional.empty());
  }

  /** In a short history the fleet cards have fewer payments, in proportion. */
  public Scale(long cards, long history) {
    this(cards, history, FULL.fleetHistory * Math.min(history, FULL.history) / FULL.history);
  }

  public Scale keeping(Optional<Duration> payments) {
    return new Scale(cards, history, fleetHistory, payments);
  }

  /** The most that a revision changes a payment's time. */
  public Duration moveMax() {
    return retention
        .map(kept -> kept.dividedBy(20))
        .filter(move -> move.compareTo(MOVE_MAX) < 0)
        .orElse(MOVE_MAX);
  }

  public boolean isFull() {
    return cards >= FULL.cards && history >= FULL.history;
  }

  public long initialRows(Table table) {
    return switch (table) {
      case MERCHANTS -> MERCHANTS;
      case CARDS, DEVICES -> cards;
      case PAYMENTS -> history;
    };
  }
}
