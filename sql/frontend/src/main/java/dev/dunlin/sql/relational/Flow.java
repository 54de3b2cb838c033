package dev.dunlin.sql.relational;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;

/**
 * A plan under construction, which knows where in its rows each {@link Symbols symbol} is. Every
 * expression given to it is over symbols. Immutable.
 */
public final class Flow {
  private final Symbols symbols;
  private final Rel rel;

  /** The column that holds each symbol, and after grouping each expression grouped by. */
  private final Map<Expr, Expr> columns;

  /** The symbols that a grouping has taken away. */
  private final Set<Expr> ungrouped;

  private Flow(Symbols symbols, Rel rel, Map<Expr, Expr> columns, Set<Expr> ungrouped) {
    symbols.complexity().check(rel);
    this.symbols = symbols;
    this.rel = rel;
    this.columns = columns;
    this.ungrouped = ungrouped;
  }

  /** A plan whose columns are these symbols. */
  public static Flow of(Symbols symbols, Rel rel, List<Expr> held) {
    Map<Expr, Expr> columns = new HashMap<>();
    for (int place = 0; place < held.size(); place++) {
      columns.put(held.get(place), new Expr.Input(place, held.get(place).type()));
    }
    return new Flow(symbols, rel, columns, Set.of());
  }

  /** One row with no columns: what a SELECT without FROM reads. */
  public static Flow oneRow(Symbols symbols) {
    return of(symbols, new Rel.Values(List.of(), List.of(List.of())), List.of());
  }

  public Rel rel() {
    return rel;
  }

  /** Whether the expression can be computed from these rows. */
  public boolean covers(Expr expression) {
    symbols.complexity().spend();
    return switch (expression) {
      case Expr.Input symbol -> columns.containsKey(symbol);
      case Expr.Call call -> isGroupedBy(call) || call.arguments().stream().allMatch(this::covers);
      default -> true;
    };
  }

  /** Whether the expression reads none of these rows' symbols. */
  public boolean isApartFrom(Expr expression) {
    return Symbols.in(expression).stream().noneMatch(columns::containsKey);
  }

  /** The expression over the places of this plan's columns. */
  public Expr lower(Expr expression) {
    symbols.complexity().spend();
    if (expression instanceof Expr.Call call && !isGroupedBy(call)) {
      List<Expr> arguments = new ArrayList<>(call.arguments().size());
      for (Expr argument : call.arguments()) {
        arguments.add(lower(argument));
      }
      return new Expr.Call(call.function(), List.copyOf(arguments), call.type());
    }
    if (!(expression instanceof Expr.Input || expression instanceof Expr.Call)) {
      return expression;
    }
    Expr column = columns.get(expression);
    if (column == null) {
      throw symbols.unavailable(expression, ungrouped.contains(expression));
    }
    return column;
  }

  public List<Expr> lower(List<Expr> expressions) {
    return expressions.stream().map(this::lower).toList();
  }

  /** This flow, joined to the subqueries that the expressions need and it does not have yet. */
  public Flow providing(List<Expr> expressions) {
    Flow flow = this;
    for (Expr expression : expressions) {
      if (symbols.hasSubquery(expression) && !flow.covers(expression)) {
        for (Expr symbol : Symbols.in(expression)) {
          Symbols.Deferred definition = symbols.definition(symbol);
          if (definition != null && !flow.covers(symbol)) {
            flow = definition.provide(flow, symbol);
          }
        }
      }
    }
    return flow;
  }

  /** The finished plan, with just these columns. */
  public Rel project(List<Expr> outputs) {
    Flow source = providing(outputs);
    List<Expr> lowered = source.lower(outputs);
    if (lowered.equals(Ops.identity(source.rel.types()))) {
      return source.rel;
    }
    return source.with(new Rel.Project(source.rel, lowered)).rel;
  }

  /** The same rows, in which these symbols have other values, also for any subquery to come. */
  public Flow replacing(Map<Expr, Expr> values) {
    List<Expr> all = new ArrayList<>(Ops.identity(rel.types()));
    values.forEach((symbol, value) -> all.set(((Expr.Input) lower(symbol)).index(), lower(value)));
    return with(new Rel.Project(rel, List.copyOf(all)));
  }

  /** The same rows, with one more column. */
  public Flow extend(Expr symbol, Expr value) {
    return extend(Map.of(symbol, value));
  }

  /** The same with a column for each of these symbols, in order. */
  public Flow extend(Map<Expr, Expr> values) {
    List<Expr> added = List.copyOf(values.values());
    Flow source = providing(added);
    List<Expr> all = Lists.concat(Ops.identity(source.rel.types()), source.lower(added));
    return source.withLast(new Rel.Project(source.rel, all), List.copyOf(values.keySet()));
  }

