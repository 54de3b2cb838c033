package dev.dunlin.operators.window;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ordering;
import dev.dunlin.operators.order.RowOrder;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.SortKey;
import dev.dunlin.store.RowStore;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** Turns the edges of a row's frame into positions. An edge's expressions are plain columns. */
final class FrameEdges {
  private final PartitionTrees trees;
  private final RowStore rows;
  private final RowOrder order;
  private final boolean descending;
  private final boolean nullsFirst;
  private final IntPredicate isBeforePeers = this::isBeforePeers;
  private final IntPredicate isBeforeLimit = this::isBeforeLimit;

  // The search in hand, which would otherwise be allocated for each row.
  private int current;
  private boolean includesTies;
  private Type type = Type.BIGINT;
  private int keyCell;
  private long limit;
  private @Nullable Object objectLimit;

  /** 1 or -1 if the limit is after or before every value, or else 0. */
  private int infinity;

  FrameEdges(PartitionTrees trees, RowOrder order, List<SortKey> keys) {
    this.trees = trees;
    this.order = order;
    rows = trees.rows;
    descending = !keys.isEmpty() && keys.getLast().descending();
    nullsFirst = !keys.isEmpty() && keys.getLast().nullsFirst();
  }

  /**
   * The position of a frame's first copy, or of the one after its last.
   *
   * @param at the position of the current copy of the row {@code node}
   * @param withSlack whether to move the edge outward, as far as that of a row further in can be
   */
  long position(
      Frame.Edge edge,
      boolean isEnd,
      int root,
      int node,
      long at,
      boolean isNew,
      boolean withSlack) {
    current = node;
    includesTies = isEnd;
    return switch (edge) {
      case Frame.Unbounded _ -> isEnd ? trees.size(root, isNew) : 0;
      case Frame.Rows moved -> {
        long size = trees.size(root, isNew);
        long position = at + Math.clamp(moved.offset(), -size - 1, size) + (isEnd ? 1 : 0);
        yield Math.clamp(position, 0, size);
      }
      case Frame.Range range when rows.mark(node, cell(range.key())) == Marks.VALUE -> {
        aimAt(range, withSlack ? range.slack() : 0);
        yield trees.countWhile(root, isNew, isBeforeLimit);
      }
      case Frame.Peers _, Frame.Range _ -> trees.countWhile(root, isNew, isBeforePeers);
    };
  }

  private void aimAt(Frame.Range range, long slack) {
    int limitCell = cell(range.limit());
    type = range.key().type();
    keyCell = cell(range.key());
    infinity = rows.mark(current, limitCell) == Marks.VALUE ? 0 : range.following() ? 1 : -1;
    if (type.heldAsLong()) {
      limit = rows.longCell(current, limitCell) + (includesTies == descending ? -slack : slack);
    } else {
      objectLimit = rows.objectCell(current, limitCell);
    }
  }

  private boolean isBeforePeers(int node) {
    return isBefore(order.compareTerms(rows, node, current));
  }

  private boolean isBeforeLimit(int node) {
    if (order.leadingError(rows, node) != Marks.VALUE) {
      return true;
    }
    if (rows.mark(node, keyCell) != Marks.VALUE) {
      return nullsFirst;
    }
    if (infinity != 0) {
      return infinity > 0;
    }
    int comparison =
        type.heldAsLong()
            ? Ordering.compareLongs(type, rows.longCell(node, keyCell), limit)
            : Ordering.compareObjects(
                type, requireNonNull(rows.objectCell(node, keyCell)), requireNonNull(objectLimit));
    return isBefore(descending ? -Integer.signum(comparison) : comparison);
  }

  private boolean isBefore(int comparison) {
    return comparison < 0 || (comparison == 0 && includesTies);
  }

  private static int cell(Expr column) {
    return ((Expr.Input) column).index();
  }
}
