package dev.dunlin.expr.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class RemaindersTest {
  /** Rounding would show next to a multiple, and most among the largest numbers. */
  @Test
  void everySmallDivisorGivesExactRemainders() {
    SplittableRandom random = new SplittableRandom(1);
    for (long next = 1; next < 70_000; next++) {
      long divisor = next;
      long[] values =
          LongStream.concat(
                  LongStream.of(0, Long.MAX_VALUE, Long.MIN_VALUE, 1L << Integer.SIZE),
                  random.longs(12))
              .flatMap(value -> {
                long multiple = value - value % divisor;
                return LongStream.of(value, multiple - 1, multiple, multiple + 1);
              })
              .toArray();
      assertThat(IntegerArithmetic.remainders(values, divisor))
          .as("by %d", divisor)
          .isEqualTo(Arrays.stream(values).map(value -> value % divisor).toArray());
    }
  }
}
