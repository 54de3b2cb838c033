-- Two views that are suspended with rows, over one that is live.
CREATE TABLE crowd (id INT PRIMARY KEY, k INT)
INSERT INTO crowd VALUES (-1, 7), (-2, 7), (-3, 8)
CREATE MATERIALIZED VIEW base AS SELECT id, max(k) AS k FROM crowd GROUP BY id
CREATE MATERIALIZED VIEW pairs AS SELECT a.id AS a, b.id AS b FROM base a JOIN base b USING (k) WHERE a.id + b.id < 0
CREATE MATERIALIZED VIEW gaps AS SELECT k, max(a.id - b.id) AS gap FROM base a JOIN base b USING (k) WHERE a.id + b.id < 0 GROUP BY k
INSERT INTO crowd SELECT i, 1 FROM generate_series(1, 6000) i
