package dev.dunlin.connect.subscription;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Looks up in the database the few rows that may have changed with no event, and with no trace in
 * the catalog. There are two kinds:
 *
 * <ul>
 *   <li>Rows that a transaction wrote to a partition whose file it had made. A truncate of that
 *       partition then empties the file in place.
 *   <li>Rows with a label that {@link EnumLabels} does not trust yet.
 * </ul>
 *
 * <p>The database is ahead of the stream, so a row may differ because of an ordinary change that is
 * yet to be read. Nothing is committed until the stream has reached the position of the lookup. If
 * no change of that row has come by then, the subscription stalls.
 */
final class RowChecks {
  private static final int LOOKUP_ROWS = 5000;

  /** {@code row} has only the key and the {@code labelled} columns. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Suspect(@Nullable Object[] row, List<Integer> labelled, int transaction) {}

  /** The suspects of one table, by key. */
  private static final class Suspects {
    final Map<Object, Suspect> unchecked = new HashMap<>();
    final Map<Object, Suspect> differing = new HashMap<>();

    /** More rows differed than fit in memory, so only a truncate can explain them. */
    boolean hasOverflowed;
  }

  private final ReaderHost host;
  private final SchemaWatch schema;
  private final Map<TableChanges, Suspects> tables = new HashMap<>();
  private final PublisherSession session;
  private long heldUntilPosition;

  RowChecks(ReaderHost host, SchemaWatch schema, PublisherSession session) {
    this.session = session;
    this.host = host;
    this.schema = schema;
  }

  /** Call after the table has taken an insert or an update. */
  void notePut(
      TableChanges table,
      @Nullable Object[] oldKey,
      @Nullable Object[] row,
      boolean mayBeTruncated,
      List<Integer> untrusted,
      int transaction) {
    Suspect earlier = remove(table, oldKey);
    if (earlier == null && !mayBeTruncated && untrusted.isEmpty()) {
      return;
    }
    @Nullable Object[] kept = table.keyOnly(row);
    List<Integer> labelled = new ArrayList<>(untrusted);
    untrusted.forEach(c -> kept[c] = row[c]);
    if (earlier != null) {
      // PostgreSQL does not send a large value again if an update leaves it alone.
      for (int c : earlier.labelled()) {
        if (kept[c] == null
            && (TableChanges.UNCHANGED.equals(row[c])
                || Objects.equals(row[c], earlier.row()[c]))) {
          kept[c] = earlier.row()[c];
          labelled.add(c);
        }
      }
    }
    if (mayBeTruncated || !labelled.isEmpty()) {
      Suspects suspects = tables.computeIfAbsent(table, _ -> new Suspects());
      suspects.unchecked.put(table.keyOf(row), new Suspect(kept, labelled, transaction));
      if (suspects.unchecked.size() >= LOOKUP_ROWS) {
        lookUp(table, suspects);
      }
    }
  }

  void noteDelete(TableChanges table, @Nullable Object[] key) {
    var _ = remove(table, key);
  }

  /** Call when a table's rows are gone, or have all been compared. */
  void forget(TableChanges table) {
    tables.remove(table);
    if (tables.isEmpty()) {
      heldUntilPosition = 0;
    }
  }

  /** Whether the transactions before a position may be committed. Throws if they never may. */
  boolean allowsCommit(long position) {
    if (position >= heldUntilPosition) {
      tables.forEach(this::lookUp);
    }
    if (position < heldUntilPosition) {
      return false;
    }
    tables.forEach(this::checkExplained);
    tables.clear();
    return true;
  }

  private void checkExplained(TableChanges table, Suspects suspects) {
    if (suspects.hasOverflowed || !suspects.differing.isEmpty()) {
      throw Stalls.needsRefresh(
          host.connector(),
          "rows of \"%s\" differ in the database, as after the truncate of a partition or the rename of a label"
              .formatted(table.table.name()));
    }
  }

  private @Nullable Suspect remove(TableChanges table, @Nullable Object[] row) {
    Suspects suspects = tables.get(table);
    if (suspects == null) {
      return null;
    }
    Object key = table.keyOf(row);
    Suspect unchecked = suspects.unchecked.remove(key);
    return unchecked != null ? unchecked : suspects.differing.remove(key);
  }

  private void lookUp(TableChanges table, Suspects suspects) {
    List<Suspect> asked = List.copyOf(suspects.unchecked.values());
    suspects.unchecked.clear();
    if (asked.isEmpty() || suspects.hasOverflowed) {
      return;
    }
    try {
      compare(session.connection(), table, asked, suspects);
    } catch (SQLException failure) {
      // A key that is no longer a value of its type, or a table or column that has gone.
      if (String.valueOf(failure.getSQLState()).matches("2[23]...|42703|42P01")) {
        throw Stalls.needsRefresh(
            host.connector(),
            "\"%s\" was altered in the database: %s"
                .formatted(table.table.name(), failure.getMessage()));
      }
      throw Stalls.of(failure);
    }
    suspects.hasOverflowed =
        suspects.differing.size() > host.database().memory().wholeWriteRowsMax() / tables.size();
  }

  private void compare(Connection open, TableChanges table, List<Suspect> asked, Suspects suspects)
      throws SQLException {
    session.awaitVisible(asked.stream().map(Suspect::transaction).toList());
    Map<Integer, RowLookup.Found> found =
        RowLookup.find(
            open,
            schema.oidOf(table.table.name()),
            table.table,
            asked.stream().map(Suspect::row).toList(),
            asked.stream().flatMap(each -> each.labelled().stream()).distinct().toList());
    long position = Publisher.flushedPosition(open);
    for (int index = 0; index < asked.size(); index++) {
      Suspect suspect = asked.get(index);
      RowLookup.Found row = found.get(index);
      if (row == null
          || suspect.labelled().stream()
              .anyMatch(c -> !Objects.equals(row.cells().get(c), suspect.row()[c]))) {
        suspects.differing.put(table.keyOf(suspect.row()), suspect);
        heldUntilPosition = position;
      } else if (row.writtenBy() != suspect.transaction()) {
        // It may have differed until a later transaction wrote it again.
        heldUntilPosition = position;
      }
    }
  }
}
