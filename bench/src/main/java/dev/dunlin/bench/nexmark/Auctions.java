package dev.dunlin.bench.nexmark;

import static dev.dunlin.core.Type.BIGINT;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.TIMESTAMP;

import dev.dunlin.bench.solo.Suite;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Makes Nexmark's events, each a function of the seed, the rate and its number. Each round of 50
 * has one person, three auctions and 46 bids, and most activity is on a few recent ones.
 */
public record Auctions(long seed, long rate) implements Suite {
  private static final List<Type> PERSON = List.of(BIGINT, TEXT, TEXT, TEXT, TEXT, TEXT, TIMESTAMP);
  private static final List<Type> AUCTION =
      List.of(BIGINT, TEXT, TEXT, BIGINT, BIGINT, TIMESTAMP, TIMESTAMP, BIGINT, BIGINT);
  private static final List<Type> BID = List.of(BIGINT, BIGINT, BIGINT, TIMESTAMP, TEXT);
  private static final List<String> STATES = List.of("AZ", "CA", "ID", "OR", "WA", "WY");
  private static final long START_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int ROUND_EVENTS = 50;
  private static final int ROUND_AUCTIONS = 3;
  private static final int OPEN_AUCTIONS = 100;
  private static final int ACTIVE_PERSONS = 1000;
  private static final int HOT_EVERY = 100;
  private static final int FIRST_CATEGORY = 10;
  private static final int CATEGORIES = 5;

  @Override
  public List<TableRows> events(long from, long to) {
    BatchBuilder persons = new BatchBuilder(PERSON, 0);
    BatchBuilder auctions = new BatchBuilder(AUCTION, 0);
    BatchBuilder bids = new BatchBuilder(BID, (int) (to - from));
    for (long event = from; event < to; event++) {
      RandomGenerator dice = new SplittableRandom(Hashing.combine(Hashing.combine(0, seed), event));
      long place = event % ROUND_EVENTS;
      if (place == 0) {
        addPerson(persons, event, dice);
      } else if (place <= ROUND_AUCTIONS) {
        addAuction(auctions, event, dice);
      } else {
        addBid(bids, event, dice);
      }
    }
    return Stream.of(
            new TableRows("person", PERSON, persons.build()),
            new TableRows("auction", AUCTION, auctions.build()),
            new TableRows("bid", BID, bids.build()))
        .filter(inputs -> !inputs.rows().isEmpty())
        .toList();
  }

  private void addPerson(BatchBuilder rows, long event, RandomGenerator dice) {
    rows.add(
        1,
        event / ROUND_EVENTS,
        text(dice, 12),
        text(dice, 20),
        text(dice, 16),
        "city " + dice.nextInt(10),
        STATES.get(dice.nextInt(STATES.size())),
        micros(event));
  }

  private void addAuction(BatchBuilder rows, long event, RandomGenerator dice) {
    long initialBid = price(dice);
    long openEvents = dice.nextLong(2L * OPEN_AUCTIONS * ROUND_EVENTS / ROUND_AUCTIONS);
    rows.add(
        1,
        event / ROUND_EVENTS * ROUND_AUCTIONS + event % ROUND_EVENTS - 1,
        text(dice, 20),
        text(dice, 100),
        initialBid,
        initialBid + price(dice),
        micros(event),
        micros(event + openEvents),
        person(event, dice),
        dice.nextLong(FIRST_CATEGORY, FIRST_CATEGORY + CATEGORIES));
  }

  private void addBid(BatchBuilder rows, long event, RandomGenerator dice) {
    long lastAuction = (event / ROUND_EVENTS + 1) * ROUND_AUCTIONS - 1;
    rows.add(
        1,
        recent(lastAuction, OPEN_AUCTIONS, 0.5, dice),
        person(event, dice),
        price(dice),
        micros(event),
        text(dice, 64));
  }

  /** Whole milliseconds, which is all that Flink's event time holds. */
  private long micros(long event) {
    return (START_MILLIS + event * 1000 / rate) * 1000;
  }

  private static long person(long event, RandomGenerator dice) {
    return recent(event / ROUND_EVENTS, ACTIVE_PERSONS, 0.75, dice);
  }

  /** The latest hot id, or else any of the last few. */
  private static long recent(long lastId, int count, double hotShare, RandomGenerator dice) {
    return dice.nextDouble() < hotShare
        ? lastId / HOT_EVERY * HOT_EVERY
        : lastId - dice.nextLong(Math.min(count, lastId + 1));
  }

  /** In cents, from one dollar to a million. */
  private static long price(RandomGenerator dice) {
    return Math.round(100 * StrictMath.pow(10, dice.nextDouble(6)));
  }

  private static String text(RandomGenerator dice, int length) {
    byte[] bytes = new byte[length / 2];
    dice.nextBytes(bytes);
    return HexFormat.of().formatHex(bytes);
  }
}
