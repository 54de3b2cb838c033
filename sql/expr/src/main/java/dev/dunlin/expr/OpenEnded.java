package dev.dunlin.expr;

import dev.dunlin.core.Type;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells the expressions whose cost for a row has no small bound. A meter may stop such a one, with
 * every operator that uses it, so planners keep it out of what other views share.
 */
public final class OpenEnded {
  private static final Set<String> SERIES =
      Set.of("^", "power", "pow", "exp", "ln", "log", "log10", "sqrt");

  /** These compare values, or give one of them as it is. */
  private static final Set<String> CHOOSING =
      Ops.choosingAnd(
          Ops.IS_ERROR, Ops.UNLESS_ERROR, Ops.MASKED, Ops.GREATEST, Ops.LEAST, Ops.CAST);

  private OpenEnded() {}

  /** Whether it computes with text or JSON, or takes a power, root or logarithm of a NUMERIC. */
  public static boolean isIn(Expr expression) {
    return expression instanceof Expr.Call call
        && (isOpenEnded(call) || call.arguments().stream().anyMatch(OpenEnded::isIn));
  }

  private static boolean isOpenEnded(Expr.Call call) {
    if (call.type().kind() == Type.Kind.NUMERIC && SERIES.contains(call.function())) {
      return true;
    }
    return !CHOOSING.contains(call.function())
        && Stream.concat(Stream.of(call), call.arguments().stream())
            // A constant, such as the unit of date_trunc, is the same work for every row.
            .filter(each -> !(each instanceof Expr.Literal))
            .anyMatch(each -> each.type().heldAsString());
  }
}
