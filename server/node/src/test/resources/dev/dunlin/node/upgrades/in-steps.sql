-- Follows format-4.sql, with every view built in steps. Format 5 gives the later operators other numbers.
CREATE TABLE claims (id INT PRIMARY KEY, merchant INT, card INT, amount INT)
CREATE TABLE sales (id INT PRIMARY KEY, merchant INT, amount INT)
CREATE MATERIALIZED VIEW shape_0_0 AS SELECT merchant::text, count(*) AS n FROM claims WHERE id > 0 GROUP BY merchant::text
CREATE MATERIALIZED VIEW shape_0_1 AS SELECT merchant::text, sum(amount) AS n FROM claims WHERE id > 1 GROUP BY merchant::text
CREATE MATERIALIZED VIEW shape_0_2 AS SELECT merchant::text, max(amount) AS n FROM claims WHERE id > 2 GROUP BY merchant::text
CREATE MATERIALIZED VIEW shape_1_0 AS SELECT merchant, card, count(*) AS n FROM claims WHERE id > 3 GROUP BY merchant, card
CREATE MATERIALIZED VIEW shape_1_1 AS SELECT merchant, card, sum(amount) AS n FROM claims WHERE id > 4 GROUP BY merchant, card
CREATE MATERIALIZED VIEW shape_1_2 AS SELECT merchant, card, max(amount) AS n FROM claims WHERE id > 5 GROUP BY merchant, card
CREATE MATERIALIZED VIEW shape_2_0 AS SELECT merchant::text, card, count(*) AS n FROM claims WHERE id > 6 GROUP BY merchant::text, card
CREATE MATERIALIZED VIEW shape_2_1 AS SELECT merchant::text, card, sum(amount) AS n FROM claims WHERE id > 7 GROUP BY merchant::text, card
CREATE MATERIALIZED VIEW shape_2_2 AS SELECT merchant::text, card, max(amount) AS n FROM claims WHERE id > 8 GROUP BY merchant::text, card
CREATE MATERIALIZED VIEW shape_3_0 AS SELECT card, merchant::text, count(*) AS n FROM claims WHERE id > 9 GROUP BY card, merchant::text
CREATE MATERIALIZED VIEW shape_3_1 AS SELECT card, merchant::text, sum(amount) AS n FROM claims WHERE id > 10 GROUP BY card, merchant::text
CREATE MATERIALIZED VIEW shape_3_2 AS SELECT card, merchant::text, max(amount) AS n FROM claims WHERE id > 11 GROUP BY card, merchant::text
CREATE MATERIALIZED VIEW shape_4_0 AS SELECT merchant::text, card::text, count(*) AS n FROM claims WHERE id > 12 GROUP BY merchant::text, card::text
CREATE MATERIALIZED VIEW shape_4_1 AS SELECT merchant::text, card::text, sum(amount) AS n FROM claims WHERE id > 13 GROUP BY merchant::text, card::text
CREATE MATERIALIZED VIEW shape_4_2 AS SELECT merchant::text, card::text, max(amount) AS n FROM claims WHERE id > 14 GROUP BY merchant::text, card::text
CREATE MATERIALIZED VIEW claimed AS SELECT merchant, id % 2 AS a, id % 3 AS b, id % 5 AS c, count(*), sum(amount) FROM claims GROUP BY 1, 2, 3, 4
CREATE MATERIALIZED VIEW sold AS SELECT merchant, id % 2 AS a, id % 3 AS b, id % 5 AS c, count(*) FROM sales GROUP BY 1, 2, 3, 4
CREATE MATERIALIZED VIEW spend AS SELECT merchant, id % 2 AS a, id % 3 AS b, id % 5 AS c, sum(amount) FROM sales GROUP BY 1, 2, 3, 4
CREATE TABLE logins (id INT PRIMARY KEY, card INT)
INSERT INTO logins SELECT i, i % 3 FROM generate_series(1, 40) i
CREATE MATERIALIZED VIEW per_card AS SELECT card, count(*) AS n FROM logins GROUP BY card
CREATE MATERIALIZED VIEW busy AS SELECT card FROM per_card WHERE n > 10
CREATE TABLE credits (id INT PRIMARY KEY, amount INT)
CREATE TABLE debits (id INT PRIMARY KEY, amount INT)
INSERT INTO credits VALUES (1, 100), (2, 200)
INSERT INTO debits VALUES (7, -5)
