package dev.dunlin.connect.upstream;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.core.Type.Kind;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Relation;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of PostgreSQL's table, to compare them with the copy's. They have only the values that
 * must be the same on both sides. Each call takes a connection of its own.
 */
public final class UpstreamRows {
  /** Of a text outside the key, only so many are read. */
  private static final int CHARACTERS_MAX = 100;

  /** It stands for a value that is not compared. */
  private static final String SOME_VALUE = "";

  private static final Set<Kind> INTEGERS = Set.of(Kind.SMALLINT, Kind.INTEGER, Kind.BIGINT);

  /** {@code cells} are as wide as the copy. {@code writtenBy} changes with each update. */
  public record Row(List<@Nullable Object> cells, String writtenBy) {}

  private final UpstreamDatabase database;
  private final UpstreamTable table;
  private final Relation.Table local;

  /** The quoted names, by the places in the copy. */
  private final Map<Integer, String> columns = new TreeMap<>();

  /** The same for the columns of other types, of which only the NULLs are compared. */
  private final Map<Integer, String> inexact = new TreeMap<>();

  /** {@code leftOut} is a column of the copy that gets its values elsewhere. */
  public UpstreamRows(
      UpstreamDatabase database, UpstreamTable table, Relation.Table local, OptionalInt leftOut) {
    this.database = database;
    this.table = table;
    this.local = local;
    for (UpstreamTable.Column column : table.columnsFollowedBy(local)) {
      int place = column.placeIn(local).orElseThrow();
      if (place != leftOut.orElse(-1)) {
        (isExact(column, local.types().get(place)) ? columns : inexact)
            .put(place, '"' + column.name().replace("\"", "\"\"") + '"');
      }
    }
  }

  /** If not, nothing can be read. */
  public boolean hasKey() {
    return !local.primaryKey().isEmpty() && columns.keySet().containsAll(local.primaryKey());
  }

  /** Whether the database's user may select all rows. */
  public boolean mayRead() throws SQLException {
    try {
      var _ = after(List.of(), 0);
      return true;
    } catch (SQLException error) {
      if (SqlState.PERMISSION_DENIED.equals(error.getSQLState())) {
        return false;
      }
      throw error;
    }
  }

  /** So many rows in the order of their keys. An empty key is before all. */
  public SequencedMap<List<@Nullable Object>, Row> after(List<@Nullable Object> key, int count)
      throws SQLException {
    String order = " ORDER BY %s LIMIT %d".formatted(keyNames(), count);
    return key.isEmpty()
        ? read(order, List.of())
        : read("WHERE (%s) > %s%s".formatted(keyNames(), keyMarks(), order), List.of(key));
  }

  public Map<List<@Nullable Object>, Row> of(Collection<List<@Nullable Object>> keys)
      throws SQLException {
    String marks = String.join(", ", Collections.nCopies(keys.size(), keyMarks()));
    return keys.isEmpty()
        ? Map.of()
        : read("WHERE (%s) IN (%s)".formatted(keyNames(), marks), keys);
  }

  /** The name of a column in which a row of the copy has another value. */
  public Optional<String> difference(Row theirs, List<@Nullable Object> ours) {
    // Some values arrive as NULL by right, such as JSON's null.
    return Stream.concat(
            columns.keySet().stream(),
            inexact.keySet().stream().filter(c -> theirs.cells().get(c) == null))
        .filter(c -> !isSame(theirs.cells().get(c), ours.get(c)))
        .findFirst()
        .map(c -> local.fields().get(c).name());
  }

  /** A place in the WAL after all transactions that can be seen now. */
  public String walEnd() throws SQLException {
    return requireNonNull(
        query("SELECT pg_current_wal_insert_lsn()::text", List.of()).getFirst().getFirst());
  }

  /** Whether a slot's reader has confirmed all before a place in the WAL. */
  public boolean hasConfirmed(String slot, String place) throws SQLException {
    return !query(
            "SELECT 1 FROM pg_replication_slots WHERE slot_name = ? AND confirmed_flush_lsn >= ?",
            List.of(slot, place))
        .isEmpty();
  }

  /** It changes soon after any table has lost a partition. */
  public String lostPartitions() throws SQLException {
    return query("SELECT pg_stat_get_tuples_deleted('pg_inherits'::regclass)", List.of())
        .toString();
  }

  /** The key of a row of either side. */
  public List<@Nullable Object> keyOf(List<@Nullable Object> cells) {
    List<@Nullable Object> key = new ArrayList<>();
    local.primaryKey().forEach(c -> key.add(cells.get(c)));
    return key;
  }

  public List<String> textsOf(List<@Nullable Object> key) {
    List<String> texts = new ArrayList<>();
    for (int k = 0; k < key.size(); k++) {
      Type type = local.types().get(local.primaryKey().get(k));
      texts.add(TextFormat.format(type, requireNonNull(key.get(k))));
    }
    return texts;
  }

