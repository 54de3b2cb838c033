package dev.dunlin.expr;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CanonicalTest {
  @Test
  void cellsAreTheSameExactlyWhenValuesAreEqual() {
    for (Type type : OperatorsAgainstPostgresTest.TYPES) {
      BatchBuilder rows = new BatchBuilder(List.of(type), 0);
      Samples.of(type, new Random(Twin.SEED))
          .forEach(text -> rows.add(1, TextFormat.parse(type, text)));
      Column values = rows.build().column(0);
      Expr canonical = Casts.canonical(new Expr.Input(0, type));
      assertThat(Casts.canonical(canonical)).isSameAs(canonical);
      Column cells = Evaluator.compile(canonical).evaluate(rows.build());
      for (int a = 0; a < values.size(); a++) {
        assertThat(Ordering.compare(type, values, a, cells, a))
            .as("%s with seed %d", values.cell(a), Twin.SEED)
            .isZero();
        for (int b = 0; b < values.size(); b++) {
          assertThat(cells.sameCell(a, cells, b))
              .as("%s and %s with seed %d", values.cell(a), values.cell(b), Twin.SEED)
              .isEqualTo(Ordering.compare(type, values, a, values, b) == 0);
        }
      }
    }
  }
}
