package dev.dunlin.serve.subscription;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.serve.upstream.UpstreamTable;
import dev.dunlin.sql.syntax.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What the database's catalog says of a publication at one moment.
 *
 * @param marks facts that hold until something is altered with no event: the oids of the
 *     publication, of its links to schemas, and of its tables' keys and types
 * @param walPosition how far the WAL was flushed afterwards
 */
record Publication(List<PublishedTable> tables, Set<String> marks, long walPosition) {
  private static final String TABLES =
      """
      SELECT t.schemaname, t.tablename, c.relispartition
      FROM pg_publication_tables t JOIN pg_namespace n ON n.nspname = t.schemaname
      JOIN pg_class c ON c.relnamespace = n.oid AND c.relname = t.tablename
      WHERE t.pubname = ? ORDER BY 2, 1\
      """;

  private static final String MARKS =
      """
      WITH p AS (SELECT oid FROM pg_publication WHERE pubname = ?)
      SELECT 'publication ' || oid FROM p
      UNION ALL SELECT 'schema ' || n.oid FROM p JOIN pg_publication_namespace n ON n.pnpubid = p.oid\
      """;

  /** A value's text depends on its type, and on the attributes of a composite one. */
  private static final String TABLE_MARKS =
      """
      WITH RECURSIVE given AS (SELECT ?::oid AS relid, ?::int[] AS numbers), used (number, type) AS (
        SELECT attnum, atttypid FROM given JOIN pg_attribute ON attrelid = relid AND attnum = ANY (numbers)
        UNION
        SELECT number, part.type FROM used JOIN pg_type t ON t.oid = used.type, LATERAL (
          SELECT t.typelem UNION SELECT t.typbasetype
          UNION SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0) part (type)
        WHERE part.type <> 0)
      SELECT concat_ws(' ', 'type', relid, number, type, (
        SELECT string_agg(attnum::text, ' ' ORDER BY attnum) FROM pg_type t JOIN pg_attribute ON attrelid = typrelid
        WHERE t.oid = used.type AND attnum > 0 AND NOT attisdropped))
      FROM given, used WHERE type NOT IN ('text'::regtype, 'varchar'::regtype)
      UNION ALL SELECT 'key ' || c.oid FROM given JOIN pg_constraint c ON conrelid = relid AND contype = 'p'\
      """;

  /** Reads the tables whose names are wanted. It leaves the connection in a transaction. */
  static Publication read(Connection connection, Connector subscription, Predicate<String> wanted)
      throws SQLException {
    String name = subscription.option(Option.PUBLICATION).orElseThrow();
    Set<String> marks = new TreeSet<>();
    Publisher.query(connection, MARKS, name).forEach(row -> marks.add(row.getFirst()));
    if (marks.isEmpty()) {
      throw Stalls.of(
          "the database has no publication \"%s\"".formatted(name),
          "Run CREATE PUBLICATION there, with the tables to follow.");
    }
    Map<String, PublishedTable> tables = new LinkedHashMap<>();
    for (List<String> row : Publisher.query(connection, TABLES, name)) {
      if (!wanted.test(row.get(1))) {
        continue;
      }
      if (row.get(2).equals("t")) {
        throw Stalls.of(
            "the partition %s is published under its own name".formatted(row.get(1)),
            "Publish its partitioned table, and run ALTER PUBLICATION %s SET (publish_via_partition_root) there."
                .formatted(Names.quoteIfNeeded(name)));
      }
      UpstreamTable upstream =
          UpstreamTable.read(connection, row.get(0), row.get(1))
              .orElseThrow(() -> Stalls.of(row.get(1) + " has just been dropped", "Try again."));
      PublishedTable table =
          new PublishedTable(row.get(0), row.get(1), name, upstream.onlyIn(name));
      String numbers =
          table.columns().stream()
              .map(column -> Integer.toString(column.number()))
              .collect(Collectors.joining(",", "{", "}"));
      Publisher.query(connection, TABLE_MARKS, Long.toString(upstream.oid()), numbers)
          .forEach(mark -> marks.add(mark.getFirst()));
      if (tables.put(table.name(), table) != null) {
        throw Stalls.of(
            "the publication has two tables named \"%s\"".formatted(table.name()),
            "All tables here are in one schema. Publish only one of them.");
      }
    }
    String flushed =
        Publisher.query(connection, "SELECT pg_current_wal_flush_lsn()").getFirst().getFirst();
    return new Publication(List.copyOf(tables.values()), marks, Publisher.position(flushed));
  }

  PublishedTable table(Connector subscription, String name) {
    return tables.stream()
        .filter(table -> table.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            Stalls.needsRefresh(
                subscription,
                "the table \"%s\" was dropped or renamed in the database, or has left the publication"
                    .formatted(name)));
  }
}
