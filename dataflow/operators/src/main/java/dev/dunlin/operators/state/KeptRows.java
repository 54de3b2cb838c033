package dev.dunlin.operators.state;

import dev.dunlin.core.Arc;
import dev.dunlin.core.Batch;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Rows that are kept as they are. The store is all that it needs. */
public final class KeptRows implements OperatorState {

  @Override
  public void apply(List<InputPart> input, Stores stores, @Nullable Consumer<Batch> changes) {
    for (InputPart part : input) {
      stores.add(part.number(), part.rows());
      if (changes != null) {
        changes.accept(part.rows());
      }
    }
  }

  @Override
  public void snapshot(Stores stores, Arc arc, Consumer<Batch> rows) {
    stores.saved(0).scan(arc, rows);
  }
}
