package dev.dunlin.expr;

import dev.dunlin.core.Type;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.expr.value.Types;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Writes an expression in SQL's syntax, as far as that has one for it.
 *
 * @param names those of the input's columns
 * @param typesLiterals whether each literal gets a cast, which is exact but hard to read
 */
public record ExprSql(IntFunction<String> names, boolean typesLiterals) {
  public String of(Expr expression) {
    if (expression instanceof Expr.Call call) {
      return call(call, call.arguments().stream().map(this::of).toList());
    }
    String text = ExprText.describe(expression, names);
    return typesLiterals && expression instanceof Expr.Literal
        ? "(%s)::%s".formatted(text, Types.fullName(expression.type()))
        : text;
  }

  private String call(Expr.Call call, List<String> parts) {
    return switch (call.function()) {
      case "current_date", "current_timestamp", "localtimestamp" -> call.function();
      case "like" -> like("LIKE", parts);
      case "ilike" -> like("ILIKE", parts);
      case "extract" ->
          "extract(%s FROM %s)".formatted(word(call.arguments().getFirst()), parts.getLast());
      case ArrayFunctions.OF -> "ARRAY[%s]".formatted(String.join(", ", parts));
      case ArrayFunctions.ELEMENT -> "(%s)[%s]".formatted(parts.getFirst(), parts.getLast());
      case ArrayFunctions.ANY ->
          "(%s %s ANY (%s))"
              .formatted(parts.getFirst(), word(call.arguments().getLast()), parts.get(1));
      default -> ExprText.describeCall(call, parts);
    };
  }

  private static String like(String operator, List<String> parts) {
    String escape = parts.size() > 2 ? " ESCAPE " + parts.getLast() : "";
    return "(%s %s %s%s)".formatted(parts.getFirst(), operator, parts.get(1), escape);
  }

  /** An argument that SQL has as a keyword or an operator. */
  private String word(Expr argument) {
    return argument instanceof Expr.Literal(Type _, String text) && text.matches("\\w+|[<=>]+")
        ? text
        : of(argument);
  }
}
