package dev.dunlin.sql.query;

import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.sql.grammar.SqlParser.ArrayContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.ParameterContext;
import dev.dunlin.sql.grammar.SqlParser.SubscriptContext;
import dev.dunlin.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;

/** Binds the syntax of arrays. */
record ArrayValues(ExpressionBinder binder) {
  static final Expr EMPTY = new Expr.Literal(Type.UNKNOWN, "{}");

  /** One that is declared as an array comes as its text. */
  Expr parameter(ParameterContext node) {
    Binding binding = binder.binding;
    Expr value = binding.parameter(node);
    return binding
        .parameters
        .declaredElement(value)
        .map(element -> binding.made(node, () -> Casts.explicit(value, Type.arrayOf(element))))
        .orElse(value);
  }

  Expr listed(ArrayContext node) {
    List<Expr> elements = elements(node);
    if (elements.isEmpty()) {
      throw Errors.at(node, "42P18", "cannot determine type of empty array");
    }
    return binder.call(node.getStart(), ArrayFunctions.OF, elements);
  }

  /** Under a cast each element is cast by itself, so none is first rounded to another's type. */
  Expr listedAs(ArrayContext node, Type element) {
    List<Expr> elements =
        elements(node).stream().map(one -> binder.cast(one, element, node.getStart())).toList();
    return elements.isEmpty() ? EMPTY : binder.call(node.getStart(), ArrayFunctions.OF, elements);
  }

  List<Expr> elements(ArrayContext node) {
    if (node.subquery() != null) {
      throw Errors.unsupported(node, "ARRAY of a subquery")
          .withDetail("Write (SELECT array_agg(value ORDER BY ...) FROM ...).");
    }
    List<Expr> elements = node.expression().stream().map(binder::bind).toList();
    if (elements.stream().anyMatch(element -> element.type().isArray())) {
      throw Errors.unsupported(node, "an array of several dimensions");
    }
    return elements;
  }

  Expr subscript(SubscriptContext node) {
    List<Expr> arguments = new ArrayList<>(List.of(binder.bind(node.operand())));
    Type type = arguments.getFirst().type();
    if (type.equals(Type.JSONB)) {
      throw Errors.unsupported(node, "a subscript of jsonb").withDetail("Write value -> key.");
    } else if (node.operand() instanceof SubscriptContext) {
      throw Errors.unsupported(node, "an array of several dimensions");
    } else if (!type.isArray()) {
      throw Errors.at(
          node,
          SqlState.DATATYPE_MISMATCH,
          "cannot subscript type " + type.sqlName() + " because it does not support subscripting");
    }
    for (ExpressionContext place : node.expression()) {
      Expr value = binder.bind(place);
      arguments.add(binder.binding.made(place, () -> Casts.assign(value, Type.INTEGER)));
    }
    return binder.call(
        node.getStart(),
        arguments.size() == 2 ? ArrayFunctions.ELEMENT : ArrayFunctions.SLICE,
        arguments);
  }
}
