package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.aggregate;
import static dev.dunlin.operators.Plans.countRows;
import static dev.dunlin.operators.Revisions.pick;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Folding;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.Rows.Failed;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.AggregateCall.Kind;
import dev.dunlin.plan.Reading;
import dev.dunlin.plan.Rel;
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
      AggregateState state = aggregation.newState(true);
      Revisions input = new Revisions(random, TYPES, random.nextInt(3));
      Reference reference = new Reference(List.of(input.present));
      Rows result = new Rows();
      for (int epoch = 0; epoch < 20; epoch++) {
        List<Aggregation.Part> parts = new ArrayList<>();
        input.next().forEach(rows -> parts.addAll(aggregation.partials(rows)));
        foldSome(parts, random);
        parts.forEach(part -> state.add(part.number(), part.rows()));
        result.checkEpoch(
            state::flush, out -> state.snapshot(Arc.WHOLE, out), reference.run(plan), seed);
      }
    }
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
    assertThat(Rows.from(aggregation.newState(true)::flush).weights)
        .isEqualTo(Map.of(row(0L, null), 1L));
    assertThat(Rows.from(aggregation.newState(false)::flush).weights).isEmpty();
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
    AggregateState state = aggregation.newState(false);
    BatchBuilder builder = new BatchBuilder(types, 0);
    IntStream.range(0, 30_000).forEach(i -> builder.add(1, "key " + i / 2, BigDecimal.valueOf(i)));
    Rows result = new Rows();
    for (long sign : new long[] {1, -1}) {
      Batch rows = sign > 0 ? builder.build() : builder.build().negate();
      aggregation.partials(rows).forEach(part -> state.add(part.number(), part.rows()));
      state.flush(result::add);
      assertThat(result.weights).hasSize(sign > 0 ? 15_000 : 0);
    }
    assertThat(state.bytes()).isLessThan(2000);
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
    private final AggregateState state;
    private final Rows result = new Rows();

    OneGroup(Kind kind, Type argument, Type type) {
      this.argument = argument;
      aggregation =
          new Aggregation(
              List.of(argument), 0, List.of(aggregate(kind, new Expr.Input(0, argument), type)));
      state = aggregation.newState(true);
    }

    Object after(long weight, Object... values) {
      BatchBuilder rows = new BatchBuilder(List.of(argument), values.length);
      Arrays.stream(values).forEach(value -> rows.add(weight, value));
      for (Aggregation.Part part : aggregation.partials(rows.build())) {
        state.add(part.number(), Folding.fold(part.rows(), part.sumCount()));
      }
      state.flush(result::add);
      assertThat(result.weights.values()).containsExactly(1L);
      return result.weights.keySet().iterator().next().getFirst();
    }
  }
}
