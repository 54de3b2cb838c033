-- One table of PostgreSQL 13 or later, by its schema and name, as the JSON of an UpstreamTable.
WITH RECURSIVE target AS (
  SELECT c.oid, c.relkind, c.reltype, n.nspname, c.relname
  FROM pg_class c JOIN pg_namespace n ON n.oid = c.relnamespace
  WHERE n.nspname = ? AND c.relname = ? AND c.relkind IN ('r', 'p')
), member (oid, was_attached) AS (
  SELECT oid, false FROM target
  UNION ALL
  -- ATTACH changes the partition's columns in the same command that links it, and PARTITION OF does not.
  SELECT i.inhrelid, EXISTS (
    SELECT FROM pg_attribute a WHERE a.attrelid = i.inhrelid AND a.attnum > 0 AND a.xmin = i.xmin AND a.cmin = i.cmin)
  FROM member JOIN pg_inherits i ON i.inhparent = member.oid
  JOIN pg_class c ON c.oid = i.inhrelid AND c.relispartition
), attribute AS (
  SELECT a.attname, a.attnum, a.xmin::text::bigint AS changed_by, a.attgenerated <> '' AS is_generated,
    -- A partitioned table has no rows of its own, so only its partitions have this.
    (SELECT max(m.attmissingval::text) FROM member JOIN pg_attribute m ON m.attrelid = member.oid AND m.attname = a.attname) AS fills,
    a.atttypid, a.atttypmod
  FROM target JOIN pg_attribute a ON a.attrelid = target.oid AND a.attnum > 0 AND NOT a.attisdropped
), layer (attnum, depth, type, modifier) AS (
  SELECT attnum, 0, atttypid, atttypmod FROM attribute
  UNION ALL
  SELECT attnum, depth + 1, CASE t.typtype WHEN 'd' THEN t.typbasetype ELSE t.typelem END, greatest(modifier, t.typtypmod)
  FROM layer JOIN pg_type t ON t.oid = layer.type AND (t.typtype = 'd' OR (t.typcategory = 'A' AND t.typelem <> 0))
), base AS (
  SELECT DISTINCT ON (attnum) attnum, typname, modifier FROM layer JOIN pg_type t ON t.oid = layer.type ORDER BY attnum, depth DESC
)
SELECT json_build_object(
  'oid', target.oid::bigint,
  'name', target.oid::regclass::text,
  'isPartitioned', target.relkind = 'p',
  'hasChildTables', target.relkind = 'r' AND EXISTS (SELECT FROM pg_inherits WHERE inhparent = target.oid),
  -- The row of its type changes with its name, schema and owner, and unlike its own with nothing else.
  'namedBy', (SELECT xmin::text::bigint FROM pg_type WHERE oid = target.reltype),
  'columns', ARRAY(
    SELECT json_build_object(
      'name', a.attname,
      'number', a.attnum,
      'changedBy', a.changed_by,
      'type', t.typname,
      'typeOid', t.oid::bigint,
      'typeModifier', a.atttypmod,
      'baseType', base.typname,
      'baseModifier', base.modifier,
      'isArray', t.typcategory = 'A',
      'isGenerated', a.is_generated,
      'fill', (a.fills::text[])[1],
      'labels', ARRAY(SELECT enumlabel FROM pg_enum WHERE enumtypid IN (t.oid, t.typelem, t.typbasetype) ORDER BY 1))
    FROM attribute a JOIN base USING (attnum) JOIN pg_type t ON t.oid = a.atttypid ORDER BY a.attnum),
  'key', ARRAY(SELECT attname FROM attribute WHERE attnum = ANY (key.conkey)),
  'isKeyDeferrable', coalesce(key.condeferrable, false),
  'otherKeys', ARRAY(
    SELECT concat(i.indexrelid, '/', i.xmin) FROM member JOIN pg_index i ON i.indrelid = member.oid
    WHERE i.indisunique AND NOT i.indisprimary ORDER BY 1),
  'members', ARRAY(
    SELECT json_build_object(
      'oid', c.oid::bigint,
      'name', c.oid::regclass::text,
      'identity', CASE
        WHEN c.relreplident = 'f' THEN 'full'
        WHEN c.relreplident = 'n' THEN 'nothing'
        WHEN EXISTS (
          SELECT FROM pg_index
          WHERE indrelid = c.oid AND indisprimary AND indimmediate AND (c.relreplident = 'd' OR indisreplident)
        ) THEN 'key'
        WHEN c.relreplident = 'i' THEN 'index'
        ELSE 'nothing' END,
      'file', c.relfilenode::bigint,
      'changedBy', c.xmin::text::bigint,
      'linkedBy', coalesce((SELECT xmin::text::bigint FROM pg_inherits WHERE inhrelid = c.oid AND c.oid <> target.oid), 0),
      'isUnlogged', c.relpersistence = 'u' AND c.relkind = 'r',
      'wasAttachedWithRows', member.was_attached AND EXISTS (
        SELECT FROM pg_partition_tree(c.oid) WHERE pg_relation_size(relid) > 0))
    FROM member JOIN pg_class c USING (oid) ORDER BY c.oid),
  'publications', ARRAY(
    -- Row filters and lists of columns came with version 15, and generated columns with 18.
    SELECT json_build_object(
      'name', p.pubname,
      'stamp', concat(p.xmin, '/', (SELECT oid FROM pg_publication_rel WHERE prpubid = p.oid AND prrelid = target.oid)),
      'sendsAll', p.pubinsert AND p.pubupdate AND p.pubdelete AND p.pubtruncate AND to_jsonb(listed) ->> 'rowfilter' IS NULL,
      'columns', ARRAY(
        SELECT attname FROM attribute
        WHERE coalesce(to_jsonb(listed) -> 'attnames' @> to_jsonb(attname), true)
          AND (NOT is_generated OR current_setting('server_version_num')::int >= 180000)))
    FROM pg_publication p JOIN pg_publication_tables listed USING (pubname)
    WHERE listed.schemaname = target.nspname AND listed.tablename = target.relname ORDER BY p.pubname))
FROM target LEFT JOIN pg_constraint key ON key.conrelid = target.oid AND key.contype = 'p'
