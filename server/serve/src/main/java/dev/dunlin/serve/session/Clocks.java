package dev.dunlin.serve.session;

import dev.dunlin.engine.api.Database;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The time that goes into rows. */
public final class Clocks {
  private Clocks() {}

  /** Rows expire by the cluster's time, so a node whose own clock is slow must not date them. */
  public static Instant now(Database database) {
    Instant own = Instant.now();
    Instant agreed = Instant.EPOCH.plus(database.clockMicros(), ChronoUnit.MICROS);
    return own.isBefore(agreed) ? agreed : own;
  }
}
