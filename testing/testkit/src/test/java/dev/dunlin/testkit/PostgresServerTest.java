package dev.dunlin.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.junit.jupiter.api.Test;

class PostgresServerTest {
  @Test
  void eachConnectionHasAnEmptyDatabaseInTheCCollationAndUtc() throws SQLException {
    for (int i = 0; i < 2; i++) {
      try (Connection connection = PostgresServer.shared().connect();
          Statement statement = connection.createStatement()) {
        statement.execute("CREATE TABLE only_once (x INT)");
        try (ResultSet row = statement.executeQuery("SELECT 'Z' < 'a', to_timestamp(0)::text")) {
          assertThat(row.next()).isTrue();
          assertThat(row.getBoolean(1)).isTrue();
          assertThat(row.getString(2)).isEqualTo("1970-01-01 00:00:00+00");
        }
      }
    }
  }
}
