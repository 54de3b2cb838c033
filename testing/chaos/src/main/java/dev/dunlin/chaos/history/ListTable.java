package dev.dunlin.chaos.history;

/**
 * The tables that hold numbered lists, as rows of {@code (id, items)}. Many clients append to one
 * list at once. No item is sent twice, so a list shows which writes counted, and how often.
 */
public enum ListTable {
  /** One row for each list, whose items are in the order in which they were appended. */
  KEYED("dunlin_chaos_lists", "id BIGINT PRIMARY KEY"),

  /** Many rows for each list, in no order. */
  KEYLESS("dunlin_chaos_bags", "id BIGINT");

  private final String sqlName;
  private final String idColumn;

  ListTable(String sqlName, String idColumn) {
    this.sqlName = sqlName;
    this.idColumn = idColumn;
  }

  public String sqlName() {
    return sqlName;
  }

  public String create() {
    return "CREATE TABLE IF NOT EXISTS %s (%s, items TEXT NOT NULL)".formatted(sqlName, idColumn);
  }

  /** The statement that appends an item. */
  public String append(long list, long item) {
    String insert =
        "INSERT INTO %s AS t (id, items) VALUES (%d, '%d')".formatted(sqlName, list, item);
    return this == KEYLESS
        ? insert
        : insert + " ON CONFLICT (id) DO UPDATE SET items = t.items || ' ' || EXCLUDED.items";
  }
}