  /**
   * The left join of these rows to {@code right}, which gives them one more column. Nothing else of
   * {@code right} stays in sight, because a later join to the same rows would mistake it for its
   * own.
   */
  public Flow lookUp(Flow right, List<Expr> conditions, Expr symbol, Expr value) {
    Rel found = join(Rel.JoinKind.LEFT, right, conditions).extend(symbol, value).rel;
    Map<Expr, Expr> more = new HashMap<>(columns);
    more.put(symbol, new Expr.Input(found.types().size() - 1, symbol.type()));
    return new Flow(symbols, found, more, ungrouped);
  }

  /** The rows for which all the conditions are true. */
  public Flow filter(List<Expr> conditions) {
    Flow flow = where(conditions.stream().filter(part -> !symbols.hasSubquery(part)).toList());
    for (Expr condition : conditions) {
      if (symbols.hasSubquery(condition)) {
        flow = flow.whereSubquery(condition);
      }
    }
    return flow;
  }

  /** Joins on all the conditions, of which those that can be keys become keys. */
  public Flow join(Rel.JoinKind kind, Flow right, List<Expr> conditions) {
    int width = rel.types().size();
    Map<Expr, Expr> both = new HashMap<>(columns);
    right.columns.forEach((symbol, column) -> both.put(symbol, column.shifted(width)));
    Set<Expr> gone = new HashSet<>(ungrouped);
    gone.addAll(right.ungrouped);
    Flow pairs = new Flow(symbols, rel, both, gone);
    Set<Rel.JoinKey> keys = new LinkedHashSet<>();
    List<Expr> others = new ArrayList<>();
    for (Expr condition : conditions) {
      Equality.of(condition, this::covers, right::covers)
          .ifPresentOrElse(
              key ->
                  keys.add(
                      new Rel.JoinKey(
                          lower(key.left()), right.lower(key.right()), key.nullsMatch())),
              () -> others.add(pairs.lower(condition)));
    }
    Rel joined =
        new Rel.Join(
            kind,
            rel,
            symbols.hasStandIns() ? supply(right.rel) : right.rel,
            List.copyOf(keys),
            Ops.and(others));
    return kind == Rel.JoinKind.SEMI || kind == Rel.JoinKind.ANTI
        ? with(joined)
        : pairs.with(joined);
  }

  /**
   * The left join to the nearest rows of {@code right}. {@code found} says whether there was one.
   */
  public Flow joinNearest(Flow right, Nearest nearest, Expr found, Catalog catalog) {
    Flow left = providing(nearest.leftTerms());
    int width = left.rel.types().size();
    Rel joined = nearest.join(left, right, catalog);
    Map<Expr, Expr> both = new HashMap<>(left.columns);
    right.columns.forEach((symbol, column) -> both.put(symbol, column.shifted(width)));
    both.put(found, new Expr.Input(joined.types().size() - 1, Type.BOOLEAN));
    Set<Expr> gone = new HashSet<>(left.ungrouped);
    gone.addAll(right.ungrouped);
    return new Flow(symbols, joined, both, gone);
  }

  /** The rows of both flows, which must have come from one flow by the same kind of steps. */
  public Flow union(Flow other) {
    return with(new Rel.Union(List.of(rel, other.rel)));
  }

  /**
   * One row for each group. What remains are the keys, as expressions, and the calls' symbols.
   *
   * @param calls each aggregate with its symbol, in order
   */
  public Flow group(List<Expr> keys, Map<AggregateCall, Expr> calls) {
    return groupAsWritten(keys, keys, calls);
  }

  /**
   * As {@link #group}, for the groups that the user has asked for. Only those may leave a view
   * whole. Of the keys, the {@code ties} are only there to tie a subquery to its outer row.
   */
  public Flow groupAsWritten(List<Expr> keys, List<Expr> ties, Map<AggregateCall, Expr> calls) {
    List<Expr> needed = new ArrayList<>(keys);
    calls.keySet().forEach(call -> needed.addAll(List.of(call.argument(), call.filter())));
    Flow source = providing(needed);
    // A constant tells no rows apart, but a query with one still has no row for no input.
    List<Expr> varying = keys.stream().filter(key -> !Symbols.isConstant(key)).distinct().toList();
    List<Expr> cells =
        varying.isEmpty() && !keys.isEmpty()
            ? List.of(Ops.TRUE)
            : varying.stream().map(key -> Casts.canonical(source.lower(key))).toList();
    Map<Expr, Expr> kept = new HashMap<>();
    List<AggregateCall> lowered = new ArrayList<>();
    BiConsumer<AggregateCall, Expr> compute =
        (call, symbol) -> {
          if (!lowered.contains(call)) {
            lowered.add(call);
          }
          kept.put(symbol, new Expr.Input(cells.size() + lowered.indexOf(call), call.type()));
        };
    calls.forEach((call, symbol) -> compute.accept(call.map(source::lower), symbol));
    for (int place = 0; place < varying.size(); place++) {
      Expr value = source.lower(varying.get(place));
      if (value.equals(Casts.canonical(value))) {
        kept.put(varying.get(place), new Expr.Input(place, value.type()));
      } else {
        // The canonical form of 1.50 is 1.5, but the group must show a value that it holds.
        compute.accept(representative(value), varying.get(place));
      }
    }
    Set<Expr> gone = new HashSet<>(source.ungrouped);
    gone.addAll(source.columns.keySet());
    List<Integer> written =
        varying.stream().filter(key -> !ties.contains(key)).map(varying::indexOf).toList();
    return new Flow(
        symbols,
        new Rel.Aggregate(source.rel, cells, List.copyOf(lowered), written, List.of()),
        kept,
        gone);
  }

