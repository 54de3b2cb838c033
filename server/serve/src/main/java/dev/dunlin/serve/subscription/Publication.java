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

/**
 * What the database's catalog says of a publication at one moment.
 *
 * @param marks its oid, and those of its links to whole schemas. A schema that leaves the
 *     publication and comes back looks the same, but for these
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
