package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.node.TestCluster;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A URL can name a relation of any schema. */
@Timeout(120)
class SchemaUrlsTest {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Caller caller;

  @BeforeAll
  @Timeout(120)
  static void define() throws Exception {
    cluster = TestCluster.start(folder, 3);
    caller = Caller.plain(cluster.port(0));
    for (String sql :
        List.of(
            "CREATE SCHEMA risk",
            "CREATE SCHEMA \"Our Lab\"",
            "CREATE TABLE limits (namesake INT, other INT PRIMARY KEY)",
            "CREATE TABLE risk.limits (card INT PRIMARY KEY, amount INT)",
            "CREATE TABLE \"Our Lab\".\"v1.0\" (probe INT PRIMARY KEY, amount INT)",
            "CREATE TABLE \"no.schema\" (dotted INT PRIMARY KEY, amount INT)")) {
      caller.sql(sql);
    }
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @ParameterizedTest
  @CsvSource({
    "risk.limits, '', card",
    "limits, ?search_path=risk, card",
    "Our%20Lab.v1.0, '', probe",
    "no.schema, '', dotted"
  })
  void aTableIsWrittenAndFollowedWithItsOwnKey(String name, String query, String key)
      throws Exception {
    String row = "{\"%s\": 1, \"amount\": 2}".formatted(key);
    assertThat(
            caller
                .post("/v1/tables/" + name + "/rows" + query, "application/x-ndjson", row)
                .statusCode())
        .isEqualTo(200);
    try (Stream<String> lines = caller.follow("/v1/subscribe/" + name + query).body()) {
      assertThat(lines.filter(line -> line.startsWith("data:")).findFirst().orElseThrow())
          .contains("\"key\":[\"" + key + "\"]");
    }
  }
}
