package dev.dunlin.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.bench.support.Jdbc;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.TableWriter;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A node that returns from a pause runs no write that was sent to it before. */
@Timeout(180)
class PausedNodeTest {
  private static final int KEYS = 40;

  @TempDir Path directory;
  private LocalCluster cluster;

  @BeforeEach
  void start() throws Exception {
    cluster = Run.cluster(directory, 5);
    execute(1, "CREATE TABLE t (id BIGINT PRIMARY KEY, age TEXT)");
    execute(1, "INSERT INTO t SELECT n, 'first' FROM generate_series(0, " + KEYS + ") n");
  }

  @AfterEach
  void stop() throws Exception {
    signal("CONT", 0, 1, 2, 3, 4);
    Run.dunlin("cluster", "stop", "--dir", directory).assertSuccess();
  }

  @Test
  void writesThatWaitedInItsSocketsAreRefused() throws Exception {
    ClientOptions onlyThatNode = ClientOptions.DEFAULT.withLearnsMembers(false);
    DunlinClient client = DunlinClient.connect(List.of(address(0)), onlyThatNode);
    TableWriter table = client.table("t");
    List<Socket> queued = new ArrayList<>();
    try (Connection open = Jdbc.connect(address(0));
        Connection givenUp = Jdbc.connect(address(0));
        Connection batch = Jdbc.connect(address(0));
        Connection reader = Jdbc.connect(address(0))) {
      signal("STOP", 0);
      var _ = table.upsert(0L, "old");
      CompletableFuture<String> waiting = send(open, "UPDATE t SET age = 'old' WHERE id = 1");
      givenUp.setNetworkTimeout(Runnable::run, 500);
      assertThatThrownBy(() -> Jdbc.execute(givenUp, "UPDATE t SET age = 'old' WHERE id = 2"));
      queued.add(post("CREATE TABLE late (id INT PRIMARY KEY)"));
      for (int id = 3; id <= KEYS; id++) {
        queued.add(post("INSERT INTO t VALUES (%d, 'old')".formatted(id)));
      }
      client.abort();
      await(1, "SELECT count(*) FROM dunlin.nodes WHERE up", 4);
      execute(1, "UPDATE t SET age = 'new'");
      execute(1, "CREATE USER ann");
      CompletableFuture<String> unknownUser =
          CompletableFuture.supplyAsync(this::readAsAnn, Thread::startVirtualThread);
      signal("CONT", 0);
      assertThat(unknownUser.get()).isIn("42501", "57P03");
      assertThat(waiting.get()).isEqualTo("57P03");
      assertThat(open.isValid(10)).isFalse();
      for (Socket socket : queued) {
        try (socket) {
          assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
              .startsWith("HTTP/1.1 503");
        }
      }
      checkOnlyNewValuesStay();
      assertThat(Jdbc.number(reader, "SELECT count(*) FROM t")).isEqualTo(KEYS + 1);
      // Two upserts of one key are tried again one by one, which reads first.
      String upsert = "INSERT INTO t VALUES (1, 'old') ON CONFLICT (id) DO UPDATE SET age = 'old';";
      assertThat(send(batch, upsert.repeat(2)).get()).isEqualTo("57P03");
    }
  }

  @Test
  void aWriteThatItHadTakenIsNotSentAfterItsReturn() throws Exception {
    try (Connection connection = Jdbc.connect(address(0))) {
      // With no majority the node takes the write, and keeps it for when the cluster is back.
      signal("STOP", 2, 3, 4);
      await(0, "SELECT count(*) FROM dunlin.nodes WHERE is_self AND NOT ready", 1);
      CompletableFuture<String> taken = send(connection, "INSERT INTO t VALUES (1, 'old')");
      Thread.sleep(Duration.ofMillis(500));
      signal("STOP", 0);
      signal("CONT", 2, 3, 4);
      await(1, "SELECT count(*) FROM dunlin.nodes WHERE up", 4);
      await(1, "SELECT count(*) FROM dunlin.nodes WHERE is_self AND ready", 1);
      execute(1, "UPDATE t SET age = 'new'");
      signal("CONT", 0);

      assertThat(taken.get()).isEqualTo("57P03");
      checkOnlyNewValuesStay();
    }
  }

  private void checkOnlyNewValuesStay() throws Exception {
    await(0, "SELECT count(*) FROM dunlin.nodes WHERE is_self AND ready", 1);
    try (DunlinClient client =
        DunlinClient.connect(List.of(address(0)), ClientOptions.DEFAULT.withLearnsMembers(false))) {
      client.table("t").upsert((long) KEYS, "new").get();
    }
    assertThat(number(1, "SELECT count(*) FROM t WHERE age = 'new'")).isEqualTo(KEYS + 1);
  }

  /** The node does not know her yet, and must not take her for an administrator. */
  private String readAsAnn() {
    try (Connection ann =
        DriverManager.getConnection("jdbc:postgresql://" + address(0) + "/dunlin?user=ann")) {
      return send(ann, "TABLE t").join();
    } catch (SQLException e) {
      return e.getSQLState();
    }
  }

  /** Gives the SQLSTATE. */
  private static CompletableFuture<String> send(Connection connection, String sql) {
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            Jdbc.execute(connection, sql);
            return "00000";
          } catch (SQLException e) {
            return e.getSQLState();
          }
        },
        Thread::startVirtualThread);
  }

  private Socket post(String sql) throws IOException {
    Address node = cluster.nodes().getFirst().address();
    Socket socket = new Socket(node.host(), node.port());
    String request =
        "POST /v1/sql HTTP/1.1\r\nHost: %s\r\nConnection: close\r\nContent-Type: application/sql\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(node, sql.length(), sql);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private void signal(String name, int... nodes) throws Exception {
    for (int node : nodes) {
      Run.signal(name, cluster.nodes().get(node));
    }
  }

  private void await(int node, String query, long wanted) throws Exception {
    while (number(node, query) != wanted) {
      Thread.sleep(50);
    }
  }

  private long number(int node, String query) throws SQLException {
    try (Connection connection = Jdbc.connect(address(node))) {
      return Jdbc.number(connection, query);
    }
  }

  private void execute(int node, String sql) throws SQLException {
    try (Connection connection = Jdbc.connect(address(node))) {
      Jdbc.execute(connection, sql);
    }
  }

  private String address(int node) {
    return cluster.nodes().get(node).address().toString();
  }
}
