package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.dataflow.Plan;
import dev.dunlin.dataflow.Planner;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import java.util.HashSet;
import java.util.Set;

/** Plans new views apart from all others. One that was logged would fail on every replay. */
public final class ViewVetting {
  private ViewVetting() {}

  /** Throws if the engine could not carry the change out. */
  public static void check(ViewChange change, CatalogVersion catalog, Plan live) {
    Planner planner = live.newTrialPlanner();
    Set<RelationId> added = new HashSet<>();
    for (Relation.View view : change.views()) {
      added.add(view.id());
      addWithInputs(view, change, catalog, planner, added);
    }
    var _ = planner.plan();
    WireWriter catalogSnapshot = new WireWriter();
    planner.write(catalogSnapshot);
    var _ = SharedPlanner.read(new WireReader(catalogSnapshot.toBytes()));
  }

  private static void addWithInputs(
      Relation.View view,
      ViewChange change,
      CatalogVersion catalog,
      Planner planner,
      Set<RelationId> added) {
    for (RelationId id : Rels.relations(view.query())) {
      if (added.add(id) && catalog.require(id) instanceof Relation.View input) {
        addWithInputs(input, change, catalog, planner, added);
      }
    }
    Relation.View prepared = change.prepare(view, catalog, planner);
    Meter.current().check();
    planner.add(prepared);
    Meter.current().check();
  }
}
