package dev.dunlin.connect.sink;

import java.sql.SQLException;
import java.util.Optional;

/**
 * Counts the rows that this transaction updates or deletes in some tables, which shows how far a
 * delete has cascaded. It reads PostgreSQL's statistics and not the tables: that takes no right,
 * and misses no row that is hidden from the user or was written a moment ago.
 */
final class ChangedRows {
  private static final String OWN = "TABLE parts";

  /** Under row security, a table that refers to itself may have rows that are not the sink's. */
  private static final String REFERRING =
      """
      SELECT DISTINCT leaf FROM given, pg_constraint,
        LATERAL (SELECT conrelid UNION SELECT relid::oid FROM pg_partition_tree(conrelid)) found (leaf)
      WHERE confrelid IN (TABLE parts) AND confdeltype IN ('c', 'n', 'd')
        AND (leaf NOT IN (TABLE parts) OR row_security_active(target))\
      """;

  private final TargetDatabase database;
  private final String table;
  private final String counted;
  private final Optional<Long> atStart;

  private ChangedRows(TargetDatabase database, String table, String counted) throws SQLException {
    this.database = database;
    this.table = table;
    this.counted = counted;
    atStart = read();
  }

  static ChangedRows in(TargetDatabase database, String table) throws SQLException {
    return new ChangedRows(database, table, OWN);
  }

  static ChangedRows inOthersThatReferTo(TargetDatabase database, String table)
      throws SQLException {
    return new ChangedRows(database, table, REFERRING);
  }

  /** False also if the server does not count. */
  boolean areAtMost(long rows) throws SQLException {
    return atStart.isPresent() && read().filter(now -> now - atStart.get() <= rows).isPresent();
  }

  private Optional<Long> read() throws SQLException {
    return database
        .run(
            TargetShape.WITH_PARTS
                + """
                SELECT coalesce(sum(pg_stat_get_xact_tuples_updated(id) + pg_stat_get_xact_tuples_deleted(id)), 0)
                FROM (%s) counted (id) HAVING count(*) = 0 OR current_setting('track_counts')::bool\
                """
                    .formatted(counted),
            table)
        .map(Long::valueOf);
  }
}
