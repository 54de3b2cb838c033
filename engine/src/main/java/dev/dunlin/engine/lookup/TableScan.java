package dev.dunlin.engine.lookup;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.segment.TimeRange;
import java.util.ArrayList;
import java.util.List;

/**
 * What a plan wants of a table that it scans. The plan still applies its own filters, so a scan may
 * give more.
 *
 * @param condition over the scan's columns. No row matters unless it makes this true
 */
public record TableScan(Rel.Scan scan, Expr condition) {
  /** That of a plan whose steps each have one input. */
  public static TableScan of(Rel fragment) {
    List<Rel> steps = new ArrayList<>(List.of(fragment));
    while (!(steps.getLast() instanceof Rel.Scan)) {
      steps.add(Rels.inputs(steps.getLast()).getFirst());
    }
    Rel.Scan scan = (Rel.Scan) steps.removeLast();
    List<Expr> columns = Ops.identity(scan.types());
    List<Expr> conditions = new ArrayList<>();
    for (Rel step : steps.reversed()) {
      List<Expr> input = columns;
      if (step instanceof Rel.Filter filter) {
        conditions.addAll(Ops.conjuncts(filter.condition().through(input)));
      } else if (step instanceof Rel.Project project
          && project.columns().stream().allMatch(Expr.Input.class::isInstance)) {
        columns = project.columns().stream().map(column -> column.through(input)).toList();
      } else {
        break;
      }
    }
    return new TableScan(scan, Ops.and(conditions));
  }

  /** Bounds of the wanted rows in a column of times, which may be newer than the scan. */
  public TimeRange timesOf(int column) {
    return column < scan.types().size()
        ? timesOf(condition, new Expr.Input(column, scan.types().get(column)))
        : TimeRange.ALL;
  }

  private static TimeRange timesOf(Expr condition, Expr time) {
    if (condition instanceof Expr.Call call && call.function().equals(Ops.OR)) {
      return call.arguments().stream()
          .map(way -> timesOf(way, time))
          .reduce(TimeRange.NONE, TimeRange::union);
    }
    if (condition instanceof Expr.Call call && call.function().equals(Ops.AND)) {
      return call.arguments().stream()
          .map(part -> timesOf(part, time))
          .reduce(TimeRange.ALL, TimeRange::intersection);
    }
    TimeRange times = TimeRange.ALL;
    for (Bound bound : Bound.of(condition, time)) {
      if (bound.limit().cell() instanceof Long limit) {
        times =
            times.intersection(
                bound.isLower() ? TimeRange.since(limit) : new TimeRange(Long.MIN_VALUE, limit));
      }
    }
    return times;
  }
}
