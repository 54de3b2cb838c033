package dev.dunlin.serve.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.core.Hashing;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Compares a table here, with its pending changes, to a snapshot of the database's. Each side is
 * boiled down to sums of its rows' hashes, in buckets by key.
 *
 * <p>The database is ahead of the stream, so a difference counts only once the stream has all that
 * the snapshot saw. By then it may have a few later transactions too. The buckets that those have
 * changed are left to another snapshot.
 */
final class TableComparison {
  private static final int BUCKET_COUNT = 1 << 14;

  /** A key that changes all the time would keep its bucket from ever being compared. */
  private static final int SNAPSHOTS_MAX = 3;

  private static final int WAL_PAGE_BYTES = 8192;
  private static final int WAL_PAGE_HEADER_BYTES_MAX = 40;

  enum Outcome {
    EQUAL,
    DIFFERENT,
    UNDECIDED
  }

  final String problem;

  private final ReaderHost host;
  private final PendingCommit commit;
  private final TableChanges table;
  private final BitSet uncompared = new BitSet();
  private final BitSet changedLater = new BitSet();

  /** The positions at which to compare. The stream has all that the snapshot saw by the last. */
  private final NavigableSet<Long> positions = new TreeSet<>();

  private long[] sums = {};
  private List<Integer> places = List.of();
  private @Nullable Visibility snapshot;
  private int snapshotCount;

  TableComparison(ReaderHost host, PendingCommit commit, TableChanges table, String problem) {
    this.host = host;
    this.commit = commit;
    this.table = table;
    this.problem = problem;
    uncompared.set(0, BUCKET_COUNT);
  }

  boolean hasSnapshot() {
    return snapshot != null;
  }

  /** Whether the snapshot, which may be yet to come, has this transaction of the stream. */
  boolean covers(int transaction) {
    return snapshot == null || snapshot.sees(transaction);
  }

  void noteLaterChange(@Nullable Object[] row) {
    changedLater.set(bucketOf(row));
  }

  /** Call between transactions. With no snapshot yet, queries must see all that have been read. */
  Outcome advance(long position, PublishedTable published) throws SQLException {
    if (snapshot == null) {
      readSnapshot(published);
    } else if (position < positions.first()) {
      return Outcome.UNDECIDED;
    }
    positions.headSet(position, true).clear();
    long[] rest = sums.clone();
    commit.forEachRow(table, places, row -> rest[bucketOf(row)] -= hash(row, places));
    if (uncompared.stream().anyMatch(bucket -> rest[bucket] != 0 && !changedLater.get(bucket))) {
      return positions.isEmpty() ? Outcome.DIFFERENT : Outcome.UNDECIDED;
    }
    uncompared.and(changedLater);
    snapshot = null;
    return uncompared.isEmpty() || snapshotCount == SNAPSHOTS_MAX
        ? Outcome.EQUAL
        : Outcome.UNDECIDED;
  }

  private void readSnapshot(PublishedTable published) throws SQLException {
    snapshotCount++;
    sums = new long[BUCKET_COUNT];
    places = published.placesIn(table.table);
    changedLater.clear();
    positions.clear();
    try (Connection connection = new Publisher(host.connector()).connect()) {
      var _ = GuardedSocket.under(connection);
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      // Its locks must precede the snapshot, which would see no row of a later file.
      Publisher.execute(connection, "SELECT FROM %s LIMIT 0".formatted(published.source()));
      CopyOut lines =
          connection
              .unwrap(PGConnection.class)
              .getCopyAPI()
              .copyOut(
                  // One statement has one snapshot. Only the row that describes it ends with
                  // anything but NULL.
                  """
                  COPY (SELECT %sconcat_ws(' ', pg_current_snapshot(), pg_current_wal_flush_lsn(), pg_current_wal_insert_lsn())
                    UNION ALL SELECT %s, NULL FROM %s) TO STDOUT\
                  """
                      .formatted(
                          "NULL, ".repeat(places.size()),
                          published.columnList(),
                          published.source()));
      for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
        host.checkRunning();
        if (line[line.length - 2] == 'N') {
          @Nullable Object[] row = Snapshot.parse(line, places, table);
          sums[bucketOf(row)] += hash(row, places);
        } else {
          describeSnapshot(new String(line, UTF_8));
        }
      }
    }
  }

  private void describeSnapshot(String line) {
    String[] words = line.substring(line.lastIndexOf('\t')).strip().split(" ", -1);
    snapshot = Visibility.parse(words[0]);
    positions.add(Publisher.position(words[1]));
    // Queries see an asynchronous commit before it is flushed. The next record's position is past
    // its page's header, which the stream's is not until there is such a record.
    long next = Publisher.position(words[2]);
    long inPage = next % WAL_PAGE_BYTES;
    positions.add(inPage <= WAL_PAGE_HEADER_BYTES_MAX ? next - inPage : next);
  }

  private int bucketOf(@Nullable Object[] row) {
    return (int) hash(row, table.table.primaryKey()) & (BUCKET_COUNT - 1);
  }

  /** A text's own hash code is the same for some that differ in two letters. */
  private static long hash(@Nullable Object[] row, List<Integer> columns) {
    long hash = 0;
    for (int c : columns) {
      if (row[c] instanceof Long number) {
        hash = Hashing.combine(hash, number);
      } else if (row[c] != null) {
        hash = String.valueOf(row[c]).chars().asLongStream().reduce(hash, Hashing::combine);
      }
      hash = Hashing.combine(hash, row[c] == null ? -1 : -2);
    }
    return hash;
  }
}
