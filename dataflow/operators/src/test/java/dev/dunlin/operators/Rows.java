package dev.dunlin.operators;

import dev.dunlin.core.Batch;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Weighted rows as a plain map, for comparing results. A cell is boxed, null or a {@link Failed}.
 */
final class Rows {
  final Map<List<Object>, Long> weights = new LinkedHashMap<>();

  /** An error cell. */
  record Failed(byte mark) {
    static Failed of(String state) {
      return new Failed(Marks.error(state));
    }
  }

  static List<Object> row(Object... cells) {
    return Arrays.asList(cells);
  }

  static Rows of(List<Batch> batches) {
    Rows rows = new Rows();
    batches.forEach(rows::add);
    return rows;
  }

  static Rows from(Consumer<Consumer<Batch>> producer) {
    Rows rows = new Rows();
    producer.accept(rows::add);
    return rows;
  }

  static Object cell(Column column, int row) {
    return Marks.isError(column.mark(row)) ? new Failed(column.mark(row)) : column.cell(row);
  }

  static List<Object> cells(Batch batch, int row) {
    return batch.columns().stream().map(column -> cell(column, row)).toList();
  }

  static void append(BatchBuilder builder, List<Object> row, long weight) {
    for (int c = 0; c < row.size(); c++) {
      if (row.get(c) instanceof Failed failed) {
        builder.column(c).addMark(failed.mark());
      } else {
        builder.column(c).add(row.get(c));
      }
    }
    builder.endRow(weight);
  }

  static Batch batch(List<Type> types, List<Object> row, long weight) {
    BatchBuilder builder = new BatchBuilder(types, 1);
    append(builder, row, weight);
    return builder.build();
  }

  Rows add(List<Object> row, long weight) {
    if (weights.merge(row, weight, Long::sum) == 0) {
      weights.remove(row);
    }
    return this;
  }

  void add(Batch batch) {
    for (int row = 0; row < batch.size(); row++) {
      add(cells(batch, row), batch.weights()[row]);
    }
  }

  Batch toBatch(List<Type> types) {
    BatchBuilder builder = new BatchBuilder(types, weights.size());
    weights.forEach((row, weight) -> append(builder, row, weight));
    return builder.build();
  }

  boolean hasErrors() {
    return weights.keySet().stream().flatMap(List::stream).anyMatch(cell -> cell instanceof Failed);
  }
}
