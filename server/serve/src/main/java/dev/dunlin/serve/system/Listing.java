package dev.dunlin.serve.system;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.sql.BindContext;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Builds the constant rows of a system table . */
final class Listing {
  private final List<Field> fields;
  private final List<List<@Nullable Object>> rows = new ArrayList<>();

  Listing(List<Field> fields) {
    this.fields = fields;
  }

  Listing(String columns) {
    this(fields(columns));
  }

  /** Reads {@code "name, count:INTEGER"}. A column is TEXT unless it names another kind. */
  private static List<Field> fields(String columns) {
    return Pattern.compile(",\\s*")
        .splitAsStream(columns)
        .map(column -> column.split(":", 2))
        .map(parts ->
            new Field(
                parts[0],
                parts.length == 1 ? Type.TEXT : Type.of(Type.Kind.valueOf(parts[1])),
                true))
        .toList();
  }

  /** Adds a row of Java values. Columns that have no value are NULL, and extra values are left. */
  void add(@Nullable Object... values) {
    List<@Nullable Object> row = new ArrayList<>();
    for (int c = 0; c < fields.size(); c++) {
      Object value = c < values.length ? values[c] : null;
      row.add(
          switch (value) {
            case Boolean flag -> flag ? 1L : 0L;
            case Integer number -> number.longValue();
            case null, default -> value;
          });
    }
    rows.add(row);
  }

  BindContext.VirtualRelation toRelation() {
    return new BindContext.VirtualRelation(fields, rows);
  }
}
