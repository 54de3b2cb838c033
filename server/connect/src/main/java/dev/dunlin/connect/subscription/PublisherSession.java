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
  private static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  private final ReaderHost host;
  private final Publisher publisher;
  private @Nullable Connection connection;

  PublisherSession(ReaderHost host) {
    this.host = host;
    publisher = new Publisher(host.connector());
  }

  Connection connection() throws SQLException {
    if (connection == null) {
      connection = publisher.connect();
    }
    return connection;
  }

  void awaitVisible(Collection<Integer> transactions) throws SQLException {
    long startNanos = System.nanoTime();
    String running = "SELECT FROM pg_locks WHERE transactionid = ANY (?::xid[])";
    while (!Publisher.query(connection(), running, array(transactions)).isEmpty()) {
      if (System.nanoTime() - startNanos > WAIT_NANOS_MAX) {
        throw Stalls.of(
            "a commit in the database waits for a standby",
            "The subscription goes on once queries there see it.");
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
