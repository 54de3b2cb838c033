package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.grammar.SqlParser.BodyContext;
import dev.dunlin.sql.grammar.SqlParser.CommonTableContext;
import dev.dunlin.sql.grammar.SqlParser.LimitContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NestedQueryContext;
import dev.dunlin.sql.grammar.SqlParser.OffsetContext;
import dev.dunlin.sql.grammar.SqlParser.OrderedContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.RowContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.grammar.SqlParser.SetOperationContext;
import dev.dunlin.sql.grammar.SqlParser.SubqueryContext;
import dev.dunlin.sql.grammar.SqlParser.UnsupportedWriteContext;
import dev.dunlin.sql.grammar.SqlParser.ValuesContext;
import dev.dunlin.sql.grammar.SqlParser.WholeTableContext;
import dev.dunlin.sql.grammar.SqlParser.WithContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds a query: its WITH, its body, and its ORDER BY, OFFSET and LIMIT. */
public final class QueryBinder {
  private QueryBinder() {}

  public static Block bind(QueryContext query, Scope outer, Binding binding) {
    refuseWrite(query.unsupportedWrite());
    OrderedContext node = query.ordered();
    Errors.refuse(node.unsupportedLocking(), "locking rows with FOR");
    Scope scope = query.with() == null ? outer : with(query.with(), outer, binding);
    Block block;
    if (node.body() instanceof SelectContext select) {
      block = new SelectBinder(select, scope, binding).bind(node.orderBy());
    } else {
      block = body(node.body(), scope, binding);
      if (node.orderBy() != null) {
        boolean isSorted = hasInside(node, inner -> inner.orderBy() != null);
        block = sorted(isSorted ? block.settled(binding) : block, node, scope, binding);
      }
    }
    if (node.limit() == null
        && node.offset() != null
        && !hasInside(node, inner -> inner.offset() != null)) {
      return block.sliced(offset(node.offset(), binding), block.limit());
    }
    return node.limit() == null && node.offset() == null
        ? block
        : block
            .settled(binding)
            .sliced(offset(node.offset(), binding), limit(node.limit(), binding));
  }

  /**
   * Whether a query is one in parentheses that has some clause. If not, that clause after the
   * parentheses counts as if it were inside them, as in PostgreSQL.
   */
  private static boolean hasInside(OrderedContext node, Predicate<OrderedContext> clause) {
    if (!(node.body() instanceof NestedQueryContext nested)) {
      return false;
    }
    OrderedContext inner = inside(nested.subquery()).ordered();
    return clause.test(inner) || hasInside(inner, clause);
  }

  /** The query inside any number of parentheses. */
  public static QueryContext inside(SubqueryContext node) {
    return node.query() != null ? node.query() : inside(node.subquery());
  }

  /** All columns of a table or view, or those that are named. */
  public static Block wholeTable(NameContext name, Scope scope, Binding binding) {
    FromBinder.Source table = new FromBinder(scope, binding).named(name, null);
    table.columns().forEach(Named::used);
    return Block.of(table.tree().plan(binding.symbols(), new ArrayList<>()), table.columns())
        .sorted(table.order());
  }

  static Block body(BodyContext node, Scope scope, Binding binding) {
    return binding.nested(() ->
        switch (node) {
          case SelectContext select -> new SelectBinder(select, scope, binding).bind(null);
          case SetOperationContext operation -> SetOperations.bind(operation, scope, binding);
          case ValuesContext values -> values(values, scope, binding);
          case WholeTableContext table -> wholeTable(table.name(), scope, binding);
          case NestedQueryContext nested -> bind(inside(nested.subquery()), scope, binding);
          default -> throw Errors.unexpected(node.getStart());
        });
  }

  private static Scope with(WithContext node, Scope outer, Binding binding) {
    if (node.RECURSIVE() != null) {
      throw SqlException.notSupported("WITH RECURSIVE")
          .at(Errors.position(node.RECURSIVE().getSymbol()))
          .withDetail("For a fixed number of steps, write a join or a view for each.");
    }
    Map<String, Scope.CommonTable> tables = new HashMap<>();
    // Each query sees just those before it, since it is bound before it is added.
    Scope scope = outer.with(tables);
    for (CommonTableContext table : node.commonTable()) {
      refuseWrite(table.unsupportedWrite());
      String name = Names.of(table.identifier());
      String shown = Errors.quote(name);
      if (tables.containsKey(name)) {
        throw Errors.at(
            table,
            Errors.DUPLICATE_ALIAS,
            "WITH query name " + shown + " specified more than once");
      }
      Block block = bind(inside(table.subquery()), scope, binding);
      List<String> names =
          Range.renamed(Named.names(block.outputs()), table.names(), "WITH query " + shown);
      tables.put(name, new Scope.CommonTable(block.table(binding), names));
    }
    return scope;
  }

