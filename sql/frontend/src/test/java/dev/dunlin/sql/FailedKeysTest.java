package dev.dunlin.sql;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A row whose group is unknown may change which groups are the first. */
class FailedKeysTest {
  private static final String SUMS = "SELECT region, shop::int, sum(amount) FROM pay GROUP BY 1, 2";

  private final TestDatabase database = new TestDatabase();

  @BeforeEach
  void load() {
    List.of(
            "CREATE TABLE pay (region INT, shop TEXT PRIMARY KEY, amount INT)",
            "INSERT INTO pay VALUES (1, '1', 100), (2, '7', 90), (1, '1x', -60)",
            "CREATE MATERIALIZED VIEW sums AS " + SUMS)
        .forEach(database::run);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        SUMS + " ORDER BY sum DESC LIMIT 1",
        "TABLE sums ORDER BY sum DESC LIMIT 1",
        "SELECT region FROM (SELECT region, sum FROM sums) s QUALIFY rank() OVER (ORDER BY sum DESC) = 1"
      })
  void noFilterOverTheFirstGroupsHidesIt(String best) {
    assertThatThrownBy(() -> database.run("SELECT * FROM (" + best + ") b WHERE region = 2"))
        .isInstanceOfSatisfying(
            SqlException.class,
            error -> assertThat(error.state()).isEqualTo(SqlState.INVALID_TEXT));
  }

  @Test
  void anotherPartitionIsStillRead() {
    String best = "SELECT DISTINCT ON (region) * FROM (" + SUMS + ") s ORDER BY region, sum DESC";
    assertThat(database.run("SELECT * FROM (" + best + ") b WHERE region = 2").rows())
        .containsExactly("[2, 7, 90]");
  }
}
