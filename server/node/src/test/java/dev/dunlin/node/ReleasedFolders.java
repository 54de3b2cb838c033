package dev.dunlin.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The folders that released builds have written, and what those builds answered. */
final class ReleasedFolders {
  private ReleasedFolders() {}

  /** A folder names its node's address, so test runs on one machine take turns at the ports. */
  static FileChannel lockPorts(String name) throws IOException {
    FileChannel ports =
        FileChannel.open(
            Path.of(System.getProperty("java.io.tmpdir"), "dunlin-" + name + ".lock"),
            CREATE,
            WRITE);
    var _ = ports.lock();
    return ports;
  }

  static void unzip(String resource, Path directory) throws IOException {
    try (ZipInputStream zip = new ZipInputStream(open(resource))) {
      for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
        Path path = directory.resolve(entry.getName());
        if (entry.isDirectory()) {
          Files.createDirectories(path);
        } else {
          Files.copy(zip, path);
        }
      }
    }
  }

  /** The folders then stand for ones that are upgraded where they were, and not for copies. */
  static void unzipInPlace(String resource, Path directory) throws IOException {
    unzip(resource, directory);
    for (int node = 0; node < 3; node++) {
      Files.delete(directory.resolve("node-" + node, "original"));
    }
  }

  /** An interrupted upgrade has logged its level, and has the old tail in no checkpoint yet. */
  static TestCluster upgrade(Path directory, List<Address> nodes, boolean isInterrupted)
      throws IOException, InterruptedException {
    try (Stream<Path> folders = Files.list(directory)) {
      for (Path folder : folders.toList()) {
        if (FolderCopies.isCopy(folder)) {
          FolderCopies.accept(folder, true, false);
        }
      }
    }
    TestCluster cluster = TestCluster.open(directory, nodes);
    if (isInterrupted) {
      cluster.stopAll();
      cluster.startStopped();
    }
    return cluster;
  }

  static void checkAnswers(Statement sql, String resource) throws IOException, SQLException {
    sql.execute("SET TIME ZONE 'UTC'");
    Map<String, List<String>> answers = answers(resource);
    for (String query : answers.keySet()) {
      assertThat(rows(sql, query))
          .as(query)
          .containsExactlyInAnyOrderElementsOf(answers.get(query));
    }
  }

  /** The rows of each query. */
  static Map<String, List<String>> answers(String resource) throws IOException {
    Map<String, List<String>> answers = new LinkedHashMap<>();
    try (InputStream in = open(resource)) {
      String text = new String(in.readAllBytes(), UTF_8);
      for (String section : text.substring("# ".length()).split("\n# ", -1)) {
        List<String> lines = section.lines().toList();
        answers.put(lines.getFirst(), lines.subList(1, lines.size()));
      }
    }
    return answers;
  }

  /** Each row as {@code psql -At} prints it. */
  static List<String> rows(Statement sql, String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (ResultSet result = sql.executeQuery(query)) {
      while (result.next()) {
        StringJoiner row = new StringJoiner("|");
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          row.add(Objects.toString(result.getString(column), ""));
        }
        rows.add(row.toString());
      }
    }
    return rows;
  }

  static void assertEqualsItsQuery(Statement sql, String view) throws SQLException {
    String query =
        rows(sql, "SELECT sql FROM dunlin.queries WHERE name = '" + view + "'").getFirst();
    assertThat(rows(sql, "TABLE " + view))
        .as(view)
        .containsExactlyInAnyOrderElementsOf(rows(sql, query));
  }

  static void assertFails(Statement sql, String statement, String state) {
    assertThatThrownBy(() -> sql.execute(statement), statement)
        .isInstanceOfSatisfying(
            SQLException.class, e -> assertThat(e.getSQLState()).as(statement).isEqualTo(state));
  }

  static String post(int port, String user, String table, String key, String lines)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://127.0.0.1:" + port + "/v1/tables/" + table + "/rows"))
            .header("Content-Type", "application/x-ndjson")
            .header("Idempotency-Key", key)
            .header(
                "Authorization",
                "Basic " + Base64.getEncoder().encodeToString((user + ":").getBytes(UTF_8)))
            .POST(BodyPublishers.ofString(lines))
            .build();
    try (HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, BodyHandlers.ofString()).body();
    }
  }

  private static InputStream open(String resource) {
    return ReleasedFolders.class.getResourceAsStream(resource);
  }
}
