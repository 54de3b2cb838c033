package dev.dunlin.operators.join;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.Renumbering;
import dev.dunlin.plan.Rel.JoinKind;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a join computes: which rows match, and what it gives for them. Immutable. */
public final class JoinSpec {
  final JoinKind kind;
  final JoinSide left;
  final JoinSide right;

  /** Over the left side's condition columns and then the right side's. Null if it always holds. */
  final @Nullable Evaluator condition;

  /** {@code condition} is over the left columns followed by the right ones. */
  public JoinSpec(
      JoinKind kind,
      List<Type> left,
      List<Type> right,
      List<Integer> leftKey,
      List<Integer> rightKey,
      List<Boolean> nullsMatch,
      Expr condition) {
    this.kind = kind;
    BitSet read = condition.inputs();
    this.condition =
        condition.equals(Ops.TRUE) ? null : Evaluator.compile(Renumbering.onto(read, condition));
    List<Integer> leftRead = read.get(0, left.size()).stream().boxed().toList();
    List<Integer> rightRead =
        read.get(left.size(), left.size() + right.size()).stream().boxed().toList();
    this.left = new JoinSide(true, left, leftKey, nullsMatch, leftRead, kind != JoinKind.INNER);
    this.right = new JoinSide(false, right, rightKey, nullsMatch, rightRead, kind == JoinKind.FULL);
  }

  /** A semi or anti join asks only whether a right row exists. */
  boolean givesPairs() {
    return kind != JoinKind.SEMI && kind != JoinKind.ANTI;
  }

  JoinSide other(JoinSide side) {
    return side.isLeft() ? right : left;
  }

  /** Whether a row that matches rows of this weight shows on its own, if its side can. */
  boolean showsAlone(long matches) {
    return (matches != 0) == (kind == JoinKind.SEMI);
  }

  /** Gives those of a side's rows that show on their own, by the weights that they match. */
  void emitShown(JoinSide side, Batch rows, long[] matches, Consumer<Batch> out) {
    if (side.standsAlone()) {
      emitAlone(side, rows.where(row -> showsAlone(matches[row])), out);
    }
  }

  void emitAlone(JoinSide side, Batch rows, Consumer<Batch> out) {
    if (rows.isEmpty()) {
      return;
    }
    List<Column> columns = new ArrayList<>(rows.columns());
    if (givesPairs()) {
      columns.addAll(
          side.isLeft() ? columns.size() : 0, Batch.nulls(other(side).types(), rows.size()));
    }
    out.accept(rows.withColumns(columns));
  }
}
