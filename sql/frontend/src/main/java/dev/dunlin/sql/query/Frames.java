package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Interval;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ZonedFunctions;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Timestamps;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.grammar.SqlParser.FrameContext;
import dev.dunlin.sql.grammar.SqlParser.FrameEdgeContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Binds the frame of a window. */
final class Frames {
  private static final String NULL_NOT_ALLOWED = "22004";
  private static final String INVALID_FRAME_OFFSET = "22013";

  /** The places of an edge, in the order in which a frame may use them. */
  private enum Place {
    UNBOUNDED_PRECEDING,
    PRECEDING,
    CURRENT_ROW,
    FOLLOWING,
    UNBOUNDED_FOLLOWING
  }

  private final FrameContext node;
  private final List<SortKey> order;
  private final ExpressionBinder binder;

  private Frames(FrameContext node, List<SortKey> order, ExpressionBinder binder) {
    this.node = node;
    this.order = order;
    this.binder = binder;
  }

  /** The frame of a window that names none: all rows up to the current one and its peers. */
  static Frame ofDefault(List<SortKey> order) {
    return order.isEmpty() ? Frame.WHOLE : new Frame(Frame.UNBOUNDED, Frame.PEERS);
  }

  static Frame bind(FrameContext node, List<SortKey> order, ExpressionBinder binder) {
    Errors.refuse(node.GROUPS(), "a GROUPS frame");
    if (node.NO() == null && node.CURRENT() == null) {
      Errors.refuse(node.EXCLUDE(), "EXCLUDE GROUP or TIES");
    }
    if (node.CURRENT() != null
        && (node.frameEdge(0).FOLLOWING() != null
            || (node.frameEdge(1) != null && node.frameEdge(1).PRECEDING() != null))) {
      Errors.refuse(
          node.EXCLUDE(),
          "EXCLUDE in a frame that ends before the current row, or starts after it,");
    }
    FrameEdgeContext start = node.frameEdge(0);
    FrameEdgeContext end = node.frameEdge(1);
    if (place(start) == Place.UNBOUNDED_FOLLOWING) {
      throw Errors.at(start, Errors.WINDOWING_ERROR, "frame start cannot be UNBOUNDED FOLLOWING");
    }
    if (place(end) == Place.UNBOUNDED_PRECEDING) {
      throw Errors.at(end, Errors.WINDOWING_ERROR, "frame end cannot be UNBOUNDED PRECEDING");
    }
    if (place(end).compareTo(place(start)) < 0) {
      throw Errors.at(
          end == null ? start : end, Errors.WINDOWING_ERROR, "frame cannot end before it starts");
    }
    Frames frames = new Frames(node, order, binder);
    return new Frame(frames.edge(start, "starting"), frames.edge(end, "ending"));
  }

  private static Place place(@Nullable FrameEdgeContext edge) {
    if (edge == null || edge.CURRENT() != null) {
      return Place.CURRENT_ROW;
    }
    if (edge.operand() == null) {
      return edge.PRECEDING() != null ? Place.UNBOUNDED_PRECEDING : Place.UNBOUNDED_FOLLOWING;
    }
    return edge.PRECEDING() != null ? Place.PRECEDING : Place.FOLLOWING;
  }

  private Frame.Edge edge(@Nullable FrameEdgeContext edge, String role) {
    boolean byRows = node.ROWS() != null;
    if (edge == null || edge.CURRENT() != null) {
      return byRows ? new Frame.Rows(0) : order.isEmpty() ? Frame.UNBOUNDED : Frame.PEERS;
    }
    OperandContext written = edge.operand();
    if (written == null) {
      return Frame.UNBOUNDED;
    }
    Expr offset = binder.bind(written);
    if (!Symbols.isConstant(offset)) {
      throw Errors.at(
          written,
          Errors.INVALID_COLUMN_REFERENCE,
          "argument of " + (byRows ? "ROWS" : "RANGE") + " must not contain variables");
    }
    boolean following = edge.FOLLOWING() != null;
    if (byRows) {
      Expr count = binder.binding.made(written, () -> Casts.assign(offset, Type.BIGINT));
      long rows = size(count, role) instanceof Expr.Literal(Type _, Long value) ? value : 0;
      return new Frame.Rows(following ? rows : -rows);
    }
    if (order.size() != 1) {
      throw Errors.at(
          node.getParent(),
          Errors.WINDOWING_ERROR,
          "RANGE with offset PRECEDING/FOLLOWING requires exactly one ORDER BY column");
    }
    return range(size(binder.binding.made(written, () -> typed(offset)), role), following);
  }

  /** The offset in the type that distances between the sorted values have. */
  private Expr typed(Expr offset) {
    Type key = order.getFirst().value().type();
    Type wanted =
        switch (key.kind()) {
          case SMALLINT, INTEGER, BIGINT -> Type.BIGINT;
          case NUMERIC -> Types.isExact(offset.type()) ? offset.type() : Type.NUMERIC;
          case REAL, DOUBLE -> Type.DOUBLE;
          case DATE, TIMESTAMP, TIMESTAMPTZ, INTERVAL -> Type.INTERVAL;
          default -> Type.UNKNOWN;
        };
    if (wanted.equals(Type.UNKNOWN) || !Types.convertsImplicitly(offset.type(), wanted)) {
      throw SqlException.notSupported(
          "RANGE with an offset of type %s for a column of type %s"
              .formatted(offset.type().sqlName(), key.sqlName()));
    }
    return Casts.implicit(offset, wanted);
  }

  /** The offset's value, unless it is a parameter of a statement that is only described. */
  private Expr size(Expr offset, String role) {
    Optional<Expr.Literal> known = binder.binding.evaluate(offset);
    if (known.isEmpty()) {
      return offset;
    }
    Object cell = known.get().cell();
    if (cell == null) {
      throw new SqlException(NULL_NOT_ALLOWED, "frame " + role + " offset must not be null");
    }
    if (offset.type().equals(Type.DOUBLE) && !Double.isFinite(Floats.value((Long) cell))) {
      throw SqlException.notSupported("a frame offset that is not finite");
    }
    if (apply(Ops.LESS, known.get(), new Expr.Literal(Type.UNKNOWN, "0")).equals(Ops.TRUE)) {
      throw new SqlException(
          INVALID_FRAME_OFFSET, "frame " + role + " offset must not be negative");
    }
    return known.get();
  }

  private Frame.Edge range(Expr offset, boolean following) {
    SortKey term = order.getFirst();
    Expr key = term.value();
    Expr limit = apply(following == term.descending() ? "-" : "+", key, offset);
    long slack = 0;
    if (Types.isTimestamp(key.type()) && offset instanceof Expr.Literal(Type _, Interval span)) {
      boolean zoned = limit instanceof Expr.Call call && call.function().equals(ZonedFunctions.ADD);
      slack = (span.months() != 0 ? Timestamps.DAY : 0) + (zoned ? Timestamps.DAY : 0);
    }
    if (Conversions.keepsCells(key.type(), limit.type())) {
      return new Frame.Range(key, limit, following, slack);
    }
    Type common = Casts.common(List.of(key, limit));
    return new Frame.Range(
        Casts.implicit(key, common), Casts.implicit(limit, common), following, slack);
  }
}
