package dev.dunlin.sql.query;

import static dev.dunlin.core.Lists.concat;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.Ordering;
import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.AliasContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.DerivedTableContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.FromContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.NestedTableContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarQueryContext;
import dev.dunlin.sql.grammar.SqlParser.TableContext;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.TableLeafContext;
import dev.dunlin.sql.grammar.SqlParser.WrappedTableContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.JoinTree;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds a FROM clause. */
final class FromBinder {
  /** Some of a FROM clause: its rows, its names as in a {@link Scope}, and its order. */
  record Source(JoinTree tree, List<Range> ranges, List<Named> columns, SortOrder order) {}

  /** The names that two joined sides have together, and the conjuncts that pair their rows. */
  record Pairing(List<Range> ranges, List<Named> columns, List<Expr> on) {}

  private final Scope outer;
  private final Binding binding;
  private final Symbols symbols;
  private int joinCount;

  FromBinder(Scope outer, Binding binding) {
    this.outer = outer;
    this.binding = binding;
    this.symbols = binding.symbols();
  }

  Source bind(@Nullable FromContext clause) {
    if (clause == null) {
      return new Source(
          new JoinTree.Leaf(Flow.oneRow(symbols)), List.of(), List.of(), SortOrder.NONE);
    }
    Source all = null;
    for (TableContext table : clause.table()) {
      all = all == null ? table(table) : afterComma(all, table);
    }
    return requireNonNull(all);
  }

  private Source afterComma(Source before, TableContext table) {
    Source lateral =
        table.tableLeaf() instanceof DerivedTableContext item && item.LATERAL() != null
            ? dependent().lateral(before, item, null)
            : lateral(before, table.tableLeaf(), false);
    if (lateral != null) {
      return joins(lateral, table.join());
    }
    // A LATERAL subquery may read the items before the comma too. Such joins give the same rows
    // when those are joined first.
    boolean joinsLast =
        table.join().stream()
                .anyMatch(join ->
                    join.tableLeaf() instanceof DerivedTableContext item && item.LATERAL() != null)
            && table.join().stream()
                .allMatch(join ->
                    join.NATURAL() == null
                        && join.USING() == null
                        && List.of(SqlLexer.INNER, SqlLexer.LEFT).contains(keyword(join)));
    return joinsLast
        ? joins(product(before, leaf(table.tableLeaf()), table), table.join())
        : product(before, table(table), table);
  }

  private DependentJoins dependent() {
    return new DependentJoins(this, outer, binding);
  }

  /** The table that a statement changes, joined to those of its FROM or USING. */
  Source beside(Source changed, List<TableContext> others) {
    Source all = null;
    for (TableContext table : others) {
      all = all == null ? table(table) : afterComma(all, table);
    }
    return all == null ? changed : product(changed, all, others.getFirst());
  }

  Source named(NameContext name, @Nullable AliasContext alias) {
    List<String> parts = Names.relation(name);
    Optional<Scope.CommonTable> common =
        parts.size() == 1 ? outer.table(parts.getFirst()) : Optional.empty();
    if (common.isPresent()) {
      return derived(parts.getLast(), common.get().table(), common.get().names(), alias);
    }
    Optional<Relation> relation = binding.find(name);
    if (relation.isPresent()) {
      PlainViews views = binding.plainViews();
      DerivedTable rows =
          switch (relation.get()) {
            case Relation.Table table ->
                DerivedTable.unordered(DroppedColumns.blankedScan(table))
                    .declaring(
                        table.fields().stream().map(field -> Declared.as(field.type())).toList());
            case Relation.View view ->
                views.forAuthor(view, DerivedTable.of(view).declaring(binding.declared(view)));
            case Relation.PlainView view -> views.forAuthor(view, views.rows(view, name));
          };
      Range range =
          Range.of(relation.get(), rows.types(), parts.getLast(), new Expr.ReadVersion(), symbols);
      Range seen =
          views
              .visible(relation.get(), parts, range)
              .in(views.writtenSchema(relation.get(), parts))
              .as(alias);
      views.noteItem(name, seen);
      return leaf(rows, Named.values(range.columns()), seen);
    }
    BindContext.VirtualRelation virtual =
        binding.findVirtual(name).orElseThrow(() -> binding.missing(name));
    binding.requireOneOff(name, "a system relation");
    return derived(
        parts.getLast(),
        DerivedTable.unordered(values(virtual)),
        virtual.fields().stream().map(Field::name).toList(),
        alias);
  }

