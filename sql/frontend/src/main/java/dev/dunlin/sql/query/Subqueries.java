package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Zoned;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarQueryContext;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Nearest;
import dev.dunlin.sql.relational.Nullability;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.relational.UniqueKeys;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;

/**
 * Binds subqueries in expressions. Each becomes a symbol, which a join computes once it is known
 * which rows need it.
 */
final class Subqueries {
  private static final AggregateCall COUNT_ROWS = count(Ops.TRUE);
  private static final Set<String> INEQUALITIES =
      Set.of(Ops.NOT_EQUAL, Ops.LESS, Ops.LESS_OR_EQUAL, Ops.GREATER, Ops.GREATER_OR_EQUAL);

  private final Binding binding;
  private final Symbols symbols;
  private final Block block;

  private Subqueries(ExpressionBinder binder, QueryContext query) {
    this(
        binder,
        binder
            .binding
            .symbols()
            .inSubquery(() ->
                QueryBinder.bind(query, binder.scope, binder.binding).settled(binder.binding)));
  }

  private Subqueries(ExpressionBinder binder, Block block) {
    binding = binder.binding;
    symbols = binding.symbols();
    this.block = block;
  }

  static Expr exists(ExpressionBinder binder, QueryContext query) {
    Runnable forgetFeeds = binder.binding.symbols().feedsSoFar();
    Subqueries subquery = new Subqueries(binder, query);
    if (subquery.symbols.isAtTopOfWrite() && subquery.testsOneRow()) {
      forgetFeeds.run();
      return subquery.testOfThatRow();
    }
    if (subquery.isTotal()) {
      return Ops.TRUE;
    }
    Expr symbol = subquery.symbols.defer(Type.BOOLEAN, subquery.new Exists());
    if (subquery.block.correlation().conditions().isEmpty()) {
      binder.noteUncorrelated(symbol);
    }
    return symbol;
  }

  /**
   * Whether {@code test}, which compares {@code value} to a row, holds for any row.
   *
   * @param comparison the operator that the test applies
   */
  static Expr any(
      ExpressionBinder binder,
      Token operator,
      String comparison,
      QueryContext query,
      List<Expr> value,
      Function<List<Expr>, Expr> test) {
    Subqueries subquery = new Subqueries(binder, query);
    value.forEach(subquery.symbols::feedsSubquery);
    List<Expr> row = new ArrayList<>(Outputs.typed(subquery.block.outputs(), binder.binding));
    if (row.size() != value.size()) {
      throw Errors.at(
          operator,
          SqlState.SYNTAX_ERROR,
          "subquery has too " + (row.size() > value.size() ? "many" : "few") + " columns");
    }
    if (subquery.isTotal()) {
      Expr outcome = test.apply(row);
      return subquery.symbols.defer(
          Type.BOOLEAN, (outer, symbol) -> subquery.withScalar(outer, symbol, outcome));
    }
    Flow inner = subquery.block.flow().providing(row);
    for (int place = 0; place < row.size(); place++) {
      // A constant cannot be a join's key, but a column that holds it can.
      if (Symbols.isConstant(row.get(place))) {
        Expr column = subquery.symbols.fresh(row.get(place).type());
        binder.binding.declarations.addColumn(column, binder.binding.declared(row.get(place)));
        inner = inner.extend(column, row.set(place, column));
      }
    }
    Any any = subquery.new Any(value, inner, row, test.apply(row));
    boolean extremesDecide =
        INEQUALITIES.contains(comparison)
            && row.size() == 1
            && inner.covers(row.getFirst())
            // A time that the clocks skip is a later instant than some that follow it.
            && !(row.getFirst().type().equals(Type.TIMESTAMP)
                && Zoned.affects(Type.TIMESTAMP, value.getFirst().type()))
            && subquery.block.correlation().others().isEmpty();
    Expr symbol =
        subquery.symbols.defer(
            Type.BOOLEAN, extremesDecide ? subquery.new Extremes(any, comparison, test) : any);
    if (subquery.block.correlation().conditions().isEmpty()
        && row.stream().allMatch(inner::covers)
        && value.stream().allMatch(binder::isSameForAllRows)) {
      binder.noteUncorrelated(symbol);
    }
    return binder.once(() -> binder.binding.spellings.keyOfTest(query), symbol);
  }

