package dev.dunlin.sql.inspect;

import dev.dunlin.core.SqlException;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.BodyContext;
import dev.dunlin.sql.grammar.SqlParser.CommonTableContext;
import dev.dunlin.sql.grammar.SqlParser.LimitContext;
import dev.dunlin.sql.grammar.SqlParser.NamesContext;
import dev.dunlin.sql.grammar.SqlParser.NestedQueryContext;
import dev.dunlin.sql.grammar.SqlParser.OrderByContext;
import dev.dunlin.sql.grammar.SqlParser.OrderedContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.RowContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.grammar.SqlParser.SetOperationContext;
import dev.dunlin.sql.grammar.SqlParser.ValuesContext;
import dev.dunlin.sql.inspect.SystemCatalog.Column;
import dev.dunlin.sql.inspect.SystemCatalog.Table;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Range;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds a catalog query, or a query inside one. */
final class Selects {
  private Selects() {}

  static Table bind(QueryContext query, Frame outer) {
    Errors.refuse(query.unsupportedWrite(), "a write in a catalog query");
    Frame frame = outer.inner();
    if (query.with() != null) {
      for (CommonTableContext table : query.with().commonTable()) {
        Errors.refuse(table.unsupportedWrite(), "a write in a catalog query");
        frame.commonTables.put(
            Names.of(table.identifier()),
            query.with().RECURSIVE() != null ? Recursion.bind(table, frame) : plain(table, frame));
      }
    }
    OrderedContext node = query.ordered();
    Errors.refuse(node.unsupportedLocking(), "locking rows with FOR");
    return sliced(body(node.body(), node.orderBy(), frame), node, frame);
  }

  /** It may read no outer row, so its rows can be kept wherever it is used. */
  private static Supplier<Table> plain(CommonTableContext node, Frame frame) {
    Table table =
        renamed(bind(QueryBinder.inside(node.subquery()), frame.withoutCursors()), node.names());
    return () -> table;
  }

  static Table renamed(Table table, @Nullable NamesContext given) {
    List<String> names =
        Range.renamed(table.columns().stream().map(Column::name).toList(), given, "the query");
    return new Table(
        IntStream.range(0, names.size())
            .mapToObj(c -> new Column(names.get(c), table.columns().get(c).sort()))
            .toList(),
        table.rows());
  }

  static Table body(BodyContext node, @Nullable OrderByContext order, Frame outer) {
    return outer.inspection.nested(() ->
        switch (node) {
          case SelectContext select -> new Select(select, order, outer.inner()).table();
          case NestedQueryContext nested ->
              sorted(bind(QueryBinder.inside(nested.subquery()), outer), order, outer);
          case SetOperationContext operation -> sorted(combine(operation, outer), order, outer);
          case ValuesContext values -> sorted(values(values, outer), order, outer);
          default -> throw Errors.unsupported(node, "TABLE in a catalog query");
        });
  }

  private static Table combine(SetOperationContext node, Frame outer) {
    int operator = node.operator.getType();
    if (operator != SqlLexer.UNION) {
      Errors.refuse(node.ALL(), "EXCEPT ALL or INTERSECT ALL in a catalog query");
    }
    List<Table> sides = List.of(body(node.body(0), null, outer), body(node.body(1), null, outer));
    List<Column> columns = common(sides, node);
    return new Table(
        columns,
        () -> {
          Collection<List<@Nullable Object>> rows =
              node.ALL() != null ? new ArrayList<>() : new LinkedHashSet<>();
          rows.addAll(converted(sides.getFirst(), columns, outer));
          List<List<@Nullable Object>> right = converted(sides.getLast(), columns, outer);
          switch (operator) {
            case SqlLexer.UNION -> rows.addAll(right);
            case SqlLexer.EXCEPT -> rows.removeAll(new HashSet<>(right));
            default -> rows.retainAll(new HashSet<>(right));
          }
          return new ArrayList<>(rows);
        });
  }

  private static Table values(ValuesContext node, Frame outer) {
    List<Table> rows = new ArrayList<>();
    for (RowContext row : node.row()) {
      List<Value> cells = new Expressions(outer.inner()).bindAll(row.expression());
      rows.add(
          new Table(
              IntStream.range(0, cells.size())
                  .mapToObj(c -> new Column("column" + (c + 1), cells.get(c).sort()))
                  .toList(),
              () -> List.of(Value.getAll(cells))));
    }
    List<Column> columns = common(rows, node);
    return new Table(
        columns,
        () -> rows.stream().flatMap(row -> converted(row, columns, outer).stream()).toList());
  }

  static List<Column> common(List<Table> parts, ParserRuleContext node) {
    List<Column> first = parts.getFirst().columns();
    if (parts.stream().anyMatch(part -> part.columns().size() != first.size())) {
      throw Errors.syntax(node, "each part must have the same number of columns");
    }
    return IntStream.range(0, first.size())
        .mapToObj(c ->
            new Column(
                first.get(c).name(),
                Sort.common(
                    parts.stream()
                        .map(part -> Value.constant(part.columns().get(c).sort(), null))
                        .toList())))
        .toList();
  }

  static List<List<@Nullable Object>> converted(Table table, List<Column> columns, Frame frame) {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    for (List<@Nullable Object> row : table.rows().get()) {
      List<@Nullable Object> cells = new ArrayList<>();
      columns.forEach(column -> cells.add(CatalogCells.as(column.sort(), row.get(cells.size()))));
      rows.add(frame.inspection.keep(cells));
    }
    return rows;
  }

  private static Table sorted(Table table, @Nullable OrderByContext clause, Frame outer) {
    Cursor cursor = new Cursor("", table.columns());
    Frame frame = outer.inner();
    frame.cursors.add(cursor);
    List<Value> outputs =
        IntStream.range(0, table.columns().size()).mapToObj(cursor::value).toList();
    Order order =
        Order.of(
            clause,
            key ->
                Select.output(key, table.columns())
                    .map(outputs::get)
                    .orElseGet(() -> new Expressions(frame).bind(key)));
    return new Table(
        table.columns(),
        () ->
            Select.project(
                order.sort(table.rows().get().stream().map(cursor::bookmarkOf).toList()),
                outputs,
                frame));
  }

  private static Table sliced(Table table, OrderedContext node, Frame frame) {
    Expressions values = new Expressions(frame.inner());
    LimitContext limit = node.limit();
    if (limit != null) {
      Errors.refuse(limit.FETCH(), "FETCH in a catalog query");
    }
    Value none = Value.constant(Sort.BIGINT, null);
    Value most = limit == null || limit.ALL() != null ? none : values.bind(limit.expression());
    Value skipped = node.offset() == null ? none : values.bind(node.offset().expression());
    return new Table(
        table.columns(),
        () ->
            table.rows().get().stream()
                .skip(count(skipped, 0))
                .limit(count(most, Long.MAX_VALUE))
                .toList());
  }

  private static long count(Value value, long ifNull) {
    Object cell = value.get();
    long count = cell == null ? ifNull : CatalogCells.number(cell);
    if (count < 0) {
      throw new SqlException(Errors.INVALID_ROW_COUNT, "LIMIT and OFFSET must not be negative");
    }
    return count;
  }
}
