package dev.dunlin.connect.kafka;

import java.util.Collection;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Saves a shift's progress. Of two reports with one position the later stands, so none may follow
 * the last. Both the shift's thread and its host's call.
 */
final class ProgressReports {
  static final long REPORT_MILLIS = 200;

  /** It puts right what a node that was left behind may have reported. */
  static final long HEARTBEAT_MILLIS = 30_000;

  /** Counted in the host's looks, so that a pause of the whole node raises no alarm. */
  static final long SILENT_LOOKS_MAX = 15_000 / ConnectorHost.LOOK_MILLIS;

  private final Collection<Progress> rows;
  private final LongSupplier node;
  private final Function<List<Progress>, Future<?>> write;
  private List<Progress> reported = List.of();
  private Future<?> reporting = CompletableFuture.completedFuture(true);
  private long reportedAtMillis;
  private long silentLooks;
  private boolean isClosed;

  /** {@code rows} is a live view, which any thread may read. */
  ProgressReports(
      Collection<Progress> rows, LongSupplier node, Function<List<Progress>, Future<?>> write) {
    this.rows = rows;
    this.node = node;
    this.write = write;
  }

  synchronized void sendIfDue() {
    silentLooks = 0;
    boolean isNews =
        !List.copyOf(rows).equals(reported) || reporting.state() == Future.State.FAILED;
    if (isDue(isNews ? REPORT_MILLIS : HEARTBEAT_MILLIS)) {
      var _ = send();
    }
  }

  /** Rows that have no report show as starting. */
  synchronized void sendStarting() {
    silentLooks = 0;
    List<Progress> starting =
        rows.stream().filter(row -> !row.stalled()).map(Progress::unreported).toList();
    if (!starting.isEmpty() && isDue(REPORT_MILLIS)) {
      reported = List.of();
      write(starting);
    }
  }

  /** Once this is closed, the result is a failure. */
  synchronized Future<?> send() {
    silentLooks = 0;
    reported = List.copyOf(rows);
    write(reported.stream().map(row -> row.reportedBy(node.getAsLong())).toList());
    return reporting;
  }

  synchronized void noteWork() {
    silentLooks = 0;
  }

  /** Speaks for a reader that is blocked, and so cannot say that it is. */
  synchronized void watch() {
    if (++silentLooks >= SILENT_LOOKS_MAX
        && !rows.isEmpty()
        && (reported.isEmpty() || !reported.stream().allMatch(Progress::stalled))
        && reporting.isDone()) {
      String cause = "its reader has long been waiting for the cluster or for a server";
      reported =
          rows.stream().map(row -> row.stalled() ? row : row.stalledBy(cause, null)).toList();
      write(reported.stream().map(row -> row.reportedBy(node.getAsLong())).toList());
    }
  }

  synchronized Future<?> sendLast() {
    try {
      return send();
    } finally {
      close();
    }
  }

  synchronized void close() {
    isClosed = true;
  }

  private boolean isDue(long afterMillis) {
    return reporting.isDone() && Shift.nowMillis() - reportedAtMillis >= afterMillis;
  }

  private void write(List<Progress> next) {
    reportedAtMillis = Shift.nowMillis();
    reporting =
        isClosed ? CompletableFuture.failedFuture(new CancellationException()) : write.apply(next);
  }
}
