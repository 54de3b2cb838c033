package dev.dunlin.bench.check;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/**
 * Which payments are left after a run with a retention: from {@code position} on, exactly those
 * with a time from {@code start} on. All that the benchmark knows of the rule of expiry is here.
 *
 * <p>Each shard expires rows in its own time, and every view equals its query over the rest. So the
 * rows at a position are known only once the retention is off, and the ragged edge is deleted.
 *
 * @param moveMax the most that a revision has changed a payment's time
 */
public record Kept(LocalDateTime start, long position, Duration moveMax) {
  /** More than the clocks of the nodes and of this machine may differ by. */
  private static final Duration SKEW = Duration.ofSeconds(2);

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
      Jdbc.execute(connection, "ALTER TABLE payments RESET (retention)");
      LocalDateTime start = ago(retention.minus(SKEW));
      Jdbc.execute(connection, "DELETE FROM payments WHERE event_time < '%s'".formatted(start));
      return new Kept(start, Jdbc.number(connection, "SHOW min_version"), moveMax);
    } catch (SQLException e) {
      throw new BenchException("could not end the retention", e);
    }
  }

  /** What a payment must meet to count in the views, in SQL. */
  String condition() {
    return "event_time >= '%s'".formatted(start);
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

  private static LocalDateTime ago(Duration span) {
    return LocalDateTime.now(ZoneOffset.UTC).minus(span).truncatedTo(ChronoUnit.SECONDS);
  }
}
