-- One request a line, and one that starts with ! must fail. It runs in two schemas:
-- the folders have `saved` in their checkpoints, and `logged` only in their logs.
CREATE TABLE pay (id INT PRIMARY KEY, memo TEXT, card INT NOT NULL, cents INT, currency VARCHAR(3), at TIMESTAMPTZ, tags TEXT[])
CREATE TABLE rates (junk INT, currency VARCHAR(3), since TIMESTAMPTZ, rate NUMERIC(6, 2))
CREATE TABLE typed (id INET PRIMARY KEY, net CIDR, code CHAR(4), t TIME(0), j JSON, raw BYTEA, at TIMESTAMP(0), fees NUMERIC(6, 2)[])
CREATE TABLE cases (id BIGINT GENERATED ALWAYS AS IDENTITY (START WITH 100) PRIMARY KEY, step SERIAL, note TEXT)
CREATE TABLE orders (id INT PRIMARY KEY, rev BIGINT, memo TEXT, at TIMESTAMP) WITH (revision = 'rev')
CREATE TABLE people (id INT PRIMARY KEY, name TEXT CHECK (name = lower(name)), score REAL DEFAULT 0.5, limits NUMERIC[] CHECK (score = ANY (limits)))
INSERT INTO pay SELECT i, 'm' || i, i % 7, i * 37 % 101, CASE i % 2 WHEN 0 THEN 'SEK' ELSE 'NOK' END, TIMESTAMPTZ '2027-01-01Z' + i * INTERVAL '3 hours', ARRAY['t' || i % 3, 'all'] FROM generate_series(1, 40) i
INSERT INTO pay SELECT i, 'old', 1, 1, 'SEK', '1950-01-01Z', '{}' FROM generate_series(101, 105) i
INSERT INTO rates VALUES (2, 'SEK', '2026-01-01Z', 10), (1, 'SEK', '2027-01-03Z', 11), (3, 'NOK', '2027-01-02Z', 12)
INSERT INTO typed VALUES ('10.0.0.1', '10.0.0.0/8', 'SE', '09:00:00.6', '{"b": 1,  "a": 2}', '\x00ff', '2027-01-04 23:59:59.9', '{1.005,NULL}'), ('2001:db8::1', NULL, NULL, NULL, NULL, NULL, NULL, NULL)
INSERT INTO cases (note) VALUES ('a'), ('b')
ALTER TABLE cases ALTER step RESTART WITH 50
INSERT INTO cases (note) VALUES ('c')
INSERT INTO orders SELECT i, 5, 'm', CASE WHEN i > 8 THEN TIMESTAMP '1950-01-01' ELSE TIMESTAMP '2027-01-04' END FROM generate_series(1, 10) i
DELETE FROM orders WHERE id = 3 AND rev <= 7
INSERT INTO people VALUES (1, 'müller', 0.1, '{0.1,0.5}')
!INSERT INTO people VALUES (2, 'mÜller', 0.5, '{0.5}')
COMMENT ON TABLE pay IS 'payments'

CREATE FUNCTION euros(cents INT) RETURNS NUMERIC STRICT RETURN round(cents / 100.0, 2)
CREATE FUNCTION last_rate(wanted TEXT) RETURNS NUMERIC LANGUAGE SQL AS 'SELECT max(rate) FROM rates WHERE currency = wanted'
CREATE VIEW days WITH (timezone = 'Asia/Tokyo') AS SELECT id, at::date AS day FROM pay
CREATE MATERIALIZED VIEW daily AS SELECT date_trunc('day', at) AS day, count(*) AS n, sum(cents) AS cents FROM pay GROUP BY 1
CREATE MATERIALIZED VIEW by_card AS SELECT card, count(DISTINCT at::date) AS days, sum(euros(cents)) AS euros FROM pay GROUP BY 1
CREATE MATERIALIZED VIEW converted AS SELECT p.id, r.rate FROM pay p ASOF LEFT JOIN rates r ON r.currency = p.currency AND r.since <= p.at
CREATE MATERIALIZED VIEW priced AS SELECT id, last_rate(currency) AS rate FROM pay WHERE id < 5
CREATE MATERIALIZED VIEW recent AS SELECT count(*) AS n FROM pay WHERE at > now() - INTERVAL '18000 days'
CREATE MATERIALIZED VIEW tagged AS SELECT tag, count(*) AS n FROM pay, unnest(tags) tag GROUP BY 1
CREATE MATERIALIZED VIEW firsts AS SELECT card, id FROM pay QUALIFY row_number() OVER (PARTITION BY card ORDER BY at, id) = 1
CREATE MATERIALIZED VIEW in_tokyo AS SELECT day, count(*) AS n FROM days GROUP BY 1 ORDER BY 2 DESC, 1
CREATE INDEX pay_by_card ON pay (card, at)
CREATE INDEX pay_large ON pay ((lower(currency))) WHERE cents > 50
CREATE INDEX converted_by_rate ON converted (rate)
ALTER TABLE pay SET (event_time = 'at', retention = '60 years')
ALTER TABLE orders SET (event_time = 'at', retention = '60 years', timezone = 'Europe/Berlin')

