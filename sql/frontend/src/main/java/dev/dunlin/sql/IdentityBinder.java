package dev.dunlin.sql;

import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.ColumnChange;
import dev.dunlin.plan.Identity;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.AlterColumnContext;
import dev.dunlin.sql.grammar.SqlParser.IdentityContext;
import dev.dunlin.sql.grammar.SqlParser.SequenceOptionContext;
import dev.dunlin.sql.grammar.SqlParser.TypeContext;
import dev.dunlin.sql.grammar.SqlParser.WholeNumberContext;
import dev.dunlin.sql.grammar.SqlParser.WriteContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.Optional;
import org.antlr.v4.runtime.ParserRuleContext;

/** Binds what statements say of serial and identity columns. */
final class IdentityBinder {
  private static final String GENERATED_ALWAYS = "428C9";

  private IdentityBinder() {}

  /** The integer type that a serial type stands for. */
  static Optional<Type> serial(TypeContext type) {
    return Optional.ofNullable(
        switch (type.array == null ? TypeNames.internalName(type.scalarType()) : "") {
          case "smallserial", "serial2" -> Type.SMALLINT;
          case "serial", "serial4" -> Type.INTEGER;
          case "bigserial", "serial8" -> Type.BIGINT;
          default -> null;
        });
  }

  static Identity bind(IdentityContext node, Type type) {
    if (!Integers.isInteger(type)) {
      throw Errors.at(
          node,
          SqlState.INVALID_PARAMETER,
          "identity column type must be smallint, integer, or bigint");
    }
    Optional<Long> start = Optional.empty();
    long increment = 1;
    for (SequenceOptionContext option : node.sequenceOption()) {
      String name =
          (option.NO() == null ? "" : "NO ")
              + Names.keyword(
                  option.IDENTIFIER() == null
                      ? option.getStart()
                      : option.IDENTIFIER().getSymbol());
      switch (name) {
        case "START" -> start = Optional.of(number(option.wholeNumber(), type));
        case "INCREMENT" -> increment = number(option.wholeNumber(), type);
        case "CACHE", "NO MINVALUE", "NO MAXVALUE", "NO CYCLE" -> {}
        default -> throw Errors.unsupported(option, name + " for an identity column");
      }
    }
    if (increment == 0) {
      throw Errors.at(node, SqlState.INVALID_PARAMETER, "INCREMENT must not be zero");
    }
    return new Identity(
        node.ALWAYS() == null ? Identity.Form.BY_DEFAULT : Identity.Form.ALWAYS,
        start.orElse((long) Long.signum(increment)),
        increment);
  }

  static ColumnChange restart(AlterColumnContext node, Relation.Table table, Binding binding) {
    String column = Names.of(node.identifier());
    int place = Alteration.place(table, column);
    Type type = table.types().get(place);
    Identity old =
        Identity.of(table, place)
            .orElseThrow(() ->
                Errors.at(
                    node.identifier(),
                    "55000",
                    "column " + Errors.quote(column) + " is not an identity column"));
    long first = node.wholeNumber() == null ? old.start() : number(node.wholeNumber(), type);
    long counter = binding.context().statementToken().orElse(old.counter() + 1);
    return new ColumnChange.SetDefault(column, old.restartedAt(first, counter).asDefault(type));
  }

  /** For a value other than DEFAULT, which is a part of this node. */
  static void checkMayGive(
      Relation.Table table, int place, ParserRuleContext node, Binding binding) {
    // The statement's own copy of the table has its defaults worked out.
    boolean isAlways =
        binding
            .catalog()
            .find(table.id())
            .flatMap(stored -> Identity.of(stored, place))
            .filter(identity -> identity.form() == Identity.Form.ALWAYS)
            .isPresent();
    if (isAlways && !(node instanceof WriteContext write && overrides(write))) {
      throw Errors.at(
              node,
              GENERATED_ALWAYS,
              "column "
                  + Errors.quote(table.fields().get(place).name())
                  + " can only be given DEFAULT")
          .withDetail("It is GENERATED ALWAYS. An INSERT may say OVERRIDING SYSTEM VALUE.");
    }
  }

  static boolean overrides(WriteContext write) {
    if (write.overriding() != null
        && !Names.words(write.overriding()).equals("overriding system value")) {
      throw Errors.unsupported(write.overriding(), "OVERRIDING anything but SYSTEM VALUE");
    }
    return write.overriding() != null;
  }

  private static long number(WholeNumberContext node, Type type) {
    return (Long) Errors.located(node, () -> TextFormat.parse(type, node.getText()));
  }
}
