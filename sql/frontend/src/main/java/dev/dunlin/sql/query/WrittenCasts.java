package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.HashSet;
import java.util.Set;

/**
 * The casts in a statement's texts. A plan does not tell them from those that the binder has added,
 * so they are known by their two types, or by the constant that they gave.
 */
public final class WrittenCasts {
  private final Set<Expr> shapes = new HashSet<>();

  Expr note(Expr cast) {
    shapes.add(shapeOf(cast));
    return cast;
  }

  public boolean mayInclude(Expr cast) {
    return shapes.contains(shapeOf(cast));
  }

  private static Expr shapeOf(Expr cast) {
    return cast instanceof Expr.Call call
        ? new Expr.Call(call.function(), Ops.identity(Ops.types(call.arguments())), call.type())
        : cast;
  }
}
