package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Folding;
import java.util.List;
import java.util.function.Consumer;

/** Small steps on weighted rows that several operators take. */
final class Batches {
  /** The most rows that an operator puts in one batch, where it has the choice. */
  static final int ROWS_MAX = 4096;

  private Batches() {}

  /** The batches as one, in which no weight is negative unless its row's total is. */
  static Batch net(List<Batch> batches) {
    Batch all = Batch.concat(batches);
    return all.hasDeletes() ? Folding.consolidate(all) : all;
  }

  /** The rows whose weight has this sign, which is 1 or -1. */
  static Batch withSign(Batch batch, int sign) {
    long[] weights = batch.weights();
    int[] kept = new int[weights.length];
    int count = 0;
    for (int row = 0; row < weights.length; row++) {
      kept[count] = row;
      count += Long.signum(weights[row]) == sign ? 1 : 0;
    }
    return count == weights.length ? batch : batch.gather(kept, 0, count);
  }

  /** Gives the rows in batches of at most {@code rowsMax}. */
  static void slices(Batch batch, int rowsMax, Consumer<Batch> out) {
    for (int from = 0; from < batch.size(); from += rowsMax) {
      out.accept(batch.slice(from, Math.min(batch.size(), from + rowsMax)));
    }
  }
}
