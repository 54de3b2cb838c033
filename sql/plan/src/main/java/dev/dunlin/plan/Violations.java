package dev.dunlin.plan;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.TextFormat;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The errors of rows that a table cannot hold, in PostgreSQL's words. */
public final class Violations {
  private static final String INVALID_TABLE_DEFINITION = "42P16";

  private static final String DROPPED = "a table or view that the statement uses has been dropped";

  private Violations() {}

  public static SqlException unknownOutcome(String cause) {
    return new SqlException(
        SqlState.OUTCOME_UNKNOWN,
        "the write may be saved in whole, in part or not at all: " + cause);
  }

  /** Some rows of a write were rejected for this cause, and others may be saved. */
  public static SqlException inPart(SqlException cause) {
    return cause.state().equals(SqlState.OUTCOME_UNKNOWN)
        ? cause
        : unknownOutcome(cause.getMessage() + ". " + WriteId.SETTLED_IN_PART)
            .withDetail(cause.detail());
  }

  /**
   * Throws unless every cell is free of errors, and obeys NOT NULL and each CHECK. Only the key
   * counts in a row of negative weight, or in any row if {@code keysOnly}.
   */
  public static void checkCells(Relation.Table table, Batch rows, boolean keysOnly) {
    RowLimit.check(table, rows);
    for (int c = 0; c < table.fields().size(); c++) {
      byte[] marks = rows.column(c).marks();
      boolean inKey = table.primaryKey().contains(c);
      if (marks == null || (keysOnly && !inKey)) {
        continue;
      }
      Field field = table.fields().get(c);
      for (int row = 0; row < marks.length; row++) {
        if (Marks.isError(marks[row])) {
          throw Marks.exception(marks[row]);
        }
        if (marks[row] == Marks.NULL && (inKey || (!field.nullable() && rows.weights()[row] > 0))) {
          throw notNull(table, field).withDetail(failingRow(table, rows, row));
        }
      }
    }
    if (!keysOnly) {
      table.options().checks().forEach(constraint -> checkRows(table, constraint, rows));
    }
  }

  /** Throws if a row that is to be stored is older than its table's retention at this time. */
  public static void checkAge(Relation.Table table, Batch rows, long clockMicros) {
    table
        .options()
        .retention()
        .ifPresent(retention -> {
          int row = retention.firstTooOld(rows, clockMicros);
          if (row >= 0) {
            throw tooOld(table, rows, row, clockMicros);
          }
        });
  }

  public static SqlException tooOld(Relation.Table table, Batch rows, int row, long clockMicros) {
    TableOptions.Retention retention = table.options().retention().orElseThrow();
    Field time = table.fields().get(retention.column());
    return new SqlException(
            SqlState.CHECK_VIOLATION,
            "new row for relation \"%s\" is older than its retention".formatted(table.name()))
        .withDetail(
            "%s The table keeps rows whose %s is %s or later."
                .formatted(
                    failingRow(table, rows, row),
                    time.name(),
                    TextFormat.format(time.type(), retention.horizon(clockMicros))));
  }

  public static SqlException notNull(Relation.Table table, Field field) {
    return new SqlException(
        SqlState.NOT_NULL_VIOLATION,
        "null value in column \"%s\" of relation \"%s\" violates not-null constraint"
            .formatted(field.name(), table.name()));
  }

  /** For a transaction that another has overtaken. Only its client can run it again. */
  public static SqlException conflict(String detail) {
    return new SqlException(SqlState.OUTDATED_PLAN, Marks.CONFLICT).withDetail(detail);
  }

  /** Its author tries again until that transaction has ended. */
  public static SqlException heldUp() {
    return new SqlException(
        SqlState.OUTDATED_PLAN, "a relation that another transaction has created is in the way");
  }

