package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.FailedRowPolicy;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TextGrowth;
import dev.dunlin.sql.grammar.SqlParser.AlterTableContext;
import dev.dunlin.sql.grammar.SqlParser.CreateFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.CreateIndexContext;
import dev.dunlin.sql.grammar.SqlParser.CreatePlainViewContext;
import dev.dunlin.sql.grammar.SqlParser.CreateTableContext;
import dev.dunlin.sql.grammar.SqlParser.CreateViewContext;
import dev.dunlin.sql.grammar.SqlParser.DefinitionContext;
import dev.dunlin.sql.grammar.SqlParser.DropContext;
import dev.dunlin.sql.grammar.SqlParser.DropFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamesContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Block;
import dev.dunlin.sql.query.DerivedTable;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.Outputs;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.QuotedBody;
import dev.dunlin.sql.query.Range;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.query.SequenceNames;
import dev.dunlin.sql.relational.CopyLimits;
import dev.dunlin.sql.relational.EarlyFilters;
import dev.dunlin.sql.relational.FailingConstants;
import dev.dunlin.sql.relational.IsolatedErrors;
import dev.dunlin.sql.relational.TimeTests;
import dev.dunlin.sql.relational.UniqueKeys;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.Tokens;
import java.time.ZoneId;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds CREATE, ALTER and DROP. */
final class Definitions {
  private Definitions() {}

  static Definition bind(DefinitionContext node, Binding binding) {
    binding.plainViews().keepInputs();
    Definition definition = bindAny(node, binding);
    new SequenceNames(binding.catalog()).check(definition);
    definition = QuotedBody.vetted(definition, binding.catalog());
    if ((node instanceof CreateTableContext || node instanceof AlterTableContext)
        && binding.plainViews().wereRead()) {
      throw Errors.unsupported(node, "a user's function in a CHECK or a DEFAULT")
          .withDetail("A table would not follow its changes. Write its body there.");
    }
    return definition;
  }

  private static Definition bindAny(DefinitionContext node, Binding binding) {
    return switch (node) {
      case CreateTableContext table ->
          new Definition.Create(
              new TableBinder(table, binding).bind(), table.ifNotExists() != null);
      case CreateViewContext view when view.REPLACE() != null -> {
        if (view.ifNotExists() != null) {
          throw Errors.syntax(view.ifNotExists(), "OR REPLACE cannot go with IF NOT EXISTS");
        }
        yield Replacement.of(view(view, binding), binding);
      }
      case CreateViewContext view ->
          new Definition.Create(view(view, binding), view.ifNotExists() != null);
      case CreatePlainViewContext view ->
          view.REPLACE() != null
              ? Replacement.of(plainView(view, binding), binding)
              : new Definition.Create(plainView(view, binding), false);
      case CreateIndexContext index -> IndexBinder.bind(index, binding);
      case CreateFunctionContext function -> FunctionBinder.create(function, binding);
      case DropFunctionContext drop -> FunctionBinder.drop(drop, binding);
      case AlterTableContext alter -> AlterBinder.bind(alter, binding);
      case DropContext drop ->
          new Definition.Drop(
              drop.name().stream().map(binding.searchPath()::ofExisting).distinct().toList(),
              kind(drop),
              drop.EXISTS() != null,
              drop.CASCADE() != null);
      default -> throw Errors.unexpected(node.getStart());
    };
  }

  static Relation.View view(CreateViewContext node, Binding binding) {
    return SessionZone.within(
        ViewZones.of(node.name(), node.REPLACE() != null, node.tableOptions(), binding)
            .orElse(SessionZone.current()),
        () -> viewInZone(node, binding));
  }

  private static Relation.View viewInZone(CreateViewContext node, Binding binding) {
    Errors.refuse(node.NO(), "WITH NO DATA");
    String name = binding.searchPath().ofNew(node.name());
    binding.storeIn("a materialized view");
    binding.beginStandingQuery();
    binding.plainViews().define(name);
    Block block = QueryBinder.bind(node.query(), Scope.EMPTY, binding);
    DerivedTable rows = block.table(binding);
    FailingConstants.refuseIn(rows.rows());
    List<String> names = columnNames(block, node.name(), node.names());
    String sql = Tokens.text(node.query().getStart(), node.query().getStop());
    return view(
        name,
        names,
        rows,
        new Relation.View.Text(
                sql,
                SessionZone.current(),
                binding.plainViews().inputs(),
                binding.plainViews().expanded())
            .with(ViewOptions.askedPolicy(node.tableOptions())),
        binding);
  }

