package dev.dunlin.bench.check;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Which payments are left after a run with a retention: from {@code position} on, exactly those
 * with a time from {@code start} on. All that the benchmark knows of the rule of expiry is here.
 *
 * <p>A table has its rows from its horizon on, and a view lacks the groups of the short windows
 * that start before that. A very long retention stops the horizon.
 *
 * <p>Nodes of format 6 have no horizon. Each shard expires rows in its own time, and every view
 * equals its query over the rest. There the retention is reset, and the ragged edge is deleted.
 *
 * @param shortWindowMax the longest window that leaves whole
 * @param moveMax the most that a revision has changed a payment's time
 */
public record Kept(LocalDateTime start, Duration shortWindowMax, long position, Duration moveMax) {
  private static final Pattern WINDOW =
      Pattern.compile(
          "(date_(?:bin|trunc)\\([^()]*event_time[^()]*\\)) AS window_start.*? FROM (payments|kept)\\b");

  private static final Pattern LENGTH = Pattern.compile("'(?:([0-9.]+) )?([a-z]+?)s?'");
  private static final Pattern PAYMENTS = Pattern.compile("\\b(FROM|JOIN) (payments|kept)\\b");
  private static final String UNDEFINED_FUNCTION = "42883";

  private static final Duration PATIENCE = Duration.ofMinutes(5);

  /** Gives the payments a retention. */
  public static void begin(String address, Duration retention) {
    try (Connection connection = Jdbc.connect(address)) {
      Jdbc.execute(
          connection,
          "ALTER TABLE payments SET (event_time = 'event_time', retention = '%d seconds', timezone = 'UTC')"
              .formatted(retention.toSeconds()));
    } catch (SQLException e) {
      throw new BenchException("could not set the retention", e);
    }
  }

  /** Stops the expiry. Call it soon after the last write, since payments go on leaving. */
  public static Kept end(String address, Duration retention, Duration moveMax)
      throws InterruptedException {
    try (Connection connection = Jdbc.connect(address)) {
      awaitExpiry(connection, ago(retention.plus(retention.dividedBy(4))));
      if (horizon(connection).isPresent()) {
        awaitStep(connection, retention.dividedBy(4));
        Jdbc.execute(connection, "ALTER TABLE payments SET (retention = '1 year')");
        LocalDateTime horizon = horizon(connection).orElseThrow();
        if (horizon.isAfter(ago(retention.minus(TimeCheck.SKEW)))) {
          throw new BenchException("payments up to " + horizon + " have expired too early");
        }
        return new Kept(
            horizon, retention.dividedBy(4), Jdbc.number(connection, "SHOW min_version"), moveMax);
      }
      Jdbc.execute(connection, "ALTER TABLE payments RESET (retention)");
      LocalDateTime start = ago(retention.minus(TimeCheck.SKEW));
      Jdbc.execute(connection, "DELETE FROM payments WHERE event_time < '%s'".formatted(start));
      return new Kept(start, Duration.ZERO, Jdbc.number(connection, "SHOW min_version"), moveMax);
    } catch (SQLException e) {
      throw new BenchException("could not end the retention", e);
    }
  }

  /** The same with another start. */
  Kept from(LocalDateTime other) {
    return new Kept(other, shortWindowMax, position, moveMax);
  }

  /** What a payment must meet to count in the views, in SQL. */
  String condition() {
    return "event_time >= '%s'".formatted(start);
  }

  /** A view's query, less the windows that have left it. */
  String withoutLeftWindows(String select) {
    return WINDOW
        .matcher(select)
        .replaceAll(found -> {
          String rest = restOfBlock(select, found.end());
          if (lengthOf(found.group(1)).compareTo(shortWindowMax) > 0
              || !rest.contains("GROUP BY")
              || PAYMENTS.matcher(rest).find()) {
            return Matcher.quoteReplacement(found.group());
          }
          return Matcher.quoteReplacement(
              "%s(SELECT * FROM %s p WHERE %s >= '%s')"
                  .formatted(
                      select.substring(found.start(), found.start(2)),
                      found.group(2),
                      found.group(1),
                      start));
        });
  }

  private static Duration lengthOf(String window) {
    MatchResult length = LENGTH.matcher(window).results().findFirst().orElseThrow();
    String name = length.group(2).replaceFirst("(micro|milli)second", "$1");
    Duration unit = ChronoUnit.valueOf(name.toUpperCase(Locale.ROOT) + "S").getDuration();
    double count = length.group(1) == null ? 1 : Double.parseDouble(length.group(1));
    return Duration.ofNanos(Math.round(count * (double) unit.toNanos()));
  }

  /** The text from a place on, up to the end of the query or subquery that it is in. */
  private static String restOfBlock(String select, int from) {
    int to = from;
    for (int depth = 0; to < select.length() && depth >= 0; to++) {
      depth += select.charAt(to) == '(' ? 1 : select.charAt(to) == ')' ? -1 : 0;
    }
    return select.substring(from, to);
  }

  public static Optional<LocalDateTime> horizon(Connection connection) throws SQLException {
    try (Statement statement = connection.createStatement();
        ResultSet row = statement.executeQuery("SELECT retention_horizon('payments')")) {
      return row.next()
          ? Optional.ofNullable(row.getObject(1, LocalDateTime.class))
          : Optional.empty();
    } catch (SQLException e) {
      if (UNDEFINED_FUNCTION.equals(e.getSQLState())) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** No version of a payment from before this time can count, or replace one that does. */
  long floorMicros() {
    return start.minus(moveMax.multipliedBy(2)).toEpochSecond(ZoneOffset.UTC) * 1_000_000;
  }

  /** Without this, the DELETE would hide a cluster that expires nothing. */
  private static void awaitExpiry(Connection connection, LocalDateTime overdue)
      throws SQLException, InterruptedException {
    String count = "SELECT count(*) FROM payments WHERE event_time < '%s'".formatted(overdue);
    long startNanos = System.nanoTime();
    while (Jdbc.number(connection, count) > 0) {
      if (System.nanoTime() - startNanos > PATIENCE.toNanos()) {
        throw new BenchException("payments from before " + overdue + " have not expired");
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  /**
   * A view that is newer than the horizon may have a window that starts before it, until the next
   * step.
   */
  private static void awaitStep(Connection connection, Duration shortWindowMax)
      throws SQLException, InterruptedException {
    Optional<LocalDateTime> first = horizon(connection);
    String count =
        "SELECT count(*) FROM payments WHERE event_time < '%s'"
            .formatted(first.orElseThrow().plus(shortWindowMax));
    boolean matters = Jdbc.number(connection, count) > 0;
    long startNanos = System.nanoTime();
    while (matters && horizon(connection).equals(first)) {
      if (System.nanoTime() - startNanos > PATIENCE.plus(shortWindowMax).toNanos()) {
        throw new BenchException("the horizon stands still at " + first.orElseThrow());
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }

  private static LocalDateTime ago(Duration span) {
    return LocalDateTime.now(ZoneOffset.UTC).minus(span).truncatedTo(ChronoUnit.SECONDS);
  }
}
