package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.rows.room.Turns;
import java.util.function.Supplier;

/** Meters what a statement computes on its session's own thread, and stops it at a cancel. */
final class SessionMeter extends Turns {
  private final Session session;
  private final boolean isBinding;
  private boolean isLong;
  private long heldBytes;

  private SessionMeter(Session session, boolean isBinding) {
    this.session = session;
    this.isBinding = isBinding;
  }

  /** For constants. A statement's time-out has not begun while it is bound. */
  static <T> T binding(Session session, Supplier<T> work) {
    session.constants().close();
    return new SessionMeter(session, true).during(work);
  }

  /** For checks, RETURNING, and the writes of a transaction. */
  static <T> T running(Session session, Supplier<T> work) {
    return new SessionMeter(session, false).during(work);
  }

  /** For the trial of a definition's views, which goes on even if its client has left. */
  static <T> T planning(Session session, Supplier<T> work) {
    return new Turns() {
      @Override
      public void check() {
        super.check();
        session.waiter().checkCanceled();
      }
    }.during(work);
  }

  @Override
  public void computed(Object call, int rowCount, long nanos, long grownBytes) {
    if (isBinding && grownBytes > 0) {
      session.constants().take(grownBytes);
    }
    super.computed(call, rowCount, nanos, grownBytes);
  }

  @Override
  public void checkWithinValue() {
    if (yieldIfDue() && !isLong) {
      isLong = true;
      if (isBinding) {
        session.beginStatement();
      }
    }
    if (isLong) {
      session.waiter().checkCanceled();
      session.waiter().checkPresent();
    }
  }

  @Override
  public void charge(long bytes) {
    heldBytes += bytes;
    if (bytes > 0 && heldBytes > session.memory().copyBytesMax()) {
      throw new SqlException(SqlState.LIMIT_EXCEEDED, "a value is too large to compute")
          .withDetail(
              "A statement may hold %d MB while it computes, which is a sixth of the node's heap. Split the expression, or give the nodes more memory."
                  .formatted(session.memory().copyBytesMax() >> 20));
    }
  }
}
