-- One request a line. Cards seldom repeat, and one merchant and one terminal have nearly all payments.
CREATE TABLE pay (id INT PRIMARY KEY, card INT, merchant INT, terminal INT, cents INT, at TIMESTAMP) WITH (event_time = 'at', retention = '60 years')
CREATE TABLE merchants (id INT PRIMARY KEY, region INT)
CREATE TABLE terminals (id INT PRIMARY KEY, kind INT)
INSERT INTO merchants SELECT i, i % 3 FROM generate_series(0, 20) i
INSERT INTO terminals SELECT i, i % 4 FROM generate_series(0, 20) i
CREATE MATERIALIZED VIEW velocity_1 AS SELECT card, date_trunc('hour', at) AS start, count(*) AS n FROM pay GROUP BY 1, 2 HAVING count(*) >= 8
CREATE MATERIALIZED VIEW velocity_2 AS SELECT card, date_trunc('minute', at) AS start, count(*) AS n FROM pay WHERE cents > 100 GROUP BY 1, 2 HAVING count(*) >= 5
CREATE MATERIALIZED VIEW velocity_3 AS SELECT card, date_trunc('day', at) AS start, sum(cents) AS n FROM pay WHERE terminal < 15 GROUP BY 1, 2 HAVING sum(cents) >= 200000
CREATE MATERIALIZED VIEW velocity_4 AS SELECT card, date_trunc('hour', at) AS start, count(*) AS n FROM pay WHERE cents < 25000 GROUP BY 1, 2 HAVING count(*) >= 10
CREATE MATERIALIZED VIEW velocity_5 AS SELECT card, date_trunc('day', at) AS start, count(*) AS n FROM pay WHERE merchant < 20 GROUP BY 1, 2 HAVING count(*) >= 12
CREATE MATERIALIZED VIEW velocity_6 AS SELECT card, date_trunc('hour', at) AS start, count(*) AS n, sum(cents) AS cents FROM pay WHERE cents > 500 GROUP BY 1, 2 HAVING count(*) >= 6
CREATE MATERIALIZED VIEW by_region AS SELECT region, date_trunc('hour', at) AS start, count(*) AS n, sum(cents) AS cents FROM pay p JOIN merchants m ON m.id = p.merchant GROUP BY 1, 2
CREATE MATERIALIZED VIEW large_by_kind AS SELECT p.id, t.kind FROM pay p JOIN terminals t ON t.id = p.terminal WHERE p.cents > 39960
CREATE MATERIALIZED VIEW extremes AS SELECT merchant, min(cents) AS low, max(cents) AS high, count(DISTINCT cents) AS amounts FROM pay GROUP BY 1
CREATE MATERIALIZED VIEW largest AS SELECT id, cents FROM pay ORDER BY cents DESC, id LIMIT 5
INSERT INTO pay SELECT i, CASE WHEN i % 100 = 0 THEN i / 100 % 12 ELSE i END, CASE WHEN i % 50 = 0 THEN i / 50 % 23 ELSE 1 END, CASE WHEN i % 40 = 0 THEN i / 40 % 23 ELSE 2 END, i, TIMESTAMP '2027-01-04 10:00' + i / 5000 * INTERVAL '20 minutes' FROM generate_series(1, 10000) i
INSERT INTO pay SELECT i, CASE WHEN i % 100 = 0 THEN i / 100 % 12 ELSE i END, CASE WHEN i % 50 = 0 THEN i / 50 % 23 ELSE 1 END, CASE WHEN i % 40 = 0 THEN i / 40 % 23 ELSE 2 END, i, TIMESTAMP '2027-01-04 10:00' + i / 5000 * INTERVAL '20 minutes' FROM generate_series(10001, 20000) i
INSERT INTO pay SELECT i, CASE WHEN i % 100 = 0 THEN i / 100 % 12 ELSE i END, CASE WHEN i % 50 = 0 THEN i / 50 % 23 ELSE 1 END, CASE WHEN i % 40 = 0 THEN i / 40 % 23 ELSE 2 END, i, TIMESTAMP '2027-01-04 10:00' + i / 5000 * INTERVAL '20 minutes' FROM generate_series(20001, 30000) i
INSERT INTO pay SELECT i, CASE WHEN i % 100 = 0 THEN i / 100 % 12 ELSE i END, CASE WHEN i % 50 = 0 THEN i / 50 % 23 ELSE 1 END, CASE WHEN i % 40 = 0 THEN i / 40 % 23 ELSE 2 END, i, TIMESTAMP '2027-01-04 10:00' + i / 5000 * INTERVAL '20 minutes' FROM generate_series(30001, 40000) i
