package dev.dunlin.connect.sink;

import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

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
  private static final String REFERENCES =
      TargetShape.WITH_PARTS + "SELECT 1 FROM pg_constraint WHERE confrelid IN (TABLE parts)";
  private static final int TRIGGER_ON_DELETE = 1 << 3;
  private static final int LOCK_TRIES_MAX = 10;
  private static final String GONE = "new_row IS NULL";
  private static final String CHANGED = "new_row IS NOT NULL";
  private static final String NEW = "old_row IS NULL";

  private interface Writes {
    void run() throws SQLException;
  }

  private final TargetDatabase database;
  private final String table;
  private final String columns;
  private final boolean cascadesBack;

  /** Whether the table has columns that the relation lacks, and which a deleted row loses. */
  private final boolean hasOwnColumns;

  private String differenceQuery = "";

  /** Two expressions that find a row of the table again. */
  private String place = "tableoid, ctid";

  /** Makes the table {@link #SNAPSHOT}, for the caller to fill. */
  Refill(
      TargetDatabase database,
      String table,
      List<String> columns,
      boolean cascadesBack,
      boolean hasOwnColumns)
      throws SQLException {
    this.cascadesBack = cascadesBack;
    this.hasOwnColumns = hasOwnColumns;
    this.database = database;
    this.table = table;
    this.columns = String.join(", ", columns);
    database.run(
        "CREATE TEMPORARY TABLE %s ON COMMIT DROP AS SELECT %s FROM %s WITH NO DATA"
            .formatted(SNAPSHOT, this.columns, table));
  }

  /**
   * If the user may not create temporary tables, this deletes all rows, unless a trigger or a rule
   * would see that. A foreign key may see it only if nothing is lost, here or in another table.
   */
  static boolean emptiesInstead(TargetDatabase database, String table, boolean hasOwnColumns)
      throws SQLException {
    return database
            .run("SELECT 1 WHERE NOT has_database_privilege(current_database(), 'TEMPORARY')")
            .isPresent()
        && !areDeletesSeen(database, table, hasOwnColumns)
        && deletesAlone(database, table, "DELETE FROM " + table);
  }

  /** By a trigger or a rule, which every view has. */
  private static boolean areDeletesSeen(
      TargetDatabase database, String table, boolean foreignKeysCount) throws SQLException {
    return database
        .run(
            TargetShape.WITH_PARTS
                + """
                SELECT 1 WHERE EXISTS (SELECT FROM pg_trigger WHERE tgrelid IN (TABLE parts) AND tgtype & ? <> 0 AND (? OR NOT tgisinternal))
                  OR EXISTS (SELECT FROM pg_rewrite WHERE ev_class IN (TABLE parts))\
                """,
            table,
            TRIGGER_ON_DELETE,
            foreignKeysCount)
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
   * An old and a new row are the same if they agree in the columns of {@code identity}, or else in
   * the expression {@code referred}. Texts are compared, since 1.0 equals 1.00, NULL equals
   * nothing, and JSON has no equality.
   */
  void apply(List<String> identity, String referred) throws SQLException {
    if (!database.hasRows(table)) {
      database.run("INSERT INTO %s (%s) SELECT %2$s FROM %3$s".formatted(table, columns, SNAPSHOT));
      return;
    }
    boolean isView = database.isView(table);
    if (isView) {
      place = "0, ROW(%s)::text COLLATE \"C\"".formatted(String.join(", ", identity));
    }
    differenceQuery = differenceQuery(identity, referred);
    findDifference();
    if (!isView) {
      lockOldRows();
    }
    if (cascadesBack || database.run(SELF_REFERENCES, table).isPresent()) {
      applyWhereDeletesCascadeBack();
      return;
    }
    database.run(delete(GONE));
    Optional<SQLException> refusal = attempt(database, () -> database.run(update("true")));
    // Rows that swap their values of a unique column cannot be updated.
    if (refusal.isPresent()
        && !(isConflict(refusal.get()) && deletesAlone(database, table, delete(CHANGED)))) {
      throw refusal.get();
    }
    database.run(insert(refusal.isEmpty() ? NEW : "true"));
    if (isView) {
      // A view's equal rows cannot be told apart, so the delete of one has taken them all.
      findDifferenceAgain();
      database.run(insert(NEW));
    }
  }

  /** Another's update of a row gives it a new ctid, and no statement here would then find it. */
  private void lockOldRows() throws SQLException {
    String lock =
        """
        SELECT count(*) FROM (SELECT FROM %s WHERE (%s) IN (SELECT old_table, old_row FROM pg_temp.dunlin_difference)
          FOR NO KEY UPDATE) locked\
        """
            .formatted(table, place);
    for (int tries = 1;
        Long.parseLong(database.run(lock).orElseThrow()) < oldRows("true");
        tries++) {
      if (tries == LOCK_TRIES_MAX) {
        throw new SQLException(
            "others keep changing the rows that a snapshot must change, or a policy forbids that",
            "40001");
      }
      findDifferenceAgain();
    }
  }

  /** A delete may reach the rows that stay, so each way checks what it has done. */
  private void applyWhereDeletesCascadeBack() throws SQLException {
    if (attempt(database, this::applyDeletesLast).isEmpty()
        || attempt(database, this::applyDeletesFirst).isEmpty()) {
      return;
    }
    Optional<SQLException> refusal = attempt(database, this::applyAtOnce);
    if (refusal.isEmpty()) {
      return;
    }
    if (!isConflict(refusal.get()) || !makesRoom()) {
      throw refusal.get();
    }
    findDifferenceAgain();
    applyAtOnce();
  }

  /** Unlike {@link #applyAtOnce}, this also works through rules and a view's triggers. */
  private void applyDeletesLast() throws SQLException {
    database.run(insert(NEW));
    database.run(update("true"));
    database.run(delete(GONE));
    checkEqual();
  }

  /** This counts rows and does not compare them, so a trigger may set a column. */
  private void applyDeletesFirst() throws SQLException {
    changeAtMost(oldRows(GONE), delete(GONE));
    changeAtMost(oldRows(CHANGED), update("true"));
    changeAtMost(0, insert(NEW));
  }

  private void changeAtMost(long rows, String statement) throws SQLException {
    ChangedRows own = ChangedRows.in(database, table);
    database.run(statement);
    if (!own.areAtMost(rows)) {
      throw new SQLException("the statement has cascaded back", "23503");
    }
  }

  /**
   * Unique values are checked row by row, so the counts put the deletes first and the inserts last.
   * Foreign keys act only when the statement ends, and by then each child has its new parent.
   */
  private void applyAtOnce() throws SQLException {
    database.run(
        "WITH deleted AS (%s RETURNING 1), updated AS (%s RETURNING 1) %s AND (SELECT count(*) FROM updated) >= 0"
            .formatted(delete(GONE), update("(SELECT count(*) FROM deleted) >= 0"), insert(NEW)));
    checkEqual();
  }

  /** Deletes the changed rows, and others too if those lose nothing by being inserted again. */
  private boolean makesRoom() throws SQLException {
    if (!hasOwnColumns) {
      return deletesAlone(database, table, delete(CHANGED))
          || deletesAlone(database, table, "DELETE FROM " + table);
    }
    ChangedRows own = ChangedRows.in(database, table);
    return deletesAlone(database, table, delete(CHANGED)) && own.areAtMost(oldRows(CHANGED));
  }

  private long oldRows(String condition) throws SQLException {
    return Long.parseLong(
        database
            .run("SELECT count(old_row) FROM pg_temp.dunlin_difference WHERE " + condition)
            .orElseThrow());
  }

  private void checkEqual() throws SQLException {
    findDifferenceAgain();
    if (database.run("SELECT 1 FROM pg_temp.dunlin_difference LIMIT 1").isPresent()) {
      throw new SQLException(
          "a row refers to one that is gone, so the table's own foreign key would change it",
          "23503");
    }
  }

  private String differenceQuery(List<String> identity, String referred) {
    String rows =
        """
        ROW(%s)::text COLLATE "C" AS cells, ROW(%s)::text COLLATE "C" AS id, (%s)::text COLLATE "C" AS referred,
          row_number() OVER (PARTITION BY ROW(%2$s)::text COLLATE "C") AS nth FROM\
        """
            .formatted(columns, String.join(", ", identity), referred);
    return """
    WITH differing AS (
      SELECT old_table, old_row, new_row, coalesce(o.referred, n.referred) AS referred
      FROM (SELECT %4$s, %1$s %2$s) o (old_table, old_row) FULL JOIN (SELECT ctid, %1$s %3$s) n (new_row) USING (id, nth)
      WHERE o.cells IS DISTINCT FROM n.cells),
    unmatched AS (
      SELECT *, row_number() OVER (PARTITION BY old_row IS NULL, referred) AS nth FROM differing
      WHERE referred IS NOT NULL AND (old_row IS NULL OR new_row IS NULL))
    SELECT old_table, old_row, new_row FROM differing WHERE referred IS NULL OR (old_row IS NOT NULL AND new_row IS NOT NULL)
    UNION ALL SELECT o.old_table, o.old_row, n.new_row
    FROM (SELECT * FROM unmatched WHERE new_row IS NULL) o FULL JOIN (SELECT * FROM unmatched WHERE old_row IS NULL) n USING (referred, nth)\
    """
        .formatted(rows, table, SNAPSHOT, place);
  }

  private void findDifference() throws SQLException {
    database.run("CREATE TEMPORARY TABLE dunlin_difference ON COMMIT DROP AS " + differenceQuery);
    database.run("ANALYZE pg_temp.dunlin_difference");
  }

  private void findDifferenceAgain() throws SQLException {
    database.run("DROP TABLE pg_temp.dunlin_difference");
    findDifference();
  }

  private String insert(String condition) {
    return "INSERT INTO %s (%s) SELECT %2$s FROM %3$s WHERE ctid IN (SELECT new_row FROM pg_temp.dunlin_difference WHERE %4$s)"
        .formatted(table, columns, SNAPSHOT, condition);
  }

  private String delete(String condition) {
    return "DELETE FROM %s WHERE (%s) IN (SELECT old_table, old_row FROM pg_temp.dunlin_difference WHERE %s)"
        .formatted(table, place, condition);
  }

  private String update(String condition) {
    return """
    UPDATE %s t SET (%s) = (SELECT %2$s FROM %3$s n WHERE n.ctid = d.new_row)
    FROM (TABLE pg_temp.dunlin_difference) d WHERE (%4$s) = (d.old_table, d.old_row) AND d.new_row IS NOT NULL AND %5$s\
    """
        .formatted(table, columns, SNAPSHOT, place, condition);
  }

  /**
   * Runs a delete of rows that will come back, and undoes it if it reaches another table's. It is
   * not tried where a trigger or a rule could remove referring rows, as late as at the commit.
   */
  private static boolean deletesAlone(TargetDatabase database, String table, String delete)
      throws SQLException {
    if (database.run(REFERENCES, table).isPresent() && areDeletesSeen(database, table, false)) {
      return false;
    }
    ChangedRows others = ChangedRows.inOthersThatReferTo(database, table);
    return attempt(
            database,
            () -> {
              database.run(delete);
              if (!others.areAtMost(0)) {
                throw new SQLException("the delete has cascaded", "23503");
              }
            })
        .isEmpty();
  }

  /** If a constraint refuses the writes, this undoes them and gives the reason. */
  private static Optional<SQLException> attempt(TargetDatabase database, Writes writes)
      throws SQLException {
    database.run("SAVEPOINT refill");
    try {
      writes.run();
      return Optional.empty();
    } catch (SQLException failure) {
      if (!String.valueOf(failure.getSQLState()).startsWith("23")) {
        throw failure;
      }
      database.run("ROLLBACK TO refill");
      return Optional.of(failure);
    }
  }

  private static boolean isConflict(SQLException failure) {
    return CONFLICTS.contains(failure.getSQLState());
  }
}
