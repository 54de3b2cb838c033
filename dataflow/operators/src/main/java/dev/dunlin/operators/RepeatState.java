package dev.dunlin.operators;

import com.carrotsearch.hppc.IntArrayList;
import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Lists;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.operators.state.InputPart;
import dev.dunlin.operators.state.OperatorState;
import dev.dunlin.operators.state.Stores;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives the numbered copies of a {@link Rel.Repeat}. Its input is stored only for later readers.
 */
public final class RepeatState implements OperatorState {
  private final Evaluator count;

  public RepeatState(Expr count) {
    this.count = Evaluator.compile(count);
  }

  @Override
  public void apply(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes) {
    for (InputPart part : input) {
      stores.add(0, part.rows());
      if (changes != null) {
        repeat(Batches.net(List.of(part.rows())), changes);
      }
    }
  }

  @Override
  public void snapshot(Stores stores, Arc arc, Consumer<Batch> rows) {
    stores.saved(0).scan(arc, batch -> repeat(batch, rows));
  }

  /** How many rows these changes give at most. */
  public long copiesOf(Batch input) {
    return Arrays.stream(((LongColumn) count.evaluate(input)).values())
        .map(copies -> Math.max(1, copies))
        .sum();
  }

  void repeat(Batch input, Consumer<Batch> out) {
    LongColumn counts = (LongColumn) count.evaluate(input);
    IntArrayList places = new IntArrayList();
    ColumnBuilder numbers = new ColumnBuilder(Type.BIGINT, 0);
    for (int row = 0; row < input.size(); row++) {
      boolean failed = Marks.isError(counts.mark(row));
      for (long number = 0; number < (failed ? 1 : counts.values()[row]); number++) {
        places.add(row);
        if (failed) {
          numbers.addMark(counts.mark(row));
        } else {
          numbers.addLong(number);
        }
        if (places.size() == Batches.ROWS_MAX) {
          out.accept(numbered(input, places, numbers));
          places.clear();
          numbers = new ColumnBuilder(Type.BIGINT, Batches.ROWS_MAX);
        }
      }
    }
    if (!places.isEmpty()) {
      out.accept(numbered(input, places, numbers));
    }
  }

  private static Batch numbered(Batch input, IntArrayList places, ColumnBuilder numbers) {
    Batch copies = input.gather(places.buffer, 0, places.size());
    return copies.withColumns(Lists.concat(copies.columns(), List.of(numbers.build())));
  }
}
