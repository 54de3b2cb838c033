package dev.dunlin.operators.window;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongArrayList;
import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.ColumnBuilder;
import dev.dunlin.core.Type;
import dev.dunlin.store.RowStore;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;

/** Gathers rows and their results into batches. */
final class WindowOutput {
  private static final int ROWS_MAX = 4096;
  private static final int CELLS_MAX = 1 << 18;

  private final RowStore rows;
  private final int width;
  private final List<Type> resultTypes;
  private final int[] callOrder;
  private final Consumer<Batch> out;
  private final IntArrayList ids = new IntArrayList();
  private final LongArrayList weights = new LongArrayList();
  private final ColumnBuilder[] results;

  /**
   * @param width how many of the rows' cells to give
   * @param callOrder the place among the results of each tally, frame by frame
   */
  WindowOutput(
      RowStore rows, int width, List<Type> resultTypes, int[] callOrder, Consumer<Batch> out) {
    this.rows = rows;
    this.width = width;
    this.resultTypes = resultTypes;
    this.callOrder = callOrder;
    this.out = out;
    results = new ColumnBuilder[resultTypes.size()];
    startBatch();
  }

  void add(int node, FrameCursor[] frames, long weight) {
    int next = 0;
    for (FrameCursor frame : frames) {
      for (CallResult result : frame.results()) {
        result.give(results[callOrder[next++]]);
      }
    }
    endRow(node, weight);
  }

  void addError(int node, byte error, long weight) {
    for (ColumnBuilder result : results) {
      result.addMark(error);
    }
    endRow(node, weight);
  }

  void emit() {
    if (!ids.isEmpty()) {
      List<Column> columns = rows.columns(ids.toArray(), width);
      for (ColumnBuilder result : results) {
        columns.add(result.build());
      }
      out.accept(new Batch(columns, weights.toArray()));
      startBatch();
    }
  }

  private void startBatch() {
    Arrays.setAll(results, call -> new ColumnBuilder(resultTypes.get(call), ids.size()));
    ids.elementsCount = 0;
    weights.elementsCount = 0;
  }

  private void endRow(int node, long weight) {
    ids.add(node);
    weights.add(weight);
    if (ids.size() == ROWS_MAX || ids.size() * (width + results.length) >= CELLS_MAX) {
      emit();
    }
  }
}
