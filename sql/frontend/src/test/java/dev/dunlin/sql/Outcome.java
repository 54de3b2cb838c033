package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The rows that a statement gave, in a form that both databases can be brought to. */
record Outcome(List<String> names, List<String> types, List<String> rows) {
  static final Outcome NONE = new Outcome(List.of(), List.of(), List.of());

  static Outcome of(List<Field> fields, List<List<Object>> rows) {
    List<String> shown = new ArrayList<>();
    for (List<Object> row : rows) {
      List<String> cells = new ArrayList<>();
      for (int place = 0; place < fields.size(); place++) {
        Object cell = row.get(place);
        cells.add(cell == null ? null : TextFormat.format(fields.get(place).type(), cell));
      }
      shown.add(cells.toString());
    }
    return new Outcome(
        fields.stream().map(Field::name).toList(),
        fields.stream().map(field -> typeName(field.type())).toList(),
        shown);
  }

  static Outcome of(Connection postgres, String sql) throws SQLException {
    try (java.sql.Statement statement = postgres.createStatement()) {
      statement.setEscapeProcessing(false);
      if (!statement.execute(sql)) {
        return NONE;
      }
      ResultSet result = statement.getResultSet();
      Outcome outcome = new Outcome(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
      int width = result.getMetaData().getColumnCount();
      for (int column = 1; column <= width; column++) {
        outcome.names.add(result.getMetaData().getColumnLabel(column));
        outcome.types.add(result.getMetaData().getColumnTypeName(column));
      }
      while (result.next()) {
        List<String> cells = new ArrayList<>();
        for (int column = 1; column <= width; column++) {
          cells.add(result.getString(column));
        }
        outcome.rows.add(cells.toString());
      }
      return outcome;
    }
  }

  Outcome unordered() {
    return new Outcome(names, types, rows.stream().sorted().toList());
  }

  static String typeName(Type type) {
    return switch (type.kind()) {
      case BOOLEAN -> "bool";
      case ARRAY -> "_" + typeName(type.element());
      case SMALLINT -> "int2";
      case INTEGER -> "int4";
      case BIGINT -> "int8";
      case REAL -> "float4";
      case DOUBLE -> "float8";
      default -> type.kind().name().toLowerCase(Locale.ROOT);
    };
  }
}
