package dev.dunlin.connect.subscription;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Settles the doubts that the catalog cannot, by a {@link TableComparison} of each table in doubt.
 * A new file may come of a truncate or a VACUUM FULL, but also of changes that were not logged.
 *
 * <p>A <em>round</em> reads the tables in doubt while it has them all locked. So the stream can
 * commit at the round's end before any of them is truncated again.
 */
final class TableComparisons {
  private static final int ROUNDS_MAX = 20;

  /** Half of PostgreSQL's default deadlock_timeout, so that no other session is the one to fail. */
  private static final int LOCK_WAIT_MILLIS = 500;

  private static final String LOCK_NOT_AVAILABLE = "55P03";

  private final ReaderHost host;
  private final PendingCommit commit;
  private final PublisherSession session;

  /** By table, for those that the next round reads. */
  private final Map<String, String> problems = new HashMap<>();

  /**
   * The tables that were found equal since the last commit. One that is in doubt again joins all
   * further rounds, or two that are truncated in turn would never be settled at once.
   */
  private final Set<String> onceEqual = new HashSet<>();

  /** Empty once a transaction past its end has been read. */
  private final Map<String, TableComparison> round = new HashMap<>();

  /** Those at which the round is yet to be judged. */
  private final NavigableSet<Long> positions = new TreeSet<>();

  private long roundEnd;
  private int roundCount;
  private boolean isSettled = true;

  /** Those that have been read, and that queries may not see yet. */
  private final List<Integer> transactions = new ArrayList<>();

  TableComparisons(ReaderHost host, PendingCommit commit, PublisherSession session) {
    this.host = host;
    this.commit = commit;
    this.session = session;
  }

  /**
   * Nothing is committed until the table is compared. If it differs, the stall names the problem.
   */
  void doubt(String table, String problem) {
    problems.put(table, problem);
    isSettled = false;
    endRound();
  }

  /** Whether a round's snapshot has these columns, and the stream has not passed its end. */
  boolean isComparing(PublishedTable table) {
    TableComparison begun = round.get(table.name());
    return begun != null && begun.published.columnList().equals(table.columnList());
  }

  /** Whether a round needs more of the stream than what precedes this position. */
  boolean waitsAt(long position) {
    return !positions.isEmpty() && position < positions.first();
  }

  /** Whether to try a commit before reading the transaction that commits at this position. */
  boolean endsBefore(long commitPosition) {
    return !round.isEmpty() && commitPosition >= roundEnd;
  }

  void noteTransaction(int id, long commitPosition) {
    if (endsBefore(commitPosition)) {
      endRound();
    }
    // One that a snapshot has seen need not be kept, however long the backlog is.
    if (round.values().stream().noneMatch(each -> each.covers(id))) {
      transactions.add(id);
    }
  }

  /** Its transaction may go on to make the table unlogged, change it, and make it logged again. */
  void noteTruncate(String table, int transaction) {
    TableComparison begun = round.get(table);
    if (begun != null && begun.covers(transaction)) {
      begun.noteCoveredTruncate();
    } else {
      doubt(
          table,
          "\"%s\" has changes of rows that were not sent, as after a load while it was unlogged, or the truncate of a partition"
              .formatted(table));
    }
  }

  void beforeChange(String table, @Nullable Object[] key, int transaction) {
    TableComparison begun = round.get(table);
    if (begun != null) {
      begun.beforeChange(key, transaction);
    }
  }

  /** Whether the transactions before a position may be committed. Throws if they never may. */
  boolean allowsCommit(long position, Publication publication) throws SQLException {
    while (!isSettled && !waitsAt(position)) {
      if (round.isEmpty() || positions.isEmpty()) {
        beginRound(publication);
      } else {
        positions.headSet(position, true).clear();
        judgeRound();
      }
    }
    return isSettled;
  }

  /** Once a commit is allowed, the tables that are known to equal the database's just there. */
  Set<String> equalTables() {
    return round.keySet();
  }

  void noteCommit() {
    endRound();
    problems.clear();
    onceEqual.clear();
    transactions.clear();
    roundCount = 0;
  }

  private void judgeRound() {
    isSettled = true;
    round.forEach((name, comparison) -> {
      TableComparison.Outcome outcome = comparison.outcome();
      if (outcome == TableComparison.Outcome.DIFFERENT && positions.isEmpty()) {
        throw stall(requireNonNull(problems.get(name)));
      }
      isSettled &= outcome == TableComparison.Outcome.EQUAL;
    });
    if (isSettled) {
      positions.clear();
      for (String name : round.keySet()) {
        if (onceEqual.add(name)) {
          problems.remove(name);
          roundCount = 0;
        }
      }
    }
  }

  /** Its positions stay, so that the next round knows of all the doubts in a backlog. */
  private void endRound() {
    round.clear();
  }

  private void beginRound(Publication publication) throws SQLException {
    session.awaitVisible(transactions);
    transactions.clear();
    List<PublishedTable> tables = new ArrayList<>();
    problems.keySet().forEach(name -> tables.add(publication.table(host.connector(), name)));
    try (Connection connection = new Publisher(host.connector()).connect()) {
      var _ = GuardedSocket.under(connection);
      connection.setAutoCommit(false);
      connection.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
      do {
        host.checkRunning();
        if (++roundCount > ROUNDS_MAX) {
          throw Stalls.of(
              "the rows of %s could not be compared with the database's, which keep changing"
                  .formatted(String.join(", ", problems.keySet())),
              "The subscription goes on once they can be.");
        }
      } while (!tryLock(connection, tables));
      for (PublishedTable table : tables) {
        TableComparison comparison = new TableComparison(commit, table);
        comparison.readSnapshot(connection, host);
        round.put(table.name(), comparison);
        positions.clear();
        positions.addAll(comparison.positions);
      }
      roundEnd = positions.last();
    }
  }

  /**
   * The locks must precede the snapshots, which would see no row of a later file. It waits long
   * only for the first table, and one that it gives up on becomes the first.
   */
  private static boolean tryLock(Connection connection, List<PublishedTable> tables)
      throws SQLException {
    for (int at = 0; at < tables.size(); at++) {
      if (at == 1) {
        Publisher.execute(
            connection,
            "SET LOCAL lock_timeout = " + Math.ceilDiv(LOCK_WAIT_MILLIS, tables.size()));
      }
      try {
        Publisher.execute(connection, "SELECT FROM %s LIMIT 0".formatted(tables.get(at).source()));
      } catch (SQLException failure) {
        if (!LOCK_NOT_AVAILABLE.equals(failure.getSQLState())) {
          throw failure;
        }
        connection.rollback();
        tables.addFirst(tables.remove(at));
        return false;
      }
    }
    return true;
  }

  /** It is logged, or each try would read the whole table again. */
  private SqlException stall(String problem) {
    // A reader that was left behind may have compared its successor's rows.
    commit.checkPosition();
    if (host.database().catalog().connectors().all().contains(host.connector())) {
      host.alter(Map.of(Option.PAST_FAULT, problem));
    }
    return Stalls.needsRefresh(host.connector(), problem);
  }
}
