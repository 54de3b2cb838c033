package dev.dunlin.plan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PinsTest {
  private static final List<Type> TYPES = List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT);

  /** It takes a fraction of a second, unless the pairs collide or are copied for each condition. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void pairsOfSmallNumbersAreListedOnceWhateverConditionsFollow() {
    List<Expr> conditions = new ArrayList<>(List.of(below(0, 300), below(1, 300)));
    for (int more = 0; more < 20_000; more++) {
      conditions.add(
          Functions.call(
              Ops.NOT_EQUAL,
              List.of(new Expr.Input(2, Type.BIGINT), new Expr.Literal(Type.BIGINT, (long) more))));
    }

    Batch keys =
        Pins.of(new Expr.Call(Ops.AND, conditions, Type.BOOLEAN), List.of(0, 1), TYPES)
            .orElseThrow();

    assertThat(keys.size()).isEqualTo(90_000);
    assertThat(Folding.consolidate(keys).size()).isEqualTo(90_000);
  }

  private static Expr below(int column, int end) {
    List<Expr> arguments = new ArrayList<>(List.of(new Expr.Input(column, Type.BIGINT)));
    LongStream.range(0, end).forEach(value -> arguments.add(new Expr.Literal(Type.BIGINT, value)));
    return new Expr.Call(Ops.IN, arguments, Type.BOOLEAN);
  }

  /** A check may give way to other plans, which would then all hold their combinations at once. */
  @Test
  void theMeterIsNotAskedWhileManyKeysAreHeld() {
    int[] checks = {0};
    Meter counting =
        new Meter() {
          @Override
          public void check() {
            checks[0]++;
          }
        };
    List<Expr> listed = new ArrayList<>(List.of(new Expr.Input(0, Type.BIGINT)));
    LongStream.range(0, 5000).forEach(n -> listed.add(new Expr.Literal(Type.BIGINT, n)));
    Expr condition =
        Ops.and(
            List.of(new Expr.Call(Ops.IN, listed, Type.BOOLEAN), new Expr.Input(1, Type.BOOLEAN)));
    assertThat(
            counting.during(
                () -> Pins.of(condition, List.of(0), List.of(Type.BIGINT, Type.BOOLEAN))))
        .isPresent();
    assertThat(checks).as("for the AND and the list, and not for what follows").containsExactly(2);
  }
}
