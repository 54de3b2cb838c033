package dev.dunlin.serve.login;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import org.junit.jupiter.api.Test;

class GuessesTest {
  private static final InetAddress GUESSER = InetAddress.ofLiteral("2001:db8::1");
  private static final InetAddress SAME_SITE = InetAddress.ofLiteral("2001:db8::2");

  private long now;
  private final Guesses guesses =
      new Guesses(
          new Guesses.Clock() {
            @Override
            public long nanos() {
              return now;
            }

            @Override
            public void sleep(long nanos) {
              now += nanos;
            }
          });

  @Test
  void aGuessIsJudgedOnlyAfterItsWait() {
    guess("ann", 100);
    assertThat(now).isEqualTo((100 - Guesses.FREE_GUESSES) * Guesses.GUESS_NANOS);
    long before = now;
    assertThat(guesses.judge(SAME_SITE, "ann", () -> now - before == Guesses.GUESS_NANOS)).isTrue();
  }

  @Test
  void rightPasswordsCostNothingAndMistakesAreForgiven() {
    for (int round = 0; round < 3; round++) {
      long before = now;
      for (int login = 0; login < 100; login++) {
        assertThat(guesses.judge(GUESSER, "ann", () -> true)).isTrue();
      }
      guess("ann", Guesses.FREE_GUESSES);
      assertThat(now).isEqualTo(before);
      now += Guesses.FREE_GUESSES * Guesses.GUESS_NANOS;
    }
  }

  @Test
  void otherHostsAndTheAdministratorDoNotWait() {
    guess("admin", 100);
    long before = now;
    assertThat(guesses.judgeAtOnce(GUESSER, "admin", () -> true)).isTrue();
    assertThat(now).isEqualTo(before);
    // One of them may share the guesser's place by chance, and wait once.
    int waits = 0;
    for (int host = 1; host <= 20; host++) {
      guess("admin", 1);
      before = now;
      assertThat(guesses.judge(InetAddress.ofLiteral("192.0.2." + host), "admin", () -> true))
          .isTrue();
      waits += now > before ? 1 : 0;
    }
    assertThat(waits).isLessThan(3);
  }

  private void guess(String user, int count) {
    for (int guess = 0; guess < count; guess++) {
      assertThat(guesses.judge(GUESSER, user, () -> false)).isFalse();
    }
  }
}
