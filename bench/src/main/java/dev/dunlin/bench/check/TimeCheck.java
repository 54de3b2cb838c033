package dev.dunlin.bench.check;

import dev.dunlin.bench.support.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/**
 * Views that read {@code now()} are recomputed at the time that the cluster names. This compares
 * that time with this machine's clock, or else a cluster whose time stood still would pass.
 */
final class TimeCheck {
  /** More than the clocks of the nodes and of this machine may differ by. */
  static final Duration SKEW = Duration.ofSeconds(2);

  private static final String SECONDS = "SELECT extract(epoch FROM version_time())::bigint";

  private TimeCheck() {}

  /** The cluster's time must reach the moment of this call, and must not be ahead of the clock. */
  static Optional<String> problem(Connection cluster, Duration patience)
      throws SQLException, InterruptedException {
    Instant asked = Instant.now();
    while (true) {
      boolean isLastTry = Instant.now().isAfter(asked.plus(patience));
      Instant time = Instant.ofEpochSecond(Jdbc.number(cluster, SECONDS));
      if (time.isAfter(Instant.now().plus(SKEW))) {
        return Optional.of("the views' time is ahead, at " + time);
      } else if (!time.isBefore(asked)) {
        return Optional.empty();
      } else if (isLastTry) {
        return Optional.of("the views' time stays behind, at " + time);
      }
      Thread.sleep(Duration.ofMillis(200));
    }
  }
}
