package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AggregateCall;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.OrderByContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.SubqueryText;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds one SELECT: first the names in all its clauses, then its steps in the order they run. */
final class SelectBinder {
  private final SelectContext node;
  private final Binding binding;
  private final FromBinder.Source from;
  private final Scope scope;
  private final Aggregates aggregates;
  private final Windows windows;
  private final ExpressionBinder binder;
  private final List<Named> outputs;
  private final RepeatedSubqueries subqueries = new RepeatedSubqueries();

  /** The places of the outputs that GROUP BY names. */
  private final Set<Integer> groupedOutputs = new TreeSet<>();

  /** See {@link #separateUncorrelatedKeys}. The symbols are listed by their values. */
  private final Map<Expr, Expr> ownKeys = new LinkedHashMap<>();

  SelectBinder(SelectContext node, Scope outer, Binding binding) {
    Errors.refuse(node.INTO(), "SELECT INTO");
    this.node = node;
    this.binding = binding;
    from = new FromBinder(outer, binding).bind(node.from());
    scope = outer.with(from.ranges(), from.columns());
    aggregates = new Aggregates(binding, scope, from.order(), subqueries);
    windows = new Windows(binding, scope, aggregates, node.namedWindow(), subqueries);
    binder =
        new ExpressionBinder(binding, scope, "SELECT", aggregates, windows).sharing(subqueries);
    outputs = Outputs.bind(node.items(), binder);
  }

