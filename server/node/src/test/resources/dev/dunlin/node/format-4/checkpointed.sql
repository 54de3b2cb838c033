-- Run by 5bce8da. All of this is in the checkpoints of folders.zip.
CREATE TABLE merchants (id INT PRIMARY KEY, name TEXT NOT NULL, tier INT DEFAULT 1);
CREATE TABLE payments (id BIGINT PRIMARY KEY, merchant INT NOT NULL, card INT, amount NUMERIC(12, 2) CHECK (amount >= 0), at TIMESTAMP);
CREATE TABLE kinds (id UUID PRIMARY KEY, flag BOOLEAN, small SMALLINT, ratio DOUBLE PRECISION, wide NUMERIC, day DATE, seen TIMESTAMPTZ, span INTERVAL, doc JSONB);
CREATE TABLE visits (page TEXT, seconds INT);
CREATE TABLE orders (id INT PRIMARY KEY, rev BIGINT, state TEXT) WITH (revision = 'rev');
CREATE TABLE clicks (id BIGINT PRIMARY KEY, at TIMESTAMPTZ) WITH (event_time = 'at', retention = '100 years');
CREATE TABLE dropped (id INT PRIMARY KEY);

CREATE MATERIALIZED VIEW large AS SELECT id, amount * 2 AS twice FROM payments WHERE amount > 80;
CREATE MATERIALIZED VIEW spend AS SELECT merchant, sum(amount) AS spend FROM payments GROUP BY 1;
CREATE MATERIALIZED VIEW top_spend AS SELECT merchant, spend FROM spend ORDER BY spend DESC, merchant LIMIT 3;
CREATE MATERIALIZED VIEW extremes AS SELECT merchant, min(amount) AS low, max(amount) AS high, count(DISTINCT card) AS cards FROM payments GROUP BY 1;
CREATE MATERIALIZED VIEW busy_cards AS SELECT card, date_trunc('hour', at) AS hour, count(*) AS n FROM payments GROUP BY 1, 2 HAVING count(*) >= 2;
CREATE MATERIALIZED VIEW by_tier AS SELECT tier, count(*) AS n, sum(amount) AS spend FROM payments JOIN merchants m ON m.id = merchant GROUP BY 1;
CREATE MATERIALIZED VIEW pages AS SELECT page, count(*) AS n FROM visits GROUP BY 1;

INSERT INTO merchants SELECT i, 'shop ' || i, i % 3 FROM generate_series(1, 12) i;
INSERT INTO payments SELECT i, 1 + i * i % 11, i * 7 % 60, i * 37 % 10000 / 100.0, TIMESTAMP '2027-01-04 10:00' + i * INTERVAL '41 seconds' FROM generate_series(1, 300) i;
INSERT INTO kinds VALUES
  ('00000000-0000-4000-8000-000000000001', true, -3, 0.1, 123456789012345678901234567890.123, '2027-02-28', '2027-01-04 10:00+02', '1 mon 2 days 00:00:03', '{"a": [1, null, "é"]}'),
  ('00000000-0000-4000-8000-000000000002', NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL);
INSERT INTO visits SELECT 'page ' || i % 4, i % 3 FROM generate_series(1, 30) i;
INSERT INTO orders SELECT i, 5, 'held' FROM generate_series(1, 10) i;
INSERT INTO clicks SELECT i, TIMESTAMPTZ '2027-01-04 10:00Z' + i * INTERVAL '1 hour' FROM generate_series(1, 20) i;
INSERT INTO dropped VALUES (1);
DROP TABLE dropped;

-- These are built from stored rows.
CREATE MATERIALIZED VIEW named AS SELECT m.id AS merchant, name, p.id FROM merchants m LEFT JOIN payments p ON m.id = merchant AND amount > 90;
CREATE MATERIALIZED VIEW idle AS SELECT id FROM merchants m WHERE NOT EXISTS (SELECT 1 FROM payments WHERE merchant = m.id);
CREATE MATERIALIZED VIEW repeats AS SELECT a.id AS first, b.id AS second FROM payments a JOIN payments b ON a.card = b.card AND b.at > a.at AND b.at <= a.at + INTERVAL '45 minutes' WHERE a.amount > 70;
CREATE MATERIALIZED VIEW ranked AS SELECT * FROM (SELECT merchant, id, row_number() OVER (PARTITION BY merchant ORDER BY amount DESC, id) AS place FROM payments) r WHERE place <= 2;
CREATE MATERIALIZED VIEW running AS SELECT id, sum(amount) OVER (PARTITION BY card ORDER BY at, id) AS total FROM payments WHERE card < 5;
CREATE MATERIALIZED VIEW hopped AS SELECT window_start, count(*) AS n FROM HOP(payments, at, INTERVAL '30 minutes', INTERVAL '1 hour') GROUP BY 1;
CREATE MATERIALIZED VIEW sessions AS SELECT merchant, window_start, window_end, count(*) AS n FROM SESSION(payments PARTITION BY merchant, at, INTERVAL '10 minutes') GROUP BY 1, 2, 3;
CREATE MATERIALIZED VIEW unpaid AS SELECT id FROM merchants EXCEPT ALL SELECT id FROM orders;
CREATE MATERIALIZED VIEW states AS SELECT DISTINCT state FROM orders UNION ALL SELECT page FROM visits WHERE seconds = 2;
CREATE MATERIALIZED VIEW days AS SELECT (at AT TIME ZONE 'Asia/Tokyo')::date AS day, count(*) AS n FROM clicks GROUP BY 1;

CREATE OR REPLACE MATERIALIZED VIEW spend AS SELECT merchant, sum(amount) AS spend FROM payments WHERE amount >= 1 GROUP BY 1;
ALTER TABLE merchants ADD COLUMN region TEXT NOT NULL DEFAULT 'north';
INSERT INTO merchants VALUES (13, 'shop 13', 2, 'south');

CREATE USER ann PASSWORD 'only for this fixture';
GRANT SELECT ON spend TO ann;

UPDATE payments SET amount = 99.5, merchant = 3 WHERE id % 17 = 0;
DELETE FROM payments WHERE id % 29 = 0;
DELETE FROM orders WHERE id = 20 AND rev <= 7;
SET write_id = 'till:1';
UPDATE payments SET amount = amount + 1 WHERE id = 1;
SET write_id = 'till:2';
INSERT INTO visits VALUES ('named', 1), ('named', 1);
