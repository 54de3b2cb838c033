package dev.dunlin.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.bench.load.Figures;
import dev.dunlin.bench.load.Trial;
import dev.dunlin.bench.load.Waits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RateSearchTest {
  @Test
  void findsWhatAFullTrialSustainsFromAnyStart() throws InterruptedException {
    for (long start : List.of(1L, 10_000L, 5_000_000L)) {
      assertThat(search(start, 123_456, 123_456).rate()).isBetween(112_000L, 123_456L);
    }
  }

  @Test
  void retreatsWhenProbesWereTooHopeful() throws InterruptedException {
    Figures figures = search(10_000, 100_000, 60_000);
    assertThat(figures.isSustained()).isTrue();
    assertThat(figures.rate()).isBetween(48_000L, 60_000L);
    assertThat(figures.seconds()).isEqualTo(120);
  }

  @Test
  void endsWhenNothingIsSustained() throws InterruptedException {
    assertThat(search(10_000, 0, 0).isSustained()).isFalse();
    assertThat(search(10_000, 50_000, 0).isSustained()).isFalse();
  }

  private static Figures search(long start, long probeLimit, long fullLimit)
      throws InterruptedException {
    Waits none = new Waits(0, 0, 0, 0, 0);
    return RateSearch.search(
        new Trial(start, Duration.ZERO, Duration.ofSeconds(120), Duration.ofSeconds(2), false),
        trial ->
            new Figures(
                trial.rate(),
                (double) trial.length().toSeconds(),
                0,
                none,
                none,
                none,
                Map.of(),
                0,
                0,
                0,
                0,
                0,
                0,
                Optional.empty(),
                trial.rate() <= (trial.isProbe() ? probeLimit : fullLimit)
                    ? List.of()
                    : List.of("too fast")));
  }
}