  public static SqlException duplicateKey(Relation.Table table, Batch rows, int row) {
    return new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "duplicate key value violates unique constraint \"%s_pkey\"".formatted(table.name()))
        .withDetail(
            "Key (%s)=(%s) already exists."
                .formatted(
                    names(table, table.primaryKey()), cells(table, rows, row, table.primaryKey())));
  }

  /** For a partial row that leaves out these columns, in which its key has values. */
  public static SqlException wouldWipe(
      Relation.Table table, Batch rows, int row, List<Integer> columns) {
    return new SqlException(
            SqlState.UNIQUE_VIOLATION,
            "the row with key (%s)=(%s) leaves out %s, and would wipe what is stored there"
                .formatted(
                    names(table, table.primaryKey()),
                    cells(table, rows, row, table.primaryKey()),
                    names(table, columns)))
        .withDetail(
            "Add ?partial=merge to keep the stored values, or ?partial=replace to give those"
                + " columns their defaults.");
  }

  private static String names(Relation.Table table, List<Integer> columns) {
    return columns.stream()
        .map(c -> table.fields().get(c).name())
        .collect(Collectors.joining(", "));
  }

  /** For a statement that was planned before its table or view was dropped. */
  public static SqlException dropped() {
    return new SqlException(SqlState.UNDEFINED_TABLE, DROPPED);
  }

  public static boolean isDropped(SqlException error) {
    return error.getMessage().equals(DROPPED);
  }

  /** For a statement that was planned with a query version which has been replaced since. */
  public static SqlException replaced(String name) {
    return new SqlException(
        SqlState.OUTDATED_PLAN,
        "materialized view \"%s\" was changed by another statement".formatted(name));
  }

  /** For a subscriber, whose rows cannot take the form that they have from {@code version} on. */
  public static SqlException columnsChanged(String name, long version) {
    return new SqlException(
            SqlState.DATATYPE_MISMATCH,
            "the columns or the key of \"%s\" changed at version %d".formatted(name, version))
        .withDetail("Subscribe again, and start from the new snapshot.");
  }

  public static SqlException usedBeforeUpgrade(WriteId name) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "the name %s:%d may have been used before the upgrade, and this write was not applied now"
                .formatted(name.producer(), name.sequence()))
        .withDetail(
            "That release kept too little to recognise a repeat. Look at the table for what the first write did, and give a new write a new name.");
  }

  public static SqlException notKept() {
    return new SqlException(SqlState.VERSION_TOO_OLD, "that version is no longer kept");
  }

  public static SqlException ofLostHistory(long version) {
    return new SqlException(
            SqlState.VERSION_TOO_OLD,
            "version %d is not in this cluster's history".formatted(version))
        .withDetail(
            "The cluster may have been put back from a backup. Subscribe again, and start from a snapshot.");
  }

  private static void checkRows(Relation.Table table, TableOptions.Check constraint, Batch rows) {
    LongColumn verdicts = (LongColumn) Evaluator.compile(constraint.condition()).evaluate(rows);
    for (int row = 0; row < rows.size(); row++) {
      if (rows.weights()[row] < 0 || verdicts.mark(row) == Marks.NULL) {
        continue;
      }
      if (Marks.isError(verdicts.mark(row))) {
        throw Marks.exception(verdicts.mark(row));
      }
      if (verdicts.values()[row] == 0) {
        throw new SqlException(
                SqlState.CHECK_VIOLATION,
                "new row for relation \"%s\" violates check constraint \"%s\""
                    .formatted(table.name(), constraint.name()))
            .withDetail(failingRow(table, rows, row));
      }
    }
  }

  private static String failingRow(Relation.Table table, Batch rows, int row) {
    List<Integer> shown =
        IntStream.range(RowIds.widthIn(table), Math.min(rows.width(), table.fields().size()))
            .filter(c -> !table.fields().get(c).isDropped())
            .boxed()
            .toList();
    return "Failing row contains (%s).".formatted(cells(table, rows, row, shown));
  }

  private static String cells(Relation.Table table, Batch rows, int row, List<Integer> columns) {
    StringJoiner text = new StringJoiner(", ");
    for (int c : columns) {
      Object cell = rows.column(c).cell(row);
      text.add(cell == null ? "null" : TextFormat.format(table.fields().get(c).type(), cell));
    }
    return text.toString();
  }

  /** Only what the shards hold can be followed. */
  public static void checkStored(Relation relation) {
    if (relation.kind() == Relation.Kind.INDEX) {
      throw Index.notReadable(relation);
    }
    if (relation instanceof Relation.PlainView) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE,
              "\"%s\" is not a table or materialized view".formatted(relation.name()))
          .withDetail("To follow a plain view, create a materialized view that reads it.");
    }
  }

  public static SqlException exists(String relation) {
    return new SqlException(
        SqlState.DUPLICATE_TABLE, "relation \"%s\" already exists".formatted(relation));
  }

  static void checkKeepsColumns(List<Field> old, List<Field> fields) {
    if (fields.size() < old.size()) {
      throw new SqlException(INVALID_TABLE_DEFINITION, "cannot drop columns from view");
    }
    for (int c = 0; c < old.size(); c++) {
      Field was = old.get(c);
      Field now = fields.get(c);
      if (!was.name().equals(now.name())) {
        throw new SqlException(
            INVALID_TABLE_DEFINITION,
            "cannot change name of view column \"%s\" to \"%s\"".formatted(was.name(), now.name()));
      }
      if (was.type().kind() != now.type().kind()) {
        throw new SqlException(
            INVALID_TABLE_DEFINITION,
            "cannot change data type of view column \"%s\" from %s to %s"
                .formatted(was.name(), was.type().sqlName(), now.type().sqlName()));
      }
    }
  }
}
