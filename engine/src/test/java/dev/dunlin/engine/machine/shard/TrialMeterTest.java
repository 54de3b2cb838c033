package dev.dunlin.engine.machine.shard;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TrialMeterTest {
  private static final Expr UPPER = Functions.call("upper", List.of(new Expr.Input(0, Type.TEXT)));

  /** The JVM's interpreter takes about 140 ns for a character. */
  @ParameterizedTest
  @CsvSource({"1800, 1024, 140", "1800, 1024, 400", "56, 32768, 4500"})
  void wideRowsPassBeforeTheJvmHasCompiledTheirFunction(int rowCount, long width, long micros) {
    assertThatCode(() -> compute(rowCount, width, micros)).doesNotThrowAnyException();
  }

  @ParameterizedTest
  @CsvSource({"1800, 32, 140", "1800, 1024, 550", "1, 16000000, 1000000"})
  void slowerWorkIsRefused(int rowCount, long width, long micros) {
    assertThatThrownBy(() -> compute(rowCount, width, micros))
        .hasMessageContaining("take too long");
  }

  private static void compute(int rowCount, long width, long micros) {
    TrialMeter meter = new TrialMeter(rowCount, () -> rowCount * width);
    for (int row = 0; row < rowCount; row++) {
      meter.computed(UPPER, 1, micros * 1000, 0);
    }
  }
}
