package dev.dunlin.sim.model;

import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import java.util.List;
import java.util.Locale;

/**
 * Views of {@code events (k, shop, at, amount)}, which has a retention of 4 to 7 seconds, and of
 * {@code shops (shop, region)}, which has none. Braces hold the start and the seconds of each
 * window that leaves whole.
 */
public enum ExpiringView {
  WINDOWS("SELECT shop, %1$s, count(*), sum(amount) FROM events WHERE {%1$s|1} GROUP BY 1, 2"),
  EXTREMES(
      "SELECT %2$s, max(amount), count(DISTINCT shop) FROM events WHERE {%2$s|0.25} GROUP BY 1 HAVING count(*) >= 2"),
  LONG_WINDOWS(
      "SELECT date_bin('3 seconds', at, TIMESTAMP '2000-01-01'), min(amount), count(*) FROM events GROUP BY 1"),
  TOTALS("SELECT shop, count(*), max(at) FROM events GROUP BY 1"),
  ALERTS("SELECT k, at FROM events WHERE amount > 3 AND {at|0}"),
  JOINED_WINDOWS(
      "SELECT region, %1$s, sum(amount) FROM events JOIN shops USING (shop) WHERE {%1$s|1} GROUP BY 1, 2"),
  JOINED_QUARTERS(
      "SELECT region, %2$s, count(*) FROM events JOIN shops USING (shop) WHERE {%2$s|0.25} GROUP BY 1, 2"),
  JOINED_ALERTS("SELECT k, region FROM events JOIN shops USING (shop) WHERE amount > 2"),
  JOINED_TOTALS("SELECT region, count(*) FROM shops JOIN events USING (shop) GROUP BY 1"),
  UNMATCHED(
      "SELECT k, at FROM events e WHERE NOT EXISTS (SELECT 1 FROM shops s WHERE s.shop = e.shop)"),
  IDLE_SHOPS(
      "SELECT region, %1$s, count(*) FROM shops LEFT JOIN events USING (shop) WHERE {%1$s|1} GROUP BY 1, 2"),
  PAIRS(
      "SELECT date_trunc('second', a.at), count(*) FROM events a JOIN events b ON b.k = a.k + 1 GROUP BY 1"),
  LEADERS(
      "SELECT * FROM (SELECT *, row_number() OVER (PARTITION BY w ORDER BY total DESC, shop) place FROM"
          + " (SELECT shop, %1$s w, sum(amount) total FROM events WHERE {%1$s|1} GROUP BY 1, 2) t) r WHERE place <= 2"),
  OVER_WINDOWS(
      "SELECT shop, max(n) FROM (SELECT shop, %2$s, count(*) n FROM events WHERE {%2$s|0.25} GROUP BY 1, 2) t GROUP BY 1"),
  ROLLED_UP(
      "SELECT date_trunc('second', w), sum(n) FROM (SELECT %2$s w, count(*) n FROM events WHERE {%2$s|0.25} GROUP BY 1) t"
          + " WHERE {date_trunc('second', w)|1} GROUP BY 1"),
  SLIDING(
      "SELECT window_end, sum(amount) FROM hop(events, at, INTERVAL '0.4 seconds', INTERVAL '1 second') WHERE {window_start|1} GROUP BY 1"),
  LONG_SLIDING(
      "SELECT window_start, count(*) FROM hop(events, at, INTERVAL '1 second', INTERVAL '3 seconds') GROUP BY 1"),
  SHARES(
      "SELECT k, (SELECT count(*) FROM events o WHERE date_trunc('second', o.at) = date_trunc('second', e.at)) FROM events e"),
  PREVIOUS(
      "SELECT e.k, p.amount FROM events e ASOF LEFT JOIN events p ON p.shop = e.shop AND p.at < e.at"),
  NEXT_TWO(
      "SELECT e.shop, count(*), sum(n.amount) FROM events e,"
          + " LATERAL (SELECT amount FROM events n WHERE n.at >= e.at ORDER BY at LIMIT 2) n GROUP BY 1"),
  NEAREST_SHOP("SELECT k, at, region FROM events e ASOF JOIN shops s ON s.shop <= e.amount"),
  LATEST("SELECT * FROM events WHERE shop = 0 ORDER BY at DESC, k LIMIT 3"),
  OLDEST_LARGE("SELECT * FROM events WHERE amount > 5 ORDER BY at, k LIMIT 2"),
  OF_ONE_SHOP("SELECT k, region FROM shops JOIN events USING (shop) WHERE shops.shop = 1"),
  RUNNING("SELECT k, sum(amount) OVER (PARTITION BY %1$s ORDER BY k) FROM events");

  /** Once one of these is built, some recomputations read it in place of the table. */
  public static final List<String> INDEXES =
      List.of(
          "CREATE INDEX IF NOT EXISTS by_shop ON events (shop, at)",
          "CREATE INDEX IF NOT EXISTS by_time ON events (at)",
          "CREATE INDEX IF NOT EXISTS by_amount ON events (amount)");

  private final String text;

  ExpiringView(String template) {
    text =
        template.formatted(
            "date_trunc('second', at)", "date_bin('0.25 seconds', at, TIMESTAMP '2000-01-01')");
  }

  public String sqlName() {
    return "expiring_" + name().toLowerCase(Locale.ROOT);
  }

  public String definition() {
    return "CREATE MATERIALIZED VIEW IF NOT EXISTS %s AS %s"
        .formatted(sqlName(), text.replaceAll("\\{.*?}", "true"));
  }

  /**
   * A query of the tables alone that gives what the view should hold.
   *
   * @param firstHorizonMax no horizon from before the view is later. Only under such a one may the
   *     view have a window that starts earlier, and only until that has passed the retention
   */
  public String recomputation(long firstHorizonMax) {
    return text.replaceAll(
        "\\{(.*?)\\|(.*?)}",
        "($1 < retention_horizon('events') AND ($1 + INTERVAL '$2 seconds' <= retention_start('events')"
            + " OR retention_horizon('events') > '%s')) IS NOT TRUE"
                .formatted(TextFormat.format(Type.TIMESTAMP, firstHorizonMax)));
  }
}
