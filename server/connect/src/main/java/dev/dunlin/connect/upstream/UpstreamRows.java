package dev.dunlin.connect.upstream;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.Type.Kind;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.JsonText;
import dev.dunlin.plan.Relation;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows of PostgreSQL's table, to compare them with the copy's. Each call takes a connection
 * of its own.
 */
public final class UpstreamRows {
  public static final int PAGE_ROWS = 1_000;

  /** A longer value is compared by its digest, so that a page takes little memory. */
  private static final int CHARACTERS_MAX = 100;

  /** The driver's SQLSTATE for a result that is larger than its buffer. */
  private static final String TOO_LARGE = "08S01";

  /**
   * {@code cells} are as wide as the copy, and as {@link #comparedCells} gives them. {@code
   * writtenBy} changes with each update.
   */
  public record Row(List<@Nullable Object> cells, String writtenBy) {}

  /** Gives the cell that the source would store for a text, or throws. */
  public interface CellReader {
    @Nullable Object read(int column, String text);
  }

  private final UpstreamDatabase database;
  private final UpstreamTable table;
  private final Relation.Table local;
  private final CellReader reader;

  /** The quoted names of all followed columns, by their places in the copy. */
  private final Map<Integer, String> names = new TreeMap<>();

  /** Those of them that can be compared. */
  private final Map<Integer, ComparedColumn> columns = new TreeMap<>();

  /** It shrinks once a page has been too large. */
  private int pageRows = PAGE_ROWS;

  /** {@code leftOut} is a column of the copy that gets its values elsewhere. */
  public UpstreamRows(
      UpstreamDatabase database,
      UpstreamTable table,
      Relation.Table local,
      OptionalInt leftOut,
      CellReader reader) {
    this.database = database;
    this.table = table;
    this.local = local;
    this.reader = reader;
    for (UpstreamTable.Column column : table.columnsFollowedBy(local)) {
      int place = column.placeIn(local).orElseThrow();
      Type type = local.types().get(place);
      if (place != leftOut.orElse(-1)) {
        names.put(place, "t.\"" + column.name().replace("\"", "\"\"") + '"');
        ComparedColumn.of(column, type)
            .filter(compared -> compared.findsRows(type) || !local.primaryKey().contains(place))
            .ifPresent(compared -> columns.put(place, compared));
      }
    }
  }

  /** The name of a column that cannot be compared. Nothing can be read if it is in the key. */
  public Optional<String> findUncompared(boolean onlyOfKey) {
    return Stream.concat(
            local.primaryKey().stream(), onlyOfKey ? Stream.empty() : names.keySet().stream())
        .filter(c -> !columns.containsKey(c))
        .findFirst()
        .map(c -> local.fields().get(c).name());
  }

  /** Throws unless the database's user may select all rows. */
  public void checkMayRead() throws SQLException {
    var _ = read("LIMIT 0", List.of(), columns.keySet());
  }

  /** The next rows in the order of their keys, or none at the end. An empty key is before all. */
  public SequencedMap<List<@Nullable Object>, Row> after(List<@Nullable Object> key)
      throws SQLException {
    String later = key.isEmpty() ? "" : "WHERE (%s) > %s".formatted(keyNames(), keyMarks());
    while (true) {
      try {
        return read(
            "%s ORDER BY %s LIMIT %d".formatted(later, keyNames(), pageRows),
            key.isEmpty() ? List.of() : List.of(key),
            columns.keySet());
      } catch (SQLException error) {
        shrinkPageOrThrow(error);
      }
    }
  }

  /** The rows that the database has of these keys. Without values, their other cells are NULL. */
  public Map<List<@Nullable Object>, Row> of(
      Collection<List<@Nullable Object>> keys, boolean withValues) throws SQLException {
    Map<List<@Nullable Object>, Row> rows = new HashMap<>();
    List<List<@Nullable Object>> left = new ArrayList<>(keys);
    while (!left.isEmpty()) {
      List<List<@Nullable Object>> some =
          left.subList(0, Math.min(withValues ? pageRows : PAGE_ROWS, left.size()));
      String marks = String.join(", ", Collections.nCopies(some.size(), keyMarks()));
      try {
        rows.putAll(
            read(
                "WHERE (%s) IN (%s)".formatted(keyNames(), marks),
                some,
                withValues ? columns.keySet() : local.primaryKey()));
        some.clear();
      } catch (SQLException error) {
        shrinkPageOrThrow(error);
      }
    }
    return rows;
  }

