package dev.dunlin.bench;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;

/** Gives the payments a retention for the length of a run. */
final class Retention {
  /** More than the clocks of the nodes and of this machine may differ by. */
  private static final Duration SKEW = Duration.ofSeconds(2);

  /** From this position on, the payments are exactly those with a time from {@code start} on. */
  record End(LocalDateTime start, long position) {}

  private Retention() {}

  static void begin(String address, Duration retention) {
    try (Connection connection = Jdbc.connect(address)) {
      Jdbc.execute(
          connection,
          "ALTER TABLE payments SET (event_time = 'event_time', retention = '%d seconds', timezone = 'UTC')"
              .formatted(retention.toSeconds()));
    } catch (SQLException e) {
      throw new BenchException("could not set the retention", e);
    }
  }

  /** Each shard expires in its own time, so it deletes the last few seconds' worth itself. */
  static End end(String address, Duration retention) {
    try (Connection connection = Jdbc.connect(address)) {
      Jdbc.execute(connection, "ALTER TABLE payments RESET (retention)");
      LocalDateTime start =
          LocalDateTime.now(ZoneOffset.UTC)
              .minus(retention)
              .plus(SKEW)
              .truncatedTo(ChronoUnit.SECONDS);
      Jdbc.execute(connection, "DELETE FROM payments WHERE event_time < '%s'".formatted(start));
      return new End(start, Jdbc.number(connection, "SHOW min_version"));
    } catch (SQLException e) {
      throw new BenchException("could not end the retention", e);
    }
  }
}
