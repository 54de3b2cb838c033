package dev.dunlin.dataflow.legacy;

import dev.dunlin.plan.Relation;

/**
 * Chooses how the views of format 4 are planned again. Logged orders name operators by number, and
 * the numbers depend on which operators share a stage. With other numbers a build would never end
 * in the replay, the definitions after it would be rejected, and tables would get each other's ids.
 *
 * <p>Format 4 had one stage for all tables. But format 5 planned those views with its own stages,
 * and then logged orders for that plan. So the choice follows the release that last ran the
 * cluster.
 */
public final class Format4Stages {
  private static final ScopedValue<Boolean> ARE_KEPT = ScopedValue.newInstance();

  private Format4Stages() {}

  /** Runs what applies a cluster's notices. */
  public static void keepIf(boolean cameFromFormat4, Runnable planning) {
    ScopedValue.where(ARE_KEPT, cameFromFormat4).run(planning);
  }

  public static boolean areKeptFor(int planVersion) {
    return planVersion == Relation.View.FIRST_PLAN_VERSION && ARE_KEPT.orElse(false);
  }
}
