package dev.dunlin.operators;

import static dev.dunlin.operators.Revisions.pick;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rel.RankKind;
import dev.dunlin.plan.SortKey;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.SegmentSettings;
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
      List.of(Type.BOOLEAN, Type.TEXT, Type.NUMERIC, Type.DOUBLE, Type.INTEGER);
  private static final List<Expr> COLUMNS = Ops.identity(TYPES);

  @ParameterizedTest
  @EnumSource(RankKind.class)
  void equalsRecomputationAndGivesOnlyWhatChanged(RankKind kind) {
    List<Expr> terms =
        Lists.concat(COLUMNS, List.of(Plans.call("/", Plans.integer(2), COLUMNS.get(4))));
    for (int seed = 0; seed < Integer.getInteger("seeds", 150); seed++) {
      Random random = new Random(seed);
      List<Integer> partition = List.of(0, 1).subList(0, random.nextInt(3));
      List<SortKey> order =
          Stream.generate(() ->
                  new SortKey(pick(random, terms), random.nextBoolean(), random.nextBoolean()))
              .limit(random.nextInt(3))
              .toList();
      long placeMax = pick(random, List.of(0L, 1L, 2L, 5L, 5L, Long.MAX_VALUE, Long.MAX_VALUE));
      Rel.Rank plan =
          new Rel.Rank(
              Plans.scan(0, TYPES),
              kind,
              partition.stream().map(COLUMNS::get).toList(),
              order,
              placeMax);
      int timeColumn = !partition.isEmpty() && random.nextBoolean() ? 0 : Layout.NO_TIME;
      StoredOperator state =
          StoredOperator.of(plan, timeColumn, seed % 5 > 0, SegmentSettings.TINY);
      Revisions input = new Revisions(random, TYPES, 3);
      Reference reference = new Reference(List.of(input.present));
      for (int epoch = 0; epoch < 20; epoch++) {
        List<InputPart> changes = StoredOperator.input(input.next());
        state.checkEpoch(changes, reference.run(plan), random, "seed " + seed);
      }
      state.checkStoresFollowFromInput("seed " + seed);
    }
  }

  @Test
  void theNextRowOfALargePartitionMovesUpWhenTheTopGoes() {
    List<Type> types = List.of(Type.BIGINT);
    SortKey highestFirst = new SortKey(new Expr.Input(0, Type.BIGINT), true, false);
    StoredOperator state =
        StoredOperator.of(
            new Rel.Rank(
                Plans.scan(0, types), RankKind.ROW_NUMBER, List.of(), List.of(highestFirst), 1),
            Layout.NO_TIME,
            true,
            SegmentSettings.DEFAULT);
    BatchBuilder rows = new BatchBuilder(types, 0);
    LongStream.range(0, 60_000).forEach(value -> rows.add(1, value));
    state.apply(List.of(new InputPart(0, rows.build())));
    assertThat(state.stored(0).weights).as("the leaders").hasSize(1);
    assertThat(state.state().bytes()).isLessThan(5000);
    for (long top = 59_999; top >= 0; top--) {
      assertThat(state.result.weights).isEqualTo(Map.of(row(top, 1L), 1L));
      state.apply(List.of(new InputPart(0, Rows.batch(types, row(top), -1))));
    }
    assertThat(state.result.weights).isEmpty();
    assertThat(state.state().bytes()).isLessThan(1000);
  }
}
