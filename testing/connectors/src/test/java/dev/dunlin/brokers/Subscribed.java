package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.Main;
import dev.dunlin.testkit.PostgresServer;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * A new database in PostgreSQL, and a cluster that follows it. In statements, {@code @} stands for
 * a name of the test's own, and two of them for the sign itself.
 */
final class Subscribed {
  private final PostgresServer server;
  private final Map<String, String> login;
  private final String name;
  volatile LocalCluster cluster;

  /** The node that statements go to. */
  volatile int gateway;

  Subscribed(PostgresServer server, LocalCluster cluster, String name) throws SQLException {
    this.server = server;
    this.cluster = cluster;
    this.name = name;
    try (Connection connection = server.connect()) {
      login = server.environment(connection);
    }
  }

  static LocalCluster startCluster(Path directory, int nodes, int heapMegabytes) throws Exception {
    dunlin(
        "cluster",
        "start",
        "--dir=" + directory,
        "--port=0",
        "--nodes=" + nodes,
        "--cores-per-node=1",
        "--memory-per-node=" + heapMegabytes + "m");
    return LocalCluster.open(directory);
  }

  static void dunlin(String... arguments) {
    assertThat(Main.commandLine().execute(arguments)).isZero();
  }

  String login(String variable) {
    return login.get(variable);
  }

  String named(String text) {
    return Pattern.compile("@@?")
        .matcher(text)
        .replaceAll(sign -> sign.group().equals("@") ? name : "@");
  }

  /** It sees a commit only once that is in the WAL, as a subscription does. */
  Connection connectThere() throws SQLException {
    Connection connection = server.open(login("PGDATABASE"));
    Rig.rows(connection, "SET synchronous_commit = on");
    return connection;
  }

  List<String> there(String sql) throws SQLException {
    try (Connection connection = connectThere()) {
      return Rig.rows(connection, named(sql));
    }
  }

  List<String> here(String sql) throws SQLException {
    return hereAs("admin", sql);
  }

  Connection connectHere(String user) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://%s/dunlin?socketTimeout=90&user=%s"
            .formatted(cluster.addresses().get(gateway), named(user)));
  }

  /** A transaction is sent again if another test's migration of its own table has refused it. */
  List<String> hereAs(String user, String sql) throws SQLException {
    for (int tries = 1; ; tries++) {
      try (Connection connection = connectHere(user)) {
        return Rig.rows(connection, named(sql));
      } catch (SQLException error) {
        boolean hasMetMigration =
            "40001".equals(error.getSQLState())
                && error.getMessage().contains("a relation was altered by another statement");
        if (!hasMetMigration
            || !sql.startsWith("BEGIN")
            || !sql.endsWith("COMMIT")
            || tries == 10) {
          throw error;
        }
      }
    }
  }

  String metrics() throws Exception {
    URI address = URI.create("http://" + cluster.addresses().get(gateway) + "/metrics");
    try (InputStream text = address.toURL().openStream()) {
      return new String(text.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  /** Returns the body of the answer. */
  String post(String path, String lines) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create("http://" + cluster.addresses().get(gateway) + named(path)))
            .header("Content-Type", "application/x-ndjson")
            .POST(HttpRequest.BodyPublishers.ofString(lines))
            .build();
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  void subscribe(String tables) throws SQLException {
    there("CREATE PUBLICATION p FOR TABLE %s WITH (publish_via_partition_root)".formatted(tables));
    subscribeToExisting(tables);
  }

  /** To the publication {@code p}, which has these tables. */
  void subscribeToExisting(String tables) throws SQLException {
    // It has only the rights that the manual asks for.
    there("CREATE USER @ REPLICATION PASSWORD 'a b'; GRANT SELECT ON %s TO @".formatted(tables));
    createSubscription("");
  }

  void createSubscription(String condition) throws SQLException {
    here(
        "CREATE SUBSCRIPTION %s @_s CONNECTION 'host=%s port=%s dbname=%s user=@ password=''a b''' PUBLICATION p"
            .formatted(condition, login("PGHOST"), login("PGPORT"), login("PGDATABASE")));
  }

  /** Into the table of the relation's name. */
  void sinkToTable(String relation, String more) throws SQLException {
    here(sinkStatement("@_s", relation, more));
  }

  String sinkStatement(String sink, String relation, String more) {
    return "CREATE SINK %s FROM %s WITH (database = '%s:%s/%s', database_username = '%s', database_password = '%s', database_table = '%2$s'%s)"
        .formatted(
            sink,
            relation,
            login("PGHOST"),
            login("PGPORT"),
            login("PGDATABASE"),
            login("PGUSER"),
            login("PGPASSWORD"),
            more);
  }

  /** {@code error} is a part of the last error. */
  void awaitSink(String sink, String state, String error) throws Exception {
    String query =
        "SELECT CASE WHEN state = '%s' AND coalesce(last_error, '') LIKE '%%%s%%' THEN state ELSE concat(state, ': ', last_error) END FROM dunlin.sinks WHERE name = '%s'"
            .formatted(state, error, sink);
    Rig.await(() -> here(query), List.of(state));
  }

  /** A failure shows the subscription's last error too. */
  void awaitSame(String query) throws Exception {
    List<String> expected = there(query);
    Rig.await(
        () -> {
          List<String> rows = here(query);
          return rows.equals(expected) ? rows : List.of(rows, status());
        },
        expected);
  }

  /** {@code error} is a pattern of LIKE for a part of the last error. */
  void awaitState(String state, String error) throws Exception {
    String query =
        "SELECT state FROM dunlin.subscriptions WHERE name = '@_s' AND coalesce(last_error, '') LIKE '%%%s%%'"
            .formatted(error);
    Rig.await(() -> here(query).equals(List.of(state)) ? state : status(), state);
  }

  private List<String> status() throws SQLException {
    return here("SELECT state, last_error FROM dunlin.subscriptions WHERE name = '@_s'");
  }
}
