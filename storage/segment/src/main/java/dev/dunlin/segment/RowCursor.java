package dev.dunlin.segment;

import dev.dunlin.core.Batch;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A scan that goes a step at a time, in the order of {@link Positions}. It holds only a position,
 * so it may rest between steps for as long as its version can be read.
 */
public final class RowCursor {
  private final Supplier<Sources> sources;
  private final int stepRows;
  private final UnaryOperator<Batch> select;
  private @Nullable BooleanSupplier preparation;
  private long from;
  private long left;

  /** Takes {@code length} positions, and goes on from 0 if it comes to their end. */
  RowCursor(
      Supplier<Sources> sources,
      int stepRows,
      long from,
      long length,
      UnaryOperator<Batch> select) {
    this.sources = sources;
    this.stepRows = stepRows;
    this.from = from;
    this.select = select;
    left = length;
  }

  /** Takes steps that are to come first, until they say that no more are left. */
  RowCursor after(BooleanSupplier steps) {
    preparation = steps;
    return this;
  }

  /** Gives at most one batch, which is not empty, and says whether more may be left. */
  public boolean advance(Consumer<Batch> out) {
    if (left == 0) {
      return false;
    }
    if (preparation != null && preparation.getAsBoolean()) {
      return true;
    }
    preparation = null;
    Sources now = sources.get();
    long to = from + Math.min(left, now.stepEnd(from, stepRows) - from);
    Batch rows = now.gather(from, to).toBatch(from, to);
    left -= to - from;
    from = to % Positions.END;
    Batch selected = rows == null ? null : select.apply(rows);
    if (selected != null && !selected.isEmpty()) {
      out.accept(selected);
    }
    return left > 0;
  }

  public void forEachRemaining(Consumer<Batch> out) {
    for (boolean more = true; more; ) {
      more = advance(out);
    }
  }
}
