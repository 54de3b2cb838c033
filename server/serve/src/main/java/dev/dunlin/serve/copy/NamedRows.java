package dev.dunlin.serve.copy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.sql.Statement;
import java.io.IOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Rows whose fields say which columns they are for. */
public abstract sealed class NamedRows permits CsvRows, JsonRows {
  /** The field that says whether a row is an upsert or a delete. */
  static final String OP = "_op";

  static final int ABSENT = -1;

  final RawRow row = new RawRow();
  final LoadWarnings warnings = new LoadWarnings();

  /** The table's columns, and then {@link #OP}. */
  private final Map<String, Integer> columns = new LinkedHashMap<>();

  /** For each of those, its field in {@link #row}. */
  int[] fields = {};

  /** CSV with a header, and with such options as COPY has. */
  public static NamedRows csv(CopyInput input, List<Statement.CopyOption> options) {
    return new CsvRows(input, options);
  }

  public static NamedRows jsonLines(CopyInput input) {
    return new JsonRows(input);
  }

  /** Only {@link #next} may take memory, since an error of {@link #split} is that of one row. */
  abstract void chargeTo(ClientMemory.Share memory);

  void begin(Relation.Table table) throws IOException {
    table.fields().forEach(field -> columns.put(field.name(), columns.size()));
    columns.putIfAbsent(OP, columns.size());
    fields = new int[table.fields().size() + 1];
    Arrays.fill(fields, ABSENT);
  }

  /** Moves to the next row, if there is one. After an error, no more can be read. */
  abstract boolean next() throws IOException;

  /** Fills {@link #row} and {@link #fields}. An error is that of this row alone. */
  abstract void split();

  abstract long line();

  abstract Encoding encoding();

  abstract Notation notation();

  /** Those of the rows, once they are loaded. */
  public List<SqlException> warnings() {
    return warnings.all();
  }

  boolean isKnown(String name) {
    return columns.containsKey(name);
  }

  /** Notes which field has this name, and returns its column. */
  int assign(String name, int field) {
    Integer column = columns.get(name);
    if (column == null) {
      throw unknown(name);
    }
    if (fields[column] != ABSENT) {
      throw new SqlException(
          SqlState.DUPLICATE_COLUMN, "column \"%s\" is given more than once".formatted(name));
    }
    fields[column] = field;
    return column;
  }

  SqlException unknown(String name) {
    return new SqlException(
            SqlState.UNDEFINED_COLUMN,
            "column \"%s\" does not exist".formatted(TextCells.shorten(name)))
        .withDetail("The names are " + String.join(", ", columns.keySet()) + ".");
  }
}
