package dev.dunlin.connect.sink;

import java.sql.SQLException;
import java.util.List;

/**
 * Brings a table to a snapshot, by way of a temporary table. Only the difference is written, since
 * the rows that stay may have columns of their own, and other rows may refer to them. All names
 * here are quoted.
 */
final class Refill {
  static final String SNAPSHOT = "pg_temp.dunlin_snapshot";
  private static final String DIFFERENCE = "pg_temp.dunlin_difference";
  private static final String UNIQUE_OR_EXCLUSION_VIOLATION = "23505|23P01";
  private static final int LOCK_TRIES_MAX = 10;

  /** Judges the rows of a FROM clause. */
  interface RowsTest {
    boolean holdsFor(String rows) throws SQLException;
  }

  private final TargetDatabase database;
  private final String table;
  private final String columns;

  /** Makes the table {@link #SNAPSHOT}, for the caller to fill. */
  Refill(TargetDatabase database, String table, List<String> columns) throws SQLException {
    this.database = database;
    this.table = table;
    this.columns = String.join(", ", columns);
    database.run(
        "CREATE TEMPORARY TABLE %s ON COMMIT DROP AS SELECT %s FROM %s WITH NO DATA"
            .formatted(SNAPSHOT, this.columns, table));
  }

  static boolean isAllowed(TargetDatabase database) throws SQLException {
    return database
        .run("SELECT 1 WHERE has_database_privilege(current_database(), 'TEMPORARY')")
        .isPresent();
  }

  static SQLException incomplete() {
    return new SQLException(
        "The table did not take the whole snapshot. Look for a trigger or a policy that skips or changes rows, or for another writer.");
  }

  /** An old and a new row are the same if they agree in the columns of {@code identity}. */
  void apply(List<String> identity, RowsTest mayInsertAgain) throws SQLException {
    if (!database.hasRows(table)) {
      database.run("INSERT INTO %s (%s) SELECT %2$s FROM %3$s".formatted(table, columns, SNAPSHOT));
      return;
    }
    findAndLockDifference(identity);
    database.run("SAVEPOINT refill");
    try {
      write("old_row IS NOT NULL AND new_row IS NOT NULL");
    } catch (SQLException refusal) {
      if (!String.valueOf(refusal.getSQLState()).matches(UNIQUE_OR_EXCLUSION_VIOLATION)) {
        throw refusal;
      }
      // Rows that swap their values of a unique column cannot be updated.
      database.run("ROLLBACK TO refill");
      if (!mayInsertAgain.holdsFor(oldRows("new_row IS NOT NULL"))) {
        throw new SQLException(
            refusal.getMessage()
                + " If rows swap or shift such values, make the constraint DEFERRABLE.",
            refusal);
      }
      write("false");
    }
  }

  /** Throws unless the table has every row of the snapshot, with its values. */
  void checkIsEqual() throws SQLException {
    String rows = "SELECT ROW(%s)::text COLLATE \"C\" FROM ".formatted(columns);
    if (database.hasRows("(%s EXCEPT ALL %s) lacking".formatted(rows + SNAPSHOT, rows + table))) {
      throw incomplete();
    }
  }

  /**
   * Texts are compared, since 1.0 equals 1.00, NULL equals nothing, and JSON has no equality.
   * Another's update of a row gives it a new ctid, and no statement here would then find it.
   */
  private void findAndLockDifference(List<String> identity) throws SQLException {
    String rows =
        """
        ROW(%s)::text COLLATE "C" AS cells, ROW(%s)::text COLLATE "C" AS id,
          row_number() OVER (PARTITION BY ROW(%2$s)::text COLLATE "C") AS nth FROM\
        """
            .formatted(columns, String.join(", ", identity));
    String find =
        """
        CREATE TEMPORARY TABLE %s ON COMMIT DROP AS SELECT old_table, old_row, new_row
        FROM (SELECT tableoid, ctid, %s %s) o (old_table, old_row) FULL JOIN (SELECT ctid, %2$s %4$s) n (new_row) USING (id, nth)
        WHERE o.cells IS DISTINCT FROM n.cells\
        """
            .formatted(DIFFERENCE, rows, table, SNAPSHOT);
    String lock =
        "SELECT 1 FROM (SELECT FROM %s FOR NO KEY UPDATE) locked HAVING count(*) = (SELECT count(old_row) FROM %s)"
            .formatted(oldRows("true"), DIFFERENCE);
    for (int tries = 0; tries < LOCK_TRIES_MAX; tries++) {
      database.run(find);
      database.run("ANALYZE " + DIFFERENCE);
      if (database.run(lock).isPresent()) {
        return;
      }
      database.run("DROP TABLE " + DIFFERENCE);
    }
    throw new SQLException(
        "others keep changing the rows that a snapshot must change, or a policy forbids that",
        "40001");
  }

  /**
   * Updates the rows of the difference that meet the condition, and deletes and inserts the others.
   * Foreign keys are checked only when the one statement ends. Unique values are checked row by
   * row, so the counts in its conditions put the deletes first and the inserts last.
   */
  private void write(String isUpdate) throws SQLException {
    String statement =
        """
        WITH deleted AS (DELETE FROM %1$s RETURNING 1),
        updated AS (
          UPDATE %2$s t SET (%3$s) = (SELECT %3$s FROM %4$s n WHERE n.ctid = d.new_row) FROM (SELECT * FROM %5$s WHERE %6$s) d
          WHERE (t.tableoid, t.ctid) = (d.old_table, d.old_row) AND (SELECT count(*) FROM deleted) >= 0 RETURNING 1),
        counts (old) AS (SELECT (SELECT count(*) FROM deleted) + (SELECT count(*) FROM updated)),
        inserted AS (
          INSERT INTO %2$s (%3$s) SELECT %3$s FROM %4$s
          WHERE ctid IN (SELECT new_row FROM %5$s WHERE NOT (%6$s)) AND (TABLE counts) >= 0)
        SELECT 1 FROM %5$s HAVING count(old_row) = (TABLE counts)\
        """
            .formatted(
                oldRows("NOT (%s)".formatted(isUpdate)),
                table,
                columns,
                SNAPSHOT,
                DIFFERENCE,
                isUpdate);
    if (database.run(statement).isEmpty()) {
      throw incomplete();
    }
  }

  /** A FROM clause with the table's rows whose part of the difference meets the condition. */
  private String oldRows(String condition) {
    return "%s WHERE (tableoid, ctid) IN (SELECT old_table, old_row FROM %s WHERE %s)"
        .formatted(table, DIFFERENCE, condition);
  }
}
