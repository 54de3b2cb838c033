package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.machine.shard.KnownRows;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.KeyLists;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.AddedColumns;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Reads the rows that the cluster holds for some keys, on behalf of one statement. */
public final class SavedRows {
  private static final int KEYS_PER_READ = 32_768;

  public interface Reader {
    /**
     * Runs a query with no overlay. Unless {@code fresh}, it may read any version from the last
     * that the session has seen. It looks up the keys of some rows of a table, in their stored
     * form.
     */
    Batch read(Query query, Relation.Table table, Batch keys, boolean fresh);

    /** As {@link dev.dunlin.engine.api.Database#tombstones}. */
    List<Batch> tombstones(RelationId table, Batch keys);
  }

  private final Reader reader;
  private boolean hasRead;
  private boolean allowsStaleReads;

  /** Only a statement's first read need wait for the writes that were saved before it began. */
  public SavedRows(Reader reader, boolean hasRead) {
    this.reader = reader;
    this.hasRead = hasRead;
  }

  /** For new rows, whose keys the commit checks again. */
  public void allowStaleReads() {
    allowsStaleReads = !hasRead;
  }

  /** Makes the next read a fresh one. Returns false if the last was fresh already. */
  boolean endStaleReads() {
    boolean wereAllowed = allowsStaleReads;
    allowsStaleReads = false;
    return wereAllowed;
  }

  /** Call after {@link #withKeysOf}, whose read they are no older than. */
  Batch tombstonesOf(Batch rows, Relation.Table table) {
    List<Batch> found = new ArrayList<>(List.of(Batch.empty(table.types())));
    if (!rows.isEmpty()) {
      for (Batch some :
          reader.tombstones(table.id(), KnownRows.distinctKeys(rows, table.primaryKey()))) {
        // A shard may have a column more or less, and a tombstone has no value in those.
        if (!some.isEmpty()) {
          found.add(AddedColumns.fit(some, table));
        }
      }
    }
    return Batch.concat(found);
  }

  /** The saved rows that have the keys of these. Both are in the table's stored form. */
  Batch withKeysOf(Batch rows, Relation.Table table) {
    Relation.Table stored = RowIds.stored(table);
    Rel.Scan scan = table.key().isPresent() ? table.scan() : RowIds.scan(table);
    List<Expr> columns = new ArrayList<>(Ops.identity(scan.types()));
    Collections.rotate(columns, RowIds.widthIn(stored));
    List<Batch> found = new ArrayList<>(List.of(Batch.empty(stored.types())));
    for (int from = 0; from < rows.size(); from += KEYS_PER_READ) {
      Batch some = rows.slice(from, Math.min(rows.size(), from + KEYS_PER_READ));
      Batch keys = some.withColumns(some.columns(stored.primaryKey()));
      Rel lookup = new Rel.Filter(scan, KeyLists.among(RowIds.keyOf(table, scan), keys));
      Query query =
          new Query(
              new Rel.Project(lookup, columns), stored.fields(), List.of(), 0, Long.MAX_VALUE);
      found.add(reader.read(query, table, some, !hasRead && !allowsStaleReads));
      hasRead |= !allowsStaleReads;
    }
    return Batch.concat(found);
  }
}
