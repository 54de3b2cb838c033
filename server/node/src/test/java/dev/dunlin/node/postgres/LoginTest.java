package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.rows;
import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.ongres.scram.client.ScramClient;
import com.ongres.scram.common.util.TlsServerEndpoint;
import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.Login;
import dev.dunlin.client.TableWriter;
import dev.dunlin.core.SqlState;
import dev.dunlin.node.Credentials;
import dev.dunlin.serve.login.Logins;
import dev.dunlin.serve.login.ScramExchange;
import dev.dunlin.serve.login.Verifier;
import java.io.BufferedReader;
import java.io.Writer;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Clients of a cluster with credentials: those that have the right ones, and those that do not. */
@Timeout(120)
class LoginTest {
  @RegisterExtension static final SqlCluster CLUSTER = SqlCluster.secured();

  private static final Duration WAIT = Duration.ofSeconds(30);

  @TempDir Path folder;

  @Test
  void jdbcLogsInWithAndWithoutBindingAndByEitherWayIntoTls() throws Exception {
    for (String options :
        List.of(
            "sslmode=verify-full",
            "channelBinding=disable",
            "sslNegotiation=direct",
            "gssEncMode=prefer")) {
      try (Connection db =
          DriverManager.getConnection(url() + "?" + options, CLUSTER.admin().jdbcProperties())) {
        assertThat(rows(db, "SELECT current_user")).containsExactly("admin");
      }
    }
  }

  @Test
  void aWrongPasswordAndAnUnknownUserGetTheSameAnswer() {
    for (String user : List.of("admin", "nobody")) {
      Login wrong = new Login(user, "wrong", CLUSTER.credentials().resolve(Login.ROOT_FILE));
      String refusal = "password authentication failed for user \"" + user + "\"";
      assertThatThrownBy(() -> CLUSTER.connect(0, wrong)).hasMessageContaining(refusal);
      assertThatThrownBy(() -> DunlinClient.status(address(), Optional.of(wrong), WAIT))
          .hasMessage(refusal);
    }
  }

  @Test
  void guessesWaitAndTheAdministratorStillLogsIn() throws Exception {
    Login wrong = new Login("guessed", "wrong", CLUSTER.credentials().resolve(Login.ROOT_FILE));
    long start = System.nanoTime();
    for (int guess = 0; guess < 16; guess++) {
      assertThatThrownBy(() -> CLUSTER.connect(0, wrong))
          .hasMessageContaining("authentication failed");
    }
    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .isGreaterThanOrEqualTo(Duration.ofSeconds(6));
    try (Connection admin = CLUSTER.connect(0, CLUSTER.admin())) {
      assertThat(rows(admin, "SELECT 1")).containsExactly("1");
    }
  }

  @Test
  void aClientWithoutTlsIsToldWhatItNeeds() {
    assertThatThrownBy(() -> CLUSTER.connect(0, "&sslmode=disable"))
        .hasMessageContaining("needs TLS and a password");
    assertThatThrownBy(() -> DunlinClient.status(address(), Optional.empty(), WAIT))
        .hasMessageContaining("needs TLS and a password");
  }

  @Test
  void aClientDoesNotLogInToAnotherCluster() throws Exception {
    new Credentials(folder).create(Instant.now(), Duration.ofDays(1));
    Login other = Login.admin(folder);
    assertThatThrownBy(() -> DunlinClient.status(address(), Optional.of(other), WAIT))
        .hasMessageContaining("is of another cluster");
    assertThatThrownBy(() -> CLUSTER.connect(0, other)).hasMessageContaining("SSL error");
  }

  @Test
  void theJavaClientWritesManyRecordsOfTls() throws Exception {
    try (Connection db = CLUSTER.connect(1, CLUSTER.admin());
        DunlinClient client =
            DunlinClient.connect(
                List.of(address()), ClientOptions.DEFAULT.withLogin(CLUSTER.admin()))) {
      run(db, "CREATE TABLE notes (id INT PRIMARY KEY, body TEXT)");
      TableWriter notes = client.table("notes");
      for (int id = 0; id < 2000; id++) {
        var _ = notes.upsert(id, "x".repeat(id));
      }
      client.flush();
      assertThat(rows(db, "SELECT count(*), sum(length(body)) FROM notes"))
          .containsExactly("2000|1999000");
    }
  }

