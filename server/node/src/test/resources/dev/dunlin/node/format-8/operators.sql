-- One request a line. It runs in both schemas, and makes a view of each kind of operator.
CREATE TABLE buys (id INT PRIMARY KEY, shop INT NOT NULL, card INT, amount NUMERIC(12, 2), score FLOAT8, at TIMESTAMP, note TEXT) WITH (event_time = 'at', retention = '60 years')
CREATE TABLE shops (id INT PRIMARY KEY, name TEXT, tier INT)
CREATE TABLE visits (card INT, page TEXT, seconds INT)
INSERT INTO buys SELECT i, i % 7, nullif(i * 7 % 11, 0), i * 37 % 101, i % 13 / 4.0, TIMESTAMP '2027-01-04 10:00' + i * INTERVAL '3 minutes', 'n' || i % 3 FROM generate_series(1, 90) i
INSERT INTO shops SELECT i, 'shop ' || i, i % 3 + 1 FROM generate_series(1, 9) i
INSERT INTO visits SELECT i % 13, 'p' || i % 2, i % 4 FROM generate_series(1, 60) i

CREATE MATERIALIZED VIEW filtered AS SELECT id, amount * 2 AS twice FROM buys WHERE amount > 50 AND note <> 'n1'
CREATE MATERIALIZED VIEW summed AS SELECT shop, count(*) AS n, sum(amount) AS spend, avg(card) AS mean FROM buys GROUP BY 1
CREATE MATERIALIZED VIEW total AS SELECT count(*) AS n, sum(score) AS score, stddev(score) AS spread, corr(score, card) AS r FROM buys
CREATE MATERIALIZED VIEW extremes AS SELECT card, min(amount) AS low, max(at) AS latest, max(note) AS note, max_by(id, amount) AS largest FROM buys GROUP BY 1
CREATE MATERIALIZED VIEW different AS SELECT shop, count(DISTINCT card) AS cards, sum(DISTINCT amount) AS amounts, bool_or(amount > 98) AS has_large FROM buys GROUP BY 1
CREATE MATERIALIZED VIEW listed AS SELECT card, string_agg(id::text, ',' ORDER BY id) AS ids, percentile_disc(0.5) WITHIN GROUP (ORDER BY amount) AS median, mode() WITHIN GROUP (ORDER BY shop) AS usual FROM buys GROUP BY 1
CREATE MATERIALIZED VIEW rolled_up AS SELECT shop, note, count(*) AS n FROM buys GROUP BY ROLLUP (1, 2)
CREATE MATERIALIZED VIEW busy AS SELECT card, date_trunc('hour', at) AS hour, count(*) AS n FROM buys GROUP BY 1, 2 HAVING count(*) >= 2
CREATE MATERIALIZED VIEW pages AS SELECT DISTINCT page, seconds FROM visits
CREATE MATERIALIZED VIEW of_a_view AS SELECT n, count(*) AS shops, max(spend) AS most FROM summed GROUP BY 1

CREATE MATERIALIZED VIEW joined AS SELECT b.id, s.name FROM buys b JOIN shops s ON s.id = b.shop
CREATE MATERIALIZED VIEW left_joined AS SELECT b.id, s.tier FROM buys b LEFT JOIN shops s ON s.id = b.card
CREATE MATERIALIZED VIEW full_joined AS SELECT s.name, m.spend FROM shops s FULL JOIN summed m ON m.shop = s.id
CREATE MATERIALIZED VIEW visited AS SELECT id FROM buys b WHERE EXISTS (SELECT 1 FROM visits v WHERE v.card = b.card AND seconds = 3)
CREATE MATERIALIZED VIEW idle AS SELECT id FROM shops s WHERE NOT EXISTS (SELECT 1 FROM buys WHERE shop = s.id)
CREATE MATERIALIZED VIEW not_in AS SELECT id FROM shops WHERE id NOT IN (SELECT seconds FROM visits)
CREATE MATERIALIZED VIEW crossed AS SELECT a.id AS a, b.id AS b FROM shops a JOIN shops b ON a.tier < b.tier
CREATE MATERIALIZED VIEW paired_1 AS SELECT b.shop, count(*) AS n FROM buys b JOIN visits v USING (card) WHERE v.seconds = 1 GROUP BY 1
CREATE MATERIALIZED VIEW paired_2 AS SELECT b.note, max(v.seconds) AS n FROM buys b JOIN visits v USING (card) WHERE b.amount > 40 GROUP BY 1
CREATE MATERIALIZED VIEW paired_3 AS SELECT b.id, v.page FROM buys b JOIN visits v USING (card) WHERE b.amount > 90
CREATE MATERIALIZED VIEW paired_4 AS SELECT b.id, v.seconds FROM buys b JOIN visits v USING (card) WHERE b.amount < 9
CREATE MATERIALIZED VIEW nearby AS SELECT a.id AS a, b.id AS b FROM buys a JOIN buys b ON a.card = b.card AND b.at BETWEEN a.at + INTERVAL '1 minute' AND a.at + INTERVAL '40 minutes'
CREATE MATERIALIZED VIEW above_mean AS SELECT id FROM buys b WHERE amount > (SELECT avg(amount) FROM buys WHERE shop = b.shop)
CREATE MATERIALIZED VIEW two_totals AS SELECT card, b.n AS buys, v.n AS visits FROM (SELECT card, count(*) AS n FROM buys GROUP BY 1) b JOIN (SELECT card, count(*) AS n FROM visits GROUP BY 1) v USING (card)

