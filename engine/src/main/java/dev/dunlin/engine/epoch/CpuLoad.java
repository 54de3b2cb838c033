package dev.dunlin.engine.epoch;

import java.util.function.LongSupplier;

/** The part of its cores that this node has used in about the last second. */
final class CpuLoad {
  /** Above this, results lose more by queueing for a core than they gain by short epochs. */
  private static final double BUSY_PART = 0.8;

  private static final long SAMPLE_MILLIS = 200;
  private static final double AVERAGED_MILLIS = 1_000;

  private final LongSupplier cpuMillisPerCore;
  private long sampledAtMillis;
  private long sampledCpuMillis;
  private double part;

  CpuLoad(LongSupplier cpuMillisPerCore, long nowMillis) {
    this.cpuMillisPerCore = cpuMillisPerCore;
    sampledAtMillis = nowMillis;
    sampledCpuMillis = cpuMillisPerCore.getAsLong();
  }

  boolean isHigh(long nowMillis) {
    long millis = nowMillis - sampledAtMillis;
    if (millis >= SAMPLE_MILLIS) {
      long usedMillis = cpuMillisPerCore.getAsLong() - sampledCpuMillis;
      sampledAtMillis = nowMillis;
      sampledCpuMillis += usedMillis;
      double weight = Math.min(1, (double) millis / AVERAGED_MILLIS);
      part += weight * ((double) usedMillis / (double) millis - part);
    }
    return part > BUSY_PART;
  }
}
