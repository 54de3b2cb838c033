CREATE TABLE kinds (id int PRIMARY KEY, price numeric(12, 2), rate numeric, made timestamp, seen timestamp,
  paid timestamptz, day date, took interval, opens interval, closes interval, tag uuid, extra jsonb, weight real,
  share float8, done bool, fit text, big bigint);
CREATE TABLE unfit (id int PRIMARY KEY, price numeric(12, 2), made timestamp, paid timestamptz, day date);
CREATE TABLE nulls (id int PRIMARY KEY, status text, amount int, at timestamp);
CREATE TABLE toasted (id int PRIMARY KEY, n int, words text, doc jsonb, raw text, pairs jsonb, texts jsonb,
  ints jsonb, longs jsonb, tags jsonb);
CREATE TABLE reborn (id int PRIMARY KEY, state text, at timestamp NOT NULL) WITH (revision = 'at');
CREATE TABLE emptied (id int PRIMARY KEY);
CREATE TABLE by_row (id int PRIMARY KEY, code text, n int);
CREATE TABLE long_keys (price numeric(8, 2), day date, at timestamp, n int, words text, PRIMARY KEY (price, day, at));
CREATE TABLE wide_arrays (id int PRIMARY KEY, n int, floats jsonb);
