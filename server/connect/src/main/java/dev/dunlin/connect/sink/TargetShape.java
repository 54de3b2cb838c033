package dev.dunlin.connect.sink;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.json.JsonMapper;

/**
 * What PostgreSQL's catalog says of a sink's table.
 *
 * @param storage changes whenever the table may have lost its rows with no DELETE
 * @param cascades the foreign keys by which a delete from it changes other rows
 * @param cascadesBack whether a delete can reach its other rows by way of another table, or under a
 *     view. One that only sets columns there ends, unless something refers to those.
 */
record TargetShape(
    long oid,
    String storage,
    Map<String, Column> columns,
    List<Cascade> cascades,
    boolean cascadesBack) {
  /**
   * Begins a query. {@code parts} has its parameter, and all views, tables and partitions under it.
   */
  static final String WITH_PARTS =
      """
      WITH RECURSIVE given (target) AS (SELECT ?::regclass), parts (part) AS (
        SELECT target::oid FROM given
        UNION SELECT below FROM parts, LATERAL (
          SELECT relid::oid FROM pg_partition_tree(part)
          UNION SELECT refobjid FROM pg_rewrite r JOIN pg_depend ON classid = r.tableoid AND objid = r.oid
            WHERE ev_class = part AND ev_type = '1' AND refclassid = 'pg_class'::regclass) found (below))
      """;

  /** A crash empties an unlogged table in place. It also resets the server's statistics. */
  private static final String QUERY =
      WITH_PARTS
          + """
          SELECT json_build_object(
            'oid', target::oid::bigint,
            'storage', (
              SELECT concat(array_agg(relfilenode ORDER BY oid), CASE WHEN bool_or(relpersistence = 'u') THEN (
                SELECT concat(extract(epoch FROM pg_postmaster_start_time()), extract(epoch FROM stats_reset)) FROM pg_stat_bgwriter) END)
              FROM pg_class WHERE oid = ANY (ARRAY(TABLE parts))),
            'cascades', (
              SELECT coalesce(json_agg(json_build_object(
                'referred', ARRAY(SELECT attname FROM unnest(confkey) WITH ORDINALITY k (attnum, nth)
                  JOIN pg_attribute USING (attnum) WHERE attrelid = confrelid ORDER BY nth),
                'own', ARRAY(SELECT attname FROM unnest(conkey) WITH ORDINALITY k (attnum, nth)
                  JOIN pg_attribute USING (attnum) WHERE attrelid = target AND conrelid = target AND confrelid = target ORDER BY nth))
                ORDER BY oid), '[]')
              FROM pg_constraint WHERE confrelid IN (TABLE parts) AND confdeltype IN ('c', 'n', 'd')),
            'cascadesBack', (
              WITH RECURSIVE acting AS NOT MATERIALIZED (SELECT conrelid, confrelid, conparentid, confdeltype, conkey FROM pg_constraint WHERE confdeltype IN ('c', 'n', 'd')),
              reached (other) AS (
                SELECT conrelid FROM acting a WHERE confrelid IN (TABLE parts) AND conrelid NOT IN (TABLE parts)
                  AND (confdeltype = 'c' OR pg_partition_root(conrelid) IS NOT NULL
                    OR EXISTS (SELECT FROM pg_constraint WHERE confrelid = a.conrelid AND confkey && a.conkey))
                UNION SELECT conrelid FROM acting JOIN reached ON confrelid = other WHERE conrelid NOT IN (TABLE parts))
              SELECT EXISTS (SELECT FROM acting WHERE conrelid IN (TABLE parts)
                AND (confrelid IN (TABLE reached) OR confrelid = conrelid AND conrelid <> target AND conparentid = 0))),
            'columns', (
              WITH RECURSIVE typed AS (
                SELECT attname, attnum, atttypid, atttypmod FROM pg_attribute WHERE attrelid = target AND attnum > 0 AND NOT attisdropped
                UNION ALL SELECT attname, attnum, typbasetype, typtypmod FROM typed JOIN pg_type ON oid = atttypid WHERE typtype = 'd')
              SELECT coalesce(json_object_agg(attname, json_build_object(
                'number', attnum, 'typeOid', atttypid::bigint, 'typeModifier', atttypmod,
                'type', format_type(atttypid, atttypmod))), '{}')
              FROM typed JOIN pg_type ON oid = atttypid WHERE typtype <> 'd'))
          FROM given\
          """;

  /** {@code type} is as SQL has it, with its modifier. A domain has its base type. */
  record Column(int number, long typeOid, int typeModifier, String type) {}

  /** {@code own} are the columns that refer, if they are of the same table, and otherwise empty. */
  record Cascade(List<String> referred, List<String> own) {}

  /** It holds until the transaction ends. The lock is that of any write. */
  static TargetShape lock(String quotedName, TargetDatabase database) throws SQLException {
    database.run("LOCK TABLE %s IN ROW EXCLUSIVE MODE".formatted(quotedName));
    return JsonMapper.shared()
        .readValue(database.run(QUERY, quotedName).orElseThrow(), TargetShape.class);
  }

  Column of(Field field) {
    Column column = columns.get(field.name());
    if (column == null) {
      throw new SqlException(
              SqlState.UNDEFINED_COLUMN,
              "the table in PostgreSQL lacks the column \"%s\"".formatted(field.name()))
          .withDetail("Add it there, or rename the old one.");
    }
    return column;
  }
}
