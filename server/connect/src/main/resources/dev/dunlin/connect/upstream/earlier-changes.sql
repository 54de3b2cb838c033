-- The parts of a table's definition that were written in or after the oldest of some transactions.
WITH target AS (
  SELECT oid, reltype FROM pg_class WHERE oid = ?::bigint::oid
), since AS (
  -- Ids wrap around. A negative age is that of a transaction too old to compare, so all counts as later.
  SELECT CASE WHEN min(age(id::xid)) < 0 THEN 2147483647 ELSE max(age(id::xid)) END AS oldest
  FROM unnest(?::text[]) id
), attribute AS (
  SELECT a.attname::text, a.atttypid, a.xmin AS written_by
  FROM target JOIN pg_attribute a ON a.attrelid = target.oid AND a.attnum > 0 AND NOT a.attisdropped
), trace (kind, name, written_by) AS (
  SELECT 'COLUMN', attname, written_by FROM attribute
  UNION ALL
  SELECT 'LABEL', a.attname, e.xmin
  FROM attribute a JOIN pg_type t ON t.oid = a.atttypid JOIN pg_enum e ON e.enumtypid IN (t.oid, t.typelem, t.typbasetype)
  UNION ALL
  SELECT 'NAME', t.typname::text, t.xmin FROM target JOIN pg_type t ON t.oid = target.reltype
  UNION ALL
  SELECT 'INDEX', i.indexrelid::regclass::text, i.xmin
  FROM target JOIN pg_index i ON i.indrelid = target.oid AND i.indisunique AND NOT i.indisprimary
  UNION ALL
  SELECT 'PUBLICATION', pubname::text, xmin FROM pg_publication
  UNION ALL
  SELECT 'PUBLICATION', p.pubname::text, r.xmin
  FROM target JOIN pg_publication_rel r ON r.prrelid = target.oid JOIN pg_publication p ON p.oid = r.prpubid
)
SELECT DISTINCT kind, name FROM trace, since WHERE age(written_by) BETWEEN 0 AND oldest ORDER BY kind, name
