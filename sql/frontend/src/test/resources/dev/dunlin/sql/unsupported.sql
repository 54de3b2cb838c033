-- Valid in PostgreSQL, or planned for Dunlin. Each is refused by the name that follows it.
CREATE VIEW v AS SELECT 1 WITH CHECK OPTION -- WITH CHECK OPTION
CREATE UNIQUE INDEX ON a (x) -- CREATE UNIQUE INDEX
CREATE TEMP TABLE d (id INT PRIMARY KEY) -- CREATE TEMP TABLE
CREATE FUNCTION f() RETURNS int AS $$ SELECT 1; $$ LANGUAGE plpgsql -- CREATE FUNCTION
ALTER TABLE a RENAME CONSTRAINT x TO z -- ALTER TABLE ... RENAME
ALTER VIEW a OWNER TO z -- ALTER VIEW ... OWNER
ALTER TABLE a ADD z INT NOT NULL -- with no default
ALTER TABLE a ADD CHECK (x > 0) -- adding a constraint
ALTER TABLE a SET (revision = 'x') -- changing the revision column
UPDATE a SET x = b.x FROM b RETURNING * -- RETURNING a column of FROM
TRUNCATE a, b -- TRUNCATE of several tables
LOCK TABLE a -- LOCK
COMMIT AND CHAIN -- AND CHAIN
PREPARE TRANSACTION 'p' -- PREPARE TRANSACTION
CREATE TABLE d () -- a table with no columns
CREATE TABLE d (id NUMERIC PRIMARY KEY) -- primary key of type numeric with no scale
CREATE TABLE d (id INT PRIMARY KEY) WITH (fillfactor = 70) -- fillfactor
CREATE TABLE d (id INT PRIMARY KEY) PARTITION BY RANGE (id) -- PARTITION
CREATE TABLE d (LIKE a) -- LIKE
ALTER TABLE a ADD n2 SERIAL -- adding a serial or identity column
CREATE TABLE d (id INT GENERATED ALWAYS AS (1) STORED PRIMARY KEY) -- GENERATED
CREATE TABLE d (id INT PRIMARY KEY, x INT UNIQUE) -- UNIQUE
CREATE TABLE d (id INT PRIMARY KEY, x INT CHECK (x IN (SELECT 1)) NOT NULL) -- a subquery in a check constraint
CREATE TABLE d (id INT PRIMARY KEY REFERENCES a (id) ON DELETE CASCADE) -- REFERENCES
CREATE TABLE d (id INT PRIMARY KEY, CONSTRAINT k FOREIGN KEY (id) REFERENCES a) -- FOREIGN KEY
CREATE TABLE d (id INT PRIMARY KEY, x CHAR(300)) -- a CHAR of over 256 characters
CREATE TABLE d (id INT PRIMARY KEY, x TIME WITH TIME ZONE) -- type timetz
CREATE TABLE d (id INT PRIMARY KEY, x INTERVAL(3)) -- precision
CREATE TABLE d (id INT PRIMARY KEY, x FLOAT8 DEFAULT random()) -- random() in a column default
CREATE MATERIALIZED VIEW v AS SELECT 1 WITH NO DATA -- WITH NO DATA
CREATE MATERIALIZED VIEW v AS SELECT random() -- random() in a materialized view
CREATE MATERIALIZED VIEW v AS SELECT id, current_timestamp FROM a -- this use of now() in a materialized view
CREATE MATERIALIZED VIEW v AS SELECT _version AS k FROM a -- _version in a materialized view
CREATE MATERIALIZED VIEW v AS SELECT a._query_version AS k FROM a -- _query_version in a materialized view
CREATE MATERIALIZED VIEW v AS SELECT $1 -- a parameter in a materialized view
UPDATE a SET id = 2 WHERE id = 1 -- primary key column "id"
UPDATE a SET id = 1 WHERE id IN (1, 2) -- primary key column "id"
UPDATE a SET id = id + 1 -- primary key column "id"
INSERT INTO a VALUES (1) ON CONFLICT (id) DO UPDATE SET id = 5 -- primary key column "id"
UPDATE a SET (x) = (SELECT max(x) FROM b) -- a subquery
WITH s AS (DELETE FROM a RETURNING id) TABLE s -- DELETE together with WITH
WITH s AS (SELECT 1) INSERT INTO a (id) TABLE s -- INSERT together with WITH
WITH RECURSIVE s AS (SELECT 1) TABLE s -- WITH RECURSIVE
COPY a FROM '/data/a.csv' -- a file
COPY a FROM STDIN WHERE x > 1 -- COPY ... WHERE
DECLARE k SCROLL CURSOR FOR SELECT 1 -- SCROLL
FETCH BACKWARD 1 FROM k -- BACKWARD
EXPLAIN ANALYZE SELECT 1 -- EXPLAIN ANALYZE
EXPLAIN (FORMAT JSON) SELECT 1 -- format json
SELECT * INTO d FROM a -- SELECT INTO
SELECT * FROM a FOR UPDATE SKIP LOCKED -- FOR
SELECT * FROM a TABLESAMPLE SYSTEM (10) -- TABLESAMPLE
SELECT * FROM a ASOF JOIN b ON a.x = b.x -- this condition of an ASOF JOIN
SELECT * FROM a ASOF JOIN b ON a.x > b.x AND a.y > b.y -- this condition of an ASOF JOIN
SELECT * FROM a ASOF FULL JOIN b ON a.x > b.x -- a RIGHT or FULL JOIN with ASOF
SELECT * FROM a JOIN b FOR SYSTEM_TIME AS OF a.ts ON a.x = b.x -- FOR SYSTEM_TIME AS OF
SELECT x FROM a ORDER BY x FETCH FIRST 2 ROWS WITH TIES -- WITH TIES
SELECT overlay(t PLACING 'x' FROM 2 FOR 1) FROM a -- overlay
SELECT t IS NOT NFC NORMALIZED FROM a -- IS NORMALIZED
SELECT to_jsonb(a.*) FROM a -- a whole row
SELECT (a).* FROM a -- a field of a row
SELECT t[:2] FROM a -- an array
SELECT count(s.*) FROM a LEFT JOIN (SELECT 1) s ON false -- whole rows with no primary key
SELECT (x, y) FROM a -- a row
SELECT a FROM a -- a whole row
SELECT t SIMILAR TO 'a%' FROM a -- SIMILAR TO
SELECT t COLLATE "en_US" FROM a -- collation "en_US"
SELECT B'101' -- bit string
SELECT (SELECT max(b.id + a.y) FROM b WHERE b.x = a.x) FROM a -- outer column "a.y"
SELECT id FROM a WHERE EXISTS (SELECT FROM b WHERE EXISTS (SELECT FROM c WHERE c.x = a.x)) -- outer column "a.x"
SELECT id FROM a WHERE EXISTS (SELECT count(*) FROM b WHERE b.x = a.x LIMIT 1) -- correlated aggregate
SELECT x FROM a ORDER BY x USING > -- USING
SELECT round(v => 1) -- a named argument
SELECT current_timestamp(0) -- a precision
SELECT * FROM a LEFT JOIN generate_series(1, x) i ON i > 1 -- this join to a series
SELECT sum(x) OVER (ORDER BY y GROUPS 1 PRECEDING) FROM a -- GROUPS
SELECT sum(x) OVER (ORDER BY y ROWS 1 PRECEDING EXCLUDE TIES) FROM a -- EXCLUDE
SELECT lag(x, y) OVER (ORDER BY y) FROM a -- not constant
SELECT * FROM a LEFT JOIN b ON a.x IN (SELECT x FROM c WHERE c.y = b.y) -- outer column
SELECT rank(1) WITHIN GROUP (ORDER BY x) FROM a -- WITHIN GROUP
SELECT string_agg(t, t) FROM a -- not constant
SELECT string_agg(t, ',') OVER () FROM a -- as a window function
SELECT generate_series(1, 2), generate_series(1, 3) -- a second series
SELECT 1 FROM a WHERE x = generate_series(1, 2) -- a series in WHERE
SELECT percentile_cont(_version) WITHIN GROUP (ORDER BY x) FROM a -- _version in place of a constant
SELECT '1'::interval day -- an interval type with units
SELECT interval '1' second(2) -- a precision
SELECT x BETWEEN ASYMMETRIC 0 AND 2 FROM a -- ASYMMETRIC
SELECT ARRAY[[1], [2]] -- an array
SELECT substring(t SIMILAR 'a' ESCAPE '#') FROM a -- SIMILAR
SELECT * FROM ROWS FROM (generate_series(1, 2)) -- ROWS FROM
SELECT * FROM jsonb_to_record('{}') AS t (a int) -- a column definition list
TABLE ONLY a -- ONLY
SELECT N'a', U&"a" -- quotes after N or U&
SELECT U&'a' UESCAPE '!' -- UESCAPE
SELECT concat(VARIADIC ARRAY['a']) -- VARIADIC
SELECT OPERATOR(pg_catalog.-) 1 -- OPERATOR()
SELECT collation for ('a') -- COLLATION FOR
SELECT 'a'::national character varying -- national character
SELECT 1 FOR READ ONLY -- FOR READ ONLY
SELECT * FROM a TABLESAMPLE SYSTEM (1) REPEATABLE (2) -- TABLESAMPLE
SELECT xmlelement(name a) -- XML
WITH RECURSIVE t (n) AS (SELECT 1 UNION SELECT n FROM t) CYCLE n SET o USING p TABLE t -- WITH RECURSIVE
SELECT x, (SELECT count(*) FROM b WHERE b.y < sum(a.y)) FROM a GROUP BY x -- an aggregate of an outer query
SELECT id FROM a WHERE (x, y) = (SELECT x, max(y) FROM b GROUP BY x) -- comparing a row with a subquery
INSERT INTO a (id) VALUES (1) ON CONFLICT (id) WHERE x > 0 DO NOTHING -- WHERE in the target of ON CONFLICT
SELECT interval '1:02.5' -- minutes and seconds
SELECT quote_nullable('a') -- quote_nullable
SELECT timestamptz '2024-02-29 10:00 Thu+05' -- the words "thu+05"
SELECT timestamptz '2024-02-29 10:00pm-05' -- the words "pm-05"
SELECT interval '1:02 0.33 week' -- a part of a day
SELECT gcd(x, 4) FROM a -- gcd
SELECT @ x FROM a -- operator @
SELECT text(x) FROM a -- function text
SELECT regexp_like(t, 'a', 'i') FROM a -- regexp_like
SELECT regexp_replace(t, 'a', 'b', 2) FROM a -- regexp_replace
REVOKE GRANT OPTION FOR SELECT ON a FROM ann -- GRANT OPTION
TRUNCATE TABLE a RESTART IDENTITY -- RESTART IDENTITY
SELECT * FROM a MATCH_RECOGNIZE (PARTITION BY x) -- MATCH_RECOGNIZE
SELECT 65::"char" -- type "char"
CREATE TABLE d (k pg_catalog.char) -- type "char"
CREATE TABLE d AS SELECT max(t COLLATE "C") FROM a -- a table's column with a collation
UPDATE a SET t[2] = 'b' -- an assignment to a part of an array
CREATE FUNCTION f(VARIADIC INT[]) RETURNS INT RETURN 1 -- VARIADIC
CREATE FUNCTION f(OUT n INT) RETURNS INT RETURN 1 -- OUT
SELECT max_by(ARRAY[x], id) FROM a -- an array of several dimensions