  /** The name of a column in which a row of the copy has another value. */
  public Optional<String> difference(Row theirs, List<@Nullable Object> ours) {
    return columns.keySet().stream()
        .filter(c -> !Objects.equals(theirs.cells().get(c), ours.get(c)))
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

  /** A row of the copy, in a form that is equal to the database's just if their values are. */
  public List<@Nullable Object> comparedCells(List<@Nullable Object> row) {
    List<@Nullable Object> cells = nullCells();
    columns.forEach((c, column) -> {
      Object cell = row.get(c);
      Type type = local.types().get(c);
      if (cell != null) {
        cells.set(
            c,
            column.type().equals(type)
                ? compared(c, cell)
                : parse(c, TextFormat.format(type, cell)));
      }
    });
    return cells;
  }

  private List<@Nullable Object> nullCells() {
    List<@Nullable Object> cells = new ArrayList<>();
    local.fields().forEach(_ -> cells.add(null));
    return cells;
  }

  private void shrinkPageOrThrow(SQLException error) throws SQLException {
    if (pageRows == 1 || !TOO_LARGE.equals(error.getSQLState())) {
      throw error;
    }
    pageRows = Math.ceilDiv(pageRows, 4);
  }

  private SequencedMap<List<@Nullable Object>, Row> read(
      String clauses, Collection<List<@Nullable Object>> keys, Collection<Integer> places)
      throws SQLException {
    List<String> values = keys.stream().flatMap(key -> textsOf(key).stream()).toList();
    String selected =
        places.stream()
            .map(c -> requireNonNull(columns.get(c)).sql().formatted(names.get(c)))
            .collect(Collectors.joining(", "));
    SequencedMap<List<@Nullable Object>, Row> rows = new LinkedHashMap<>();
    for (List<@Nullable String> texts :
        query(
            "SELECT t.xmin::text, %s FROM %s t %s".formatted(selected, table.name(), clauses),
            values)) {
      List<@Nullable Object> cells = nullCells();
      int next = 1;
      for (int c : places) {
        String text = texts.get(next++);
        cells.set(c, text == null ? null : parse(c, text));
      }
      rows.put(keyOf(cells), new Row(cells, requireNonNull(texts.getFirst())));
    }
    return rows;
  }

  /** A value that the copy cannot hold stays a text, and so equals none of its own. */
  private @Nullable Object parse(int column, String text) {
    Type type = requireNonNull(columns.get(column)).type();
    try {
      Object cell =
          type.equals(local.types().get(column))
              ? reader.read(column, text)
              : TextFormat.parse(type, text);
      return cell == null ? null : compared(column, cell);
    } catch (SqlException unfit) {
      if (local.primaryKey().contains(column)) {
        throw unfit;
      }
      return shortened(text);
    }
  }

  /** Equal numbers may have other scales. A key must stay a cell, to be looked up. */
  private Object compared(int column, Object cell) {
    Type type = requireNonNull(columns.get(column)).type();
    if (cell instanceof BigDecimal number && type.scale() == Type.ANY) {
      return Decimals.trimScale(number);
    }
    return cell instanceof String text && !local.primaryKey().contains(column)
        ? shortened(type.kind() == Kind.JSONB ? JsonText.canonical(text) : text)
        : cell;
  }

  private static Object shortened(String text) {
    return text.length() > CHARACTERS_MAX ? UUID.nameUUIDFromBytes(text.getBytes(UTF_8)) : text;
  }

  private List<List<@Nullable String>> query(String sql, List<String> values) throws SQLException {
    try (Connection connection = database.connect()) {
      UpstreamTable.beginCatalogRead(connection);
      try (Statement settings = connection.createStatement();
          PreparedStatement query = connection.prepareStatement(sql)) {
        // A policy then gives an error, and does not hide rows.
        settings.execute("SET LOCAL row_security = off");
        settings.execute(
            "SET LOCAL TimeZone = UTC; SET LOCAL IntervalStyle = postgres; SET LOCAL extra_float_digits = 1");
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
    return local.primaryKey().stream().map(names::get).collect(Collectors.joining(", "));
  }

  private String keyMarks() {
    return "(" + String.join(", ", Collections.nCopies(local.primaryKey().size(), "?")) + ")";
  }
}
