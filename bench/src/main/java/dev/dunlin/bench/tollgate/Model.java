package dev.dunlin.bench.tollgate;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Hashing;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How the hour-six scenario shrinks the customer's six hours to fit a short run. Time passes
 * faster, and fewer cards and merchants are in use, so that each window of one is as full as the
 * customer's. One id stands for a whole stride of ids, so filters on ids keep their shares.
 *
 * @param sixHours how long the customer's six hours take, which is the retention of the payments
 * @param payments how many are kept once the table is full
 */
public record Model(Duration sixHours, long payments) {
  public static final Duration SIX_HOURS_DEFAULT = Duration.ofMinutes(3);

  private static final Duration SIX_HOURS = Duration.ofHours(6);
  private static final Duration SIX_HOURS_MIN = Duration.ofSeconds(6);
  private static final Duration TIME_TO_SAVE_MIN = Duration.ofSeconds(2);
  private static final long CUSTOMER_PAYMENTS = 32_400_000_000L;
  private static final long CUSTOMER_CARDS = 60_000_000;

  private static final Map<String, Duration> UNITS =
      Map.of(
          "second", Duration.ofSeconds(1),
          "minute", Duration.ofMinutes(1),
          "hour", Duration.ofHours(1),
          "day", Duration.ofDays(1));
  private static final Pattern TRUNCATION =
      Pattern.compile("(?i)date_trunc\\('(second|minute|hour|day)',\\s*([\\w.]+)\\)");
  private static final Pattern INTERVAL =
      Pattern.compile("(?i)INTERVAL\\s+'(\\d{1,9}) (second|minute|hour|day)s?'");
  private static final Pattern UNSCALED =
      Pattern.compile("(?i)\\bdate_trunc\\b|\\bINTERVAL\\b(?! '\\d+ microseconds')");

  public Model {
    if (sixHours.compareTo(SIX_HOURS_MIN) < 0 || sixHours.compareTo(SIX_HOURS) > 0) {
      throw new IllegalArgumentException("in hour-six, the retention is from 6 s to 6 hours");
    }
  }

  /** The report's unit of time. It is a minute unless the run is scaled. */
  public Duration period() {
    return sixHours.dividedBy(3);
  }

  /** The fleet cards, and one card for each 540 payments. */
  public long cards() {
    return Scale.FLEET_CARDS + Math.max(1, payments / (CUSTOMER_PAYMENTS / CUSTOMER_CARDS));
  }

  /**
   * How old a payment may be when it is sent. The last ninth, 20 s, is left out because the
   * engine's times do not shrink: a write has that long to be saved, and takes an extra step if one
   * of its rows has under 15 s left. At the customer hardly any has.
   */
  Duration reach() {
    return sixHours.minus(Collections.max(List.of(sixHours.dividedBy(9), TIME_TO_SAVE_MIN)));
  }

  /** The same query with shorter windows. Throws if it has a span of time in an unknown form. */
  public StandingQuery shorten(StandingQuery query) {
    String binned =
        TRUNCATION
            .matcher(query.select())
            .replaceAll("date_bin(INTERVAL '1 $1', $2, TIMESTAMP '2000-01-01 00:00:00')");
    String select = INTERVAL.matcher(binned).replaceAll(this::shortenInterval);
    Matcher unscaled = UNSCALED.matcher(select);
    if (unscaled.find()) {
      throw new IllegalArgumentException(
          "hour-six cannot shorten the %s in %s: write date_trunc('minute', column) or INTERVAL '5 minutes'"
              .formatted(unscaled.group(), query.name()));
    }
    return new StandingQuery(query.name(), select);
  }

  /** How long one of the customer's spans of time lasts here. */
  Duration shorten(Duration span) {
    return span.multipliedBy(sixHours.toSeconds()).dividedBy(SIX_HOURS.toSeconds());
  }

  /** The id of card number {@code rank} of so many, counted from 1. */
  static long spreadCard(long rank, long cards) {
    long stride = Math.max(1, CUSTOMER_CARDS / cards);
    return rank <= Scale.FLEET_CARDS
        ? rank
        : Scale.FLEET_CARDS + 1 + within(rank - Scale.FLEET_CARDS - 1, stride);
  }

  /** The place that stands for all places near this one, among so many merchants. */
  long spreadMerchant(long place, long places) {
    long stride = Math.clamp(CUSTOMER_PAYMENTS / payments, 1, places);
    return Math.min(places - 1, within(place / stride, stride));
  }

  /** A scattered place in the stride with this number, so that no remainder is favoured. */
  private static long within(long number, long stride) {
    return number * stride + Math.floorMod(Hashing.combine(stride, number), stride);
  }

  private String shortenInterval(MatchResult interval) {
    Duration span =
        requireNonNull(UNITS.get(interval.group(2).toLowerCase(Locale.ROOT)))
            .multipliedBy(Long.parseLong(interval.group(1)));
    return "INTERVAL '%d microseconds'".formatted(shorten(span).toNanos() / 1000);
  }
}