  Block bind(@Nullable OrderByContext orderBy) {
    List<Expr> where =
        new ArrayList<>(new ExpressionBinder(binding, scope, "WHERE").conjuncts(node.where()));
    Expr having = having();
    Expr qualify = qualify();
    List<SortKey> order = Sorting.keys(orderBy, this::sortKey);
    List<List<Expr>> sets = GroupingSets.of(node, this::groupKey);
    Map<Expr, Expr> copies = sets.size() > 1 ? separateEqualKeys() : Map.of();
    if (!copies.isEmpty()) {
      order = Sorting.keys(orderBy, this::sortKey);
      sets = GroupingSets.of(node, this::groupKey);
    }
    if (sets.size() > 1) {
      separateUncorrelatedKeys(sets);
    }
    if (!ownKeys.isEmpty()) {
      ownKeys.forEach((value, symbol) -> copies.put(symbol, value));
      order = Sorting.keys(orderBy, this::sortKey);
      sets = sets.stream().map(set -> set.stream().map(this::asKey).toList()).toList();
    }
    List<Expr> distinctOn =
        node.row() == null
            ? List.of()
            : node.row().expression().stream()
                .map(key -> outputOrValue(key, "DISTINCT ON"))
                .toList();
    if (!copies.isEmpty()) {
      // It may name an output that now has a symbol of its own.
      qualify = qualify();
      windows.changeKeys(this::asKey);
    }

    boolean groups = node.GROUP() != null || node.HAVING() != null || aggregates.isUsed();
    Flow flow = from.tree().plan(binding.symbols(), where);
    List<Expr> correlated = takeCorrelated(where, flow);
    flow = flow.filter(where).providing(correlated);
    Correlation correlation = Correlation.of(correlated, flow);
    Optional<Correlation> extreme =
        node.GROUP() == null && node.HAVING() == null
            ? correlation.toExtreme(flow, aggregates.calls())
            : Optional.empty();
    if (extreme.isPresent()) {
      correlation = extreme.get();
    } else if (!correlation.others().isEmpty()
        && (groups || isDistinct() || !windows.symbols().isEmpty())) {
      OuterValues values = new OuterValues(flow, correlated, binding.symbols());
      flow = values.pairs();
      correlation = values.correlation();
    }

    for (Map.Entry<Expr, Expr> copy : copies.entrySet()) {
      flow = flow.extend(copy.getKey(), copy.getValue());
    }
    if (extreme.isPresent()) {
      // Only to refuse the columns that are neither grouped nor in the aggregate.
      Flow rows = flow;
      Flow grouped = rows.group(List.of(), aggregates.calls());
      Lists.concat(Named.values(outputs), SortOrder.written(order).values()).stream()
          .flatMap(value -> Symbols.in(value).stream())
          .filter(rows::covers)
          .forEach(grouped::lower);
      for (Map.Entry<AggregateCall, Expr> call : aggregates.calls().entrySet()) {
        flow = flow.extend(call.getValue(), call.getKey().argument());
      }
    } else if (groups) {
      List<Expr> read = new ArrayList<>(Named.values(outputs));
      Stream.of(List.of(having, qualify), distinctOn, windows.inputs()).forEach(read::addAll);
      binder.series().ifPresent(series -> read.addAll(series.arguments()));
      order.forEach(key -> read.add(key.value()));
      if (sets.size() > 1 && !correlated.isEmpty()) {
        throw Errors.unsupported(node, "grouping sets in a correlated subquery");
      }
      List<Expr> keys = sets.getFirst();
      List<Expr> ties = correlation.partition("an aggregate");
      List<Expr> all = new ArrayList<>(ties);
      all.addAll(keys);
      all.addAll(dependents(keys, read));
      noteDecided(sets, read);
      flow =
          aggregates.group(
              flow,
              sets.size() == 1 ? List.of(all) : withDependents(sets, read),
              ties,
              this::asKey);
      // The whole condition may be a group key, whose parts are not.
      flow = flow.filter(flow.covers(having) ? List.of(having) : Ops.conjuncts(having));
      if (keys.isEmpty()) {
        if (!correlated.isEmpty() && (node.HAVING() != null || node.GROUP() != null)) {
          throw Errors.unsupported(node, "HAVING without group keys in a correlated subquery");
        }
        correlation = correlation.afterTotal(aggregates.calls());
      }
    }
    boolean anyOrderWillDo = asksForNoOrder(orderBy);
    SortOrder inherited =
        sets.size() > 1 || anyOrderWillDo ? SortOrder.NONE : from.order().takeWhile(flow::covers);
    if (!windows.symbols().isEmpty()) {
      flow = windows.addTo(flow, correlation.partition("a window function"), inherited);
      inherited = windows.orderAfter(inherited);
    }
    if (node.qualify() != null) {
      correlation.requireAllRows("QUALIFY");
      flow = flow.filter(Ops.conjuncts(qualify));
    }
    SeriesBinder series = binder.series().orElse(null);
    if (series != null) {
      correlation.requireAllRows("a series");
    }
    // As in PostgreSQL, a series comes after an ORDER BY and a DISTINCT ON that do not read it.
    SortOrder written = SortOrder.written(order);
    boolean isSeriesLast =
        series != null
            && orderBy != null
            && (node.ON() != null || !isDistinct())
            && Lists.concat(written.values(), distinctOn).stream()
                .noneMatch(key -> Symbols.in(key).contains(series.symbol()));
    RowIdentity identity =
        groups
            ? new RowIdentity(
                List.of(),
                sets.stream()
                    .flatMap(List::stream)
                    .filter(key -> !Symbols.isConstant(key))
                    .distinct()
                    .toList(),
                true)
            : RowIdentity.of(from.ranges());
    if (series != null && !isSeriesLast) {
      inherited = anyOrderWillDo ? inherited : series.orderAfter(inherited, identity);
      flow = series.repeat(flow);
    }
    SortOrder result;
    if (node.ON() != null) {
      checkLeading(distinctOn, order);
      result = written.takeWhile(distinctOn::contains).then(SortOrder.ascending(distinctOn));
      result =
          new SortOrder(result.keys(), !result.isEmpty() && written.then(inherited).isWritten());
      flow = distinctOn(flow, correlation, distinctOn, written.then(inherited));
    } else if (isDistinct()) {
      flow = distinct(flow, correlation);
      result = written.then(inherited.takeWhile(flow::covers));
    } else {
      result = written.then(inherited);
    }
    if (series != null && isSeriesLast) {
      result = anyOrderWillDo ? result : series.orderAfter(result, identity);
      flow = series.repeat(flow);
    }
    return new Block(flow, outputs, correlation, result, 0, Long.MAX_VALUE);
  }

  /** {@code ORDER BY NULL::int} spares a large result the sort that its input needs. */
  private boolean asksForNoOrder(@Nullable OrderByContext orderBy) {
    return orderBy != null
        && (!from.order().isEmpty() || binder.series().isPresent())
        && orderBy.sortKey().size() == 1
        && Sorting.output(orderBy.sortKey(0).expression(), outputs, "ORDER BY").isEmpty()
        && sortKey(orderBy.sortKey(0).expression()) instanceof Expr.Literal literal
        && literal.cell() == null;
  }

