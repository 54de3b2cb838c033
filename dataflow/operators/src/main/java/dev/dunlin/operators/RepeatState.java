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
import dev.dunlin.store.RowBag;
import dev.dunlin.store.Tier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** The state of a {@link Rel.Repeat}: its input, each row once. */
public final class RepeatState implements PartitionedState {
  private final Evaluator count;
  private final RowBag rows;
  private final List<Batch> changes = new ArrayList<>();

  public RepeatState(List<Type> inputTypes, Expr count) {
    this.count = Evaluator.compile(count);
    rows = new RowBag(inputTypes);
  }

  @Override
  public void add(Batch more) {
    rows.add(more);
    changes.add(more);
  }

  @Override
  public void flush(Consumer<Batch> out) {
    if (!changes.isEmpty()) {
      Batch net = Batches.net(changes);
      repeat(net, out);
      changes.clear();
    }
  }

  @Override
  public void load(Batch more) {
    rows.add(more);
  }

  @Override
  public void snapshot(Arc arc, Consumer<Batch> out) {
    rows.scan(arc, batch -> repeat(batch, out));
  }

  @Override
  public void tiers(Consumer<Tier> out) {
    out.accept(rows.tier());
  }

  @Override
  public long bytes() {
    return rows.bytes();
  }

  /** How many rows these changes give at most. */
  public long copiesOf(Batch input) {
    return Arrays.stream(((LongColumn) count.evaluate(input)).values())
        .map(copies -> Math.max(1, copies))
        .sum();
  }

  private void repeat(Batch input, Consumer<Batch> out) {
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