  /** The rows are sorted, so that a listing reads the same every time. */
  private static Rel values(BindContext.VirtualRelation relation) {
    List<Type> types = Field.types(relation.fields());
    List<List<Expr>> rows =
        relation.rows().stream()
            .sorted((one, other) -> compare(types, one, other))
            .map(row ->
                IntStream.range(0, types.size())
                    .<Expr>mapToObj(place -> new Expr.Literal(types.get(place), row.get(place)))
                    .toList())
            .toList();
    return new Rel.Values(types, rows);
  }

  private static int compare(
      List<Type> types,
      List<? extends @Nullable Object> one,
      List<? extends @Nullable Object> other) {
    int order = 0;
    for (int c = 0; c < types.size() && order == 0; c++) {
      Object a = one.get(c);
      Object b = other.get(c);
      order =
          a == null || b == null
              ? Boolean.compare(a == null, b == null)
              : Ordering.compareObjects(types.get(c), a, b);
    }
    return order;
  }

  private Source table(TableContext node) {
    return joins(leaf(node.tableLeaf()), node.join());
  }

  private Source joins(Source first, List<JoinContext> joins) {
    Source source = first;
    for (JoinContext join : joins) {
      Source lateral =
          join.join().isEmpty() ? lateral(source, join.tableLeaf(), padsSeries(join)) : null;
      if (lateral != null) {
        source = on(lateral, join);
      } else if (join.ASOF() != null) {
        source = dependent().asOf(source, leaf(join.tableLeaf()), join);
      } else if (join.tableLeaf() instanceof DerivedTableContext item && item.LATERAL() != null) {
        if (!join.join().isEmpty()) {
          throw Errors.unsupported(item, "LATERAL at the start of a nested join");
        }
        source = dependent().lateral(source, item, join);
      } else {
        Source right = joins(leaf(join.tableLeaf()), join.join());
        source = join.CROSS() != null ? product(source, right, join) : join(source, right, join);
      }
    }
    return source;
  }

  /** The rows with a series that reads them, or null if the item is anything else. */
  private @Nullable Source lateral(Source rows, TableLeafContext item, boolean pads) {
    if (!(item instanceof TableFunctionContext node) || !SeriesBinder.isNamed(nameOf(node))) {
      return null;
    }
    SeriesBinder series = SeriesBinder.of(node, outer.with(rows.ranges(), rows.columns()), binding);
    if (series.isConstant()) {
      return null;
    }
    Source values = source(series, node);
    return new Source(
        new JoinTree.Lateral(rows.tree(), pads ? series::repeatOrPad : series::repeat),
        ranges(rows, values, node),
        concat(rows.columns(), values.columns()),
        series.orderAfter(rows.order(), RowIdentity.of(rows.ranges())));
  }

  private static boolean padsSeries(JoinContext node) {
    return keyword(node) == SqlLexer.LEFT
        && node.expression() != null
        && node.expression().getText().equalsIgnoreCase("true");
  }

  private Source on(Source lateral, JoinContext node) {
    if (node.CROSS() != null || padsSeries(node)) {
      return lateral;
    }
    if (node.expression() == null || (node.joinKind() != null && node.joinKind().INNER() == null)) {
      throw Errors.unsupported(node, "this join to a series that reads its other side");
    }
    List<Expr> on = conditions(node.expression(), lateral.ranges(), lateral.columns());
    return new Source(
        new JoinTree.Lateral(lateral.tree(), rows -> rows.filter(on)),
        lateral.ranges(),
        lateral.columns(),
        lateral.order());
  }

  List<Expr> conditions(ExpressionContext node, List<Range> ranges, List<Named> columns) {
    ExpressionBinder binder =
        new ExpressionBinder(binding, outer.with(ranges, columns), "JOIN conditions");
    return Ops.conjuncts(binder.condition(node, "JOIN/ON"));
  }

  private Source function(TableFunctionContext node) {
    String name = nameOf(node);
    if (SeriesBinder.isNamed(name)) {
      return source(SeriesBinder.of(node, outer, binding), node);
    }
    if (!TimeWindows.isNamed(name)) {
      throw Errors.unsupported(node, "the function " + name + " in FROM");
    }
    Source input =
        switch (node.expression(1) == null || node.WITH() != null
            ? null
            : ExpressionBinder.bare(node.expression(0))) {
          case ColumnContext table -> named(table.name(), null);
          case ScalarQueryContext query -> derived(query.query(), null);
          case null, default -> throw TimeWindows.misused(node);
        };
    TimeWindows windows = new TimeWindows(node, outer.with(input.ranges()), binding);
    Flow rows = windows.assign(input.tree().plan(symbols, new ArrayList<>()));
    Range table = input.ranges().getFirst();
    Range range =
        new Range(
                table.alias(), concat(table.columns(), windows.bounds()), table.hidden(), List.of())
            .as(node.alias());
    return new Source(new JoinTree.Leaf(rows), List.of(range), range.columns(), input.order());
  }

