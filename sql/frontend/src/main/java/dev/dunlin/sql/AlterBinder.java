package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.sql.grammar.SqlParser.AddColumnContext;
import dev.dunlin.sql.grammar.SqlParser.AlterTableContext;
import dev.dunlin.sql.grammar.SqlParser.AlterationContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnConstraintContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnDefinitionContext;
import dev.dunlin.sql.grammar.SqlParser.ResetOptionsContext;
import dev.dunlin.sql.grammar.SqlParser.SetOptionsContext;
import dev.dunlin.sql.grammar.SqlParser.TableOptionsContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/** Binds one ALTER of a table or a view. */
final class AlterBinder {
  private AlterBinder() {}

  static Definition bind(AlterTableContext node, Binding binding) {
    Relation.Kind kind =
        node.TABLE() != null
            ? Relation.Kind.TABLE
            : node.INDEX() != null
                ? Relation.Kind.INDEX
                : node.MATERIALIZED() != null
                    ? Relation.Kind.MATERIALIZED_VIEW
                    : Relation.Kind.VIEW;
    if (node.alteration().stream().anyMatch(MigrationBinder::takes)) {
      return new Definition.Migrate(MigrationBinder.bind(node, kind, binding));
    }
    if (kind != Relation.Kind.TABLE) {
      return LimitBinder.protection(node, binding)
          .map(Definition.ChangeAccess::new)
          .orElseThrow(() ->
              Errors.unsupported(
                  node.alteration(0),
                  "ALTER %s ... %s"
                      .formatted(
                          kind.words().toUpperCase(Locale.ROOT),
                          Names.keyword(node.alteration(0).getStart()))));
    }
    String table = binding.searchPath().ofExisting(node.name());
    List<Alteration> actions =
        node.alteration().stream()
            .flatMap(action -> bind(action, table, binding).stream())
            .toList();
    for (Connector source : binding.catalog().connectors().all()) {
      if (source.kind() == Connector.Kind.SOURCE
          && source.relation().equals(table)
          && binding.catalog().find(table).orElse(null) instanceof Relation.Table before) {
        checkRevisionsDoNotFall(source, before, actions);
      }
    }
    return new Definition.Alter(table, node.EXISTS() != null, actions);
  }

  /** A source converts its records' times to the zone of the retention. */
  private static void checkRevisionsDoNotFall(
      Connector source, Relation.Table before, List<Alteration> actions) {
    Relation.Table after = before;
    for (Alteration action : actions) {
      after = action.applyTo(after);
    }
    if (revisionOffsetSeconds(after) < revisionOffsetSeconds(before)) {
      throw new SqlException(
              SqlState.DEPENDENTS_EXIST,
              "later records of %s would get lower revisions than the rows of \"%s\""
                  .formatted(source, before.name()))
          .withDetail(
              "Its revision column would hold times of a zone further west. Keep its timezone, which is UTC with no retention.");
    }
  }

  private static int revisionOffsetSeconds(Relation.Table table) {
    return LocalEventTime.of(table)
        .filter(LocalEventTime::isRevision)
        .map(time -> time.zone().offsetSeconds())
        .orElse(0);
  }

  private static List<Alteration> bind(AlterationContext node, String table, Binding binding) {
    return switch (node) {
      case AddColumnContext add -> List.of(addColumn(add, table, binding));
      case SetOptionsContext set -> settings(set.tableOptions()).set();
      case ResetOptionsContext reset -> List.of(settings(reset.tableOptions()).reset());
      default ->
          throw Errors.unsupported(node, "ALTER TABLE ... " + Names.keyword(node.getStart()));
    };
  }

  private static TableSettings settings(TableOptionsContext node) {
    TableSettings settings = TableSettings.of(node);
    Errors.refuse(
        settings.byName().get(TableSettings.REVISION), "changing the revision column of a table");
    return settings;
  }

  private static Alteration addColumn(AddColumnContext node, String table, Binding binding) {
    if (!(node.tableElement() instanceof ColumnDefinitionContext definition)) {
      throw Errors.unsupported(node, "adding a constraint to a table");
    }
    for (ColumnConstraintContext constraint : definition.columnConstraint()) {
      Errors.refuse(constraint.PRIMARY(), "adding a primary key to a table");
      Errors.refuse(constraint.check(), "adding a constraint to a table");
    }
    ColumnBinder column = ColumnBinder.bind(definition, table, binding);
    Field field = column.field();
    Definitions.claimColumnName(field.name(), new HashSet<>(), definition);
    if (Identity.of(column.initial()).isPresent()) {
      throw Errors.unsupported(definition, "adding a serial or identity column");
    }
    if (Defaults.makesUuid(column.initial())) {
      throw Errors.unsupported(definition, "adding a column whose default is gen_random_uuid()");
    }
    Optional<Expr.Literal> fill = binding.evaluate(Defaults.resolve(column.initial(), binding));
    if (!field.nullable() && fill.filter(value -> value.cell() == null).isPresent()) {
      throw Errors.unsupported(definition, "adding a NOT NULL column with no default")
          .withDetail(
              "Rows may arrive while the table changes, so even an empty table needs the default.");
    }
    return new Alteration.AddColumn(
        field,
        column.initial(),
        new Expr.Literal(field.type(), fill.map(Expr.Literal::cell).orElse(null)),
        node.ifNotExists() != null);
  }
}
