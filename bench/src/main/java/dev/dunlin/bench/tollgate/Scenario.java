package dev.dunlin.bench.tollgate;

import java.util.Locale;

/** What happens on top of the usual mix of inputs. */
public enum Scenario {
  STEADY,

  /** One merchant makes a third of all events, and every minute another takes over. */
  HOT_ROOT,

  /** One merchant's share of all events climbs from 1% to 35% in two minutes. */
  DRIFT,

  /** Cards with many payments are corrected. */
  STORM,

  /** Queries are added, replaced and dropped, and nodes restart meanwhile. */
  CHURN,
  /** Nodes fail, return, join and leave, one after another. */
  FAULTS,

  /** The steady state, in which as many payments expire as arrive. See {@link Model}. */
  HOUR_SIX,
  /** The same with nothing shrunk, and an analyst at work. See {@link TrueSize}. */
  TRUE_SIZE;

  public static Scenario named(String name) {
    for (Scenario scenario : values()) {
      if (scenario.label().equals(name)) {
        return scenario;
      }
    }
    throw new IllegalArgumentException(
        "there is no scenario \""
            + name
            + "\": choose steady, hot-root, drift, storm, churn, faults, hour-six or true-size");
  }

  public String label() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}