  static Expr scalar(ExpressionBinder binder, ScalarQueryContext node) {
    return scalar(binder, node, () -> QueryBinder.bind(node.query(), binder.scope, binder.binding));
  }

  /** The value of a function's query, which may have further rows. */
  static Expr firstValue(ExpressionBinder binder, QueryContext query) {
    return scalar(
        binder,
        query,
        () -> {
          Block all = QueryBinder.bind(query, binder.scope, binder.binding);
          List<Expr> key = all.correlation().keys().stream().map(Equality::left).toList();
          boolean hasOneRow =
              !all.correlation().ofNoRows().isEmpty()
                  || UniqueKeys.exists(all.flow().project(key), binder.binding.catalog());
          return hasOneRow ? all : all.sliced(all.offset(), Math.min(all.limit(), 1));
        });
  }

  private static Expr scalar(
      ExpressionBinder binder, ParserRuleContext node, Supplier<Block> query) {
    Binding binding = binder.binding;
    Block written = binding.symbols().inSubquery(query);
    Subqueries subquery =
        new Subqueries(
            binder,
            written
                .asNearest()
                .filter(_ -> written.limit() == 1)
                .orElseGet(() -> written.settled(binding).byEqualities(binding)));
    if (subquery.block.outputs().size() != 1) {
      throw Errors.syntax(node, "subquery must return only one column");
    }
    Expr value = Outputs.typed(subquery.block.outputs(), binder.binding).getFirst();
    Expr symbol = subquery.symbols.defer(value.type(), subquery.new Scalar(value));
    binding.declarations.addColumn(symbol, binding.declared(value));
    if (written.correlation().conditions().isEmpty() && written.flow().covers(value)) {
      binder.noteUncorrelated(symbol);
    }
    return symbol;
  }

  /** Whether its equalities find at most one row, of which its other conditions ask more. */
  private boolean testsOneRow() {
    Correlation correlation = block.correlation();
    List<Expr> key = correlation.keys().stream().map(Equality::left).toList();
    return !isTotal()
        && !correlation.others().isEmpty()
        && correlation.conditions().stream().noneMatch(symbols::hasSubquery)
        && !symbols.readsStandIn(block.flow().rel())
        && UniqueKeys.exists(block.flow().project(key), binding.catalog());
  }

  /** EXISTS as a test of that row's values, which a key's owner can make again on a newer row. */
  private Expr testOfThatRow() {
    Flow inner = block.flow();
    List<Expr> on = block.correlation().keys().stream().map(Equality::condition).toList();
    on.forEach(symbols::feedsSubquery);
    Function<Expr, Expr> lookedUp =
        value ->
            symbols.defer(value.type(), (outer, symbol) -> outer.lookUp(inner, on, symbol, value));
    Map<Expr, Expr> values = new HashMap<>();
    Expr test =
        Ops.and(block.correlation().others())
            .mapLeaves(leaf ->
                leaf instanceof Expr.Input && inner.covers(leaf)
                    ? values.computeIfAbsent(leaf, lookedUp)
                    : leaf);
    Expr found = symbols.defer(Type.BOOLEAN, (outer, symbol) -> mark(outer, inner, on, symbol));
    return apply(Ops.COALESCE, apply(Ops.CASE, found, test), Ops.FALSE);
  }

  /** A correlated aggregate without GROUP BY has just one row for each outer row. */
  private boolean isTotal() {
    return !block.correlation().ofNoRows().isEmpty();
  }

