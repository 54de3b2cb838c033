package dev.dunlin.node.http;

import static dev.dunlin.node.http.Caller.LINES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.Login;
import dev.dunlin.node.Credentials;
import dev.dunlin.node.RunningNode;
import dev.dunlin.node.TestCluster;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.cert.CertificateFactory;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Flow;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** HTTP on a cluster with credentials. */
@Timeout(120)
class HttpsTest {
  @TempDir static Path folder;
  private static TestCluster cluster;
  private static Caller stranger;
  private static Caller admin;

  @BeforeAll
  static void start() throws Exception {
    Path credentials = folder.resolve("credentials");
    new Credentials(credentials).create(Instant.now(), Duration.ofDays(365));
    cluster = TestCluster.start(folder, 3, credentials);
    stranger =
        new Caller(
            trusting(credentials.resolve(Login.ROOT_FILE)),
            "https://localhost:" + cluster.port(0),
            List.of());
    admin =
        stranger.as(Login.ADMIN, Login.admin(credentials).jdbcProperties().getProperty("password"));
  }

  @AfterAll
  static void stop() {
    cluster.close();
  }

  @Test
  void aNodeThatCannotCheckALoginStillTellsAScraperThatItIsNotReady() throws Exception {
    admin.sql("CREATE USER scraper PASSWORD 'sesame'");
    cluster.stopAll();
    try (RunningNode _ = RunningNode.start(cluster.options(0), _ -> {})) {
      HttpResponse<String> metrics = stranger.as("scraper", "sesame").get("/metrics");
      assertThat(metrics.statusCode()).isEqualTo(200);
      assertThat(metrics.body()).isEqualTo("dunlin_ready 0.0\n");
    } finally {
      cluster.startStopped();
    }
  }

  @Test
  void onlyHealthNeedsNoLogin() throws Exception {
    Caller plain = Caller.plain(cluster.port(0));
    assertThat(plain.get("/healthz").statusCode()).isEqualTo(200);
    assertThat(stranger.get("/readyz").statusCode()).isEqualTo(200);
    assertThat(plain.attempt("SELECT 1").body()).contains("use https");
    for (Caller caller :
        List.of(
            stranger,
            stranger.as("admin", "wrong"),
            stranger.as("nobody", "x"),
            stranger.with("Authorization", "Basic !"))) {
      HttpResponse<String> response = caller.attempt("SELECT 1");
      assertThat(response.statusCode()).isEqualTo(401);
      assertThat(response.headers().firstValue("www-authenticate")).isPresent();
    }
    assertThat(admin.sql("SELECT current_user")).isEqualTo("[[\"admin\"]]");
  }

  @Test
  void aStrangersOddRequestsGetPlainRefusals() throws Exception {
    assertThat(stranger.as("admin", "\u00ad").attempt("SELECT 1").statusCode()).isEqualTo(401);
    admin.sql("CREATE USER shy PASSWORD '\u00ad'");
    assertThat(stranger.as("shy", "\u00ad").sql("SELECT 1")).isEqualTo("[[1]]");
    Caller wordy = Caller.plain(cluster.port(0));
    for (int header = 0; header < 150; header++) {
      wordy = wordy.with("h" + header, "");
    }
    assertThat(wordy.get("/healthz").statusCode()).isEqualTo(400);
  }

  @Test
  void aWriterLearnsNoStoredValueAndAReaderLogsNothing() throws Exception {
    admin.sql("CREATE TABLE vault (id INT PRIMARY KEY, holder TEXT NOT NULL, pan TEXT)");
    admin.sql("INSERT INTO vault VALUES (1, 'ann', '4111')");
    admin.sql("CREATE USER blind PASSWORD 'secret'; CREATE USER idle PASSWORD 'secret'");
    admin.sql("GRANT INSERT, UPDATE ON vault TO blind; GRANT SELECT ON vault TO idle");
    String merge = "/v1/tables/vault/rows?partial=merge";
    String row = "{\"id\": 1, \"holder\": null}";
    assertThat(admin.post(merge, LINES, row).body()).contains("4111");
    assertThat(stranger.as("blind", "secret").post(merge, LINES, row).body())
        .contains("23502")
        .doesNotContain("4111");
    Caller reader = stranger.as("idle", "secret").with("Idempotency-Key", "k:1");
    assertThat(reader.post("/v1/tables/vault/rows", LINES, "{\"id\": \"bad\"}").statusCode())
        .isEqualTo(403);
  }

