package dev.dunlin.serve.system;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Builds the rows of one relation of the catalog, by the names of its columns. */
final class CatalogRows {
  private final Layouts.Layout layout;
  private final List<List<@Nullable Object>> rows = new ArrayList<>();

  CatalogRows(Layouts.Layout layout) {
    this.layout = layout;
  }

  /** Starts a row, in which {@link #set} then works. */
  CatalogRows add() {
    rows.add(new ArrayList<>(layout.blank()));
    return this;
  }

  CatalogRows set(String column, @Nullable Object value) {
    rows.getLast()
        .set(
            requireNonNull(layout.places().get(column), column),
            value instanceof Integer number ? (Object) number.longValue() : value);
    return this;
  }

  CatalogRows setTime(String column, long micros) {
    return set(column, TextFormat.format(Type.TIMESTAMPTZ, micros));
  }

  /** Makes each of these columns true. */
  CatalogRows flag(String... columns) {
    Arrays.stream(columns).forEach(column -> set(column, true));
    return this;
  }

  List<List<@Nullable Object>> rows() {
    return rows;
  }
}