  private Flow withScalar(Flow outer, Expr symbol, Expr value) {
    Correlation correlation = block.correlation();
    List<Expr> on = correlation.conditions();
    if (isTotal() || correlation.nearest() != null) {
      return new LateralJoin(binding, block, Map.of(symbol, value)).keepingAll(outer, List.of());
    }
    List<Expr> partition = correlation.partition("a scalar result");
    if (UniqueKeys.exists(block.flow().project(partition), binding.catalog())) {
      Flow inner = block.flow().providing(List.of(value));
      if (inner.covers(value)) {
        return outer.join(Rel.JoinKind.LEFT, inner.extend(symbol, value), on);
      }
      Expr found = symbols.fresh(Type.BOOLEAN);
      return outer
          .join(Rel.JoinKind.LEFT, inner.extend(found, Ops.TRUE), on)
          .extend(symbol, apply(Ops.CASE, found, value));
    }
    Expr count = symbols.fresh(Type.BIGINT);
    Expr only = symbols.fresh(value.type());
    Map<AggregateCall, Expr> calls = new LinkedHashMap<>();
    calls.put(COUNT_ROWS, count);
    calls.put(Flow.representative(value), only);
    Expr checked = apply(Ops.UNLESS_ERROR, only, apply(Ops.AT_MOST_ONE, count));
    return outer.join(
        Rel.JoinKind.LEFT, block.flow().group(partition, calls).extend(symbol, checked), on);
  }

  /** The outer rows, each with whether an inner row meets the conditions. */
  private Flow mark(Flow outer, Flow candidates, List<Expr> all, Expr symbol) {
    Flow inner = candidates.filter(all.stream().filter(candidates::covers).toList());
    List<Expr> conditions = all.stream().filter(part -> !candidates.covers(part)).toList();
    Correlation joined = Correlation.of(conditions, inner);
    if (!joined.others().isEmpty()) {
      return outer
          .join(Rel.JoinKind.SEMI, inner, conditions)
          .extend(symbol, Ops.TRUE)
          .union(outer.join(Rel.JoinKind.ANTI, inner, conditions).extend(symbol, Ops.FALSE));
    }
    Expr count = symbols.fresh(Type.BIGINT);
    return outer.lookUp(
        inner.group(joined.partition("EXISTS"), Map.of(COUNT_ROWS, count)),
        joined.conditions(),
        symbol,
        isPositive(count));
  }

  private List<Expr> correlatedAnd(Expr condition) {
    return Lists.concat(block.correlation().conditions(), Ops.conjuncts(condition));
  }

  static AggregateCall count(Expr filter) {
    return new AggregateCall(AggregateCall.Kind.COUNT, Ops.TRUE, false, filter, Type.BIGINT);
  }

  /** Whether a count that a left join may have padded is above zero. */
  static Expr isPositive(Expr count) {
    Expr zero = Literals.bigint(0);
    return apply(Ops.GREATER, apply(Ops.COALESCE, count, zero), zero);
  }

  private static Expr nullIfTrue(Expr condition) {
    return apply(Ops.AND, condition, new Expr.Literal(Type.BOOLEAN, null));
  }

  private final class Scalar implements Symbols.Deferred {
    private final Expr value;

    Scalar(Expr value) {
      this.value = value;
    }

    @Override
    public Flow provide(Flow flow, Expr symbol) {
      return withScalar(flow, symbol, value);
    }

    @Override
    public boolean looksUpNearestFor(Flow flow) {
      Nearest nearest = block.correlation().nearest();
      return nearest != null
          && nearest.leftTerms().stream().allMatch(flow::covers)
          && block.flow().covers(value);
    }
  }

  private final class Exists implements Symbols.Deferred {
    @Override
    public Flow provide(Flow flow, Expr symbol) {
      return mark(flow, block.flow(), block.correlation().conditions(), symbol);
    }

    @Override
    public Optional<Flow> keep(Flow flow, boolean wanted) {
      Rel.JoinKind kind = wanted ? Rel.JoinKind.SEMI : Rel.JoinKind.ANTI;
      return Optional.of(flow.join(kind, block.flow(), block.correlation().conditions()));
    }
  }

