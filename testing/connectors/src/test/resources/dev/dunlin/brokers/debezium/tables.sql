-- PostgreSQL's tables, and the rows that the snapshot finds.
CREATE EXTENSION hstore;

CREATE TABLE unfit (id int PRIMARY KEY, price numeric(12, 2), made timestamp, paid timestamptz, day date);
CREATE FUNCTION add_unfit(first int) RETURNS void LANGUAGE sql AS $$
  INSERT INTO unfit VALUES (first, 'NaN', NULL, NULL, NULL), (first + 1, NULL, 'infinity', NULL, NULL),
    (first + 2, NULL, '-infinity', NULL, NULL), (first + 3, NULL, NULL, 'infinity', NULL),
    (first + 4, NULL, NULL, NULL, 'infinity'), (first + 5, NULL, NULL, NULL, '-infinity');
$$;
SELECT add_unfit(10);

CREATE TABLE nulls (id int PRIMARY KEY, status text DEFAULT 'new', amount int DEFAULT 1, at timestamp DEFAULT now());
INSERT INTO nulls VALUES (1, NULL, NULL, NULL);

CREATE TABLE toasted (id int PRIMARY KEY, n int, words text, doc jsonb, raw bytea, pairs hstore, texts text[],
  ints int[], longs bigint[], tags uuid[]);
INSERT INTO toasted SELECT id, 0, string_agg(hash, ''), jsonb_agg(hash), decode(string_agg(hash, ''), 'hex'),
    hstore(array_agg(g::text), array_agg(hash)), array_agg(hash), array_agg(hashint4(g)),
    array_agg(hashint4extended(g, 1)), array_agg(hash::uuid)
  FROM generate_series(1, 2) id, generate_series(1, 1000) g, md5(id || '-' || g) hash GROUP BY id;

CREATE TABLE reborn (id int PRIMARY KEY, state text NOT NULL);
INSERT INTO reborn SELECT g, 'old' FROM generate_series(0, 100) g;

CREATE TABLE emptied (id int PRIMARY KEY);
INSERT INTO emptied VALUES (1), (2);

CREATE TABLE by_row (id int PRIMARY KEY, code text NOT NULL, n int);
ALTER TABLE by_row REPLICA IDENTITY FULL;
INSERT INTO by_row VALUES (0, 'zero', 0), (1, 'one', 1);

CREATE TABLE long_keys (price numeric(8, 2), day date, at timestamp, n int, words text, PRIMARY KEY (price, day, at));
INSERT INTO long_keys SELECT id + 0.5, '2026-03-04', '2026-03-04 10:00:00.5', id, words FROM toasted;

CREATE TABLE wide_arrays (id int PRIMARY KEY, n int, floats float8[]);
INSERT INTO wide_arrays SELECT 1, 0, array_agg(random()) FROM generate_series(1, 2000);
