-- One statement a line. Its effects are in the folders' checkpoints. A line that starts with ! must fail.
CREATE TABLE payments (id INT PRIMARY KEY, merchant INT NOT NULL, card INT, amount NUMERIC(12, 2) CHECK (amount >= 0), at TIMESTAMP, note TEXT DEFAULT 'none')
CREATE TABLE merchants (id INT PRIMARY KEY, name VARCHAR(20), tier SMALLINT)
CREATE TABLE visits (page TEXT, n INT)
CREATE TABLE typed (id UUID PRIMARY KEY DEFAULT gen_random_uuid(), b BOOLEAN, r REAL, f FLOAT8, d DATE, z TIMESTAMPTZ, i INTERVAL, j JSONB, n NUMERIC)
CREATE TABLE orders (id INT PRIMARY KEY, rev BIGINT, at TIMESTAMP) WITH (revision = 'rev')
CREATE TABLE people (id INT PRIMARY KEY, name TEXT CHECK (name = lower(name)), folded TEXT, span INTERVAL, seen TIMESTAMPTZ)
CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)
CREATE TABLE refunded (payment INT PRIMARY KEY, amount INT)
CREATE TABLE crowd (id INT PRIMARY KEY, k INT)
CREATE TABLE plain (id INT PRIMARY KEY, merchant_id INT, at TIMESTAMP, fee NUMERIC(6, 2))
CREATE TABLE upserted (id INT PRIMARY KEY, amount INT, at TIMESTAMP) WITH (event_time = 'at', retention = '60 years')
CREATE TABLE captured (id INT PRIMARY KEY, rev BIGINT, amount INT) WITH (revision = 'rev')

