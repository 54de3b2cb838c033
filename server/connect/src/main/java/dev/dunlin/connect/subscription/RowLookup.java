package dev.dunlin.connect.subscription;

import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Relation;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/** Reads rows of a followed table from the database, by their keys. */
final class RowLookup {
  /** {@code cells} has the text of each column that was asked for, by its place here. */
  record Found(int writtenBy, Map<Integer, String> cells) {}

  private RowLookup() {}

  /** For each of these rows whose key the database has now, by its index. */
  static Map<Integer, Found> find(
      Connection connection,
      long oid,
      Relation.Table table,
      List<@Nullable Object[]> rows,
      List<Integer> columns)
      throws SQLException {
    List<List<String>> keys = rows.stream().map(row -> keyText(table, row)).toList();
    Map<Integer, Found> found = new HashMap<>();
    for (List<String> row :
        Publisher.query(
            connection,
            query(connection, oid, table, columns),
            JsonMapper.shared().writeValueAsString(keys))) {
      Map<Integer, String> cells = new HashMap<>();
      for (int c = 0; c < columns.size(); c++) {
        cells.put(columns.get(c), row.get(2 + c));
      }
      found.put(
          Integer.parseInt(row.get(0)), new Found(Integer.parseUnsignedInt(row.get(1)), cells));
    }
    return found;
  }

  private static List<String> keyText(Relation.Table table, @Nullable Object[] row) {
    return table.primaryKey().stream()
        .map(c ->
            TextFormat.format(
                table.fields().get(c).type(), Objects.requireNonNull(row[c]), ZoneOffset.UTC))
        .toList();
  }

  private static String query(
      Connection connection, long oid, Relation.Table table, List<Integer> columns)
      throws SQLException {
    List<String> conditions = new ArrayList<>();
    String source = "";
    for (int c : table.primaryKey()) {
      String name = table.fields().get(c).name();
      // PostgreSQL quotes both names.
      List<List<String>> names =
          Publisher.query(
              connection,
              """
              SELECT attrelid::regclass, format_type(atttypid, atttypmod)
              FROM pg_attribute WHERE attrelid = ?::oid AND attname = ?\
              """,
              Long.toString(oid),
              name);
      if (names.isEmpty()) {
        throw new SQLException("it or its key was dropped or renamed", "42703");
      }
      source = names.getFirst().get(0);
      conditions.add(
          "t.%s = (k.parts ->> %d)::%s"
              .formatted(PublishedTable.quoted(name), conditions.size(), names.getFirst().get(1)));
    }
    List<String> outputs = new ArrayList<>(List.of("k.place - 1", "t.xmin"));
    columns.forEach(c ->
        outputs.add("concat(t.%s)".formatted(PublishedTable.quoted(table.fields().get(c).name()))));
    return "SELECT %s FROM json_array_elements(?::json) WITH ORDINALITY k (parts, place) JOIN %s t ON %s"
        .formatted(String.join(", ", outputs), source, String.join(" AND ", conditions));
  }
}
