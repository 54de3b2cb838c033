package dev.dunlin.sql.inspect;

import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.AliasContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.ComparisonContext;
import dev.dunlin.sql.grammar.SqlParser.DerivedTableContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.JoinKindContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.NestedTableContext;
import dev.dunlin.sql.grammar.SqlParser.TableContext;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.TableLeafContext;
import dev.dunlin.sql.grammar.SqlParser.WhereContext;
import dev.dunlin.sql.inspect.SystemCatalog.Column;
import dev.dunlin.sql.inspect.SystemCatalog.Table;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * A FROM clause with its WHERE, as nested loops in the order written. Each condition is tested as
 * soon as it can be, and an equality looks its rows up by hash.
 */
final class Joins {
  private final Frame frame;
  private final Inspection inspection;
  private final List<Loop> loops = new ArrayList<>();
  private final List<Value> constantConditions = new ArrayList<>();

  /** {@code on} decides which rows match, and {@code where} tests them after any padding. */
  private static final class Loop {
    final List<Cursor> cursors;
    final boolean outer;
    final List<Value> on = new ArrayList<>();
    final List<Value> where = new ArrayList<>();
    Consumer<Runnable> scan;

    /** The rows, while they never change and no look-up has been chosen. */
    @Nullable Table fixed;

    Loop(List<Cursor> cursors, boolean outer, Consumer<Runnable> scan) {
      this.cursors = cursors;
      this.outer = outer;
      this.scan = scan;
    }
  }

  Joins(Frame frame) {
    this.frame = frame;
    inspection = frame.inspection;
  }

  /** The function's name, if the node is a function in FROM. */
  static Optional<NameContext> functionName(ParserRuleContext node) {
    return node instanceof TableFunctionContext function
        ? Optional.of(function.name())
        : Optional.empty();
  }

  void add(TableContext table) {
    add(table.tableLeaf(), false);
    for (JoinContext join : table.join()) {
      JoinKindContext kind = join.joinKind();
      if (join.NATURAL() != null
          || !join.join().isEmpty()
          || join.AS() != null
          || (kind != null && kind.INNER() == null && kind.LEFT() == null)) {
        throw Errors.unsupported(join, "this kind of join in a catalog query");
      }
      Loop loop = add(join.tableLeaf(), kind != null && kind.LEFT() != null);
      if (join.names() != null) {
        join.names().identifier().forEach(name -> using(loop, name));
      } else if (join.expression() != null) {
        for (ExpressionContext term : Conditions.terms(join.expression(), SqlLexer.AND)) {
          loop.on.add(new Expressions(frame).bind(term));
          index(loop, term);
        }
      }
    }
  }

  void filter(WhereContext where) {
    for (ExpressionContext term : Conditions.terms(where.expression(), SqlLexer.AND)) {
      Set<Cursor> read = new HashSet<>();
      Value condition = inspection.noting(read, () -> new Expressions(frame).bind(term));
      Optional<Loop> last =
          loops.reversed().stream()
              .filter(loop -> loop.cursors.stream().anyMatch(read::contains))
              .findFirst();
      last.map(loop -> loop.where).orElse(constantConditions).add(condition);
      last.filter(loop -> !loop.outer).ifPresent(loop -> index(loop, term));
    }
  }

  void forEach(Runnable action) {
    if (constantConditions.stream().allMatch(Value::holds)) {
      run(0, action);
    }
  }

  private void run(int depth, Runnable action) {
    if (depth == loops.size()) {
      action.run();
      return;
    }
    Loop loop = loops.get(depth);
    Runnable inside =
        () -> {
          if (loop.where.stream().allMatch(Value::holds)) {
            run(depth + 1, action);
          }
        };
    boolean[] matched = {false};
    loop.scan.accept(() -> {
      inspection.spend(1);
      if (loop.on.stream().allMatch(Value::holds)) {
        matched[0] = true;
        inside.run();
      }
    });
    if (loop.outer && !matched[0]) {
      loop.cursors.forEach(cursor -> cursor.moveTo(null));
      inside.run();
    }
  }

  private Loop add(TableLeafContext node, boolean outer) {
    Limits.checkDepth(frame.cursors.size(), Limits.PLAN_DEPTH_MAX, "the query's plan");
    if (node instanceof NestedTableContext nested && nested.alias() == null) {
      int first = frame.cursors.size();
      Joins inner = new Joins(frame);
      inner.add(nested.table());
      loops.add(
          new Loop(
              List.copyOf(frame.cursors.subList(first, frame.cursors.size())),
              outer,
              inner::forEach));
      return loops.getLast();
    }
    Set<Cursor> read = new HashSet<>();
    Table made = inspection.noting(read, () -> table(node));
    boolean varies = frame.sees(read);
    Table table = varies ? made : new Table(made.columns(), once(made.rows()));
    Cursor cursor = cursor(node, table);
    frame.cursors.add(cursor);
    loops.add(new Loop(List.of(cursor), outer, scan(cursor, table.rows())));
    loops.getLast().fixed = varies ? null : table;
    return loops.getLast();
  }

