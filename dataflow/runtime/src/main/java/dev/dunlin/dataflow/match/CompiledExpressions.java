package dev.dunlin.dataflow.match;

import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The distinct expressions that feeds use, so that an index can compare them by identity. */
public final class CompiledExpressions {
  private final Map<Expr, Use> uses = new HashMap<>();

  private record Use(CompiledExpression compiledExpression, int count) {}

  public List<CompiledExpression> acquire(Collection<Expr> expressions) {
    List<CompiledExpression> compiledExpressions = new ArrayList<>();
    for (Expr expression : expressions) {
      Use use = uses.get(expression);
      use =
          use == null
              ? new Use(new CompiledExpression(expression), 1)
              : new Use(use.compiledExpression(), use.count() + 1);
      uses.put(expression, use);
      compiledExpressions.add(use.compiledExpression());
    }
    return compiledExpressions;
  }

  public void release(List<CompiledExpression> compiledExpressions) {
    for (CompiledExpression compiledExpression : compiledExpressions) {
      uses.computeIfPresent(
          compiledExpression.expression(),
          (_, use) -> use.count() == 1 ? null : new Use(compiledExpression, use.count() - 1));
    }
  }
}
