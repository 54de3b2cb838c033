package dev.dunlin.engine.control;

import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.VersionClock;
import dev.dunlin.engine.machine.protocol.BuildOrder;
import dev.dunlin.engine.machine.protocol.ClusterTime;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Suspends the views that read {@code now()} while most clocks say that their time is far in the
 * future. Either side may be wrong, so the time stays. {@link Rebuilds} brings the views back once
 * the two agree again.
 */
final class FutureViews {
  private final Consumer<BuildOrder> log;
  private @Nullable EpochCatalog reviewed;

  FutureViews(Consumer<BuildOrder> log) {
    this.log = log;
  }

  @SuppressWarnings("ReferenceEquality") // The catalog is the same object until it changes.
  void advance(EpochCatalog epochCatalog, ClusterTime time) {
    if (epochCatalog != reviewed && epochCatalog.clock().isFarAheadOf(time.latestMicros())) {
      reviewed = epochCatalog;
      epochCatalog
          .runningViews()
          .filter(VersionClock::isReadBy)
          .map(view -> new BuildOrder.SuspendView(view.id(), BuildOrder.Cause.FUTURE_TIME))
          .forEach(log);
    }
  }
}
