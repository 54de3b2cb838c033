package dev.dunlin.sql;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SortKey;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.ItemContext;
import dev.dunlin.sql.grammar.SqlParser.ItemsContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.RowContext;
import dev.dunlin.sql.grammar.SqlParser.ValuesContext;
import dev.dunlin.sql.grammar.SqlParser.WriteContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Block;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Outputs;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.relational.UniqueKeys;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Trees;

/** The rows of a write: those that are known, or else the query that finds them. */
record WrittenRows(Batch known, Optional<Query> query) {
  static WrittenRows of(Batch known) {
    return new WrittenRows(known, Optional.empty());
  }

  static WrittenRows of(Rel rows, Relation.Table table, Binding binding) {
    List<Field> fields = rows.types().stream().map(type -> new Field("", type, true)).toList();
    return of(
        new Query(rows, fields, List.of(), 0, Long.MAX_VALUE)
            .hidingRows(binding.plainViews().wereRead()),
        table);
  }

  private static WrittenRows of(Query rows, Relation.Table table) {
    return new WrittenRows(Batch.empty(table.types()), Optional.of(rows));
  }

  boolean areAtMostOne(Catalog catalog) {
    return query
        .map(rows -> UniqueKeys.of(rows.rows(), catalog).filter(List::isEmpty).isPresent())
        .orElse(known.size() <= 1);
  }

  /** The rows of an INSERT. */
  static WrittenRows inserted(WriteContext node, Relation.Table table, Binding binding) {
    List<Integer> places = TableColumns.places(table, node.names());
    var _ = IdentityBinder.overrides(node);
    QueryContext query = node.query();
    if (query == null) {
      requireCount(0, places, node);
      return listed(List.of(table.defaults()), table, binding);
    }
    Optional<ValuesContext> values = listOf(node);
    if (values.isPresent()) {
      return listed(values(values.get(), places, node, table, binding), table, binding);
    }
    Block block = QueryBinder.bind(query, Scope.EMPTY, binding);
    requireCount(block.outputs().size(), places, node);
    List<Expr> row = new ArrayList<>(table.defaults());
    for (int given = 0; given < block.outputs().size(); given++) {
      int place = places.get(given);
      IdentityBinder.checkMayGive(table, place, node, binding);
      Expr value = block.outputs().get(given).value();
      ParserRuleContext written = Outputs.written(query.ordered().body(), given);
      row.set(
          place,
          value instanceof Expr.Literal
                  && LocalEventTime.of(table, place).isPresent()
                  && written instanceof ItemContext item
                  && isTimeOfSession(item)
              ? TableColumns.value(
                  item.expression(),
                  table,
                  place,
                  new ExpressionBinder(binding, Scope.EMPTY, "SELECT"),
                  binding)
              : TableColumns.assign(value, table, place, written, binding));
    }
    if (node.onConflict() != null
        && node.onConflict().NOTHING() != null
        && !block.order().isEmpty()) {
      // The first row of a key is the one that is saved, however many rows there are.
      return of(block.giving(row).sortedQuery(binding), table);
    }
    boolean isNumbered = row.stream().anyMatch(value -> Defaults.isNewIdentity(value, binding));
    return (isNumbered || dependsOnOrder(node, table)) && !block.order().isEmpty()
        ? of(block.giving(row).query(binding), table)
        : of(block.rows(row, binding), table, binding);
  }

  /** Whether an item such as {@code localtimestamp} reads nothing of its query. */
  private static boolean isTimeOfSession(ItemContext item) {
    return item.expression() != null
        && item.getParent() instanceof ItemsContext items
        && items.item().stream().allMatch(other -> other.expression() != null)
        && Trees.getDescendants(item).stream().noneMatch(ColumnContext.class::isInstance);
  }

  /** Whether its rows are returned, or one of several of a key is chosen by its place. */
  private static boolean dependsOnOrder(WriteContext node, Relation.Table table) {
    return node.RETURNING() != null
        || (table.key().isPresent()
            && (node.onConflict() != null || table.options().revision().isPresent()));
  }

  /** An INSERT's VALUES, if it has nothing around them. */
  static Optional<ValuesContext> listOf(WriteContext node) {
    QueryContext query = node.query();
    return query != null
            && query.with() == null
            && query.ordered().getChildCount() == 1
            && query.ordered().body() instanceof ValuesContext values
        ? Optional.of(values)
        : Optional.empty();
  }

  /** Unlike in a query, each value takes its column's type, and not one that its rows share. */
  private static List<List<Expr>> values(
      ValuesContext values,
      List<Integer> places,
      WriteContext node,
      Relation.Table table,
      Binding binding) {
    ExpressionBinder binder = new ExpressionBinder(binding, Scope.EMPTY, "VALUES");
    int length = values.row(0).expression().size();
    requireCount(length, places, node);
    List<List<Expr>> rows = new ArrayList<>();
    for (RowContext written : values.row()) {
      List<ExpressionContext> cells = written.expression();
      QueryBinder.requireSameLength(written, cells.size(), length);
      List<Expr> row = new ArrayList<>(table.defaults());
      for (int given = 0; given < length; given++) {
        int place = places.get(given);
        row.set(place, TableColumns.value(cells.get(given), table, place, binder, binding));
        if (Defaults.isNewIdentity(table.defaults().get(place), binding)
            && !Defaults.isNewIdentity(row.get(place), binding)) {
          IdentityBinder.checkMayGive(table, place, node, binding);
        }
      }
      rows.add(row);
      Limits.checkSize((long) rows.size() * row.size(), Limits.PLAN_SIZE_MAX, "INSERT", "values");
    }
    return rows;
  }

  private static WrittenRows listed(List<List<Expr>> rows, Relation.Table table, Binding binding) {
    Symbols symbols = binding.symbols();
    if (rows.stream()
        .flatMap(List::stream)
        .anyMatch(cell -> !(cell instanceof Expr.Literal) && symbols.hasSubquery(cell))) {
      Flow nothing = Flow.oneRow(symbols);
      Rel all =
          new Rel.Union(
              IntStream.range(0, rows.size())
                  .mapToObj(at ->
                      nothing.project(Lists.concat(rows.get(at), List.of(Literals.bigint(at)))))
                  .toList());
      // The last column keeps the rows in the order of the list.
      SortKey place = new SortKey(new Expr.Input(table.fields().size(), Type.BIGINT), false, false);
      List<Field> fields = table.types().stream().map(type -> new Field("", type, true)).toList();
      return of(
          new Query(
              Flow.of(symbols, all, symbols.fresh(all.types())).rel(),
              fields,
              List.of(place),
              0,
              Long.MAX_VALUE),
          table);
    }
    BatchBuilder batch = new BatchBuilder(table.types(), rows.size());
    for (List<Expr> row : rows) {
      for (int place = 0; place < row.size(); place++) {
        batch
            .column(place)
            .add(binding.evaluate(row.get(place)).map(Expr.Literal::cell).orElse(null));
      }
      batch.endRow(1);
    }
    return of(batch.build());
  }

  private static void requireCount(int given, List<Integer> places, WriteContext node) {
    if (given > places.size()) {
      throw Errors.syntax(
          Outputs.written(node.query().ordered().body(), places.size()),
          "INSERT has more expressions than target columns");
    }
    if (given < places.size() && node.names() != null) {
      throw Errors.syntax(
          node.names().identifier(given), "INSERT has more target columns than expressions");
    }
  }
}
