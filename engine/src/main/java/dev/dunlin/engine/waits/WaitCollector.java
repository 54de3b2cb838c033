package dev.dunlin.engine.waits;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.Section;
import dev.dunlin.engine.api.VersionWaits;
import dev.dunlin.engine.api.VersionWaits.Wait;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;

/**
 * Puts this node's longest steps in its barriers, and takes all nodes' from them. A version is
 * published once every owner has reported on it, so all of them publish the same step.
 */
public final class WaitCollector implements StepTimer.Listener {
  /** Another node may replay for long, and reports on no epoch until it is done. */
  private static final int UNSETTLED_MAX = 1_024;

  private record Finished(long epoch, Instant at, long millis) {}

  private final NodeId self;
  private final InstantSource calendar;
  private final LongUnaryOperator versionOf;
  private final VersionWaits published;
  private final Deque<Finished> unsettled = new ArrayDeque<>();
  private final NavigableMap<Long, Wait> longest = new TreeMap<>();
  private WaitReport unsent = new WaitReport();
  private long finished;

  public WaitCollector(
      NodeId self, InstantSource calendar, LongUnaryOperator versionOf, VersionWaits published) {
    this.self = self;
    this.calendar = calendar;
    this.versionOf = versionOf;
    this.published = published;
  }

  @Override
  public void finished(long epoch, long millis, Wait own) {
    finished = epoch;
    unsent.add(epoch, own);
    unsettled.addLast(new Finished(epoch, calendar.instant(), millis));
    if (unsettled.size() > UNSETTLED_MAX) {
      unsettled.removeFirst();
    }
  }

  /** What to add to this node's next barrier. */
  public Section takeReport() {
    WaitReport report = unsent;
    unsent = new WaitReport();
    report.through = finished;
    return report.toSection();
  }

  /** Takes a barrier that has come from all owners. */
  public void heard(List<Section> barrier) {
    for (Section section : barrier) {
      if (section.lane() == WaitReport.LANE) {
        settle(WaitReport.of(section));
      }
    }
  }

  private void settle(WaitReport report) {
    report.longest.forEach((epoch, wait) -> longest.merge(epoch, wait, WaitReport::longer));
    while (!unsettled.isEmpty() && unsettled.getFirst().epoch() <= report.through) {
      Finished own = unsettled.removeFirst();
      Wait wait = longest.get(own.epoch());
      if (wait != null) {
        long version = versionOf.applyAsLong(own.epoch());
        published.add(new VersionWaits.Version(version, own.at(), own.millis(), wait), self);
      }
    }
    longest.headMap(report.through, true).clear();
    while (longest.size() > UNSETTLED_MAX) {
      longest.pollFirstEntry();
    }
  }
}