  private Table table(TableLeafContext node) {
    return switch (node) {
      case NamedTableContext table when table.TABLESAMPLE() == null -> named(table.name());
      case DerivedTableContext table -> Selects.bind(table.query(), frame);
      case TableFunctionContext function ->
          Inspection.find(function.name(), inspection.catalog).orElseGet(() -> function(function));
      default -> throw Errors.unsupported(node, "this FROM item in a catalog query");
    };
  }

  private Table named(NameContext name) {
    return frame
        .commonTable(Names.dotted(name))
        .or(() -> Inspection.find(name, inspection.catalog))
        .orElseThrow(() ->
            inspection.context.catalog().find(Names.relation(name).getLast()).isPresent()
                ? Errors.unsupported(
                    name, "reading a table or view in a query of PostgreSQL's catalog")
                : Binding.undefined(name));
  }

  private Table function(TableFunctionContext node) {
    String name = Names.of(node.name().getStop());
    List<Value> arguments = new Expressions(frame).bindAll(node.expression());
    if (name.equals("pg_options_to_table")) {
      // It is asked only about the options of foreign data, of which there is none.
      return new Table(
          List.of(new Column("option_name", Sort.TEXT), new Column("option_value", Sort.TEXT)),
          List::of);
    }
    Optional<Value> set = ArrayRoutines.set(name, arguments);
    Value values = set.orElseGet(() -> new Routines(frame).call(node, name, arguments));
    String label = node.alias() == null ? name : Names.of(node.alias().identifier());
    List<Column> columns =
        new ArrayList<>(
            List.of(new Column(label, set.isPresent() ? values.sort().element() : values.sort())));
    if (node.WITH() != null) {
      columns.add(new Column("ordinality", Sort.BIGINT));
    }
    return new Table(
        columns,
        () -> {
          List<List<@Nullable Object>> rows = new ArrayList<>();
          for (Object cell :
              set.isPresent() ? CatalogCells.list(values.get()) : Value.getAll(List.of(values))) {
            rows.add(inspection.keep(Arrays.<@Nullable Object>asList(cell, rows.size() + 1L)));
          }
          return rows;
        });
  }

  private static Cursor cursor(TableLeafContext node, Table table) {
    AliasContext alias = node.getRuleContext(AliasContext.class, 0);
    if (alias != null) {
      return new Cursor(
          Names.of(alias.identifier()), Selects.renamed(table, alias.names()).columns());
    }
    NameContext name = node.getRuleContext(NameContext.class, 0);
    return new Cursor(name == null ? "" : Names.of(name.getStop()), table.columns());
  }

  private void using(Loop loop, IdentifierContext node) {
    String name = Names.of(node);
    Cursor right = loop.cursors.getFirst();
    if (right.place(name) < 0) {
      throw Errors.at(
          node, SqlState.UNDEFINED_COLUMN, "column " + Errors.quote(name) + " does not exist");
    }
    right.merge(name);
    loop.on.add(
        Conditions.compare(
            Ops.EQUAL, frame.column(List.of(name), node), right.value(right.place(name))));
  }

  /**
   * Has the loop visit only the rows that may pass this condition, if it is a suitable equality.
   */
  private void index(Loop loop, ExpressionContext term) {
    Cursor cursor = loop.cursors.getFirst();
    for (int side = 0; side < 2; side++) {
      Table table = loop.fixed;
      if (table != null
          && term instanceof ComparisonContext test
          && test.comparator().getText().equals(Ops.EQUAL)
          && ExpressionBinder.bare(test.expression(side)) instanceof ColumnContext column
          && ExpressionBinder.bare(test.expression(1 - side)) instanceof ColumnContext other
          && frame.holders(Names.parts(column.name())).equals(loop.cursors)
          && !frame.holders(Names.parts(other.name())).contains(cursor)) {
        int place = cursor.place(Names.of(column.getStop()));
        Value wanted = new Expressions(frame).bind(other);
        if (isNumber(cursor.columns().get(place).sort()) && isNumber(wanted.sort())) {
          Supplier<Map<@Nullable Object, List<List<@Nullable Object>>>> byKey =
              once(() -> byColumn(table, place));
          loop.scan = scan(cursor, () -> byKey.get().getOrDefault(wanted.get(), List.of()));
          loop.fixed = null;
        }
      }
    }
  }

  private static boolean isNumber(Sort sort) {
    return Integers.isInteger(sort.outside());
  }

  private static Map<@Nullable Object, List<List<@Nullable Object>>> byColumn(
      Table table, int place) {
    Map<@Nullable Object, List<List<@Nullable Object>>> byKey = new HashMap<>();
    table
        .rows()
        .get()
        .forEach(row -> byKey.computeIfAbsent(row.get(place), _ -> new ArrayList<>()).add(row));
    return byKey;
  }

  private static Consumer<Runnable> scan(
      Cursor cursor, Supplier<List<List<@Nullable Object>>> rows) {
    return action -> {
      for (List<@Nullable Object> row : rows.get()) {
        cursor.moveTo(row);
        action.run();
      }
    };
  }

  private static <T> Supplier<T> once(Supplier<T> make) {
    List<T> made = new ArrayList<>(1);
    return () -> {
      if (made.isEmpty()) {
        made.add(make.get());
      }
      return made.getFirst();
    };
  }
}
