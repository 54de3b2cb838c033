CREATE TABLE routes (id INT PRIMARY KEY, stops TEXT[], legs JSONB, note JSON)
INSERT INTO routes VALUES (1, '{c,a,b}', '["train", "boat", "air"]', '1'), (2, '{z,x,y}', '[2, 1]', '2'), (3, '{c,a,b}', '[]', NULL)
CREATE TABLE firsts (id INT PRIMARY KEY, stop TEXT)
-- A series keeps its order, and those of two rows are not mixed.
SELECT unnest(stops) FROM routes
SELECT stop, n FROM routes, unnest(stops) WITH ORDINALITY s (stop, n)
SELECT jsonb_array_elements_text(legs) FROM routes
SELECT generate_series(3, id, -1) FROM routes
SELECT unnest(stops) FROM routes LIMIT 4 OFFSET 1
SELECT unnest(stops) FROM routes ORDER BY id / 4
SELECT n, (SELECT count(*) FROM routes) FROM (VALUES (2), (3), (1)) v (n)
SELECT string_agg(stop, ''), array_agg(stop), jsonb_agg(stop) FROM routes, unnest(stops) stop
SELECT string_agg(stop, '') FROM (SELECT unnest(stops) AS stop FROM routes) s
SELECT string_agg(stop, '') FROM (SELECT *, 1 / (id - 1) AS unused FROM routes) r, unnest(stops) stop
SELECT array_agg(stop) FROM (SELECT * FROM routes ORDER BY id DESC) r, unnest(stops) stop
SELECT array_agg(one || other) FROM routes, unnest(stops) one, unnest(stops) other
SELECT array_agg(id * n) FROM (SELECT * FROM routes ORDER BY id LIMIT 1) r, generate_series(3, 1, -1) n
SELECT stop, lag(stop) OVER (), row_number() OVER () FROM routes LEFT JOIN unnest(stops) stop ON true
SELECT unnest(array_agg(id ORDER BY id DESC)) FROM routes
SELECT unnest(max(stops)) FROM routes WHERE id <> 2 GROUP BY id + 1
SELECT DISTINCT ON (id) id, stop FROM routes, unnest(stops) stop
INSERT INTO firsts SELECT id, unnest(stops) FROM routes ON CONFLICT DO NOTHING
SELECT * FROM firsts ORDER BY id
-- UNION ALL gives its parts in turn.
SELECT id FROM routes WHERE id = 2 UNION ALL SELECT 0 LIMIT 1
SELECT unnest(stops) FROM routes WHERE id = 2 UNION ALL SELECT unnest(stops) FROM routes WHERE id = 1
SELECT DISTINCT ON (id) * FROM (SELECT id, 9 FROM routes UNION ALL SELECT id, 0 FROM routes) u
SELECT (SELECT id FROM routes WHERE id = 2 UNION ALL SELECT 0 LIMIT 1)
INSERT INTO firsts SELECT id + 3, 'own' FROM routes UNION ALL SELECT id + 3, 'default' FROM routes ON CONFLICT DO NOTHING
SELECT * FROM firsts WHERE id > 3 ORDER BY id
SELECT id + 5 FROM routes UNION ALL (SELECT id + 1 FROM routes UNION ALL SELECT id FROM routes)
SELECT array_agg(id) FROM (SELECT id + 5 AS id FROM routes UNION ALL SELECT count(*) FROM routes) u
SELECT id, n FROM routes, LATERAL (SELECT n FROM generate_series(3, 1, -1) n WHERE n >= id OFFSET 0) s
-- Rows that differ only in a text are not mixed either.
SELECT array_agg(n) FROM (SELECT id::text AS name FROM routes) r, LATERAL (SELECT id AS n FROM routes WHERE id / 4 + 1 = length(name) ORDER BY id DESC LIMIT 2) s
SELECT unnest(stops) FROM (SELECT '{c,a,b}'::text[] AS stops FROM a) r
SELECT unnest(stops) FROM (SELECT '{c,a,b}'::text[] AS stops FROM a) r LIMIT 4
SELECT string_agg(u, '') FROM (SELECT ARRAY['c', 'a', (id * 0)::text] AS stops FROM a) r, unnest(stops) u
SELECT string_agg(u || v, ' ') FROM (SELECT ARRAY['c', (id * 0)::text] AS stops FROM a) r, unnest(stops) u, unnest(stops) v
SELECT n, lag(n) OVER () FROM (SELECT id * 0 AS z FROM a) r, generate_series(2, z, -1) n WHERE z = 0
SELECT array_agg(s.id) FROM (SELECT id * 0 AS z FROM a) r, LATERAL (SELECT id FROM b WHERE id * 0 = z ORDER BY id DESC LIMIT 2) s
