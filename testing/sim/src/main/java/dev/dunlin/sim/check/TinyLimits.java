package dev.dunlin.sim.check;

import dev.dunlin.core.meter.MeterHost;
import java.util.random.RandomGenerator;

/**
 * Meters with limits that a few rows pass. Each process gets others, so any answer that rests on a
 * local choice differs between an owner, its shadow and a replay.
 */
public final class TinyLimits extends MeterHost {
  private final long pushBytes;
  private final long passBytes;

  private TinyLimits(long pushBytes, long passBytes) {
    super(MeterHost.current().statementMemory());
    this.pushBytes = pushBytes;
    this.passBytes = passBytes;
  }

  /** Only such as no client can notice. */
  public static TinyLimits unseen(RandomGenerator random) {
    return new TinyLimits(random.nextLong(100, 1_000), Long.MAX_VALUE);
  }

  /** Also such as have views built again. */
  public static TinyLimits flooding(RandomGenerator random) {
    return new TinyLimits(random.nextLong(100, 1_000), random.nextLong(4_000, 40_000));
  }

  @Override
  public long pushBytesMax(long usualBytes) {
    return pushBytes;
  }

  @Override
  public long passBytesMax(long recentBytesMax) {
    return Math.min(passBytes, recentBytesMax);
  }
}
