-- A view that is suspended with rows, and the views that UNFINISHED of make.py is about to replace.
CREATE TABLE crowd (id INT PRIMARY KEY, k INT)
CREATE TABLE other (id INT PRIMARY KEY, k INT)
INSERT INTO crowd VALUES (-1, 7), (-2, 7), (-3, 8)
CREATE MATERIALIZED VIEW pairs AS SELECT a.id AS a, b.id AS b FROM crowd a JOIN crowd b USING (k) WHERE a.id + b.id < 0
CREATE MATERIALIZED VIEW gaps AS SELECT k, max(a.id - b.id) AS gap FROM crowd a JOIN crowd b USING (k) WHERE a.id + b.id < 0 GROUP BY k
INSERT INTO crowd SELECT i, 1 FROM generate_series(1, 6000) i
INSERT INTO other SELECT i, 1 FROM generate_series(1, 6000) i
CREATE MATERIALIZED VIEW base AS SELECT id FROM other WHERE id <= 10
CREATE MATERIALIZED VIEW works AS SELECT count(*) AS n FROM other
CREATE MATERIALIZED VIEW over_works AS SELECT n + 1 AS next FROM works
CREATE MATERIALIZED VIEW fails AS SELECT count(*)::int AS n FROM other
CREATE MATERIALIZED VIEW over_fails AS SELECT n + 1 AS next FROM fails