  /** What is needed of a row of the copy, whose values may be large. */
  public List<@Nullable Object> comparedCells(List<@Nullable Object> row) {
    List<@Nullable Object> cells = new ArrayList<>();
    for (int c = 0; c < row.size(); c++) {
      Object cell = columns.containsKey(c) || row.get(c) == null ? row.get(c) : SOME_VALUE;
      // A character may take two of Java's.
      cells.add(
          cell instanceof String text && !local.primaryKey().contains(c)
              ? text.substring(0, Math.min(text.length(), 2 * CHARACTERS_MAX))
              : cell);
    }
    return cells;
  }

  private SequencedMap<List<@Nullable Object>, Row> read(
      String clauses, Collection<List<@Nullable Object>> keys) throws SQLException {
    List<String> values = new ArrayList<>();
    for (List<@Nullable Object> key : keys) {
      values.addAll(textsOf(key));
    }
    StringBuilder select = new StringBuilder("SELECT t.xmin::text");
    columns.forEach((place, name) ->
        select.append(
            local.primaryKey().contains(place)
                ? ", t.%s::text".formatted(name)
                : ", left(t.%s::text, %d)".formatted(name, CHARACTERS_MAX)));
    inexact
        .values()
        .forEach(name -> select.append(", nullif(num_nonnulls(t.%s), 0)".formatted(name)));
    SequencedMap<List<@Nullable Object>, Row> rows = new LinkedHashMap<>();
    for (List<@Nullable String> texts :
        query("%s FROM %s t %s".formatted(select, table.name(), clauses), values)) {
      List<@Nullable Object> cells = new ArrayList<>();
      int next = 1;
      for (int c = 0; c < local.fields().size(); c++) {
        String text = columns.containsKey(c) ? texts.get(next++) : null;
        cells.add(text == null ? null : parse(c, text));
      }
      for (int c : inexact.keySet()) {
        cells.set(c, texts.get(next++) == null ? null : SOME_VALUE);
      }
      rows.put(keyOf(cells), new Row(cells, requireNonNull(texts.getFirst())));
    }
    return rows;
  }

  /** A value that the copy cannot hold stays a text, and so equals none of its own. */
  private Object parse(int column, String text) {
    try {
      return TextFormat.parse(local.types().get(column), text, ZoneOffset.UTC);
    } catch (SqlException unfit) {
      if (local.primaryKey().contains(column)) {
        throw unfit;
      }
      return text;
    }
  }

  private List<List<@Nullable String>> query(String sql, List<String> values) throws SQLException {
    try (Connection connection = database.connect()) {
      UpstreamTable.beginCatalogRead(connection);
      try (Statement settings = connection.createStatement();
          PreparedStatement query = connection.prepareStatement(sql)) {
        // A policy then gives an error, and does not hide rows.
        settings.execute("SET LOCAL row_security = off");
        for (int at = 0; at < values.size(); at++) {
          query.setObject(at + 1, values.get(at), Types.OTHER);
        }
        List<List<@Nullable String>> rows = new ArrayList<>();
        try (ResultSet found = query.executeQuery()) {
          while (found.next()) {
            List<@Nullable String> texts = new ArrayList<>();
            for (int c = 1; c <= found.getMetaData().getColumnCount(); c++) {
              texts.add(found.getString(c));
            }
            rows.add(texts);
          }
        }
        return rows;
      }
    }
  }

  private String keyNames() {
    return local.primaryKey().stream()
        .map(c -> "t." + columns.get(c))
        .collect(Collectors.joining(", "));
  }

  private String keyMarks() {
    return "(" + String.join(", ", Collections.nCopies(local.primaryKey().size(), "?")) + ")";
  }

  private static boolean isSame(@Nullable Object theirs, @Nullable Object ours) {
    if (theirs instanceof BigDecimal their && ours instanceof BigDecimal our) {
      return their.compareTo(our) == 0 || their.toPlainString().length() >= CHARACTERS_MAX - 1;
    }
    return (theirs instanceof String start && start.length() >= CHARACTERS_MAX)
        ? (ours instanceof String text && text.startsWith(start))
        : Objects.equals(theirs, ours);
  }

  /** A numeric key may have another scale on each side, and would not be found. */
  private boolean isExact(UpstreamTable.Column column, Type type) {
    Kind kind = type.kind();
    return switch (column.isArray() ? column.type() : column.baseType()) {
      case "bool" -> kind == Kind.BOOLEAN;
      case "int2", "int4", "int8" -> INTEGERS.contains(kind);
      case "numeric" -> kind == Kind.NUMERIC && !table.key().contains(column.name());
      case "text", "varchar" -> kind == Kind.TEXT || kind == Kind.VARCHAR;
      case "uuid" -> kind == Kind.UUID || kind == Kind.TEXT;
      case "date" -> kind == Kind.DATE;
      case "timestamp" -> kind == Kind.TIMESTAMP && !type.hasTimePrecision();
      case "timestamptz" -> kind == Kind.TIMESTAMPTZ && !type.hasTimePrecision();
      default -> !column.labels().isEmpty() && !column.isArray() && kind == Kind.TEXT;
    };
  }
}