  private boolean isDistinct() {
    return node.DISTINCT().stream().anyMatch(word -> !word.getSymbol().equals(node.distinctSets));
  }

  private Expr having() {
    if (node.HAVING() == null) {
      return Ops.TRUE;
    }
    ExpressionBinder grouped =
        new ExpressionBinder(binding, scope, "HAVING", aggregates, null).sharing(subqueries);
    return grouped.condition(node.expression(), "HAVING");
  }

  /** It may name the outputs, unless a column of FROM has the same name. */
  private Expr qualify() {
    if (node.qualify() == null) {
      return Ops.TRUE;
    }
    Scope outer = requireNonNull(scope.outer());
    Scope labelled = outer.with(List.of(), outputs).with(from.ranges(), from.columns());
    // If an output hides an outer column, the same words may mean another subquery here.
    boolean hidesColumn = Named.names(outputs).stream().anyMatch(outer::hasColumn);
    return new ExpressionBinder(binding, labelled, "QUALIFY", aggregates, windows)
        .sharing(hidesColumn ? new RepeatedSubqueries() : subqueries)
        .condition(node.qualify().expression(), "QUALIFY");
  }

  private Expr sortKey(ExpressionContext key) {
    Expr value = outputOrValue(key, "ORDER BY");
    if (isDistinct() && node.ON() == null && !Named.values(outputs).contains(value)) {
      throw Errors.at(
          key,
          Errors.INVALID_COLUMN_REFERENCE,
          "for SELECT DISTINCT, ORDER BY expressions must appear in select list");
    }
    return value;
  }

  private Expr outputOrValue(ExpressionContext key, String clause) {
    return Sorting.output(key, outputs, clause).orElseGet(() -> asKey(binder.value(key)));
  }

  /** Takes out the conditions that read a column from outside this query. */
  private List<Expr> takeCorrelated(List<Expr> conditions, Flow flow) {
    Symbols symbols = binding.symbols();
    Predicate<Expr> isCorrelated =
        condition ->
            Symbols.in(condition).stream()
                .anyMatch(symbol -> !flow.covers(symbol) && !symbols.hasSubquery(symbol));
    List<Expr> correlated = conditions.stream().filter(isCorrelated).toList();
    conditions.removeIf(isCorrelated);
    return correlated;
  }

  private Expr groupKey(ExpressionContext key) {
    // Unlike ORDER BY, GROUP BY prefers an input column to an output of the same name.
    boolean isInput =
        Sorting.bareName(key).filter(Named.names(scope.columns())::contains).isPresent();
    Optional<Integer> place = isInput ? Optional.empty() : Sorting.place(key, outputs, "GROUP BY");
    if (place.isEmpty()) {
      Expr value = new ExpressionBinder(binding, scope, "GROUP BY").sharing(subqueries).value(key);
      if (Named.values(outputs).contains(value)) {
        groupedOutputs.add(Named.values(outputs).indexOf(value));
      }
      return value;
    }
    groupedOutputs.add(place.get());
    Expr output = outputs.get(place.get()).value();
    Set<Expr> read = Symbols.in(output);
    ParserRuleContext item = Outputs.written(node, place.get());
    if (aggregates.calls().values().stream().anyMatch(read::contains)) {
      throw Errors.at(
          item, Errors.GROUPING_ERROR, "aggregate functions are not allowed in GROUP BY");
    }
    if (windows.symbols().stream().anyMatch(read::contains)) {
      throw Errors.at(item, Errors.WINDOWING_ERROR, "window functions are not allowed in GROUP BY");
    }
    return output;
  }

  /**
   * Two outputs of one value are two keys, of which a grouping set may have just one. This gives
   * each but the first a symbol of its own.
   *
   * @return the new symbols, with their values
   */
  private Map<Expr, Expr> separateEqualKeys() {
    Map<Expr, Expr> copies = new LinkedHashMap<>();
    Set<Expr> seen = new HashSet<>();
    for (int place : groupedOutputs) {
      Named output = outputs.get(place);
      if (!seen.add(output.value()) && !Symbols.isConstant(output.value())) {
        Expr copy = binding.symbols().fresh(output.value().type());
        copies.put(copy, output.value());
        outputs.set(place, new Named(output.name(), copy));
      }
    }
    return copies;
  }

