package dev.dunlin.connect.subscription;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The connection on which a reader asks about the transactions that it has received. A commit is
 * sent before queries see it, for as long as it waits for a synchronous standby.
 */
final class PublisherSession implements AutoCloseable {
  private static final long RELEASE_AFTER_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  private final ReaderHost host;
  private final Publisher publisher;
  private final Runnable confirmReceived;
  private @Nullable Connection connection;

  PublisherSession(ReaderHost host, Runnable confirmReceived) {
    this.host = host;
    this.confirmReceived = confirmReceived;
    publisher = new Publisher(host.connector());
  }

  Connection connection() throws SQLException {
    if (connection == null) {
      connection = publisher.connect();
    }
    return connection;
  }

  /**
   * If the subscription itself is the standby, each would wait for the other. It then confirms what
   * it has not saved yet. Should this try fail, the next finds a gap, and asks for a refresh.
   */
  void awaitVisible(Collection<Integer> transactions) throws SQLException {
    long startNanos = System.nanoTime();
    String running = "SELECT FROM pg_locks WHERE transactionid = ANY (?::xid[])";
    while (!Publisher.query(connection(), running, array(transactions)).isEmpty()) {
      long waitedNanos = System.nanoTime() - startNanos;
      if (waitedNanos > WAIT_NANOS_MAX) {
        throw Stalls.of(
            "a commit in the database waits for a standby",
            "The subscription goes on once queries there see it.");
      }
      if (waitedNanos > RELEASE_AFTER_NANOS && Publisher.mayBeStandby(connection())) {
        confirmReceived.run();
      }
      host.checkRunning();
      ReplicationStream.pause();
    }
  }

  /** Of oids or transactions' ids, as PostgreSQL reads it. */
  static String array(Collection<? extends Number> ids) {
    return ids.stream()
        .map(id -> Integer.toUnsignedString(id.intValue()))
        .distinct()
        .collect(Collectors.joining(",", "{", "}"));
  }

  @Override
  public void close() throws SQLException {
    if (connection != null) {
      connection.close();
    }
  }
}
