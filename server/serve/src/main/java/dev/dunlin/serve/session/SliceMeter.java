package dev.dunlin.serve.session;

import dev.dunlin.core.meter.Meter;

/**
 * Charges the current meter for the long values that one slice of rows makes, until it is closed.
 */
final class SliceMeter extends Meter implements AutoCloseable {
  private final Meter outer = Meter.current();
  private long madeBytes;

  long madeBytes() {
    return madeBytes;
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    copied(grownBytes);
    outer.computed(call, rowCount, nanos, grownBytes);
  }

  @Override
  public void copied(long bytes) {
    madeBytes += bytes;
    outer.charge(bytes);
  }

  @Override
  public void checkWithinValue() {
    outer.checkWithinValue();
  }

  @Override
  public void charge(long bytes) {
    outer.charge(bytes);
  }

  @Override
  public void close() {
    outer.charge(-madeBytes);
  }
}
