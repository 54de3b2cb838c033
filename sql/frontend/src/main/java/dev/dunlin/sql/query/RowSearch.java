package dev.dunlin.sql.query;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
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
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SequencedMap;

/**
 * How an UPDATE or a DELETE finds its rows. The owner of a key has only that key's row. So whatever
 * else the statement reads, by FROM, USING or a subquery, is read first, along with the keys, and
 * is sent to the owner as <em>arguments</em>.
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

  /** What the owners need from elsewhere: each symbol, with the value that the read gives it. */
  private final SequencedMap<Expr, Expr> arguments = new LinkedHashMap<>();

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
                new FromBinder.Source(
                    new JoinTree.Leaf(scan), List.of(stored), stored.columns(), SortOrder.NONE),
                node.from() == null ? node.table() : node.from().table());
    tree = all.tree();
    scope = Scope.EMPTY.with(all.ranges(), all.columns());
    symbols.markAsWrite();
    where = new ExpressionBinder(binding, scope, "WHERE").conjuncts(node.where());
  }

  public Scope scope() {
    return scope;
  }

  /**
   * What the owner of each key checks, against the row as it is by then. As in PostgreSQL, the
   * joined values stay as they were read. An owner cannot run a subquery again, so it fails the
   * statement if a column has changed that one was computed from. Call it once, after {@link
   * #lower} and before {@link #rows}.
   */
  public Expr condition() {
    List<Expr> checked = new ArrayList<>();
    List<Expr> guards = new ArrayList<>();
    guards.add(unchanged(columns.stream().filter(symbols::isReadBySubquery).toList()));
    for (Expr part : where) {
      if (scan.covers(part) || Symbols.in(part).stream().anyMatch(this::mayChange)) {
        checked.add(
            part.mapLeaves(
                leaf -> symbols.hasSubquery(leaf) ? unlessFailed(leaf, part, guards) : leaf));
      }
    }
    guards.stream().filter(guard -> !guard.equals(Ops.TRUE)).forEach(checked::add);
    return Ops.and(checked.stream().map(this::lower).toList());
  }

  /**
   * A subquery may fail for a row that passes without it. It is then sent as NULL, which will do
   * only while the rest of that part is as it was read.
   */
  private Expr unlessFailed(Expr subquery, Expr part, List<Expr> guards) {
    if (!mayLeaveOutSubquery(part)) {
      return subquery;
    }
    Expr fails = new Expr.Call(Ops.IS_ERROR, List.of(subquery), Type.BOOLEAN);
    guards.add(
        Calls.apply(Ops.OR, Calls.apply(Ops.NOT, argument(fails)), unchanged(Symbols.in(part))));
    return argument(
        Calls.apply(Ops.CASE, fails, new Expr.Literal(subquery.type(), null), subquery));
  }

  /** True, or an error unless these columns are as they were read. */
  private Expr unchanged(Collection<Expr> read) {
    Expr same =
        Ops.and(
            read.stream()
                .filter(this::mayChange)
                .map(column -> Calls.apply(Ops.NOT_DISTINCT, column, argument(column)))
                .toList());
    return same.equals(Ops.TRUE) ? same : Calls.apply(Ops.UNCHANGED, same);
  }

  /** A symbol for what this was in the read. */
  private Expr argument(Expr value) {
    Expr symbol = symbols.fresh(value.type());
    arguments.put(symbol, value);
    return symbol;
  }

  /** The part of the condition that reads nothing but the row. */
  public Expr ownCondition() {
    return Ops.and(scan.lower(where.stream().filter(scan::covers).toList()));
  }

  private boolean mayChange(Expr symbol) {
    return columns.contains(symbol) && !table.primaryKey().contains(columns.indexOf(symbol));
  }

  private boolean mayLeaveOutSubquery(Expr part) {
    return part instanceof Expr.Call call
        && symbols.hasSubquery(call)
        && (List.of(Ops.AND, Ops.OR, Ops.CASE, Ops.COALESCE, Ops.IN).contains(call.function())
            || call.arguments().stream().anyMatch(this::mayLeaveOutSubquery));
  }

  /** The only keys that can match, if those are known without a read. */
  public Optional<Batch> pinnedKeys() {
    return table.key().isPresent()
            && where.stream().allMatch(scan::covers)
            && tree instanceof JoinTree.Leaf
        ? Pins.of(ownCondition(), table.primaryKey(), table.types())
        : Optional.empty();
  }

  /** A value over the stored row and then the arguments, which it may add to. */
  public Expr lower(Expr value) {
    for (Expr symbol : Symbols.in(value)) {
      if (!columns.contains(symbol)) {
        arguments.putIfAbsent(symbol, symbol);
      }
    }
    List<Expr> held = Lists.concat(columns, List.copyOf(arguments.keySet()));
    return Flow.of(symbols, new Rel.Values(Ops.types(held), List.of()), held).lower(value);
  }

  public int argumentCount() {
    return arguments.size();
  }

  /** The read that gives the mutation's rows: the keys that match, each with its arguments. */
  public Rel rows() {
    List<Expr> row = new ArrayList<>(ids);
    for (int place = 0; place < columns.size(); place++) {
      Expr column = columns.get(place);
      row.add(table.primaryKey().contains(place) ? column : new Expr.Literal(column.type(), null));
    }
    row.addAll(arguments.values());
    List<Expr> filters = new ArrayList<>(where);
    return tree.plan(symbols, filters).filter(filters).project(row);
  }
}
