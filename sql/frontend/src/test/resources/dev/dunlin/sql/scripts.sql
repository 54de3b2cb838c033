-- Each line is a script, whose statements must all give PostgreSQL's rows.
-- A grouping set blanks an uncorrelated subquery only where it is the whole key.
SELECT (SELECT max(id) FROM b), (SELECT max(id) FROM b) + 1, (SELECT max(id) FROM b), count(*) FROM a GROUP BY ROLLUP (1) ORDER BY 1
SELECT (SELECT max(id) FROM b), grouping((SELECT max(id) FROM b)), sum((SELECT max(id) FROM b) + 1) OVER () FROM a GROUP BY ROLLUP ((SELECT max(id) FROM b)) HAVING (SELECT max(id) FROM b) > 0 ORDER BY (SELECT max(id) FROM b)
SELECT EXISTS (SELECT FROM b), NOT EXISTS (SELECT FROM b) FROM a GROUP BY CUBE (1) ORDER BY 1
SELECT (SELECT max(id) FROM b), count(*) OVER (PARTITION BY (SELECT max(id) FROM b)), count(*) OVER (PARTITION BY (SELECT max(id) FROM b) + 1), rank() OVER (ORDER BY (SELECT max(id) FROM b)), count((SELECT max(id) FROM b)) OVER () FROM a GROUP BY ROLLUP (1) ORDER BY 1
SELECT (SELECT max(id) FROM b) * 2, count(*) OVER w, count(*) OVER (w RANGE 1 PRECEDING), count(*) OVER (w RANGE 1 PRECEDING EXCLUDE CURRENT ROW) FROM a GROUP BY CUBE (1) WINDOW w AS (ORDER BY (SELECT max(id) FROM b) * 2) ORDER BY 1
-- A subquery may be spelled in several ways.
SELECT (SELECT max(y) FROM b o WHERE o.id = a.x), count(*) FROM a GROUP BY (SELECT max(o.y) FROM b AS o WHERE (id = (a.x))) ORDER BY 1
SELECT x IN (SELECT b.x::int FROM b INNER JOIN c ON b.id != c.id) FROM a GROUP BY a.x IN (SELECT CAST("b".x AS int) FROM b JOIN "c" ON b.id <> c.id) ORDER BY 1
SELECT DISTINCT (SELECT y v FROM b WHERE b.x = a.x ORDER BY id ASC LIMIT 1) FROM a ORDER BY (SELECT b.y AS v FROM b WHERE x = a.x ORDER BY b.id LIMIT 1)
-- These only look alike.
SELECT (SELECT sum(x) FROM b WHERE x > 1), (SELECT sum(x) FROM b WHERE a.x > 1), (SELECT (max(x) + 1) * 2 FROM b), (SELECT max(x) + (1 * 2) FROM b) FROM a ORDER BY id
SELECT (SELECT -id AS id FROM b ORDER BY id LIMIT 1), (SELECT -id AS id FROM b ORDER BY b.id LIMIT 1), (SELECT count(x) FROM b FULL JOIN c USING (x)), (SELECT count(b.x) FROM b FULL JOIN c USING (x))
-- A collation goes wherever its value does.
SELECT upper(n), n ~ '^\w+$' FROM (SELECT max(t || 'é' COLLATE "C") AS n FROM a) s
SELECT upper(max(n COLLATE "C")), upper(max(n)), upper(string_agg(n, '' ORDER BY n COLLATE "C")) FROM (VALUES ('é')) v (n)
SELECT upper(n) FROM (SELECT 'é' AS n UNION SELECT 'è' COLLATE "C") s ORDER BY 1
SELECT upper(n) FROM (SELECT 'é'::text AS n UNION ALL SELECT 'è' COLLATE "C") s
SELECT upper(n) FROM (SELECT 'é' COLLATE "C" AS n EXCEPT SELECT 'è') s
SELECT upper(first_value(n COLLATE "C") OVER ()), upper(first_value(n) OVER ()) FROM (VALUES ('é')) v (n)
SELECT upper(n), upper(n COLLATE "default"), upper(n || ('é' COLLATE "default")) FROM (VALUES ('é'), ('è' COLLATE "C")) v (n)
SELECT upper((SELECT 'é' COLLATE "C")), upper(('é' COLLATE "C")::varchar(3)), upper((ARRAY['é' COLLATE "C"])[1])
SELECT upper(u), upper(unnest(string_to_array(u, ','))) FROM unnest(ARRAY['é' COLLATE "C"]) u
SELECT upper(n) FROM (SELECT 'é'::text AS n) l JOIN (SELECT 'é' COLLATE "C" AS n) r USING (n)
SELECT upper(length('é' COLLATE "C") || 'é'), upper(to_jsonb('é'::text COLLATE "C") #>> '{}')
SELECT 'é' ILIKE ANY (SELECT 'É' COLLATE "C"), 'é' ILIKE ANY (ARRAY['É' COLLATE "C"])
CREATE FUNCTION accented(t TEXT) RETURNS TEXT RETURN upper(t) || 'é'; SELECT upper(accented('é' COLLATE "C")), upper(accented('é'))
CREATE FUNCTION loud(t TEXT) RETURNS TEXT LANGUAGE SQL AS 'SELECT upper(t)'; SELECT loud('é' COLLATE "C"), loud('é')
CREATE MATERIALIZED VIEW m1 AS SELECT 'é' COLLATE "C" AS n, 'é' AS o; CREATE VIEW m2 AS TABLE m1; CREATE MATERIALIZED VIEW m3 AS SELECT * FROM m2; SELECT upper(n), upper(o) FROM m3
CREATE TABLE c1 AS SELECT upper(t COLLATE "C") COLLATE "default" AS v FROM a WITH NO DATA; INSERT INTO c1 VALUES ('é') RETURNING upper(v)
-- A table from a query has only the precisions that were declared.
CREATE TABLE fees (fee NUMERIC(6, 2), tax NUMERIC(6, 2), amount NUMERIC(12, 2), steps NUMERIC(6, 2)[], at TIMESTAMP(0), opens TIME(1))
CREATE TABLE d1 AS SELECT fee::numeric(12, 2) p, fee q, fee::numeric(12, 2) r FROM fees UNION ALL SELECT tax, tax, amount FROM fees WITH NO DATA; INSERT INTO d1 VALUES (1.005, 1.005, 1.005) RETURNING *
CREATE TABLE d2 AS SELECT coalesce(amount, tax) p, fee::numeric(12, 2) q, greatest(fee, tax) r FROM fees WITH NO DATA; INSERT INTO d2 VALUES (1.005, 1.005, 1.005) RETURNING *
CREATE TABLE d3 AS SELECT steps[1] p, (fee + fee)::numeric(7, 2) q, fee + fee r, +fee s, (ARRAY[fee, tax])[1] t, unnest(steps) u, steps[1:2] v FROM fees WITH NO DATA; INSERT INTO d3 VALUES (1.005, 1.005, 1.005, 1.005, 1.005, 1.005, '{1.005}') RETURNING *
CREATE TABLE d4 AS SELECT 1.50 p, 1.50::numeric(3, 2) q, (SELECT fee FROM fees) r, NULL::numeric(3, 1) s WITH NO DATA; INSERT INTO d4 VALUES (1.005, 1.005, 1.005, 1.005) RETURNING *
CREATE TABLE d5 AS SELECT fee p, max(tax) q, lag(fee) OVER () r, nullif(fee, 0) s, CASE WHEN fee > 0 THEN fee END t, CASE WHEN fee > 0 THEN fee ELSE fee END u FROM fees GROUP BY ROLLUP (fee) WITH NO DATA; INSERT INTO d5 VALUES (1.005, 1.005, 1.005, 1.005, 1.005, 1.005) RETURNING *
CREATE TABLE d6 AS SELECT at, opens, at::timestamp p, at::timestamp(2) q FROM fees WITH NO DATA; INSERT INTO d6 VALUES ('2027-01-31 23:59:59.999', '10:00:00.55', '2027-01-31 23:59:59.999', '2027-01-31 23:59:59.555') RETURNING *
CREATE MATERIALIZED VIEW m7 AS SELECT at, fee, fee + tax AS both_fees FROM fees; CREATE TABLE d7 AS TABLE m7 WITH NO DATA; INSERT INTO d7 VALUES ('2027-01-31 23:59:59.999', 1.005, 1.005) RETURNING *
CREATE TABLE d8 AS SELECT fee, tax FROM fees FULL JOIN (SELECT fee, amount AS tax FROM fees) o USING (fee, tax) WITH NO DATA; INSERT INTO d8 VALUES (1.005, 1.005) RETURNING *
CREATE FUNCTION same(n NUMERIC) RETURNS NUMERIC RETURN n; CREATE TABLE d9 AS SELECT same(fee) FROM fees WITH NO DATA; INSERT INTO d9 VALUES (1.005) RETURNING *
-- Rare forms of types.
SELECT '{"a": {"b": 1}, "a": {}}'::json #> '{a,b}', json_extract_path_text('{"a": [1], "a": [2], "a": 3}', 'a', '0')
SELECT '{"a": 1}'::jsonb #> '{a}'::char(3)[]
SELECT nullif(n, '::/0'), n = '10.1.2.3/8', '10.0.0.1' = n, n IN ('10.0.0.0/8',  '10.0.0.1'), n < '10.1.2.3/8' FROM (VALUES ('10.0.0.1/32'::cidr)) v (n)
SELECT * FROM (SELECT 2 p, 2::numeric(3, 1) q, 2.0 r, 2 s) l JOIN (SELECT 2.00 p, 2.00 q, 2.00::numeric r, 2::numeric(4, 2) s) r USING (p, q, r, s)
-- A subquery or a function that reads a table is one value, however often a SELECT names it.
CREATE FUNCTION y_of(k INT) RETURNS BIGINT RETURN (SELECT y FROM b WHERE id = k)
SELECT y_of(id), y_of(a.id) + 1, count(*), max(y_of(id)) FROM a WHERE y_of(id) IS NOT NULL GROUP BY y_of(id) HAVING y_of(id) > 0 ORDER BY y_of(id)
SELECT y_of(id), count(*) FROM a GROUP BY 1 ORDER BY y_of(id)
SELECT y_of(id), count(*) FROM a GROUP BY ROLLUP (y_of(id)) ORDER BY 1, 2
SELECT DISTINCT y_of(id) FROM a ORDER BY y_of(id)
SELECT DISTINCT ON (y_of(id)) id FROM a ORDER BY y_of(id), id
SELECT (SELECT y FROM b WHERE id = a.x), count(*) FROM a GROUP BY (select Y from b where id=a.x) ORDER BY 1
SELECT EXISTS (SELECT FROM b WHERE id = a.x), x IN (SELECT x FROM b), count(*) FROM a GROUP BY EXISTS (SELECT FROM b WHERE id = a.x), x IN (SELECT x FROM b) ORDER BY 1, 2
SELECT (SELECT 'a'), (SELECT 'A'), x IN (SELECT x FROM b), y IN (SELECT x FROM b), x > ALL (SELECT x FROM b), EXISTS (SELECT 'a') FROM a ORDER BY id
SELECT y_of(id), rank() OVER (ORDER BY y_of(id)), max(y_of(id)) OVER w FROM a GROUP BY y_of(id) WINDOW w AS (PARTITION BY y_of(id)) ORDER BY 1
SELECT y_of(id), grouping(y_of(id)) FROM a GROUP BY ROLLUP (y_of(id)) ORDER BY 1, 2
SELECT rank() OVER (ORDER BY (SELECT y FROM b WHERE id = a.x)) FROM a GROUP BY (SELECT y FROM b WHERE id = a.x) ORDER BY 1
SELECT id, y_of(id), lag(y_of(id)) OVER (ORDER BY y_of(id), id) FROM a ORDER BY id
SELECT 1 IN (SELECT id FROM b), NOT (1 IN (SELECT id FROM b)), 1 IN (SELECT id FROM b), count(*) FROM a GROUP BY ROLLUP (1) ORDER BY 1
SELECT 0 < ALL (SELECT id FROM b), grouping(0 < ALL (SELECT id FROM b)) FROM a GROUP BY ROLLUP (1) HAVING 0 < ALL (SELECT id FROM b) ORDER BY 1
SELECT (SELECT min(id) FROM a) NOT IN (SELECT id FROM b), ((SELECT min(id) FROM a) NOT IN (SELECT id FROM b))::int FROM a GROUP BY ROLLUP (1) ORDER BY 1
SELECT id IN (SELECT x FROM b), count(*) FROM a GROUP BY ROLLUP (id IN (SELECT x FROM b)) ORDER BY 1, 2
SELECT y_of(1), y_of(1) + 1 FROM a GROUP BY ROLLUP (1) ORDER BY 1
SELECT id, unnest(ARRAY[x, 1]), count(*) FROM a GROUP BY id ORDER BY 1, 2
-- Good uses of arrays, networks and patterns.
CREATE FUNCTION among(INT, INT[]) RETURNS BOOLEAN RETURN $1 = ANY ($2) OR $1 = ANY ($2::bigint[]); SELECT among(1, '{1}'), among(id, ARRAY[x, 2]), among(1, NULL) FROM a ORDER BY id
SELECT substring('abc' FROM 'b'::char)
SELECT n::cidr FROM unnest('{10,10.1,128,192.168,192.168.1,224,225,240,10/16,1.2.3.4}'::text[]) n
SELECT '{abc,NULL,é}'::text[]::varchar(1)[], '{abc}'::char(2)[], '{123}'::int[]::varchar(2)[], '{abc}'::text::varchar(2)[], '{a}'::char(3)[]::char(2)[]
SELECT '{a\,b, c\ , \NULL,d\\ ,\"}'::text[]
SELECT 'b' LIKE 'a\', 'a' LIKE 'a\', '' LIKE '%\', 'ba' LIKE '%a\', 'a' LIKE '%__\', 'a' LIKE 'a%\', 'B' ILIKE 'a!' ESCAPE '!'
SELECT avg(t), sum(t), percentile_cont(0.5) WITHIN GROUP (ORDER BY t) FROM unnest('{09:00,20:00}'::time[]) t
SELECT jsonb_agg(DISTINCT d) FROM unnest('{9,10,null,NULL,[],[[]],"{}",false,9,NULL,[2],"[1,1]"}'::jsonb[]) d
SELECT jsonb_array_length(jsonb_agg(DISTINCT d)), jsonb_agg(DISTINCT d) FILTER (WHERE false) FROM unnest('{9,9.0,[1.0],[1]}'::jsonb[]) d
SELECT array_agg(DISTINCT d), array_agg(DISTINCT d ORDER BY d DESC), array_agg(DISTINCT d ORDER BY d NULLS FIRST), array_agg(DISTINCT d ORDER BY d DESC NULLS LAST) FROM unnest('{9,10,null,NULL,[],[[]],"{}",false,9,NULL,[2],"[1,1]","\"a b\"","null"}'::jsonb[]) d
SELECT jsonb_agg(DISTINCT d), jsonb_agg(DISTINCT d ORDER BY d DESC), jsonb_agg(DISTINCT d ORDER BY d NULLS FIRST), jsonb_agg(DISTINCT d ORDER BY d DESC NULLS LAST) FROM unnest('{9,10,null,NULL,[],[[]],"{}",false,9,NULL,[2],"[1,1]","\"a b\"","null"}'::jsonb[]) d
SELECT array_agg(DISTINCT d) FILTER (WHERE d IS NULL), array_agg(DISTINCT d) FILTER (WHERE false), array_agg(DISTINCT d) FILTER (WHERE d > '9') FROM unnest('{9,10,null,NULL,[],[[]],"{}",false,9,NULL,[2],"[1,1]","\"a b\"","null"}'::jsonb[]) d
SELECT cardinality(array_agg(DISTINCT d)), jsonb_array_length(jsonb_agg(DISTINCT d ORDER BY d DESC)) FROM (SELECT ('[' || repeat('1,', 60000) || n || ']')::jsonb d FROM generate_series(1, 2) n) s
SELECT length(jsonb_agg(DISTINCT ('[' || repeat('1,', 60000) || n || ']')::jsonb)::text) FROM generate_series(1, 2) n
SELECT y_of(id), y_of(id), sum(y_of(id)) OVER (ORDER BY y_of(id), id), generate_series(1, 2) FROM a ORDER BY y_of(id), id
SELECT x, y_of(x), CASE WHEN x > 1 THEN y_of(x) END FROM a GROUP BY x HAVING y_of(x) IS NOT NULL ORDER BY y_of(x), x
SELECT x, EXISTS (SELECT FROM b WHERE id = a.x), x IN (SELECT x FROM b) FROM a GROUP BY x HAVING EXISTS (SELECT FROM b WHERE id = a.x) AND x IN (SELECT x FROM b) ORDER BY 1
SELECT id, (SELECT string_agg(n::text, '') FROM (SELECT x FROM b) k, generate_series(2, k.x * 0, -1) n WHERE k.x = a.x) FROM a ORDER BY id
SELECT id, (SELECT string_agg(n::text, '') FROM (SELECT x FROM b) k, generate_series(2, k.x * 0, -1) n WHERE k.x < a.x) FROM a ORDER BY id
SELECT generate_series(2, 1, -1) FROM a GROUP BY GROUPING SETS (x, x, ())
SELECT generate_series(2, 1, -1) FROM (SELECT a.x FROM a JOIN b USING (x)) j UNION ALL SELECT 0 UNION ALL SELECT unnest('{5,4}'::int[]) FROM (SELECT 1 FROM b) k
CREATE FUNCTION town(t TEXT) RETURNS TEXT LANGUAGE SQL AS 'SELECT t COLLATE "C"'; CREATE MATERIALIZED VIEW m9 AS SELECT town('é') n FROM a ORDER BY id; SELECT upper(n) FROM m9