  /**
   * As in PostgreSQL 15, a grouping set blanks a key of uncorrelated subqueries, but not their uses
   * inside other values. So this gives each such key a symbol of its own.
   */
  private void separateUncorrelatedKeys(List<List<Expr>> sets) {
    sets.stream()
        .flatMap(List::stream)
        .distinct()
        .filter(subqueries::readsOnlyUncorrelated)
        .forEach(key -> {
          Expr symbol = binding.symbols().fresh(key.type());
          binding.declarations.addColumn(symbol, binding.declared(key));
          ownKeys.put(key, symbol);
        });
    for (int place : groupedOutputs) {
      Named output = outputs.get(place);
      if (ownKeys.containsKey(output.value())) {
        outputs.set(place, new Named(output.name(), asKey(output.value())));
      }
    }
  }

  private Expr asKey(Expr term) {
    return ownKeys.getOrDefault(term, term);
  }

  /** The columns that are read, of the tables whose whole primary key is grouped by. */
  private List<Expr> dependents(List<Expr> keys, List<Expr> read) {
    Set<Expr> symbols = new HashSet<>();
    read.stream()
        .filter(value -> !keys.contains(value))
        .forEach(value -> symbols.addAll(Symbols.in(value)));
    List<Expr> decided =
        from.ranges().stream()
            .filter(range -> !range.primaryKey().isEmpty() && keys.containsAll(range.primaryKey()))
            .flatMap(range -> Named.values(range.columns()).stream())
            .filter(symbols::contains)
            .toList();
    if (!keys.containsAll(decided)) {
      binding.noteGroupedByKey();
    }
    return decided;
  }

  private Flow distinct(Flow flow, Correlation correlation) {
    List<Expr> values = Named.values(outputs);
    List<Expr> ties = correlation.partition("DISTINCT");
    List<Expr> keys = new ArrayList<>(ties);
    keys.addAll(values.isEmpty() ? List.of(Ops.TRUE) : values);
    return flow.groupAsWritten(keys, ties, Map.of());
  }

  private void checkLeading(List<Expr> on, List<SortKey> order) {
    List<Expr> sorted = order.stream().map(SortKey::value).toList();
    List<Expr> leading = sorted.stream().takeWhile(on::contains).toList();
    if (leading.size() < sorted.size()
        && !on.stream().allMatch(key -> Symbols.isConstant(key) || leading.contains(key))) {
      throw Errors.at(
          node.row().expression(0),
          Errors.INVALID_COLUMN_REFERENCE,
          "SELECT DISTINCT ON expressions must match initial ORDER BY expressions");
    }
  }

  private Flow distinctOn(Flow flow, Correlation correlation, List<Expr> on, SortOrder order) {
    List<SortKey> within = order.keys().stream().filter(key -> !on.contains(key.value())).toList();
    List<Expr> partition = new ArrayList<>(correlation.partition("DISTINCT ON"));
    partition.addAll(on);
    Expr place = binding.symbols().fresh(Type.BIGINT);
    return flow.rank(Rel.RankKind.ROW_NUMBER, partition, within, place)
        .filter(List.of(apply(Ops.LESS_OR_EQUAL, place, Literals.bigint(1))));
  }

  /** A primary key that is in every set decides its table's columns that are in none. */
  private List<List<Expr>> withDependents(List<List<Expr>> sets, List<Expr> read) {
    List<Expr> decided = decidedInAll(sets, read);
    return sets.stream().map(set -> Lists.concat(set, decided)).toList();
  }

  private void noteDecided(List<List<Expr>> sets, List<Expr> read) {
    SubqueryText notes = binding.plainViews().notes().orElse(null);
    if (notes == null) {
      return;
    }
    List<Expr> decided = decidedInAll(sets, read);
    for (Range range : from.ranges()) {
      range.columns().stream()
          .filter(column -> decided.contains(column.value()))
          .forEach(column -> notes.noteDecided(node, range.schema(), range.alias(), column.name()));
    }
  }

  /** The dependents that every set decides and none has. */
  private List<Expr> decidedInAll(List<List<Expr>> sets, List<Expr> read) {
    List<Expr> common =
        sets.getFirst().stream()
            .filter(key -> sets.stream().allMatch(set -> set.contains(key)))
            .toList();
    return dependents(common, read).stream()
        .filter(column -> sets.stream().noneMatch(set -> set.contains(column)))
        .toList();
  }
}
