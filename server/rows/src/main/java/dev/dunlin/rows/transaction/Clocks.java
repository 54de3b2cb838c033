package dev.dunlin.rows.transaction;

import dev.dunlin.core.Type;
import dev.dunlin.engine.api.Database;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TimeBounds;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import org.jspecify.annotations.Nullable;

/** The time that goes into rows. */
public final class Clocks {
  private Clocks() {}

  /** Rows expire by the cluster's time, so a node whose own clock is wrong must not date them. */
  public static Instant now(Database database) {
    long micros = database.nowMicros();
    return micros == 0 ? Instant.now() : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }

  /** What a function gives at a time, if it is one that tells the time. */
  public static @Nullable Expr ofTheMoment(String name, Instant now) {
    return TimeBounds.call(name, literal(now)).orElse(null);
  }

  public static Expr literal(Instant instant) {
    Duration sinceEpoch = Duration.between(Instant.EPOCH, instant);
    return new Expr.Literal(
        Type.TIMESTAMPTZ, sinceEpoch.dividedBy(ChronoUnit.MICROS.getDuration()));
  }
}
