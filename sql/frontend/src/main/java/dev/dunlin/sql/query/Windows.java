package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Frame;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.plan.WindowCall;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.NamedWindowContext;
import dev.dunlin.sql.grammar.SqlParser.NullTreatmentContext;
import dev.dunlin.sql.grammar.SqlParser.WindowContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The window functions of one SELECT. */
final class Windows {
  private record Ordered(List<Expr> partition, List<SortKey> order) {
    Ordered then(SortOrder ties) {
      return ties.isEmpty()
          ? this
          : new Ordered(partition, SortOrder.written(order).then(ties).keys());
    }

    Ordered map(UnaryOperator<Expr> change) {
      return new Ordered(
          partition.stream().map(change).toList(),
          order.stream().map(key -> key.map(change)).toList());
    }
  }

  private record Placed(Ordered rows, WindowCall call) {
    /** The edges of a RANGE frame are computed from its key, so they change with that. */
    Placed withKeys(UnaryOperator<Expr> change) {
      Frame frame =
          call.frame()
              .map(edge -> {
                Expr key = rows.order().getFirst().value();
                return replaced(edge, key, change.apply(key));
              });
      return new Placed(
          rows.map(change),
          new WindowCall(call.kind(), call.argument(), frame, call.type(), call.gap(), call.nth()));
    }

    private static Expr replaced(Expr value, Expr part, Expr by) {
      if (value.equals(part)) {
        return by;
      }
      return value instanceof Expr.Call call
          ? new Expr.Call(
              call.function(),
              call.arguments().stream().map(argument -> replaced(argument, part, by)).toList(),
              call.type())
          : value;
    }

    /**
     * The call with its rows' ties in another order, if it can tell. A longer order has fewer
     * peers, so the frame is written without them.
     */
    Placed breakingTiesBy(SortOrder ties) {
      Frame frame = call.frame();
      boolean picks = call.kind() == WindowCall.Kind.FIRST || call.kind() == WindowCall.Kind.LAST;
      if (call.nth() != null) {
        boolean hasPeers =
            List.of(frame.start(), frame.end()).contains(Frame.PEERS)
                || !frame.expressions().isEmpty();
        return hasPeers ? this : new Placed(rows.then(ties), call);
      }
      if (ties.isEmpty() || !frame.expressions().isEmpty() || !(picks || frame.countsRows())) {
        return this;
      }
      Frame.Edge picked = call.kind() == WindowCall.Kind.FIRST ? frame.start() : frame.end();
      if (picked.equals(Frame.PEERS)) {
        List<Expr> peers = Lists.concat(rows.partition(), SortOrder.written(rows.order()).values());
        return over(new Ordered(peers, ties.keys()), Frame.WHOLE);
      }
      return over(rows.then(ties), frame.countsRows() ? frame : Frame.WHOLE);
    }

    private Placed over(Ordered others, Frame frame) {
      return new Placed(others, new WindowCall(call.kind(), call.argument(), frame, call.type()));
    }
  }

  private record Window(Ordered rows, Optional<Frame> frame, boolean excludesOwnRow) {}

  private record Ranking(Rel.RankKind kind, Ordered rows) {}

  private final Binding binding;
  private final Scope scope;
  private final RepeatedSubqueries subqueries;
  private final Aggregates aggregates;
  private final ExpressionBinder binder;
  private final Map<String, Window> named = new HashMap<>();
  private final Map<Ranking, Expr> rankings = new LinkedHashMap<>();
  private final Map<Ordered, Map<WindowCall, Expr>> calls = new LinkedHashMap<>();

  /**
   * The two parts of a RANGE frame that EXCLUDE has cut. Both must have their rows in one order.
   */
  private final Set<Placed> halves = new HashSet<>();

  private final List<Ordered> used = new ArrayList<>();
  private final List<Expr> symbols = new ArrayList<>();

  Windows(
      Binding binding,
      Scope scope,
      Aggregates aggregates,
      List<NamedWindowContext> clause,
      RepeatedSubqueries subqueries) {
    this.subqueries = subqueries;
    this.binding = binding;
    this.scope = scope;
    this.aggregates = aggregates;
    binder = clause("window definitions");
    for (NamedWindowContext definition : clause) {
      String name = Names.of(definition.identifier());
      if (named.put(name, window(definition.window())) != null) {
        throw Errors.at(
            definition,
            Errors.WINDOWING_ERROR,
            "window " + Errors.quote(name) + " is already defined");
      }
    }
  }

