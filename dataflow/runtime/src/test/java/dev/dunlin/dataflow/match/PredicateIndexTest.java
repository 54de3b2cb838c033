package dev.dunlin.dataflow.match;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PredicateIndexTest {
  private static final List<Type> TYPES =
      List.of(Type.BIGINT, Type.BIGINT, Type.BIGINT, Type.TEXT, Type.TEXT);
  private static final List<String> TESTS = List.of("=", "<>", "<", "<=", ">", ">=", Ops.IN);
  private static final long[] EXTREMES = {
    Long.MIN_VALUE, Long.MIN_VALUE + 1, -1, 0, 1L << 40, Long.MAX_VALUE - 1, Long.MAX_VALUE
  };

  /** The counts of filters reach past one block, and past one index of bounds. */
  @Test
  void eachFilterGetsTheRowsThatEvaluatingItGives() {
    long matchCount = 0;
    for (int seed = 0; seed < 40; seed++) {
      Random random = new Random(seed);
      List<List<Expr>> filters =
          Stream.generate(
                  () -> Stream.generate(() -> condition(random)).limit(random.nextInt(4)).toList())
              .limit(List.of(1, 5, 64, 300, 2_500).get(seed % 5))
              .toList();
      PredicateIndex index =
          new PredicateIndex(filters.stream().map(new CompiledExpressions()::acquire).toList());
      for (int size : List.of(1, 64, 200)) {
        Batch rows = rows(random, size);
        Map<Integer, int[]> found = new HashMap<>();
        index.match(
            rows,
            filter -> filter % 7 != 6,
            (filter, own) -> assertThat(found.put(filter, own)).isNull());
        for (int filter = 0; filter < filters.size(); filter++) {
          int[] expected = Evaluator.compile(Ops.and(filters.get(filter))).select(rows);
          assertThat(found.get(filter))
              .as("seed %d, filter %d", seed, filter)
              .isEqualTo(filter % 7 == 6 || expected.length == 0 ? null : expected);
          matchCount += expected.length;
        }
      }
    }
    assertThat(matchCount).isGreaterThan(100_000);
  }

  private static Expr condition(Random random) {
    int column = random.nextInt(TYPES.size());
    String test = TESTS.get(random.nextInt(TESTS.size()));
    List<Expr> arguments = new ArrayList<>(List.of(new Expr.Input(column, TYPES.get(column))));
    for (int left = test.equals(Ops.IN) ? 1 + random.nextInt(20) : 1; left > 0; left--) {
      arguments.add(new Expr.Literal(TYPES.get(column), cell(random, column)));
    }
    return new Expr.Call(test, arguments, Type.BOOLEAN);
  }

  private static Batch rows(Random random, int size) {
    BatchBuilder rows = new BatchBuilder(TYPES, size);
    for (int row = 0; row < size; row++) {
      rows.add(
          1,
          IntStream.range(0, TYPES.size())
              .mapToObj(column -> random.nextInt(10) == 0 ? null : cell(random, column))
              .toArray());
    }
    // Repeated texts get their codes when they are decoded.
    WireWriter out = new WireWriter();
    BatchCodec.write(rows.build(), out);
    return BatchCodec.read(new WireReader(out.toBytes()));
  }

  private static Object cell(Random random, int column) {
    return switch (column) {
      case 0 -> random.nextLong(-3, 4);
      case 1 -> random.nextLong(400);
      case 2 -> EXTREMES[random.nextInt(EXTREMES.length)];
      case 3 -> "few" + random.nextInt(4);
      default -> "many" + random.nextInt(300);
    };
  }
}
