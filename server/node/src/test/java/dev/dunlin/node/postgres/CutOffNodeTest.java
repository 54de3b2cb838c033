package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.number;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.RelationInfo;
import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.BatchCodec;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WriteId;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import tools.jackson.databind.json.JsonMapper;

/** A node that cannot reach the others gives no answer that a newer definition could change. */
@Timeout(120)
class CutOffNodeTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @Test
  void whatAsksNoOtherNodeFailsAllTheSame() throws Exception {
    List<String> statements =
        new ArrayList<>(
            List.of(
                "TABLE dunlin.queries",
                "TABLE dunlin.grants",
                "TABLE fees",
                "EXPLAIN TABLE t",
                "INSERT INTO t VALUES (1, 2)",
                "FETCH c"));
    IntStream.range(0, 12).forEach(id -> statements.add("SELECT * FROM t WHERE id = " + id));
    try (Connection admin = CLUSTER.nodes().connect(0);
        ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
      run(
          admin,
          "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t SELECT generate_series(0, 11)");
      run(
          admin,
          "CREATE VIEW fees AS SELECT 2 AS fee; CREATE USER ann; GRANT ALL ON t TO ann; GRANT SELECT ON fees TO ann");
      run(admin, "CREATE USER eve; GRANT INSERT, UPDATE ON t TO eve");
      Map<String, Callable<String>> asking = new LinkedHashMap<>();
      for (String sql : statements) {
        Connection ann = CLUSTER.connect(0, "&user=ann");
        run(ann, "SET read_mode = 'latest'; DECLARE c CURSOR WITH HOLD FOR TABLE t");
        asking.put(
            sql,
            () -> {
              try (ann) {
                return stateOf(ann, sql);
              }
            });
      }
      asking.put(
          "a row with an unknown column",
          () -> {
            HttpRequest post =
                HttpRequest.newBuilder(
                        URI.create("http://127.0.0.1:" + CLUSTER.port(0) + "/v1/tables/t/rows"))
                    .header("Content-Type", "application/x-ndjson")
                    .POST(HttpRequest.BodyPublishers.ofString("{\"id\": 1, \"added\": 2}"))
                    .build();
            try (HttpClient http = HttpClient.newHttpClient()) {
              return JsonMapper.shared()
                  .readTree(http.send(post, HttpResponse.BodyHandlers.ofString()).body())
                  .at("/error/code")
                  .asString();
            }
          });

      RelationInfo table;
      try (DunlinClient client = DunlinClient.connect(CLUSTER.nodes().addresses())) {
        table = client.describe("t");
      }
      Bytes wider =
          BatchCodec.encode(
              new BatchBuilder(List.of(Type.INTEGER, Type.INTEGER), 1).add(1, 1L, 2L).build());
      asking.put("describe", () -> outcomeOf(new Request.Describe("t")));
      asking.put("a subscription", () -> outcomeOf(new Request.Subscribe(table, true, 0)));
      asking.put(
          "a write with an unknown column",
          () -> outcomeOf(new Request.Write(new WriteId("eve", 1), table, wider)));

      CLUSTER.nodes().stop(1);
      CLUSTER.nodes().stop(2);
      Map<String, Future<String>> answers = new LinkedHashMap<>();
      asking.forEach((sql, ask) -> answers.put(sql, threads.submit(ask)));
      SoftAssertions each = new SoftAssertions();
      for (Map.Entry<String, Future<String>> answer : answers.entrySet()) {
        each.assertThat(answer.getValue().get()).as(answer.getKey()).isEqualTo("57P03");
      }
      each.assertAll();
      assertThat(number(admin, "SELECT count(*) FROM dunlin.nodes")).isEqualTo(3);
    }
  }

  /** The SQLSTATE that a call of the Java client gets, or else its answer. */
  private static String outcomeOf(Request request) throws IOException {
    try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(0))) {
      OutputStream out = socket.getOutputStream();
      Frames.writeStart(out);
      Frames.write(new Request.Hello(Frames.VERSION, Optional.of("eve")).encode(0), out);
      Frames.write(request.encode(1), out);
      WireReader frame;
      do {
        frame = new WireReader(Frames.read(socket.getInputStream(), Frames.RESPONSE_BYTES_MAX));
      } while (frame.readLong() != 1);
      Response response = Response.decode(frame);
      return response instanceof Response.Failed(SqlException error)
          ? error.state()
          : response.toString();
    }
  }
}
