-- Its effects are only in the folders' logs.
DELETE FROM payments WHERE id % 11 = 0
UPDATE payments SET amount = amount + 1 WHERE merchant = 2
INSERT INTO merchants VALUES (2, 'Garage', 3) ON CONFLICT (id) DO UPDATE SET tier = excluded.tier
UPDATE visits SET n = n + 1 WHERE page = 'home'
ALTER TABLE refunded ADD COLUMN reason TEXT DEFAULT 'none'
CREATE TABLE late (id INT PRIMARY KEY)
INSERT INTO late VALUES (1), (2)
BEGIN; DROP TABLE copied; CREATE TABLE copied AS SELECT id FROM late; COMMIT
GRANT SELECT ON late TO ann
!INSERT INTO payments VALUES (1, 0, 0, 0)

-- Later releases refuse these, or give them another meaning.
INSERT INTO late VALUES (2)
INSERT INTO late VALUES (2), (3), (4), (4)
BEGIN; INSERT INTO refunded VALUES (1, 10); UPDATE accounts SET balance = balance + 10 WHERE id = 1; COMMIT
UPDATE people SET folded = upper(name || 'é') || lower('Ö') || initcap('élan') WHERE id = 1
UPDATE people SET folded = 'no match' WHERE id = 2 AND name || 'Ü' NOT ILIKE '%ü'
INSERT INTO people (id, name) VALUES (3, 'Ödön')
UPDATE people SET seen = '2026-11-01 06:15Z' WHERE id = 1
SET TIME ZONE 'America/New_York'; UPDATE people SET span = age(seen, timestamptz '2026-11-01 05:30Z') WHERE id = 1
UPDATE people SET seen = ('2011-03-27 02:30 MSK' || left(name, 0))::timestamptz WHERE id = 2

-- These change several rows, so they are logged as commits.
CREATE TABLE words (id INT PRIMARY KEY, word TEXT, n INT)
INSERT INTO words SELECT i, CASE i % 3 WHEN 0 THEN 'müller' WHEN 1 THEN 'MÜLLER' ELSE 'élan' END, 0 FROM generate_series(1, 12) i
UPDATE words SET n = n + 1 WHERE word !~* 'MÜLLER'
DELETE FROM words WHERE id > 6 AND word NOT ILIKE '%MÜLLER%'
UPDATE words SET word = upper(word)
