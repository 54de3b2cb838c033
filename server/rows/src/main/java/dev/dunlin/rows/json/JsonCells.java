package dev.dunlin.rows.json;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.ArrayCells;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes cells as JSON, so that {@link JsonRow} reads them back. */
public final class JsonCells {
  private JsonCells() {}

  /** As PostgreSQL's to_json does: numbers with all their digits, and times as in ISO 8601. */
  public static void write(Type type, @Nullable Object cell, ZoneId zone, JsonGenerator out) {
    if (cell == null) {
      out.writeNull();
      return;
    }
    switch (type.kind()) {
      case BOOLEAN -> out.writeBoolean((Long) cell != 0);
      case SMALLINT, INTEGER, BIGINT -> out.writeNumber((long) (Long) cell);
      case NUMERIC, REAL, DOUBLE -> writeNumber(TextFormat.format(type, cell, zone), out);
      // A row must stay on one line. In valid JSON, a line break is never within a string.
      case JSON -> out.writeRawValue(((String) cell).replace('\n', ' ').replace('\r', ' '));
      case JSONB -> out.writeRawValue((String) cell);
      case TIMESTAMP, TIMESTAMPTZ -> out.writeString(iso(TextFormat.format(type, cell, zone)));
      case ARRAY -> {
        out.writeStartArray();
        ArrayCells.elements(type, (String) cell)
            .forEach(element -> write(type.element(), element, zone, out));
        out.writeEndArray();
      }
      default -> out.writeString(TextFormat.format(type, cell, zone));
    }
  }

  /** A field of a row's object, with its {@linkplain JsonNulls marks}. */
  public static void writeField(
      Field column, @Nullable Object cell, ZoneId zone, JsonGenerator out) {
    write(column.type(), cell, zone, out.writeName(column.name()));
    JsonNulls.writeMarks(column, cell, out);
  }

  /** A change is one object, with its operation as the field {@code _op} beside the columns. */
  public static void checkNoOpColumn(List<Field> columns) {
    checkNoColumn("_op", "the operation", columns);
  }

  /** Refuses a column that has the name of a change's own field, which holds {@code meaning}. */
  public static void checkNoColumn(String name, String meaning, List<Field> columns) {
    if (columns.stream().anyMatch(column -> column.name().equals(name))) {
      throw SqlException.notSupported(
              "sending the changes of a column named \"%s\" as JSON".formatted(name))
          .withDetail(
              "It would take the place of %s. Use a view that gives it another name."
                  .formatted(meaning));
    }
  }

  /** JSON has no number for NaN or Infinity. */
  private static void writeNumber(String text, JsonGenerator out) {
    if (Character.isDigit(text.charAt(text.length() - 1))) {
      out.writeNumber(text);
    } else {
      out.writeString(text);
    }
  }

  private static String iso(String timestamp) {
    int space = timestamp.indexOf(' ');
    if (space < 0) {
      return timestamp;
    }
    boolean endsInHours = "+-".indexOf(timestamp.charAt(timestamp.length() - 3)) >= 0;
    return timestamp.substring(0, space)
        + 'T'
        + timestamp.substring(space + 1)
        + (endsInHours ? ":00" : "");
  }
}
