package dev.dunlin.sql.query;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Pins;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import dev.dunlin.sql.grammar.SqlParser.WriteContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.JoinTree;
import dev.dunlin.sql.relational.Symbols;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * How an UPDATE or a DELETE finds its rows. The owner of a key has only that key's row. So whatever
 * else the statement reads, by FROM, USING or a subquery, is read first, along with the keys.
 */
public final class RowSearch {
  private final Relation.Table table;
  private final Symbols symbols;
  private final List<Expr> columns;
  private final List<Expr> ids;
  private final Flow scan;
  private final Scope scope;
  private final JoinTree tree;
  private final List<Expr> where;
  private final List<Expr> checked;

  /** What the new rows need from elsewhere. */
  private final List<Expr> arguments = new ArrayList<>();

  public RowSearch(Relation.Table table, Range stored, WriteContext node, Binding binding) {
    this.table = table;
    symbols = binding.symbols();
    columns = Named.values(stored.columns());
    ids = symbols.fresh(table.key().isEmpty() ? RowIds.TYPES : List.of());
    scan =
        Flow.of(
            symbols, ids.isEmpty() ? table.scan() : RowIds.scan(table), Lists.concat(columns, ids));
    FromBinder.Source all =
        new FromBinder(Scope.EMPTY, binding)
            .beside(
                new FromBinder.Source(new JoinTree.Leaf(scan), List.of(stored), stored.columns()),
                node.from() == null ? node.table() : node.from().table());
    tree = all.tree();
    scope = Scope.EMPTY.with(all.ranges(), all.columns());
    where = new ExpressionBinder(binding, scope, "WHERE").conjuncts(node.where());
    checked = where.stream().filter(scan::covers).toList();
  }

  public Scope scope() {
    return scope;
  }

  /** What the owner of each key checks, against the row as it is by then. */
  public Expr condition() {
    return Ops.and(scan.lower(checked));
  }

  /** The only keys that can match, if those are known without a read. */
  public Optional<Batch> pinnedKeys() {
    return table.key().isPresent()
            && checked.size() == where.size()
            && tree instanceof JoinTree.Leaf
        ? Pins.of(condition(), table.primaryKey(), table.types())
        : Optional.empty();
  }

  /** A value of the new row, over the stored row and then the arguments, which it may add to. */
  public Expr lower(Expr value) {
    for (Expr symbol : Symbols.in(value)) {
      if (!columns.contains(symbol) && !arguments.contains(symbol)) {
        arguments.add(symbol);
      }
    }
    List<Expr> held = Lists.concat(columns, arguments);
    return Flow.of(symbols, new Rel.Values(Ops.types(held), List.of()), held).lower(value);
  }

  public boolean hasArguments() {
    return !arguments.isEmpty();
  }

  /** The read that gives the mutation's rows: the keys that match, each with its arguments. */
  public Rel rows() {
    List<Expr> row = new ArrayList<>(ids);
    for (int place = 0; place < columns.size(); place++) {
      Expr column = columns.get(place);
      row.add(table.primaryKey().contains(place) ? column : new Expr.Literal(column.type(), null));
    }
    row.addAll(arguments);
    List<Expr> filters = new ArrayList<>(where);
    return tree.plan(symbols, filters).filter(filters).project(row);
  }
}
