package dev.dunlin.dataflow.normal;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.plan.JoinConditions;
import dev.dunlin.plan.Rel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * Plans a left, semi or anti join whose right side has one row for a key. All such joins of two
 * sources read one left join on the key alone. A left row has at most one partner there, so a
 * query's own conditions only decide whether that partner counts, and need no state.
 */
final class LookupJoin {
  /** Each right column of a left join gets a copy of the conditions. */
  private static final int CONDITION_NODES_MAX = 100;

  private final Normaliser.Operators operators;
  private final Rel.JoinKind kind;
  private final JoinConditions conditions;

  LookupJoin(Normaliser.Operators operators, Rel.JoinKind kind, JoinConditions conditions) {
    this.operators = operators;
    this.kind = kind;
    this.conditions = conditions;
  }

  /** The join of two whole sources, if it is of this sort. */
  Optional<FilterProject> plan(JoinSharing.Side left, JoinSharing.Side right) {
    if (kind == Rel.JoinKind.INNER
        || kind == Rel.JoinKind.FULL
        || conditions.keys().stream().anyMatch(Rel.JoinKey::nullsMatch)
        || !operators.hasKeyIn(right.stored(), right.key())) {
      return Optional.empty();
    }
    Step.Join join = onKey(left, right);
    int leftWidth = FilterProject.types(join.left()).size();
    List<Expr> rightColumns = JoinSharing.shift(right.columns(), leftWidth);
    List<Expr> own =
        Step.concat(
            JoinSharing.shift(right.lifted(), leftWidth),
            FilterProject.through(conditions.within(), Step.concat(left.columns(), rightColumns)));
    if (!Normaliser.hasAtMost(CONDITION_NODES_MAX, Ops.and(own))) {
      return Optional.empty();
    }
    FilterProject rows = operators.share(join).filter(left.lifted());
    Expr found = FilterProject.isNotNull(rows.columns().get(leftWidth + right.key().getFirst()));
    List<Expr> matches = Step.concat(List.of(found), own);
    Expr matched = withoutErrors(Ops.and(matches), join);
    return Optional.of(
        switch (kind) {
          case SEMI -> rows.filter(matches).project(left.columns());
          case ANTI ->
              rows.filter(List.of(when(matched, Ops.FALSE, Ops.TRUE))).project(left.columns());
          default ->
              rows.project(
                  Step.concat(
                      left.columns(),
                      rightColumns.stream()
                          .map(column ->
                              own.isEmpty() && column instanceof Expr.Input
                                  ? column
                                  : when(matched, column, new Expr.Literal(column.type(), null)))
                          .toList()));
        });
  }

  /**
   * Left rows whose key is NULL must be kept, and would all meet on one shard. So a whole number of
   * the key is replaced in those by a hash of the row, and the condition keeps them unmatched.
   */
  private Step.Join onKey(JoinSharing.Side left, JoinSharing.Side right) {
    List<Expr> columns = Ops.identity(FilterProject.types(left.stored()));
    List<Integer> key = new ArrayList<>(left.key());
    Expr condition = Ops.TRUE;
    Expr first = columns.get(key.getFirst());
    if (Integers.isInteger(first.type())) {
      List<Expr> rowKey = operators.rowKey(left.stored()).stream().map(columns::get).toList();
      Expr scattered =
          new Expr.Call(
              Ops.COALESCE,
              List.of(
                  Casts.implicit(first, Type.BIGINT),
                  new Expr.Call(Ops.KEY_HASH, rowKey, Type.BIGINT)),
              Type.BIGINT);
      key.set(0, columns.size());
      columns = Step.concat(columns, List.of(scattered));
      condition = FilterProject.isNotNull(first);
    }
    return new Step.Join(
        Rel.JoinKind.LEFT,
        FilterProject.project(left.stored(), columns),
        right.stored(),
        List.copyOf(key),
        right.key(),
        Collections.nCopies(key.size(), false),
        condition,
        Step.Join.Storage.READ_COLUMNS);
  }

  /** A join takes a condition that fails for one that is false. Only tables hold no errors. */
  private Expr withoutErrors(Expr condition, Step.Join join) {
    if (!Failures.mayFail(condition)
        && join.inputs().stream()
            .allMatch(side -> operators.step(side.getFirst().source()) instanceof Step.Table)) {
      return condition;
    }
    Expr failed = new Expr.Call(Ops.IS_ERROR, List.of(condition), Type.BOOLEAN);
    return when(failed, Ops.FALSE, condition);
  }

  static Expr when(Expr condition, Expr then, Expr otherwise) {
    return new Expr.Call(Ops.CASE, List.of(condition, then, otherwise), then.type());
  }
}
