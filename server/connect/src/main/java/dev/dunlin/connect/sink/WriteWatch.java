package dev.dunlin.connect.sink;

import dev.dunlin.connect.upstream.UpstreamDatabase;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Watches a delivery to PostgreSQL from a second connection. A statement may rightly take minutes,
 * so only the database can tell one that works from a link that has fallen silent.
 */
final class WriteWatch implements AutoCloseable {
  private static final Duration PAUSE = Duration.ofSeconds(5);
  private static final int SILENT_LOOKS_MAX = 6;
  private static final String LOCKED = "locked";
  private static final String WORKING = "working";

  /**
   * A session that waits for its client gives the time at which it last began or ended anything.
   */
  private static final String STATE =
      """
      SELECT CASE WHEN wait_event_type = 'Lock' THEN 'locked'
        WHEN wait_event_type = 'Client' AND state <> 'disabled' THEN state_change::text ELSE 'working' END
      FROM pg_stat_activity WHERE application_name = ? AND usename = session_user\
      """;

  private final SinkHost host;
  private final Connection watched;
  private final String writerName;
  private final Thread thread;

  /** It is odd while the writer waits for changes, and so owes the database the next statement. */
  private final AtomicLong steps = new AtomicLong();

  private boolean isClosed;

  WriteWatch(SinkHost host, Connection watched, String writerName) {
    this.host = host;
    this.watched = watched;
    this.writerName = writerName;
    thread = Thread.startVirtualThread(this::run);
  }

  /** The link may be silent while the writer does this. */
  <T> T excusing(Supplier<T> wait) {
    steps.incrementAndGet();
    try {
      return wait.get();
    } finally {
      steps.incrementAndGet();
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    thread.interrupt();
  }

  private void run() {
    try {
      String last = "";
      for (int silentLooks = 0; silentLooks < SILENT_LOOKS_MAX; ) {
        Thread.sleep(PAUSE);
        String state = look();
        long step = steps.get();
        boolean isQuiet = !state.equals(LOCKED) && !state.equals(WORKING) && step % 2 == 0;
        silentLooks = isQuiet && last.equals(step + " " + state) ? silentLooks + 1 : 0;
        last = step + " " + state;
        if (state.equals(LOCKED)) {
          report("a write to PostgreSQL waits for a lock");
        } else if (silentLooks > 0) {
          report("the connection to PostgreSQL has fallen silent");
        } else {
          host.noteWork();
        }
      }
      watched.abort(Runnable::run);
    } catch (InterruptedException | SQLException _) {
      // The delivery has ended.
    }
  }

  /** Empty if the session is gone, or the database cannot be reached. */
  private String look() {
    try (Connection own = new UpstreamDatabase(host.connector()).connect()) {
      return new TargetDatabase(own).run(STATE, writerName).orElse("");
    } catch (SQLException failure) {
      // A database that refuses one more connection may well be at work on the first.
      return failure.getCause() instanceof IOException ? "" : WORKING;
    }
  }

  private synchronized void report(String cause) {
    if (!isClosed) {
      host.reportWaiting(cause);
    }
  }
}
