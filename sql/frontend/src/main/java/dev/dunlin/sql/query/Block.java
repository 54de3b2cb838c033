package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.CopyNumbers;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
    SortOrder order,
    long offset,
    long limit) {

  public static Block of(Flow flow, List<Named> outputs) {
    return new Block(flow, outputs, Correlation.NONE, SortOrder.NONE, 0, Long.MAX_VALUE);
  }

  /** The same rows in the same order, with other columns. */
  public Block giving(List<Expr> columns) {
    return showing(columns.stream().map(column -> new Named("", column)).toList());
  }

  public Block showing(List<Named> columns) {
    return new Block(flow, columns, correlation, order, offset, limit);
  }

  Block sorted(SortOrder keys) {
    return new Block(flow, outputs, correlation, keys, offset, limit);
  }

  Block sliced(long skipped, long count) {
    return new Block(flow, outputs, correlation, order, skipped, count);
  }

  /** The same rows, with OFFSET and LIMIT made part of the flow. */
  Block settled(Binding binding) {
    if (offset == 0 && limit == Long.MAX_VALUE) {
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
        flow.rank(Rel.RankKind.ROW_NUMBER, correlation.partition("LIMIT"), order.keys(), place)
            .filter(bounds);
    return new Block(kept, outputs, correlation, order, 0, Long.MAX_VALUE);
  }

  /** The same subquery with its LIMIT left to an as-of join, if that can pick its rows. */
  Optional<Block> asNearest() {
    if (offset > 0) {
      return Optional.empty();
    }
    return correlation
        .toFirstRows(flow, order.keys(), limit)
        .map(nearest ->
            new Block(flow.providing(order.values()), outputs, nearest, order, 0, Long.MAX_VALUE));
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

  /** The same, with their order. */
  DerivedTable table(List<Expr> columns, Binding binding) {
    correlation.requireNone(flow);
    return DerivedTable.of(settled(binding).flow(), columns, order)
        .declaring(Named.values(outputs).stream().map(binding::declared).toList());
  }

  public DerivedTable table(Binding binding) {
    return table(Outputs.typed(outputs, binding), binding);
  }

  /**
   * The rows as a one-off query. A UNION ALL or a series may be too large to sort. If its rows come
   * in order anyway, the keys of that order only follow its columns.
   */
  public Query query(Binding binding) {
    return query(binding, order.isWritten() || offset > 0 || limit < Long.MAX_VALUE);
  }

  /** The same, sorted whatever its size. */
  public Query sortedQuery(Binding binding) {
    return query(binding, true);
  }

  private Query query(Binding binding, boolean mustSort) {
    List<Expr> columns = Outputs.typed(outputs, binding);
    DerivedTable table = DerivedTable.of(flow, columns, order);
    if (!order.isWritten() && !order.isEmpty() && Rels.isListed(table.rows())) {
      // VALUES and series come in their order until a step ranks them.
      table = DerivedTable.unordered(flow.project(columns));
    }
    List<Field> fields = Outputs.fields(Named.names(outputs), table.rows(), binding.catalog());
    Rel rows = CopyNumbers.withoutUnread(table.rows());
    List<SortKey> keys = table.order().keys();
    if (!mustSort && !keys.isEmpty() && Rels.comesInOrder(rows)) {
      rows =
          new Rel.Project(rows, Lists.concat(Ops.identity(table.types()), table.order().values()));
      keys = List.of();
    }
    return new Query(rows, fields, keys, offset, limit).hidingRows(binding.plainViews().wereRead());
  }
}
