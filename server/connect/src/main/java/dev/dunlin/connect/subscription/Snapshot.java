package dev.dunlin.connect.subscription;

import dev.dunlin.connect.upstream.TableBaseline;
import dev.dunlin.plan.connect.Connector;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyOut;

/**
 * Replaces the rows of all of a subscription's tables, in one commit, with those that the database
 * has at one position. Only a new slot ties a snapshot to a position, so each try makes a temporary
 * one. The subscription's own slot is older, and so has all that follows.
 */
final class Snapshot {
  private static final String ESCAPES = "bfnrtv";
  private static final String ESCAPED = "\b\f\n\r\t\013";

  private Snapshot() {}

  static void save(ReaderHost host, PendingCommit commit) throws SQLException {
    Connector subscription = host.connector();
    Publisher publisher = new Publisher(subscription);
    long position;
    Position.Transaction last;
    try (Connection connection = publisher.connect()) {
      DraftSlot.awaitEnd(host, connection);
      var _ = GuardedSocket.under(connection);
      try (Connection replication = publisher.connectForReplication()) {
        commit.setState(SavedState.HISTORY, Publisher.identify(replication).history());
        List<String> slot =
            Publisher.query(
                    replication,
                    "CREATE_REPLICATION_SLOT dunlin_snapshot_%016x TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')"
                        .formatted(ThreadLocalRandom.current().nextLong()))
                .getFirst();
        position = Publisher.position(slot.get(1));
        connection.setAutoCommit(false);
        connection.setReadOnly(true);
        connection.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
        Publisher.execute(
            connection,
            "SET TRANSACTION SNAPSHOT '%s'"
                .formatted(connection.unwrap(PGConnection.class).escapeLiteral(slot.get(2))));
      }
      publisher.checkSlotHas(position);
      last = SlotHistory.lastBefore(host, position);
      Publication publication =
          Publication.read(connection, subscription, subscription.tables()::contains);
      commit.setState(SavedState.MARKS, String.join(",", publication.marks()));
      commit.setState(SavedState.LABELS, new EnumLabels(List.of()).after(publication).text());
      Publisher.execute(connection, "SET LOCAL statement_timeout = 0");
      for (String name : subscription.tables()) {
        lock(connection, publication.table(subscription, name));
      }
      for (String name : subscription.tables()) {
        PublishedTable table = publication.table(subscription, name);
        TableChanges changes = commit.table(name);
        table.checkFits(changes.table);
        commit.setState(
            SavedState.baselineItem(name),
            TableBaseline.of(table.upstream(), changes.table).text());
        commit.truncate(changes);
        copy(connection, table, changes, commit);
        host.checkRunning();
      }
    }
    commit.send(new Position(publisher.slot(), position, last).text());
    commit.awaitSent();
  }

  /**
   * The snapshot would not see the rows of a table that has been truncated or rewritten since, nor
   * of a partition that has gone. The locks of a SELECT keep those away, and unlike LOCK TABLE need
   * no right to all columns.
   */
  private static void lock(Connection connection, PublishedTable table) throws SQLException {
    Publisher.execute(connection, "SELECT FROM %s LIMIT 0".formatted(table.source()));
    Set<List<String>> files =
        table.upstream().members().stream()
            .map(member -> List.of(Long.toString(member.oid()), Long.toString(member.file())))
            .collect(Collectors.toSet());
    // These functions see the present catalog, and not the snapshot's.
    List<List<String>> now =
        Publisher.query(
            connection,
            """
            SELECT relid::oid, coalesce(pg_relation_filenode(relid), 0)
            FROM (SELECT ?::regclass UNION SELECT relid FROM pg_partition_tree(?::regclass)) t (relid)\
            """,
            table.qualifiedName(),
            table.qualifiedName());
    if (!files.equals(Set.copyOf(now))) {
      throw Stalls.of(
          table.upstream().name() + " was altered as the snapshot began", "It is taken again.");
    }
  }

  private static void copy(
      Connection connection, PublishedTable table, TableChanges changes, PendingCommit commit)
      throws SQLException {
    List<Integer> places = table.placesIn(changes.table);
    CopyOut lines =
        connection
            .unwrap(PGConnection.class)
            .getCopyAPI()
            .copyOut(
                "COPY (SELECT %s FROM %s) TO STDOUT".formatted(table.columnList(), table.source()));
    for (byte[] line = lines.readFromCopy(); line != null; line = lines.readFromCopy()) {
      changes.put(parse(line, places, changes));
      commit.count(changes, line.length);
    }
  }

  /** A line of COPY's text format, which is unescaped in place. */
  static @Nullable Object[] parse(byte[] line, List<Integer> places, TableChanges changes) {
    @Nullable Object[] row = changes.newRow();
    int at = 0;
    for (int place : places) {
      int from = at;
      int to = at;
      boolean isNull = line[at] == '\\' && line[at + 1] == 'N';
      for (; line[at] != '\t' && line[at] != '\n'; at++) {
        if (line[at] == '\\') {
          int escape = ESCAPES.indexOf(line[++at]);
          line[to++] = escape < 0 ? line[at] : (byte) ESCAPED.charAt(escape);
        } else {
          line[to++] = line[at];
        }
      }
      at++;
      row[place] = isNull ? null : ColumnTypes.parse(changes.table, place, line, from, to);
    }
    return row;
  }
}
