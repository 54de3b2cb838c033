package dev.dunlin.engine.gateway;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.Type;
import dev.dunlin.engine.rules.Horizons;
import dev.dunlin.engine.rules.VersionClock;
import dev.dunlin.expr.Expr;
import java.util.OptionalLong;

/** The times of the version that a query reads. One that is no longer known is NULL. */
record VersionTimes(long epoch, VersionClock clock, Horizons horizons) {
  static final VersionTimes NONE = new VersionTimes(0, VersionClock.NONE, Horizons.NONE);

  /** The literal for a leaf that stands for one of them, or else that leaf. */
  Expr valueOf(Expr leaf) {
    return switch (leaf) {
      case Expr.VersionTime _ -> {
        OptionalLong micros = clock.timeOf(epoch);
        yield new Expr.Literal(leaf.type(), micros.isPresent() ? micros.getAsLong() : null);
      }
      case Expr.TableHorizon(int table, Type type) ->
          new Expr.Literal(type, horizons.at(new RelationId(table), epoch).orElse(null));
      default -> leaf;
    };
  }
}
