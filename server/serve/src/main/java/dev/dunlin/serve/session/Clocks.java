package dev.dunlin.serve.session;

import dev.dunlin.engine.api.Database;
import java.time.Instant;
import java.time.temporal.ChronoUnit;

/** The time that goes into rows. */
public final class Clocks {
  private Clocks() {}

  /** Rows expire by the cluster's time, so a node whose own clock is wrong must not date them. */
  public static Instant now(Database database) {
    long micros = database.nowMicros();
    return micros == 0 ? Instant.now() : Instant.EPOCH.plus(micros, ChronoUnit.MICROS);
  }
}
