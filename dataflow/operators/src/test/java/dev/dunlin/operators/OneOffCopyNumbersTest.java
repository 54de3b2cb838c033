package dev.dunlin.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OneOffCopyNumbersTest {
  /** Only the first column is hashed, so some partitions have rows that differ. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 30, 6000})
  void countingGivesThePlacesOfARank(int size) {
    Random random = new Random(size);
    Batch rows =
        new Batch(
            List.of(
                new LongColumn(random.longs(size, 0, size / 2 + 1).toArray()),
                new LongColumn(random.longs(size, 0, 2).toArray())),
            random.longs(size, 1, 4).toArray());
    assertThat(numbered(rows, Long.MAX_VALUE)).isEqualTo(numbered(rows, Integer.MAX_VALUE));
  }

  private static List<String> numbered(Batch rows, long placeMax) {
    Rel scan = new Rel.Scan(new RelationId(1), List.of(Type.BIGINT, Type.BIGINT));
    Expr hash = new Expr.Call(Ops.KEY_HASH, List.of(new Expr.Input(0, Type.BIGINT)), Type.BIGINT);
    Rel rank = new Rel.Rank(scan, Rel.RankKind.ROW_NUMBER, List.of(hash), List.of(), placeMax);
    return OneOff.run(rank, (_, out) -> out.accept(rows)).stream()
        .flatMap(some ->
            IntStream.range(0, some.size()).mapToObj(at -> some.row(at) + "*" + some.weights()[at]))
        .sorted()
        .toList();
  }
}
