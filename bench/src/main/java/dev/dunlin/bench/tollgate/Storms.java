package dev.dunlin.bench.tollgate;

import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;

/** The extra inputs of the storm scenario. It remembers them, so that each is a real change. */
public final class Storms {
  public static final Duration GAP = Duration.ofSeconds(5);
  private static final int GREAT_EVERY = 12;
  private static final int BUSIEST_MERCHANT = 1;

  private static final Pattern TABLES = Pattern.compile("(?i)\\b(?:cards|merchants)\\b");

  private final Parties parties;
  private final int[] flips = new int[Scale.FLEET_CARDS];
  private int count;

  public Storms(long seed) {
    parties = new Parties(seed);
  }

  /** Whether a query names a table that storms revise. */
  public static boolean touch(StandingQuery query) {
    return TABLES.matcher(query.select()).find();
  }

  /** Whether the last storm was of all the fleet cards and a merchant. */
  public boolean wasGreat() {
    return count % GREAT_EVERY == 0;
  }

  /**
   * One fleet card flips. Every twelfth time they all do, and the busiest merchant changes its
   * tier.
   */
  public List<Inputs> next(long plannedNanos) {
    InputsBuilder cards = new InputsBuilder(Table.CARDS, 0);
    InputsBuilder merchants = new InputsBuilder(Table.MERCHANTS, 0);
    count++;
    boolean isGreat = wasGreat();
    for (int card = 0; card < flips.length; card++) {
      if (isGreat || card == count % flips.length) {
        flips[card]++;
        parties.addCard(
            cards.next(plannedNanos, true), card + 1L, flips[card] % 2 == 1, flips[card]);
      }
    }
    if (isGreat) {
      parties.addMerchant(
          merchants.next(plannedNanos, true), BUSIEST_MERCHANT, count / GREAT_EVERY);
    }
    return InputsBuilder.build(cards, merchants);
  }
}
