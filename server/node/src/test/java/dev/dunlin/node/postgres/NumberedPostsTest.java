package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A posted row that leaves out its serial key is a new row, whatever number it gets. */
class NumberedPostsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  private static final String NEW = "{\"note\": \"new\"}\n";
  private static int sequence;

  @ParameterizedTest
  @CsvSource({
    "'', false",
    "'', true",
    "?partial=merge, false",
    "?partial=replace, false",
    "?write_mode=parts, false",
    "?write_mode=parts&partial=replace, true"
  })
  void itReplacesNoRowAndIsReplacedByNone(String parameters, boolean isNamed) throws Exception {
    try (Connection db = CLUSTER.connect(0)) {
      run(db, "DROP TABLE IF EXISTS cases");
      run(db, "CREATE TABLE cases (id SERIAL PRIMARY KEY, note TEXT)");
      run(db, "INSERT INTO cases VALUES (1, 'old'), (3, 'old')");
      for (String body : new String[] {NEW, NEW + NEW, NEW + "{\"id\": 4, \"note\": \"own\"}"}) {
        assertThat(post(parameters, isNamed, body)).startsWith("409").contains("23505");
      }
      assertThat(post(parameters, isNamed, NEW + "{\"id\": 1, \"note\": \"own\"}"))
          .startsWith("200");
      assertThat(rows(db, "TABLE cases")).containsExactlyInAnyOrder("1|own", "3|old", "5|new");
    }
  }

  private static String post(String parameters, boolean isNamed, String body) throws Exception {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(
                URI.create(
                    "http://127.0.0.1:" + CLUSTER.port(1) + "/v1/tables/cases/rows" + parameters))
            .header("Content-Type", "application/x-ndjson")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    if (isNamed) {
      request.header("Idempotency-Key", "till:" + ++sequence);
    }
    try (HttpClient http = HttpClient.newHttpClient()) {
      HttpResponse<String> answer =
          http.send(request.build(), HttpResponse.BodyHandlers.ofString());
      return answer.statusCode() + " " + answer.body();
    }
  }
}