  private static String nameOf(TableFunctionContext node) {
    return Names.of(node.name().getStop());
  }

  private static Source source(SeriesBinder series, TableFunctionContext node) {
    Range range = series.range(node);
    return new Source(
        new JoinTree.Series(series::repeat, series.number()),
        List.of(range),
        range.columns(),
        SortOrder.ascending(List.of(series.number())));
  }

  private Source derived(QueryContext query, @Nullable AliasContext alias) {
    Block block = binding.nested(() -> QueryBinder.bind(query, outer, binding));
    return derived("", block.table(binding), Named.names(block.outputs()), alias);
  }

  private static Source renamed(Source inner, @Nullable AliasContext alias) {
    if (alias == null) {
      return inner;
    }
    Range range = Range.of("", inner.columns()).as(alias);
    return new Source(inner.tree(), List.of(range), range.columns(), inner.order());
  }

  private Source leaf(TableLeafContext node) {
    return switch (node) {
      case NamedTableContext table -> {
        Errors.refuse(table.TABLESAMPLE(), "TABLESAMPLE");
        yield named(table.name(), table.alias());
      }
      case DerivedTableContext table -> derived(table.query(), table.alias());
      case NestedTableContext nested -> renamed(table(nested.table()), nested.alias());
      case WrappedTableContext wrapped -> renamed(leaf(wrapped.tableLeaf()), wrapped.alias());
      case TableFunctionContext function -> function(function);
      default -> throw Errors.unexpected(node.getStart());
    };
  }

  private Source derived(
      String name, DerivedTable rows, List<String> names, @Nullable AliasContext alias) {
    Range range = Range.of(name, Named.zip(names, symbols.fresh(rows.types()))).as(alias);
    return leaf(rows, Named.values(range.columns()), range);
  }

  private Source leaf(DerivedTable table, List<Expr> shown, Range range) {
    List<Expr> held = table.withSortSymbols(shown, symbols);
    for (int place = 0; place < Math.min(shown.size(), table.declared().size()); place++) {
      binding.declarations.addColumn(held.get(place), table.declared().get(place));
    }
    Flow flow = Flow.of(symbols, table.rows(), held);
    return new Source(
        new JoinTree.Leaf(flow), List.of(range), range.columns(), table.orderOver(held));
  }

  private Source product(Source left, Source right, ParserRuleContext node) {
    JoinTree rows = left.tree();
    SortOrder order = left.order().joinedTo(right.order());
    if (right.tree() instanceof JoinTree.Series series) {
      RowIdentity.Digested apart =
          RowIdentity.of(left.ranges()).digested(rows, left.order(), binding);
      rows = apart.tree();
      order = left.order().repeated(apart.values(), series.number());
    }
    List<JoinTree> items =
        Stream.of(rows, right.tree())
            .flatMap(tree ->
                tree instanceof JoinTree.Product inner ? inner.items().stream() : Stream.of(tree))
            .toList();
    return new Source(
        new JoinTree.Product(items),
        ranges(left, right, node),
        concat(left.columns(), right.columns()),
        order);
  }

  private static int keyword(JoinContext node) {
    return node.joinKind() == null ? SqlLexer.INNER : node.joinKind().getStart().getType();
  }

  /**
   * By a join's ON or USING, if it has one. An error for a repeated name points at {@code place}.
   */
  Pairing pairing(Source left, Source right, @Nullable JoinContext node, ParserRuleContext place) {
    List<Range> ranges = ranges(left, right, place);
    List<Named> columns = concat(left.columns(), right.columns());
    if (node != null && node.expression() != null) {
      return new Pairing(ranges, columns, conditions(node.expression(), ranges, columns));
    } else if (node == null || (node.NATURAL() == null && node.USING() == null)) {
      return new Pairing(ranges, columns, List.of());
    }
    List<String> shared = sharedNames(left, right, node);
    List<Named> merged = new ArrayList<>();
    List<Expr> on = new ArrayList<>();
    for (String name : shared) {
      List<Expr> sides = List.of(only(left, name, "left", node), only(right, name, "right", node));
      merged.add(new Named(name, binding.made(node, () -> merge(sides, keyword(node)))));
      boolean isTime =
          node.ASOF() != null && node.matchCondition() == null && name.equals(shared.getLast());
      on.add(
          binding.made(
              node, () -> Functions.call(isTime ? Ops.GREATER_OR_EQUAL : Ops.EQUAL, sides)));
    }
    if (node.identifier() != null) {
      ranges = beside(ranges, List.of(Range.of(Names.of(node.identifier()), merged)), node);
    }
    return new Pairing(
        ranges,
        concat(merged, columns.stream().filter(column -> !shared.contains(column.name())).toList()),
        on);
  }

