package dev.dunlin.rows.transaction;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Lists;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.KeyLists;
import dev.dunlin.expr.Ops;
import dev.dunlin.plan.Mutation.CompareAndSet;
import dev.dunlin.plan.Overlay;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.RowIds;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Shows a draft to one query. The shards get the keys to leave out, and never the new rows. */
final class DraftOverlay implements Overlay {
  /** Every shard gets the whole list. */
  private static final long KEY_BYTES_MAX = 32 << 20;

  private final Relation.Table table;
  private final Relation.Table stored;
  private final Consumer<Consumer<CompareAndSet>> changes;
  private final Batch hiddenKeys;
  private final PendingColumns columns;

  /** If there are {@code pinned} rows, the query needs only their keys. */
  DraftOverlay(Draft draft, Optional<Batch> pinned, PendingColumns columns) {
    this.columns = columns;
    table = draft.table();
    stored = draft.stored();
    if (pinned.isPresent()) {
      CompareAndSet few = Entries.toChange(draft.lookup(pinned.get()).stored());
      changes = out -> out.accept(few);
    } else {
      changes = draft::scan;
    }
    // A key that had no row can have one only if another session has taken it, and COMMIT will then
    // fail. So such keys may be left out of a list that would be too long.
    hiddenKeys = keys(table.key().isPresent()).or(() -> keys(false)).orElseThrow(this::tooManyKeys);
  }

  @Override
  public Rel unchanged(Rel.Scan scan) {
    return columns.filled(withoutHiddenKeys(scan));
  }

  private Rel withoutHiddenKeys(Rel.Scan scan) {
    if (hiddenKeys.isEmpty()) {
      return scan;
    }
    boolean lacksIds = table.key().isEmpty() && !scan.types().getLast().equals(RowIds.TYPE);
    Rel.Scan keyed =
        lacksIds ? new Rel.Scan(scan.relation(), Lists.concat(scan.types(), RowIds.TYPES)) : scan;
    Expr isHidden = KeyLists.among(RowIds.keyOf(table, keyed), hiddenKeys);
    Rel rows = new Rel.Filter(keyed, new Expr.Call(Ops.NOT, List.of(isHidden), Type.BOOLEAN));
    return lacksIds ? new Rel.Project(rows, Ops.identity(scan.types())) : rows;
  }

  @Override
  public void scan(Rel.Scan scan, Consumer<Batch> out) {
    changes.accept(change -> {
      Batch puts = change.puts();
      out.accept(RowIds.asScanned(puts.where(row -> puts.weights()[row] > 0), stored, scan));
    });
  }

  /** Empty if they are too many. */
  private Optional<Batch> keys(boolean alsoNew) {
    List<Batch> parts = new ArrayList<>(List.of(keysOf(Batch.empty(stored.types()))));
    long[] bytes = {0};
    changes.accept(change -> {
      if (bytes[0] <= KEY_BYTES_MAX) {
        long[] expectations = change.expectations().values();
        parts.add(
            keysOf(change.puts())
                .where(row -> alsoNew || expectations[row] != CompareAndSet.NO_ROW));
        bytes[0] += RowBytes.of(parts.getLast());
      }
    });
    return bytes[0] <= KEY_BYTES_MAX ? Optional.of(Batch.concat(parts)) : Optional.empty();
  }

  private Batch keysOf(Batch rows) {
    return Batch.inserts(rows.columns(stored.primaryKey()), rows.size());
  }

  private SqlException tooManyKeys() {
    return new SqlException(
            SqlState.LIMIT_EXCEEDED,
            "the transaction has changed too many saved rows of \"%s\" to scan it again"
                .formatted(table.name()))
        .withDetail("Commit first, or give the whole primary key in WHERE.");
  }
}
