package dev.dunlin.sim.model;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * A row's values, in one form whatever their SQL types: a number or a timestamp is a {@link
 * BigDecimal} with no trailing zeros, text is a String, and the rest is a {@link Blank}.
 */
public record Row(List<Object> values) {
  /** A cell that has no value. */
  public record Blank(String reason) {
    @Override
    public String toString() {
      return reason;
    }
  }

  public static final Blank NULL = new Blank("NULL");
  public static final Blank ERROR = new Blank("ERROR");

  public static Row of(Object... values) {
    List<Object> plain = new ArrayList<>(values.length);
    for (Object value : values) {
      plain.add(
          switch (value) {
            case BigDecimal decimal -> decimal.stripTrailingZeros();
            case Number whole -> BigDecimal.valueOf(whole.longValue()).stripTrailingZeros();
            default -> value;
          });
    }
    return new Row(plain);
  }

  /** A batch's rows, without their weights. */
  public static List<Row> allOf(Batch batch, List<Type> types) {
    List<Row> rows = new ArrayList<>();
    for (int row = 0; row < batch.size(); row++) {
      Object[] values = new Object[types.size()];
      for (int c = 0; c < values.length; c++) {
        Object cell = batch.column(c).cell(row);
        if (cell == null) {
          values[c] = Marks.isError(batch.column(c).mark(row)) ? ERROR : NULL;
        } else if (cell instanceof Long unscaled && types.get(c).kind() == Type.Kind.NUMERIC) {
          values[c] = BigDecimal.valueOf(unscaled, types.get(c).scale());
        } else {
          values[c] = cell;
        }
      }
      rows.add(of(values));
    }
    return rows;
  }

  /** How often each row is there. */
  public static Map<Row, Integer> bag(Collection<Row> rows) {
    Map<Row, Integer> bag = new LinkedHashMap<>();
    rows.forEach(row -> bag.merge(row, 1, Integer::sum));
    return bag;
  }

  public Object get(int column) {
    return values.get(column);
  }

  public boolean has(int column) {
    return !(get(column) instanceof Blank);
  }

  public BigDecimal number(int column) {
    return (BigDecimal) get(column);
  }

  /** Whether a column has a value above {@code bound}. */
  public boolean exceeds(int column, long bound) {
    return has(column) && number(column).compareTo(BigDecimal.valueOf(bound)) > 0;
  }

  public Row pick(int... columns) {
    return new Row(Arrays.stream(columns).mapToObj(values::get).toList());
  }

  public Row pick(List<Integer> columns) {
    return new Row(columns.stream().map(values::get).toList());
  }

  public Row with(int column, Object value) {
    Object[] changed = values.toArray();
    changed[column] = value;
    return of(changed);
  }

  public Row plus(Object... more) {
    return plus(of(more));
  }

  public Row plus(Row more) {
    return new Row(Stream.concat(values.stream(), more.values.stream()).toList());
  }

  @Override
  public String toString() {
    return values.stream()
        .map(
            value -> value instanceof BigDecimal number ? number.toPlainString() : value.toString())
        .collect(Collectors.joining(", ", "(", ")"));
  }
}
