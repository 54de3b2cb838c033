package dev.dunlin.connect.subscription;

import dev.dunlin.connect.subscription.Position.Transaction;
import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * Finds out whether the database was restored from a copy of its files. That keeps its identifier,
 * its timeline and the slot, and its WAL then passes the saved position with other transactions.
 *
 * <p>The restored slot is at a position that was confirmed before the copy was made, so both
 * histories agree up to there. From there to the saved position, the slot must either end with the
 * tables' last transaction, or have none if the tables have none.
 */
final class SlotHistory {
  private SlotHistory() {}

  /** Throws unless the tables have just what the database committed before their position. */
  static void check(ReaderHost host, Position saved) throws SQLException {
    long confirmed = new Publisher(host.connector()).checkSlotHas(saved.wal());
    Transaction expected =
        saved.last().commitPosition() >= confirmed ? saved.last() : Transaction.NONE;
    if (confirmed < saved.wal() && !lastBefore(host, saved.wal()).equals(expected)) {
      throw Stalls.needsRefresh(
          host.connector(),
          "the database has other transactions before %s than the tables have, as after a restore"
              .formatted(Publisher.text(saved.wal())));
    }
  }

  /** Reads the slot from its confirmed position, and does not move it. */
  static Transaction lastBefore(ReaderHost host, long position) throws SQLException {
    try (Connection connection = new Publisher(host.connector()).connectForReplication()) {
      ReplicationStream stream = new ReplicationStream(connection, host, 0);
      Transaction last = Transaction.NONE;
      while (stream.received() < position) {
        host.checkRunning();
        ByteBuffer message = stream.poll();
        if (message == null) {
          ReplicationStream.pause();
        } else if (message.get() == 'B') {
          Transaction next = Transaction.read(message);
          if (next.commitPosition() >= position) {
            break;
          }
          last = next;
        }
      }
      return last;
    }
  }
}
