package dev.dunlin.serve.login;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class TurnstileTest {
  private static final long SECOND = 1_000_000_000;

  @Test
  void aCrowdWaitsItsTurnsAndNoOtherRoleDoes() {
    Turnstile turnstile = new Turnstile(2);
    long[] waits = LongStream.range(0, 3_150).map(_ -> turnstile.reserve(1, 0)).toArray();

    assertThat(waits[149]).isZero();
    assertThat(waits).isSorted();
    assertThat((double) waits[3_149] / SECOND).isBetween(9.9, 10.1);
    assertThat(turnstile.reserve(2, 0)).isZero();
    assertThat(turnstile.reserve(1, 11 * SECOND)).isZero();
  }
}
