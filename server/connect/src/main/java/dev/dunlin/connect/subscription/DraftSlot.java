package dev.dunlin.connect.subscription;

import dev.dunlin.core.SqlState;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/**
 * A temporary slot that stands for a new one until its statement is logged, so that a node which
 * dies leaves none behind. Only its own session copies it to the lasting slot. A drop first ends
 * that session, so no copy can follow the drop.
 */
final class DraftSlot implements AutoCloseable {
  private static final long WAIT_NANOS_MAX = TimeUnit.SECONDS.toNanos(10);
  private static final String DUPLICATE_OBJECT = "42710";

  /** Each statement has a draft of its own, since another's node may be gone. */
  private static final String DRAFTS =
      "SELECT slot_name FROM pg_replication_slots WHERE starts_with(slot_name, ? || '_')";

  private static final String LASTING = "SELECT FROM pg_replication_slots WHERE slot_name = ?";

  final String slot;

  private final String draft;
  private final Connection connection;
  private final boolean isMade;

  DraftSlot(Connector subscription) throws SQLException {
    Publisher publisher = new Publisher(subscription);
    slot = publisher.slot();
    draft = "%s_%08x".formatted(slot, ThreadLocalRandom.current().nextInt());
    connection = publisher.connect();
    try {
      isMade = make();
    } catch (SQLException failure) {
      connection.close();
      throw failure;
    }
  }

  /** Says false if the slot is there. */
  private boolean make() throws SQLException {
    if (!Publisher.query(connection, LASTING, slot).isEmpty()) {
      return false;
    }
    // A node that is frozen or cut off does not close its connection.
    Publisher.execute(connection, "SET idle_session_timeout = '10min'");
    try {
      // If this node dies while the slot waits for a transaction, the database then gives it up.
      Publisher.execute(connection, "SET client_connection_check_interval = '100ms'");
    } catch (SQLException failure) {
      // A server on Windows cannot check.
      if (!SqlState.INVALID_PARAMETER.equals(failure.getSQLState())) {
        throw failure;
      }
    }
    var _ =
        Publisher.query(
            connection, "SELECT pg_create_logical_replication_slot(?, 'pgoutput', true)", draft);
    return true;
  }

  /** Call before the slot itself is dropped. */
  static void dropAll(Connector subscription, Connection connection) throws SQLException {
    for (List<String> row :
        Publisher.query(connection, DRAFTS, new Publisher(subscription).slot())) {
      new Publisher(subscription.with(Map.of(Option.SLOT, row.getFirst()))).dropSlot(connection);
    }
  }

  /** A reader starts as soon as the statement is logged, which is before its slot is there. */
  static void awaitEnd(ReaderHost host, Connection connection) throws SQLException {
    String slot = new Publisher(host.connector()).slot();
    long startNanos = System.nanoTime();
    while (!Publisher.query(connection, DRAFTS, slot).isEmpty()) {
      if (System.nanoTime() - startNanos > WAIT_NANOS_MAX) {
        if (!Publisher.query(connection, LASTING, slot).isEmpty()) {
          return;
        }
        throw Stalls.of(
            "its replication slot is still being made", "That waits for open transactions.");
      }
      host.checkRunning();
      ReplicationStream.pause();
    }
  }

  /** Call once the catalog names the slot. */
  void keep() throws SQLException {
    if (!isMade) {
      return;
    }
    try {
      var _ =
          Publisher.query(
              connection, "SELECT pg_copy_logical_replication_slot(?, ?, false)", draft, slot);
    } catch (SQLException failure) {
      if (!DUPLICATE_OBJECT.equals(failure.getSQLState())) {
        throw failure;
      }
    }
  }

  @Override
  public void close() throws SQLException {
    try (connection) {
      // The end of the session would drop it too, but only after the client has had its answer.
      if (isMade && !connection.isClosed()) {
        // An error in the session, such as a copy that came second, has dropped it already.
        var _ =
            Publisher.query(
                connection,
                "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = ?",
                draft);
      }
    }
  }
}
