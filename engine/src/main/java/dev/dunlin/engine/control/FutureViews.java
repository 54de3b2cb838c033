package dev.dunlin.engine.control;

import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.VersionClock;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the views that read {@code now()} while most clocks say that their time is over a minute
 * ahead. Either side may be wrong, so the time stays. {@link Rebuilds} brings the views back once
 * the two agree again.
 */
final class FutureViews {
  /** After a pause, the clocks of an epoch or two may have been read long ago. */
  private static final int SETTLING_EPOCHS = 3;

  private final Consumer<BuildOrder> log;
  private long aheadSinceEpoch = Long.MAX_VALUE;
  private @Nullable EpochCatalog reviewed;

  FutureViews(Consumer<BuildOrder> log) {
    this.log = log;
  }

  @SuppressWarnings("ReferenceEquality") // The catalog is the same object until it changes.
  void advance(EpochCatalog epochCatalog, ClusterTime time, long epoch) {
    aheadSinceEpoch =
        epochCatalog.clock().isFarAheadOf(time.latestMicros())
            ? Math.min(aheadSinceEpoch, epoch)
            : Long.MAX_VALUE;
    if (epochCatalog != reviewed && epoch - aheadSinceEpoch >= SETTLING_EPOCHS) {
      reviewed = epochCatalog;
      epochCatalog
          .runningViews()
          .filter(VersionClock::isReadBy)
          .map(view -> new BuildOrder.SuspendView(view.id(), BuildOrder.Cause.TIME_AHEAD))
          .forEach(log);
    }
  }
}
