package dev.dunlin.connect.subscription;

import dev.dunlin.plan.connect.Connector;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/**
 * Lets the database's commits return while a subscription that is its synchronous standby reads
 * nothing. It confirms them on a physical stream, which has no slot. The subscription's own slot
 * therefore stays, and keeps those transactions for it.
 */
final class CommitRelease implements AutoCloseable {
  /** A standby that works has confirmed a commit by then, so this is not taken in its place. */
  private static final Duration WAIT = Duration.ofSeconds(1);

  private final Thread thread;

  /** It goes on until it is closed. */
  CommitRelease(Connector subscription) {
    thread =
        Thread.startVirtualThread(() -> {
          while (pause()) {
            once(subscription);
          }
        });
  }

  static void once(Connector subscription) {
    Publisher publisher = new Publisher(subscription);
    try (Connection connection = publisher.connect()) {
      if (Publisher.mayBeStandby(connection)) {
        confirmAll(publisher);
      }
    } catch (SQLException | RuntimeException _) {
      // The reader reports a database that cannot be used, and this is tried again.
    }
  }

  private static void confirmAll(Publisher publisher) throws SQLException {
    try (Connection connection = publisher.connectForReplication()) {
      LogSequenceNumber end = LogSequenceNumber.valueOf(Publisher.flushedPosition(connection));
      if (!pause()) {
        return;
      }
      PGReplicationStream stream =
          connection
              .unwrap(PGConnection.class)
              .getReplicationAPI()
              .replicationStream()
              .physical()
              .withStartPosition(end)
              .withAutomaticFlush(false)
              .start();
      stream.setFlushedLSN(end);
      stream.setAppliedLSN(end);
      // It counts as a standby only once the database has sent it all of its WAL.
      for (long start = System.nanoTime(); System.nanoTime() - start < WAIT.toNanos() / 4; ) {
        if (stream.readPending() == null) {
          stream.forceUpdateStatus();
          ReplicationStream.pause();
        }
      }
      stream.forceUpdateStatus();
    }
  }

  /** Says false if the thread was interrupted. */
  private static boolean pause() {
    try {
      Thread.sleep(WAIT);
      return true;
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return false;
    }
  }

  @Override
  public void close() {
    thread.interrupt();
  }
}
