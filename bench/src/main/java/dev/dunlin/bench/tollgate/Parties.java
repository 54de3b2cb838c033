package dev.dunlin.bench.tollgate;

import dev.dunlin.core.BatchBuilder;
import java.util.List;

/** Makes the rows of merchants, cards and devices. One thread may use it. */
final class Parties {
  static final List<String> COUNTRIES =
      List.of("US GB DE FR BR IN CA JP AU MX ES IT NL SE PL SG KR ZA NG TR".split(" ", -1));
  static final Odds COUNTRY = Odds.zipf(1, COUNTRIES.size(), 1);

  private static final Odds CATEGORY = Odds.zipf(1, 200, 1);
  private static final int FIRST_CATEGORY = 5000;
  private static final int RISK_TIERS = 5;
  private static final Odds ISSUER = Odds.zipf(1, 2000, 1);
  private static final List<String> BRANDS = List.of("visa", "mastercard", "amex", "other");
  private static final Odds BRAND = new Odds(50, 35, 10, 5);
  private static final double STOLEN_SHARE = 0.001;
  private static final List<String> SYSTEMS = List.of("ios", "android", "windows", "mac");
  private static final int RISK_SCORES = 100;

  private final Dice merchants;
  private final Dice cards;
  private final Dice devices;
  private final Dice countries;

  Parties(long seed) {
    merchants = new Dice(seed, Dice.Stream.MERCHANT);
    cards = new Dice(seed, Dice.Stream.CARD);
    devices = new Dice(seed, Dice.Stream.DEVICE);
    countries = new Dice(seed, Dice.Stream.COUNTRY);
  }

  /**
   * The first country of the card and the device with this id, as a place in {@link #COUNTRIES}.
   */
  int home(long id) {
    return COUNTRY.draw(countries.of(id));
  }

  /** {@code tierSteps} is 0 for the row as it was loaded. */
  void addMerchant(BatchBuilder rows, long id, int tierSteps) {
    Dice dice = merchants.of(id);
    rows.column(0).addLong(id);
    rows.column(1).add("Merchant " + id);
    rows.column(2).addLong(FIRST_CATEGORY + (long) CATEGORY.draw(dice));
    rows.column(3).add(COUNTRIES.get(COUNTRY.draw(dice)));
    rows.column(4).addLong(1L + (dice.nextInt(RISK_TIERS) + tierSteps) % RISK_TIERS);
    rows.endRow(1);
  }

  /** {@code flipped} swaps active and stolen, and {@code countrySteps} moves the card abroad. */
  void addCard(BatchBuilder rows, long id, boolean flipped, int countrySteps) {
    Dice dice = cards.of(id);
    rows.column(0).addLong(id);
    rows.column(1).addLong(1L + ISSUER.draw(dice));
    rows.column(2).add(COUNTRIES.get((home(id) + countrySteps) % COUNTRIES.size()));
    rows.column(3).add(BRANDS.get(BRAND.draw(dice)));
    rows.column(4).add(dice.chance(STOLEN_SHARE) == flipped ? "active" : "stolen");
    rows.endRow(1);
  }

  void addDevice(BatchBuilder rows, long id, int scoreSteps) {
    Dice dice = devices.of(id);
    rows.column(0).addLong(id);
    rows.column(1).add(SYSTEMS.get(dice.nextInt(SYSTEMS.size())));
    rows.column(2).add(COUNTRIES.get(home(id)));
    rows.column(3).addLong((dice.nextInt(RISK_SCORES) + scoreSteps) % RISK_SCORES);
    rows.endRow(1);
  }

  /** If it {@code restores}, the card gets its first row again. */
  void addRevisedCard(BatchBuilder rows, long id, boolean restores, Dice dice) {
    boolean flipped = !restores && dice.nextBoolean();
    addCard(rows, id, flipped, restores || flipped ? 0 : dice.nextInt(1, COUNTRIES.size()));
  }

  void addRevisedDevice(BatchBuilder rows, long id, boolean restores, Dice dice) {
    addDevice(rows, id, restores ? 0 : dice.nextInt(1, RISK_SCORES));
  }
}
