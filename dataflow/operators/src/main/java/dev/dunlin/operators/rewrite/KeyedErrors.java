package dev.dunlin.operators.rewrite;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a view's key meaningful among errors: a key has at most one row, and a row whose key failed
 * is not that row.
 */
final class KeyedErrors {
  private static final Set<String> PINNING = Set.of(Ops.EQUAL, Ops.NOT_DISTINCT, Ops.IS_NULL);

  private KeyedErrors() {}

  /** Whether a key may have been proved from this conjunct. A row in doubt need not meet it. */
  static boolean mayProveKey(Expr conjunct) {
    return conjunct instanceof Expr.Call call && call.function().equals(Ops.EQUAL);
  }

  /**
   * One row for each key, which is one in doubt if there is any.
   *
   * @param doubt an error in the rows that are in doubt
   */
  static Rel oneForEachKey(Rel rows, List<Expr> key, Expr doubt) {
    return best(rows, Rel.RankKind.ROW_NUMBER, key, ErrorExprs.first(doubt));
  }

  /**
   * The rows of a view that the first plan version tries a condition on. If it gives the whole key,
   * and the view has a row with that key, the rows whose key failed are not among them. That can
   * hide an error, but such a view's saved state belongs to this plan.
   */
  static Rel candidates(Rel.Scan view, List<Integer> key, Expr condition) {
    List<Expr> pins = new ArrayList<>();
    BitSet pinned = new BitSet();
    for (Expr conjunct : Ops.conjuncts(condition)) {
      if (pinsColumn(conjunct) && key.contains(conjunct.inputs().nextSetBit(0))) {
        pins.add(conjunct);
        pinned.or(conjunct.inputs());
      }
    }
    if (key.isEmpty() || pinned.cardinality() < key.size()) {
      return view;
    }
    Expr matches = Ops.and(pins);
    return best(
        new Rel.Filter(view, Ops.trueOrError(matches)),
        Rel.RankKind.RANK,
        List.of(),
        new SortKey(ErrorExprs.isError(matches), false, false));
  }

  private static boolean pinsColumn(Expr conjunct) {
    return conjunct instanceof Expr.Call call
        && PINNING.contains(call.function())
        && call.arguments().stream().filter(side -> !side.inputs().isEmpty()).count() == 1
        && call.arguments().stream().allMatch(side -> side.inputs().isEmpty() || isColumn(side));
  }

  private static boolean isColumn(Expr expr) {
    return expr instanceof Expr.Call call
        ? call.function().equals(Ops.CAST) && isColumn(call.arguments().getFirst())
        : expr instanceof Expr.Input;
  }

  private static Rel best(Rel rows, Rel.RankKind kind, List<Expr> partition, SortKey order) {
    return new Rel.Project(
        new Rel.Rank(rows, kind, partition, List.of(order), 1), Ops.identity(rows.types()));
  }
}
