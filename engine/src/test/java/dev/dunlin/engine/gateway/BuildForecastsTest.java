package dev.dunlin.engine.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.RelationId;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BuildForecastsTest {
  private static final RelationId VIEW = new RelationId(7);

  private final BuildForecasts forecasts = new BuildForecasts();

  @Test
  void aSlowStartIsForgottenAndSoIsAnEarlierTry() {
    see(0, 0);
    assertThat(forecasts.timeLeft(VIEW, 0)).isEmpty();
    see(60, 0);
    for (int second = 1; second <= 8; second++) {
      see(60 + second, second / 32.0);
    }
    assertThat(forecasts.timeLeft(VIEW, 0.25)).contains(Duration.ofSeconds(24));

    see(70, 0);
    assertThat(forecasts.timeLeft(VIEW, 0)).isEmpty();
  }

  private void see(long second, double progress) {
    forecasts.observe(1000 * second, () -> Map.of(VIEW, progress));
  }
}
