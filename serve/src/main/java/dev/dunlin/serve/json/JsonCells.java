package dev.dunlin.serve.json;

import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes cells as JSON, so that {@link JsonRow} reads them back. */
public final class JsonCells {
  private JsonCells() {}

  /** Numbers keep all their digits. Times are in ISO 8601, and in UTC. */
  public static void write(Type type, @Nullable Object cell, JsonGenerator out) {
    if (cell == null) {
      out.writeNull();
      return;
    }
    switch (type.kind()) {
      case BOOLEAN -> out.writeBoolean((Long) cell != 0);
      case SMALLINT, INTEGER, BIGINT -> out.writeNumber((long) (Long) cell);
      case NUMERIC, REAL, DOUBLE -> {
        String text = TextFormat.format(type, cell);
        // JSON has no NaN or Infinity.
        if (Character.isDigit(text.charAt(text.length() - 1))) {
          out.writeNumber(text);
        } else {
          out.writeString(text);
        }
      }
      case JSONB -> out.writeRawValue(TextFormat.format(type, cell));
      case TIMESTAMP, TIMESTAMPTZ -> {
        StringBuilder text = new StringBuilder(TextFormat.format(Type.TIMESTAMP, cell));
        text.setCharAt(text.indexOf(" "), 'T');
        int era = text.indexOf(" ");
        out.writeString(
            text.insert(
                    era < 0 ? text.length() : era, type.kind() == Type.Kind.TIMESTAMPTZ ? "Z" : "")
                .toString());
      }
      case TEXT, VARCHAR, UUID, DATE, INTERVAL, UNKNOWN ->
          out.writeString(TextFormat.format(type, cell));
    }
  }
}
