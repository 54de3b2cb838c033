package dev.dunlin.operators;

import static dev.dunlin.operators.Revisions.pick;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rel.RankKind;
import dev.dunlin.plan.SortKey;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RankStateTest {
  private static final List<Type> TYPES =
      List.of(Type.BOOLEAN, Type.INTEGER, Type.NUMERIC, Type.DOUBLE, Type.TEXT);
  private static final List<Expr> COLUMNS = Ops.identity(TYPES);

  @ParameterizedTest
  @EnumSource(RankKind.class)
  void equalsRecomputationAndGivesOnlyWhatChanged(RankKind kind) {
    List<Expr> terms =
        Lists.concat(COLUMNS, List.of(Plans.call("/", Plans.integer(2), COLUMNS.get(1))));
    for (int seed = 0; seed < 150; seed++) {
      Random random = new Random(seed);
      List<Integer> partition = List.of(0, 4).subList(0, random.nextInt(3));
      List<SortKey> order =
          Stream.generate(() ->
                  new SortKey(pick(random, terms), random.nextBoolean(), random.nextBoolean()))
              .limit(random.nextInt(3))
              .toList();
      long placeMax = pick(random, List.of(0L, 1L, 2L, 5L, 5L, Long.MAX_VALUE, Long.MAX_VALUE));
      Rel plan =
          new Rel.Rank(
              Plans.scan(0, TYPES),
              kind,
              partition.stream().map(COLUMNS::get).toList(),
              order,
              placeMax);
      RankState state = new RankState(TYPES, kind, partition, order, placeMax);
      Revisions input = new Revisions(random, TYPES, 3);
      Reference reference = new Reference(List.of(input.present));
      Rows result = new Rows();
      for (int epoch = 0; epoch < 20; epoch++) {
        input.next().forEach(state::add);
        result.checkEpoch(
            state::flush, out -> state.snapshot(Arc.WHOLE, out), reference.run(plan), seed);
      }
    }
  }

  @Test
  void theNextRowOfALargePartitionMovesUpWhenTheTopGoes() {
    List<Type> types = List.of(Type.BIGINT);
    SortKey highestFirst = new SortKey(new Expr.Input(0, Type.BIGINT), true, false);
    RankState state =
        new RankState(types, RankKind.ROW_NUMBER, List.of(), List.of(highestFirst), 1);
    BatchBuilder rows = new BatchBuilder(types, 0);
    LongStream.range(0, 60_000).forEach(value -> rows.add(1, value));
    state.add(rows.build());
    Rows result = Rows.from(state::flush);
    for (long top = 59_999; top >= 0; top--) {
      assertThat(result.weights).isEqualTo(Map.of(row(top, 1L), 1L));
      state.add(Rows.batch(types, row(top), -1));
      state.flush(result::add);
    }
    assertThat(result.weights).isEmpty();
    assertThat(state.bytes()).isLessThan(1000);
  }
}
