package dev.dunlin.engine.gateway;

import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.WindowFinder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Tells which rows of a rebuild's difference have left by a retention: those whose time in a column
 * is below a floor.
 */
record ExpiredRows(int column, long floor) {
  /**
   * Empty unless the view shows a table's event time, or a short window of it. Throws if that
   * table's horizon has moved since the epoch.
   */
  static Optional<ExpiredRows> of(Relation.View view, EpochCatalog now, long epoch) {
    List<GroupWindow> times = new WindowFinder(now.catalog()::find).timesIn(view);
    return GroupWindow.leavingWhole(times, GroupWindow.Retentions.in(now.catalog()))
        .filter(time -> now.horizons().forViews().containsKey(time.table()))
        .map(time ->
            now.horizons()
                .at(time.table(), epoch)
                .map(horizon -> new ExpiredRows(time.key(), horizon.floorOf(time.time())))
                .orElseThrow(Violations::notKept));
  }

  Changes namedIn(Changes part) {
    List<ChangeOp> ops = new ArrayList<>(part.ops());
    List<ChangeCause> causes = new ArrayList<>(part.causes());
    for (int row = 0; row < ops.size(); row++) {
      if (ops.get(row) == ChangeOp.DELETE
          && part.rows().column(column) instanceof LongColumn times
          && times.mark(row) == Marks.VALUE
          && times.values()[row] < floor) {
        ops.set(row, ChangeOp.EXPIRE);
        causes.set(row, ChangeCause.EXPIRY);
      }
    }
    return new Changes(
        part.version(), part.queryVersion(), ops, causes, part.rows(), part.complete());
  }
}
