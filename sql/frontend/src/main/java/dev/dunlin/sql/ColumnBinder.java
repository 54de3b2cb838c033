package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Identity;
import dev.dunlin.sql.grammar.SqlParser.ColumnConstraintContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnDefinitionContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.UnsupportedConstraintContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Defaults;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One column of a CREATE TABLE or an ALTER TABLE. {@code initial} is its default. */
record ColumnBinder(Field field, Expr initial) {
  /** Binds all but its PRIMARY KEY and CHECK, which concern the table. */
  static ColumnBinder bind(ColumnDefinitionContext column, String table, Binding binding) {
    String name = Names.of(column.identifier());
    Optional<Type> serial = IdentityBinder.serial(column.type());
    Type type = serial.orElseGet(() -> TypeNames.of(column.type()));
    Optional<Identity> identity = serial.map(_ -> new Identity(Identity.Form.SERIAL, 1, 1));
    Set<Boolean> nullable = new HashSet<>();
    OperandContext initial = null;
    String where = " for column " + Errors.quote(name) + " of table " + Errors.quote(table);
    for (ColumnConstraintContext constraint : column.columnConstraint()) {
      refuse(constraint.unsupportedConstraint());
      if (constraint.NULL() != null) {
        nullable.add(constraint.NOT() == null);
      } else if ((constraint.DEFAULT() != null || constraint.identity() != null)
          && (initial != null || identity.isPresent())) {
        throw Errors.syntax(constraint, "multiple default values specified" + where);
      } else if (constraint.DEFAULT() != null) {
        initial = constraint.operand();
      } else if (constraint.identity() != null) {
        identity = Optional.of(IdentityBinder.bind(constraint.identity(), type));
      }
      identity.ifPresent(_ -> nullable.add(false));
      if (nullable.size() > 1) {
        throw Errors.syntax(constraint, "conflicting NULL/NOT NULL declarations" + where);
      }
    }
    if (identity.isPresent()) {
      return new ColumnBinder(new Field(name, type, false), identity.get().asDefault(type));
    }
    Field field = new Field(name, type, !nullable.contains(false));
    return new ColumnBinder(
        field, initial == null ? new Expr.Literal(type, null) : initial(initial, field, binding));
  }

  static void refuse(@Nullable UnsupportedConstraintContext constraint) {
    if (constraint != null) {
      String feature =
          switch (Names.keyword(constraint.getStart())) {
            case "FOREIGN" -> "FOREIGN KEY";
            case "NOT" -> "NOT DEFERRABLE";
            case String word -> word;
          };
      throw Errors.unsupported(constraint, feature + " in CREATE TABLE");
    }
  }

  static Expr initial(OperandContext node, Field field, Binding binding) {
    binding.storeIn("a column default");
    Expr value = ExpressionBinder.ofDefault(binding).bind(node);
    if (!Symbols.isConstant(value)) {
      throw Errors.unsupported(node, "a subquery in a column default");
    }
    Expr stored = TableColumns.assignDefault(value, field, node, binding);
    Expr now = Errors.located(node, () -> Defaults.resolve(stored, binding));
    if (Defaults.makesUuid(stored) && !Defaults.isNewUuid(now, binding)) {
      throw Errors.unsupported(node, "gen_random_uuid() as a part of a default");
    }
    // A default that fails is refused now, not by each INSERT.
    var _ = Errors.located(node, () -> binding.evaluate(now));
    return stored;
  }
}
