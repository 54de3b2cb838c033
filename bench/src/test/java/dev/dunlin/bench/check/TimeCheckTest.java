package dev.dunlin.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.support.Jdbc;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class TimeCheckTest {
  @Test
  void aTimeThatLagsButMovesPasses() throws Exception {
    assertThat(problemWith("now() - INTERVAL '1 second'", Duration.ofMinutes(5))).isEmpty();
  }

  @Test
  void aTimeThatHasJustStoppedIsCaught() throws Exception {
    String stopped = "to_timestamp(%d)".formatted(Instant.now().getEpochSecond() - 1);
    assertThat(problemWith(stopped, Duration.ZERO).orElseThrow()).contains("stays behind");
  }

  @Test
  void aTimeThatIsAheadIsCaught() throws Exception {
    assertThat(problemWith("now() + INTERVAL '1 hour'", Duration.ZERO).orElseThrow())
        .contains("is ahead");
  }

  private static Optional<String> problemWith(String time, Duration patience) throws Exception {
    try (Connection cluster = DriverManager.getConnection("jdbc:duckdb:")) {
      Jdbc.execute(cluster, "CREATE MACRO version_time() AS " + time);
      return TimeCheck.problem(cluster, patience);
    }
  }
}
