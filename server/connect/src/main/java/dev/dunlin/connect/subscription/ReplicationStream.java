package dev.dunlin.connect.subscription;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** The messages of a subscription's replication slot. It ends when its connection is closed. */
final class ReplicationStream {
  private static final long KEEP_ALIVE_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long IDLE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** Each keep-alive asks for an answer. */
  private static final long SILENCE_SECONDS_MAX = 60;

  private static final long SILENCE_SECONDS_USUAL_MAX = 10;

  private final ReaderHost host;
  private final GuardedSocket socket;
  private final PGReplicationStream stream;
  private boolean isSilent;

  /** PostgreSQL starts at the slot's confirmed position, if that is later than the given one. */
  ReplicationStream(Connection replication, ReaderHost host, long position) throws SQLException {
    this.host = host;
    Connector subscription = host.connector();
    socket = GuardedSocket.under(replication);
    stream =
        replication
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(new Publisher(subscription).slot())
            .withStartPosition(LogSequenceNumber.valueOf(position))
            .withAutomaticFlush(false)
            .withStatusInterval(1, TimeUnit.SECONDS)
            .withSlotOption("proto_version", 1)
            // The driver puts this between single quotes as it is.
            .withSlotOption(
                "publication_names",
                PublishedTable.quoted(subscription.option(Option.PUBLICATION).orElseThrow())
                    .replace("'", "''"))
            .start();
    Thread.startVirtualThread(this::keepAlive);
  }

  /** Null if no message has arrived. Call {@link #pause} before asking again. */
  synchronized @Nullable ByteBuffer poll() throws SQLException {
    ByteBuffer message = stream.readPending();
    if (message == null && socket.silenceNanos() > TimeUnit.SECONDS.toNanos(SILENCE_SECONDS_MAX)) {
      throw new SQLException("It has sent nothing for %d s.".formatted(SILENCE_SECONDS_MAX));
    }
    boolean wasSilent = isSilent;
    isSilent =
        message == null
            && socket.silenceNanos() > TimeUnit.SECONDS.toNanos(SILENCE_SECONDS_USUAL_MAX);
    if (isSilent && !wasSilent) {
      host.reportWaiting("its reader has long been waiting for the database, which is silent");
    }
    return message;
  }

  /** Whether the last poll has found it so, which then shows as a stall. */
  boolean isSilent() {
    return isSilent;
  }

  static void pause() {
    LockSupport.parkNanos(IDLE_NANOS);
  }

  /** Between transactions, this is the end of the last commit or the position of a keep-alive. */
  long received() {
    return stream.getLastReceiveLSN().asLong();
  }

  /** Lets the database release its WAL before this position. */
  void confirm(long position) {
    stream.setFlushedLSN(LogSequenceNumber.valueOf(position));
    stream.setAppliedLSN(LogSequenceNumber.valueOf(position));
  }

  /**
   * The driver answers the database only inside a read, and a large commit may outlast {@code
   * wal_sender_timeout}.
   */
  private void keepAlive() {
    try {
      while (true) {
        LockSupport.parkNanos(KEEP_ALIVE_NANOS);
        synchronized (this) {
          stream.forceUpdateStatus();
        }
      }
    } catch (SQLException _) {
      // The reader has closed the connection, or meets the same failure at its next read.
    }
  }
}
