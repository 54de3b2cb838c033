package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.sql.grammar.SqlParser.CheckContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnConstraintContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnDefinitionContext;
import dev.dunlin.sql.grammar.SqlParser.CreateTableContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.TableConstraintContext;
import dev.dunlin.sql.grammar.SqlParser.TableElementContext;
import dev.dunlin.sql.grammar.SqlParser.UnsupportedTableOptionContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Block;
import dev.dunlin.sql.query.Declared;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.Outputs;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Range;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.query.SequenceNames;
import dev.dunlin.sql.relational.FailingConstants;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds one CREATE TABLE. */
final class TableBinder {
  private final CreateTableContext node;
  private final Binding binding;
  private final String name;
  private final String bareName;
  private final Set<String> names = new HashSet<>();
  private final List<Field> fields = new ArrayList<>();
  private final List<Expr> defaults = new ArrayList<>();
  private final Map<CheckContext, Optional<IdentifierContext>> checks = new LinkedHashMap<>();
  private List<IdentifierContext> keyNames = List.of();
  private ParserRuleContext keyClause;

  TableBinder(CreateTableContext node, Binding binding) {
    this.node = node;
    this.keyClause = node;
    this.binding = binding;
    this.name = binding.searchPath().ofNew(node.name());
    bareName = Names.of(node.name().getStop());
  }

  Relation.Table bind() {
    UnsupportedTableOptionContext option = node.unsupportedTableOption();
    if (option != null) {
      throw Errors.unsupported(option, "CREATE TABLE ... " + Names.keyword(option.getStart()));
    }
    for (TableElementContext element : node.tableElement()) {
      if (element instanceof ColumnDefinitionContext column) {
        addColumn(column);
      } else if (element instanceof TableConstraintContext constraint) {
        ColumnBinder.refuse(constraint.unsupportedConstraint());
        if (constraint.check() != null) {
          checks.put(constraint.check(), Optional.ofNullable(constraint.identifier()));
        } else {
          setKey(constraint.names().identifier(), constraint);
        }
      }
    }
    if (fields.isEmpty()) {
      throw Errors.unsupported(node.name(), "a table with no columns");
    }
    List<Integer> key = PrimaryKeys.placesOf(keyNames, fields, keyClause);
    Relation.Table table =
        withChecks(
            new Relation.Table(
                Relation.UNASSIGNED,
                name,
                PrimaryKeys.notNull(key, fields),
                key,
                List.copyOf(defaults)));
    return node.tableOptions() == null
        ? table
        : TableSettings.of(node.tableOptions()).applyTo(table);
  }

  /** CREATE TABLE AS, which makes a table with no key. */
  Statement bindAs() {
    binding.beginTable();
    Block block = QueryBinder.bind(node.query(), Scope.EMPTY, binding);
    List<Expr> values = Outputs.typed(block.outputs(), binding);
    List<Type> types = values.stream().map(this::typeOfColumnFrom).toList();
    Query rows =
        block
            .giving(
                IntStream.range(0, values.size())
                    .mapToObj(place -> Casts.assign(values.get(place), types.get(place)))
                    .toList())
            .query(binding);
    List<String> columns = Definitions.columnNames(block, node.name(), node.names());
    for (int place = 0; place < columns.size(); place++) {
      Type type = types.get(place);
      fields.add(new Field(columns.get(place), type, true));
      defaults.add(new Expr.Literal(type, null));
    }
    Relation.Table table =
        new Relation.Table(
            Relation.UNASSIGNED, name, List.copyOf(fields), List.of(), List.copyOf(defaults));
    Definition.Create create = new Definition.Create(table, node.ifNotExists() != null);
    new SequenceNames(binding.catalog()).check(create);
    return node.NO() != null
        ? new Statement.Define(create)
        : new Statement.CreateAs(create, rows, false);
  }

  /** An inferred precision would round or refuse later rows, so only a declared one is kept. */
  private Type typeOfColumnFrom(Expr value) {
    Declared declared = binding.declared(value);
    if (declared.isInC()) {
      throw Errors.unsupported(node.query(), "a table's column with a collation")
          .withDetail("Write COLLATE \"default\" after its value.");
    }
    return declared.type().orElse(value.type().unconstrained());
  }

  private void addColumn(ColumnDefinitionContext column) {
    Definitions.claimColumnName(Names.of(column.identifier()), names, column);
    Limits.checkColumns(names.size(), "a table");
    ColumnBinder bound = ColumnBinder.bind(column, name, binding);
    fields.add(bound.field());
    defaults.add(bound.initial());
    for (ColumnConstraintContext constraint : column.columnConstraint()) {
      if (constraint.PRIMARY() != null) {
        setKey(List.of(column.identifier()), constraint);
      } else if (constraint.check() != null) {
        checks.put(constraint.check(), Optional.ofNullable(constraint.identifier()));
      }
    }
  }

  private Relation.Table withChecks(Relation.Table table) {
    binding.storeIn("a check constraint");
    Symbols symbols = binding.symbols();
    Range row = Range.of(table, bareName, Ops.TRUE, symbols).withoutHidden();
    Flow flow = Flow.of(symbols, table.scan(), Named.values(row.columns()));
    ExpressionBinder binder =
        new ExpressionBinder(binding, Scope.EMPTY.with(List.of(row)), "check constraints");
    Map<String, TableOptions.Check> byName = new TreeMap<>();
    checks.forEach((check, given) -> {
      Expr written = binder.condition(check.expression(), "CHECK");
      if (symbols.hasSubquery(written)) {
        throw Errors.unsupported(check, "a subquery in a check constraint");
      }
      Expr condition = flow.lower(written);
      FailingConstants.refuseIn(condition);
      BitSet read = condition.inputs();
      String stem =
          given
              .map(Names::of)
              .orElse(
                  bareName
                      + (read.cardinality() == 1 ? "_" + fields.get(read.length() - 1).name() : "")
                      + "_check");
      String free = stem;
      for (int number = 1; byName.containsKey(free); number++) {
        free = stem + number;
      }
      byName.put(free, new TableOptions.Check(free, TextGrowth.limit(condition)));
    });
    return table.with(
        new TableOptions(
            OptionalInt.empty(), Optional.empty(), List.of(), List.copyOf(byName.values())));
  }

  private void setKey(List<IdentifierContext> columns, ParserRuleContext constraint) {
    if (!keyNames.isEmpty()) {
      throw PrimaryKeys.second(constraint, name);
    }
    keyNames = columns;
    keyClause = constraint;
  }
}