  @Test
  void psqlAndJdbcCancel() throws Exception {
    try (Connection db = CLUSTER.connect(0, CLUSTER.admin());
        Statement statement = db.createStatement()) {
      run(db, "CREATE TABLE watched (id INT PRIMARY KEY)");
      // psql holds its output back in a pipe, so the snapshot has to fill the buffer.
      run(db, "INSERT INTO watched SELECT * FROM generate_series(1, 2000)");
      statement.setQueryTimeout(1);
      assertThat(SqlCluster.error(() -> statement.execute("SUBSCRIBE watched")).getSQLState())
          .isEqualTo(SqlState.CANCELED);
    }
    Process psql = CLUSTER.client("psql", "-X", "-c", "COPY (SUBSCRIBE watched) TO STDOUT").start();
    try (BufferedReader output = psql.inputReader()) {
      assertThat(output.readLine()).contains("insert");
      new ProcessBuilder("sh", "-c", "kill -INT " + psql.pid()).start().waitFor();
      assertThat(output.readAllAsString()).contains("canceling statement due to user request");
    } finally {
      psql.destroy();
    }
  }

  @Test
  void psqlSetsAPasswordAndLogsInWithIt() throws Exception {
    // With no terminal of its own, psql reads the password from its input.
    Process setting =
        CLUSTER
            .client("setsid", "psql", "-X", "-c", "CREATE USER ann", "-c", "\\password ann")
            .start();
    try (Writer input = setting.outputWriter()) {
      input.write("sesame\nsesame\n");
    }
    try (BufferedReader output = setting.inputReader()) {
      assertThat(output.readAllAsString()).doesNotContain("ERROR");
    }
    ProcessBuilder asAnn = CLUSTER.client("psql", "-XAt", "-U", "ann", "-c", "SELECT current_user");
    asAnn.environment().put("PGPASSWORD", "sesame");
    try (BufferedReader output = asAnn.start().inputReader()) {
      assertThat(output.readAllAsString()).isEqualTo("ann\n");
    }
  }

  @Test
  void aLoginThatIsBoundToAnotherCertificateOrWasDowngradedFails() throws Exception {
    Logins logins = new Logins(CLUSTER.nodes().database(0), Optional.of(Verifier.of("root")));
    byte[] ours = {1};
    ScramClient client =
        ScramClient.builder()
            .advertisedMechanisms(List.of(ScramExchange.BOUND))
            .username("*")
            .password("root".toCharArray())
            .channelBinding(TlsServerEndpoint.TLS_SERVER_END_POINT, new byte[] {2})
            .build();
    ScramExchange relayed =
        logins.begin(
            "admin",
            InetAddress.getLoopbackAddress(),
            ScramExchange.BOUND,
            client.clientFirstMessage().toString(),
            ours);
    client.serverFirstMessage(relayed.challenge());
    assertThatThrownBy(() -> relayed.finish(client.clientFinalMessage().toString()))
        .hasMessageContaining("binding check failed");
    assertThatThrownBy(() ->
            logins.begin(
                "admin",
                InetAddress.getLoopbackAddress(),
                ScramExchange.UNBOUND,
                "y,,n=,r=abc",
                ours))
        .hasMessageContaining("negotiation error");
    assertThatThrownBy(() ->
            logins.begin(
                "admin", InetAddress.getLoopbackAddress(), ScramExchange.UNBOUND, "n,,", ours))
        .hasMessageContaining("malformed");
  }

  @Test
  void silentConnectionsTakeNoPlaceFromUsers() throws Exception {
    List<Socket> silent = new ArrayList<>();
    try (Connection before = CLUSTER.connect(2, CLUSTER.admin())) {
      while (silent.size() < 1100) {
        silent.add(new Socket(InetAddress.getLoopbackAddress(), CLUSTER.port(2)));
      }
      assertThat(silent.getFirst().getInputStream().read()).isNegative();
      try (Connection after = CLUSTER.connect(2, CLUSTER.admin())) {
        run(after, "CREATE TABLE crowded AS SELECT 1 AS one");
      }
      assertThat(rows(before, "TABLE crowded")).containsExactly("1");
    } finally {
      for (Socket socket : silent) {
        socket.close();
      }
    }
  }

  private static String address() {
    return CLUSTER.nodes().addresses().getFirst();
  }

  private static String url() {
    return "jdbc:postgresql://" + address() + "/shop";
  }
}
