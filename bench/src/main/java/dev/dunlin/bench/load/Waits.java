package dev.dunlin.bench.load;

import dev.dunlin.bench.support.Crew;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import org.HdrHistogram.Histogram;

/** A distribution of waits, in milliseconds. */
public record Waits(long count, double p50, double p99, double p999, double max) {
  static Histogram newHistogram() {
    return new Histogram(3);
  }

  public static Waits of(Collection<Duration> waits) {
    Histogram ticks = newHistogram();
    waits.forEach(wait -> ticks.recordValue(wait.toNanos() / Timeline.TICK_NANOS));
    return of(ticks);
  }

  /** Of all generators together. */
  static Waits of(Histogram own, Crew crew) {
    ByteBuffer bytes = ByteBuffer.allocate(own.getNeededByteBufferCapacity());
    int length = own.encodeIntoByteBuffer(bytes);
    Histogram all = newHistogram();
    for (byte[] encoded : crew.poolBytes(0, Arrays.copyOf(bytes.array(), length))) {
      all.add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0));
    }
    return of(all);
  }

  /** From a histogram of {@link Timeline#TICK_NANOS ticks}. */
  static Waits of(Histogram ticks) {
    double millis = Timeline.TICK_NANOS / 1e6;
    return new Waits(
        ticks.getTotalCount(),
        millis * (double) ticks.getValueAtPercentile(50),
        millis * (double) ticks.getValueAtPercentile(99),
        millis * (double) ticks.getValueAtPercentile(99.9),
        millis * (double) ticks.getMaxValue());
  }
}
