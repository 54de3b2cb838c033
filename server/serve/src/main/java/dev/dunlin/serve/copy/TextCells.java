package dev.dunlin.serve.copy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.PlainText;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.serve.json.ExactValues;
import dev.dunlin.serve.room.ClientMemory;
import dev.dunlin.serve.wire.WireValues;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.ConcurrentHashMap;

/** Turns fields of text into cells, and counts the memory of the objects that this makes. */
final class TextCells {
  private static final int CHUNK_ROWS = 4096;
  static final int CHUNK_BYTES = 1 << 20;
  private static final int SHARED_VALUES_MAX = 1024;

  /** Shared values stay after their rows have been passed on, and are not counted then. */
  private static final int SHARED_BYTES_MAX = 128;

  private static final int OBJECT_BYTES = 48;
  private static final int QUOTED_LENGTH_MAX = 100;

  private final List<Field> columns;
  private final Optional<LocalEventTime> eventTime;
  private final Encoding encoding;
  private final Notation notation;
  private final ZoneId zone;

  /** Whether a value that would be rounded or lose its offset is refused, unlike in COPY. */
  private final boolean isExact;

  /** For each column, the first values seen. Codes and statuses then cost one object in all. */
  private final List<Map<String, Object>> sharedValues;

  /** The memory in objects that has not been taken from the share yet. */
  private long objectBytes;

  TextCells(Relation.Table table, List<Field> columns, CopyOptions options, ZoneId zone) {
    this(table, columns, options.encoding(), options.notation(), zone, false);
  }

  TextCells(
      Relation.Table table,
      List<Field> columns,
      Encoding encoding,
      Notation notation,
      ZoneId zone,
      boolean isExact) {
    this(
        columns,
        LocalEventTime.of(table),
        encoding,
        notation,
        zone,
        isExact,
        columns.stream().<Map<String, Object>>map(_ -> new ConcurrentHashMap<>()).toList());
  }

  private TextCells(
      List<Field> columns,
      Optional<LocalEventTime> eventTime,
      Encoding encoding,
      Notation notation,
      ZoneId zone,
      boolean isExact,
      List<Map<String, Object>> sharedValues) {
    this.eventTime = eventTime;
    this.columns = columns;
    this.encoding = encoding;
    this.notation = notation;
    this.zone = zone;
    this.isExact = isExact;
    this.sharedValues = sharedValues;
  }

  /** One for another thread, which shares values with this. */
  TextCells another() {
    return new TextCells(columns, eventTime, encoding, notation, zone, isExact, sharedValues);
  }

  /** A short line still makes a cell for each of its table's columns. */
  static int chunkRows(int width) {
    return Math.clamp(CHUNK_BYTES / Long.BYTES / (width + 1), 1, CHUNK_ROWS);
  }

  static String shorten(Object value) {
    String text = value.toString();
    return text.length() > QUOTED_LENGTH_MAX ? text.substring(0, QUOTED_LENGTH_MAX) + "..." : text;
  }

  /** The context of an error names the column, and quotes the text. */
  void addText(ColumnBuilder cells, int column, RawRow row, int field) {
    if (row.isNull(field)) {
      cells.addMark(Marks.NULL);
      return;
    }
    long plain = row.plainCell(field, columns.get(column).type(), zone);
    if (plain == PlainText.NOT_PLAIN || notation.differsFromSql(columns.get(column).type())) {
      cells.add(parse(column, row, field));
    } else {
      cells.addLong(plain);
    }
  }

  void addBinary(ColumnBuilder cells, int column, RawRow row) {
    Type type = columns.get(column).type();
    try {
      objectBytes += type.heldAsLong() ? 0 : OBJECT_BYTES + row.length(column);
      cells.add(row.isNull(column) ? null : WireValues.parseBinary(type, row.bytes(column)));
    } catch (SqlException error) {
      throw error.withContext(place(column));
    }
  }

  /** Whether a chunk may grow further before it is paid for. */
  boolean hasRoom(BatchBuilder chunk) {
    return chunk.size() < chunkRows(columns.size()) && objectBytes < CHUNK_BYTES;
  }

  /** Gives what it has paid. */
  long pay(Batch chunk, ClientMemory.Share memory) {
    // The columns are held twice while the chunks are joined.
    long bytes = 2 * chunk.estimatedBytes() + objectBytes;
    memory.grow(bytes);
    objectBytes = 0;
    return bytes;
  }

  String place(int column) {
    return "column " + columns.get(column).name();
  }

  private Object parse(int column, RawRow row, int field) {
    Type type = columns.get(column).type();
    String text = null;
    try {
      text = notation.toSql(type, row.text(field, encoding));
      boolean isEventTime =
          eventTime.isPresent() && eventTime.get().column().equals(columns.get(column));
      if (isEventTime) {
        eventTime.get().checkText(text);
      }
      Object cell =
          type.heldAsLong()
              ? TextFormat.parse(type, text, zone)
              : sharedValue(column, text, row.length(field));
      if (isExact) {
        checkExact(type, text, cell, isEventTime);
      }
      return cell;
    } catch (SqlException error) {
      throw error.withContext(place(column) + (text == null ? "" : ": \"" + shorten(text) + "\""));
    }
  }

  private void checkExact(Type type, String text, Object cell, boolean isEventTime) {
    ExactValues.checkNotRounded(type, text, cell, "Round it before you send it.");
    OptionalLong instant = ExactValues.instantOf(type, text, cell);
    if (instant.isPresent()) {
      ZoneId own = isEventTime ? Zones.named(eventTime.orElseThrow().zone().name()) : zone;
      if (Zones.toLocal(own, instant.getAsLong()) != (Long) cell) {
        throw ExactValues.offsetDropped(Zones.name(own));
      }
    }
  }

  private Object sharedValue(int column, String text, int bytes) {
    Map<String, Object> shared = sharedValues.get(column);
    Object value = bytes <= SHARED_BYTES_MAX ? shared.get(text) : null;
    if (value == null) {
      value = TextFormat.parse(columns.get(column).type(), text);
      objectBytes += OBJECT_BYTES + bytes;
      if (bytes <= SHARED_BYTES_MAX && shared.size() < SHARED_VALUES_MAX) {
        shared.put(text, value);
      }
    }
    return value;
  }
}
