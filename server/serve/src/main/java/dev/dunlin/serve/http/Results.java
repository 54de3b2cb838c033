package dev.dunlin.serve.http;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.rows.json.JsonCells;
import dev.dunlin.rows.json.JsonNulls;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.Formats;
import dev.dunlin.rows.wire.Replies;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** The answer to a request's statements. It is held to the end, since that decides its status. */
final class Results implements Replies {
  private static final int WARNINGS_MAX = 100;
  private static final int JSON_NULL_BYTES = 40;

  private final ClientMemory.Share memory;
  private final Json json = new Json();
  private final JsonGenerator out = json.out;
  private final List<SqlException> warnings = new ArrayList<>();
  private final List<String> notices = new ArrayList<>();
  private @Nullable SqlException failure;
  private boolean isInRows;
  private int rowCount;
  private int rowsMax = Integer.MAX_VALUE;
  private long rowsLeftOut;

  /** Where the open result has the document null: a row, a column and perhaps an element. */
  private final List<int[]> jsonNulls = new ArrayList<>();

  Results(ClientMemory.Share memory) {
    this.memory = memory;
    out.writeStartObject().writeArrayPropertyStart("results");
  }

  void takeForm(Map<String, String> parameters) {
    json.takeForm(parameters);
    String given = parameters.remove("max_rows");
    if (given != null && !given.matches("\\d{1,9}")) {
      throw new SqlException(SqlState.INVALID_PARAMETER, "max_rows must be a whole number");
    }
    rowsMax = given == null ? rowsMax : Integer.parseInt(given);
  }

  @Override
  public void rowDescription(List<Field> fields, Formats formats) {
    out.writeStartObject();
    json.writeColumns(fields);
    out.writeArrayPropertyStart("rows");
    isInRows = true;
    rowCount = 0;
  }

  @Override
  public void dataRow(List<Field> fields, Formats formats, ZoneId zone, Batch rows, int row) {
    if (rowCount == rowsMax) {
      rowsLeftOut++;
      return;
    }
    out.writeStartArray();
    for (int c = 0; c < fields.size(); c++) {
      Object cell = rows.column(c).cell(row);
      Type type = json.form(fields.get(c)).type();
      JsonCells.write(type, cell, zone, json.out);
      for (int place : JsonNulls.placesIn(type, cell)) {
        memory.take(JSON_NULL_BYTES);
        jsonNulls.add(
            place == JsonNulls.WHOLE ? new int[] {rowCount, c} : new int[] {rowCount, c, place});
      }
    }
    out.writeEndArray();
    rowCount++;
  }

  @Override
  public void commandComplete(String tag) {
    var _ = isInRows ? out.writeEndArray() : out.writeStartObject();
    if (!jsonNulls.isEmpty()) {
      out.writePOJOProperty("json_nulls", jsonNulls);
      jsonNulls.clear();
    }
    if (rowsLeftOut > 0) {
      out.writeNumberProperty("rows_left_out", rowsLeftOut);
      rowsLeftOut = 0;
    }
    out.writeStringProperty("command", tag).writeEndObject();
    isInRows = false;
    flushIfFull();
  }

  @Override
  public void error(SqlException error) {
    failure = error;
  }

  @Override
  public void warning(SqlException warning) {
    if (warnings.size() < WARNINGS_MAX) {
      warnings.add(warning);
    }
  }

  @Override
  public void notice(String text) {
    if (notices.size() < WARNINGS_MAX) {
      notices.add(text);
    }
  }

  @Override
  public boolean showsProgress() {
    return false;
  }

  @Override
  public void flushIfFull() {
    json.payIfFull(memory);
  }

  @Override
  public void flush() {}

  void respond(Exchange exchange, long version) throws IOException {
    SqlException error = failure;
    if (error != null && isInRows) {
      // Some of a result's rows must not pass for all of them.
      Failures.respond(exchange, error);
      return;
    }
    out.writeEndArray().writeNumberProperty("version", version);
    json.writeWarnings(warnings);
    if (!notices.isEmpty()) {
      out.writePOJOProperty("notices", notices);
    }
    if (error != null) {
      out.writePOJOProperty("error", Failures.json(error));
    }
    out.writeEndObject();
    json.respond(
        exchange, error == null ? HttpResponseStatus.OK : Failures.statusFor(error, exchange));
  }
}
