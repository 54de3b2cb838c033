package dev.dunlin.bench.operators;

import static dev.dunlin.core.Type.BIGINT;
import static dev.dunlin.core.Type.TEXT;
import static dev.dunlin.core.Type.TIMESTAMP;

import dev.dunlin.bench.solo.Suite;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Type;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Makes events, each a function of the seed, the riders and its number, a millisecond apart. Of
 * 100, 80 are trips, 10 rate a recent trip, 4 correct one and 1 deletes one. 5 add a rider, or are
 * trips once all riders are there. A hundredth of the riders take a tenth of the trips.
 */
public record Trips(long seed, long rate, long riders) implements Suite {
  private static final List<Type> RIDER = List.of(BIGINT, BIGINT, TEXT);
  private static final List<Type> TRIP = List.of(BIGINT, BIGINT, BIGINT, BIGINT, TEXT, TIMESTAMP);
  private static final List<Type> RATING = List.of(BIGINT, BIGINT, BIGINT, BIGINT, TIMESTAMP);
  private static final List<String> TIERS = List.of("basic", "plus", "business");
  private static final long START_MILLIS = Instant.parse("2027-01-01T00:00:00Z").toEpochMilli();
  private static final int RIDER_EVERY = 20;
  private static final int RECENT_EVENTS = 2000;
  private static final int DISTRICTS = 300;

  public Trips {
    if (riders < 1) {
      throw new IllegalArgumentException("there must be at least one key");
    }
  }

  @Override
  public List<TableRows> events(long from, long to) {
    BatchBuilder people = new BatchBuilder(RIDER, 0);
    BatchBuilder trips = new BatchBuilder(TRIP, (int) (to - from));
    BatchBuilder ratings = new BatchBuilder(RATING, 0);
    for (long event = from; event < to; event++) {
      RandomGenerator dice = dice(~event);
      long recent = event - dice.nextLong(Math.min(RECENT_EVENTS, event + 1));
      int kind = dice.nextInt(95);
      if (event % RIDER_EVERY == 0 && event / RIDER_EVERY < riders) {
        people.add(
            1,
            event / RIDER_EVERY,
            dice.nextLong(DISTRICTS),
            TIERS.get(dice.nextInt(TIERS.size())));
      } else if (kind < 10) {
        ratings.add(1, event, recent, rider(recent), dice.nextLong(1, 6), micros(event));
      } else {
        long id = kind < 15 ? recent : event;
        trips.add(
            kind == 10 ? -1 : 1,
            id,
            rider(id),
            dice.nextLong(DISTRICTS),
            dice.nextLong(100, 10_000),
            "cab-" + dice.nextInt(20_000),
            micros(id));
      }
    }
    return Stream.of(
            new TableRows("riders", RIDER, people.build()),
            new TableRows("trips", TRIP, trips.build()),
            new TableRows("ratings", RATING, ratings.build()))
        .filter(inputs -> !inputs.rows().isEmpty())
        .toList();
  }

  private long rider(long trip) {
    double place = dice(trip).nextDouble();
    return (long) (place * place * (double) riders);
  }

  private RandomGenerator dice(long number) {
    return new SplittableRandom(Hashing.combine(Hashing.combine(0, seed), number));
  }

  private static long micros(long event) {
    return (START_MILLIS + event) * 1000;
  }
}
