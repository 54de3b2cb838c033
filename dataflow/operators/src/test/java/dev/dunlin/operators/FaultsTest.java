package dev.dunlin.operators;

import static dev.dunlin.operators.Plans.call;
import static dev.dunlin.operators.Plans.column;
import static dev.dunlin.operators.Plans.integer;
import static dev.dunlin.operators.Plans.scan;
import static dev.dunlin.operators.RandomPlans.TYPES;
import static dev.dunlin.operators.Rows.row;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.Rows.Failed;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class FaultsTest {
  private static final Rel TABLE = scan(0, TYPES);
  private static final Rel VIEW = scan(1, TYPES);
  private static final Failed DIVISION = Failed.of(SqlState.DIVISION_BY_ZERO);

  /** An answer with no error in it must be the one that any values in place of the errors give. */
  @Test
  void anAnswerWithoutErrorsDependsOnNone() {
    int cleanAnswers = 0;
    for (int seed = 0; seed < 6000; seed++) {
      Random random = new Random(seed);
      // SQL leaves the order of ties open, so an error may decide a ROW_NUMBER.
      List<Rel.RankKind> rankKinds = List.of(Rel.RankKind.RANK, Rel.RankKind.DENSE_RANK);
      Rel plan = new RandomPlans(random, true, rankKinds).plan(random.nextInt(1, 4));
      Rows table = fewRows(random, 0);
      Rows view = fewRows(random, 6);
      Rel carried = Faults.carry(plan, FaultsTest::relation);
      assertThat(carried.types()).as("seed %d", seed).isEqualTo(plan.types());
      Rows answer = run(carried, table, view);
      if (answer.hasErrors()) {
        continue;
      }
      cleanAnswers++;
      for (long standIn = 0; standIn < 4; standIn++) {
        Rows expected =
            new Reference(List.of(table, repaired(view, standIn))).run(repaired(plan, standIn));
        assertThat(answer.weights).as("seed %d", seed).isEqualTo(expected.weights);
      }
    }
    assertThat(cleanAnswers).isBetween(2000, 5000);
  }

  @Test
  void theRewriteAddsNoErrorsOfItsOwn() {
    for (int seed = 0; seed < 1500; seed++) {
      Random random = new Random(seed);
      Rel plan =
          new RandomPlans(random, false, List.of(Rel.RankKind.values())).plan(random.nextInt(1, 5));
      Rows table = fewRows(random, 0);
      Rows view = fewRows(random, 0);
      assertThat(run(Faults.carry(plan, FaultsTest::relation), table, view).weights)
          .as("seed %d", seed)
          .isEqualTo(new Reference(List.of(table, view)).run(plan).weights);
    }
  }

  @Test
  void aPlanThatCannotFailIsLeftAlone() {
    Rel filter =
        new Rel.Filter(TABLE, call("=", call("%", column(TABLE, 0), integer(7)), integer(1)));
    Rel.JoinKey key = new Rel.JoinKey(column(TABLE, 0), column(TABLE, 1), false);
    Rel join = new Rel.Join(Rel.JoinKind.LEFT, filter, TABLE, List.of(key), Ops.TRUE);
    Rel groups = new Rel.Aggregate(join, List.of(column(join, 4)), List.of(Plans.countRows()));
    Rel plan = new Rel.Filter(groups, call(">", column(groups, 1), integer(2)));
    assertThat(Faults.carry(plan, FaultsTest::relation)).isSameAs(plan);
  }

  @Test
  void aHavingThatFailsMarksThatGroupAloneAndKeepsItsKey() {
    Rel groups =
        new Rel.Aggregate(
            TABLE,
            List.of(column(TABLE, 0)),
            List.of(Plans.aggregate(AggregateCall.Kind.SUM, column(TABLE, 1), Type.BIGINT)));
    Expr ratio = call("/", integer(100), column(groups, 1));
    Rel plan =
        Faults.carry(new Rel.Filter(groups, call(">", ratio, integer(10))), FaultsTest::relation);
    Rows table =
        new Rows().add(row(7L, 2L, 0L), 1).add(row(8L, 50L, 0L), 1).add(row(42L, 0L, 0L), 1);
    assertThat(run(plan, table, new Rows()).weights)
        .isEqualTo(Map.of(row(7L, 2L), 1L, row(42L, DIVISION), 1L));
    assertThat(run(plan, table.add(row(42L, 1L, 0L), 1), new Rows()).weights)
        .isEqualTo(Map.of(row(7L, 2L), 1L, row(42L, 1L), 1L));
    Rel below = plan;
    while (!(below instanceof Rel.Aggregate)) {
      below = Rels.inputs(below).getFirst();
    }
    assertThat(below).as("the aggregate can still be shared").isEqualTo(groups);
  }

  @Test
  void aViewsOwnKeyStaysReadable() {
    Rel plan =
        new Rel.Filter(TABLE, call(">", call("/", integer(1), column(TABLE, 1)), integer(0)));
    Rows table = new Rows().add(row(42L, 0L, 5L), 1);
    assertThat(
            run(
                    Faults.carry(plan, FaultsTest::relation, Optional.of(List.of(0))),
                    table,
                    new Rows())
                .weights)
        .isEqualTo(Map.of(row(42L, DIVISION, DIVISION), 1L));
  }

  @Test
  void aSelectFailsOnlyIfItTouchesARowInError() {
    Rows view = new Rows().add(row(7L, 1L, 1L), 1).add(row(42L, DIVISION, 1L), 1);
    List<List<List<Batch>>> shards = List.of(List.of(List.of(), List.of(view.toBatch(TYPES))));
    Function<Rel, Batch> select =
        rel -> Plans.answer(Plans.query(Faults.carry(rel, FaultsTest::relation)), shards);
    Expr positive = call(">", column(VIEW, 1), integer(0));
    Rel other = new Rel.Filter(VIEW, call("and", positive, call("=", column(VIEW, 0), integer(7))));
    assertThat(select.apply(other).row(0)).containsExactly(7L, 1L, 1L);
    for (Rel touches :
        List.of(
            VIEW,
            new Rel.Filter(VIEW, positive),
            new Rel.Aggregate(VIEW, List.of(), List.of(Plans.countRows())))) {
      assertThatThrownBy(() -> assertThat(select.apply(touches)).isNull())
          .isInstanceOf(SqlException.class)
          .hasMessage("division by zero");
    }
  }

  @Test
  void aRowInErrorMakesErrorsOfThePlacesInItsPartitionAlone() {
    SortKey ratio = new SortKey(call("/", integer(6), column(TABLE, 2)), false, false);
    Rel top =
        new Rel.Rank(TABLE, Rel.RankKind.ROW_NUMBER, List.of(column(TABLE, 0)), List.of(ratio), 1);
    Rows table =
        new Rows()
            .add(row(1L, 10L, 0L), 1)
            .add(row(1L, 11L, 3L), 1)
            .add(row(1L, 12L, 2L), 1)
            .add(row(2L, 13L, 1L), 1);
    assertThat(run(Faults.carry(top, FaultsTest::relation), table, new Rows()).weights.keySet())
        .containsExactlyInAnyOrder(
            row(1L, 10L, 0L, DIVISION), row(1L, 11L, 3L, DIVISION), row(2L, 13L, 1L, 1L));
  }

  @Test
  void aLongChainOfJoinsReadsEachInputOnce() {
    Rel plan = VIEW;
    for (int i = 0; i < 20; i++) {
      Rel.JoinKey key = new Rel.JoinKey(column(VIEW, 0), column(VIEW, 1), false);
      plan =
          new Rel.Join(
              List.of(Rel.JoinKind.values()).get(i % 5), plan, VIEW, List.of(key), Ops.TRUE);
    }
    List<Rel.Scan> scans = new ArrayList<>();
    OneOff.run(Faults.carry(plan, FaultsTest::relation), (scan, _) -> scans.add(scan));
    assertThat(scans).hasSize(21);
  }

  private static Relation relation(RelationId id) {
    return id.number() == 0
        ? new Relation.Table(id, "t", List.of(), List.of(), List.of())
        : new Relation.View(id, "v", List.of(), Optional.empty(), Relation.View.Text.NONE, TABLE);
  }

  private static Rows run(Rel plan, Rows table, Rows view) {
    List<List<Batch>> relations =
        List.of(List.of(table.toBatch(TYPES)), List.of(view.toBatch(TYPES)));
    return Rows.of(OneOff.run(plan, Plans.source(relations)));
  }

  private static Rows fewRows(Random random, int errorPercent) {
    Revisions revisions = new Revisions(random, TYPES, errorPercent);
    revisions.next();
    Rows rows = new Rows();
    revisions.present.weights.entrySet().stream()
        .limit(6)
        .forEach(e -> rows.add(e.getKey(), e.getValue()));
    return rows;
  }

  /** A view's row in error may also turn out not to be there, which is what 0 stands for. */
  private static Rows repaired(Rows view, long standIn) {
    Rows rows = new Rows();
    view.weights.forEach((row, weight) -> {
      List<Object> values =
          row.stream().map(cell -> cell instanceof Failed ? standIn : cell).toList();
      if (standIn != 0 || values.equals(row)) {
        rows.add(values, weight);
      }
    });
    return rows;
  }

  private static Rel repaired(Rel plan, long standIn) {
    return Rels.mapExpressions(plan, expr -> repaired(expr, standIn));
  }

  private static Expr repaired(Expr expr, long standIn) {
    if (!(expr instanceof Expr.Call call)) {
      return expr;
    }
    if (call.function().equals("/")) {
      Expr byZero = call("=", call.arguments().getLast(), integer(0));
      return call("case", byZero, new Expr.Literal(call.type(), standIn), call);
    }
    List<Expr> arguments = call.arguments().stream().map(each -> repaired(each, standIn)).toList();
    return new Expr.Call(call.function(), arguments, call.type());
  }
}
