-- The database of UpstreamChecksTest. A table needs a row to get a topic.

-- A publication of all tables, or a full replica identity, would make PostgreSQL refuse to update some of these.
CREATE TABLE keyless AS SELECT 1 AS n;
CREATE TABLE unfollowed_deferred (id int PRIMARY KEY DEFERRABLE, n int);
CREATE TABLE ancestor (id int PRIMARY KEY, n int);
CREATE TABLE heir () INHERITS (ancestor);
CREATE TABLE half_keyed (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE half_keyed_1 PARTITION OF half_keyed DEFAULT;
ALTER TABLE half_keyed_1 REPLICA IDENTITY NOTHING;
CREATE TABLE full_generated (id int PRIMARY KEY, n int, twice int GENERATED ALWAYS AS (n * 2) STORED);
ALTER TABLE full_generated REPLICA IDENTITY FULL;
CREATE TABLE up_generated (id int PRIMARY KEY, twice int GENERATED ALWAYS AS (id * 2) STORED);

CREATE TABLE streamed (id int PRIMARY KEY);
CREATE TABLE up_wide (id int PRIMARY KEY, n int DEFAULT 9, body text, tags varchar[]);
CREATE TABLE up_parted (id int DEFAULT 0, month int DEFAULT 1, PRIMARY KEY (id, month)) PARTITION BY LIST (month);
CREATE TABLE parted_1 PARTITION OF up_parted FOR VALUES IN (1);
CREATE TABLE parted_2 PARTITION OF up_parted FOR VALUES IN (2);
CREATE TABLE up_deferred (id int PRIMARY KEY DEFERRABLE, n int);
ALTER TABLE up_deferred REPLICA IDENTITY FULL;
CREATE TABLE up_by_index (id int PRIMARY KEY, n int NOT NULL UNIQUE DEFAULT 1);
ALTER TABLE up_by_index REPLICA IDENTITY USING INDEX up_by_index_n_key;
CREATE TABLE up_floats (id int PRIMARY KEY, xs float8[]);
CREATE TYPE size AS ENUM ('small', 'large');
CREATE TABLE up_renamed (id int PRIMARY KEY, n size DEFAULT 'small');
CREATE TABLE up_lossy (id int PRIMARY KEY, body text);
CREATE TABLE up_reindexed (id int PRIMARY KEY, code text NOT NULL UNIQUE DEFAULT 'main');
CREATE TABLE up_unasked (id int PRIMARY KEY, body text, ns int[]);

CREATE TABLE up_relinked (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE relinked_1 PARTITION OF up_relinked FOR VALUES IN (1);
CREATE TABLE up_unlogged (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE unlogged_1 PARTITION OF up_unlogged FOR VALUES IN (1);
CREATE TABLE up_early_drop (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE early_drop_1 PARTITION OF up_early_drop FOR VALUES IN (1);
CREATE TYPE mood AS ENUM ('glad');
CREATE TABLE up_early_label (id int PRIMARY KEY, n mood DEFAULT 'glad');
CREATE TABLE up_early_index (id int PRIMARY KEY, n int NOT NULL UNIQUE DEFAULT 1);
CREATE TABLE up_toggled (LIKE up_early_index INCLUDING ALL);

INSERT INTO up_parted VALUES (1, 1), (2, 2);
INSERT INTO up_reindexed VALUES (0, 'zero'), (1, 'main');
INSERT INTO up_unasked VALUES (0, ''), (1, ''), (2, (SELECT string_agg(md5(g::text), '') FROM generate_series(1, 500) g));

DO $$
DECLARE name text;
BEGIN
  FOREACH name IN ARRAY '{up_rekeyed, up_withdrawn, up_retyped, up_replaced, up_narrowed, up_dropped, up_grown, up_lapsed, up_altered,
      up_readded, up_aside, up_inherited, up_early_type, up_early_name, up_early_gap, up_torn}'::text[] LOOP
    EXECUTE format('CREATE TABLE %1$s (id int PRIMARY KEY, n int); INSERT INTO %1$s VALUES (1, 1)', name);
  END LOOP;
  FOREACH name IN ARRAY '{unfollowed_deferred, heir, half_keyed, full_generated, up_generated, up_wide, up_deferred,
      up_by_index, up_floats, up_renamed, up_lossy, up_relinked, up_unlogged,
      up_early_drop, up_early_label, up_early_index, up_toggled}'::text[] LOOP
    EXECUTE format('INSERT INTO %s (id) VALUES (1)', name);
  END LOOP;
END $$;
CREATE TABLE up_fees (id int PRIMARY KEY, n int, fee int DEFAULT 0);
INSERT INTO up_fees VALUES (1, 1, 10);
CREATE TABLE up_ledger (id int PRIMARY KEY, n int);
INSERT INTO up_ledger SELECT generate_series(1, 1000), 0;
CREATE TABLE up_hasty (id int PRIMARY KEY, n int);
INSERT INTO up_hasty VALUES (1, 1);
CREATE DOMAIN nibble bit(4);
CREATE DOMAIN flags nibble;
CREATE DOMAIN serial_number int;
CREATE TABLE up_numbered (id serial_number PRIMARY KEY, n int);
INSERT INTO up_numbered VALUES (1, 1);
CREATE TABLE up_accepted (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE accepted_1 PARTITION OF up_accepted DEFAULT;
INSERT INTO up_accepted VALUES (1, 1);
CREATE TABLE up_typed (
  id int PRIMARY KEY, bits bit(8), body text, weight real, opens timetz, flags flags, weights real[], hours timetz[], notes text[]);
INSERT INTO up_typed VALUES (1);
CREATE TABLE up_recoded (id int PRIMARY KEY, code text);
ALTER TABLE up_recoded REPLICA IDENTITY FULL;
INSERT INTO up_recoded VALUES (9, '9');
CREATE TABLE up_fleeting (id int PRIMARY KEY, n int NOT NULL);
CREATE TABLE up_private (id int PRIMARY KEY, n float8 DEFAULT 30);
INSERT INTO up_private VALUES (1, NULL);
CREATE TABLE up_brief (id int PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE brief_rest PARTITION OF up_brief DEFAULT;
INSERT INTO up_brief SELECT generate_series(1, 1500), 0;
CREATE TABLE up_defaulted (id int PRIMARY KEY, n int DEFAULT 30);
INSERT INTO up_defaulted SELECT generate_series(1, 1500), NULL;
CREATE TABLE up_brief_decimal (id numeric(9, 2) PRIMARY KEY, n int) PARTITION BY LIST (id);
CREATE TABLE brief_decimal_rest PARTITION OF up_brief_decimal DEFAULT;
INSERT INTO up_brief_decimal VALUES (1.5, 0);
CREATE EXTENSION hstore;
CREATE TABLE up_valued (
  id numeric PRIMARY KEY, body text, share float8, weight real, doc jsonb, raw bytea, encoded bytea, ns int[], floats float8[],
  prices numeric[], days date[], pairs hstore, took interval, paid timestamptz, flag bool, host inet, code char(5), spot point);
ALTER TABLE up_valued REPLICA IDENTITY FULL;
INSERT INTO up_valued VALUES (
  100.0, repeat('x', 300), 1e-7, 1.1, '{"a": [1.10, null]}', '\x00ff', repeat('y', 90)::bytea, '{1, NULL}', '{1, 1e-5, 1e20}',
  '{1.50}', '{2026-03-04}', 'a => 1, b => NULL', '1 year -2 days 3.5 s', '2026-03-04 10:00+02', true, '10.0.0.1', 'ab', '(1, 2)');
INSERT INTO up_valued (id) VALUES (2);
CREATE TABLE up_bulky (id int PRIMARY KEY, body text);
INSERT INTO up_bulky SELECT generate_series(1, 200), repeat('z', 100000);
CREATE TABLE up_aging (id int PRIMARY KEY, at timestamptz NOT NULL);
INSERT INTO up_aging VALUES (1, now() - interval '30 days'), (2, now()), (3, now());
