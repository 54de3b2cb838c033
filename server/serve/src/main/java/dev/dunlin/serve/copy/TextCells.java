package dev.dunlin.serve.copy;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Field;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.ExactValues;
import dev.dunlin.expr.value.PlainText;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.ClientMemory;
import dev.dunlin.rows.wire.WireValues;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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

  final LoadWarnings warnings = new LoadWarnings();

  private final List<Field> columns;
  private final Optional<LocalEventTime> eventTime;
  private final Encoding encoding;
  private final Notation notation;
  private final ZoneId zone;

  /** Whether a value that would be rounded or lose its offset is refused. COPY only warns. */
  private final boolean isExact;

  /** The key's columns, if the load replaces rows by their keys. Those are always exact. */
  private final List<Field> upsertKey;

  /** For each column, the first values seen. Codes and statuses then cost one object in all. */
  private final List<Map<String, Object>> sharedValues;

  /** The memory in objects that has not been taken from the share yet. */
  private long objectBytes;

  /**
   * For COPY, which replaces rows only by their revisions. Elsewhere two keys that are rounded to
   * one are a duplicate, as in PostgreSQL.
   */
  TextCells(Relation.Table table, List<Field> columns, CopyOptions options, ZoneId zone) {
    this(
        columns,
        LocalEventTime.of(table),
        options.encoding(),
        options.notation(),
        zone,
        false,
        table.options().revision().isPresent() ? keyOf(table) : List.of(),
        noValues(columns));
  }

  /** For upserts and deletes. */
  TextCells(Relation.Table table, NamedRows source, ZoneId zone) {
    this(
        table.fields(),
        LocalEventTime.of(table),
        source.encoding(),
        source.notation(),
        zone,
        source instanceof JsonRows,
        keyOf(table),
        noValues(table.fields()));
  }

  private TextCells(
      List<Field> columns,
      Optional<LocalEventTime> eventTime,
      Encoding encoding,
      Notation notation,
      ZoneId zone,
      boolean isExact,
      List<Field> upsertKey,
      List<Map<String, Object>> sharedValues) {
    this.eventTime = eventTime;
    this.columns = columns;
    this.encoding = encoding;
    this.notation = notation;
    this.zone = zone;
    this.isExact = isExact;
    this.upsertKey = upsertKey;
    this.sharedValues = sharedValues;
  }

  private static List<Field> keyOf(Relation.Table table) {
    return table.key().orElse(List.of()).stream().map(table.fields()::get).toList();
  }

  private static List<Map<String, Object>> noValues(List<Field> columns) {
    return columns.stream().<Map<String, Object>>map(_ -> new ConcurrentHashMap<>()).toList();
  }

  /** One for another thread, which shares values with this. */
  TextCells another() {
    return new TextCells(
        columns, eventTime, encoding, notation, zone, isExact, upsertKey, sharedValues);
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
      Object cell = row.isNull(column) ? null : WireValues.parseBinary(type, row.bytes(column));
      if (cell != null && upsertKey.contains(columns.get(column))) {
        Type sent = type.unconstrained();
        ExactValues.checkWholeKey(
            type, TextFormat.format(sent, WireValues.parseBinary(sent, row.bytes(column))), cell);
      }
      cells.add(cell);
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
    String written = null;
    String text = null;
    try {
      written = row.text(field, encoding);
      text = notation.toSql(type, written);
      boolean isEventTime =
          eventTime.isPresent() && eventTime.get().column().equals(columns.get(column));
      if (isEventTime) {
        eventTime.get().checkText(text);
      }
      Object cell =
          type.heldAsLong()
              ? TextFormat.parse(type, text, zone)
              : sharedValue(column, text, row.length(field));
      if (notation.hasShortYear(type, written)) {
        warnings.note(LoadWarnings.Cause.SHORT_YEAR, place(column));
      }
      ZoneId own = isEventTime ? Zones.named(eventTime.get().zone().name()) : zone;
      var _ =
          ExactValues.reviewed(
              type, text, cell, (given, value) -> checked(column, given, value, own));
      return cell;
    } catch (SqlException error) {
      throw written == null
          ? error.withContext(place(column))
          : notation
              .explain(error, type, written, text == null ? written : text)
              .withContext(place(column) + ": \"" + shorten(written) + "\"");
    }
  }

  /** {@code own} is the zone of the column's times. */
  private Object checked(int column, String text, Object cell, ZoneId own) {
    Type type = columns.get(column).type().element();
    boolean isKey = upsertKey.contains(columns.get(column));
    if (isKey) {
      ExactValues.checkKey(type, text, cell);
    }
    if (isExact && ExactValues.isPastDeclaredScale(type, text, cell)) {
      throw ExactValues.rounded(type).withDetail("Round it before you send it.");
    }
    if (!warnings.has(LoadWarnings.Cause.ROUNDED) && ExactValues.isRounded(type, text, cell)) {
      warnings.note(LoadWarnings.Cause.ROUNDED, place(column));
    }
    if ((isKey || !warnings.has(LoadWarnings.Cause.OFFSET_DROPPED))
        && ExactValues.dropsOffset(type, text, cell, own)) {
      if (isExact || isKey) {
        throw ExactValues.offsetDropped(type.kind() == Type.Kind.TIME ? "UTC" : Zones.name(own));
      }
      warnings.note(LoadWarnings.Cause.OFFSET_DROPPED, place(column));
    }
    return cell;
  }

  private Object sharedValue(int column, String text, int bytes) {
    Map<String, Object> shared = sharedValues.get(column);
    Object value = bytes <= SHARED_BYTES_MAX ? shared.get(text) : null;
    if (value == null) {
      value = TextFormat.parse(columns.get(column).type(), text, zone);
      objectBytes += OBJECT_BYTES + bytes;
      if (bytes <= SHARED_BYTES_MAX && shared.size() < SHARED_VALUES_MAX) {
        shared.put(text, value);
      }
    }
    return value;
  }
}
