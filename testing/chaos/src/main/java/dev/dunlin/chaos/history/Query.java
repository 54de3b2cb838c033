package dev.dunlin.chaos.history;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The tables, views and one-off queries of a run. Every cell is a whole number that is not
 * negative, so a row is a list of longs. Both Dunlin and DuckDB run the SQL as it stands here.
 */
public enum Query {
  /** A table's first column is its key. Its last is a stamp, which no other row sent has. */
  PAYMENTS(
      Kind.TABLE, 1, "id, merchant, card, amount, stamp", "SELECT * FROM dunlin_chaos_payments"),
  /** The stamp is its revision column. */
  CARDS(Kind.TABLE, 1, "id, tier, stamp", "SELECT * FROM dunlin_chaos_cards"),
  TOTALS(
      Kind.VIEW,
      0,
      "n, total, stamps",
      "SELECT count(*), sum(amount), sum(stamp) FROM dunlin_chaos_payments"),
  SPEND(
      Kind.VIEW,
      1,
      "merchant, n, total, least_amount, most_amount",
      "SELECT merchant, count(*), sum(amount), min(amount), max(amount) FROM dunlin_chaos_payments GROUP BY merchant"),
  TIERS(
      Kind.VIEW,
      1,
      "tier, n, total, merchants",
      """
      SELECT c.tier, count(*), sum(p.amount), count(DISTINCT p.merchant)
      FROM dunlin_chaos_payments p LEFT JOIN dunlin_chaos_cards c ON c.id = p.card GROUP BY c.tier\
      """),
  LARGE(
      Kind.VIEW,
      1,
      "id, amount, tier",
      """
      SELECT p.id, p.amount, c.tier
      FROM dunlin_chaos_payments p JOIN dunlin_chaos_cards c ON c.id = p.card WHERE p.amount > 9900\
      """),
  TOP(
      Kind.VIEW,
      1,
      "merchant, total, place",
      """
      SELECT * FROM (SELECT merchant, total, row_number() OVER (ORDER BY total DESC, merchant) AS place
      FROM dunlin_chaos_spend) ranked WHERE place <= 5\
      """),
  NEIGHBOURS(
      Kind.VIEW,
      1,
      "id, previous, running",
      """
      SELECT id, lag(stamp) OVER (PARTITION BY tier ORDER BY id),
        sum(stamp) OVER (PARTITION BY tier ORDER BY id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW)
      FROM dunlin_chaos_cards\
      """),
  /** This and the next two get new query versions all through a run. */
  ABOVE(
      Kind.VIEW,
      1,
      "merchant, n, total",
      "SELECT merchant, count(*), sum(amount) FROM dunlin_chaos_payments WHERE amount >= {floor} GROUP BY merchant"),
  LEADING(
      Kind.VIEW,
      0,
      "merchants, n, most",
      "SELECT count(*), sum(n), max(total) FROM dunlin_chaos_above"),
  JOINED(
      Kind.VIEW,
      1,
      "tier, n, total",
      """
      SELECT c.tier, count(*), sum(p.amount)
      FROM dunlin_chaos_payments p JOIN dunlin_chaos_cards c ON c.id = p.card WHERE p.amount >= {floor} GROUP BY c.tier\
      """),

  /** A view beside its table, which agree only if both are read at one version. */
  ACROSS(
      Kind.ONE_OFF,
      1,
      "merchant, n, counted",
      """
      SELECT s.merchant, s.n, p.n FROM dunlin_chaos_spend s
      JOIN (SELECT merchant, count(*) AS n FROM dunlin_chaos_payments GROUP BY merchant) p ON p.merchant = s.merchant\
      """);

  /** How a history holds SQL's NULL. */
  public static final long NULL = -1;

  /** A view's query versions differ in this number. The first has 0. */
  public static final List<Long> FLOORS = List.of(0L, 10L, 2_500L, 5_000L, 9_000L);

  private static final String FLOOR = "{floor}";

  /** How the cluster comes by a query's rows. */
  public enum Kind {
    TABLE,
    VIEW,
    ONE_OFF
  }

  private final Kind kind;
  private final int keyWidth;
  private final String columns;
  private final String select;

  Query(Kind kind, int keyWidth, String columns, String select) {
    this.kind = kind;
    this.keyWidth = keyWidth;
    this.columns = columns;
    this.select = select;
  }

  /** In an order in which they can be created. */
  public static List<Query> all(Kind kind) {
    return Arrays.stream(values()).filter(query -> query.kind == kind).toList();
  }

  public Kind kind() {
    return kind;
  }

  public String sqlName() {
    return "dunlin_chaos_" + name().toLowerCase(Locale.ROOT);
  }

  public List<Integer> key() {
    return IntStream.range(0, keyWidth).boxed().toList();
  }

  public List<String> columns() {
    return List.of(columns.split(", ", -1));
  }

  /** The column names, with commas between them. */
  public String columnList() {
    return columns;
  }

  public String select(long floor) {
    return select.replace(FLOOR, Long.toString(floor));
  }

  /** The view whose replacement changes this one: itself, or one that it reads. */
  public Optional<Query> changesWith() {
    return Arrays.stream(values())
        .filter(view ->
            view.select.contains(FLOOR) && (view == this || select.contains(view.sqlName())))
        .findFirst();
  }

  public String replace(long floor) {
    return "CREATE OR REPLACE MATERIALIZED VIEW %s (%s) AS %s"
        .formatted(sqlName(), columns, select(floor));
  }

  /** The statement that creates this table or view under a name. It may be repeated. */
  public String create(String name) {
    return kind == Kind.TABLE
        ? "CREATE TABLE IF NOT EXISTS %s (%s BIGINT, PRIMARY KEY (id))%s"
            .formatted(
                name,
                columns.replace(",", " BIGINT,"),
                this == CARDS ? " WITH (revision = 'stamp')" : "")
        : "CREATE MATERIALIZED VIEW IF NOT EXISTS %s (%s) AS %s"
            .formatted(name, columns, select(0));
  }
}
