package dev.dunlin.dataflow.match;

import dev.dunlin.expr.Expr;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The distinct expressions that feeds use, so that an index can compare them by identity. */
public final class Terms {
  private final Map<Expr, Use> uses = new HashMap<>();

  private record Use(Term term, int count) {}

  public List<Term> acquire(Collection<Expr> expressions) {
    List<Term> terms = new ArrayList<>();
    for (Expr expression : expressions) {
      Use use = uses.get(expression);
      use = use == null ? new Use(new Term(expression), 1) : new Use(use.term(), use.count() + 1);
      uses.put(expression, use);
      terms.add(use.term());
    }
    return terms;
  }

  public void release(List<Term> terms) {
    for (Term term : terms) {
      uses.computeIfPresent(
          term.expression(), (_, use) -> use.count() == 1 ? null : new Use(term, use.count() - 1));
    }
  }
}