  @Test
  void anUploadEndsAtARevokeThoughAGrantFollows() throws Exception {
    admin.sql("CREATE TABLE late (id INT PRIMARY KEY); CREATE USER slow PASSWORD 'secret'");
    admin.sql("GRANT ALL ON late TO slow");
    CompletableFuture<Flow.Subscriber<? super ByteBuffer>> asked = new CompletableFuture<>();
    Caller slow = stranger.as("slow", "secret");
    // The node asks for the body once it has checked the request.
    HttpRequest upload =
        HttpRequest.newBuilder(URI.create(slow.origin() + "/v1/tables/late/rows"))
            .headers(slow.with("Content-Type", LINES).headers().toArray(String[]::new))
            .version(HttpClient.Version.HTTP_1_1)
            .expectContinue(true)
            .POST(BodyPublishers.fromPublisher(asked::complete))
            .build();
    CompletableFuture<HttpResponse<String>> answer =
        slow.client().sendAsync(upload, HttpResponse.BodyHandlers.ofString());
    Flow.Subscriber<? super ByteBuffer> body = asked.get();
    admin.sql("REVOKE UPDATE ON late FROM slow; GRANT UPDATE ON late TO slow");
    BodyPublishers.ofString("{\"id\":1}").subscribe(body);
    assertThat(answer.get().statusCode()).isEqualTo(403);
    assertThat(admin.sql("TABLE late")).isEqualTo("[]");
  }

  @Test
  void grantsAndNewPasswordsHoldAtOnce() throws Exception {
    admin.sql("CREATE TABLE cards (id INT PRIMARY KEY); CREATE USER feed PASSWORD 'pä:ss'");
    Caller feed = stranger.as("feed", "pä:ss");
    String path = "/v1/tables/cards/rows";
    assertThat(feed.post(path, LINES, "{\"x\":1}").statusCode()).isEqualTo(403);
    admin.sql("GRANT INSERT, UPDATE ON cards TO feed");
    assertThat(feed.post(path, LINES, "{\"id\":1}").statusCode()).isEqualTo(200);
    assertThat(feed.post(path, LINES, "{\"id\":1,\"_op\":\"delete\"}").statusCode()).isEqualTo(403);
    assertThat(feed.get("/v1/subscribe/cards").statusCode()).isEqualTo(403);

    feed.sql("ALTER USER feed PASSWORD 'next'");
    assertThat(feed.attempt("SELECT 1").statusCode()).isEqualTo(401);
    admin.sql("GRANT SELECT ON cards TO feed");
    try (Stream<String> events = stranger.as("feed", "next").follow("/v1/subscribe/cards").body()) {
      admin.sql("ALTER USER feed NOLOGIN");
      assertThat(events.toList())
          .contains("event: failure")
          .anyMatch(line -> line.contains("57P01"));
    }
    assertThat(stranger.as("feed", "next").attempt("SELECT 1").statusCode()).isEqualTo(403);
  }

  @Test
  void anEventSourceIsAskedToRetryWhileItsNodeDoesNotKnowItsUser() throws Exception {
    admin.sql("CREATE TABLE news (id INT PRIMARY KEY); CREATE USER reader PASSWORD 'secret'");
    admin.sql("GRANT SELECT ON news TO reader");
    Caller source = stranger.as("reader", "secret").with("Accept", "text/event-stream");
    cluster.stopAll();
    try (RunningNode _ = RunningNode.start(cluster.options(0), _ -> {})) {
      for (Caller caller : List.of(source, source.with("Last-Event-ID", "1"))) {
        HttpResponse<String> response = caller.get("/v1/subscribe/news");
        assertThat(response.statusCode()).isEqualTo(200);
        assertThat(response.headers().firstValue("content-type")).contains("text/event-stream");
        assertThat(response.body()).startsWith("retry: 1000\nevent: failure").contains("57P03");
      }
      assertThat(source.get("/v1/subscribe/news?after=7").body()).endsWith("\nid: 7\n\n");
      assertThat(source.with("Last-Event-ID", "9").get("/v1/subscribe/news?after=7").body())
          .endsWith("\nid: 9\n\n");
      assertThat(stranger.as("reader", "secret").get("/v1/subscribe/news").statusCode())
          .isEqualTo(503);
    } finally {
      cluster.startStopped();
    }
    try (Stream<String> events = source.follow("/v1/subscribe/news").body()) {
      assertThat(events.anyMatch(line -> line.startsWith("id: "))).isTrue();
    }
  }

  private static HttpClient trusting(Path authority) throws Exception {
    KeyStore roots = KeyStore.getInstance("PKCS12");
    roots.load(null, null);
    try (InputStream pem = Files.newInputStream(authority)) {
      roots.setCertificateEntry(
          "ca", CertificateFactory.getInstance("X.509").generateCertificate(pem));
    }
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(roots);
    SSLContext tls = SSLContext.getInstance("TLS");
    tls.init(null, trust.getTrustManagers(), null);
    return HttpClient.newBuilder().sslContext(tls).build();
  }
}
