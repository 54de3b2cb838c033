package dev.dunlin.bench.tollgate;

/**
 * How many cards and devices there are, and how many payments are loaded before a run.
 *
 * @param fleetHistory the payments that each fleet card has among those
 */
public record Scale(long cards, long history, long fleetHistory) {
  public static final int MERCHANTS = 60_000;

  /** Cards 1 to 20 have so many payments that correcting one is a storm. */
  public static final int FLEET_CARDS = 20;

  /** The scale at which figures for one machine count. */
  public static final Scale FULL = new Scale(10_000_000, 5_000_000, 20_000);

  public Scale {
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

  /** In a short history the fleet cards have fewer payments, in proportion. */
  public Scale(long cards, long history) {
    this(cards, history, FULL.fleetHistory * Math.min(history, FULL.history) / FULL.history);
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
