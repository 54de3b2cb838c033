package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.call;
import static dev.dunlin.operators.Plans.column;
import static dev.dunlin.operators.Plans.scan;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rel.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class JoinStateTest {
  private static final List<Type> LEFT = List.of(Type.INTEGER, Type.TEXT, Type.INTEGER);
  private static final List<Type> RIGHT =
      List.of(Type.INTEGER, Type.INTEGER, Type.TEXT, Type.NUMERIC);
  private static final List<Type> PAIR = List.of(Type.BIGINT, Type.BIGINT);

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void equalsRecomputationAfterEveryEpoch(JoinKind kind) {
    for (int seed = 0; seed < 120; seed++) {
      Random random = new Random(seed);
      int keyCount = random.nextInt(3);
      List<Integer> leftKey = List.of(0, 1).subList(0, keyCount);
      List<Integer> rightKey = List.of(1, 2).subList(0, keyCount);
      List<Boolean> nullsMatch = leftKey.stream().map(_ -> random.nextBoolean()).toList();
      Expr condition =
          random.nextBoolean()
              ? Ops.TRUE
              : call("<", new Expr.Input(2, Type.INTEGER), new Expr.Input(3, Type.INTEGER));
      List<Rel.JoinKey> keys = new ArrayList<>();
      for (int k = 0; k < keyCount; k++) {
        keys.add(
            new Rel.JoinKey(
                column(scan(0, LEFT), leftKey.get(k)),
                column(scan(1, RIGHT), rightKey.get(k)),
                nullsMatch.get(k)));
      }
      Rel plan = new Rel.Join(kind, scan(0, LEFT), scan(1, RIGHT), keys, condition);
      JoinState state = new JoinState(LEFT, RIGHT, kind, leftKey, rightKey, nullsMatch, condition);
      Revisions left = new Revisions(random, LEFT, 4);
      Revisions right = new Revisions(random, RIGHT, 4);
      Reference reference = new Reference(List.of(left.present, right.present));
      Rows result = new Rows();
      for (int epoch = 0; epoch < 15; epoch++) {
        run(state, left.next(), right.next()).forEach(result::add);
        assertThat(result.weights).as("seed %d", seed).isEqualTo(reference.run(plan).weights);
        assertThat(Rows.from(out -> state.snapshot(Arc.WHOLE, true, out)).weights)
            .as("seed %d", seed)
            .isEqualTo(result.weights);
      }
    }
  }

  @Test
  void movingAPaymentToAnotherCardLeavesOneJoinedRow() {
    JoinState state = onFirstColumn(JoinKind.INNER, false);
    run(state, List.of(pair(1L, 500L, 1)), List.of(pair(1L, 10L, 1), pair(2L, 20L, 1)));
    Rows change = Rows.of(run(state, List.of(pair(2L, 500L, 1), pair(1L, 500L, -1)), List.of()));
    assertThat(change.weights)
        .isEqualTo(Map.of(row(1L, 500L, 1L, 10L), -1L, row(2L, 500L, 2L, 20L), 1L));
  }

  @Test
  void thePaddedRowOfALeftJoinComesBackButNotDuringAReplace() {
    JoinState state = onFirstColumn(JoinKind.LEFT, false);
    Rows result = Rows.of(run(state, List.of(pair(1L, 500L, 1)), List.of()));
    run(state, List.of(), List.of(pair(1L, 10L, 1))).forEach(result::add);
    List<Batch> replaced = run(state, List.of(), List.of(pair(1L, 10L, -1), pair(1L, 11L, 1)));
    assertThat(replaced.stream().mapToInt(Batch::size).sum()).isEqualTo(2);
    replaced.forEach(result::add);
    assertThat(result.weights).isEqualTo(Map.of(row(1L, 500L, 1L, 11L), 1L));
    run(state, List.of(), List.of(pair(1L, 11L, -1))).forEach(result::add);
    assertThat(result.weights).isEqualTo(Map.of(row(1L, 500L, null, null), 1L));
  }

  @Test
  void aFullJoinForgetsADeletedRightRow() {
    JoinState state = onFirstColumn(JoinKind.FULL, false);
    Rows result = Rows.of(run(state, List.of(), List.of(pair(3L, 0L, 1))));
    run(state, List.of(), List.of(pair(3L, 0L, -1))).forEach(result::add);
    run(state, List.of(pair(3L, 0L, 1)), List.of()).forEach(result::add);
    assertThat(result.weights).isEqualTo(Map.of(row(3L, 0L, null, null), 1L));
  }

  @Test
  void nullKeysMatchOnlyWhenAskedTo() {
    List<Batch> rows = List.of(pair(null, 1L, 1));
    assertThat(run(onFirstColumn(JoinKind.INNER, false), rows, rows)).isEmpty();
    assertThat(Rows.of(run(onFirstColumn(JoinKind.INNER, true), rows, rows)).weights)
        .isEqualTo(Map.of(row(null, 1L, null, 1L), 1L));
  }

  @Test
  void aHotKeyFansOutInBoundedSlicesAndItsMemoryIsFreed() {
    JoinState state = onFirstColumn(JoinKind.LEFT, false);
    long emptyBytes = state.bytes();
    Batch payments = oneKey(100_000);
    run(state, List.of(payments), List.of());
    state.begin(List.of(), List.of(pair(7L, 1L, 1)));
    long total = 0;
    for (boolean more = true; more; ) {
      List<Batch> slice = new ArrayList<>();
      more = state.advance(slice::add);
      int size = slice.stream().mapToInt(Batch::size).sum();
      assertThat(size).isLessThanOrEqualTo(2 * JoinProbe.PAIRS_MAX);
      total += size;
    }
    assertThat(total).as("a pair and a retracted padded row for each").isEqualTo(200_000);
    run(state, List.of(payments.negate()), List.of(pair(7L, 1L, -1)));
    assertThat(state.bytes()).isLessThan(emptyBytes + 1000);
  }

  @Test
  void anotherMatchForASemiJoinDoesNotVisitTheKeysRows() {
    JoinState state = onFirstColumn(JoinKind.SEMI, false);
    run(state, List.of(oneKey(100_000)), List.of(pair(7L, 1L, 1)));
    state.begin(List.of(), List.of(pair(7L, 2L, 1)));
    List<Batch> out = new ArrayList<>();
    assertThat(state.advance(out::add)).isFalse();
    assertThat(out).isEmpty();
  }

  private static Batch oneKey(int size) {
    BatchBuilder rows = new BatchBuilder(PAIR, size);
    for (long row = 0; row < size; row++) {
      rows.add(1, 7L, row);
    }
    return rows.build();
  }

  private static JoinState onFirstColumn(JoinKind kind, boolean nullsMatch) {
    return new JoinState(PAIR, PAIR, kind, List.of(0), List.of(0), List.of(nullsMatch), Ops.TRUE);
  }

  private static Batch pair(Long key, Long value, long weight) {
    return Rows.batch(PAIR, row(key, value), weight);
  }

  private static List<Batch> run(JoinState state, List<Batch> left, List<Batch> right) {
    List<Batch> out = new ArrayList<>();
    state.begin(left, right);
    for (boolean more = true; more; ) {
      more = state.advance(out::add);
    }
    return out;
  }
}
