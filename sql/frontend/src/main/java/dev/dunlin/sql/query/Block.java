package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.List;

/**
 * A bound query whose last steps depend on its use: a one-off SELECT sorts its answer, a subquery
 * ranks its rows for a LIMIT, and a correlated one is joined to the query outside it.
 *
 * @param outputs over the flow's symbols. A literal may still be of type UNKNOWN
 * @param limit {@link Long#MAX_VALUE} if there is none
 */
public record Block(
    Flow flow,
    List<Named> outputs,
    Correlation correlation,
    List<SortKey> order,
    long offset,
    long limit) {

  public static Block of(Flow flow, List<Named> outputs) {
    return new Block(flow, outputs, Correlation.NONE, List.of(), 0, Long.MAX_VALUE);
  }

  /** The same rows in the same order, with other columns. */
  public Block giving(List<Expr> columns) {
    List<Named> unnamed = columns.stream().map(column -> new Named("", column)).toList();
    return new Block(flow, unnamed, correlation, order, offset, limit);
  }

  Block sorted(List<SortKey> keys) {
    return new Block(flow, outputs, correlation, keys, offset, limit);
  }

  Block sliced(long skipped, long count) {
    return new Block(flow, outputs, correlation, order, skipped, count);
  }

  /** The same rows, with OFFSET and LIMIT made part of the flow. */
  Block settled(Binding binding) {
    if (offset == 0 && limit == Long.MAX_VALUE) {
      if (!order.isEmpty()) {
        binding.noteDroppedOrder();
      }
      return this;
    }
    if (!correlation.others().isEmpty()) {
      return byEqualities(binding).settled(binding);
    }
    Expr place = binding.symbols().fresh(Type.BIGINT);
    List<Expr> bounds = new ArrayList<>();
    if (limit == 0) {
      // A bound on the place would keep the rows whose place is an error.
      bounds.add(Ops.FALSE);
    }
    if (offset > 0) {
      bounds.add(apply(Ops.GREATER, place, Literals.bigint(offset)));
    }
    if (limit < Long.MAX_VALUE - offset) {
      bounds.add(apply(Ops.LESS_OR_EQUAL, place, Literals.bigint(offset + limit)));
    }
    Flow kept =
        flow.rank(Rel.RankKind.ROW_NUMBER, correlation.partition("LIMIT"), order, place)
            .filter(bounds);
    return new Block(kept, outputs, correlation, order, 0, Long.MAX_VALUE);
  }

  /** The same subquery, tied to the query outside it by equalities alone. */
  Block byEqualities(Binding binding) {
    if (correlation.others().isEmpty()) {
      return this;
    }
    OuterValues values = new OuterValues(flow, correlation.conditions(), binding.symbols());
    return new Block(values.pairs(), outputs, values.correlation(), order, offset, limit);
  }

  /** The rows as a plan of their own, with these columns. */
  public Rel rows(List<Expr> columns, Binding binding) {
    correlation.requireNone(flow);
    return settled(binding).flow().project(columns);
  }

  public Rel rows(Binding binding) {
    return rows(Outputs.typed(outputs, binding), binding);
  }

  /** The rows as a one-off query. */
  public Query query(Binding binding) {
    List<Expr> columns = new ArrayList<>(Outputs.typed(outputs, binding));
    List<SortKey> keys = new ArrayList<>();
    for (SortKey key : order) {
      if (!columns.contains(key.value())) {
        columns.add(key.value());
      }
      keys.add(key.map(value -> new Expr.Input(columns.indexOf(value), value.type())));
    }
    Rel rows = flow.project(columns);
    List<Field> fields = Outputs.fields(Named.names(outputs), rows, binding.catalog());
    return new Query(
            rows,
            fields,
            keys.isEmpty() ? binding.impliedOrder(rows) : List.copyOf(keys),
            offset,
            limit)
        .hidingRows(binding.plainViews().wereRead());
  }
}
