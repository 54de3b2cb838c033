CREATE MATERIALIZED VIEW refund_ratio_0001 AS
SELECT merchant_id, date_trunc('hour', event_time) AS window_start, count(*) AS total,
       count(*) FILTER (WHERE kind = 'refund') AS refunds
FROM payments
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW country_spend_0007 AS
SELECT country, date_trunc('minute', event_time) AS window_start, count(*) AS sales, sum(amount) AS spend
FROM payments
WHERE kind = 'sale' AND status = 'approved'
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW amount_alert_0015 AS
SELECT payment_id, merchant_id, card_id, amount, event_time
FROM payments
WHERE amount > 8100;
