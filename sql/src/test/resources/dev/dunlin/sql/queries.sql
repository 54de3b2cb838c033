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
