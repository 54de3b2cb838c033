-- One query a line. Each must give PostgreSQL's rows, column names and types.
SELECT 1, 2147483648, -2147483648, 9223372036854775808, -9223372036854775808, 1.50, .5, 5., 1e3, 1.5e-3, 0.000, 'a', NULL, true
SELECT 123456789012345678901234567890.123, 1e20, 1e-20, 00012
SELECT 'it''s', E'a\n\t\\\'\101\x41\u00e9\U0001F600\uD83D\uDE00\xC3\xA9\q''', $$a'b$$, $x$ $$ $x$, 'é😀'
SELECT /* a /* nested */ comment */ 1 AS "Mixed ""Case""", 2 AS FROM, 3 Plain, 4 AS Éa -- the end
SELECT 2 + 3 * 4, 2 ^ 3 ^ 2, -2 ^ 2, 7 / 2, 7 % 4 * 2, 1 - 2 - 3, 'a' || 1 + 2, - - 3, +4, 1+-1, 5 & 3 | 8, ~1
SELECT NOT 1 = 2, NOT NULL IS NULL, 1 < 2 IS TRUE, true OR false AND false, 1 BETWEEN 0 AND 2 AND false, 1 IN (1) = true, 'a' || 'b' LIKE 'ab', true = NOT false
SELECT 1::text, CAST(1 AS bigint), '1'::int2, 1.5::numeric(5, 3), 1::float, 1::float(10), 1::double precision, 'abc'::varchar(2), 'a'::character varying, 1::decimal, 't'::boolean, 1::pg_catalog.int8
SELECT DATE '2027-01-04', TIMESTAMP '2027-01-04 10:00', TIMESTAMP WITH TIME ZONE '2027-01-04 10:00+02', INTERVAL '90 minutes', INTERVAL '2' DAY, double precision '1.5', int '4', '2027-01-01'::timestamp without time zone
SELECT x::text, (x), x::bigint::text, (x + 1)::text, abs(x), pg_catalog.abs(x), a.x, public.a.y, CASE WHEN x > 1 THEN 1 ELSE y END, CASE x WHEN 1 THEN 'one' END, coalesce(x, 0), nullif(x, 1), greatest(x, y), t COLLATE "C" FROM public.a
SELECT extract(hour FROM ts), extract('year' FROM ts), position('n' IN t), substring(t FROM 2 FOR 1), substring(t FOR 2), substring(t, 2), substring(t, 1, 2), trim(t), trim(LEADING 'a' FROM t), trim(TRAILING FROM t), trim(t, 'at'), left(t, 1), ts AT TIME ZONE 'Asia/Tokyo' FROM a
SELECT id, flag IS TRUE, flag IS NOT TRUE, flag IS FALSE, flag IS NOT FALSE, flag IS UNKNOWN, flag IS NOT UNKNOWN, x ISNULL, x NOTNULL, x IS DISTINCT FROM y, x IS NOT DISTINCT FROM NULL FROM b
SELECT id, x BETWEEN 1 AND 2, x NOT BETWEEN 1 AND 2, x BETWEEN SYMMETRIC 2 AND 1, x IN (1, NULL), x NOT IN (1, 2), x = ANY (ARRAY[1, 2]), x <> ALL (ARRAY[1, 2]), x != 1 FROM a
SELECT id, t LIKE 'a%', t NOT ILIKE 'c%', t LIKE 'a!%' ESCAPE '!', t ~ '^b', t OPERATOR(pg_catalog.~) 'e$', t !~* 'C' FROM a
SELECT id, (x, y) = (1, 2), (x, y) <> (1, 2), (x, y) < (2, 2), (x, y, id) >= (1, 2, 2), (x, y) IN ((1, 1), (2, 2)), (x, y) IS DISTINCT FROM (NULL, 3) FROM a
SELECT key, day, level, data, start FROM (SELECT 1 key, 2 AS day, 3 level, 4 data, 5 start) first
SELECT FROM a
SELECT 1 WHERE false
SELECT * FROM a WHERE 'true'
SELECT * FROM a WHERE NULL
TABLE b
TABLE b ORDER BY 1 DESC LIMIT 2
VALUES (1, 'a', NULL), (2.5, NULL, NULL), (3, 'c', NULL)
VALUES (3), (1), (2) ORDER BY column1 + 1 DESC LIMIT 2
SELECT * FROM (VALUES (1, 'x'), (2, 'y')) v (k) JOIN a ON a.id = v.k
SELECT p.*, q.i FROM a AS p (i, j), a q (i) WHERE p.j = q.i
-- Joins
SELECT * FROM a JOIN b ON a.x = b.x
SELECT * FROM a INNER JOIN b ON b.x = a.x AND a.y < b.y
SELECT * FROM a LEFT JOIN b ON a.x = b.x AND b.flag
SELECT * FROM a LEFT OUTER JOIN b ON a.x = b.x AND a.y = 2
SELECT * FROM a LEFT JOIN b ON a.x = b.id WHERE a.y = b.y
SELECT * FROM a RIGHT JOIN b ON a.x = b.x WHERE a.id IS NULL
SELECT * FROM a FULL JOIN b ON a.x = b.x
SELECT * FROM a FULL JOIN nothing n ON a.x = n.x
SELECT a.id, b.id AS other FROM a CROSS JOIN b
SELECT a.id, b.id AS other FROM a JOIN b ON a.x < b.x
SELECT * FROM a JOIN b USING (x)
SELECT * FROM a LEFT JOIN b USING (t, x)
SELECT * FROM a RIGHT JOIN b USING (x)
SELECT x, a.x AS ax, b.x AS bx, n FROM a FULL JOIN b USING (x, n)
SELECT * FROM a FULL JOIN b USING (id) FULL JOIN c USING (id)
SELECT * FROM a NATURAL JOIN nothing
SELECT * FROM a NATURAL LEFT JOIN b
SELECT a.id, b.id AS other FROM a JOIN b ON a.x IS NOT DISTINCT FROM b.x
SELECT a.id, b.id AS other FROM a JOIN b ON a.n = b.n
SELECT a.id, c.id AS other, c.y FROM a JOIN c ON a.n = c.n
SELECT a.id, c.id AS other, c.y FROM a JOIN c ON a.x = c.n
SELECT a.id, c.id AS other, c.y FROM a JOIN c ON a.x = c.f
SELECT a.id, b.id AS other FROM a JOIN b ON a.t = b.t AND a.x + 1 = b.id * 2
SELECT a.id, b.id AS bid, c.t FROM a, c, b WHERE a.x = b.x AND b.id = c.id AND c.y > 1
SELECT * FROM a, b LEFT JOIN c ON b.id = c.id WHERE a.id = c.x
SELECT * FROM a LEFT JOIN (b JOIN c ON b.id = c.id) ON a.x = b.x
SELECT j.* FROM (a JOIN nothing USING (id, x)) j
SELECT one.id, two.id AS other FROM a one JOIN a two ON one.x = two.id
SELECT a.id, s.k FROM a LEFT JOIN (SELECT id, 5 AS k FROM b) s ON a.id = s.id
SELECT a.id, b.t FROM a JOIN b ON a.x = b.id AND a.y IN (SELECT y FROM c WHERE x = 1)
-- Groups
SELECT count(*), count(x), count(1), count(NULL), count(DISTINCT x), sum(x), sum(y), sum(n), avg(x), avg(n), min(t), max(ts), min(n) FROM a
SELECT count(*), sum(x), avg(x), min(x), max('a') FROM nothing
SELECT sum(x), avg(x), max(t), bool_and(flag), bool_or(flag), every(y > 0), sum(DISTINCT x), avg(DISTINCT x), max(DISTINCT x) FROM b
SELECT sum(f), avg(f), sum(f::real), avg(f::real), sum(n), avg(n), count(DISTINCT n), count(DISTINCT f), max(n) FROM c
SELECT y, variance(x), var_pop(x), var_samp(n), round(stddev(n), 8), round(stddev_pop(x), 8) FROM a GROUP BY y
SELECT round(variance(f)::numeric, 9), round(stddev(f)::numeric, 9) FROM c
SELECT stddev(x), stddev_pop(x), stddev_samp(n) FROM a
SELECT x, count(*) FILTER (WHERE y > 1), sum(n) FILTER (WHERE t = 'ant') FROM a GROUP BY x
SELECT x + 1 AS k, (x + 1) * 2, count(*) FROM a GROUP BY x + 1
SELECT x + 1 AS k, count(*) FROM a GROUP BY k
SELECT y % 2 AS x, count(*) FROM a GROUP BY x, y
SELECT date_trunc('hour', ts), t, count(*) FROM a GROUP BY 1, 2
SELECT date_bin(INTERVAL '10 minutes', ts, TIMESTAMP '2000-01-01') AS w, sum(n) FROM a GROUP BY w HAVING sum(n) > 1
SELECT x, y FROM a GROUP BY (x, y), x
SELECT count(*) FROM a GROUP BY ()
SELECT 'k' AS k, 2 AS two, round(sum(n), 2) FROM a GROUP BY 1, 2
SELECT 'k' AS k, count(*) FROM nothing GROUP BY 1
SELECT 1 FROM a HAVING count(*) > 100
SELECT 1 FROM a HAVING true
SELECT count(*)
SELECT n, count(*) FROM c GROUP BY n
SELECT f, count(*) FROM c GROUP BY f
SELECT n + 1, count(*) FROM c GROUP BY n
SELECT a.id, a.t, a.n + 1 AS m, count(b.id) FROM a LEFT JOIN b ON a.x = b.x GROUP BY a.id
SELECT * FROM c GROUP BY y, id
SELECT x, count(*) FROM a FULL JOIN b USING (x) GROUP BY x
SELECT x > 1 AND y > 1 AS both_large, count(*) FROM a GROUP BY 1
SELECT count(*) FROM a GROUP BY x > 1 AND y > 1 HAVING (x > 1 AND y > 1)
SELECT NOT (x > 1 AND y > 1) AS small FROM a GROUP BY x > 1 AND y > 1
SELECT x FROM a GROUP BY x ORDER BY sum(n) DESC NULLS LAST, x
SELECT x, sum(y ORDER BY id) FROM a GROUP BY x
SELECT y, 1.0 * count(*) FILTER (WHERE x = 1) / count(*) AS ratio FROM a GROUP BY y
SELECT DISTINCT x FROM a
SELECT DISTINCT x + y, 'k' AS k, t FROM a
SELECT DISTINCT 1 FROM a
SELECT DISTINCT n, f FROM c
SELECT DISTINCT count(*) FROM a GROUP BY x ORDER BY count(*)
SELECT DISTINCT ON (y) y, id FROM a ORDER BY y, n DESC, id
SELECT DISTINCT ON (1, x) t, id FROM a ORDER BY x, t, id DESC
-- Order and limits
SELECT id, x FROM a ORDER BY x, id
SELECT id FROM a ORDER BY x DESC, t NULLS FIRST, id
SELECT id AS x FROM a ORDER BY x DESC
SELECT id AS x FROM a ORDER BY x + 0, a.id DESC
SELECT id FROM a ORDER BY 1 + 1, 1 LIMIT 3 OFFSET 2
SELECT id FROM a ORDER BY id OFFSET 5 ROWS
SELECT id FROM a ORDER BY id OFFSET 1 FETCH FIRST 2 ROWS ONLY
SELECT id FROM a ORDER BY id FETCH NEXT ROW ONLY
SELECT id FROM a ORDER BY id LIMIT ALL
SELECT id FROM a ORDER BY id LIMIT NULL OFFSET NULL
SELECT id FROM a ORDER BY id LIMIT 0
SELECT id FROM a ORDER BY id LIMIT 1 + 1.4
SELECT id FROM a ORDER BY id LIMIT 9223372036854775807 OFFSET 6
(SELECT id FROM a ORDER BY id DESC) LIMIT 2
((SELECT id FROM a ORDER BY id DESC LIMIT 4))
SELECT * FROM (SELECT id, x FROM a ORDER BY n DESC, id LIMIT 4 OFFSET 1) s WHERE x > 0
-- Rankings
SELECT id, row_number() OVER (ORDER BY n, id), rank() OVER (ORDER BY y), dense_rank() OVER (PARTITION BY t ORDER BY y DESC) FROM a
SELECT id, rank() OVER w AS one, rank() OVER (v ORDER BY n) AS two FROM a WINDOW v AS (PARTITION BY y), w AS (v ORDER BY x)
SELECT id, y, rank() OVER (PARTITION BY n ORDER BY f) FROM c
SELECT x, sum(n), rank() OVER (ORDER BY sum(n) DESC) FROM a GROUP BY x HAVING count(*) > 0
SELECT * FROM (SELECT id, y, row_number() OVER (PARTITION BY y ORDER BY id) AS place FROM a) s WHERE place <= 2
SELECT * FROM (SELECT id, rank() OVER (ORDER BY y) AS place FROM a) s WHERE 4 > place AND id > 1
SELECT * FROM (SELECT id, dense_rank() OVER (ORDER BY y) AS place FROM a) s WHERE place = 2
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) AS place FROM a) s WHERE place < 1
SELECT * FROM (SELECT id, row_number() OVER (ORDER BY id) AS up, row_number() OVER (ORDER BY id DESC) AS down FROM a) s WHERE up <= 3 AND down <= 6
SELECT id, row_number() OVER (ORDER BY id DESC) FROM a ORDER BY id LIMIT 2
SELECT DISTINCT rank() OVER (ORDER BY y) FROM a
-- Set operations and WITH
SELECT x FROM a UNION SELECT x FROM b
SELECT x, t FROM a UNION ALL SELECT y, t FROM b UNION ALL SELECT NULL, 'z'
SELECT n FROM a UNION ALL SELECT n FROM b UNION ALL SELECT 7
SELECT 1 UNION SELECT '2' ORDER BY 1
SELECT 'a' UNION SELECT 'b'
SELECT x FROM a UNION SELECT x FROM b UNION ALL SELECT x FROM c
SELECT x FROM a EXCEPT SELECT x FROM b
SELECT x FROM a EXCEPT ALL SELECT x FROM b
SELECT x FROM a INTERSECT SELECT x FROM b
SELECT x, t FROM a INTERSECT ALL SELECT x, t FROM c
SELECT x FROM a EXCEPT SELECT x FROM b INTERSECT SELECT 1
SELECT x FROM a EXCEPT SELECT 1 EXCEPT SELECT 2
(SELECT id FROM a ORDER BY id LIMIT 2) UNION (SELECT id FROM b ORDER BY id DESC LIMIT 1) ORDER BY id DESC
SELECT * FROM ((SELECT x FROM a) UNION (SELECT x FROM b)) s
SELECT * FROM (((SELECT x FROM a))) s
SELECT * FROM (((SELECT id FROM a)) ORDER BY 1 LIMIT 1) s
WITH s AS (SELECT x, count(*) AS k FROM a GROUP BY x), u (p) AS MATERIALIZED (SELECT x FROM s) SELECT * FROM s JOIN u ON s.k = u.p
WITH a AS (SELECT id + 1 AS id FROM a) SELECT a.id, p.x FROM a JOIN public.a p USING (id)
WITH s AS (SELECT 1 AS k) SELECT * FROM (WITH s AS (SELECT k + 1 AS k FROM s) TABLE s) q, s r (m)
-- Subqueries
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE b.x = a.x)
SELECT id FROM a WHERE NOT EXISTS (SELECT * FROM b WHERE b.x = a.x AND b.y > a.y)
SELECT id FROM a WHERE EXISTS (SELECT FROM nothing) OR id = 1
SELECT id, EXISTS (SELECT 1 FROM b WHERE b.x = a.x), EXISTS (SELECT 1 FROM b WHERE b.x < a.x) AS less FROM a
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE a.y = 2)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.id = a.id GROUP BY t HAVING count(*) > 1)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM c WHERE c.id = a.id OFFSET 1)
SELECT id FROM a WHERE x IN (SELECT x FROM b)
SELECT id FROM a WHERE x IN ((SELECT x FROM b))
SELECT id FROM a WHERE x IN ((SELECT 1), (SELECT 4))
SELECT id FROM a WHERE x IN ((SELECT 1) UNION (SELECT 4))
SELECT id FROM a WHERE x NOT IN (SELECT x FROM b)
SELECT id FROM a WHERE x NOT IN (SELECT id FROM b)
SELECT id FROM a WHERE id NOT IN (SELECT id FROM b)
SELECT id FROM a WHERE x NOT IN (SELECT x FROM nothing)
SELECT id FROM a WHERE x NOT IN (SELECT b.x FROM b WHERE b.y = a.y)
SELECT id FROM a WHERE (x, y) NOT IN (SELECT x, y FROM b)
SELECT id FROM a WHERE (x, y) IN (SELECT x, y FROM b)
SELECT id, x IN (SELECT x FROM b) AS one, x IN (SELECT id FROM b) AS two, 5 IN (SELECT x FROM b) AS three, NULL IN (SELECT x FROM b) AS four, 'ant' IN (SELECT t FROM b) AS five FROM a
SELECT id, x > ALL (SELECT y FROM c) AS one, x <= ANY (SELECT x FROM b) AS two, x = ALL (SELECT x FROM nothing) AS three FROM a
SELECT id, x <> ANY (SELECT x FROM b) AS one, x = ALL (SELECT x FROM b WHERE b.id = a.id) AS two, n >= ALL (SELECT n FROM c WHERE c.y = a.y) AS three, t < ANY (SELECT t FROM b) AS four, (x > 1) > ANY (SELECT y > 1 FROM b) AS five, 2 < ALL (SELECT 3) AS six, x > ANY (SELECT NULL::int) AS seven FROM a
SELECT id FROM a WHERE x >= ALL (SELECT x FROM b WHERE x IS NOT NULL AND b.y = a.y) OR '2' > ANY (SELECT f FROM c WHERE c.id = a.id)
SELECT x < ALL (SELECT x FROM b) AS c0, x < ALL (SELECT y FROM b) AS c1, x < ALL (SELECT id FROM b) AS c2, y < ALL (SELECT x FROM b) AS c3, y < ALL (SELECT y FROM b) AS c4, y < ALL (SELECT id FROM b) AS c5, x > ANY (SELECT x FROM c) AS c6, x > ANY (SELECT y FROM c) AS c7, y > ANY (SELECT x FROM c) AS c8, y > ANY (SELECT y FROM c) AS c9 FROM a
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.x = a.x) AND x IN (SELECT max(y) FROM b WHERE b.x = a.x)
SELECT id, x NOT IN (SELECT count(*) FROM b WHERE b.y = a.y) AS one, y > ALL (SELECT sum(x) FROM b WHERE b.id < a.id) AS two, (x, 0) IN (SELECT min(x), count(y) FROM b WHERE b.x = a.x) AS three, NOT EXISTS (SELECT max(x) FROM nothing WHERE nothing.x = a.x) AS four, (SELECT max(x) FROM c WHERE c.id = a.id) <= ANY (SELECT count(*) + a.x FROM b WHERE b.id = a.id) AS five FROM a
SELECT k, sum(v)::text AS total, sum(v::real)::text AS narrow, avg(v)::text AS mean, var_pop(v)::text AS spread FROM (VALUES (1, '-0'::float8), (1, '-0'), (1, NULL), (2, '-0'), (2, 0), (3, -1), (3, 1), (3, '-0')) t (k, v) GROUP BY k
SELECT id FROM a WHERE n IN (SELECT n FROM c)
SELECT id FROM a WHERE x IN (SELECT b.y + a.y FROM b)
SELECT id FROM a WHERE x NOT IN (SELECT 1)
SELECT id FROM a WHERE n > (SELECT avg(n) FROM b)
SELECT (SELECT max(x) FROM a), (SELECT x FROM nothing), ((SELECT 1) + 2), (SELECT 'a' AS k), (VALUES (1))
SELECT id, (SELECT count(*) FROM b WHERE b.x = a.x), (SELECT coalesce(sum(b.n), 0) + count(*) + a.y FROM b WHERE a.y = b.y) AS total FROM a
SELECT id, (SELECT t FROM b WHERE b.id = a.x), (SELECT 5 FROM b WHERE b.id = a.id) AS five FROM a
SELECT id, (SELECT t FROM c WHERE c.id = a.id ORDER BY y DESC LIMIT 1) FROM a
SELECT id, (SELECT flag FROM b WHERE b.x = a.x) FROM a WHERE x <> 2
SELECT id, (SELECT count(*) FROM c WHERE c.n = a.n) FROM a
SELECT y, (SELECT count(*) FROM b WHERE b.y = a.y) FROM a GROUP BY y HAVING sum(id) > (SELECT min(id) + 5 FROM b)
SELECT (SELECT max(id) FROM b WHERE b.y = a.y) AS k, count(*) FROM a GROUP BY 1
SELECT sum((SELECT count(*) FROM b WHERE b.x = a.x)) FROM a
SELECT id FROM a ORDER BY (SELECT count(*) FROM b WHERE b.x = a.x), id
SELECT id FROM a WHERE x IN (SELECT x FROM b WHERE EXISTS (SELECT 1 FROM c WHERE c.id = b.id AND c.y = 2))
SELECT id FROM a WHERE (SELECT max(x) FROM b WHERE b.y = a.y) IN (SELECT x FROM c)
SELECT id, CASE WHEN x = 2 THEN 0 ELSE (SELECT y FROM b WHERE b.x = a.x) END FROM a
SELECT id, (SELECT a.x + 1) AS next FROM a
SELECT id, (SELECT b.id + a.y FROM b WHERE b.id = a.x) AS mixed FROM a
SELECT id, (x, y) IN (SELECT least(b.x, b.x), b.y FROM b WHERE b.id = a.id OR b.id = 3) FROM a
SELECT id, (x + 1, x) NOT IN (SELECT greatest(c.x, 0), c.y FROM c WHERE c.x IS NOT NULL) FROM a
SELECT id, (SELECT count(*) IN (SELECT 0) FROM b WHERE b.x = a.x) FROM a
SELECT 16777217 UNION ALL SELECT 1::real UNION ALL SELECT 1::float8
SELECT id, x = ANY ('{1, 2,NULL}'), x <> ALL ('{}'), x = ANY (NULL), x <> ALL ('{"3"}'::bigint[]) FROM a
SELECT var_pop(DISTINCT v), round(stddev(DISTINCT v), 6), variance(DISTINCT v::float8)::real FROM (VALUES (2), (-2), (2), (0), (NULL), (4)) s (v)
SELECT k, var_pop(v), stddev(v), var_samp(DISTINCT v) FROM (VALUES (1, 'NaN'::float8), (2, 'Infinity'), (2, 0), (3, 1), (3, 1)) s (k, v) GROUP BY k
-- Window functions
SELECT id, lag(x) OVER w, lead(t, 2) OVER w, lag(n, 1, 0) OVER w, lag(x, -1, id) OVER w, lag(x, 0) OVER w, lead(x, NULL) OVER w FROM a WINDOW w AS (ORDER BY id)
SELECT id, first_value(t) OVER w, last_value(t) OVER w, last_value(n) OVER (w ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING) FROM a WINDOW w AS (PARTITION BY y ORDER BY id DESC)
SELECT id, count(*) OVER w, sum(n) OVER w, avg(n) OVER w, min(t) OVER w, max(x) OVER w, var_pop(n) OVER w, bool_or(x > 1) OVER w, count(*) FILTER (WHERE n > 1) OVER w FROM a WINDOW w AS (ORDER BY ts RANGE BETWEEN INTERVAL '10 minutes' PRECEDING AND CURRENT ROW)
SELECT id, sum(x) OVER (), sum(id) OVER (PARTITION BY t), sum(x) OVER (ORDER BY y), avg(x) OVER (ORDER BY id ROWS 2 PRECEDING EXCLUDE NO OTHERS) FROM a
SELECT id, count(*) OVER (ORDER BY ts DESC RANGE '1 month' PRECEDING), count(*) OVER (ORDER BY ts::date RANGE BETWEEN '1 day' FOLLOWING AND '2 days' FOLLOWING), count(*) OVER (ORDER BY n RANGE BETWEEN 0.505 PRECEDING AND 2 FOLLOWING) FROM a
SELECT id, y, sum(f + 1) OVER (ORDER BY f RANGE 1.5 PRECEDING), sum(n) OVER (ORDER BY n NULLS FIRST RANGE BETWEEN 1 PRECEDING AND 1 PRECEDING), avg(f) OVER (PARTITION BY n) FROM c
SELECT id, sum(x) OVER (ORDER BY x RANGE BETWEEN 9223372036854775807 PRECEDING AND 9223372036854775807 FOLLOWING), sum(x) OVER (ORDER BY id ROWS 9223372036854775807 PRECEDING) FROM b
SELECT y, sum(n), sum(sum(n)) OVER (ORDER BY y), lag(count(*)) OVER (ORDER BY y), round(100 * sum(n) / sum(sum(n)) OVER (), 2) FROM a GROUP BY y
SELECT id, ntile(3) OVER w, ntile(20) OVER w, percent_rank() OVER (ORDER BY x), cume_dist() OVER (PARTITION BY y ORDER BY x) FROM a WINDOW w AS (ORDER BY id)
SELECT y, row_number() OVER w, count(*) OVER (w ROWS UNBOUNDED PRECEDING) FROM (SELECT y FROM a) s WINDOW w AS (ORDER BY y)
SELECT id, sum(ts - TIMESTAMP '2027-01-01') OVER (ORDER BY id), ts - lag(ts) OVER (ORDER BY ts, id) FROM a
SELECT id, (SELECT max(s) FROM (SELECT sum(x) OVER (ORDER BY id) AS s FROM b) q), lag((SELECT count(*) FROM b WHERE b.x = a.x)) OVER (ORDER BY id) FROM a
-- Series
SELECT * FROM generate_series(1, 5), generate_series(9, 1, -4) g (i)
SELECT * FROM generate_series(1, 2.6, 0.50) WITH ORDINALITY
SELECT g FROM generate_series(2147483646, 2147483647, 5) g UNION ALL SELECT * FROM generate_series(3, 1) UNION ALL SELECT * FROM generate_series(NULL, 1)
SELECT * FROM generate_series(TIMESTAMP '2027-01-31', '2027-06-01', '1 month') m, generate_series(DATE '2027-01-01', DATE '2027-01-02', INTERVAL '11 hours') h
SELECT id, i FROM a, generate_series(1, x) i
SELECT id, i, j FROM a CROSS JOIN LATERAL generate_series(y, 3) i JOIN generate_series(i, 4) j ON j > id
SELECT g, count(id) FROM generate_series(0, 5) g LEFT JOIN a ON x = g GROUP BY g
SELECT id, g FROM a, generate_series(1, 3) g WHERE g = x
SELECT w, count(*), sum(n), count(DISTINCT t), max(t) FROM a, generate_series(date_trunc('hour', ts) - INTERVAL '2 hours', date_trunc('hour', ts), INTERVAL '1 hour') w WHERE y < 3 GROUP BY w
SELECT i, count(*), avg(f), sum(n) FROM c, generate_series(1, 2) i GROUP BY i
SELECT count(*), sum(x) FROM nothing, generate_series(1, 2) i
-- Aggregates, grouping sets and more subqueries
SELECT sum(ts - TIMESTAMP '2027-01-01'), avg(ts - TIMESTAMP '2027-01-01'), avg(DISTINCT y * INTERVAL '1 month') FROM a
SELECT x, y, count(*), sum(n), GROUPING(x, y) FROM a GROUP BY ROLLUP (x, y)
SELECT t, y % 2, max(n) FROM a GROUP BY CUBE (t, y % 2) HAVING count(*) > 1 AND GROUPING(y % 2) = 0
SELECT x, y, t, count(*) FROM a GROUP BY DISTINCT GROUPING SETS ((x, y), ROLLUP (x), ()), t
SELECT x, count(*) FROM nothing GROUP BY ROLLUP (x)
SELECT id, (SELECT count(*) FROM b WHERE b.x < a.x), (SELECT t FROM b WHERE b.id <= a.id ORDER BY id DESC LIMIT 1), (SELECT id FROM b WHERE b.id > a.id + 2 AND b.id > 8) FROM a
SELECT id, (SELECT count(DISTINCT t) FROM a e WHERE e.y = a.y AND e.ts BETWEEN a.ts - INTERVAL '10 minutes' AND a.ts) FROM a
SELECT id FROM a WHERE x NOT IN (SELECT max(x) FROM b WHERE b.id > a.id GROUP BY y)
SELECT a.id, b.id FROM a LEFT JOIN b ON a.y = b.y AND a.x IN (SELECT x FROM c) AND b.id > (SELECT min(id) FROM c WHERE c.x = b.x)
SELECT a.id, e.id FROM a LEFT JOIN a e ON e.ts BETWEEN a.ts - INTERVAL '1 month' AND a.ts - INTERVAL '1 minute'
SELECT generate_series(1, 3), 'x' ORDER BY 1 DESC LIMIT 2
SELECT y, 10 * generate_series(1, count(*)) AS i FROM a GROUP BY y
SELECT make_interval(days => x + 1, hours => 2), make_interval(1, secs => n) FROM a
SELECT string_agg(t, ', ' ORDER BY id DESC), string_agg(DISTINCT t, '' ORDER BY t DESC), string_agg(DISTINCT t, NULL), string_agg(id::text, ':' ORDER BY t DESC NULLS LAST, ts, id) FILTER (WHERE id > 1) FROM a
SELECT string_agg(id || ':' || y, ' ' ORDER BY n - 2, id, y), string_agg(t, ' ' ORDER BY -n DESC, t), string_agg(t, ' ' ORDER BY f - 1 NULLS FIRST, t), string_agg(t, ' ' ORDER BY x * INTERVAL '-20 days', t) FROM c
SELECT y, percentile_cont(0.5) WITHIN GROUP (ORDER BY n), percentile_disc(0.5) WITHIN GROUP (ORDER BY t), percentile_disc(0) WITHIN GROUP (ORDER BY ts DESC) FROM a GROUP BY y
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY n DESC), percentile_cont(0.33) WITHIN GROUP (ORDER BY ts - TIMESTAMP '2027-01-01') FILTER (WHERE id > 1), percentile_disc(0.34) WITHIN GROUP (ORDER BY x), percentile_disc(NULL) WITHIN GROUP (ORDER BY x) FROM a
SELECT percentile_cont(1) WITHIN GROUP (ORDER BY x), string_agg(x::text, ',') FROM nothing
-- Values that are equal but not alike.
SELECT id, (SELECT count(*) FROM (VALUES (DATE '2027-03-02')) h (day) WHERE day < DATE '2027-02-01' + term) FROM (VALUES (1, INTERVAL '1 mon'), (2, '30 days'), (3, '720 hours'), (4, NULL)) l (id, term)
SELECT id, (SELECT max(a.id) FROM a WHERE a.id < scale(v) + 2) FROM (VALUES (1, 1.0), (2, 1.00), (3, 1)) l (id, v)
SELECT id, (SELECT a.id FROM a WHERE a.id > length(v::text) ORDER BY 1 LIMIT 1) FROM (VALUES (1, 0::float8), (2, '-0')) l (id, v)
SELECT id, (SELECT count(*) FROM a WHERE a.id < length(v::text)) FROM (VALUES (1, '1'::jsonb), (2, '1.00')) l (id, v)
SELECT sum(DISTINCT n)::text, avg(DISTINCT n)::text, (sum(DISTINCT n) FILTER (WHERE id = 1))::text FROM c
SELECT k, sum(DISTINCT v)::text, avg(DISTINCT v)::text, (sum(DISTINCT v) FILTER (WHERE k > 1))::text FROM (VALUES (1, INTERVAL '30 days'), (1, '30 days'), (1, '25 hours'), (2, '30 days'), (2, NULL)) l (k, v) GROUP BY ROLLUP (k)
SELECT var_pop(v), var_samp(DISTINCT v) FROM (VALUES (1e15::float8 + 0.25), (1e15::float8 + 0.5)) l (v)
SELECT k, stddev(v * k % 1009)::text, stddev_pop(v * 1.5 + k % v)::text FROM generate_series(1, 300) k, generate_series(1, 5) v GROUP BY k
-- Precedence.
SELECT ~6 & 3, ~6 + 1 & 3, 1 | ~6 # 3, 2 * ~3 + 1 & 7, - ~ 1 & 2, 4 OPERATOR(pg_catalog.+) 1 & 3, 6 OPERATOR(pg_catalog.&) 3 | 8, -2 ^ 2
-- Outputs of one value are separate keys.
SELECT g AS a, g AS b FROM generate_series(1, 1) g GROUP BY a, ROLLUP (b) ORDER BY 2
SELECT x + 1, x + 1, count(*) FROM a GROUP BY CUBE (2, 1)
SELECT y, y AS z, y + 1, GROUPING(y) FROM a GROUP BY GROUPING SETS (y, z)
SELECT y AS p, y AS q, y FROM a GROUP BY ROLLUP (q)
-- Rows with NULLs in NOT IN.
SELECT a.id, b.id, (a.x, b.y) IN (SELECT x, nullif(y, 3) FROM c WHERE id > 1), (a.x, b.y, a.t) NOT IN (SELECT x, y, t FROM b) FROM a, b
SELECT id FROM a WHERE (x, y, t, n) NOT IN (SELECT x, y, t, n FROM b WHERE b.id <> 4)
SELECT id FROM a WHERE (x, t) NOT IN (SELECT x, t FROM b WHERE b.y = a.y)
-- Zones, rounding and patterns.
SELECT z, make_timestamptz(2027, 1, 1, 12, 0, 0, z) AT TIME ZONE 'UTC' FROM (VALUES ('+05:30'), ('-8'), ('+0530'), ('-01:02:03'), ('UTC+3'), ('EST'), ('Asia/Tokyo')) l (z)
SELECT y, (y || '-06-09 12:00 MSK')::timestamptz AT TIME ZONE 'UTC', (y || '-06-09 12:00 SGT')::timestamptz AT TIME ZONE 'UTC', (y || '-06-09 12:00Z')::timestamptz AT TIME ZONE 'MSK' FROM generate_series(1950, 2030) y
SELECT v, p, to_char(v::real, p), to_char(v::float8, p) FROM (VALUES ('1234567.891'), ('0.125'), ('2.5'), ('-0.001'), ('-0'), ('0'), ('99999.96'), ('1234.5678'), ('2.675'), ('12345.6'), ('1e15'), ('100000')) l (v), (VALUES ('9999999D99'), ('FM9999999.99'), ('FM9,999,990.000'), ('0.00000000'), ('99'), ('999.9999'), ('9999999999999999.99'), ('$9999999.00%'), ('FM99999.999%'), ('9.999999%')) m (p)
SELECT interval '0:0:0.0000015'::text, interval '-0:0:0.0000035'::text, interval '0:0:0.0000025'::text, interval '0.0000015 s'::text
SELECT to_date('2027-08-Aug-09', 'YYYY-MM-Mon-DD'), to_timestamp('2027 500 500', 'YYYY MS MS') AT TIME ZONE 'UTC'
SELECT '-NaN'::float8, '+nan'::real
-- Less common syntax.
SELECT a FROM generate_series(1, 1) a LEFT JOIN generate_series(1, 1) b JOIN generate_series(1, 1) c ON b = c ON a = b
SELECT a.id, b.id, c.id FROM a LEFT JOIN b JOIN c USING (y) ON a.x = b.x JOIN a d CROSS JOIN c e ON d.id = a.id AND e.x = 4
SELECT count(t.*) FROM generate_series(1, 2) t
SELECT count(a.*), count(b.*), count(*) FROM a FULL JOIN b USING (id)
SELECT a.id, count(b.*) OVER (ORDER BY a.id) FROM a LEFT JOIN b USING (id)
SELECT 'abc' LIKE ANY (ARRAY['a%']), t NOT LIKE ALL ('{a%,%e}'), t ILIKE SOME (ARRAY['c%', NULL]), t LIKE ALL ('{}'), t || 'x' ~ ANY ('{^a,ex}'), t NOT ILIKE ANY ('{c%}') FROM a
SELECT id, t LIKE ANY (SELECT left(t, 1) || '%' FROM b), t NOT LIKE ALL (SELECT t FROM c) FROM a
SELECT id, x > ANY ('{1,2}'), x <= ALL (ARRAY[2, y]), x = ALL ('{}'), x <> ANY (ARRAY[1, NULL]) FROM a
SELECT make_interval(days := 3)::text, substring('abcdef' FOR 2 FROM 3)
SELECT 1 FROM (VALUES (1)) a (k) JOIN (VALUES (1)) b (k) USING (k) AS j
SELECT j.*, j.x + 1, a.x FROM a FULL JOIN b USING (x, y) AS j
SELECT n = r, n IN (0, r), n NOT IN (r, 1), r IN (0.1, 0.2), r IN (n, 0.1) FROM (VALUES (1234567.89, 1234567.9::real), (5, 0.1)) v (n, r)
SELECT r = ANY (ARRAY[0.1, 0.2]), r = ANY ('{0.1, 0.2}'), n = ANY (ARRAY[r, 0]), r <> ALL (ARRAY[0.1::real, 0.2]) FROM (VALUES (1234567.89, 1234567.9::real), (5, 0.1)) v (n, r)
SELECT -(9223372036854775808) / 3, -(-2147483648), - -2147483648, -(-(1)), -(2147483648) / 7
SELECT E'Kyoto\u3000' = ANY (E'{Kyoto\u3000}'), 'a' = ANY (E'{\u001Ca}'), 'a' = ANY (E' { a\t} ')
SELECT E'a\013b' ~ '\s', E'\013' ~ '\S', E'\013' ~ '[x\s]', E'\013' ~* '[x\S]', E'\013' ~ '[^\s]', regexp_replace(E'a\013b', '\S+', 'x') = E'x\013b', substring('a b' FROM '(\S+)\s')
SELECT to_date('2027x11-05', E'YYYY"\U0001F600"MM-DD'), to_date(E'2027\U0001F60011-05', 'YYYY"x"MM-DD')
SELECT '[1, 2]'::jsonb #>> '{" 1"}', '[1, 2]'::jsonb #>> '{"1 "}'
SELECT a.t, a.x, b.y, grouping(b.y), count(*) FROM a, b GROUP BY a.id, ROLLUP (b.y, a.x)
SELECT jsonb_build_object(1e15::float8, 1, 1e-7::real, 2, '-0'::float8, 3, 1.50, 4), interval '0.33 week 1:02', interval '1:02 2 days', timestamptz '2024-02-29 10:00 Sat-05'
SELECT to_char(0, 'FM99,.9'), to_char(0, 'FM0,.9'), to_char(0, 'FM9,'), to_char(1e10::real, 'FM9.00%'), to_char(1e10, 'FM9.00%'), to_date('5 - 3,  2001', 'DD - MM, YYYY')::text
SELECT v, p, to_char(v::real, p) FROM (VALUES (0), (1234), (12345), (123456), (1234567)) l (v), (VALUES ('FM9.00%'), ('FM9.99%'), ('FM9.09%'), ('FM9.9909%'), ('FM9999999.00%'), ('FM9999999.99%'), ('FM99999.000%')) r (p)
SELECT to_timestamp('120023', 'HH24SSFMYY')::text, to_timestamp('0026', 'FMSSYY')::text, to_date('2027-1-5', 'YYYY-FMMM-FMDD') IS NULL
SELECT ts < ANY (ARRAY['2027-01-04 10:30', DATE '2020-01-01']), x >= ALL (ARRAY[n, '1.5', NULL]), t = ANY (ARRAY['antelope', t::varchar(2)]), x = ANY (ARRAY['1', 2.5]::int[]) FROM a
SELECT abs(stddev(f) / 4999999999.583333::float8 - 1) < 1e-15 FROM (VALUES (1e10::float8), (0), (0), (2.5)) v (f)
SELECT n >= ANY (ARRAY[n, r]), n < ALL (ARRAY[n, r, '9e9']), 16777217 > ANY (ARRAY[16777217, r]) FROM (VALUES (0.1, 1e9::real), (0.7, 1e9)) v (n, r)
-- A series comes after DISTINCT ON and ORDER BY, unless they read it or there is no ORDER BY.
SELECT DISTINCT ON (y) y, id, generate_series(1, id) FROM a ORDER BY y, id DESC
SELECT DISTINCT ON (y) y, generate_series(id, 3, -1) FROM a ORDER BY y DESC, id DESC LIMIT 5 OFFSET 1
SELECT DISTINCT ON (y) y, id, generate_series(1, id) g FROM a ORDER BY y, id DESC, g DESC
SELECT DISTINCT ON (g) id, generate_series(1, id) g FROM a ORDER BY g, id
SELECT DISTINCT ON (id) id, generate_series(id, 1, -1) FROM a
SELECT DISTINCT ON (y) y, id, generate_series(1, 6 - id) FROM a ORDER BY y, id DESC
SELECT DISTINCT y, generate_series(1, y) FROM a ORDER BY y, 2
SELECT id, generate_series(3, 1, -1) FROM a ORDER BY id DESC LIMIT 4
-- Under COLLATE "C" only ASCII has letters.
SELECT lower('É'), lower('É' COLLATE "C"), upper(t || 'é' COLLATE "POSIX"), upper(t || 'é'), 'é' ILIKE 'É' COLLATE "C", 'é' COLLATE "C" !~* 'É', 'é' COLLATE "default" ~* 'É' FROM a
SELECT upper(u), upper(v), regexp_like(u, '\w$'), initcap(CASE WHEN id > 2 THEN u END) FROM (SELECT id, (t || 'é') COLLATE "C" AS u, t || 'é' AS v FROM a) s
-- Only the squares' digits past the 16,383rd keep this variance under a half.
SELECT trim_scale(variance(a) * 1e1000) FROM (VALUES (0), (3e-500), (-3e-500), (4e-500 - 1e-16383), (1e-16383 - 4e-500)) v (a)
-- Clauses after parentheses join those inside them.
(SELECT id FROM a ORDER BY id DESC LIMIT 4) OFFSET 2
(SELECT id FROM a LIMIT 3) ORDER BY id DESC
((SELECT id FROM a OFFSET 1) ORDER BY id DESC) LIMIT 2
SELECT NULL::int AS none, id FROM (SELECT id FROM a ORDER BY id DESC) s ORDER BY none LIMIT 3
SELECT string_agg(t, ',' ORDER BY id) FROM (SELECT * FROM a ORDER BY to_jsonb(x)) s
SELECT * FROM a, LATERAL (SELECT a.x * 2 AS twice, a.t) s WHERE twice > 1
SELECT * FROM a LEFT JOIN LATERAL (SELECT b.t, b.n + a.n AS total, 1 AS one FROM b WHERE b.x = a.x) s ON s.t <> 'dog'
SELECT * FROM a LEFT JOIN LATERAL (SELECT count(*) AS k, max(n) + a.y AS m FROM b WHERE b.x = a.x) s ON k <> 1
SELECT * FROM a JOIN LATERAL (SELECT count(*) AS k FROM b WHERE b.x < a.x) s ON k <> 1
SELECT * FROM a CROSS JOIN LATERAL (SELECT y, count(*) FROM c WHERE c.x <= a.x GROUP BY y) s
SELECT * FROM a JOIN LATERAL (SELECT y, id AS other FROM b WHERE b.x = a.x) s USING (y)
SELECT a.id, b.id, s.* FROM a, b LEFT JOIN LATERAL (SELECT c.t FROM c WHERE c.x = a.x AND c.y = b.y) s ON true WHERE a.y = b.y
SELECT a.id, s.* FROM a, LATERAL (SELECT id FROM b WHERE b.y = a.y ORDER BY id DESC LIMIT 1) s
SELECT a.id, s.* FROM a LEFT JOIN LATERAL (SELECT t, n FROM b WHERE b.x = a.x AND b.id <= a.id ORDER BY id DESC LIMIT 2) s ON true
SELECT a.id, s.* FROM a, LATERAL (SELECT id FROM b WHERE b.id < a.id ORDER BY id DESC LIMIT 2 OFFSET 1) s
SELECT id, (SELECT b.id FROM b WHERE b.n >= a.n ORDER BY b.n, b.id LIMIT 1), (SELECT coalesce(max(e.ts), a.ts) FROM a e WHERE e.y = a.y AND e.ts < a.ts) FROM a
SELECT a.id, b.t FROM a, b WHERE b.y = a.y AND b.id = (SELECT max(id) FROM b WHERE b.y = a.y AND b.id <= a.id)
SELECT y, (SELECT max(id) FROM b WHERE b.id < a.y), EXISTS (SELECT min(id) FROM b WHERE b.id > 5 * a.y) FROM a GROUP BY y
SELECT asof.id FROM a asof JOIN b ON b.x > asof.x
SELECT b.id FROM (SELECT x AS asof FROM a) s JOIN b ON b.x = asof JOIN c ON c.x > s.asof LEFT JOIN nothing ON true
SELECT ARRAY[1, NULL, x], ARRAY[t, 'a b', 'NULL', '', '"'], ARRAY[n, 1.5], ARRAY[ts], ARRAY[]::int[], '{ 1 , 02}'::bigint[], ARRAY[x > 1] FROM a
SELECT (ARRAY[x, y, id])[y], (ARRAY[x, y, id])[x:2], (ARRAY[t])[0], cardinality(ARRAY[x]), array_length('{}'::int[], 1), array_upper(ARRAY[x, y], y), array_lower(ARRAY[x], 1) FROM a
SELECT ARRAY[x] || y, id || ARRAY[x], ARRAY[t] || ARRAY['z'], ARRAY[x] || '{7}', array_cat(NULL, ARRAY[x]), array_append(NULL, x), array_remove(ARRAY[x, id, NULL], x), array_position(ARRAY[id, NULL], x) FROM a
SELECT ARRAY[x, id] @> ARRAY[1], ARRAY[x] <@ ARRAY[id, x], ARRAY[x, 2] && ARRAY[id, NULL], ARRAY[x, id] < ARRAY[id], ARRAY[n::numeric] = '{1.5}', ARRAY[x] IS DISTINCT FROM ARRAY[id] FROM a
SELECT id = ANY (v), id <> ALL (v), 1.5 > ANY (v), x >= ALL (v), x = ANY (v[5:6]) FROM (SELECT *, ARRAY[x, y] AS v FROM a) s
SELECT array_to_string(ARRAY[t, NULL, 'z'], '-'), array_to_string(ARRAY[x > 1], ''), string_to_array(t, 'e'), string_to_array(t, NULL), string_to_array(t, ''), to_jsonb(ARRAY[n, NULL]), ARRAY[n]::int[], ARRAY[ts]::text FROM a
SELECT ARRAY[f], count(*) FROM c GROUP BY 1 ORDER BY 1
SELECT y, array_agg(t ORDER BY id DESC), array_agg(DISTINCT x), array_agg(ts ORDER BY ts) FILTER (WHERE id > 2), (array_agg(n ORDER BY n))[1], jsonb_agg(t ORDER BY id), jsonb_object_agg(id, n) FROM a GROUP BY y
SELECT array_agg(x), jsonb_agg(x), mode() WITHIN GROUP (ORDER BY x), corr(x, id), regr_count(x, id) FROM nothing
SELECT array_agg(DISTINCT 5 * id), count(DISTINCT (x, t)), count(DISTINCT (n, f)), count((x, n)) FROM c
SELECT count(DISTINCT (y, CASE WHEN id > 2 THEN ARRAY[x] END)), count(DISTINCT (v[1:1 + id % 2], v[2 + id % 2:3])) FROM (SELECT *, ARRAY[1, 2, 3] AS v FROM a) s
SELECT v || TIME '17:00', v @> '{09:00}', v::time[], (v || TIME '17:00:00.7')::time(0)[] FROM (SELECT ARRAY[ts::time]::time(0)[] AS v FROM a) s
SELECT mode() WITHIN GROUP (ORDER BY t), mode() WITHIN GROUP (ORDER BY t DESC), percentile_disc(ARRAY[0.5, NULL, 1]) WITHIN GROUP (ORDER BY t), percentile_cont(ARRAY[0.25]) WITHIN GROUP (ORDER BY id) FROM a
SELECT y, regr_count(x, id), ARRAY[regr_slope(x, id), regr_intercept(x, id), regr_r2(x, id), corr(n, id), covar_pop(x, id), covar_samp(x, id::float8), regr_avgx(x, id), regr_avgy(x, id), regr_sxx(x, id), regr_sxy(x, id), regr_syy(x, id), regr_r2(y, id)]::numeric(12, 6)[] FROM a GROUP BY y
SELECT id, e.* FROM a, unnest(ARRAY[x, y]) WITH ORDINALITY e
SELECT id, unnest(string_to_array(t, 'e')) FROM a
SELECT id, e.* FROM a LEFT JOIN LATERAL string_to_table(t, 'n') WITH ORDINALITY e (part, place) ON true
SELECT * FROM jsonb_array_elements('[1, null, "a,\"b", {"c": [2]}]') e, jsonb_array_elements_text('[null, "a", {}]') f
SELECT id, e.*, k, f.value FROM a, jsonb_each(jsonb_build_object('x', x, 't', t)) e, jsonb_object_keys('{"b": 1, "aa": 2}') k, jsonb_each_text(jsonb_build_object('t', t)) f
SELECT sum((item ->> 'qty')::int) FROM jsonb_array_elements('[{"qty": 3}, {"qty": 1}]') item
SELECT id, nth_value(t, 2) OVER (PARTITION BY y ORDER BY id), nth_value(x, 3) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM a
SELECT id, sum(x) OVER w, count(*) OVER w, min(t) OVER w, round(avg(n) OVER w, 3) FROM (SELECT * FROM a ORDER BY t DESC) s WINDOW w AS (ORDER BY y RANGE UNBOUNDED PRECEDING EXCLUDE CURRENT ROW)
SELECT id, sum(id) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW), max(n) OVER (ORDER BY id ROWS BETWEEN 1 PRECEDING AND 2 FOLLOWING EXCLUDE CURRENT ROW) FROM a
SELECT concat(max(v::cidr)), min(v::cidr) FROM unnest('{10.0.0.1,10.0.0.2}'::text[]) AS v
SELECT concat(max(v::cidr) OVER (ORDER BY v)) FROM unnest('{10.0.0.1,10.0.0.2}'::text[]) AS v
SELECT v, v::text, v::cidr, host(v), masklen(v), family(v), network(v), set_masklen(v, 12), v <<= '10.7.0.0/16', v << cidr '10.7/16', v >>= '10.7.3.4', v && '::/0' FROM unnest('{10.7.3.4,10.7.0.0/16,10.70.3.4/8,9.0.0.1,::,::1,1::,::ffff:1.2.3.4,::1.2.3.4,2001:DB8:0:0:1:0:0:1/64,1:0:2:3:4:5:6:7}'::inet[]) v ORDER BY 1
SELECT qualify, ignore FROM (SELECT x qualify, y ignore FROM a qualify WHERE x > 0) s WHERE qualify NOT IN (7) ORDER BY ignore NULLS FIRST, qualify
SELECT x OPERATOR(pg_catalog.=) ANY ('{1}') FROM a