  /**
   * As {@link Any}, for an inequality. That holds for some value only if it holds for the least or
   * the greatest, so no pairs of rows are compared, and the plan has each side once.
   */
  private final class Extremes implements Symbols.Deferred {
    private final Any any;
    private final List<AggregateCall.Kind> ends;
    private final Function<List<Expr>, Expr> test;

    Extremes(Any any, String comparison, Function<List<Expr>, Expr> test) {
      this.any = any;
      this.test = test;
      ends =
          switch (comparison) {
            case Ops.LESS, Ops.LESS_OR_EQUAL -> List.of(AggregateCall.Kind.MAX);
            case Ops.GREATER, Ops.GREATER_OR_EQUAL -> List.of(AggregateCall.Kind.MIN);
            default -> List.of(AggregateCall.Kind.MIN, AggregateCall.Kind.MAX);
          };
    }

    @Override
    public Flow provide(Flow flow, Expr symbol) {
      Expr column = any.row.getFirst();
      Map<AggregateCall, Expr> calls = new LinkedHashMap<>();
      Function<AggregateCall, Expr> result =
          call -> calls.computeIfAbsent(call, _ -> symbols.fresh(call.type()));
      List<Expr> outcomes = new ArrayList<>();
      for (AggregateCall.Kind end : ends) {
        Expr extreme = result.apply(new AggregateCall(end, column, false, Ops.TRUE, column.type()));
        outcomes.add(test.apply(List.of(extreme)));
      }
      outcomes.add(nullIfTrue(isPositive(result.apply(count(apply(Ops.IS_NULL, column))))));
      Expr hasRows = isPositive(result.apply(COUNT_ROWS));
      Correlation correlation = block.correlation();
      return flow.providing(any.value)
          .lookUp(
              any.inner.group(correlation.partition("ANY or ALL"), calls),
              correlation.conditions(),
              symbol,
              apply(Ops.AND, hasRows, apply(Ops.OR, outcomes.toArray(Expr[]::new))));
    }
  }

  /** True if the test is true for a row, or else NULL if it is NULL for a row, or else false. */
  private final class Any implements Symbols.Deferred {
    private final List<Expr> value;
    private final List<Expr> row;
    private final Expr test;
    private final Flow inner;

    Any(List<Expr> value, Flow inner, List<Expr> row, Expr test) {
      this.value = value;
      this.row = row;
      this.test = test;
      this.inner = inner;
    }

    @Override
    public Flow provide(Flow flow, Expr symbol) {
      Flow outer = flow.providing(value);
      if (!mayBeNull(outer)) {
        return mark(outer, inner, correlatedAnd(test), symbol);
      }
      Expr found = symbols.fresh(Type.BOOLEAN);
      Expr unknown = symbols.fresh(Type.BOOLEAN);
      return markUnknown(mark(outer, inner, correlatedAnd(test), found), unknown)
          .extend(symbol, apply(Ops.OR, found, nullIfTrue(unknown)));
    }

    @Override
    public Optional<Flow> keep(Flow flow, boolean wanted) {
      Flow outer = flow.providing(value);
      Flow kept =
          outer.join(wanted ? Rel.JoinKind.SEMI : Rel.JoinKind.ANTI, inner, correlatedAnd(test));
      if (wanted || !mayBeNull(outer)) {
        return Optional.of(kept);
      }
      Expr unknown = symbols.fresh(Type.BOOLEAN);
      return Optional.of(markUnknown(kept, unknown).filter(List.of(apply(Ops.NOT, unknown))));
    }

    private boolean mayBeNull(Flow outer) {
      return !row.stream().allMatch(inner::covers)
          || Stream.of(outer.project(value), inner.project(row))
              .anyMatch(plan -> Nullability.of(plan, binding.catalog()).contains(true));
    }

    /** The outer rows, each with whether the test is NULL for any inner row. */
    private Flow markUnknown(Flow outer, Expr symbol) {
      return new NullMatches(symbols, inner, block.correlation(), value, row, test)
          .mark(outer, symbol, binding.catalog())
          .orElseGet(() -> mark(outer, inner, correlatedAnd(apply(Ops.IS_NULL, test)), symbol));
    }
  }
}
