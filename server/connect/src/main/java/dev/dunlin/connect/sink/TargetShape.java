package dev.dunlin.connect.sink;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.sql.SQLException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;

/**
 * What PostgreSQL's catalog says of a sink's table.
 *
 * <p>A sink can keep the table equal to its relation only if each of its writes changes the rows
 * that it names, and no others. So the target must be made of ordinary tables, with no rule, and
 * with no foreign key that has an action, to them or from them.
 *
 * @param storage changes whenever the table may have lost its rows with no DELETE
 * @param seesDeletes whether a user's trigger fires at a delete
 * @param hasTriggers whether it has any trigger of a user
 * @param refersToItself whether a foreign key leads from some of its rows to others
 * @param rowsWritten a count that rises with each row of it that this session writes
 * @param hazard why the table is refused, and the safe way
 */
record TargetShape(
    long oid,
    String storage,
    Map<String, Column> columns,
    boolean seesDeletes,
    boolean hasTriggers,
    boolean refersToItself,
    long rowsWritten,
    @Nullable String hazard) {
  /**
   * {@code parts} has the table, its partitions and its heirs. A crash empties an unlogged table in
   * place. It also resets the server's statistics. 8 is the bit of a trigger on deletes.
   */
  private static final String QUERY =
      """
      WITH RECURSIVE given (target) AS (SELECT ?::regclass), parts (part) AS (
        SELECT target::oid FROM given UNION SELECT inhrelid FROM parts JOIN pg_inherits ON inhparent = part)
      SELECT json_build_object(
        'oid', target::oid::bigint,
        'storage', (
          SELECT concat(array_agg(relfilenode ORDER BY oid), CASE WHEN bool_or(relpersistence = 'u') THEN (
            SELECT concat(extract(epoch FROM pg_postmaster_start_time()), extract(epoch FROM stats_reset)) FROM pg_stat_bgwriter) END)
          FROM pg_class WHERE oid = ANY (ARRAY(TABLE parts))),
        'seesDeletes', EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (ARRAY(TABLE parts)) AND tgtype & 8 <> 0 AND NOT tgisinternal),
        'hasTriggers', EXISTS (SELECT FROM pg_trigger WHERE tgrelid = ANY (ARRAY(TABLE parts)) AND NOT tgisinternal),
        'refersToItself', EXISTS (SELECT FROM pg_constraint WHERE contype = 'f' AND ARRAY[conrelid, confrelid] <@ ARRAY(TABLE parts)),
        'rowsWritten', (
          SELECT sum(pg_stat_get_xact_tuples_inserted(part) + pg_stat_get_xact_tuples_updated(part) + pg_stat_get_xact_tuples_deleted(part))
          FROM parts),
        'hazard', coalesce((
          SELECT min(format('%s is not an ordinary table. Give the sink a table, and put any view over that.', oid::regclass))
          FROM pg_class WHERE oid = ANY (ARRAY(TABLE parts)) AND relkind NOT IN ('r', 'p')), (
          SELECT min(format('The rule %I of %s can change other rows. Drop the rule.', rulename, ev_class::regclass))
          FROM pg_rewrite WHERE ev_class = ANY (ARRAY(TABLE parts))), (
          SELECT min(format('The foreign key %I of %s has an action, which changes other rows. Drop the constraint and join by key, or add it again with no ON DELETE or ON UPDATE action.', conname, conrelid::regclass))
          FROM pg_constraint WHERE contype = 'f' AND (confdeltype NOT IN ('a', 'r') OR confupdtype NOT IN ('a', 'r'))
            AND ARRAY[conrelid, confrelid] && ARRAY(TABLE parts))),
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

  /** Throws if a sink must not write to the table. */
  static TargetShape read(String quotedName, TargetDatabase database) throws SQLException {
    TargetShape shape =
        JsonMapper.shared()
            .readValue(database.run(QUERY, quotedName).orElseThrow(), TargetShape.class);
    if (shape.hazard != null) {
      throw new SqlException(
              SqlState.WRONG_OBJECT_TYPE, "a sink cannot write to %s".formatted(quotedName))
          .withDetail(shape.hazard);
    }
    return shape;
  }

  /**
   * It holds until the transaction ends. The lock is that of any write, for which a new rule,
   * trigger or foreign key must wait.
   */
  static TargetShape lock(String quotedName, TargetDatabase database) throws SQLException {
    database.run("LOCK TABLE %s IN ROW EXCLUSIVE MODE".formatted(quotedName));
    return read(quotedName, database);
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
