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
 * Moves a view's filters down to its many-to-many joins, through subqueries, unions and groups.
 *
 * <p>A join on a key gives no more rows than it takes. Any other can give far more without its
 * filters. The planner keeps those below such a join if it finds them there. It moves none down
 * itself, since views that differ only in their filters could then share less.
 */
public record EarlyFilters(Catalog catalog) {
  /** A plan with the same rows. It is the same plan if no such join has a filtered input. */
  public Rel apply(Rel rel, boolean readsPlainView, Symbols symbols) {
    Rel pushed = readsPlainView ? FilterPushdown.holdingFailures(rel) : FilterPushdown.apply(rel);
    if (!hasFilteredInput(pushed)) {
      return rel;
    }
    symbols.complexity().check(pushed);
    return pushed;
  }

  private boolean hasFilteredInput(Rel rel) {
    List<Rel> inputs = Rels.inputs(rel);
    return (rel instanceof Rel.Join join
            && multiplies(join)
            && inputs.stream().anyMatch(this::isFiltered))
        || inputs.stream().anyMatch(this::hasFilteredInput);
  }

  /**
   * The planner lifts nothing above a full join. Nor does it above one with no equality, but if
   * that can fail, the steps that carry its errors keep the planner from moving a filter down.
   */
  private boolean multiplies(Rel.Join join) {
    boolean triesPairs =
        switch (join.kind()) {
          case INNER, LEFT -> true;
          case SEMI, ANTI -> !join.condition().equals(Ops.TRUE);
          case FULL -> false;
        };
    return triesPairs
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
