CREATE MATERIALIZED VIEW spend_per_minute AS
SELECT merchant_id, date_trunc('minute', event_time) AS window_start, count(*) AS sales, sum(amount) AS spend
FROM payments
WHERE kind = 'sale' AND status = 'approved'
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW refund_ratio AS
SELECT merchant_id, date_trunc('hour', event_time) AS window_start, count(*) AS total,
       round(1.0 * count(*) FILTER (WHERE kind = 'refund') / count(*), 4) AS ratio
FROM payments
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW card_device_mismatch AS
SELECT p.payment_id, p.card_id, p.device_id, c.country AS card_country, d.country AS device_country, p.amount
FROM payments p
JOIN cards c ON c.card_id = p.card_id
JOIN devices d ON d.device_id = p.device_id
WHERE c.country <> d.country;

CREATE MATERIALIZED VIEW ticket_range AS
SELECT merchant_id, date_trunc('hour', event_time) AS window_start, min(amount) AS least, max(amount) AS most
FROM payments
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW customers AS
SELECT merchant_id, date_trunc('hour', event_time) AS window_start, count(DISTINCT card_id) AS customers
FROM payments
GROUP BY 1, 2;

CREATE MATERIALIZED VIEW category_spend AS
SELECT m.mcc, m.risk_tier, date_trunc('minute', p.event_time) AS window_start, count(*) AS total, sum(p.amount) AS spend
FROM payments p
JOIN merchants m ON m.merchant_id = p.merchant_id
GROUP BY 1, 2, 3;
