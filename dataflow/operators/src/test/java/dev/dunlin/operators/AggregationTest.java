package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.aggregate;
import static dev.dunlin.operators.Plans.countRows;
import static dev.dunlin.operators.Revisions.pick;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Folding;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.Rows.Failed;
import dev.dunlin.operators.aggregate.AggregateRun;
import dev.dunlin.operators.aggregate.Selection;
import dev.dunlin.operators.aggregate.SharedColumn;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.Stores;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.AggregateCall.Kind;
import dev.dunlin.plan.Reading;
import dev.dunlin.plan.Rel;
import dev.dunlin.segment.Layout;
import dev.dunlin.segment.LsmTree;
import dev.dunlin.segment.SegmentSettings;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class AggregationTest {
  private static final List<Type> TYPES =
      List.of(
          Type.INTEGER,
          Type.TEXT,
          Type.BOOLEAN,
          Type.BIGINT,
          Type.DOUBLE,
          Type.NUMERIC,
          Type.numeric(3, 2),
          Type.INTERVAL);
  private static final List<Expr> COLUMNS = Ops.identity(TYPES);

  @Test
  void equalsRecomputationHoweverThePartialsAreFolded() {
    for (int seed = 0; seed < 500; seed++) {
      Random random = new Random(seed);
      int keyCount = random.nextInt(3);
      List<AggregateCall> calls =
          Stream.generate(() -> randomCall(random)).limit(random.nextInt(7)).toList();
      Rel plan = new Rel.Aggregate(Plans.scan(0, TYPES), COLUMNS.subList(0, keyCount), calls);
      Aggregation aggregation = new Aggregation(TYPES, keyCount, calls);
      int timeColumn = keyCount > 0 && random.nextBoolean() ? 0 : Layout.NO_TIME;
      StoredOperator state =
          StoredOperator.of(aggregation, keyCount, timeColumn, seed % 5 > 0, SegmentSettings.TINY);
      Revisions input = new Revisions(random, TYPES, random.nextInt(3));
      Reference reference = new Reference(List.of(input.present));
      // Heavy rows make a group large, so that it gets a summary and keeps runners-up.
      input.weightFactor = seed % 2 == 0 ? 1 : 20;
      for (int epoch = 0; epoch < 20; epoch++) {
        List<Aggregation.Part> parts = new ArrayList<>();
        input.next().forEach(rows -> parts.addAll(partials(aggregation, rows, random)));
        foldSome(parts, random);
        state.checkEpoch(input(parts), reference.run(plan), random, "seed " + seed);
      }
      state.checkStoresFollowFromInput("seed " + seed);
    }
  }

  @Test
  void windowsThatHaveGoneQuietLeaveTheCache() {
    List<Type> types = List.of(Type.BIGINT, Type.TIMESTAMP);
    Aggregation aggregation = new Aggregation(types, 2, List.of(countRows()));
    StoredOperator state = StoredOperator.of(aggregation, 2, 1, true, SegmentSettings.DEFAULT);
    long early = 0;
    for (long window = 0; window < 60; window++) {
      for (int epoch = 0; epoch < 20; epoch++) {
        BatchBuilder rows = new BatchBuilder(types, 0);
        for (long key = 0; key < 10; key++) {
          rows.add(1, 10L * epoch + key, window);
        }
        state.apply(input(aggregation.partials(rows.build())));
      }
      state.state().age();
      early = window == 5 ? state.state().bytes() : early;
    }
    assertThat(state.state().bytes()).isLessThanOrEqualTo(early);
    state.apply(input(aggregation.partials(Rows.batch(types, row(7L, 0L), 1))));
    assertThat(state.result.weights).hasSize(12_000).containsKey(row(7L, 0L, 2L));
  }

  @Test
  void evictingThePastKeepsTheCurrentWindowWhole() {
    List<Type> types = List.of(Type.BIGINT, Type.TIMESTAMP);
    Aggregation aggregation = new Aggregation(types, 2, List.of(countRows()));
    StoredOperator state = StoredOperator.of(aggregation, 2, 1, true, SegmentSettings.DEFAULT);
    for (long epoch = 0; epoch < 160; epoch++) {
      BatchBuilder rows = new BatchBuilder(types, 0);
      for (long key = 0; key < 1000; key++) {
        rows.add(1, key, epoch / 20);
      }
      state.apply(input(aggregation.partials(rows.build())));
    }
    long allWindowsBytes = state.state().bytes();
    for (int round = 0; round < 10; round++) {
      state.state().evictPast();
    }
    assertThat(state.state().bytes()).isLessThan(allWindowsBytes / 4);
    state.apply(input(aggregation.partials(Rows.batch(types, row(7L, 0L), 1))));
    assertThat(state.result.weights).hasSize(8000).containsKey(row(7L, 0L, 21L));

    // Over empty stores, only a group that is still cached can know its count.
    Stores empty = StoredOperator.of(aggregation, 2, 1, true, SegmentSettings.DEFAULT).latest();
    BatchBuilder current = new BatchBuilder(types, 0);
    LongStream.range(0, 1000).forEach(key -> current.add(1, key, 7L));
    state.state().apply(input(aggregation.partials(current.build())), empty, state.result::add);
    for (long key = 0; key < 1000; key++) {
      assertThat(state.result.weights).containsKey(row(key, 7L, 21L));
    }
  }

  @Test
  void windowsThatHaveExpiredLeaveTheCacheBeforeTheyGoQuiet() {
    List<Type> types = List.of(Type.BIGINT, Type.TIMESTAMP);
    Aggregation aggregation = new Aggregation(types, 2, List.of(countRows()));
    StoredOperator state = StoredOperator.of(aggregation, 2, 1, true, SegmentSettings.DEFAULT);
    long[] mostBytes = new long[2];
    for (long window = 0; window < 60; window++) {
      BatchBuilder rows = new BatchBuilder(types, 0);
      for (long key = 0; key < 100; key++) {
        rows.add(1, key, window);
        if (window >= 3) {
          rows.add(-1, key, window - 3);
        }
      }
      state.apply(input(aggregation.partials(rows.build())));
      int part = window < 12 ? 0 : 1;
      mostBytes[part] = Math.max(mostBytes[part], state.state().bytes());
    }
    assertThat(mostBytes[1]).isLessThanOrEqualTo(mostBytes[0]);
    state.apply(input(aggregation.partials(Rows.batch(types, row(7L, 50L), 1))));
    assertThat(state.result.weights).hasSize(301).containsKey(row(7L, 50L, 1L));
  }

  @Test
  void aNewOwnerSoonHasTheCurrentWindowAndNoOther() {
    List<Type> types = List.of(Type.BIGINT, Type.TIMESTAMP);
    Aggregation aggregation = new Aggregation(types, 2, List.of(countRows()));
    StoredOperator state = StoredOperator.of(aggregation, 2, 1, true, SegmentSettings.DEFAULT);
    BatchBuilder rows = new BatchBuilder(types, 0);
    LongStream.range(0, 10_000).forEach(row -> rows.add(1, row % 1000, row / 1000));
    state.apply(input(aggregation.partials(rows.build())));
    long allWindowsBytes = state.state().bytes();
    state.reopen();
    for (long key = 0; key < 100; key++) {
      state.apply(input(aggregation.partials(Rows.batch(types, row(key, 9L), 1))));
    }
    long filledBytes = state.state().bytes();
    for (long key = 100; key < 1000; key++) {
      state.apply(input(aggregation.partials(Rows.batch(types, row(key, 9L), 1))));
    }
    assertThat(state.state().bytes()).isEqualTo(filledBytes).isLessThan(allWindowsBytes / 5);
    assertThat(state.result.weights)
        .hasSize(10_000)
        .containsKeys(row(0L, 9L, 2L), row(999L, 9L, 2L));
  }

  @Test
  void aLargeGroupIsOpenedWithoutItsValues() {
    OneGroup max = new OneGroup(Kind.MAX, Type.BIGINT, Type.BIGINT);
    max.after(1, LongStream.range(0, 50_000).boxed().toArray());
    max.state.reopen();
    assertThat(max.after(1, 7L)).isEqualTo(49_999L);
    assertThat(max.state.stored(max.aggregation.partCount()).weights).hasSize(1);
    assertThat(max.state.state().bytes()).isLessThan(1000);
  }

  @Test
  void aMaxOfInsertsHoldsNoValues() {
    Expr value = new Expr.Input(0, Type.BIGINT);
    AggregateRun run =
        new Aggregation(List.of(Type.BIGINT), 0, List.of(aggregate(Kind.MAX, value, Type.BIGINT)))
            .newRun(false);
    for (long from = 0; from < 100_000; from += 1000) {
      run.add(
          Batch.inserts(
              List.of(new LongColumn(LongStream.range(from, from + 1000).toArray())), 1000));
    }
    assertThat(run.bytes()).isLessThan(1000);
    assertThat(Rows.from(run::finish).weights).isEqualTo(Map.of(row(99_999L), 1L));
  }

  @Test
  void maxFallsOnlyWhenItsLastCopyGoes() {
    OneGroup max = new OneGroup(Kind.MAX, Type.BIGINT, Type.BIGINT);
    assertThat(max.after(1, 5L, 9L, 9L)).isEqualTo(9L);
    assertThat(max.after(-1, 9L)).isEqualTo(9L);
    assertThat(max.after(-1, 9L)).isEqualTo(5L);
  }

  @Test
  void theMaxOfALargeGroupCanBeDeletedAgainAndAgain() {
    OneGroup max = new OneGroup(Kind.MAX, Type.BIGINT, Type.BIGINT);
    max.after(1, LongStream.range(0, 200_000).boxed().toArray());
    for (long top = 199_999; top > 150_000; top--) {
      assertThat(max.after(-1, top)).isEqualTo(top - 1);
    }
  }

  @Test
  void aSumThatDoesNotFitIsAnErrorUntilItDoes() {
    OneGroup sum = new OneGroup(Kind.SUM, Type.BIGINT, Type.BIGINT);
    assertThat(sum.after(1, Long.MAX_VALUE, Long.MAX_VALUE))
        .isEqualTo(Failed.of(SqlState.NUMBER_OUT_OF_RANGE));
    assertThat(sum.after(-1, Long.MAX_VALUE)).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void theLargestDecimalSumsExactlyAtAnyWeight() {
    long largest = 999_999_999_999_999_999L;
    OneGroup sum = new OneGroup(Kind.SUM, Type.numeric(18, 2), Type.NUMERIC);
    assertThat(sum.after(1L << 61, largest, largest))
        .isEqualTo(BigDecimal.valueOf(largest, 2).multiply(BigDecimal.valueOf(1L << 62)));
    assertThat(sum.after(1 - (1L << 62), largest)).isEqualTo(BigDecimal.valueOf(largest, 2));
  }

  @Test
  void aSumOfFloatsRecoversFromHugeValuesAndNaN() {
    OneGroup sum = new OneGroup(Kind.SUM, Type.DOUBLE, Type.DOUBLE);
    assertThat(sum.after(1, bits(1e30), bits(1), bits(Double.NaN))).isEqualTo(bits(Double.NaN));
    assertThat(sum.after(-1, bits(1e30), bits(Double.NaN))).isEqualTo(bits(1));
  }

  @Test
  void aSumHasTheLargestScaleThatIsStillPresent() {
    OneGroup sum = new OneGroup(Kind.SUM, Type.NUMERIC, Type.NUMERIC);
    assertThat(sum.after(1, new BigDecimal("1.5"), new BigDecimal("2.250"))).hasToString("3.750");
    assertThat(sum.after(-1, new BigDecimal("2.250"))).hasToString("1.5");
  }

  @Test
  void withNoKeyAndNoRowsOnlyOneStateGivesZeroAndNull() {
    Aggregation aggregation =
        new Aggregation(
            TYPES, 0, List.of(countRows(), aggregate(Kind.SUM, COLUMNS.get(0), Type.BIGINT)));
    for (boolean holdsEmptyKey : List.of(true, false)) {
      OperatorState state = aggregation.newState(Layout.NO_TIME, holdsEmptyKey, true);
      LsmTree tree = new LsmTree(_ -> true, SegmentSettings.TINY);
      Stores stores = new Stores.Live(part -> tree.open(part, Layout.keyed(List.of())), 1);
      state.begin();
      assertThat(Rows.from(out -> state.apply(List.of(), stores, out)).weights)
          .isEqualTo(holdsEmptyKey ? Map.of(row(0L, null), 1L) : Map.of());
    }
  }

  @Test
  void groupsVanishWithTheirMemory() {
    List<Type> types = List.of(Type.TEXT, Type.NUMERIC);
    Expr value = new Expr.Input(1, Type.NUMERIC);
    Aggregation aggregation =
        new Aggregation(
            types,
            1,
            List.of(
                aggregate(Kind.SUM, value, Type.NUMERIC),
                aggregate(Kind.MAX, value, Type.NUMERIC)));
    StoredOperator state =
        StoredOperator.of(aggregation, 1, Layout.NO_TIME, true, SegmentSettings.DEFAULT);
    BatchBuilder builder = new BatchBuilder(types, 0);
    IntStream.range(0, 30_000).forEach(i -> builder.add(1, "key " + i / 2, BigDecimal.valueOf(i)));
    for (long sign : new long[] {1, -1}) {
      Batch rows = sign > 0 ? builder.build() : builder.build().negate();
      state.apply(input(aggregation.partials(rows)));
      assertThat(state.result.weights).hasSize(sign > 0 ? 15_000 : 0);
    }
    for (int age = 0; age < 10; age++) {
      state.state().age();
    }
    assertThat(state.state().bytes()).isLessThan(2000);
  }

  @Test
  void callsShareTheirSumsAndBags() {
    Expr amount = COLUMNS.get(6);
    List<AggregateCall> calls =
        List.of(
            countRows(),
            aggregate(Kind.SUM, amount, Type.NUMERIC),
            aggregate(Kind.COUNT, amount, Type.BIGINT),
            aggregate(Kind.MIN, amount, amount.type()),
            aggregate(Kind.MAX, amount, amount.type()),
            new AggregateCall(Kind.COUNT, amount, true, Ops.TRUE, Type.BIGINT));
    Batch rows = Rows.batch(TYPES, row(1L, null, null, null, null, null, 5L, null), 1);
    assertThat(new Aggregation(TYPES, 1, calls).partials(rows))
        .as("one count and the two halves of one sum, and one bag")
        .extracting(Aggregation.Part::sumCount)
        .containsExactly(3, 0);
  }

  /** As a leaf makes them, or as a root does that picks its rows from a shared batch. */
  private static List<Aggregation.Part> partials(
      Aggregation aggregation, Batch rows, Random random) {
    if (random.nextBoolean()) {
      return aggregation.partials(rows);
    }
    List<Aggregation.Part> parts = new ArrayList<>();

    SharedColumn weights = SharedColumn.whole(new LongColumn(rows.weights()));
    for (int remainder : List.of(0, 1)) {
      int[] half = IntStream.range(0, rows.size()).filter(row -> row % 2 == remainder).toArray();
      SharedColumn[] columns =
          rows.columns().stream()
              .map(column ->
                  random.nextBoolean()
                      ? SharedColumn.whole(column)
                      : SharedColumn.selected(column.gather(half, 0, half.length)))
              .toArray(SharedColumn[]::new);
      aggregation.fold(
          new Selection(0, columns, weights, half),
          (part, sums, own) -> parts.add(new Aggregation.Part(part, sums, own)));
    }
    return parts;
  }

  private static List<InputPart> input(List<Aggregation.Part> parts) {
    return parts.stream().map(part -> new InputPart(part.number(), part.rows())).toList();
  }

  private static AggregateCall randomCall(Random random) {
    Kind kind = pick(random, List.of(Kind.values()));
    if (kind == Kind.ORDERED) {
      Expr value = pick(random, COLUMNS);
      Reading.Form form =
          pick(random, List.of(Reading.Form.REACHED, Reading.Form.BEFORE, Reading.Form.AFTER));
      Reading reading = new Reading(form, random.nextInt(5) / 4.0, random.nextBoolean(), "");
      return new AggregateCall(kind, value, false, Ops.TRUE, value.type(), reading);
    }
    Expr argument = pick(random, kind == Kind.SUM ? COLUMNS.subList(3, 8) : COLUMNS);
    Type type = argument.type();
    if (kind == Kind.COUNT) {
      argument = random.nextBoolean() ? Ops.TRUE : argument;
      type = Type.BIGINT;
    } else if (kind == Kind.SUM && type.heldAsLong() && !type.equals(Type.DOUBLE)) {
      type = random.nextBoolean() ? Type.NUMERIC : type;
    }
    Expr filter = random.nextInt(3) == 0 ? COLUMNS.get(2) : Ops.TRUE;
    return new AggregateCall(kind, argument, random.nextInt(3) == 0, filter, type);
  }

  /** Merges and folds parts as some hops of a tree might, and shuffles them. */
  private static void foldSome(List<Aggregation.Part> parts, Random random) {
    for (int hop = random.nextInt(3) * parts.size(); hop > 0; hop--) {
      Aggregation.Part first = parts.remove(random.nextInt(parts.size()));
      List<Batch> merged = new ArrayList<>(List.of(first.rows()));
      for (int i = parts.size() - 1; i >= 0; i--) {
        if (parts.get(i).number() == first.number() && random.nextBoolean()) {
          merged.add(parts.remove(i).rows());
        }
      }
      Batch folded = Folding.fold(Batch.concat(merged), first.sumCount());
      parts.add(new Aggregation.Part(first.number(), first.sumCount(), folded));
    }
  }

  private static Long bits(double value) {
    return Double.doubleToLongBits(value);
  }

  /** One call with no group key. */
  private static final class OneGroup {
    private final Type argument;
    private final Aggregation aggregation;
    private final StoredOperator state;

    OneGroup(Kind kind, Type argument, Type type) {
      this.argument = argument;
      aggregation =
          new Aggregation(
              List.of(argument), 0, List.of(aggregate(kind, new Expr.Input(0, argument), type)));
      state = StoredOperator.of(aggregation, 0, Layout.NO_TIME, true, SegmentSettings.DEFAULT);
    }

    Object after(long weight, Object... values) {
      BatchBuilder rows = new BatchBuilder(List.of(argument), values.length);
      Arrays.stream(values).forEach(value -> rows.add(weight, value));
      state.apply(input(aggregation.partials(rows.build())));
      Rows result = state.result;
      assertThat(result.weights.values()).containsExactly(1L);
      return result.weights.keySet().iterator().next().getFirst();
    }
  }
}
