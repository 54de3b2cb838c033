package dev.dunlin.engine.waits;

import dev.dunlin.core.Loop;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.core.disk.ForwardingDisk;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/**
 * A clock for the event loop that stands still in pauses. An overdue tick shows a long pause of any
 * cause. Most garbage collections fall between two ticks, so the collector's own count is used too.
 */
public final class AwakeClock implements LongSupplier {
  private final Loop eventLoop;
  private final LongSupplier onTimeMillis;
  private final LongSupplier collectorMillis;
  private long lastMillis;
  private long lastOnTimeMillis;
  private long lastCollectorMillis;
  private long awakeMillis;

  /** {@code onTimeMillis} stands still while a tick is overdue. */
  public AwakeClock(Loop eventLoop, LongSupplier onTimeMillis, LongSupplier collectorMillis) {
    this.eventLoop = eventLoop;
    this.onTimeMillis = onTimeMillis;
    this.collectorMillis = collectorMillis;
  }

  @Override
  public long getAsLong() {
    long elapsed = eventLoop.nowMillis() - lastMillis;
    // Most readings follow each other too closely for a pause, and need not ask the collector.
    if (elapsed != 0) {
      long onTime = onTimeMillis.getAsLong() - lastOnTimeMillis;
      long collected = collectorMillis.getAsLong() - lastCollectorMillis;
      lastMillis += elapsed;
      lastOnTimeMillis += onTime;
      lastCollectorMillis += collected;
      awakeMillis += Math.max(0, Math.min(onTime, elapsed - collected));
    }
    return awakeMillis;
  }

  /** The same disk. {@code synced} hears how long each sync took by this clock. */
  public Disk timing(Disk disk, LongConsumer synced) {
    return new ForwardingDisk(disk) {
      @Override
      public void sync(Runnable done) {
        long askedAtMillis = getAsLong();
        disk.sync(() -> {
          synced.accept(getAsLong() - askedAtMillis);
          done.run();
        });
      }
    };
  }
}
