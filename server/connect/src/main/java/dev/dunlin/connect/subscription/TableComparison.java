package dev.dunlin.connect.subscription;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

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
 * the snapshot saw. Transactions that it lacks may come before some that it saw. So a bucket is
 * compared just before the first change that the snapshot lacks.
 */
final class TableComparison {
  private static final int BUCKET_COUNT = 1 << 14;

  private static final int WAL_PAGE_BYTES = 8192;
  private static final int WAL_PAGE_HEADER_BYTES_MAX = 40;

  enum Outcome {
    EQUAL,
    DIFFERENT,
    UNDECIDED
  }

  /** The positions at which to compare. The stream has all that the snapshot saw by the last. */
  final NavigableSet<Long> positions = new TreeSet<>();

  final PublishedTable published;

  private final PendingCommit commit;
  private final TableChanges table;
  private final List<Integer> places;
  private final long[] sums = new long[BUCKET_COUNT];

  /** The buckets that were not compared since their last change that the snapshot has. */
  private final BitSet uncompared = new BitSet();

  private final BitSet changedLater = new BitSet();
  private final BitSet differing = new BitSet();
  private @Nullable Visibility snapshot;

  TableComparison(PendingCommit commit, PublishedTable published) {
    this.commit = commit;
    this.published = published;
    table = commit.table(published.name());
    places = published.placesIn(table.table);
    uncompared.set(0, BUCKET_COUNT);
  }

  /** Whether the snapshot has this transaction of the stream. */
  boolean covers(int transaction) {
    return requireNonNull(snapshot).sees(transaction);
  }

  void beforeChange(@Nullable Object[] key, int transaction) {
    int bucket = bucketOf(key);
    if (covers(transaction)) {
      uncompared.set(bucket);
      return;
    }
    if (isDue(bucket)) {
      compare();
    }
    changedLater.set(bucket);
  }

  void noteCoveredTruncate() {
    uncompared.set(0, BUCKET_COUNT);
  }

  /** Undecided if a bucket had a change that the snapshot has after one that it lacks. */
  Outcome outcome() {
    if (uncompared.stream().anyMatch(this::isDue)) {
      compare();
    }
    if (differing.stream().anyMatch(bucket -> !uncompared.get(bucket))) {
      return Outcome.DIFFERENT;
    }
    return uncompared.isEmpty() ? Outcome.EQUAL : Outcome.UNDECIDED;
  }

  private boolean isDue(int bucket) {
    return uncompared.get(bucket) && !changedLater.get(bucket);
  }

  private void compare() {
    long[] rest = sums.clone();
    commit.forEachRow(table, places, row -> rest[bucketOf(row)] -= hash(row, places));
    for (int bucket = 0; bucket < BUCKET_COUNT; bucket++) {
      if (isDue(bucket)) {
        differing.set(bucket, rest[bucket] != 0);
        uncompared.clear(bucket);
      }
    }
  }

  /** Call once, with the table locked. Queries must see all transactions that have been read. */
  void readSnapshot(Connection connection, ReaderHost host) throws SQLException {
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
