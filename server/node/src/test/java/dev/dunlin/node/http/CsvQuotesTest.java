package dev.dunlin.node.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.node.TestCluster;
import java.io.StringReader;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.sql.Connection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.postgresql.PGConnection;

/** Stray quote marks, in both ways that CSV comes in. */
class CsvQuotesTest {
  private static final String HEADER = "id,payee,amount\n";
  private static final String ALL = "SELECT * FROM statement ORDER BY id";

  private static TestCluster cluster;
  private static Caller node;

  @BeforeAll
  static void start(@TempDir Path directory) throws Exception {
    cluster = TestCluster.start(directory, 3);
    node = Caller.plain(cluster.port(0));
    node.sql("CREATE TABLE statement (id INT PRIMARY KEY, payee TEXT, amount INT)");
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @BeforeEach
  void empty() throws Exception {
    node.sql("DELETE FROM statement");
  }

  @Test
  void aQuoteInsideAnUnquotedFieldIsData() throws Exception {
    assertLoads(
        HEADER + "1,PIZZA 12\" DEAL,5\n2,TAXI,30\n3,PIZZA 16\",7\n4,say \"hi\",1\n",
        """
        [[1,"PIZZA 12\\" DEAL",5],[2,"TAXI",30],[3,"PIZZA 16\\"",7],[4,"say \\"hi\\"",1]]\
        """);
  }

  @Test
  void quotedFieldsMayHoldLinesThatLookLikeRows() throws Exception {
    assertLoads(
        HEADER + "1,\"a,5\n2,\"\"b\"\",6\r\n3,c\",7\n4, \"d,e\" ,8\n",
        """
        [[1,"a,5\\n2,\\"b\\",6\\r\\n3,c",7],[4," d,e ",8]]\
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2,\"BIG DEAL,5\n3,TAXI,30\n4,\"SMALL DEAL,7\n",
        "2,\"BIG DEAL,5\n3,TAXI,30\n4,PIZZA 16\" DEAL,7\n",
        "2,\"BIG DEAL,5\n3,\"TAXI\",30\n4,\"SMALL DEAL,7\n",
        "2,\"PIZZA 12\" DEAL\",5\n3,TAXI,30\n4,\"PIZZA 16\" DEAL\",7\n",
        "2,\"PIZZA 12\"\",5\n3,TAXI,30\n4,\"PIZZA 16\"\",7\n",
        "2,\"say \"hi\" now\",5\n",
        "2,\"say \\\"hi\\\" now\",5\n",
        "2,\"Big\" Joe,5\n",
        "2,\"BIG DEAL,5\n3,TAXI,30\n"
      })
  void aQuotedFieldThatDoesNotEndAtItsQuoteIsRefusedByLine(String rows) throws Exception {
    String data = HEADER + "1,good,1\n" + rows;
    HttpResponse<String> response = post(data);
    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("22P04", "line 3", "quote");
    assertThatThrownBy(() -> copy(data)).hasMessageContainingAll("line 3", "quote");
    assertThat(node.sql(ALL)).isEqualTo("[]");
  }

  @Test
  void aHeaderSwallowsNoRows() throws Exception {
    copy("id,size in \",amount\n1,12\" DEAL,5\n2,TAXI,30\n");
    assertThat(node.sql("SELECT sum(amount) FROM statement")).isEqualTo("[[35]]");
  }

  private void assertLoads(String data, String rows) throws Exception {
    assertThat(post(data).statusCode()).isEqualTo(200);
    assertThat(node.sql(ALL)).isEqualTo(rows);
    empty();
    copy(data);
    assertThat(node.sql(ALL)).isEqualTo(rows);
  }

  private static HttpResponse<String> post(String data) throws Exception {
    return node.post("/v1/tables/statement/rows", "text/csv", data);
  }

  private static void copy(String data) throws Exception {
    try (Connection db = cluster.connect(0)) {
      db.unwrap(PGConnection.class)
          .getCopyAPI()
          .copyIn("COPY statement FROM STDIN (FORMAT csv, HEADER)", new StringReader(data));
    }
  }
}
