package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.call;
import static dev.dunlin.operators.Plans.column;
import static dev.dunlin.operators.Plans.integer;
import static dev.dunlin.operators.Plans.query;
import static dev.dunlin.operators.Plans.scan;
import static dev.dunlin.operators.RandomPlans.TYPES;
import static dev.dunlin.operators.Revisions.pick;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.meter.MeterHost;
import dev.dunlin.core.meter.StatementMemory;
import dev.dunlin.core.meter.StatementMeter;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OneOffQueriesTest {
  private static final Rel BIG = scan(0, TYPES);

  @Test
  void runningAPlanOnceEqualsRecomputation() {
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      Rel plan =
          new RandomPlans(random, true, List.of(Rel.RankKind.values())).plan(random.nextInt(4));
      List<List<Batch>> relations = List.of(history(random, 3), history(random, 3));
      Rows expected = new Reference(relations.stream().map(Rows::of).toList()).run(plan);
      assertThat(Rows.of(OneOff.run(plan, Plans.source(relations))).weights)
          .as("seed %d", seed)
          .isEqualTo(expected.weights);
    }
  }

  @Test
  void aSplitQueryEqualsRecomputationInOrder() {
    for (int seed = 0; seed < 2000; seed++) {
      Random random = new Random(seed);
      RandomPlans plans = new RandomPlans(random, false, List.of(Rel.RankKind.values()));
      Rel plan = plans.plan(random.nextInt(4));
      Query query =
          query(
              plan,
              plans.order(plan.types()),
              pick(random, List.of(0L, 0L, 2L)),
              pick(random, List.of(0L, 1L, 4L, Long.MAX_VALUE, Long.MAX_VALUE)));
      List<List<List<Batch>>> shards =
          Stream.generate(() -> List.of(history(random, 0), history(random, 0))).limit(2).toList();
      Reference reference =
          new Reference(
              Stream.of(0, 1)
                  .map(relation -> Rows.of(Plans.run(scan(relation, TYPES), shards)))
                  .toList());
      Batch answer = Plans.answer(query, shards);
      assertThat(
              IntStream.range(0, answer.size()).mapToObj(row -> Rows.cells(answer, row)).toList())
          .as("seed %d", seed)
          .isEqualTo(
              reference.sorted(reference.run(plan), plan.types(), query.order()).stream()
                  .skip(query.offset())
                  .limit(query.limit())
                  .toList());
      assertThat(Arrays.stream(answer.weights()).filter(weight -> weight != 1)).isEmpty();
    }
  }

  @Test
  void shardsSendOnlyPartialsOrTheirBestRows() {
    Rel totals =
        new Rel.Aggregate(
            BIG,
            List.of(),
            List.of(
                Plans.countRows(),
                Plans.aggregate(AggregateCall.Kind.SUM, column(BIG, 1), Type.BIGINT)));
    assertThat(shipped(query(totals))).containsExactly(List.of(1, 2));
    List<SortKey> order = List.of(new SortKey(column(BIG, 0), true, false));
    assertThat(shipped(query(BIG, order, 2, 3))).containsExactly(List.of(5, 3));
  }

  @Test
  void filtersAndColumnsArePushedThroughAJoin() {
    Rel pairs = new Rel.Join(Rel.JoinKind.INNER, BIG, BIG, List.of(), Ops.TRUE);
    Expr condition =
        call(
            "and",
            call("=", column(pairs, 0), column(pairs, 3)),
            call("<", column(pairs, 0), integer(10)),
            call("<", column(pairs, 3), integer(20)));
    Rel plan = new Rel.Project(new Rel.Filter(pairs, condition), List.of(column(pairs, 4)));
    assertThat(shipped(query(plan))).containsExactly(List.of(10, 1), List.of(20, 2));
  }

  @Test
  void aQueryWithNoScanHasNoFragments() {
    SplitQuery split =
        SplitQuery.of(query(new Rel.Values(List.of(Type.INTEGER), List.of(List.of(integer(1))))));
    assertThat(split.fragments()).isEmpty();
    assertThat(split.finish(List.of()).row(0)).containsExactly(1L);
  }

  @Test
  void aLimitDoesNotHideARowThatCannotBeSorted() {
    List<SortKey> order = List.of(new SortKey(call("/", integer(1), column(BIG, 0)), true, false));
    assertFails(
        () -> Plans.answer(query(BIG, order, 0, 1), List.of(thousandRows())),
        SqlState.DIVISION_BY_ZERO);
  }

  @Test
  void hugeResultsAreRefused() {
    Rel pairs = new Rel.Join(Rel.JoinKind.INNER, BIG, BIG, List.of(), Ops.TRUE);
    OneOff.Source source = Plans.source(thousandRows());
    Rel groups = new Rel.Aggregate(pairs, Ops.identity(pairs.types()), List.of());
    Rel count = new Rel.Aggregate(groups, List.of(), List.of(Plans.countRows()));
    for (Rel large : List.of(pairs, count)) {
      new MeterHost(new StatementMemory(600_000)) {}.during(
          () -> assertFails(() -> runMetered(large, source, false), SqlState.LIMIT_EXCEEDED));
    }
    Rel fruitless = new Rel.Join(Rel.JoinKind.INNER, BIG, BIG, List.of(), Ops.FALSE);
    assertFails(() -> runMetered(fruitless, source, true), SqlState.CANCELED);

    List<List<List<Batch>>> heavy =
        List.of(List.of(List.of(Rows.batch(TYPES, row(1L, 1L, 1L), 1L << 50))));
    Rel numbered = new Rel.Rank(BIG, Rel.RankKind.ROW_NUMBER, List.of(), List.of(), Long.MAX_VALUE);
    assertFails(() -> Plans.answer(query(BIG), heavy), SqlState.LIMIT_EXCEEDED);
    assertFails(() -> Plans.answer(query(numbered), heavy), SqlState.LIMIT_EXCEEDED);
    assertThat(Plans.answer(query(BIG, List.of(), 0, 3), heavy).size()).isEqualTo(3);
  }

  @Test
  void shortTextsThatAQueryMakesCount() {
    Expr text = Casts.explicit(column(BIG, 0), Type.TEXT);
    Rel made = new Rel.Project(BIG, List.of(call("lpad", text, integer(1000))));
    Rel shared = new Rel.Project(BIG, List.of(text, new Expr.Literal(Type.TEXT, "x".repeat(1000))));
    OneOff.Source source = Plans.source(thousandRows());
    new MeterHost(new StatementMemory(600_000)) {}.during(() -> {
      runMetered(shared, source, false);
      assertFails(() -> runMetered(made, source, false), SqlState.LIMIT_EXCEEDED);
    });
  }

  @Test
  void whatAWindowSortsCounts() {
    Expr key = call("lpad", Casts.explicit(column(BIG, 0), Type.TEXT), integer(1000));
    Rel ranked =
        new Rel.Rank(
            BIG,
            Rel.RankKind.ROW_NUMBER,
            List.of(),
            List.of(new SortKey(key, false, false)),
            Long.MAX_VALUE);
    OneOff.Source source = Plans.source(thousandRows());
    new MeterHost(new StatementMemory(600_000)) {}.during(
        () -> assertFails(() -> runMetered(ranked, source, false), SqlState.LIMIT_EXCEEDED));
  }

  /** The first row's frames already need every tally. */
  @Test
  void theTalliesOfFramesCountBeforeARowIsGiven() {
    List<WindowCall> calls =
        IntStream.range(0, 200)
            .mapToObj(back -> new Frame(new Frame.Rows(-back), Frame.UNBOUNDED))
            .map(frame -> new WindowCall(WindowCall.Kind.COUNT, Ops.TRUE, frame, Type.BIGINT))
            .toList();
    List<SortKey> order = List.of(new SortKey(column(BIG, 0), false, false));
    Rel none = new Rel.Filter(new Rel.Window(BIG, List.of(), order, calls), Ops.FALSE);
    OneOff.Source source = Plans.source(thousandRows());
    new MeterHost(new StatementMemory(600_000)) {}.during(() -> {
      runMetered(new Rel.Window(BIG, List.of(), order, calls.subList(0, 5)), source, false);
      assertFails(() -> runMetered(none, source, false), SqlState.LIMIT_EXCEEDED);
    });
  }

  private static void runMetered(Rel rel, OneOff.Source source, boolean isCanceled) {
    var _ =
        new StatementMeter(() -> isCanceled, new AtomicLong()).step(() -> OneOff.run(rel, source));
  }

  private static void assertFails(Runnable query, String state) {
    assertThatThrownBy(query::run)
        .isInstanceOfSatisfying(SqlException.class, e -> assertThat(e.state()).isEqualTo(state));
  }

  /** The rows and columns that one shard sends for each fragment. */
  private static List<List<Integer>> shipped(Query query) {
    return SplitQuery.of(query).fragments().stream()
        .map(fragment -> Batch.concat(OneOff.run(fragment, Plans.source(thousandRows()))))
        .map(rows -> List.of(rows.size(), rows.width()))
        .toList();
  }

  private static List<List<Batch>> thousandRows() {
    BatchBuilder rows = new BatchBuilder(TYPES, 1000);
    for (long id = 0; id < 1000; id++) {
      rows.add(1, id, id % 7, id % 3);
    }
    return List.of(List.of(rows.build()));
  }

  /** A relation as unconsolidated changes, in any order. */
  private static List<Batch> history(Random random, int errorPercent) {
    Revisions revisions = new Revisions(random, TYPES, errorPercent);
    List<Batch> batches = new ArrayList<>(revisions.next());
    batches.addAll(revisions.next());
    Collections.shuffle(batches, random);
    return batches;
  }
}