INSERT INTO payments SELECT i, i % 5, i * 7 % 9, i * 37 % 101, TIMESTAMP '2027-01-04 10:00' + i * INTERVAL '3 minutes', 'n' || i % 3 FROM generate_series(1, 60) i
INSERT INTO merchants VALUES (0, 'Kiosk', 1), (1, 'Bakery', 2), (2, 'Garage', 2), (7, 'Idle', 3)
INSERT INTO visits VALUES ('home', 1), ('home', 1), ('help', 2)
INSERT INTO typed (b, r, f, d, z, i, j, n) VALUES (true, 1.5, -0.25, '2027-01-04', '2027-01-04 10:00Z', '1 mon 2 days 03:00', '{"a": [1, null]}', 1e30), (NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO orders SELECT i, 5, CASE WHEN i > 8 THEN TIMESTAMP '1950-01-01' ELSE TIMESTAMP '2027-01-04' END FROM generate_series(1, 10) i
DELETE FROM orders WHERE id = 3 AND rev <= 7
ALTER TABLE orders SET (event_time = 'at', retention = '60 years')
INSERT INTO people (id, name) VALUES (1, 'mÜller'), (2, 'smith')
INSERT INTO accounts VALUES (1, 100), (2, 100)
INSERT INTO refunded VALUES (1, 10)
CREATE TABLE copied AS SELECT id, amount FROM payments WHERE id < 4
ALTER TABLE merchants ADD COLUMN country TEXT NOT NULL DEFAULT 'DE'

CREATE VIEW large AS SELECT * FROM payments WHERE amount > 50
CREATE VIEW sorted AS SELECT id, amount FROM large ORDER BY amount DESC
CREATE MATERIALIZED VIEW filtered AS SELECT id, amount * 2 AS twice FROM large WHERE note <> 'n1'
CREATE MATERIALIZED VIEW summed AS SELECT merchant, count(*) AS n, sum(amount) AS spend, avg(card) AS mean FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW extremes AS SELECT card, min(amount) AS low, max(at) AS latest, count(DISTINCT merchant) AS shops FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW listed AS SELECT card, string_agg(id::text, ',' ORDER BY id) AS ids, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW total AS SELECT sum(balance) AS total FROM accounts
CREATE MATERIALIZED VIEW rolled_up AS SELECT merchant, note, count(*) AS n FROM payments GROUP BY ROLLUP (1, 2)
CREATE MATERIALIZED VIEW busy AS SELECT card, date_trunc('hour', at) AS hour, count(*) AS n FROM payments GROUP BY 1, 2 HAVING count(*) >= 3
CREATE MATERIALIZED VIEW joined AS SELECT p.id, m.name FROM payments p JOIN merchants m ON m.id = p.merchant
CREATE MATERIALIZED VIEW outer_joined AS SELECT m.name, s.spend FROM merchants m FULL JOIN summed s ON s.merchant = m.id
CREATE MATERIALIZED VIEW unpaid AS SELECT id FROM merchants m WHERE NOT EXISTS (SELECT 1 FROM payments WHERE merchant = m.id)
CREATE MATERIALIZED VIEW nearby AS SELECT a.id AS a, b.id AS b FROM payments a JOIN payments b ON a.card = b.card AND b.at BETWEEN a.at + INTERVAL '1 minute' AND a.at + INTERVAL '30 minutes'
CREATE MATERIALIZED VIEW above_mean AS SELECT id FROM payments p WHERE amount > (SELECT avg(amount) FROM payments WHERE merchant = p.merchant)
CREATE MATERIALIZED VIEW top AS SELECT id, amount FROM payments ORDER BY amount DESC, id LIMIT 3
CREATE MATERIALIZED VIEW last_of_card AS SELECT DISTINCT ON (card) card, id FROM payments ORDER BY card, at DESC
CREATE MATERIALIZED VIEW running AS SELECT id, sum(amount) OVER (PARTITION BY card ORDER BY at) AS so_far, rank() OVER (PARTITION BY merchant ORDER BY amount) AS place FROM payments
CREATE MATERIALIZED VIEW hopping AS SELECT window_start, count(*) AS n FROM HOP(payments, at, INTERVAL '30 minutes', INTERVAL '1 hour') GROUP BY 1
CREATE MATERIALIZED VIEW sessions AS SELECT card, window_start, count(*) AS n FROM SESSION(payments PARTITION BY card, at, INTERVAL '40 minutes') GROUP BY 1, 2
CREATE MATERIALIZED VIEW combined AS SELECT merchant FROM payments UNION SELECT id FROM merchants EXCEPT SELECT n FROM visits
CREATE MATERIALIZED VIEW series AS SELECT id, generate_series(1, tier) AS step FROM merchants
CREATE MATERIALIZED VIEW kept_orders AS SELECT count(*) AS n FROM orders
CREATE OR REPLACE MATERIALIZED VIEW summed AS SELECT merchant, count(*) AS n, sum(amount) + 1 AS spend, avg(card) AS mean FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW dropped AS SELECT count(*) FROM visits
DROP MATERIALIZED VIEW dropped
CREATE MATERIALIZED VIEW replaced AS SELECT count(*) AS n FROM crowd
CREATE MATERIALIZED VIEW runaway AS SELECT a.id AS a, b.id AS b FROM crowd a JOIN crowd b USING (k)
INSERT INTO crowd VALUES (-1, 7), (-2, 7)
INSERT INTO crowd SELECT i, 1 FROM generate_series(1, 6000) i
!CREATE TABLE visits (id INT)

CREATE USER feed PASSWORD 'only for this fixture'
CREATE USER ann PASSWORD 'only for this fixture too'
CREATE USER barred PASSWORD 'only for this fixture as well'
CREATE USER gone PASSWORD 'only for this fixture, briefly'
GRANT ALL ON accounts, visits TO feed
GRANT SELECT ON large, merchants TO ann
GRANT CREATE ON SCHEMA public TO ann
GRANT pg_read_all_data TO barred
REVOKE SELECT ON merchants FROM ann
ALTER USER barred NOLOGIN
DROP USER gone
