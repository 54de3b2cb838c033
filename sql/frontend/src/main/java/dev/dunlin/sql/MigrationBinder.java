package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.ColumnChange;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.sql.grammar.SqlParser.AlterColumnContext;
import dev.dunlin.sql.grammar.SqlParser.AlterTableContext;
import dev.dunlin.sql.grammar.SqlParser.AlterationContext;
import dev.dunlin.sql.grammar.SqlParser.DropFromTableContext;
import dev.dunlin.sql.grammar.SqlParser.RenameContext;
import dev.dunlin.sql.grammar.SqlParser.SetSchemaContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Binds an ALTER that renames a relation, or changes columns that exist. */
final class MigrationBinder {
  private final Binding binding;
  private final List<ColumnChange> changes = new ArrayList<>();
  private Relation.Table table;

  private MigrationBinder(Relation.Table table, Binding binding) {
    this.table = table;
    this.binding = binding;
  }

  static boolean takes(AlterationContext node) {
    return (node instanceof RenameContext && Names.keyword(node.getStart()).equals("RENAME"))
        || (node instanceof AlterColumnContext alter
            && (alter.word == null || Names.keyword(alter.word).equals("TYPE")))
        || node instanceof SetSchemaContext
        || node instanceof DropFromTableContext;
  }

  static Migration bind(AlterTableContext node, Relation.Kind kind, Binding binding) {
    String name = binding.searchPath().ofExisting(node.name());
    Relation target = binding.catalog().find(name).orElse(null);
    Optional<String> newName = Optional.empty();
    List<ColumnChange> changes = List.of();
    Migration.Dependents dependents = Migration.Dependents.NONE;
    for (AlterationContext action : node.alteration()) {
      if ((action instanceof RenameContext || action instanceof SetSchemaContext)
          && node.alteration().size() > 1) {
        throw Errors.syntax(
            action,
            (action instanceof RenameContext ? "RENAME" : "SET SCHEMA")
                + " cannot go with other actions");
      }
    }
    // The cluster says whether a relation that this node lacks is missing.
    if (target != null) {
      if (kind == Relation.Kind.TABLE
          ? target.kind() == Relation.Kind.FUNCTION
          : kind != target.kind()) {
        throw isNot(name, kind);
      }
      if (node.alteration(0) instanceof RenameContext rename && rename.column == null) {
        newName = Optional.of(binding.searchPath().beside(name, Names.of(rename.newName)));
      } else if (node.alteration(0) instanceof SetSchemaContext move) {
        if (binding.catalog().relations().stream()
            .anyMatch(index ->
                index.kind() == Relation.Kind.INDEX
                    && (index.name().equals(name) || Index.indexedName(index).equals(name)))) {
          throw Errors.unsupported(move, "moving an index to another schema")
              .withDetail("Drop the relation's indexes first, and create them again afterwards.");
        }
        newName =
            Optional.of(
                binding
                    .searchPath()
                    .ofNew(Names.of(move.identifier()), binding.searchPath().bareName(name)));
      } else if (target instanceof Relation.Table old) {
        checkMayAlter(binding);
        MigrationBinder binder = new MigrationBinder(old, binding);
        node.alteration().forEach(binder::add);
        changes = List.copyOf(binder.changes);
        if (Migration.affectsPlans(changes)) {
          dependents = MigratedViews.of(old, binder.table, binding);
        }
      } else {
        throw node.alteration(0) instanceof RenameContext
            ? Errors.unsupported(node.alteration(0), "renaming a column of a view")
            : isNot(name, Relation.Kind.TABLE);
      }
    }
    return new Migration(
        kind,
        name,
        node.EXISTS() != null,
        target == null ? Relation.UNASSIGNED : target.origin(),
        binding.catalog().migrations().count(),
        newName,
        changes,
        dependents);
  }

  /** The cluster checks this too, but the errors here would tell of columns and of views. */
  private static void checkMayAlter(Binding binding) {
    if (binding
        .catalog()
        .access()
        .user(binding.context().userId())
        .filter(user -> user.has(Power.SUPERUSER))
        .isEmpty()) {
      throw Permissions.denied("to alter a table");
    }
  }

  private static SqlException isNot(String name, Relation.Kind kind) {
    return new SqlException(
        SqlState.WRONG_OBJECT_TYPE, Errors.quote(name) + " is not " + kind.withArticle());
  }

  private void add(AlterationContext node) {
    Optional<ColumnChange> change =
        switch (node) {
          case RenameContext rename -> {
            Definitions.claimColumnName(Names.of(rename.newName), new HashSet<>(), rename);
            yield Optional.of(
                new ColumnChange.Rename(Names.of(rename.column), Names.of(rename.newName)));
          }
          case AlterColumnContext alter -> Optional.of(alterColumn(alter));
          case DropFromTableContext drop -> drop(drop);
          default ->
              throw Errors.unsupported(node, "this action beside a change of a column")
                  .withDetail("Give it a statement of its own.");
        };
    change.ifPresent(each -> {
      Relation.Table next = each.applyTo(table);
      if (!next.equals(table)) {
        changes.add(each);
        table = next;
      }
    });
  }

  private ColumnChange alterColumn(AlterColumnContext node) {
    String column = Names.of(node.identifier());
    Field field = table.fields().get(Alteration.place(table, column));
    if (node.RESTART() != null) {
      return IdentityBinder.restart(node, table, binding);
    }
    if (node.DEFAULT() != null) {
      return new ColumnChange.SetDefault(
          column,
          node.operand() == null
              ? new Expr.Literal(field.type(), null)
              : ColumnBinder.initial(node.operand(), field, binding));
    }
    if (node.NULL() != null) {
      Errors.refuse(node.SET(), "SET NOT NULL");
      return new ColumnChange.AllowNull(column);
    }
    String bare = node.identifier().getText();
    if (node.expression() != null
        && Stream.of(bare, bare + "::" + node.type().getText())
            .noneMatch(node.expression().getText()::equals)) {
      throw Errors.unsupported(
          node.expression(), "USING with anything but the column, cast to its new type");
    }
    return new ColumnChange.Widen(column, TypeNames.of(node.type()));
  }

  private Optional<ColumnChange> drop(DropFromTableContext node) {
    String name = Names.of(node.identifier());
    if (node.CONSTRAINT() == null) {
      boolean isSkipped =
          node.EXISTS() != null && table.fields().stream().map(Field::name).noneMatch(name::equals);
      return isSkipped ? Optional.empty() : Optional.of(new ColumnChange.Drop(name));
    }
    if (table.options().checks().stream().noneMatch(check -> check.name().equals(name))) {
      if (table.key().isPresent()
          && name.equals(binding.searchPath().bareName(table.name()) + "_pkey")) {
        throw Errors.unsupported(node, "dropping a primary key");
      }
      if (node.EXISTS() == null) {
        throw new SqlException(
            "42704",
            "constraint %s of relation %s does not exist"
                .formatted(Errors.quote(name), Errors.quote(table.name())));
      }
    }
    return Optional.of(new ColumnChange.DropCheck(name));
  }
}
