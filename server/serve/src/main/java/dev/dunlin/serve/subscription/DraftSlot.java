package dev.dunlin.serve.subscription;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A temporary slot that stands for a new one until its statement is logged, so that a node which
 * dies leaves none behind. Only its own session copies it to the lasting slot. A drop first ends
 * that session, so no copy can follow the drop.
 */
final class DraftSlot implements AutoCloseable {
  private static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);

  final String slot;

  private final String draft;
  private final Connection connection;

  /** False if the same statement, on another node, has made it. */
  private final boolean isOwn;

  DraftSlot(Connector subscription) throws SQLException {
    Publisher publisher = of(subscription);
    slot = new Publisher(subscription).slot();
    draft = publisher.slot();
    connection = publisher.connect();
    try {
      // A node that is frozen or cut off does not close its connection.
      Publisher.execute(connection, "SET idle_session_timeout = '10min'");
      isOwn = publisher.createTemporarySlot(connection, slot);
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  /** Its slot is the draft of the subscription's. */
  static Publisher of(Connector subscription) {
    String name = new Publisher(subscription).slot() + "_draft";
    return new Publisher(subscription.with(Map.of(Option.SLOT, name)));
  }

  /** A reader starts as soon as the statement is logged, which is before its slot is there. */
  static void awaitEnd(ReaderHost host, Connection connection) throws SQLException {
    long startNanos = System.nanoTime();
    while (of(host.connector()).hasSlot(connection)) {
      if (System.nanoTime() - startNanos > WAIT_NANOS_MAX) {
        throw Stalls.of(
            "its replication slot is still being made", "That waits for open transactions.");
      }
      host.checkRunning();
      ReplicationStream.pause();
    }
  }

  /** Call once the catalog names the slot. */
  void keep() throws SQLException {
    if (isOwn) {
      var _ =
          Publisher.query(
              connection, "SELECT pg_copy_logical_replication_slot(?, ?, false)", draft, slot);
      var _ = Publisher.query(connection, "SELECT pg_drop_replication_slot(?)", draft);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }
}
