package dev.dunlin.bench.check;

import static java.util.Objects.requireNonNullElse;

import dev.dunlin.bench.support.Jdbc;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * A one-off query of the payments, with what the cluster answered during the load.
 *
 * @param select a query that must give just those rows at that position
 * @param horizon no payment before it was left at that position
 */
public record AskedQuery(
    String name,
    String select,
    long position,
    LocalDateTime horizon,
    List<List<@Nullable Object>> rows) {

  /** Runs a query that has rows, on a connection that has yet to read any. */
  public static AskedQuery ask(Connection connection, String name, String select)
      throws SQLException {
    List<List<@Nullable Object>> rows =
        Answer.query(
                connection,
                "SELECT retention_horizon('payments'), asked.* FROM (%s) asked".formatted(select))
            .rows();
    if (rows.isEmpty()) {
      throw new SQLException("it gave no rows");
    }
    return new AskedQuery(
        name,
        select,
        Jdbc.number(connection, "SHOW min_version"),
        requireNonNullElse(
            (LocalDateTime) rows.getFirst().getFirst(), LocalDate.EPOCH.atStartOfDay()),
        rows.stream().<List<@Nullable Object>>map(row -> row.subList(1, row.size())).toList());
  }

  /** For a query that may give any payments: each must be as the table has it. */
  public AskedQuery ofAnyPayments() {
    String ids =
        rows.stream().map(row -> String.valueOf(row.getFirst())).collect(Collectors.joining(", "));
    return new AskedQuery(
        name,
        "SELECT * FROM payments WHERE payment_id IN (%s)".formatted(ids),
        position,
        horizon,
        rows);
  }

  /** It moves the reference to its own position. */
  Optional<String> problem(Reference reference) throws SQLException {
    reference.moveTo(position, horizon);
    try (Connection duck = reference.connect()) {
      return Answer.query(duck, select)
          .differenceOf(rows)
          .map(text -> "the query %s, at position %d: %s".formatted(name, position, text));
    }
  }
}
