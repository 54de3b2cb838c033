package dev.dunlin.dataflow;

import com.carrotsearch.hppc.IntLongHashMap;
import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.RowBytes;
import dev.dunlin.dataflow.normal.Step;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.OpenEnded;
import dev.dunlin.expr.Projection;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/** Finds whose work a cost is. It runs only once a meter has found that cost too high. */
final class Blame {
  private final IntLongHashMap rowsByOperator = new IntLongHashMap();
  private final IntLongHashMap bytesByOperator = new IntLongHashMap();

  /** Such an operator must work under a meter, and not first when somebody reads it. */
  static boolean isOpenEnded(Step step) {
    return step instanceof Step.Partitioned
        && ownExpressions(step).stream().anyMatch(OpenEnded::isIn);
  }

  /**
   * Shards compile these, where an exception would stop each replay. So the planner tries first.
   */
  static void checkOwnExpressionsCompile(Step step) {
    List<Expr> own = new ArrayList<>(ownExpressions(step));
    if (step instanceof Step.Join join && join.storage() == Step.Join.Storage.RIGHT_ARRANGED) {
      own.addAll(join.right().getFirst().conditions());
      own.addAll(join.right().getFirst().columns());
    }
    var _ = Projection.compile(own);
  }

  /** Those that an operator itself computes, as opposed to its feeds. */
  static List<Expr> ownExpressions(Step step) {
    List<Expr> own = new ArrayList<>();
    if (step instanceof Step.Join join) {
      own.add(join.condition());
    } else if (step instanceof Step.Partitioned rows) {
      var _ =
          Rels.mapExpressions(
              rows.rel(),
              expression -> {
                own.add(expression);
                return expression;
              });
    }
    return own;
  }

  /**
   * Whether ordinary input can cost an operator as much as all that it holds. A join of tables on
   * their keys does so only for a correction, however often those come.
   */
  static boolean canFallBehind(Operator operator, SharedPlan plan) {
    return operator.lineage().amplified()
        || switch (operator.step()) {
          case Step.Partitioned rows -> rows.rel() instanceof Rel.Window;
          case Step.Join _ -> readsDerivedRows(operator, plan);
          case Step.Table _,
              Step.Constants _,
              Step.Aggregate _,
              Step.Materialize _,
              Step.HavingPrefilter _,
              Step.TimeIndex _,
              Step.TimeTest _ ->
              false;
        };
  }

  /** Whether it is a join that multiplies, and no write brings it more than a few rows. */
  static boolean pairsWrittenRows(Operator operator, SharedPlan plan) {
    return operator.step() instanceof Step.Join
        && operator.lineage().multiplies()
        && !readsDerivedRows(operator, plan)
        && operator.edges().stream()
            .noneMatch(edge -> plan.nodes().get(edge.source()).operator().lineage().amplified());
  }

  /** Counts rows that wait to go through an exchange input. */
  void add(ExchangeInput exchangeInput, Batch rows) {
    long bytes = RowBytes.onHeap(rows);
    if (exchangeInput instanceof ExchangeInput.JoinSide side) {
      rowsByOperator.addTo(side.join(), rows.size());
      bytesByOperator.addTo(side.join(), bytes);
    } else if (exchangeInput instanceof ExchangeInput.Rows
        || exchangeInput instanceof ExchangeInput.Partials) {
      for (int operator : Family.operators(rows)) {
        rowsByOperator.addTo(operator, 1);
        bytesByOperator.addTo(operator, bytes / rows.size());
      }
    }
  }

  /**
   * The operators that have rows here, and work only for views that have too many.
   *
   * @param isTooMuch takes the bytes of a view that has over {@code rowsMax} rows
   */
  Set<Integer> flooded(SharedPlan plan, long rowsMax, BiPredicate<RelationId, Long> isTooMuch) {
    Set<Integer> flooded = new TreeSet<>();
    Set<Integer> needed = new TreeSet<>();
    for (ViewPlan view : plan.views().values()) {
      List<Integer> operators = plan.operatorsOf(view.id());
      boolean isAtFault =
          operators.stream().mapToLong(rowsByOperator::get).sum() > rowsMax
              && isTooMuch.test(
                  view.id(), operators.stream().mapToLong(bytesByOperator::get).sum());
      operators.stream()
          .filter(rowsByOperator::containsKey)
          .forEach((isAtFault ? flooded : needed)::add);
    }
    flooded.removeAll(needed);
    return flooded;
  }

  private static boolean readsDerivedRows(Operator operator, SharedPlan plan) {
    return operator.edges().stream()
        .map(edge -> plan.nodes().get(edge.source()).operator())
        .anyMatch(source ->
            source.step() instanceof Step.Aggregate
                || source.step() instanceof Step.Partitioned
                || source.step() instanceof Step.TimeTest
                || readsDerivedRows(source, plan));
  }
}
