package dev.dunlin.node.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Runs the real {@code psql}, which must be on the PATH. */
@Timeout(120)
class PsqlTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void describesTablesAndViews() throws Exception {
    psql(
        "CREATE TABLE cards (card_id BIGINT PRIMARY KEY, fee NUMERIC(12, 2) NOT NULL DEFAULT 3)",
        "CREATE MATERIALIZED VIEW card_count AS SELECT count(*) AS n FROM cards");
    assertThat(psql("\\dt")).contains("public | cards | table").doesNotContain("card_count");
    assertThat(psql("\\dm")).contains("card_count | materialized view").doesNotContain("cards");
    assertThat(psql("\\d")).contains("cards", "card_count");
    assertThat(psql("\\dt+ public.c?rd*")).contains("cards");
    assertThat(psql("\\d cards"))
        .contains(
            "Table \"public.cards\"",
            "card_id | bigint | | not null |",
            "fee | numeric(12,2) | | not null | 3",
            "\"cards_pkey\" PRIMARY KEY, hash (card_id)");
    assertThat(psql("\\d+ card_count"))
        .contains("Materialized view", "SELECT count(*) AS n FROM cards;");
    assertThat(psql("\\d absent")).contains("Did not find any relation");
    assertThat(psql("\\dn", "\\l")).contains("public", "shop");
  }

  @Test
  void describesPlainViewsAndListsWhatThereIsNoneOf() throws Exception {
    psql(
        "CREATE VIEW \"Odd one\" AS SELECT 1 AS one",
        "CREATE MATERIALIZED VIEW kept AS TABLE \"Odd one\"");
    assertThat(psql("\\dv")).contains("Odd one | view").doesNotContain("kept");
    assertThat(psql("\\dm+")).contains("kept | materialized view").doesNotContain("Odd one");
    assertThat(psql("\\d+ \"Odd one\""))
        .contains("View \"public.Odd one\"", "one | integer", "SELECT 1 AS one;");
    assertThat(psql("\\sv \"Odd one\""))
        .isEqualTo("CREATE OR REPLACE VIEW public.\"Odd one\" AS SELECT 1 AS one");
    for (String list : List.of("df", "df+", "ds", "dT", "dx", "dD", "do", "dRp", "dP", "dX")) {
      assertThat(psql("\\" + list)).as(list).containsAnyOf("(0 rows)", "Did not find any");
    }
    for (String list : List.of("d+", "di+", "dn+", "du", "dp", "db+", "l+", "dconfig *mode")) {
      assertThat(psql("\\" + list))
          .as(list)
          .containsAnyOf("List of", "Access privileges", "Did not find any")
          .doesNotContain("ERROR");
    }
  }

  @Test
  void describesATablesOptionsAndChecks() throws Exception {
    psql(
        "CREATE TABLE log (at TIMESTAMP NOT NULL, n INT CHECK (n > 0)) WITH (event_time = 'at', retention = '36 hours')");
    assertThat(psql("\\d+ log"))
        .contains(
            "\"log_n_check\" CHECK ((n > 0))", "Options: event_time=at, retention=1 day 12:00:00")
        .doesNotContain("pkey");
  }

  @Test
  void copiesFilesBothWays(@TempDir Path folder) throws Exception {
    Path in = Files.writeString(folder.resolve("in.csv"), "id,name\n2,\"b,c\"\n1,\n");
    Path out = folder.resolve("out.csv");
    assertThat(
            psql(
                "CREATE TABLE names (id INT PRIMARY KEY, name TEXT)",
                "\\copy names from '" + in + "' csv header",
                "\\copy (select * from names order by id) to '" + out + "' csv header"))
        .isEqualTo("CREATE TABLE COPY 2 COPY 2");
    assertThat(out).hasContent("id,name\n1,\n2,\"b,c\"\n");
  }

  @Test
  void pointsAtAnErrorAndSaysWhatWasSavedBeforeIt() throws Exception {
    assertThat(
            psql(
                "CREATE TABLE early (id INT PRIMARY KEY); SHOW last_version; SELECT nope FROM early"))
        .contains("are saved, and not undone", "column \"nope\" does not exist", "LINE 1:", "^");
  }

  @Test
  void controlCEndsASubscription() throws Exception {
    psql("CREATE TABLE watched (id INT PRIMARY KEY)");
    // psql holds its output back in a pipe, so the snapshot has to fill the buffer.
    psql(
        "INSERT INTO watched VALUES "
            + IntStream.range(0, 2000)
                .mapToObj(id -> "(" + id + ")")
                .collect(Collectors.joining(",")));
    Process psql = start("COPY (SUBSCRIBE watched) TO STDOUT");
    try (BufferedReader output = psql.inputReader()) {
      assertThat(output.readLine()).contains("insert");
      new ProcessBuilder("sh", "-c", "kill -INT " + psql.pid()).start().waitFor();
      assertThat(output.readAllAsString()).contains("canceling statement due to user request");
    } finally {
      psql.destroy();
    }
  }

  /** The output, with each run of white space as one space. */
  private static String psql(String... commands) throws IOException {
    try (BufferedReader output = start(commands).inputReader()) {
      return output.readAllAsString().strip().replaceAll("\\s+", " ");
    }
  }

  private static Process start(String... commands) throws IOException {
    List<String> line = new ArrayList<>(List.of("psql", "-X"));
    for (String command : commands) {
      line.addAll(List.of("-c", command));
    }
    return CLUSTER.client(line.toArray(String[]::new)).start();
  }
}
