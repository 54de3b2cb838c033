package dev.dunlin.sim.model;

import dev.dunlin.expr.value.Timestamps;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;

/**
 * Views of {@code timed (k, card, at)} that read {@code now()}, and what they should hold. Each
 * also has the row (-1, seconds), which tells the interval of the query version that gave the rows.
 */
public enum TimedRule {
  VELOCITY("SELECT card, count(*) FROM timed WHERE at > now() - %s GROUP BY card"),
  OVERDUE("SELECT k, card FROM timed WHERE at <= now() - %s OR card = 0"),
  QUIET("SELECT card, count(*) FROM timed GROUP BY card HAVING max(at) + %s <= now()"),
  FEATURES(
      "SELECT card, count(*) FILTER (WHERE at BETWEEN now() - %s AND now()) FROM timed GROUP BY card"),
  PARTNERS(
      "SELECT a.k, count(b.k) FROM timed a LEFT JOIN timed b ON b.k = a.card AND b.at > now() - %s GROUP BY a.k");

  private static final int KEY = 0;
  private static final int CARD = 1;
  private static final int TIME = 2;
  private static final Row MARK = Row.of(-1);

  private final String query;

  TimedRule(String query) {
    this.query = query;
  }

  public String view() {
    return name().toLowerCase(Locale.ROOT);
  }

  public String definition(int seconds) {
    return "CREATE OR REPLACE MATERIALIZED VIEW %s (a, b) AS %s UNION ALL SELECT -1, %d"
        .formatted(view(), query.formatted("INTERVAL '" + seconds + " seconds'"), seconds);
  }

  /** The rows at a time, of the query version that has {@code given} some. */
  public List<Row> rows(List<Row> table, long nowMicros, Iterable<Row> given) {
    long seconds = 0;
    for (Row row : given) {
      seconds = row.pick(0).equals(MARK) ? row.number(1).longValueExact() : seconds;
    }
    long bound = nowMicros - seconds * Timestamps.SECOND;
    Predicate<Row> isRecent = row -> row.exceeds(TIME, bound);
    List<Row> rows = new ArrayList<>(List.of(MARK.plus(seconds)));
    rows.addAll(
        switch (this) {
          case VELOCITY -> countByCard(table.stream().filter(isRecent).toList(), _ -> true);
          case OVERDUE ->
              table.stream()
                  .filter(row -> !isRecent.test(row) || !row.exceeds(CARD, 0))
                  .map(row -> row.pick(KEY, CARD))
                  .toList();
          case QUIET ->
              countByCard(
                  table.stream()
                      .filter(row ->
                          table.stream()
                              .filter(isRecent)
                              .noneMatch(other -> other.get(CARD).equals(row.get(CARD))))
                      .toList(),
                  _ -> true);
          case FEATURES ->
              countByCard(
                  table, row -> row.exceeds(TIME, bound - 1) && !row.exceeds(TIME, nowMicros));
          case PARTNERS ->
              table.stream()
                  .map(row ->
                      row.pick(KEY)
                          .plus(
                              table.stream()
                                  .filter(isRecent)
                                  .filter(other -> other.get(KEY).equals(row.get(CARD)))
                                  .count()))
                  .toList();
        });
    return rows;
  }

  private static List<Row> countByCard(List<Row> rows, Predicate<Row> counts) {
    return Rows.group(
        rows, row -> row.pick(CARD), group -> Row.of(group.stream().filter(counts).count()));
  }
}
