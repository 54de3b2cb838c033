-- The kinds of catalog query that Grafana, Metabase and DBeaver send. None of them is run.
CREATE SCHEMA "Sales"
CREATE TABLE "Sales".orders (id SERIAL PRIMARY KEY, amount NUMERIC(8, 2) NOT NULL CHECK (id > 0))
CREATE MATERIALIZED VIEW total AS SELECT count(*) FROM "Sales".orders
CREATE TABLE shops (name TEXT)
COMMENT ON COLUMN "Sales".orders.amount IS 'in euros'
-- Grafana
SELECT quote_ident(column_name), data_type FROM information_schema.columns WHERE CASE WHEN array_length(parse_ident('public.shops'), 1) = 2 THEN quote_ident(table_schema) = (parse_ident('public.shops'))[1] AND quote_ident(table_name) = (parse_ident('public.shops'))[2] END
SELECT quote_ident(table_name) FROM information_schema.tables WHERE table_type = 'BASE TABLE' AND quote_ident(table_schema) IN (SELECT CASE WHEN trim(s[i]) = '"$user"' THEN user ELSE trim(s[i]) END FROM generate_series(1, array_upper(string_to_array(current_setting('search_path'), ','), 1)) i, string_to_array(current_setting('search_path'), ',') s)
-- Metabase
SELECT n.nspname AS "schema", c.relname, d.description FROM pg_class c JOIN pg_namespace n ON c.relnamespace = n.oid LEFT JOIN pg_description d ON c.oid = d.objoid AND d.objsubid = 0 AND d.classoid = 'pg_class'::regclass LEFT JOIN pg_stat_user_tables s ON n.nspname = s.schemaname AND c.relname = s.relname WHERE n.nspname !~ '^pg_|^inf' AND c.relkind IN ('r', 'v', 'm') ORDER BY 2
SELECT c.column_name AS name, format('%s', c.udt_name), k.column_name IS NOT NULL, col_description(CAST(CAST(format('%I.%I', CAST(c.table_schema AS text), CAST(c.table_name AS text)) AS regclass) AS oid), c.ordinal_position), (column_default IS NOT NULL AND column_default LIKE '%nextval(%') OR is_identity <> 'NO' FROM information_schema.columns c LEFT JOIN information_schema.key_column_usage k ON c.table_schema = k.table_schema AND c.table_name = k.table_name AND c.column_name = k.column_name WHERE c.table_schema !~ '^information_schema|pg_' AND c.table_name <> 'total' UNION ALL SELECT a.attname, format('%s', t.typname), false, NULL, false FROM pg_class c JOIN pg_attribute a ON a.attrelid = c.oid JOIN pg_type t ON t.oid = a.atttypid WHERE c.relkind = 'm' AND a.attnum >= 1 ORDER BY name
SELECT conname FROM pg_constraint c JOIN pg_attribute a ON a.attrelid = c.conrelid AND a.attnum = ANY(c.conkey) WHERE c.contype = 'f'::char
SELECT typname FROM pg_type t WHERE t.oid IN (SELECT DISTINCT enumtypid FROM pg_enum)
-- DBeaver
SELECT c.relname, d.description, pg_get_expr(c.relpartbound, c.oid), pg_catalog.pg_get_partkeydef(c.oid) FROM pg_class c LEFT JOIN pg_description d ON d.objoid = c.oid AND d.objsubid = 0 WHERE c.relnamespace = '"Sales"'::regnamespace AND c.relkind = 'r'
SELECT a.attname, pg_get_expr(f.adbin, f.adrelid, true), d.description, p.objid FROM pg_attribute a LEFT JOIN pg_attrdef f ON a.attrelid = f.adrelid AND a.attnum = f.adnum LEFT JOIN pg_description d ON a.attrelid = d.objoid AND a.attnum = d.objsubid LEFT JOIN pg_depend p ON p.refobjid = a.attrelid AND p.deptype = 'i' AND p.refobjsubid = a.attnum WHERE a.attrelid = '"Sales".orders'::regclass AND a.attnum > 0 ORDER BY a.attnum
SELECT CASE WHEN contype = 'c' THEN "substring"(pg_get_constraintdef(oid), 7) END FROM pg_constraint WHERE connamespace = '"Sales"'::regnamespace ORDER BY 1
SELECT indisprimary, coalesce(pg_stat_get_numscans(indexrelid), 0) * 0 FROM pg_index WHERE indrelid = '"Sales".orders'::regclass