CREATE MATERIALIZED VIEW top AS SELECT id, amount FROM buys ORDER BY amount DESC, id LIMIT 3
CREATE MATERIALIZED VIEW top_shops AS SELECT shop, sum(amount) AS spend FROM buys GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 2
CREATE MATERIALIZED VIEW last_of_card AS SELECT DISTINCT ON (card) card, id FROM buys ORDER BY card, at DESC, id
CREATE MATERIALIZED VIEW running AS SELECT id, sum(amount) OVER (PARTITION BY card ORDER BY at) AS so_far, rank() OVER (PARTITION BY shop ORDER BY amount) AS place FROM buys
CREATE MATERIALIZED VIEW trailing_hour AS SELECT id, lag(amount) OVER w AS before, max(amount) OVER (PARTITION BY card ORDER BY at RANGE INTERVAL '1 hour' PRECEDING) AS most FROM buys WINDOW w AS (PARTITION BY card ORDER BY at, id)
CREATE MATERIALIZED VIEW hopping AS SELECT window_start, count(*) AS n, min(amount) AS low FROM HOP(buys, at, INTERVAL '30 minutes', INTERVAL '1 hour') GROUP BY 1
CREATE MATERIALIZED VIEW sessions AS SELECT card, window_start, count(*) AS n FROM SESSION(buys PARTITION BY card, at, INTERVAL '40 minutes') GROUP BY 1, 2
CREATE MATERIALIZED VIEW combined AS SELECT shop FROM buys UNION SELECT id FROM shops EXCEPT SELECT seconds FROM visits
CREATE MATERIALIZED VIEW common AS SELECT card FROM buys INTERSECT ALL SELECT card FROM visits
CREATE MATERIALIZED VIEW series AS SELECT id, generate_series(1, tier) AS step FROM shops
CREATE MATERIALIZED VIEW constants AS SELECT label, count(s.id) AS n FROM (VALUES (1, 'low'), (2, 'middle'), (4, 'top')) t (tier, label) LEFT JOIN shops s USING (tier) GROUP BY 1
CREATE MATERIALIZED VIEW lately AS SELECT shop, max(amount) AS most FROM buys WHERE at > now() - INTERVAL '18000 days' GROUP BY 1
CREATE INDEX buys_by_card ON buys (card)
CREATE INDEX summed_by_count ON summed (n)

-- Stores now get rows after their backfills, and retractions.
INSERT INTO buys SELECT i, i % 8, i % 12, i * 41 % 103, i % 5, TIMESTAMP '2027-01-04 10:01' + i % 50 * INTERVAL '5 minutes', 'n' || i % 4 FROM generate_series(91, 130) i
UPDATE buys SET amount = amount + 1, card = card + 1 WHERE id % 9 = 0
DELETE FROM buys WHERE id % 17 = 0 OR amount = 100
UPDATE shops SET tier = 3 WHERE id = 4
DELETE FROM visits WHERE card = 5
CREATE OR REPLACE MATERIALIZED VIEW filtered AS SELECT id, amount * 2 AS twice FROM buys WHERE amount > 45 AND note <> 'n1'
