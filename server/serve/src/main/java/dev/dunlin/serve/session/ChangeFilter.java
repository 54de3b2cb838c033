package dev.dunlin.serve.session;

import dev.dunlin.core.Batch;
import dev.dunlin.core.ChangeCause;
import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.rows.room.FilterMemory;
import dev.dunlin.sql.Statement;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Makes a relation's changes into those of its rows that meet the WHERE of a SUBSCRIBE. */
final class ChangeFilter implements AutoCloseable {
  private static final long SHOWN_BYTES_MAX = 16 << 20;
  private static final int ENTRY_BYTES = 200;

  /** Memory is taken in steps, since all subscribers share its lock. */
  private static final int STEP_BYTES = 4 << 10;

  private final Evaluator condition;

  /** Empty if no replace can change whether a row meets the condition. */
  private final Optional<List<Integer>> key;

  /** A replace lacks its old values, so the rows that the subscriber has are kept, by key. */
  private final Map<List<@Nullable Object>, Batch> shown = new HashMap<>();

  private final FilterMemory.Share memory;
  private long shownBytes;

  ChangeFilter(Relation relation, Expr where, FilterMemory filters) {
    memory = filters.open();
    condition = Evaluator.compile(where);
    key = relation.key().filter(_ -> !Statement.Subscribe.isResumable(relation, where));
  }

  Changes apply(Changes changes) {
    Batch rows = changes.rows();
    if (rows.isEmpty()) {
      return changes;
    }
    LongColumn outcomes = (LongColumn) condition.evaluate(rows);
    Optional<Batch> keys = key.map(columns -> rows.withColumns(rows.columns(columns)));
    List<Batch> given = new ArrayList<>(List.of(rows.slice(0, 0)));
    List<ChangeOp> ops = new ArrayList<>();
    List<ChangeCause> causes = new ArrayList<>();
    for (int row = 0; row < rows.size(); row++) {
      ChangeOp op = changes.ops().get(row);
      // A row that goes with its error is a delete, if it has a key.
      boolean isFailed = Marks.isError(rows.worstMark(row));
      byte mark = outcomes.mark(row);
      if (Marks.isError(mark) && !isFailed) {
        throw Marks.exception(mark)
            .withDetail("The WHERE of the subscription has failed on a row.");
      }
      boolean passes = mark == Marks.VALUE ? outcomes.values()[row] != 0 : Marks.isError(mark);
      Batch told = passes ? rows.slice(row, row + 1) : null;
      if (keys.isPresent()
          && (passes || op == ChangeOp.REPLACE || op == ChangeOp.ERROR)
          && !(isFailed && keys.get().worstMark(row) != Marks.VALUE)
          && op != ChangeOp.CLEAR) {
        boolean stays = passes && op != ChangeOp.DELETE && op != ChangeOp.EXPIRE;
        Batch last = show(keys.get().row(row), stays ? told : null);
        if (!passes) {
          told = last;
          op = ChangeOp.DELETE;
        } else if (last == null && op == ChangeOp.REPLACE) {
          op = ChangeOp.INSERT;
        }
      }
      if (told != null) {
        given.add(told);
        ops.add(op);
        causes.add(changes.causes().get(row));
      }
    }
    return new Changes(
        changes.version(),
        changes.queryVersion(),
        ops,
        causes,
        Batch.concat(given),
        changes.complete());
  }

  Collection<List<@Nullable Object>> shownKeys() {
    return shown.keySet();
  }

  @Override
  public void close() {
    shown.clear();
    shownBytes = 0;
    memory.close();
  }

  /** Returns the row that the key had. */
  private @Nullable Batch show(List<@Nullable Object> cells, @Nullable Batch row) {
    Batch last = row == null ? shown.remove(cells) : shown.put(cells, row);
    shownBytes += bytesOf(row) - bytesOf(last);
    if (shownBytes > SHOWN_BYTES_MAX) {
      throw new SqlException(
              SqlState.LIMIT_EXCEEDED, "the WHERE of the subscription holds for too many rows")
          .withDetail("Make it a materialized view, and subscribe to that.");
    }
    long spareBytes = memory.heldBytes() - shownBytes;
    if (spareBytes < 0 || spareBytes > 2 * STEP_BYTES) {
      memory.add(STEP_BYTES - spareBytes);
    }
    return last;
  }

  private static long bytesOf(@Nullable Batch row) {
    return row == null ? 0 : ENTRY_BYTES + ENTRY_BYTES / 4L * row.width() + RowBytes.of(row);
  }
}
