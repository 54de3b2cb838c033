package dev.dunlin.plan;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel.JoinKind;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The conditions of a join and of the filters above it, sorted by where each can be applied.
 *
 * @param left over the left input
 * @param right over the right input
 * @param within over both inputs, deciding which pairs match
 * @param after over the join's output
 */
public record JoinConditions(
    List<Rel.JoinKey> keys,
    List<Expr> left,
    List<Expr> right,
    List<Expr> within,
    List<Expr> after) {
  public static JoinConditions of(Rel.Join join, List<Expr> above) {
    JoinKind kind = join.kind();
    int leftWidth = join.left().types().size();
    List<Expr> left = new ArrayList<>();
    List<Expr> after = new ArrayList<>();
    List<Expr> matching = new ArrayList<>(Ops.conjuncts(join.condition()));
    for (Expr condition : above) {
      if (kind == JoinKind.INNER) {
        matching.add(condition);
      } else {
        (kind != JoinKind.FULL && readsOnlyLeft(condition, leftWidth) ? left : after)
            .add(condition);
      }
    }
    List<Rel.JoinKey> keys = new ArrayList<>(join.keys());
    List<Expr> right = new ArrayList<>();
    List<Expr> within = new ArrayList<>();
    for (Expr condition : matching) {
      // A join that has a key takes no more, so that it stays the same join for every filter.
      Rel.JoinKey key = join.keys().isEmpty() ? asKey(condition, leftWidth) : null;
      if (readsOnlyLeft(condition, leftWidth)
          && (kind == JoinKind.INNER || kind == JoinKind.SEMI)) {
        left.add(condition);
      } else if (readsOnlyRight(condition, leftWidth) && kind != JoinKind.FULL) {
        right.add(condition.shifted(-leftWidth));
      } else if (key != null) {
        keys.add(key);
      } else {
        within.add(condition);
      }
    }
    return new JoinConditions(keys, left, right, within, after);
  }

  /** An equality between the two sides as a key, or null if the conjunct is anything else. */
  private static Rel.@Nullable JoinKey asKey(Expr conjunct, int leftWidth) {
    if (!(conjunct instanceof Expr.Call call)
        || !(call.function().equals(Ops.EQUAL) || call.function().equals(Ops.NOT_DISTINCT))) {
      return null;
    }
    List<Expr> sides = call.arguments();
    if (!readsOnlyLeft(sides.getFirst(), leftWidth)) {
      sides = sides.reversed();
    }
    if (!readsOnlyLeft(sides.getFirst(), leftWidth)
        || !readsOnlyRight(sides.getLast(), leftWidth)) {
      return null;
    }
    Type type = Casts.common(sides);
    Expr right = sides.getLast().shifted(-leftWidth);
    return new Rel.JoinKey(
        Casts.canonical(Casts.implicit(sides.getFirst(), type)),
        Casts.canonical(Casts.implicit(right, type)),
        call.function().equals(Ops.NOT_DISTINCT));
  }

  public static boolean readsOnlyLeft(Expr expr, int leftWidth) {
    return expr.inputs().length() <= leftWidth;
  }

  public static boolean readsOnlyRight(Expr expr, int leftWidth) {
    return expr.inputs().get(0, leftWidth).isEmpty();
  }
}
