package dev.dunlin.engine.waits;

import dev.dunlin.engine.api.VersionWaits.Wait;
import dev.dunlin.engine.machine.protocol.Routes;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Says in an owner's log why results are late. Its own long steps show who is slow, and the rows
 * that come last show which shard had no quick runner. Each kind of line comes at most once in 5 s.
 */
public final class LateLog {
  private static final long LATE_MILLIS = 600;
  private static final long GAP_MILLIS = 5_000;

  private final LongSupplier nowMillis;
  private final Consumer<String> log;
  private long nextStepAtMillis = Long.MIN_VALUE;
  private long nextRowsAtMillis = Long.MIN_VALUE;

  public LateLog(LongSupplier nowMillis, Consumer<String> log) {
    this.nowMillis = nowMillis;
    this.log = log;
  }

  /**
   * This node has finished an epoch, so long after it began to close.
   *
   * @param sparesFinished the last epoch that a spare of its shard has finished, or 0
   */
  public void finished(long epoch, long millis, Wait longest, long sparesFinished, int buildCount) {
    if (longest.millis() >= LATE_MILLIS && nowMillis.getAsLong() >= nextStepAtMillis) {
      nextStepAtMillis = nowMillis.getAsLong() + GAP_MILLIS;
      log.accept(
          "epoch %d took %d ms here, and %d of those in the step \"%s\" of node %d%s. %s, and %d builds are under way"
              .formatted(
                  epoch,
                  millis,
                  longest.millis(),
                  longest.step().label(),
                  longest.node().number(),
                  longest.route().isPresent()
                      ? ", for " + Routes.label(longest.route().getAsInt())
                      : "",
                  sparesFinished == 0 ? "No spare runs" : "A spare is at epoch " + sparesFinished,
                  buildCount));
    }
  }

  /** The first copy of a shard's rows has come so long after those of all other senders. */
  public void cameLast(String ownerAddress, int route, long epoch, long millis) {
    if (millis >= LATE_MILLIS && nowMillis.getAsLong() >= nextRowsAtMillis) {
      nextRowsAtMillis = nowMillis.getAsLong() + GAP_MILLIS;
      log.accept(
          "epoch %d waited %d ms on the route \"%s\" for %s, and for any spare of it"
              .formatted(epoch, millis, Routes.label(route), ownerAddress));
    }
  }
}
