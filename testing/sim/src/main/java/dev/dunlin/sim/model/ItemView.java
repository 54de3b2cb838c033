package dev.dunlin.sim.model;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;

/** The views over a table of keys, shops and prices whose names and types keep changing. */
public enum ItemView {
  SUMS("SELECT %2$s AS a, sum(%3$s) AS b FROM %1$s GROUP BY 1"),
  COUNTS("SELECT count(%2$s) AS a, count(DISTINCT %3$s) AS b FROM %1$s"),
  /** Its other table stays empty. Unlike a join of a table with itself, this one is shared. */
  NET(
      "SELECT %2$s - coalesce(fee, 0) AS a, %3$s - coalesce(fee, 1) AS b FROM %1$s LEFT JOIN fees ON id = %2$s"),
  PAIRS("SELECT r.%2$s AS a, l.%3$s + r.%3$s AS b FROM %1$s l JOIN %1$s r ON r.k = l.%2$s");

  private final String select;

  ItemView(String select) {
    this.select = select;
  }

  public String view() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String definition(String table, String shop, String price) {
    return "CREATE OR REPLACE MATERIALIZED VIEW "
        + view()
        + " AS "
        + select.formatted(table, shop, price);
  }

  public List<Row> rows(List<Row> items) {
    return switch (this) {
      case SUMS ->
          items.stream()
              .collect(
                  Collectors.toMap(item -> item.get(1), item -> item.number(2), BigDecimal::add))
              .entrySet()
              .stream()
              .map(shop -> Row.of(shop.getKey(), shop.getValue()))
              .toList();
      case COUNTS ->
          List.of(
              Row.of(
                  items.stream().filter(item -> item.has(1)).count(),
                  items.stream().map(item -> item.get(2)).distinct().count()));
      case NET ->
          items.stream()
              .map(item -> Row.of(item.get(1), item.number(2).subtract(BigDecimal.ONE)))
              .toList();
      case PAIRS ->
          items.stream()
              .flatMap(left ->
                  items.stream()
                      .filter(right -> right.get(0).equals(left.get(1)))
                      .map(right -> Row.of(right.get(1), left.number(2).add(right.number(2)))))
              .toList();
    };
  }
}