ALTER TABLE pay DROP memo
ALTER TABLE rates DROP junk
ALTER TABLE orders DROP memo
ALTER TABLE pay RENAME card TO card_id
ALTER TABLE pay RENAME TO payments
ALTER TABLE payments ALTER card_id DROP NOT NULL, ALTER currency SET DEFAULT 'SEK'
ALTER MATERIALIZED VIEW tagged RENAME TO by_tag
ALTER INDEX pay_large RENAME TO payments_large
CREATE TABLE wide (id INT PRIMARY KEY, n INT)
CREATE MATERIALIZED VIEW widest AS SELECT max(n) AS n FROM wide
CREATE INDEX wide_by_n ON wide (n)
INSERT INTO wide VALUES (1, 1)
ALTER TABLE wide ALTER n TYPE BIGINT
INSERT INTO wide VALUES (2, 5000000000)
UPDATE payments SET cents = cents + 1 WHERE card_id = 2

CREATE TABLE stock (id INT PRIMARY KEY, amount INT)
INSERT INTO stock SELECT i, i FROM generate_series(1, 6) i
CREATE MATERIALIZED VIEW held AS SELECT sum(amount) AS amount FROM stock
BEGIN; CREATE TABLE archive AS SELECT * FROM stock WHERE id < 4; DELETE FROM stock WHERE id < 4; CREATE OR REPLACE MATERIALIZED VIEW held AS SELECT sum(amount) AS amount FROM (TABLE stock UNION ALL TABLE archive) everything; COMMIT
BEGIN; CREATE TABLE undone (id INT); INSERT INTO undone VALUES (1); DROP MATERIALIZED VIEW held; ROLLBACK
CREATE TABLE prices (id INT PRIMARY KEY, amount INT)
INSERT INTO prices VALUES (1, 250)
BEGIN; ALTER TABLE prices ADD euros NUMERIC(8, 2); UPDATE prices SET euros = amount / 100.0; ALTER TABLE prices DROP amount; ALTER TABLE prices RENAME euros TO amount; COMMIT
CREATE MATERIALIZED VIEW alerts AS SELECT id FROM stock WHERE amount > 5
CREATE MATERIALIZED VIEW alerts_new AS SELECT id FROM stock WHERE amount > 4
BEGIN; ALTER MATERIALIZED VIEW alerts RENAME TO alerts_old; ALTER MATERIALIZED VIEW alerts_new RENAME TO alerts; COMMIT
GRANT SELECT ON daily TO ann

-- Later releases refuse these, or give them another meaning.
CREATE TABLE odd (id INT PRIMARY KEY, amount NUMERIC, score REAL, pair NUMERIC[], matches BOOLEAN, part TEXT)
INSERT INTO odd VALUES (1, 123456.78, 0.1, '{0.1}', NULL, 'app.tar.gz'), (2, 1, 0.1, '{0.1}', NULL, NULL)
UPDATE odd SET matches = score = ANY (pair) WHERE id = 1
UPDATE odd SET pair = ARRAY[amount, score]::numeric[] WHERE id = 1
UPDATE odd SET part = substring(part FROM '^(\S+\.(?:tar\.gz)?)\w*') WHERE id = 1
DELETE FROM odd WHERE id > 1 AND score = ANY (pair)
!INSERT INTO orders VALUES (1, 5, '2027-01-04'), (20, 1, '2027-01-04')
CREATE FUNCTION scale(cents INT) RETURNS NUMERIC RETURN cents / 100.0
CREATE FUNCTION next_id() RETURNS INT RETURN (SELECT max(id) + 1 FROM archive)
INSERT INTO archive SELECT next_id(), 0 FROM generate_series(1, 2)
