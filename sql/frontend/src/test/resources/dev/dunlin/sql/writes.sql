-- Run in order. After each, what it returned and what the tables hold must be as in PostgreSQL.
INSERT INTO a (id) VALUES (10), (11) RETURNING *
INSERT INTO a VALUES (12, 1.5, DEFAULT, 42, '1.005', '2027-02-03'), (13, '7', 2 + 2, upper('x'), -1e1, DATE '2027-02-03') RETURNING id, n * 2 AS twice, 'k'
INSERT INTO public.b (flag, id) VALUES ('yes', 20)
INSERT INTO b (id, x, t) SELECT id + 100, n, 'copy' FROM a WHERE x > 1 ORDER BY id LIMIT 2
INSERT INTO b (SELECT max(id) + 1, NULL, '3' FROM b)
INSERT INTO nothing WITH s AS (SELECT 1) SELECT * FROM s
INSERT INTO nothing VALUES (2, (SELECT count(*) FROM a)), (3, NULL)
INSERT INTO nothing VALUES (3, 3), (4, 4) ON CONFLICT DO NOTHING RETURNING id
INSERT INTO a (id, x) VALUES (1, 50), (14, 51) ON CONFLICT (id) DO UPDATE SET x = EXCLUDED.x + a.x, id = excluded.id RETURNING a.x
INSERT INTO c AS old VALUES (1, 1, 5, 'p'), (1, 2, 0, 'q') ON CONFLICT (y, id) DO UPDATE SET (x, t) = (excluded.x, old.t || excluded.t) WHERE excluded.x > old.x
INSERT INTO nothing VALUES (4, 9) ON CONFLICT ON CONSTRAINT nothing_pkey DO UPDATE SET x = DEFAULT
UPDATE a SET n = 9.999 WHERE id = 1 RETURNING n
UPDATE a SET x = y, y = x WHERE id IN (2, 3, 3, 99, NULL) AND t IS NOT NULL
UPDATE a AS p SET t = p.t || '!' WHERE 5 = p.id OR p.id = 7
UPDATE a SET id = 4, t = 'same' WHERE id = 4
UPDATE a SET t = 'never' WHERE id = 1 AND id = 2
UPDATE a SET t = 'never' WHERE id = 3000000000 OR id = 1.5
UPDATE a SET t = 'whole' WHERE id = 6.0
UPDATE a SET y = DEFAULT WHERE y > 1
UPDATE c SET x = 0 WHERE id IN (1, 2) AND y IN (2, 3)
UPDATE c SET x = 8 WHERE (id, y) IN ((1, 1), (5, 3))
UPDATE c SET f = f + 1 WHERE id = 2
UPDATE b SET flag = NOT flag
UPDATE b SET y = 0 WHERE x IN (SELECT x FROM a) AND id < 100
DELETE FROM a WHERE id = 10 RETURNING *
DELETE FROM a WHERE id = '11' OR x = 7
DELETE FROM a WHERE id = NULL
DELETE FROM c WHERE id = 1 AND y = 2 AND t = 'other'
DELETE FROM b p WHERE NOT EXISTS (SELECT 1 FROM a WHERE a.id = p.id) RETURNING p.id
DELETE FROM nothing
