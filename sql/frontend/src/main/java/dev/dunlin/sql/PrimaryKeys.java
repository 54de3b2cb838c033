package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.AddColumnContext;
import dev.dunlin.sql.grammar.SqlParser.AlterTableContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.TableConstraintContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.relational.Equality;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds a table's primary key, in its CREATE or in an ALTER. */
final class PrimaryKeys {
  private PrimaryKeys() {}

  /**
   * Empty unless the statement does nothing but add a key to a table. The key places the rows, so
   * they are copied to a new table.
   */
  static Optional<Statement> added(AlterTableContext node, Binding binding) {
    if (node.TABLE() == null
        || node.alteration().size() > 1
        || !(node.alteration(0) instanceof AddColumnContext add)
        || !(add.tableElement() instanceof TableConstraintContext constraint)
        || constraint.PRIMARY() == null
        || !(binding.catalog().find(binding.searchPath().ofExisting(node.name())).orElse(null)
            instanceof Relation.Table table)) {
      return Optional.empty();
    }
    if (table.key().isPresent()) {
      throw second(constraint, table.name());
    }
    List<Integer> key = placesOf(constraint.names().identifier(), table.fields(), constraint);
    Relation.Table keyed =
        new Relation.Table(
            Relation.UNASSIGNED,
            table.name(),
            notNull(key, table.fields()),
            key,
            table.defaults(),
            table.options());
    Query rows = new Query(table.scan(), table.fields(), List.of(), 0, Long.MAX_VALUE);
    return Optional.of(new Statement.CreateAs(new Definition.Create(keyed, false), rows, true));
  }

  static SqlException second(ParserRuleContext constraint, String table) {
    return Errors.at(
        constraint,
        Errors.INVALID_TABLE_DEFINITION,
        "multiple primary keys for table " + Errors.quote(table) + " are not allowed");
  }

  static List<Field> notNull(List<Integer> key, List<Field> fields) {
    List<Field> keyed = new ArrayList<>(fields);
    key.forEach(place ->
        keyed.set(place, new Field(fields.get(place).name(), fields.get(place).type(), false)));
    return List.copyOf(keyed);
  }

  static List<Integer> placesOf(
      List<IdentifierContext> keyNames, List<Field> fields, ParserRuleContext keyClause) {
    List<Integer> key = new ArrayList<>();
    for (IdentifierContext column : keyNames) {
      String shown = "column " + Errors.quote(Names.of(column));
      int place = fields.stream().map(Field::name).toList().indexOf(Names.of(column));
      if (place < 0) {
        throw Errors.at(
            keyClause, SqlState.UNDEFINED_COLUMN, shown + " named in key does not exist");
      }
      if (key.contains(place)) {
        throw Errors.at(
            keyClause,
            SqlState.DUPLICATE_COLUMN,
            shown + " appears twice in primary key constraint");
      }
      Type type = fields.get(place).type();
      if (!Equality.isCanonical(type) || type.isJson()) {
        // Keys are placed and found by their bits, so 1.0 and 1.00 would be two keys.
        String scale = type.kind() == Type.Kind.NUMERIC ? " with no scale" : "";
        throw Errors.unsupported(column, "a primary key of type " + type.sqlName() + scale);
      }
      key.add(place);
    }
    return List.copyOf(key);
  }
}
