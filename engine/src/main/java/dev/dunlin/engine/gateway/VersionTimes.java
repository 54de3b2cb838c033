package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.Horizons;
import dev.dunlin.engine.machine.catalog.VersionClock;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.GroupWindow;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.UnaryOperator;

/** The times of the version that a query reads. One that is no longer known is NULL. */
record VersionTimes(long epoch, VersionClock clock, Horizons horizons, Catalog catalog) {
  static final VersionTimes NONE =
      new VersionTimes(0, VersionClock.NONE, Horizons.NONE, CatalogVersion.EMPTY);

  /** Whether a query's plan depends on its version, or on that version's times. */
  static boolean matterTo(Query query) {
    boolean[] isFound = {hasWindows(query.rows())};
    UnaryOperator<Expr> search =
        expr ->
            expr.mapLeaves(leaf -> {
              isFound[0] |=
                  leaf instanceof Expr.ReadVersion
                      || leaf instanceof Expr.VersionTime
                      || leaf instanceof Expr.TableHorizon;
              return leaf;
            });
    var _ = Rels.mapExpressions(query.rows(), search);
    var _ = query.order().stream().map(key -> key.map(search)).toList();
    return isFound[0];
  }

  private static boolean hasWindows(Rel rel) {
    return (rel instanceof Rel.Aggregate groups && !groups.windows().isEmpty())
        || Rels.inputs(rel).stream().anyMatch(VersionTimes::hasWindows);
  }

  /** The literal for a leaf that stands for one of them, or else that leaf. */
  Expr valueOf(Expr leaf) {
    return switch (leaf) {
      case Expr.VersionTime _ -> {
        OptionalLong micros = clock.timeOf(epoch);
        yield new Expr.Literal(leaf.type(), micros.isPresent() ? micros.getAsLong() : null);
      }
      case Expr.TableHorizon(int table, boolean isStart, Type type) ->
          new Expr.Literal(
              type,
              horizons
                  .at(new RelationId(table), epoch)
                  .map(horizon -> isStart ? horizon.startMicros() : horizon.micros())
                  .filter(micros -> micros != Long.MIN_VALUE)
                  .orElse(null));
      default -> leaf;
    };
  }

  /** A transaction computes views from their queries. Those lack the same windows as the views. */
  Rel withoutLeftWindows(Rel rel) {
    Rel rows = Rels.map(rel, this::withoutLeftWindows, expr -> expr);
    List<GroupWindow> windows = GroupWindow.of(rows);
    if (windows.isEmpty()) {
      return rows;
    }
    GroupWindow window =
        GroupWindow.leavingWhole(windows, GroupWindow.Retentions.in(catalog)).orElse(null);
    if (window == null) {
      return rows;
    }
    long floor =
        horizons
            .at(window.table(), epoch)
            .map(horizon -> horizon.floorOf(window.time()))
            .orElse(Long.MIN_VALUE);
    if (floor == Long.MIN_VALUE) {
      return rows;
    }
    List<Expr> keys = rows instanceof Rel.Rank rank ? rank.partition() : Ops.identity(rows.types());
    Expr key = keys.get(window.key());
    Expr stays = Functions.call(">", List.of(key, new Expr.Literal(key.type(), floor - 1)));
    return new Rel.Filter(rows, Functions.call(Ops.OR, List.of(stays, Ops.isNull(key))));
  }
}
