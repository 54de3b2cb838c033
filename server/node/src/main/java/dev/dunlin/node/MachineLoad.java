package dev.dunlin.node;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * The part of the machine's or container's cores that has lately not been idle. The JDK leaves out
 * the time that the host of a virtual machine has taken, so that is added here.
 */
final class MachineLoad implements DoubleSupplier {
  static final Path LINUX_COUNTERS = Path.of("/proc/stat");

  /** The first line counts ticks by state. The stolen ones are last, but for two repeats. */
  private static final int STATE_COUNT = 8;

  /** It has several callers, and a shorter span has too few ticks. */
  private static final long SPAN_MILLIS_MIN = 500;

  private final DoubleSupplier usedPartOfGiven;
  private final Path counters;
  private final LongSupplier clockMillis;
  private long[] lastTicks;
  private long readAtMillis;
  private double load;

  MachineLoad(DoubleSupplier usedPartOfGiven, Path counters, LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
    readAtMillis = clockMillis.getAsLong();
    this.usedPartOfGiven = usedPartOfGiven;
    this.counters = counters;
    lastTicks = readTicks();
  }

  @Override
  public double getAsDouble() {
    if (clockMillis.getAsLong() - readAtMillis >= SPAN_MILLIS_MIN) {
      readAtMillis = clockMillis.getAsLong();
      load = read();
    }
    return load;
  }

  private double read() {
    long[] ticks = readTicks();
    long all = Arrays.stream(ticks).sum() - Arrays.stream(lastTicks).sum();
    long stolen = ticks[STATE_COUNT - 1] - lastTicks[STATE_COUNT - 1];
    lastTicks = ticks;
    double stolenPart = all > 0 ? Math.clamp((double) stolen / (double) all, 0, 1) : 0;
    return stolenPart + (1 - stolenPart) * usedPartOfGiven.getAsDouble();
  }

  private long[] readTicks() {
    try (BufferedReader lines = Files.newBufferedReader(counters)) {
      String[] cells = lines.readLine().split(" +");
      return Arrays.copyOf(
          Arrays.stream(cells).skip(1).mapToLong(Long::parseLong).toArray(), STATE_COUNT);
    } catch (IOException _) {
      // Only Linux has the file.
      return new long[STATE_COUNT];
    }
  }
}
