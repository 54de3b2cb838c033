package dev.dunlin.dataflow;

import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;

/**
 * Unwinds an operator's work after one of its expressions has thrown. The operator then halts. Any
 * other exception may mean damaged state, and stops the node.
 */
final class ExpressionFailure extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private static final Meter UNWINDING =
      new Meter() {
        @Override
        public void failed(Object expression, RuntimeException failure) {
          throw new ExpressionFailure(failure);
        }
      };

  ExpressionFailure(RuntimeException cause) {
    super(cause);
  }

  /** Does work that no {@link PassMeter} answers for, and says whether an expression has failed. */
  static boolean interrupts(Runnable work) {
    try {
      return UNWINDING.during(() -> {
        work.run();
        return false;
      });
    } catch (ExpressionFailure failure) {
      MeterHost.current().noteFailure(failure);
      return true;
    }
  }
}
