package dev.dunlin.connect.subscription;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Spool;
import dev.dunlin.plan.Mutation;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Collects changes, and commits them with the position that they lead to. Each commit compares the
 * saved position with the one that its changes follow. So every transaction counts once, and of two
 * readers one fails.
 *
 * <p>Changes wait in memory, and are sent with no read while the next ones are collected. If they
 * grow too large or depend on stored rows, they go through a {@link ConnectorTransaction}, its
 * <em>workspace</em>.
 */
final class PendingCommit implements AutoCloseable {
  private static final int HEAP_BYTES_PER_ROW = 128;
  private static final int HEAP_BYTES_PER_CELL = 24;

  private final ReaderHost host;
  private final Database database;
  private final Map<String, TableChanges> tables = new LinkedHashMap<>();
  private final TableChanges state;
  private final long rowsMax;
  private final long bytesMax;
  private long rowCount;
  private long bytes;
  private @Nullable ConnectorTransaction workspace;
  private Optional<String> positionText;
  private Future<?> inFlight = CompletableFuture.completedFuture(true);

  /** The tables that the workspace leaves with no rows. */
  private final Set<String> emptied = new HashSet<>();

  /** The commit in flight, if it went with no workspace. */
  private @Nullable Direct direct;

  private record Direct(Map<Relation.Table, Batch> rows, String from, String to) {}

  PendingCommit(
      ReaderHost host, List<Relation.Table> targets, Relation.Table stateTable, SavedState saved) {
    this.host = host;
    database = host.database();
    targets.forEach(table -> tables.put(table.name(), new TableChanges(table)));
    state = new TableChanges(stateTable);
    positionText = saved.positionText();
    long readers =
        database.catalog().connectors().all().stream()
            .filter(each -> each.kind() == Connector.Kind.SUBSCRIPTION)
            .count();
    rowsMax = database.memory().wholeWriteRowsMax() / 4;
    bytesMax = database.memory().wholeWriteBytesMax() / 2 / Math.max(1, readers);
  }

  TableChanges table(String name) {
    return Objects.requireNonNull(tables.get(name));
  }

  /** Call after each change of a table, with the length of its text. */
  void count(TableChanges changed, int textBytes) {
    host.checkRunning();
    rowCount++;
    bytes +=
        HEAP_BYTES_PER_ROW + (long) HEAP_BYTES_PER_CELL * changed.table.fields().size() + textBytes;
    if (rowCount > rowsMax || bytes > bytesMax) {
      spill();
    }
  }

  boolean isEmpty() {
    return rowCount == 0 && workspace == null && state.isEmpty();
  }

  /** Whether it is better to wait for the last commit than to collect another transaction. */
  boolean isFull() {
    return rowCount > rowsMax / 2 || bytes > bytesMax / 2 || workspace != null;
  }

  /** Whether {@link #send} would wait for the commit, so that nothing is collected meanwhile. */
  boolean needsWorkspace() {
    return workspace != null
        || !state.isEmpty()
        || tables.values().stream().anyMatch(TableChanges::needsStoredRows);
  }

  boolean isSending() {
    return !inFlight.isDone();
  }

  /** Throws if the last commit has failed, or its outcome is not known. */
  void awaitSent() {
    Direct sent = direct;
    direct = null;
    try {
      var _ = host.await(inFlight);
    } catch (RuntimeException failure) {
      host.checkRunning();
      if (sent == null) {
        throw failure;
      }
      // Only the shards know how wide the replaced rows are, which may be too much for an epoch.
      // Whatever the failure was, the saved position keeps a repeat from counting twice.
      inFlight = CompletableFuture.completedFuture(true);
      expectPosition(Optional.of(sent.from()));
      sent.rows().forEach(this::put);
      commitWorkspace(sent.to());
    }
  }

  void setState(String item, String value) {
    state.put(new Object[] {item, value});
  }

  void truncate(TableChanges changes) {
    changes.clear();
    // With a read for each, a backlog of truncates could grow faster than it is applied.
    if (!emptied.contains(changes.table.name())) {
      workspace()
          .scan(
              changes.table, changes.table.primaryKey(), rows -> put(changes.table, rows.negate()));
      emptied.add(changes.table.name());
    }
  }

