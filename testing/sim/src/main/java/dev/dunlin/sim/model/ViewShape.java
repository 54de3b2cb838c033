package dev.dunlin.sim.model;

/**
 * The SQL of the workload's views. {@link Recomputation} has the meaning of each. A name in braces
 * is a table or view of the same family, and {@code {k}} is a small number that varies the view.
 */
public enum ViewShape {
  LARGE(
      "SELECT payment_id, merchant_id, amount * 2 AS doubled FROM {payments}"
          + " WHERE amount > 20 * {k} AND status <> 'refund'"),
  STATUSES("SELECT merchant_id, status FROM {payments} WHERE amount > 30 * {k}"),
  SPEND(
      "SELECT merchant_id, date_trunc('minute', paid_at) AS minute, sum(amount) AS spend,"
          + " count(*) AS payments FROM {payments} WHERE payment_id % 7 <> {k} GROUP BY 1, 2"),
  RANGES(
      "SELECT date_bin('5 minutes', paid_at, TIMESTAMP '2027-01-01') AS bin, status,"
          + " min(amount) AS least, max(amount) AS most FROM {payments} GROUP BY 1, 2"),
  BUSY(
      "SELECT merchant_id, round(avg(amount), 2) AS mean FROM {payments}"
          + " GROUP BY merchant_id HAVING count(amount) > 2 * {k}"),
  /** Four rules on one key, which can have a threshold. */
  RULES(
      String.join(
          " UNION ALL ",
          rule(1, "status = 'paid'", "count(*) >= 2"),
          rule(5, "status = 'paid'", "sum(amount) > 40 + 30 * {k}"),
          rule(5, "amount > 10", "count(*) >= 2"),
          rule(1, "amount > 10", "sum(amount) > 80"))),
  REACH(
      "SELECT merchant_id, count(DISTINCT card) AS cards,"
          + " count(*) FILTER (WHERE status = 'refund') AS refunds FROM {payments} GROUP BY 1"),
  OVERALL(
      "SELECT count(*) AS payments, sum(amount) AS spend, max(amount) AS most,"
          + " count(DISTINCT merchant_id) AS merchants FROM {payments} WHERE amount > 50 * {k}"),
  BY_CARD(
      "SELECT issuer, card, count(*) AS uses, sum(amount) AS spend FROM {payments} GROUP BY 1, 2"),
  RATIOS(
      "SELECT merchant_id, 100 * count(*) / count(*) FILTER (WHERE status = 'paid') AS percent"
          + " FROM {payments} GROUP BY 1"),
  RISKY(
      "SELECT p.payment_id, c.holder, p.amount FROM {payments} p JOIN {cards} c"
          + " ON p.issuer = c.issuer AND p.card = c.card AND c.risk > {k}"),
  PADDED(
      "SELECT p.payment_id, c.holder, c.risk FROM {payments} p LEFT JOIN {cards} c"
          + " ON p.issuer = c.issuer AND p.card = c.card AND p.merchant_id + {k} > c.risk"),
  REGIONS(
      "SELECT m.region, count(*) AS payments, sum(p.amount) AS spend, max(c.risk) AS risk"
          + " FROM {payments} p JOIN {merchants} m ON p.merchant_id = m.merchant_id"
          + " LEFT JOIN {cards} c ON p.issuer = c.issuer AND p.card = c.card"
          + " WHERE m.fee >= {k} GROUP BY 1"),
  VOLUMES(
      "SELECT m.merchant_id, count(p.payment_id) AS payments FROM {merchants} m"
          + " LEFT JOIN {payments} p ON p.merchant_id = m.merchant_id GROUP BY 1"),
  PAIRS(
      "SELECT a.issuer, count(*) AS pairs FROM {payments} a JOIN {payments} b"
          + " ON a.issuer = b.issuer AND a.card = b.card AND a.payment_id < b.payment_id GROUP BY 1"),
  TOP(
      "SELECT merchant_id, payment_id, amount, place FROM (SELECT *, row_number() OVER"
          + " (PARTITION BY merchant_id ORDER BY amount DESC, payment_id) AS place"
          + " FROM {payments}) ranked WHERE place <= 2"),
  LEADERS(
      "SELECT * FROM (SELECT merchant_id, minute, payments, row_number() OVER"
          + " (ORDER BY payments DESC, merchant_id, minute) AS place FROM {spend}) ranked"
          + " WHERE place <= 3"),
  PEAKS(
      "SELECT m.region, max(s.spend) AS peak, count(*) AS minutes FROM {spend} s"
          + " JOIN {merchants} m ON s.merchant_id = m.merchant_id GROUP BY 1"),
  VELOCITY(
      "SELECT payment_id, count(*) OVER w AS recent, sum(amount) OVER w AS spend,"
          + " lag(amount) OVER (PARTITION BY merchant_id ORDER BY payment_id) AS previous"
          + " FROM {payments} WINDOW w AS (PARTITION BY merchant_id ORDER BY paid_at"
          + " RANGE INTERVAL '2 minutes' * ({k} + 1) PRECEDING)"),
  SLIDING(
      "SELECT status, window_start, count(*) AS payments, max(amount) AS most"
          + " FROM HOP({payments}, paid_at, INTERVAL '1 minute', INTERVAL '3 minutes')"
          + " GROUP BY status, window_start"),
  VISITS(
      "SELECT merchant_id, window_start, window_end, count(*) AS payments FROM"
          + " SESSION({payments} PARTITION BY merchant_id, paid_at, INTERVAL '1 minute' * ({k} + 1))"
          + " GROUP BY 1, 2, 3"),
  REPEATS(
      "SELECT a.merchant_id, count(*) AS pairs FROM {payments} a JOIN {payments} b"
          + " ON a.card = b.card AND b.paid_at BETWEEN a.paid_at AND a.paid_at + INTERVAL '1 minute'"
          + " GROUP BY 1"),
  CREDITS("SELECT payee AS account, sum(amount) AS amount FROM {transfers} GROUP BY 1"),
  DEBITS("SELECT payer AS account, sum(amount) AS amount FROM {transfers} GROUP BY 1"),
  BALANCES(
      "SELECT coalesce(c.account, d.account) AS account,"
          + " coalesce(c.amount, 0) - coalesce(d.amount, 0) AS balance"
          + " FROM {credits} c FULL JOIN {debits} d ON c.account = d.account"),
  TOTAL("SELECT coalesce(sum(balance), 0) AS total FROM {balances}");

  private final String template;

  ViewShape(String template) {
    this.template = template;
  }

  private static String rule(int minutes, String filter, String bound) {
    return "SELECT payment_id / 8 AS run, date_bin('%d minutes', paid_at, TIMESTAMP '2027-01-01') AS bin, count(*) AS payments, sum(amount) AS spend FROM {payments} WHERE %s GROUP BY 1, 2 HAVING %s"
        .formatted(minutes, filter, bound);
  }

  String template() {
    return template;
  }
}
