CREATE TABLE v (id INT PRIMARY KEY, n NUMERIC(10, 2), r REAL, big BIGINT, d DATE, ts TIMESTAMP, c CHAR(3), vc VARCHAR(9), t TEXT, ns NUMERIC[], rs REAL[], cs CHAR(4)[], vcs VARCHAR[], tx TEXT[], fixed NUMERIC(6, 2)[])
INSERT INTO v VALUES (7, 123456.78, 0.1, 16777217, '2027-01-04', '2027-01-04 10:00', 'SE', 'SE  ', 'NO', '{0.1}', '{16777216,0.1}', '{SE}', '{"SE "}', '{"SE "}', '{1.01}')
INSERT INTO v (id, ns, rs) VALUES (8, '{}', '{NULL,1}')
CREATE TABLE w (id INT PRIMARY KEY, g INT, span INTERVAL, ip INET, j JSONB, c BPCHAR, n NUMERIC, f FLOAT8, xs INT[])
INSERT INTO w VALUES (1, 1, '30 days', '9.0.0.1', 'null', 'SE ', 1.50, '-0', '{10}'), (2, 1, '45 days', '10.0.0.1', NULL, 'SE', 1.50, 2, '{9,1}'), (3, 2, '24 hours', '10.0.0.1/8', '10', 'a', 2.0, NULL, '{9}'), (4, 2, NULL, '::1', '9.0', E'a\t', NULL, 2, '{9,NULL}'), (5, 3, '30 days', '10.0.0.0/7', '[]', NULL, NULL, NULL, '{}'), (6, 3, NULL, NULL, '{"b": 1, "aa": [2]}', NULL, NULL, NULL, NULL), (7, 3, NULL, '10.0.0.0/8', '{"c": 1, "d": true}', NULL, NULL, NULL, '{-1}'), (8, 3, NULL, NULL, '["a", []]', NULL, NULL, NULL, NULL), (9, 3, NULL, NULL, '[true]', NULL, NULL, NULL, NULL)
-- A cast of ARRAY[...] is a cast of each element.
SELECT ARRAY[n, r]::numeric[], CAST(ARRAY[n, r] AS float8[]), ((ARRAY[big, r]))::numeric(12, 1)[] FROM v ORDER BY id
SELECT ARRAY[d, '2027-01-05 18:30']::timestamp[], ARRAY[id, '007']::text[], ARRAY[ts, '2027-01-05 18:30:00.6']::timestamp(0)[] FROM v ORDER BY id
SELECT ARRAY[id, d, true]::text[], ARRAY[1, 'Infinity']::float8[], ARRAY[t, d]::varchar(1)[], ARRAY[NULL, NULL]::numeric(3, 1)[], (ARRAY[])::int[], ARRAY[1, 2]::text FROM v ORDER BY id
-- ANY, ALL and IN compare as = does.
SELECT r = ANY (ns), r > ANY (ns), r <> ALL (ns), big = ANY (rs), 0.1 = ANY (rs), '0.1' = ANY (rs), r = ANY (rs), '1.005' = ANY (fixed), 1.010 = ANY (fixed) FROM v ORDER BY id
SELECT c = ANY (tx), c = ANY (vcs), c = ANY (cs), vc = ANY (cs), vc::text = ANY (cs), 'SE ' = ANY (cs), c < ALL (tx) FROM v ORDER BY id
SELECT c IN (vc, t), c IN ('DK', 'SE '::text), vc IN ('SE'::char(4), 'DK'), vc IN (t::char(2), 'SE'), c NOT IN (t, 'SE ') FROM v ORDER BY id
SELECT c = ANY (ARRAY['SE  ', 'DK']), c = ANY ('{"SE  "}'), c = ANY (ARRAY[t::char(2), vc::text]), vc = ANY (ARRAY[t::varchar, c]), c < ALL (ARRAY['SE ']) FROM v ORDER BY id
SELECT d IN (ts, '2027-01-04 11:00'), d IN (TIMESTAMP '2027-01-01', '2027-01-04 11:00') FROM v ORDER BY id
-- Aggregates sort as ORDER BY does, and list values that rows have.
SELECT array_agg(DISTINCT span), jsonb_agg(DISTINCT span), array_agg(DISTINCT n), jsonb_agg(DISTINCT n), array_agg(DISTINCT f) FROM w
SELECT array_agg(DISTINCT ip), array_agg(DISTINCT j), jsonb_agg(DISTINCT j), jsonb_agg(DISTINCT xs), cardinality(array_agg(DISTINCT c)) FROM w
SELECT array_agg(id ORDER BY ip DESC, id), array_agg(id ORDER BY j DESC), array_agg(id ORDER BY xs, id), array_agg(DISTINCT ip ORDER BY ip DESC) FROM w
SELECT array_agg(id ORDER BY c, id), string_agg(DISTINCT g::text, ','), cardinality(array_agg(DISTINCT round(1, id))), jsonb_object_agg(DISTINCT g, id) FROM w
SELECT g, percentile_cont(ARRAY[0.5, NULL]) WITHIN GROUP (ORDER BY n), percentile_disc(ARRAY[0.5]) WITHIN GROUP (ORDER BY id) FILTER (WHERE id > 2), percentile_disc('{}'::float8[]) WITHIN GROUP (ORDER BY n) FROM w GROUP BY g ORDER BY g
SELECT percentile_disc(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY n) FROM w WHERE id < 0
SELECT (SELECT percentile_disc(ARRAY[0.5, 1]) WITHIN GROUP (ORDER BY g) FROM w WHERE w.id = v.id + 2) FROM v ORDER BY id
