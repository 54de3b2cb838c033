package dev.dunlin.engine.machine.catalog;

import dev.dunlin.plan.QueryVersions;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * How far back the catalog remembers replaced query versions, over all its views. Each is the
 * position up to which those that gave way are forgotten: altogether, or only their texts.
 */
record PastVersions(long endedThrough, long sqlEndedThrough) {
  private static final int KEPT_MAX = 10_000;
  private static final int SQL_CHARS_MAX = 4_000_000;

  private record Past(long end, int sqlChars) {}

  static PastVersions beyondLimits(List<QueryVersions> all) {
    List<Past> newestFirst =
        all.stream()
            .flatMap(versions ->
                IntStream.range(0, versions.entries().size() - 1)
                    .mapToObj(place ->
                        new Past(
                            versions.end(place),
                            versions.entries().get(place).sql().map(String::length).orElse(0))))
            .sorted(Comparator.comparingLong(Past::end).reversed())
            .toList();
    long chars = 0;
    long sqlEndedThrough = 0;
    for (Past past : newestFirst) {
      chars += past.sqlChars();
      if (chars > SQL_CHARS_MAX) {
        sqlEndedThrough = past.end();
        break;
      }
    }
    return new PastVersions(
        newestFirst.size() > KEPT_MAX ? newestFirst.get(KEPT_MAX).end() : 0, sqlEndedThrough);
  }
}
