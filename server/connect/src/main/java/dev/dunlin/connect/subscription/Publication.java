package dev.dunlin.connect.subscription;

import dev.dunlin.connect.upstream.UpstreamTable;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.syntax.Names;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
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
 * @param nextTransaction the lowest id that no transaction had afterwards
 * @param walPosition how far the WAL was flushed afterwards
 */
record Publication(
    List<PublishedTable> tables,
    Set<String> marks,
    List<EnumLabels.Label> labels,
    int nextTransaction,
    long walPosition) {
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

  /** The types in some columns of a table, and whether each is inside a composite or a range. */
  private static final String USED_TYPES =
      """
      WITH RECURSIVE given AS (SELECT ?::oid AS relid, ?::int[] AS numbers), used (number, type, is_nested) AS (
        SELECT attnum, atttypid, false FROM given JOIN pg_attribute ON attrelid = relid AND attnum = ANY (numbers)
        UNION
        SELECT number, part.type, is_nested OR t.typtype IN ('c', 'r', 'm') FROM used JOIN pg_type t ON t.oid = used.type, LATERAL (
          SELECT t.typelem UNION SELECT t.typbasetype
          UNION SELECT rngsubtype FROM pg_range WHERE t.oid IN (rngtypid, rngmultitypid)
          UNION SELECT atttypid FROM pg_attribute WHERE attrelid = t.typrelid AND attnum > 0) part (type)
        WHERE part.type <> 0)
      """;

  /**
   * A value's text depends on its type, and on the attributes of a composite one. An enum whose
   * values {@link EnumLabels} cannot check must not gain a label.
   */
  private static final String TABLE_MARKS =
      USED_TYPES
          + """
          SELECT concat_ws(' ', 'type', relid, number, type, (
            SELECT string_agg(attnum::text, ' ' ORDER BY attnum) FROM pg_type t JOIN pg_attribute ON attrelid = typrelid
            WHERE t.oid = used.type AND attnum > 0 AND NOT attisdropped), (
            SELECT count(*) FROM pg_enum WHERE enumtypid = type HAVING is_nested OR count(*) = 0))
          FROM given, used WHERE type NOT IN ('text'::regtype, 'varchar'::regtype)
          UNION ALL SELECT 'key ' || c.oid FROM given JOIN pg_constraint c ON conrelid = relid AND contype = 'p'\
          """;

  private static final String LABELS =
      USED_TYPES
          + """
          SELECT attname, t.typcategory = 'A', enumlabel, e.xmin, is_nested, e.oid
          FROM given, used, pg_enum e, pg_attribute, pg_type t
          WHERE enumtypid = type AND attrelid = relid AND attnum = number AND t.oid = atttypid ORDER BY number, e.oid\
          """;

  /** The function counts back from the next transaction's id, and 3 is the first ordinary one. */
  private static final String NEXT_TRANSACTION = "SELECT age('3'::xid)::bigint + 3";

  /** Reads the tables whose names are wanted. It leaves the connection in a transaction. */
  static Publication read(Connection connection, Connector subscription, Predicate<String> wanted)
      throws SQLException {
    Publisher.checkIsNoStandby(connection);
    String name = subscription.option(Option.PUBLICATION).orElseThrow();
    Set<String> marks = new TreeSet<>();
    Publisher.query(connection, MARKS, name).forEach(row -> marks.add(row.getFirst()));
    if (marks.isEmpty()) {
      throw Stalls.of(
          "the database has no publication \"%s\"".formatted(name),
          "Run CREATE PUBLICATION there, with the tables to follow.");
    }
    List<EnumLabels.Label> labels = new ArrayList<>();
    Map<String, PublishedTable> tables = new LinkedHashMap<>();
    for (List<String> row : Publisher.query(connection, TABLES, name)) {
      if (!wanted.test(Schemas.fullName(row.get(0), row.get(1)))) {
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
      for (List<String> label :
          Publisher.query(connection, LABELS, Long.toString(upstream.oid()), numbers)) {
        if (label.get(4).equals("t")) {
          marks.add("label %s %s".formatted(label.get(5), label.get(3)));
        } else {
          labels.add(
              new EnumLabels.Label(
                  table.name(),
                  label.get(0),
                  label.get(1).equals("t"),
                  label.get(2),
                  Long.parseLong(label.get(3))));
        }
      }
      if (tables.put(table.name(), table) != null) {
        throw Stalls.of(
            "the publication has two tables named \"%s\"".formatted(table.name()),
            "Publish only one of them.");
      }
    }
    long next = Long.parseLong(Publisher.query(connection, NEXT_TRANSACTION).getFirst().getFirst());
    return new Publication(
        List.copyOf(tables.values()),
        marks,
        labels,
        (int) next,
        Publisher.flushedPosition(connection));
  }

  /** The oids of the types that some {@link #marks} name. */
  static List<Long> typesIn(Set<String> marks) {
    return marks.stream()
        .filter(mark -> mark.startsWith("type "))
        .map(mark -> Long.valueOf(mark.split(" ", -1)[3]))
        .toList();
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
