package dev.dunlin.sql.inspect;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An expression, which reads the rows that the {@link Cursor cursors} are on. Only a constant is of
 * sort UNKNOWN.
 */
record Value(Sort sort, Supplier<@Nullable Object> supplier) {
  static Value constant(Sort sort, @Nullable Object cell) {
    return new Value(sort, () -> cell);
  }

  static Value test(Supplier<@Nullable Object> supplier) {
    return new Value(Sort.BOOLEAN, supplier);
  }

  static List<@Nullable Object> getAll(List<Value> values) {
    List<@Nullable Object> cells = new ArrayList<>(values.size());
    values.forEach(value -> cells.add(value.get()));
    return cells;
  }

  @Nullable Object get() {
    return supplier.get();
  }

  boolean holds() {
    return Boolean.TRUE.equals(CatalogCells.as(Sort.BOOLEAN, get()));
  }

  /** A function of this value, which is NULL where this is. */
  Value map(Sort result, Function<Object, @Nullable Object> change) {
    return new Value(
        result,
        () -> {
          Object cell = get();
          return cell == null ? null : change.apply(cell);
        });
  }

  Value as(Sort other) {
    return map(other, cell -> CatalogCells.as(other, cell));
  }

  Value negatedIf(boolean negated) {
    return negated ? as(Sort.BOOLEAN).map(Sort.BOOLEAN, cell -> cell.equals(false)) : this;
  }
}
