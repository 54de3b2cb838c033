package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.serve.room.Turns;
import java.util.function.Supplier;

/** Meters what a statement computes on its session's own thread, and stops it at a cancel. */
final class SessionMeter extends Turns {
  private final Session session;
  private final Runnable whenLong;
  private boolean isLong;
  private long heldBytes;

  private SessionMeter(Session session, Runnable whenLong) {
    this.session = session;
    this.whenLong = whenLong;
  }

  /** For constants. A statement's time-out has not begun while it is bound. */
  static <T> T binding(Session session, Supplier<T> work) {
    return new SessionMeter(session, session::beginStatement).during(work);
  }

  /** For checks, RETURNING, and the writes of a transaction. */
  static <T> T running(Session session, Supplier<T> work) {
    return new SessionMeter(session, () -> {}).during(work);
  }

  @Override
  public void checkWithinValue() {
    if (yieldIfDue() && !isLong) {
      isLong = true;
      whenLong.run();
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
      throw new SqlException(SqlState.LIMIT_EXCEEDED, "a value is too large to compute");
    }
  }
}
