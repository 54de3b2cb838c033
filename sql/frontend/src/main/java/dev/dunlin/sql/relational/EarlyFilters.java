package dev.dunlin.sql.relational;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.FilterPushdown;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Keeps a view's filters below its many-to-many joins.
 *
 * <p>The planner lifts filters above a join, so that views can share it. That is safe for a join on
 * a key, which gives no more rows than it takes. Any other can give far more without its filters.
 * The planner lifts nothing out of a union, so each filtered input of such a join becomes a union
 * with no rows added. The choice is then part of the logged plan, and a restart cannot change it.
 */
public record EarlyFilters(Catalog catalog) {
  /** A plan with the same rows. It is the same plan if no such join has a filtered input. */
  public Rel apply(Rel rel, Symbols symbols) {
    Rel pushed = FilterPushdown.apply(rel);
    Rel fenced = fenceInputs(pushed);
    if (fenced.equals(pushed)) {
      return rel;
    }
    symbols.complexity().check(fenced);
    return fenced;
  }

  private Rel fenceInputs(Rel rel) {
    boolean multiplies = rel instanceof Rel.Join join && multiplies(join);
    return Rels.map(
        rel,
        input -> multiplies && isFiltered(input) ? fence(fenceInputs(input)) : fenceInputs(input),
        UnaryOperator.identity());
  }

  private static Rel fence(Rel rows) {
    return new Rel.Union(List.of(rows, new Rel.Values(rows.types(), List.of())));
  }

  /** The planner lifts nothing above a full join or one with no equality. */
  private boolean multiplies(Rel.Join join) {
    boolean triesPairs =
        switch (join.kind()) {
          case INNER, LEFT -> true;
          case SEMI, ANTI -> !join.condition().equals(Ops.TRUE);
          case FULL -> false;
        };
    return triesPairs
        && !join.keys().isEmpty()
        && !isOnKey(join, join.left(), Rel.JoinKey::left)
        && !isOnKey(join, join.right(), Rel.JoinKey::right);
  }

  /** A key that holds only among the filtered rows is of no use once the filter is lifted. */
  private boolean isOnKey(Rel.Join join, Rel input, Function<Rel.JoinKey, Expr> side) {
    return UniqueKeys.exists(
        new Rel.Project(unfiltered(input), join.keys().stream().map(side).toList()), catalog);
  }

  /** The planner puts a view's own filters in place of its name, and a replace may add some. */
  private boolean isFiltered(Rel rel) {
    return switch (rel) {
      case Rel.Filter _ -> true;
      case Rel.Scan scan -> catalog.find(scan.relation()).orElseThrow() instanceof Relation.View;
      case Rel.Project project -> isFiltered(project.input());
      case Rel.Join join ->
          !join.condition().equals(Ops.TRUE) || isFiltered(join.left()) || isFiltered(join.right());
      default -> false;
    };
  }

  private static Rel unfiltered(Rel rel) {
    return switch (rel) {
      case Rel.Filter filter -> unfiltered(filter.input());
      case Rel.Project _, Rel.Join _ ->
          Rels.map(rel, EarlyFilters::unfiltered, UnaryOperator.identity());
      default -> rel;
    };
  }
}
