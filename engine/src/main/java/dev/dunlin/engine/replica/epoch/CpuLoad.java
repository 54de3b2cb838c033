package dev.dunlin.engine.replica.epoch;

import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Says how busy the CPU has been in about the last second: this node's cores, or its whole machine,
 * which it may share with other nodes, whichever is more.
 */
public final class CpuLoad {
  private static final long SAMPLE_MILLIS = 200;
  private static final double AVERAGED_MILLIS = 1_000;

  /** The machine's load is read from files, which takes far longer. */
  private static final int SAMPLES_FOR_EACH_OF_MACHINE = 5;

  private final LongSupplier cpuMillisPerCore;
  private final DoubleSupplier machineLoad;
  private long sampledAtMillis;
  private long sampledCpuMillis;
  private double part;
  private long sampleCount;
  private double machinePart;

  public CpuLoad(LongSupplier cpuMillisPerCore, DoubleSupplier machineLoad, long nowMillis) {
    this.machineLoad = machineLoad;
    this.cpuMillisPerCore = cpuMillisPerCore;
    sampledAtMillis = nowMillis;
    sampledCpuMillis = cpuMillisPerCore.getAsLong();
  }

  double busyPart(long nowMillis) {
    long millis = nowMillis - sampledAtMillis;
    if (millis >= SAMPLE_MILLIS) {
      long usedMillis = cpuMillisPerCore.getAsLong() - sampledCpuMillis;
      sampledAtMillis = nowMillis;
      sampledCpuMillis += usedMillis;
      double weight = Math.min(1, (double) millis / AVERAGED_MILLIS);
      part += weight * ((double) usedMillis / (double) millis - part);
      if (++sampleCount % SAMPLES_FOR_EACH_OF_MACHINE == 0) {
        machinePart = machineLoad.getAsDouble();
      }
    }
    return Math.max(part, machinePart);
  }
}
