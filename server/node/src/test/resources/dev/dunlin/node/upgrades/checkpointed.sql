-- One statement a line. Its effects are in the folders' checkpoints. A line that starts with ! must fail.
CREATE TABLE payments (id INT PRIMARY KEY, merchant INT, card INT, amount INT, fee NUMERIC(8, 2), at TIMESTAMP, note TEXT)
CREATE TABLE refunds (id INT PRIMARY KEY, merchant INT, amount INT)
CREATE TABLE accounts (id INT PRIMARY KEY, balance INT)
CREATE TABLE loaded (id INT PRIMARY KEY)
CREATE TABLE orders (id INT PRIMARY KEY, rev BIGINT, at TIMESTAMP) WITH (revision = 'rev', event_time = 'at', retention = '100 years')
CREATE TABLE hosts (id INT PRIMARY KEY, name TEXT, part TEXT, seen TIMESTAMPTZ, n INT)
CREATE TABLE crowd (id INT PRIMARY KEY, k INT)
CREATE TABLE events (id INT PRIMARY KEY, n INT)

-- Over twelve shapes of aggregate, on two tables.
CREATE MATERIALIZED VIEW s1 AS SELECT merchant, count(*) FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s2 AS SELECT merchant, sum(fee) FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s3 AS SELECT merchant, card, count(*) FROM payments GROUP BY 1, 2
CREATE MATERIALIZED VIEW s4 AS SELECT merchant, card, sum(amount) AS a, sum(fee) AS b FROM payments GROUP BY 1, 2
CREATE MATERIALIZED VIEW s5 AS SELECT note, count(*) FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s6 AS SELECT note, avg(amount) FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s7 AS SELECT note, card, count(fee) FROM payments GROUP BY 1, 2
CREATE MATERIALIZED VIEW s8 AS SELECT count(*) FROM payments
CREATE MATERIALIZED VIEW s9 AS SELECT sum(amount) AS a, sum(fee) AS b, count(note) FROM payments
CREATE MATERIALIZED VIEW s10 AS SELECT date_trunc('hour', at), merchant, card, count(*) FROM payments GROUP BY 1, 2, 3
CREATE MATERIALIZED VIEW s11 AS SELECT card, sum(amount) AS a, sum(fee) AS b, sum(id) AS c FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s12 AS SELECT card, min(amount), max(fee) FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s13 AS SELECT merchant, count(DISTINCT card) FROM payments GROUP BY 1
CREATE MATERIALIZED VIEW s14 AS SELECT note, merchant, sum(amount::float8) FROM payments GROUP BY 1, 2
CREATE MATERIALIZED VIEW refunded AS SELECT merchant, sum(amount) FROM refunds GROUP BY 1

CREATE VIEW large AS SELECT * FROM payments WHERE amount > 50
CREATE MATERIALIZED VIEW both_sides AS SELECT merchant, s1.count, refunded.sum FROM s1 JOIN refunded USING (merchant)
CREATE MATERIALIZED VIEW ranked AS SELECT id, rank() OVER (PARTITION BY merchant ORDER BY amount) FROM large
CREATE MATERIALIZED VIEW bits AS SELECT id, ~amount & card AS bits FROM payments
CREATE MATERIALIZED VIEW runaway AS SELECT a.id AS a, b.id AS b FROM crowd a JOIN crowd b USING (k)
CREATE MATERIALIZED VIEW over_runaway AS SELECT count(*) FROM runaway JOIN refunded ON a = merchant
!CREATE TABLE refunds (id INT)
!DROP TABLE refunds

CREATE USER feed PASSWORD 'only for this fixture'
GRANT ALL ON accounts TO feed
INSERT INTO payments SELECT i, i % 5, i * 7 % 9, i * 37 % 100, i % 7 / 4.0, TIMESTAMP '2027-01-04 10:00' + i * INTERVAL '3 minutes', 'n' || i % 3 FROM generate_series(1, 120) i
INSERT INTO refunds VALUES (1, 1, 100), (2, 1, 250), (3, 2, 70)
INSERT INTO accounts VALUES (1, 100), (2, 100)
INSERT INTO orders SELECT i, 5, '2027-01-04' FROM generate_series(1, 10) i
DELETE FROM orders WHERE id = 3 AND rev <= 7
INSERT INTO hosts (id, name, n) VALUES (1, 'mail.shop.com', 0), (2, '2012-06-09 12:00 MSK', 0), (3, E'a\013b', 0)
INSERT INTO crowd SELECT i, 1 FROM generate_series(1, 6000) i
SET write_id = 'loader:7'
INSERT INTO loaded SELECT generate_series(1, 20)