  /** Adds each row's place in its partition, as the symbol {@code place}. */
  public Flow rank(Rel.RankKind kind, List<Expr> partition, List<SortKey> order, Expr place) {
    Flow source = providing(partition).providing(order.stream().map(SortKey::value).toList());
    List<Expr> cells = source.partitionCells(partition);
    List<SortKey> sorted = order.stream().map(key -> key.map(source::lower)).toList();
    return source.withLast(new Rel.Rank(source.rel, kind, cells, sorted, Long.MAX_VALUE), place);
  }

  /** Adds the result of each call, as its symbol. */
  public Flow window(List<Expr> partition, List<SortKey> order, Map<WindowCall, Expr> calls) {
    Flow source =
        providing(partition)
            .providing(order.stream().map(SortKey::value).toList())
            .providing(calls.keySet().stream().map(WindowCall::argument).toList());
    Rel computed =
        new Rel.Window(
            source.rel,
            source.partitionCells(partition),
            order.stream().map(key -> key.map(source::lower)).toList(),
            calls.keySet().stream().map(call -> call.map(source::lower)).toList());
    return source.withLast(computed, List.copyOf(calls.values()));
  }

  /** Each row {@code count} times, with the number of the copy as a symbol. */
  public Flow repeat(Expr count, Expr number) {
    Flow source = providing(List.of(count));
    return source.withLast(new Rel.Repeat(source.rel, source.lower(count)), number);
  }

  /** Groups of these rows, which hold some keys and results. */
  public Flow regrouped(Rel groups, List<Expr> held) {
    return new Flow(
        symbols, groups, of(symbols, groups, held).columns, new HashSet<>(columns.keySet()));
  }

  /** An aggregate that gives one of a group's values. */
  public static AggregateCall representative(Expr value) {
    return new AggregateCall(AggregateCall.Kind.MIN, value, false, Ops.TRUE, value.type());
  }

  /** A subquery's plan, with the distinct values of these rows for each stand-in for them. */
  private Rel supply(Rel plan) {
    symbols.complexity().spend();
    List<Expr> wanted = symbols.standsFor(plan);
    if (wanted == null) {
      return plan instanceof Rel.Values
          ? plan
          : Rels.map(plan, this::supply, UnaryOperator.identity());
    }
    List<Expr> keys = Lists.concat(wanted, wanted.stream().map(Equality::identity).toList());
    return wanted.stream().allMatch(this::covers) ? group(keys, Map.of()).project(wanted) : plan;
  }

  private boolean isGroupedBy(Expr.Call call) {
    return !ungrouped.isEmpty() && columns.containsKey(call);
  }

  private Flow where(List<Expr> conditions) {
    return conditions.isEmpty() ? this : with(PlaceLimits.filter(rel, lower(conditions)));
  }

  private Flow whereSubquery(Expr condition) {
    Expr tested = condition;
    boolean wanted = true;
    while (tested instanceof Expr.Call call && call.function().equals(Ops.NOT)) {
      tested = call.arguments().getFirst();
      wanted = !wanted;
    }
    Symbols.Deferred definition = symbols.definition(tested);
    Optional<Flow> kept =
        definition == null || covers(tested) ? Optional.empty() : definition.keep(this, wanted);
    return kept.orElseGet(() -> providing(List.of(condition)).where(List.of(condition)));
  }

  private Flow with(Rel next) {
    return new Flow(symbols, next, columns, ungrouped);
  }

  private List<Expr> partitionCells(List<Expr> partition) {
    return partition.stream()
        .filter(key -> !Symbols.isConstant(key))
        .map(key -> Casts.canonical(lower(key)))
        .distinct()
        .toList();
  }

  private Flow withLast(Rel next, Expr symbol) {
    return withLast(next, List.of(symbol));
  }

  private Flow withLast(Rel next, List<Expr> added) {
    Map<Expr, Expr> more = new HashMap<>(columns);
    int place = rel.types().size();
    for (Expr symbol : added) {
      more.put(symbol, new Expr.Input(place++, symbol.type()));
    }
    return new Flow(symbols, next, more, ungrouped);
  }
}