  static Relation.View view(
      String name,
      List<String> columns,
      DerivedTable bound,
      Relation.View.Text text,
      Binding binding) {
    if (text.index().isPresent()) {
      return IndexBinder.view(
          name, bound.shown(), text.index().get().isOrdered(), text, binding.catalog().level());
    }
    DerivedTable table = bound.withWrittenOrder();
    Rel rows = table.shown();
    Rel limited =
        CopyLimits.apply(TextGrowth.limit(table.rows()), binding.catalog(), binding.symbols());
    Rel query =
        TimeTests.plan(
            new EarlyFilters(binding.catalog())
                .apply(limited, !text.plainViews().isEmpty(), binding.symbols()));
    if (text.failedRows() == FailedRowPolicy.ISOLATED) {
      query = IsolatedErrors.plan(query, binding.catalog());
    }

    Relation.View.Text planned = text.withZoneRulesOf(query).with(binding.plainViews().unmasked());
    return new Relation.View(
            Relation.UNASSIGNED,
            name,
            Outputs.fields(columns, rows, binding.catalog()),
            UniqueKeys.of(rows, binding.catalog()),
            planned.with(ViewOptions.policyOf(name, query, text.failedRows(), binding.catalog())),
            query)
        .withPlanVersion(binding.catalog().level().planVersion())
        .sortedBy(table.order().keys());
  }

  private static Relation.PlainView plainView(CreatePlainViewContext node, Binding binding) {
    Optional<ZoneId> kept =
        ViewZones.of(node.name(), node.REPLACE() != null, node.tableOptions(), binding);
    return SessionZone.within(
        kept.orElse(SessionZone.current()), () -> plainViewInZone(node, kept.isPresent(), binding));
  }

  private static Relation.PlainView plainViewInZone(
      CreatePlainViewContext node, boolean keepsZone, Binding binding) {
    Errors.refuse(node.CHECK(), "WITH CHECK OPTION");
    String name = binding.searchPath().ofNew(node.name());
    binding.refuseParameters("a view");
    Block block = QueryBinder.bind(node.query(), Scope.EMPTY, binding);
    DerivedTable rows = block.table(binding);
    if (!binding.hasReadSession()) {
      FailingConstants.refuseIn(rows.rows());
    }
    List<Type> types = rows.shown().types();
    List<String> names = columnNames(block, node.name(), node.names());
    return new Relation.PlainView(
        Relation.UNASSIGNED,
        name,
        IntStream.range(0, names.size())
            .mapToObj(c -> new Field(names.get(c), types.get(c), true))
            .toList(),
        Tokens.text(node.query().getStart(), node.query().getStop()),
        SessionZone.current(),
        keepsZone,
        binding.plainViews().inputs());
  }

  static List<String> columnNames(Block block, NameContext view, @Nullable NamesContext given) {
    if (given != null && given.identifier().size() > block.outputs().size()) {
      throw Errors.syntax(given, "too many column names were specified");
    }
    List<String> names = Range.renamed(Named.names(block.outputs()), given, Names.dotted(view));
    if (names.isEmpty()) {
      throw Errors.unsupported(view, "a view with no columns");
    }
    Set<String> taken = new HashSet<>();
    names.forEach(column -> claimColumnName(column, taken, view));
    return names;
  }

  private static Relation.Kind kind(DropContext node) {
    if (node.TABLE() != null) {
      return Relation.Kind.TABLE;
    } else if (node.INDEX() != null) {
      return Relation.Kind.INDEX;
    }
    return node.MATERIALIZED() != null ? Relation.Kind.MATERIALIZED_VIEW : Relation.Kind.VIEW;
  }

  /** Adds a new relation's column to those that are taken, unless it cannot have that name. */
  static void claimColumnName(String name, Set<String> taken, ParserRuleContext node) {
    if (Range.isHidden(name) || Field.isDropped(name)) {
      throw Errors.at(
          node,
          SqlState.DUPLICATE_COLUMN,
          "column name " + Errors.quote(name) + " conflicts with a system column name");
    }
    if (!taken.add(name)) {
      throw TableColumns.duplicate(name, node);
    }
  }
}
