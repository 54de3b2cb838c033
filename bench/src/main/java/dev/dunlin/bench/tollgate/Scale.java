package dev.dunlin.bench.tollgate;

import java.time.Duration;
import java.util.Optional;

/**
 * How many cards and devices there are, and how many payments are loaded before a run.
 *
 * @param fleetHistory the payments that each fleet card has among those
 * @param retention how long payments are kept
 * @param model present in the hour-six scenario
 * @param trueSize present in the true-size scenario
 */
public record Scale(
    long cards,
    long history,
    long fleetHistory,
    Optional<Duration> retention,
    Optional<Model> model,
    Optional<TrueSize> trueSize) {
  public static final int MERCHANTS = 60_000;

  /** Cards 1 to 20 have so many payments that correcting one is a storm. */
  public static final int FLEET_CARDS = 20;

  /** The scale at which figures for one machine count. */
  public static final Scale FULL = new Scale(10_000_000, 5_000_000, 20_000);

  private static final Duration MOVE_MAX = Duration.ofMinutes(10);
  private static final Duration RETENTION_MIN = Duration.ofMinutes(1);

  public Scale {
    if (retention.isPresent()
        && model.isEmpty()
        && trueSize.isEmpty()
        && (history > 0 || retention.get().compareTo(RETENTION_MIN) < 0)) {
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
    this(cards, history, fleetHistory, Optional.empty(), Optional.empty(), Optional.empty());
  }

  /** In a short history the fleet cards have fewer payments, in proportion. */
  public Scale(long cards, long history) {
    this(cards, history, FULL.fleetHistory * Math.min(history, FULL.history) / FULL.history);
  }

  /** The hour-six scenario starts with no payments. */
  public static Scale of(Model model, long cards) {
    return new Scale(
        cards, 0, 0, Optional.of(model.sixHours()), Optional.of(model), Optional.empty());
  }

  public static Scale of(TrueSize size) {
    Scale usual = new Scale(size.model().cards(), size.payments());
    return new Scale(
        usual.cards,
        usual.history,
        usual.fleetHistory,
        Optional.of(TrueSize.RETENTION),
        Optional.empty(),
        Optional.of(size));
  }

  public Scale keeping(Optional<Duration> payments) {
    return new Scale(cards, history, fleetHistory, payments, model, trueSize);
  }

  /** The most that a revision changes a payment's time. */
  public Duration moveMax() {
    Duration usual = shorten(MOVE_MAX);
    return retention
        .map(kept -> kept.dividedBy(20))
        .filter(move -> move.compareTo(usual) < 0)
        .orElse(usual);
  }

  /**
   * How old a payment may be when it is sent, if there is a retention. The rest of the retention is
   * the time that its write has for being saved.
   */
  public Optional<Duration> reach() {
    return model
        .map(Model::reach)
        .or(() -> trueSize.map(_ -> TrueSize.REACH))
        .or(() -> retention.map(kept -> kept.multipliedBy(17).dividedBy(20)));
  }

  /** How long one of the customer's spans of time lasts at this scale. */
  Duration shorten(Duration span) {
    return model.isPresent() ? model.get().shorten(span) : span;
  }

  /** The id of the card, and of the device, with this number. Both count from 1. */
  long cardId(long rank) {
    return model.isPresent() || trueSize.isPresent() ? Model.spreadCard(rank, cards) : rank;
  }

  /** What says which of the customer's merchants are in use, unless all are. */
  Optional<Model> spread() {
    return model.or(() -> trueSize.map(TrueSize::model));
  }

  public boolean isFull() {
    if (trueSize.isPresent()) {
      return trueSize.get().share() == 1;
    }
    return model
        .map(shrunk -> shrunk.sixHours().compareTo(Model.SIX_HOURS_DEFAULT) >= 0)
        .orElse(cards >= FULL.cards && history >= FULL.history);
  }

  public long initialRows(Table table) {
    return switch (table) {
      case MERCHANTS -> MERCHANTS;
      case CARDS, DEVICES -> cards;
      case PAYMENTS -> history;
    };
  }
}
