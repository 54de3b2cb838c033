package dev.dunlin.connect.upstream;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import tools.jackson.databind.json.JsonMapper;

/**
 * Finds what may have changed a table's rows with no event, after a topic's oldest events and
 * before the source's first {@link TableBaseline}. Each event names its transaction, and each row
 * of the catalog the one that wrote it. Only a partition goes without leaving such a row.
 */
public final class EarlierChanges {
  private static final String QUERY = UpstreamTable.resource("earlier-changes.sql");

  /** The kinds of the query's rows. */
  private enum Trace {
    COLUMN(Check.COLUMNS, "the column \"%s\" was added or altered"),
    LABEL(Check.COLUMNS, "a label of the column \"%s\" was added or renamed"),
    NAME(Check.PUBLICATION, "the table %s was made anew, or got another name, schema or owner"),
    INDEX(Check.REPLICA_IDENTITY, "the index %s may have been the replica identity"),
    PUBLICATION(Check.PUBLICATION, "the publication %s was altered, or took the table in");

    private final Check check;
    private final String problem;

    Trace(Check check, String problem) {
      this.check = check;
      this.problem = problem;
    }
  }

  private EarlierChanges() {}

  /**
   * Call it after {@code table} was read, so that no change falls between the two.
   *
   * @param transactions those of the oldest events, each empty if its event does not say
   */
  public static List<Finding> find(
      Connection connection,
      UpstreamTable table,
      Relation.Table local,
      List<OptionalLong> transactions)
      throws SQLException {
    List<Finding> findings = new ArrayList<>();
    UpstreamTable.beginCatalogRead(connection);
    try (PreparedStatement query = connection.prepareStatement(QUERY)) {
      query.setLong(1, table.oid());
      query.setObject(
          2,
          transactions.stream()
              .flatMapToLong(OptionalLong::stream)
              .mapToObj(id -> Integer.toUnsignedString((int) id))
              .toArray(String[]::new));
      try (ResultSet rows = query.executeQuery()) {
        while (rows.next()) {
          Trace trace = Trace.valueOf(rows.getString(1));
          String name = rows.getString(2);
          if (matters(trace, name, table, local)) {
            findings.add(found(trace.check, trace.problem.formatted(name)));
          }
        }
      }
    }
    if (table.isPartitioned()) {
      findings.add(
          found(
              Check.PARTITIONS,
              "nothing records whether a partition of %s was dropped or detached"
                  .formatted(table.name())));
    }
    if (transactions.contains(OptionalLong.empty())) {
      findings.add(
          found(
              Check.DATABASE,
              "no transaction id tells whether %s was altered".formatted(table.name())));
    }
    return findings;
  }

  /** As {@link Option#EARLIER_CHANGES} keeps them, until the table is accepted. */
  public static String text(List<Finding> findings) {
    return findings.isEmpty() ? "" : JsonMapper.shared().writeValueAsString(findings);
  }

  public static List<Finding> of(Connector source) {
    return source
        .option(Option.EARLIER_CHANGES)
        .map(text -> List.of(JsonMapper.shared().readValue(text, Finding[].class)))
        .orElse(List.of());
  }

  private static Finding found(Check check, String what) {
    return check.found(
        what + " between the topic's oldest record and the source's first check",
        "That can change rows with no event, so compare the table with the database's. CREATE SUBSCRIPTION takes a snapshot of its own, and has no such gap.");
  }

  private static boolean matters(
      Trace trace, String name, UpstreamTable table, Relation.Table local) {
    return switch (trace) {
      case COLUMN, LABEL ->
          table.columnsFollowedBy(local).stream().anyMatch(column -> column.name().equals(name));
      case PUBLICATION -> table.publications().stream().anyMatch(each -> each.name().equals(name));
      case NAME, INDEX -> true;
    };
  }
}
