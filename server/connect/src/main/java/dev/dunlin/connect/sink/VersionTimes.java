package dev.dunlin.connect.sink;

import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.VersionWaits;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Collections;
import java.util.List;

/** Dates rising versions by when this node finished them. Its dates never fall. */
final class VersionTimes {
  /** {@code isLate} if the node does not know, so that the true time may be much earlier. */
  record Time(long micros, boolean isLate) {}

  private final List<VersionWaits.Version> recent;
  private final List<Long> numbers;

  /** A cold start runs the last versions before it again, long after their time. */
  private final long firstSinceStart;

  private long lastMicros;

  VersionTimes(Database database, HistoryCommit.Position after) {
    recent = database.versionWaits().recent();
    numbers = recent.stream().map(VersionWaits.Version::number).toList();
    firstSinceStart = database.knownNumbering().spans().getLast().firstVersion();
    lastMicros = after.micros();
  }

  long lastMicros() {
    return lastMicros;
  }

  Time of(long version) {
    int found = Collections.binarySearch(numbers, version);
    int place = found >= 0 ? found : -found - 1;
    // A version is listed only an epoch or two after it has finished.
    boolean isNew = place == recent.size();
    Instant at = isNew ? Instant.now() : recent.get(place).finishedAt();
    lastMicros = Math.max(lastMicros, ChronoUnit.MICROS.between(Instant.EPOCH, at));
    return new Time(
        lastMicros, version < firstSinceStart || (found < 0 && (!isNew || recent.isEmpty())));
  }
}
