package dev.dunlin.expr;

import dev.dunlin.core.Type;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.function.Resolution;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import java.util.List;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import org.jspecify.annotations.Nullable;

/** Writes an expression for people to read, as in EXPLAIN. Column 0 of the input is {@code #0}. */
public final class ExprText {
  private ExprText() {}

  public static String describe(Expr expression) {
    return describe(expression, index -> "#" + index);
  }

  /** With a name for each column of the input. */
  public static String describe(Expr expression, IntFunction<String> names) {
    return switch (expression) {
      case Expr.Input input -> names.apply(input.index());
      case Expr.Parameter parameter -> "$" + (parameter.index() + 1);
      case Expr.ReadVersion _ -> "_version";
      case Expr.TableHorizon horizon ->
          horizon.isStart() ? "retention_start()" : "retention_horizon()";
      case Expr.VersionTime _ -> "now()";
      case Expr.Literal literal -> describe(literal.type(), literal.cell());
      case Expr.Call call ->
          describeCall(
              call, call.arguments().stream().map(argument -> describe(argument, names)).toList());
    };
  }

  private static String describe(Type type, @Nullable Object cell) {
    if (cell == null) {
      return "NULL";
    }
    if (type.kind() == Type.Kind.BOOLEAN) {
      return (Long) cell == 0 ? "false" : "true";
    }
    String text = TextFormat.format(type, cell);
    return Types.isExact(type) ? text : "'" + text.replace("'", "''") + "'";
  }

  static String describeCall(Expr.Call call, List<String> parts) {
    String name = call.function();
    return switch (name) {
      case Ops.AND, Ops.OR -> "(" + String.join(" " + Texts.upper(name) + " ", parts) + ")";
      case Ops.NOT -> "(NOT " + parts.getFirst() + ")";
      case Ops.IS_NULL -> "(" + parts.getFirst() + " IS NULL)";
      case Ops.NOT_DISTINCT -> "(" + String.join(" IS NOT DISTINCT FROM ", parts) + ")";
      case Ops.IN ->
          "("
              + parts.getFirst()
              + " IN ("
              + String.join(", ", parts.subList(1, parts.size()))
              + "))";
      case PlanFunctions.ROUND_TIME ->
          parts.getFirst()
              + "::"
              + call.type()
                  .sqlName()
                  .replaceFirst(" ", Matcher.quoteReplacement("(" + parts.getLast() + ") "));
      case Casts.PADDED_TEXT,
          Ops.LIMIT_GROWTH,
          Ops.AS_DEFINED,
          PlanFunctions.WINDOW_BOUND,
          PlanFunctions.NO_WINDOW ->
          parts.getFirst();
      case Ops.CAST -> parts.getFirst() + "::" + Types.fullName(call.type());
      case Ops.CASE -> {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i + 1 < parts.size(); i += 2) {
          text.append(" WHEN ").append(parts.get(i)).append(" THEN ").append(parts.get(i + 1));
        }
        yield text + " ELSE " + parts.getLast() + " END";
      }
      default -> {
        if (!Resolution.isOperator(name)) {
          yield name + "(" + String.join(", ", parts) + ")";
        }
        yield "("
            + (parts.size() == 1 ? name + parts.getFirst() : String.join(" " + name + " ", parts))
            + ")";
      }
    };
  }
}
