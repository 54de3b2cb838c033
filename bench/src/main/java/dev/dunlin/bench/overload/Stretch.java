package dev.dunlin.bench.overload;

import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;

/**
 * What became of the writes that were answered in some time. Rates are in rows a second.
 *
 * @param shownMillis the 99th percentile, from a write's acknowledgment to its result at a
 *     subscriber
 * @param sentToShownMillis the same from its sending, so with its wait for room
 */
record Stretch(long offered, long saved, long shownMillis, long sentToShownMillis) {
  static Stretch of(
      List<Flood.Answer> all, long fromNanos, long toNanos, LongUnaryOperator shownNanosOfVersion) {
    List<Flood.Answer> answered =
        all.stream()
            .filter(
                answer -> answer.answeredNanos() >= fromNanos && answer.answeredNanos() < toNanos)
            .toList();
    List<Flood.Answer> saved = answered.stream().filter(answer -> answer.version() > 0).toList();
    double rowsPerSecondEach = Flood.WRITE_ROWS * 1e9 / (double) (toNanos - fromNanos);
    return new Stretch(
        Math.round(answered.size() * rowsPerSecondEach),
        Math.round(saved.size() * rowsPerSecondEach),
        p99Millis(
            saved, each -> shownNanosOfVersion.applyAsLong(each.version()) - each.answeredNanos()),
        p99Millis(
            saved, each -> shownNanosOfVersion.applyAsLong(each.version()) - each.sentNanos()));
  }

  private static long p99Millis(List<Flood.Answer> saved, ToLongFunction<Flood.Answer> nanos) {
    return saved.stream()
            .mapToLong(nanos)
            .sorted()
            .skip(saved.size() * 99L / 100)
            .findFirst()
            .orElse(0)
        / 1_000_000;
  }
}
