package dev.dunlin.serve.subscription;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Option;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Settles the doubts that the catalog cannot, by a {@link TableComparison} of each table in doubt.
 * A new file may come of a truncate or a VACUUM FULL, but also of changes that were not logged.
 */
final class TableComparisons {
  private final ReaderHost host;
  private final PendingCommit commit;
  private final PublisherSession session;
  private final Map<String, TableComparison> byTable = new HashMap<>();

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
    byTable.put(table, new TableComparison(host, commit, commit.table(table), problem));
  }

  void noteTransaction(int id) {
    // One that a snapshot has seen need not be kept, however long the backlog is.
    if (byTable.values().stream().noneMatch(each -> each.hasSnapshot() && each.covers(id))) {
      transactions.add(id);
    }
  }

  /** Its transaction may go on to make the table unlogged, change it, and make it logged again. */
  void noteTruncate(String table, int transaction) {
    TableComparison begun = byTable.get(table);
    if (begun == null || !begun.covers(transaction)) {
      doubt(
          table,
          "\"%s\" has changes of rows that were not sent, as after a load while it was unlogged, or the truncate of a partition"
              .formatted(table));
    }
  }

  void noteChange(String table, @Nullable Object[] row, int transaction) {
    TableComparison begun = byTable.get(table);
    if (begun != null && !begun.covers(transaction)) {
      begun.noteLaterChange(row);
    }
  }

  /** Whether the transactions before a position may be committed. Throws if they never may. */
  boolean allowsCommit(long position, Publication publication) throws SQLException {
    if (!byTable.values().stream().allMatch(TableComparison::hasSnapshot)) {
      session.awaitVisible(transactions);
    }
    for (String name : List.copyOf(byTable.keySet())) {
      TableComparison comparison = requireNonNull(byTable.get(name));
      switch (comparison.advance(position, publication.table(host.connector(), name))) {
        case EQUAL -> byTable.remove(name);
        case DIFFERENT -> throw stall(comparison.problem);
        case UNDECIDED -> {}
      }
    }
    if (byTable.isEmpty()) {
      transactions.clear();
    }
    return byTable.isEmpty();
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
