package dev.dunlin.sql;

import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.BitSet;
import java.util.List;

/** Finds out whether a plan may break ties by a column that its text does not name. */
final class TieBreakers {
  private final Relation.Table table;
  private final int column;
  private boolean isUsed;

  private TieBreakers(Relation.Table table, int column) {
    this.table = table;
    this.column = column;
  }

  static boolean include(Rel plan, Relation.Table table, int column) {
    // Rows are compared from their first column on, so no tie outlasts the key.
    if (table.key().filter(key -> key.stream().allMatch(place -> place < column)).isPresent()) {
      return false;
    }
    TieBreakers search = new TieBreakers(table, column);
    var _ = search.placesIn(plan);
    return search.isUsed;
  }

  /** The columns of a step that carry its values. */
  private BitSet placesIn(Rel step) {
    List<BitSet> inputs = Rels.inputs(step).stream().map(this::placesIn).toList();
    BitSet places = new BitSet();
    switch (step) {
      case Rel.Scan scan -> places.set(column, scan.relation().equals(table.id()));
      case Rel.Values _, Rel.Aggregate _ -> {}
      case Rel.Filter _, Rel.Union _, Rel.Partitioned _ -> inputs.forEach(places::or);
      case Rel.Project project -> {
        for (int c = 0; c < project.columns().size(); c++) {
          places.set(c, project.columns().get(c).inputs().intersects(inputs.getFirst()));
        }
      }
      case Rel.Join _, Rel.AsOf _ -> {
        int leftWidth = Rels.inputs(step).getFirst().types().size();
        places.or(inputs.getFirst());
        inputs.getLast().stream().forEach(c -> places.set(leftWidth + c));
      }
    }
    if (step instanceof Rel.Rank || step instanceof Rel.Window || step instanceof Rel.AsOf) {
      isUsed |= !inputs.getLast().isEmpty();
    }
    return places.get(0, step.types().size());
  }
}
