package dev.dunlin.sim.model;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.random.RandomGenerator;

/** The tables of the workload. A table's key is its first columns. */
public enum TableShape {
  PAYMENTS(
      "payment_id BIGINT PRIMARY KEY, merchant_id INT NOT NULL, issuer INT, card BIGINT,"
          + " amount NUMERIC(12, 2), status TEXT, paid_at TIMESTAMP NOT NULL",
      4),
  CARDS("issuer INT, card BIGINT, holder TEXT NOT NULL, risk INT, PRIMARY KEY (issuer, card)", 3),
  MERCHANTS("merchant_id INT PRIMARY KEY, region TEXT, fee INT NOT NULL", 2),
  TRANSFERS("transfer_id TEXT PRIMARY KEY, payer INT, payee INT, amount BIGINT NOT NULL", 3);

  static final long START_MICROS = 1_798_761_600_000_000L; // 2027-01-01
  static final long MINUTE_MICROS = 60_000_000;

  private static final int ISSUERS = 3;
  private static final int CARD_COUNT = 24;
  private static final int MERCHANT_COUNT = 12;
  private static final int TRANSFER_COUNT = 30;
  private static final int ACCOUNTS = 10;

  private final String columns;
  private final int counter;

  TableShape(String columns, int counter) {
    this.columns = columns;
    this.counter = counter;
  }

  /** The table's name in a family. Each family has its own tables, and views over only those. */
  public String nameIn(String family) {
    return name().toLowerCase(Locale.ROOT) + "_" + family;
  }

  public String createIn(String family) {
    return "CREATE TABLE IF NOT EXISTS " + nameIn(family) + " (" + columns + ")";
  }

  /** A column of numbers, for updates to add to. Such an update shows if it counts twice. */
  public int counter() {
    return counter;
  }

  public int keyCount(int paymentCount) {
    return switch (this) {
      case PAYMENTS -> paymentCount;
      case CARDS -> CARD_COUNT;
      case MERCHANTS -> MERCHANT_COUNT;
      case TRANSFERS -> TRANSFER_COUNT;
    };
  }

  /** A random row with the key of this number. */
  public Row draw(int key, RandomGenerator random) {
    return switch (this) {
      case PAYMENTS -> {
        // Some payments name a merchant or a card that never exists.
        int card = skewed(CARD_COUNT + 2, random);
        yield Row.of(
            key,
            skewed(MERCHANT_COUNT + 1, random),
            orNull(card % ISSUERS, random),
            orNull(card / ISSUERS, random),
            orNull(BigDecimal.valueOf(random.nextInt(-10, 60) * 175L, 2), random),
            orNull(List.of("paid", "paid", "refund", "held").get(random.nextInt(4)), random),
            START_MICROS + random.nextInt(-20, 40) * MINUTE_MICROS / 4);
      }
      case CARDS ->
          Row.of(
              key % ISSUERS,
              key / ISSUERS,
              "holder " + random.nextInt(8),
              orNull(random.nextInt(6), random));
      case MERCHANTS ->
          Row.of(key, orNull("region " + random.nextInt(4), random), random.nextInt(5));
      case TRANSFERS ->
          Row.of(
              "t" + key,
              random.nextInt(ACCOUNTS),
              random.nextInt(ACCOUNTS),
              random.nextInt(1, 1000));
    };
  }

  private static int skewed(int count, RandomGenerator random) {
    double even = random.nextDouble();
    return (int) (even * even * count);
  }

  private static Object orNull(Object value, RandomGenerator random) {
    return random.nextInt(10) == 0 ? Row.NULL : value;
  }
}
