CREATE TABLE risk.t (id INT)
CREATE SCHEMA risk
CREATE SCHEMA risk
CREATE SCHEMA IF NOT EXISTS risk
CREATE SCHEMA "Ops team"
CREATE SCHEMA pg_mine
CREATE TABLE t (id INT PRIMARY KEY, n INT)
CREATE TABLE risk.t (id SERIAL PRIMARY KEY, n INT CHECK (t.n > 0))
INSERT INTO t VALUES (1, 10)
INSERT INTO risk.t (n) VALUES (20), (30) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET n = t.n RETURNING t.id
SELECT DB.risk.t.n FROM DB.risk.t ORDER BY 1
-- A view keeps what its names meant under its author's search path.
SET search_path = missing, risk, public
SHOW search_path
SELECT current_schema(), current_schemas(false)
CREATE VIEW plain AS SELECT sum(t.n) AS own, sum(p.n) AS other FROM t, public.t p
CREATE MATERIALIZED VIEW base AS SELECT id, n FROM t
CREATE MATERIALIZED VIEW "Ops team".top AS SELECT max(n) FROM base
CREATE INDEX ON t (n)
CREATE VIEW pairs AS SELECT public.t.n, (SELECT count(*) FROM t WHERE risk.t.n > public.t.n) FROM public.t
SELECT risk.t.n, public.t.n FROM t, public.t ORDER BY 1
SELECT t.n FROM t, public.t
UPDATE public.t SET n = public.t.n + risk.t.n FROM risk.t WHERE risk.t.id = public.t.id + 1 RETURNING public.t.n
DELETE FROM public.t WHERE EXISTS (SELECT FROM risk.t WHERE risk.t.n = public.t.n) RETURNING id
SELECT 't'::regclass, 'public.t'::regclass, '"Ops team".top'::regclass, pg_table_is_visible('public.t'::regclass)
RESET search_path
SELECT * FROM plain
SELECT * FROM risk.plain
UPDATE risk.t SET n = n + 1
REFRESH MATERIALIZED VIEW risk.base
REFRESH MATERIALIZED VIEW "Ops team".top
SELECT * FROM "Ops team".top
ALTER TABLE risk.t RENAME TO u
ALTER TABLE risk.u ALTER n DROP DEFAULT
SELECT * FROM risk.plain
ALTER TABLE risk.u RENAME TO t
SELECT schemaname, tablename, indexname FROM pg_indexes WHERE schemaname = 'risk' ORDER BY 3
SELECT conname, connamespace::regnamespace FROM pg_constraint WHERE conrelid = 'risk.t'::regclass ORDER BY 1
SELECT table_schema, table_name, column_name, column_default FROM information_schema.columns WHERE table_name = 't' ORDER BY 1, 3
SELECT set_config('search_path', '', false)
SELECT * FROM t
CREATE TABLE nowhere (id INT)
SET search_path TO "Ops team"
SELECT * FROM top
RESET search_path
ALTER TABLE t SET SCHEMA risk
ALTER TABLE t SET SCHEMA "Ops team"
SELECT * FROM risk.pairs
SELECT relname FROM pg_class WHERE relkind = 'S' AND pg_table_is_visible(oid)
SELECT * FROM risk.plain
-- Comments follow a rename, and end with what they are on.
COMMENT ON SCHEMA risk IS 'the rules'
COMMENT ON TABLE "Ops team".t IS 'it''s t'
COMMENT ON COLUMN "Ops team".t.n IS $$a number$$
COMMENT ON VIEW risk.t IS 'no view'
COMMENT ON COLUMN risk.t.nothing IS 'x'
COMMENT ON MATERIALIZED VIEW risk.base IS 'soon gone'
COMMENT ON MATERIALIZED VIEW risk.base IS NULL
ALTER TABLE "Ops team".t RENAME TO w
SELECT obj_description('"Ops team".w'::regclass, 'pg_class'), col_description('"Ops team".w'::regclass, 2), obj_description('risk.base'::regclass), obj_description('risk'::regnamespace, 'pg_namespace')
DROP SCHEMA risk
DROP SCHEMA missing
DROP TABLE IF EXISTS missing.t
BEGIN
CREATE SCHEMA brief
CREATE TABLE brief.t (id INT)
ROLLBACK
BEGIN
DROP SCHEMA IF EXISTS missing, risk CASCADE
CREATE SCHEMA risk
CREATE TABLE risk.fresh (id SERIAL PRIMARY KEY)
INSERT INTO risk.fresh DEFAULT VALUES
CREATE MATERIALIZED VIEW risk.total AS SELECT sum(id) FROM risk.fresh
COMMIT
SELECT *, 1 FROM risk.total
SELECT obj_description('risk'::regnamespace, 'pg_namespace')
SELECT nspname, relname FROM pg_namespace n LEFT JOIN pg_class ON relnamespace = n.oid AND relkind <> 'i' WHERE nspname !~ '^(pg_|inf)' ORDER BY relname