  /** Gives some columns of the rows that a table will have after this commit. */
  void forEachRow(TableChanges changes, List<Integer> places, Consumer<@Nullable Object[]> out) {
    spill();
    workspace()
        .scan(
            changes.table,
            places,
            rows -> {
              for (int row = 0; row < rows.size(); row++) {
                out.accept(rows.row(row).toArray());
              }
            });
  }

  /** Throws if another reader has committed meanwhile. Nothing may be sent afterwards. */
  void checkPosition() {
    expectPosition(positionText);
  }

  /** Starts the commit. It is saved once {@link #awaitSent} has returned. */
  void send(String newPositionText) {
    awaitSent();
    if (needsWorkspace()) {
      expectPosition(positionText);
      spill();
      commitWorkspace(newPositionText);
    } else {
      Map<Relation.Table, Batch> rows = new LinkedHashMap<>();
      for (TableChanges changes : tables.values()) {
        if (!changes.isEmpty()) {
          rows.put(changes.table, changes.take());
        }
      }
      direct = new Direct(rows, positionText.orElseThrow(), newPositionText);
      List<Database.Write> writes = new ArrayList<>();
      rows.forEach((table, batch) -> writes.add(write(table, new Mutation.Put(batch))));
      writes.add(
          write(
              state.table,
              Mutation.CompareAndSet.of(
                  positionRow(newPositionText),
                  new LongColumn(new long[] {Mutation.CompareAndSet.THE_ROW_READ}),
                  positionRow(positionText.orElseThrow()))));
      inFlight =
          database.commit(new Database.Commit(writes, Optional.empty(), false), database.caller());
    }
    positionText = Optional.of(newPositionText);
    rowCount = 0;
    bytes = 0;
  }

  private void expectPosition(Optional<String> text) {
    // The workspace's commit expects the row that it reads here.
    List<Batch> rows = new ArrayList<>(List.of(Batch.empty(state.table.types())));
    workspace().remove(state.table, positionRow(""), rows::add);
    Batch found = Batch.concat(rows);
    if (!text.equals(
        found.isEmpty() ? Optional.empty() : Optional.ofNullable(found.column(1).cell(0)))) {
      throw new SqlException(SqlState.OUTDATED_PLAN, "another node has moved the position on");
    }
  }

  private void commitWorkspace(String newPositionText) {
    put(state.table, positionRow(newPositionText));
    workspace().commit();
    close();
  }

  private void spill() {
    host.checkRunning();
    for (TableChanges changes : Lists.concat(List.copyOf(tables.values()), List.of(state))) {
      if (changes.needsStoredRows()) {
        putCompleted(changes);
      }
      put(changes.table, changes.take());
    }
    rowCount = 0;
    bytes = 0;
  }

  /** The rows wait on the disk, since one may take a key whose stored row is yet to be read. */
  private void putCompleted(TableChanges changes) {
    try (Spool completed = database.newSpool()) {
      changes.takeCompleted(
          (keys, found) -> workspace().remove(changes.table, keys, found), completed::add);
      while (completed.hasNext()) {
        put(changes.table, completed.next());
      }
    }
  }

  private void put(Relation.Table table, Batch rows) {
    if (!rows.isEmpty()) {
      emptied.remove(table.name());
      workspace().put(table, rows);
    }
  }

  private ConnectorTransaction workspace() {
    if (workspace == null) {
      // It reads the tables, which must have the last commit by then.
      awaitSent();
      workspace = new ConnectorTransaction(host);
    }
    return workspace;
  }

  private Batch positionRow(String text) {
    return new BatchBuilder(state.table.types(), 1).add(1, SavedState.POSITION, text).build();
  }

  private static Database.Write write(Relation.Table table, Mutation change) {
    return new Database.Write(Optional.empty(), table, change, false, Optional.empty(), true);
  }

  @Override
  public void close() {
    if (workspace != null) {
      workspace.close();
      workspace = null;
      emptied.clear();
    }
  }
}
