package dev.dunlin.operators.rewrite;

import dev.dunlin.core.RelationId;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import java.util.List;
import java.util.function.Function;

/**
 * Finds the joins that give a left row at most one match, as those of scalar subqueries do. As a
 * left join, such a one gives each left row once, whatever fails.
 *
 * @param inDoubt whether the right side may have rows in doubt, which take no place in a ranking
 * @param planVersion that of the plan which asks
 */
record SingleMatches(Function<RelationId, Relation> relations, boolean inDoubt, int planVersion) {
  boolean of(Rel.Join join) {
    return isKey(join.right(), join.keys().stream().map(Rel.JoinKey::right).toList());
  }

  /** Whether some columns tell rows apart, whatever the conditions in the plan give. */
  boolean isKey(Rel rel, List<Expr> known) {
    List<Expr> columns = Ops.identity(rel.types());
    return switch (rel) {
      case Rel.Scan scan ->
          relations
              .apply(scan.relation())
              .key()
              .filter(key -> key.stream().map(columns::get).allMatch(known::contains))
              .isPresent();
      case Rel.Filter filter -> isKey(filter.input(), known);
      case Rel.Project project ->
          isKey(
              project.input(),
              known.stream()
                  .filter(columns::contains)
                  .map(column -> column.through(project.columns()))
                  .toList());
      case Rel.Aggregate aggregate ->
          known.containsAll(columns.subList(0, aggregate.keys().size()));
      case Rel.Rank rank
          when planVersion >= FaultCarrier.EXACT_SINCE && isKey(rank.input(), known) ->
          true;
      case Rel.Rank rank ->
          !inDoubt
              && rank.kind() == Rel.RankKind.ROW_NUMBER
              && rank.placeMax() == 1
              && known.containsAll(rank.partition());
      default -> false;
    };
  }
}