  static boolean isWindowFunction(String name) {
    return WindowFormula.NAMES.contains(name);
  }

  Collection<Expr> symbols() {
    return symbols;
  }

  Expr bind(String name, CallContext node) {
    ExpressionBinder inner = clause("the arguments of a window function");
    List<Expr> arguments = node.expression().stream().map(inner::bind).toList();
    return binding.declarations.computedFrom(arguments, bind(name, node, arguments));
  }

  private Expr bind(String name, CallContext node, List<Expr> arguments) {
    Errors.refuse(node.DISTINCT(), "DISTINCT in a window function");
    if (node.orderBy() != null) {
      throw Errors.unsupported(node, "ORDER BY in the arguments of a window function");
    }
    Window window = node.window() != null ? window(node.window()) : lookUp(node.identifier());
    Ordered rows = window.rows();
    used.add(rows);
    WindowFormula formula =
        new WindowFormula(
            binding,
            name,
            window.frame().orElseGet(() -> Frames.ofDefault(rows.order())),
            kind -> rankings.computeIfAbsent(new Ranking(kind, rows), _ -> fresh(Type.BIGINT)),
            call -> {
              if (window.excludesOwnRow() && !window.frame().orElseThrow().countsRows()) {
                halves.add(new Placed(rows, call));
              }
              return calls
                  .computeIfAbsent(rows, _ -> new LinkedHashMap<>())
                  .computeIfAbsent(call, _ -> fresh(call.type()));
            });
    for (NullTreatmentContext treatment : node.nullTreatment()) {
      if (!name.matches("lag|lead|.*_value")) {
        throw Errors.syntax(treatment, name + " takes no IGNORE NULLS or RESPECT NULLS");
      }
      if (treatment.IGNORE() != null) {
        formula.ignoreNulls();
      }
    }
    if (isWindowFunction(name)) {
      if (window.excludesOwnRow() && name.endsWith("_value")) {
        throw Errors.unsupported(node, "EXCLUDE with " + name);
      }
      Errors.refuse(node.FILTER(), "FILTER with " + name);
      return binding.made(node, () -> formula.of(arguments));
    }
    if (!Aggregates.isAggregate(name)) {
      Errors.located(node, () -> Functions.call(name, arguments));
      throw Errors.at(
          node,
          SqlState.WRONG_OBJECT_TYPE,
          "OVER specified, but " + name + " is not a window function nor an aggregate function");
    }
    if (!Aggregates.takesFrames(name)) {
      throw Errors.unsupported(node, name + " as a window function");
    }
    Expr filter = Ops.and(clause("FILTER").conjuncts(node.where()));
    return new AggregateFormula(
            binding,
            name,
            false,
            filter,
            window.excludesOwnRow() ? formula::overOthers : formula::over)
        .of(node, arguments);
  }

  /**
   * Gives other values to the terms of PARTITION BY and ORDER BY, once all calls are bound. Terms
   * that differ must get values that differ.
   */
  void changeKeys(UnaryOperator<Expr> change) {
    used.replaceAll(rows -> rows.map(change));
    Map<Ranking, Expr> oldRankings = new LinkedHashMap<>(rankings);
    rankings.clear();
    oldRankings.forEach(
        (old, symbol) -> rankings.put(new Ranking(old.kind(), old.rows().map(change)), symbol));
    List<Placed> oldHalves = List.copyOf(halves);
    halves.clear();
    oldHalves.forEach(half -> halves.add(half.withKeys(change)));
    Map<Ordered, Map<WindowCall, Expr>> oldCalls = new LinkedHashMap<>(calls);
    calls.clear();
    oldCalls.forEach((rows, some) ->
        some.forEach((call, symbol) -> {
          Placed placed = new Placed(rows, call).withKeys(change);
          calls
              .computeIfAbsent(placed.rows(), _ -> new LinkedHashMap<>())
              .put(placed.call(), symbol);
        }));
  }

