package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.value.Conversions;
import java.util.Collections;
import org.junit.jupiter.api.Test;

/** Operators sort and group JSON where no meter can stop them, so that must need no tree. */
class LargeJsonTest {
  private final Meter withNoRoom =
      new Meter() {
        @Override
        public void charge(long bytes) {
          assertThat(bytes).isZero();
        }
      };

  @Test
  void longValuesAreCompared() {
    String some = items(50_000, "{\"a\": [1, 2]}");

    assertThat(compare("[1, " + some + "]", "[1.0, " + some + "]")).isZero();
    assertThat(compare("[" + some + ", 1]", "[" + some + ", 2]")).isNegative();
    assertThat(compare("[9, " + some + "]", "[1, " + some + ", [0]]")).isNegative();
    assertThat(compare("[[1, [2], 3], " + some + "]", "[[9], " + some + "]")).isPositive();
    assertThat(compare("{\"a\": " + some + "}", "{\"b\": 1}")).isNegative();
    assertThat(compare("{\"a\": 1}", some)).isPositive();
  }

  @Test
  void longValuesLoseOnlyTheirNumbersTrailingZeros() {
    String cell = items(30_000, "{\"1.0\": -1.50, \"b\\\"é\": [100, 20.00, \"3.0\", 0.0]}");

    assertThat(withNoRoom.during(() -> Conversions.canonical(Type.JSONB, cell)))
        .isEqualTo(items(30_000, "{\"1.0\": -1.5, \"b\\\"é\": [100, 20, \"3.0\", 0]}"));
    assertThat(Conversions.canonical(Type.JSONB, "-7.10")).isEqualTo("-7.1");
  }

  private int compare(String a, String b) {
    return withNoRoom.during(() -> Ordering.compareObjects(Type.JSONB, a, b));
  }

  private static String items(int count, String item) {
    return "[" + String.join(", ", Collections.nCopies(count, item)) + "]";
  }
}