  private Source join(Source left, Source right, JoinContext node) {
    Pairing pairing = pairing(left, right, node, node);
    List<Expr> on = pairing.on();
    int keyword = keyword(node);
    JoinTree tree =
        switch (keyword) {
          case SqlLexer.LEFT ->
              new JoinTree.Joined(Rel.JoinKind.LEFT, left.tree(), right.tree(), on);
          case SqlLexer.RIGHT ->
              new JoinTree.Joined(Rel.JoinKind.LEFT, right.tree(), left.tree(), on);
          case SqlLexer.FULL ->
              new JoinTree.Joined(Rel.JoinKind.FULL, left.tree(), right.tree(), on);
          default -> new JoinTree.Joined(Rel.JoinKind.INNER, left.tree(), right.tree(), on);
        };
    SortOrder order =
        switch (keyword) {
          case SqlLexer.LEFT -> left.order();
          case SqlLexer.RIGHT -> right.order();
          case SqlLexer.FULL -> SortOrder.NONE;
          default -> left.order().joinedTo(right.order());
        };
    return new Source(tree, pairing.ranges(), pairing.columns(), order);
  }

  /** The one column that USING makes of two. */
  private Expr merge(List<Expr> sides, int keyword) {
    Type type = Casts.common(sides);
    Declared declared = binding.declarations.common(sides);
    // An inner join shows the first side that needs no conversion, as in PostgreSQL.
    Predicate<Expr> fits =
        side ->
            side.type().unconstrained().equals(type.unconstrained())
                && binding.declared(side).type().equals(declared.type());
    Expr merged =
        switch (keyword) {
          case SqlLexer.FULL -> Functions.call(Ops.COALESCE, sides);
          case SqlLexer.LEFT -> sides.getFirst();
          case SqlLexer.RIGHT -> sides.getLast();
          default -> sides.stream().filter(fits).findFirst().orElse(sides.getFirst());
        };
    return binding.declarations.declare(
        Casts.implicit(merged, type),
        new Declared(declared.type(), binding.declared(merged).collation()));
  }

  private static List<String> sharedNames(Source left, Source right, JoinContext node) {
    if (node.NATURAL() != null) {
      return Named.names(left.columns()).stream()
          .filter(Named.names(right.columns())::contains)
          .toList();
    }
    List<String> names = new ArrayList<>();
    for (IdentifierContext identifier : node.names().identifier()) {
      String name = Names.of(identifier);
      if (names.contains(name)) {
        throw Errors.at(
            identifier,
            SqlState.DUPLICATE_COLUMN,
            "column name " + Errors.quote(name) + " appears more than once in USING clause");
      }
      names.add(name);
      Limits.checkColumns(names.size(), "USING");
    }
    return names;
  }

  private static Expr only(Source source, String name, String side, JoinContext node) {
    List<Expr> found = Scope.matching(source.columns(), name);
    String column = Errors.quote(name);
    if (found.isEmpty()) {
      throw Errors.at(
          node,
          SqlState.UNDEFINED_COLUMN,
          "column " + column + " specified in USING clause does not exist in " + side + " table");
    }
    if (found.size() > 1) {
      throw Errors.at(
          node,
          Errors.AMBIGUOUS_COLUMN,
          "common column name " + column + " appears more than once in " + side + " table");
    }
    return new Named(name, found.getFirst()).used();
  }

  private List<Range> ranges(Source left, Source right, ParserRuleContext node) {
    Limits.checkDepth(++joinCount, Limits.PLAN_DEPTH_MAX, "the query's plan");
    return beside(left.ranges(), right.ranges(), node);
  }

  private static List<Range> beside(List<Range> left, List<Range> right, ParserRuleContext node) {
    for (Range range : right) {
      if (!range.alias().isEmpty() && left.stream().anyMatch(range::clashesWith)) {
        throw Errors.at(
            node,
            Errors.DUPLICATE_ALIAS,
            "table name " + Errors.quote(range.alias()) + " specified more than once");
      }
    }
    return concat(left, right);
  }
}