  /**
   * Adds the results, each taken apart for each of {@code within}. Rankings come first, so that the
   * others put a row's copies in the order of their numbers.
   */
  Flow addTo(Flow input, List<Expr> within, SortOrder inputOrder) {
    Flow flow = input;
    for (Map.Entry<Ranking, Expr> entry : rankings.entrySet()) {
      Rel.RankKind kind = entry.getKey().kind();
      Ordered rows = entry.getKey().rows();
      rows = kind == Rel.RankKind.ROW_NUMBER ? rows.then(inputOrder) : rows;
      flow =
          flow.rank(kind, Lists.concat(within, rows.partition()), rows.order(), entry.getValue());
    }
    Map<Ordered, Map<WindowCall, Expr>> steps = new LinkedHashMap<>();
    Map<Expr, Expr> repeats = new LinkedHashMap<>();
    calls.forEach((rows, some) ->
        some.forEach((call, symbol) -> {
          Placed written = new Placed(rows, call);
          Placed placed = halves.contains(written) ? written : written.breakingTiesBy(inputOrder);
          Expr first =
              steps
                  .computeIfAbsent(placed.rows(), _ -> new LinkedHashMap<>())
                  .putIfAbsent(placed.call(), symbol);
          if (first != null) {
            repeats.put(symbol, first);
          }
        }));
    for (Map.Entry<Ordered, Map<WindowCall, Expr>> entry : steps.entrySet()) {
      Ordered rows = entry.getKey();
      flow = flow.window(Lists.concat(within, rows.partition()), rows.order(), entry.getValue());
    }
    for (Map.Entry<Expr, Expr> repeat : repeats.entrySet()) {
      flow = flow.extend(repeat.getKey(), repeat.getValue());
    }
    return flow;
  }

  /** The order of rows after these functions. PostgreSQL leaves them in a window's. */
  SortOrder orderAfter(SortOrder inputOrder) {
    SortOrder window =
        used.stream()
            .map(rows ->
                SortOrder.ascending(rows.partition()).then(new SortOrder(rows.order(), false)))
            .filter(order -> !order.isEmpty())
            .findFirst()
            .orElse(SortOrder.NONE);
    // Rows that tie are shown in the order of their numbers.
    List<Expr> numbers =
        rankings.entrySet().stream()
            .filter(entry -> entry.getKey().kind() == Rel.RankKind.ROW_NUMBER)
            .map(Map.Entry::getValue)
            .limit(1)
            .toList();
    return window.then(inputOrder).then(SortOrder.ascending(numbers));
  }

  /** What the window functions read. */
  List<Expr> inputs() {
    List<Expr> read = new ArrayList<>();
    Stream.concat(rankings.keySet().stream().map(Ranking::rows), calls.keySet().stream())
        .forEach(rows -> {
          read.addAll(rows.partition());
          rows.order().forEach(key -> read.add(key.value()));
        });
    calls.values().forEach(some -> some.keySet().forEach(call -> read.add(call.argument())));
    return read;
  }

  private ExpressionBinder clause(String name) {
    return new ExpressionBinder(binding, scope, name, aggregates, null).sharing(subqueries);
  }

  private Expr fresh(Type type) {
    symbols.add(binding.symbols().fresh(type));
    Limits.checkSize(symbols.size(), Limits.COLUMNS_MAX, "a SELECT", "window functions");
    return symbols.getLast();
  }

  private Window window(WindowContext node) {
    List<Expr> partition = node.expression().stream().map(binder::value).toList();
    List<SortKey> order = Sorting.keys(node.orderBy(), binder::value);
    if (node.identifier() != null) {
      Window base = lookUp(node.identifier());
      if (node.PARTITION() != null
          || (node.orderBy() != null && !base.rows().order().isEmpty())
          || base.frame().isPresent()) {
        throw Errors.at(
            node,
            Errors.WINDOWING_ERROR,
            "cannot override a clause of window " + Errors.quote(Names.of(node.identifier())));
      }
      partition = base.rows().partition();
      order = node.orderBy() == null ? base.rows().order() : order;
    }
    return new Window(
        new Ordered(partition, order),
        node.frame() == null
            ? Optional.empty()
            : Optional.of(Frames.bind(node.frame(), order, binder)),
        node.frame() != null && node.frame().CURRENT() != null);
  }

  private Window lookUp(IdentifierContext name) {
    Window window = named.get(Names.of(name));
    if (window == null) {
      throw Errors.at(
          name,
          Errors.UNDEFINED_OBJECT,
          "window " + Errors.quote(Names.of(name)) + " does not exist");
    }
    return window;
  }
}
