package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.call;
import static dev.dunlin.operators.Plans.column;
import static dev.dunlin.operators.Plans.scan;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;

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
import java.util.stream.LongStream;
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
      StoredJoin state =
          new StoredJoin(
              kind,
              LEFT,
              RIGHT,
              leftKey,
              rightKey,
              nullsMatch,
              condition,
              seed % 2 == 0,
              seed % 3 > 0);
      Revisions left = new Revisions(random, LEFT, 4);
      Revisions right = new Revisions(random, RIGHT, 4);
      Reference reference = new Reference(List.of(left.present, right.present));
      Rows result = new Rows();
      for (int epoch = 0; epoch < 15; epoch++) {
        if (random.nextInt(4) == 0) {
          state.shrinkCaches();
        }
        run(state, left.next(), right.next()).forEach(result::add);
        assertThat(result.weights).as("seed %d", seed).isEqualTo(reference.run(plan).weights);
        assertThat(Rows.from(out -> state.snapshot(out)).weights)
            .as("seed %d", seed)
            .isEqualTo(result.weights);
      }
    }
  }

  @Test
  void aCacheThatDeletesHaveShrunkMayGoJustAsItIsAskedForPartners() {
    StoredJoin state = onFirstColumn(JoinKind.INNER, false);
    run(state, keys(0, 40_000, 1), List.of());
    for (int first = 0; first < 20_000; first += 2_000) {
      run(state, List.of(), keys(first, first + 2_000, 1));
    }
    assertThat(state.withLeftPartners(pair(-1L, 0L, 1)).size()).as("all is cached").isZero();
    run(state, keys(0, 21_000, -1), List.of());

    assertThat(state.withLeftPartners(pair(30_000L, 0L, 1)).size()).isOne();
  }

  private static List<Batch> keys(long from, long to, int weight) {
    return LongStream.range(from, to).mapToObj(key -> pair(key, 0L, weight)).toList();
  }

  @Test
  void movingAPaymentToAnotherCardLeavesOneJoinedRow() {
    StoredJoin state = onFirstColumn(JoinKind.INNER, false);
    run(state, List.of(pair(1L, 500L, 1)), List.of(pair(1L, 10L, 1), pair(2L, 20L, 1)));
    Rows change = Rows.of(run(state, List.of(pair(2L, 500L, 1), pair(1L, 500L, -1)), List.of()));
    assertThat(change.weights)
        .isEqualTo(Map.of(row(1L, 500L, 1L, 10L), -1L, row(2L, 500L, 2L, 20L), 1L));
  }

  @Test
  void thePaddedRowOfALeftJoinComesBackButNotDuringAReplace() {
    StoredJoin state = onFirstColumn(JoinKind.LEFT, false);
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
    StoredJoin state = onFirstColumn(JoinKind.FULL, false);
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

  @ParameterizedTest
  @EnumSource(JoinKind.class)
  void aHotKeyWhoseRowsHaveCancelledIsPassedInSteps(JoinKind kind) {
    StoredJoin state =
        new StoredJoin(
            kind, PAIR, PAIR, List.of(0), List.of(0), List.of(false), Ops.TRUE, false, false);
    run(state, List.of(oneKey(100_000)), List.of());
    state.encode();
    run(state, List.of(oneKey(100_000).negate()), List.of());
    state.encode();

    state.begin(List.of(), List.of(pair(7L, 1L, 1)));
    Rows result = new Rows();
    int steps = 1;
    while (state.advance(result::add)) {
      steps++;
    }

    assertThat(steps).isGreaterThan(10);
    assertThat(result.weights)
        .isEqualTo(kind == JoinKind.FULL ? Map.of(row(null, null, 7L, 1L), 1L) : Map.of());
  }

  @Test
  void aHotKeyFansOutInBoundedSlicesAndIsNotHeldInMemory() {
    StoredJoin state = onFirstColumn(JoinKind.LEFT, false);

    Batch payments = oneKey(100_000);
    run(state, List.of(payments), List.of());
    state.begin(List.of(), List.of(pair(7L, 1L, 1)));
    long total = 0;
    for (boolean more = true; more; ) {
      List<Batch> slice = new ArrayList<>();
      more = state.advance(slice::add);
      int size = slice.stream().mapToInt(Batch::size).sum();
      assertThat(size).isLessThanOrEqualTo(4096);
      total += size;
    }
    assertThat(total).as("a pair and a retracted padded row for each").isEqualTo(200_000);
    assertThat(state.bytes()).isLessThan(10_000);
  }

  @Test
  void anotherMatchForASemiJoinDoesNotVisitTheKeysRows() {
    StoredJoin state = onFirstColumn(JoinKind.SEMI, false);
    run(state, List.of(oneKey(100_000)), List.of(pair(7L, 1L, 1)));
    state.begin(List.of(), List.of(pair(7L, 2L, 1)));
    long rowsRead = state.rowsRead();
    List<Batch> out = new ArrayList<>();
    assertThat(state.advance(out::add)).isFalse();
    assertThat(out).isEmpty();
    assertThat(state.rowsRead() - rowsRead).isLessThan(3);
  }

  @Test
  void newRowsOfTheManySideReadNothingOnceTheOtherSideIsCached() {
    StoredJoin state = onFirstColumn(JoinKind.INNER, false);
    BatchBuilder cards = new BatchBuilder(PAIR, 50_000);
    for (long card = 0; card < 50_000; card++) {
      cards.add(1, card, card % 7);
    }
    run(state, List.of(), List.of(cards.build()));
    Random random = new Random(1);
    long rowsRead = 0;
    for (long epoch = 0; epoch < 40; epoch++) {
      BatchBuilder payments = new BatchBuilder(PAIR, 500);
      random.longs(500, 0, 50_000).forEach(card -> payments.add(1, card, random.nextLong()));
      rowsRead = state.rowsRead();
      assertThat(
              run(state, List.of(payments.build()), List.of()).stream().mapToInt(Batch::size).sum())
          .isEqualTo(500);
    }

    assertThat(state.rowsRead()).isEqualTo(rowsRead).isLessThan(70_000);
  }

  private static Batch oneKey(int size) {
    BatchBuilder rows = new BatchBuilder(PAIR, size);
    for (long row = 0; row < size; row++) {
      rows.add(1, 7L, row);
    }
    return rows.build();
  }

  private static StoredJoin onFirstColumn(JoinKind kind, boolean nullsMatch) {
    return new StoredJoin(
        kind, PAIR, PAIR, List.of(0), List.of(0), List.of(nullsMatch), Ops.TRUE, false, true);
  }

  private static Batch pair(Long key, Long value, long weight) {
    return Rows.batch(PAIR, row(key, value), weight);
  }

  private static List<Batch> run(StoredJoin state, List<Batch> left, List<Batch> right) {
    List<Batch> out = new ArrayList<>();
    state.begin(left, right);
    for (boolean more = true; more; ) {
      more = state.advance(out::add);
    }
    return out;
  }
}
