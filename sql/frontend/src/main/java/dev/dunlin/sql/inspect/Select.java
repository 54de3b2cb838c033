package dev.dunlin.sql.inspect;

import dev.dunlin.core.SqlState;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.GroupingContext;
import dev.dunlin.sql.grammar.SqlParser.ItemContext;
import dev.dunlin.sql.grammar.SqlParser.NumberContext;
import dev.dunlin.sql.grammar.SqlParser.OrderByContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.inspect.SystemCatalog.Column;
import dev.dunlin.sql.inspect.SystemCatalog.Table;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Outputs;
import dev.dunlin.sql.query.Sorting;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** One SELECT of a catalog query. */
final class Select {
  private final Frame frame;
  private final Expressions values;
  private final Joins joins;
  private final List<Column> columns = new ArrayList<>();
  private final List<Value> outputs = new ArrayList<>();
  private final List<Value> groupKeys = new ArrayList<>();
  private final Value having;
  private final Order order;
  private final List<Value> distinctOn;

  Select(SelectContext node, @Nullable OrderByContext orderBy, Frame frame) {
    Errors.refuse(node.INTO(), "SELECT INTO");
    this.frame = frame;
    values = new Expressions(frame);
    joins = new Joins(frame);
    if (node.from() != null) {
      node.from().table().forEach(joins::add);
    }
    if (node.where() != null) {
      joins.filter(node.where());
    }
    if (!frame.rowSets.isEmpty()) {
      throw Errors.at(
          node,
          Errors.GROUPING_ERROR,
          "aggregate, window and set functions are not allowed in FROM or WHERE");
    }
    if (node.items() != null) {
      node.items().item().forEach(this::addOutputs);
    }
    for (GroupingContext grouping : node.grouping()) {
      if (grouping.expression() == null) {
        throw Errors.unsupported(grouping, "GROUPING SETS");
      }
      boolean isInput = !frame.holders(List.of(grouping.getText())).isEmpty();
      groupKeys.add(isInput ? values.bind(grouping.expression()) : key(grouping.expression()));
    }
    having =
        node.expression() == null
            ? Value.constant(Sort.BOOLEAN, true)
            : values.bind(node.expression());
    order = Order.of(orderBy, this::key);
    if (node.row() != null) {
      distinctOn = node.row().expression().stream().map(this::key).toList();
    } else {
      boolean distinct =
          node.getChild(1) instanceof TerminalNode word
              && word.getSymbol().getType() == SqlLexer.DISTINCT;
      distinctOn = distinct ? outputs : List.of();
    }
  }

  Table table() {
    return new Table(columns, this::rows);
  }

  /** The place of the output that an expression means, if it is an output's number or name. */
  static Optional<Integer> output(ExpressionContext node, List<Column> columns) {
    if (ExpressionBinder.bare(node) instanceof NumberContext number && number.INTEGER() != null) {
      long ordinal = Literals.count(number.INTEGER());
      if (ordinal < 1 || ordinal > columns.size()) {
        throw Errors.at(
            node,
            Errors.INVALID_COLUMN_REFERENCE,
            "position " + ordinal + " is not in select list");
      }
      return Optional.of((int) ordinal - 1);
    }
    return Sorting.bareName(node)
        .map(columns.stream().map(Column::name).toList()::indexOf)
        .filter(place -> place >= 0);
  }

  static List<List<@Nullable Object>> project(
      List<Runnable> rows, List<Value> outputs, Frame frame) {
    List<List<@Nullable Object>> result = new ArrayList<>();
    for (Runnable row : rows) {
      row.run();
      result.add(frame.inspection.keep(Value.getAll(outputs)));
    }
    return result;
  }

  private List<List<@Nullable Object>> rows() {
    List<Runnable> joined = new ArrayList<>();
    joins.forEach(() -> joined.add(frame.inspection.keep(Cursor.bookmark(frame.cursors))));
    RowSets sets = frame.rowSets;
    List<Runnable> rows =
        order.sort(sets.expand(sets.number(those(sets.group(joined, groupKeys), having::holds))));
    Set<List<@Nullable Object>> seen = new HashSet<>();
    return project(
        distinctOn.isEmpty() ? rows : those(rows, () -> seen.add(Value.getAll(distinctOn))),
        outputs,
        frame);
  }

  private static List<Runnable> those(List<Runnable> rows, BooleanSupplier wanted) {
    List<Runnable> kept = new ArrayList<>();
    for (Runnable row : rows) {
      row.run();
      if (wanted.getAsBoolean()) {
        kept.add(row);
      }
    }
    return kept;
  }

  private Value key(ExpressionContext node) {
    return output(node, columns).map(outputs::get).orElseGet(() -> values.bind(node));
  }

  private void addOutputs(ItemContext item) {
    if (item.expression() != null) {
      addOutput(Outputs.label(item), values.bind(item.expression()));
      return;
    }
    List<Cursor> cursors =
        frame.cursors.stream()
            .filter(cursor ->
                item.name() == null || cursor.alias().equals(Names.of(item.name().getStop())))
            .toList();
    if (cursors.isEmpty()) {
      throw Errors.at(
          item, SqlState.UNDEFINED_TABLE, "missing FROM-clause entry for " + item.getText());
    }
    for (Cursor cursor : cursors) {
      for (int place = 0; place < cursor.columns().size(); place++) {
        String name = cursor.columns().get(place).name();
        if (!Cursor.isHidden(cursor.columns().get(place))
            && (item.name() != null || !cursor.isMerged(name))) {
          addOutput(name, cursor.value(place));
        }
      }
    }
  }

  private void addOutput(String name, Value value) {
    columns.add(new Column(name, value.sort()));
    outputs.add(value);
    Limits.checkColumns(outputs.size(), "a select list");
  }
}