  private static void refuseWrite(@Nullable UnsupportedWriteContext write) {
    if (write != null) {
      throw Errors.unsupported(write, Names.keyword(write.getStart()) + " together with WITH");
    }
  }

  private static Block values(ValuesContext node, Scope scope, Binding binding) {
    ExpressionBinder binder = new ExpressionBinder(binding, scope, "VALUES");
    List<List<Expr>> rows = new ArrayList<>();
    for (RowContext row : node.row()) {
      rows.add(new ArrayList<>(row.expression().stream().map(binder::bind).toList()));
      requireSameLength(row, rows.getLast().size(), rows.getFirst().size());
    }
    Limits.checkColumns(rows.getFirst().size(), "VALUES");
    List<Type> types = Errors.located(node, () -> SetOperations.unify(rows, binding));
    List<Expr> shown = SetOperations.columnsOf(rows, types, binding);
    List<Expr> place = binding.symbols().fresh(rows.size() > 1 ? List.of(Type.BIGINT) : List.of());
    if (!place.isEmpty()) {
      IntStream.range(0, rows.size()).forEach(at -> rows.get(at).add(Literals.bigint(at)));
    }
    List<Expr> held = Lists.concat(shown, place);
    Flow nothing = Flow.oneRow(binding.symbols());
    Rel values = new Rel.Values(Ops.types(held), rows.stream().map(nothing::lower).toList());
    List<String> names =
        IntStream.rangeClosed(1, shown.size()).mapToObj(number -> "column" + number).toList();
    return Block.of(Flow.of(binding.symbols(), values, held), Named.zip(names, shown))
        .sorted(SortOrder.ascending(place));
  }

  public static void requireSameLength(RowContext row, int length, int firstLength) {
    if (length != firstLength) {
      throw Errors.syntax(row.expression(0), "VALUES lists must all be the same length");
    }
  }

  private static Block sorted(Block block, OrderedContext node, Scope outer, Binding binding) {
    ExpressionBinder binder =
        new ExpressionBinder(binding, outer.with(List.of(), block.outputs()), "ORDER BY");
    List<SortKey> keys =
        Sorting.keys(
            node.orderBy(),
            key ->
                Sorting.output(key, block.outputs(), "ORDER BY")
                    .orElseGet(() -> binder.value(key)));
    return block.sorted(SortOrder.written(keys).then(block.order()));
  }

  private static long limit(@Nullable LimitContext node, Binding binding) {
    if (node == null || node.ALL() != null) {
      return Long.MAX_VALUE;
    }
    Errors.refuse(node.TIES(), "FETCH WITH TIES");
    ExpressionBinder binder = new ExpressionBinder(binding, Scope.EMPTY, "LIMIT");
    if (node.expression() == null && node.operand() == null) {
      return 1;
    }
    Expr count =
        node.operand() != null ? binder.bind(node.operand()) : binder.bind(node.expression());
    return count(
            count,
            node.operand() != null ? node.operand() : node.expression(),
            "LIMIT",
            Errors.INVALID_ROW_COUNT,
            binding)
        .orElse(Long.MAX_VALUE);
  }

  private static long offset(@Nullable OffsetContext node, Binding binding) {
    if (node == null) {
      return 0;
    }
    Expr count = new ExpressionBinder(binding, Scope.EMPTY, "OFFSET").bind(node.expression());
    return count(count, node.expression(), "OFFSET", Errors.INVALID_OFFSET, binding).orElse(0L);
  }

  /** A constant BIGINT that is not negative. It is empty if it is NULL, or not known yet. */
  public static Optional<Long> count(
      Expr value, ParserRuleContext node, String clause, String stateIfNegative, Binding binding) {
    if (!Symbols.isConstant(value)) {
      throw Errors.unsupported(node, "a subquery in " + clause);
    }
    Expr whole = binding.made(node, () -> Casts.assign(value, Type.BIGINT));
    Optional<Long> count =
        binding.evaluate(whole).flatMap(literal -> Optional.ofNullable((Long) literal.cell()));
    if (count.orElse(0L) < 0) {
      throw Errors.at(node, stateIfNegative, clause + " must not be negative");
    }
    return count;
  }
}
