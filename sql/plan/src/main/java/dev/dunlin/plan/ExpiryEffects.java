package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/** Tells from its plan what the expiry of some tables' rows can do to a view. */
public final class ExpiryEffects {
  private final Catalog catalog;
  private final Set<RelationId> expiring;

  public ExpiryEffects(Catalog catalog, Set<RelationId> expiring) {
    this.catalog = catalog;
    this.expiring = expiring;
  }

  /** Whether it can neither bring a row nor change one. In doubt it says false. */
  public boolean onlyRemoveRowsOf(RelationId view) {
    Set<RelationId> inputs = new HashSet<>();
    catalog.addWithInputs(view, inputs);
    WindowFinder windows = new WindowFinder(catalog::find);
    return inputs.stream()
        .allMatch(input ->
            !(catalog.find(input).orElse(null) instanceof Relation.View each)
                || onlyLosesRows(windows.mark(each)));
  }

  /** It takes for granted that the relations which it scans do. */
  private boolean onlyLosesRows(Rel rel) {
    boolean holdsForStep =
        switch (rel) {
          case Rel.Scan _, Rel.Values _, Rel.Filter _, Rel.Project _, Rel.Union _, Rel.Timed _ ->
              true;
          case Rel.Join join ->
              switch (join.kind()) {
                case INNER -> true;
                // Even a semi-join's row can turn into an error once its match has gone.
                case LEFT, SEMI, ANTI -> isUntouched(join.right());
                case FULL -> isUntouched(join);
              };
          case Rel.AsOf join -> isUntouched(join.right());
          case Rel.Aggregate groups -> keepsValues(groups) || isUntouched(groups);
          case Rel.Rank _, Rel.Window _, Rel.Repeat _ -> isUntouched(rel);
        };
    return holdsForStep && Rels.inputs(rel).stream().allMatch(this::onlyLosesRows);
  }

  private boolean keepsValues(Rel.Aggregate groups) {
    return groups.calls().isEmpty()
        || GroupWindow.leavingWhole(groups.windows(), GroupWindow.Retentions.in(catalog))
            .isPresent();
  }

  private boolean isUntouched(Rel rel) {
    Set<RelationId> inputs = new HashSet<>();
    Rels.relations(rel).forEach(input -> catalog.addWithInputs(input, inputs));
    return Collections.disjoint(inputs, expiring);
  }
}
