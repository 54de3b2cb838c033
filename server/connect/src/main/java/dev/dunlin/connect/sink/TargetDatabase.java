package dev.dunlin.connect.sink;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Optional;
import org.postgresql.PGConnection;

/** Statements on the connection of a sink to PostgreSQL. */
record TargetDatabase(Connection connection) {
  /** Gives the first cell, if there is one. */
  Optional<String> run(String sql, Object... values) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int at = 0; at < values.length; at++) {
        statement.setObject(at + 1, values[at]);
      }
      return statement.execute() && statement.getResultSet().next()
          ? Optional.ofNullable(statement.getResultSet().getString(1))
          : Optional.empty();
    }
  }

  boolean hasRows(String quotedName) throws SQLException {
    return run("SELECT 1 FROM %s LIMIT 1".formatted(quotedName)).isPresent();
  }

  String quoted(String name) throws SQLException {
    return connection.unwrap(PGConnection.class).escapeIdentifier(name);
  }
}
