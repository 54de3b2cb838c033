package dev.dunlin.serve.sink;

import java.sql.SQLException;
import java.util.List;

/**
 * Brings a table that has rows to a snapshot, by way of a temporary table. Only the difference is
 * written, since other tables may refer to the rows that stay. All names here are quoted.
 */
final class Refill {
  static final String SNAPSHOT = "pg_temp.dunlin_snapshot";
  private static final List<String> CONFLICTS = List.of("23505", "23P01");
  private static final String SELF_REFERENCES =
      TargetShape.WITH_PARTS
          + "SELECT 1 FROM pg_constraint WHERE conrelid = confrelid AND conrelid IN (TABLE parts)";
  private static final int TRIGGER_ON_DELETE = 1 << 3;

  private final TargetDatabase database;
  private final String table;
  private final String columns;

  /** Two expressions that find a row of the table again. */
  private String place = "tableoid, ctid";

  /** Makes the table {@link #SNAPSHOT}, for the caller to fill. */
  Refill(TargetDatabase database, String table, List<String> columns) throws SQLException {
    this.database = database;
    this.table = table;
    this.columns = String.join(", ", columns);
    database.run(
        "CREATE TEMPORARY TABLE %s ON COMMIT DROP AS SELECT %s FROM %s WITH NO DATA"
            .formatted(SNAPSHOT, this.columns, table));
  }

  /**
   * Whether the user may not create temporary tables, and a delete would reach no other rows. A
   * foreign key that refers to the table is a trigger too.
   */
  static boolean givesWayToDelete(TargetDatabase database, String table) throws SQLException {
    return database
        .run(
            TargetShape.WITH_PARTS
                + """
                SELECT 1 WHERE NOT has_database_privilege(current_database(), 'TEMPORARY')
                  AND NOT EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TABLE parts) AND tgtype & ? <> 0)
                  AND NOT EXISTS (SELECT FROM pg_rewrite WHERE ev_class IN (TABLE parts))\
                """,
            table,
            TRIGGER_ON_DELETE)
        .isPresent();
  }

  /** A table that refers to itself must get all its rows in one statement. */
  static boolean suitsEmptyTable(TargetDatabase database, String table) throws SQLException {
    return database
        .run(
            SELF_REFERENCES + " AND has_database_privilege(current_database(), 'TEMPORARY')", table)
        .isPresent();
  }

  /**
   * An old and a new row are the same if they agree in the columns of {@code identity}. Texts are
   * compared, since 1.0 equals 1.00, NULL equals nothing, and JSON has no equality.
   */
  void apply(List<String> identity) throws SQLException {
    if (!database.hasRows(table)) {
      database.run("INSERT INTO %s (%s) SELECT %2$s FROM %3$s".formatted(table, columns, SNAPSHOT));
      return;
    }
    boolean isView = database.isView(table);
    if (isView) {
      place = "0, ROW(%s)::text COLLATE \"C\"".formatted(String.join(", ", identity));
    }
    findDifference(identity);
    if (database.run(SELF_REFERENCES, table).isPresent()) {
      applyDeletesLast(identity);
      return;
    }
    delete("new_row IS NULL");
    boolean isUpdated = update();
    if (!isUpdated) {
      delete("new_row IS NOT NULL");
    }
    insert(isUpdated ? "old_row IS NULL" : "true");
    if (isView) {
      // A view's equal rows cannot be told apart, so the delete of one has taken them all.
      database.run("DROP TABLE pg_temp.dunlin_difference");
      findDifference(identity);
      insert("old_row IS NULL");
    }
  }

  /** In a table that refers to itself, a delete may cascade to the rows that stay. */
  private void applyDeletesLast(List<String> identity) throws SQLException {
    insert("old_row IS NULL");
    var _ = update();
    delete("new_row IS NULL");
    database.run("DROP TABLE pg_temp.dunlin_difference");
    findDifference(identity);
    if (database.run("SELECT 1 FROM pg_temp.dunlin_difference LIMIT 1").isPresent()) {
      throw new SQLException(
          "a row refers to one that is gone, so the table's own foreign key would change it",
          "23503");
    }
  }

  private void findDifference(List<String> identity) throws SQLException {
    String rows =
        """
        ROW(%s)::text COLLATE "C" AS cells, ROW(%s)::text COLLATE "C" AS id,
          row_number() OVER (PARTITION BY ROW(%2$s)::text COLLATE "C") AS nth FROM\
        """
            .formatted(columns, String.join(", ", identity));
    database.run(
        """
        CREATE TEMPORARY TABLE dunlin_difference ON COMMIT DROP AS
        SELECT old_table, old_row, new_row
        FROM (SELECT %4$s, %1$s %2$s) o (old_table, old_row) FULL JOIN (SELECT ctid, %1$s %3$s) n (new_row) USING (id, nth)
        WHERE o.cells IS DISTINCT FROM n.cells\
        """
            .formatted(rows, table, SNAPSHOT, place));
    database.run("ANALYZE pg_temp.dunlin_difference");
  }

  private void insert(String condition) throws SQLException {
    database.run(
        "INSERT INTO %s (%s) SELECT %2$s FROM %3$s WHERE ctid IN (SELECT new_row FROM pg_temp.dunlin_difference WHERE %4$s)"
            .formatted(table, columns, SNAPSHOT, condition));
  }

  private void delete(String condition) throws SQLException {
    database.run(
        "DELETE FROM %s WHERE (%s) IN (SELECT old_table, old_row FROM pg_temp.dunlin_difference WHERE %s)"
            .formatted(table, place, condition));
  }

  /**
   * Rows that swap their values of a unique column cannot be updated. It then says false, if they
   * can be deleted and inserted with no harm to another table.
   */
  private boolean update() throws SQLException {
    database.run("SAVEPOINT refill");
    try {
      database.run(
          """
          UPDATE %s t SET (%s) = (SELECT %2$s FROM %3$s n WHERE n.ctid = d.new_row)
          FROM (TABLE pg_temp.dunlin_difference) d WHERE (%4$s) = (d.old_table, d.old_row) AND d.new_row IS NOT NULL\
          """
              .formatted(table, columns, SNAPSHOT, place));
      return true;
    } catch (SQLException failure) {
      if (!CONFLICTS.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
      database.run("ROLLBACK TO refill");
      if (database
          .run(
              TargetShape.WITH_PARTS
                  + "SELECT 1 FROM pg_constraint WHERE confrelid IN (TABLE parts)",
              table)
          .isPresent()) {
        throw failure;
      }
      return false;
    }
  }
}
