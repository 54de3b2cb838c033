package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.operators.rewrite.ErrorExprs;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.Collections;
import java.util.List;

/** How many of a view's rows hold an error. {@code mark} is that of one of them, if any does. */
public record ErrorCount(long goodRows, long errorRows, byte mark) {
  public static final ErrorCount NONE = new ErrorCount(0, 0, (byte) 0);

  /** The query whose answer {@link #of} takes. */
  public static Query query(Relation.View view) {
    return query(view.scan());
  }

  /** The same for a plan whose errors have been carried to its rows. */
  public static Query query(Rel rows) {
    Expr fault = ErrorExprs.any(Ops.identity(rows.types()));
    List<AggregateCall> calls =
        List.of(
            ErrorExprs.count(Ops.TRUE),
            new AggregateCall(
                AggregateCall.Kind.COUNT, Ops.TRUE, false, ErrorExprs.isError(fault), Type.BIGINT),
            ErrorExprs.count(fault));
    return new Query(
            new Rel.Aggregate(rows, List.of(), calls),
            Collections.nCopies(calls.size(), new Field("count", Type.BIGINT, false)),
            List.of(),
            0,
            Long.MAX_VALUE)
        .keepingErrors();
  }

  public static ErrorCount of(Batch answer) {
    long rows = ((LongColumn) answer.column(0)).values()[0];
    long errorRows = ((LongColumn) answer.column(1)).values()[0];
    return new ErrorCount(rows - errorRows, errorRows, answer.column(2).mark(0));
  }

  public ErrorCount plus(ErrorCount other) {
    return new ErrorCount(
        goodRows + other.goodRows, errorRows + other.errorRows, errorRows > 0 ? mark : other.mark);
  }

  /** One of the errors. There must be one. */
  public SqlException error() {
    return Marks.exception(mark);
  }
}
