package dev.dunlin.dataflow;

import dev.dunlin.core.MalformedException;
import dev.dunlin.core.meter.Meter;
import dev.dunlin.core.meter.MeterHost;
import java.io.UncheckedIOException;

/**
 * Unwinds an operator's work after one of its expressions, or its own code, has thrown. The
 * operator then halts. Any other exception may mean damage to what operators share, and stops the
 * node.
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

  /** What to throw for an exception of one operator's own code. */
  static RuntimeException ofOperator(RuntimeException thrown) {
    return switch (thrown) {
      // A broken invariant, a failed disk or damaged bytes.
      case IllegalStateException _, UncheckedIOException _, MalformedException _ -> thrown;
      case ExpressionFailure _ -> thrown;
      default -> new ExpressionFailure(thrown);
    };
  }

  /** As {@link #interrupts}, for work that changes only one operator's state. */
  static boolean interruptsOperator(Runnable work) {
    return interrupts(() -> {
      try {
        work.run();
      } catch (RuntimeException thrown) {
        throw ofOperator(thrown);
      }
    });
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
