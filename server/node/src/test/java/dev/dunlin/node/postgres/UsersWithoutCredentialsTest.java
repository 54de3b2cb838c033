package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.error;
import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static dev.dunlin.node.postgres.SqlCluster.stateOf;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.protocol.Frames;
import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.WireReader;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.util.Base64;
import java.util.Optional;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** With no credentials, a client that names a user has only that user's rights. */
@Timeout(120)
class UsersWithoutCredentialsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  @BeforeAll
  static void define() throws Exception {
    // Until there is a user, any name will do, and the session that creates the first goes on.
    try (Connection admin = CLUSTER.connect(0, "&user=me")) {
      run(admin, "CREATE TABLE t (k INT PRIMARY KEY)");
      run(admin, "CREATE USER bob");
      run(admin, "CREATE USER eve");
      run(admin, "CREATE USER ann");
    }
  }

  @Test
  void aMistypedNameIsRefused() throws Exception {
    for (int node = 0; node < 3; node++) {
      int place = node;
      assertThat(error(() -> CLUSTER.connect(place, "&user=bbo")).toString())
          .contains("role \"bbo\" does not exist");
    }
    try (Socket socket = greet("bbo")) {
      assertThat(refusalOf(socket, 0)).isEqualTo("28000");
    }
    assertThat(statusOfSelect("bbo")).isEqualTo(403);
  }

  @Test
  void anyoneMayCallAFunctionWhichReadsWithTheCallersRights() throws Exception {
    try (Connection admin = CLUSTER.connect(0);
        Connection ann = CLUSTER.connect(0, "&user=ann")) {
      run(admin, "CREATE FUNCTION plus_one(x INT) RETURNS INT RETURN x + 1");
      run(admin, "CREATE FUNCTION rows_of_t() RETURNS BIGINT RETURN (SELECT count(*) FROM t)");

      assertThat(rows(ann, "SELECT plus_one(3)")).isEqualTo(rows(admin, "SELECT 4"));
      assertThat(stateOf(ann, "SELECT rows_of_t()")).isEqualTo("42501");
    }
  }

  @Test
  void aDroppedUserDoesNotBecomeAnAdministrator() throws Exception {
    try (Connection admin = CLUSTER.connect(0)) {
      run(admin, "CREATE USER gone");
      run(admin, "DROP USER gone");
      for (int attempt = 0; attempt < 20; attempt++) {
        assertThat(error(() -> CLUSTER.connect(1, "&user=gone")).getSQLState()).isEqualTo("28000");
      }
      try (Socket socket = greet("gone")) {
        assertThat(refusalOf(socket, 0)).isEqualTo("28000");
      }

      run(admin, "CREATE USER gone");
      try (Connection again = CLUSTER.connect(0, "&user=gone")) {
        assertThat(stateOf(again, "TABLE t")).isEqualTo("42501");
      }
    }
  }

  @Test
  void aRevokeReachesAnOpenSession() throws Exception {
    try (Connection stranger = CLUSTER.connect(0);
        Connection bob = CLUSTER.connect(1, "&user=bob")) {
      run(stranger, "GRANT SELECT ON t TO bob");
      assertThat(rows(bob, "SELECT count(*) FROM t")).containsExactly("0");
      assertThat(stateOf(bob, "DROP TABLE t")).isEqualTo("42501");
      run(stranger, "REVOKE SELECT ON t FROM bob");
      assertThat(stateOf(bob, "SELECT count(*) FROM t")).isEqualTo("42501");
      run(stranger, "ALTER USER bob NOLOGIN");
      assertThat(error(() -> CLUSTER.connect(2, "&user=bob")).getSQLState()).isEqualTo("28000");
    }
  }

  @Test
  void httpNamesItsUserByBasicAuthentication() throws Exception {
    assertThat(statusOfSelect("eve")).isEqualTo(403);
    assertThat(statusOfSelect("admin")).isEqualTo(200);
  }

  @Test
  void theJavaClientNamesItsUserInItsHello() throws Exception {
    try (Socket socket = greet("eve")) {
      Frames.write(new Request.Status().encode(1), socket.getOutputStream());
      assertThat(refusalOf(socket, 1)).isEqualTo("42501");
    }
  }

  @Test
  void anIdleJavaClientIsToldWhyItsConnectionEnds() throws Exception {
    try (Connection admin = CLUSTER.connect(0)) {
      run(admin, "CREATE USER idle");
      try (Socket socket = greet("idle")) {
        Frames.write(new Request.Status().encode(1), socket.getOutputStream());
        assertThat(refusalOf(socket, 1)).isEqualTo("42501");
        run(admin, "DROP USER idle");
        assertThat(refusalOf(socket, 0)).isEqualTo("57P01");
      }
    }
  }

  private static Socket greet(String user) throws IOException {
    Socket socket = new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(0));
    Frames.writeStart(socket.getOutputStream());
    Frames.write(
        new Request.Hello(Frames.VERSION, Optional.of(user)).encode(0), socket.getOutputStream());
    return socket;
  }

  private static String refusalOf(Socket socket, long call) throws IOException {
    while (true) {
      WireReader frame =
          new WireReader(Frames.read(socket.getInputStream(), Frames.RESPONSE_BYTES_MAX));
      if (frame.readLong() == call) {
        return ((Response.Failed) Response.decode(frame)).error().state();
      }
    }
  }

  private static int statusOfSelect(String user) throws Exception {
    String login = Base64.getEncoder().encodeToString((user + ":").getBytes(UTF_8));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + CLUSTER.port(0) + "/v1/sql"))
                  .header("Authorization", "Basic " + login)
                  .header("Content-Type", "application/sql")
                  .POST(HttpRequest.BodyPublishers.ofString("SELECT * FROM t"))
                  .build(),
              HttpResponse.BodyHandlers.discarding())
          .statusCode();
    }
  }
}
