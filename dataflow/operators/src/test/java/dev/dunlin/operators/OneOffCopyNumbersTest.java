package dev.dunlin.operators;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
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

  @Test
  void theShardsRowsAreNotHeldTwice() {
    int size = 1000;
    LongColumn values = new LongColumn(new Random(1).longs(size).toArray());
    AtomicLong charged = new AtomicLong();
    Meter meter =
        new Meter() {
          @Override
          public void charge(long bytes) {
            charged.addAndGet(Math.max(0, bytes));
          }
        };
    Rel none = new Rel.Filter(rank(Long.MAX_VALUE), Ops.FALSE);
    Batch rows = Batch.inserts(List.of(values, values), size);
    assertThat(meter.during(() -> OneOff.run(none, (_, out) -> out.accept(rows)))).isEmpty();
    assertThat(charged.get()).isEqualTo((long) size * Long.BYTES);
  }

  private static Rel rank(long placeMax) {
    Rel scan = new Rel.Scan(new RelationId(1), List.of(Type.BIGINT, Type.BIGINT));
    Expr hash = new Expr.Call(Ops.KEY_HASH, List.of(new Expr.Input(0, Type.BIGINT)), Type.BIGINT);
    return new Rel.Rank(scan, Rel.RankKind.ROW_NUMBER, List.of(hash), List.of(), placeMax);
  }

  private static List<String> numbered(Batch rows, long placeMax) {
    return OneOff.run(rank(placeMax), (_, out) -> out.accept(rows)).stream()
        .flatMap(some ->
            IntStream.range(0, some.size()).mapToObj(at -> some.row(at) + "*" + some.weights()[at]))
        .sorted()
        .toList();
  }
}
