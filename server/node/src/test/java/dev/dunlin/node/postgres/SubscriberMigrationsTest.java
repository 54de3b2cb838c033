package dev.dunlin.node.postgres;

import static dev.dunlin.node.postgres.SqlCluster.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.client.ClientOptions;
import dev.dunlin.client.DunlinClient;
import dev.dunlin.client.JavaValues;
import dev.dunlin.client.Subscriber;
import dev.dunlin.core.Changes;
import dev.dunlin.core.SqlException;
import dev.dunlin.node.CuttingProxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Every way to subscribe meets every kind of migration, while connected and across a resume. */
@Timeout(120)
class SubscriberMigrationsTest {
  @RegisterExtension static final SqlCluster CLUSTER = new SqlCluster();

  /** A row's second column, or null for progress. */
  private record Event(long version, String value) {}

  private interface Stream {
    Event next() throws Exception;
  }

  private interface Way {
    Stream open(String name, OptionalLong after) throws Exception;
  }

  private final List<AutoCloseable> opened = new ArrayList<>();
  private Connection db;

  @BeforeEach
  void createRelations() throws SQLException {
    db = closedLater(CLUSTER.connect(0));
    run(db, "DROP TABLE IF EXISTS t, u, aside CASCADE");
    run(
        db,
        """
        CREATE TABLE t (id INT PRIMARY KEY, n INT, m INT NOT NULL DEFAULT 0, a NUMERIC(6, 2), code VARCHAR(2), wide NUMERIC(18, 2));
        CREATE TABLE u (id INT PRIMARY KEY, n INT)\
        """);
  }

  @AfterEach
  void closeAll() throws Exception {
    for (AutoCloseable each : opened.reversed()) {
      each.close();
    }
  }

  /**
   * Each outcome is the second column of the row that is written afterwards, or an error. They are
   * those of an open stream, of a resume by the later name, and of a Java client that reconnects.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          t | aside | ALTER TABLE t RENAME TO aside                                          | aside VALUES (1, 7)      | 7     | 7          | 7
          t | t     | ALTER TABLE t RENAME TO aside & ALTER TABLE aside RENAME TO t          | t VALUES (1, 7)          | 7     | 7          | 7
          t | t     | ALTER TABLE t RENAME TO aside; ALTER TABLE u RENAME TO t               | t VALUES (1, 7)          | 42804 | 72000      | 42804
          t | aside | ALTER TABLE t RENAME TO aside & ALTER TABLE u RENAME TO t              | aside VALUES (1, 7)      | 42804 | 7          | 42804
          t | t     | ALTER TABLE t RENAME TO aside & CREATE TABLE t (id INT, n INT)         | t VALUES (1, 7)          | 42804 | 72000      | 42804
          t | t     | DROP TABLE t & ALTER TABLE u RENAME TO t                               | t VALUES (1, 7)          | 42P01 | 72000      | 42P01
          v | v     | ALTER TABLE v RENAME TO x; ALTER TABLE w RENAME TO v                   | u VALUES (1, 7)          | 42804 | 72000      | 42804
          v | v     | DROP MATERIALIZED VIEW v; ALTER TABLE w RENAME TO v                    | u VALUES (1, 7)          | 42P01 | 72000      | 42P01
          v | v     | CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, ARRAY[-n] n FROM u | u VALUES (1, 7)          | -7    | -7         | -7
          v | v     | CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, ARRAY[n > 0] n FROM u | u VALUES (1, 7)       | 42804 | 42804      | 42804
          t | t     | ALTER TABLE t RENAME n TO k                                            | t VALUES (1, 7)          | 7     | 7          | 7
          t | t     | ALTER TABLE t ADD k INT DEFAULT 1                                      | t VALUES (1, 7)          | 7     | 7          | 7
          t | t     | ALTER TABLE t ALTER n TYPE BIGINT                                      | t VALUES (1, 5000000000) | 42804 | 5000000000 | 42804
          t | t     | ALTER TABLE t DROP m                                                   | t VALUES (1, 7)          | 42804 | 7          | 42804
          u | u     | ALTER TABLE u DROP n & ALTER TABLE u ADD n INT                         | u VALUES (1, 7)          | 42804 | 72000      | 42804
          u | u     | ALTER TABLE u ADD k INT & ALTER TABLE u DROP n & ALTER TABLE u RENAME k TO n | u VALUES (1, 7)    | 42804 | 72000      | 42804
          t | t     | ALTER TABLE t RENAME n TO k & ALTER TABLE t RENAME m TO n              | t VALUES (1, 7)          | 42804 | 72000      | 72000
          """)
  void aSubscriberGoesOnOnlyWithWhatItKnew(
      String name,
      String laterName,
      String requests,
      String insert,
      String whileOpen,
      String onResume,
      String onReconnect)
      throws Exception {
    if (name.equals("v")) {
      run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, ARRAY[n] AS n FROM u");
      run(db, "CREATE MATERIALIZED VIEW w AS SELECT id, ARRAY[n + 1] AS n FROM u");
    }
    // Changes are kept only for a relation that has had a subscriber.
    var _ = sql("", name.equals("v") ? "w" : "u").next();
    DunlinClient direct = closedLater(DunlinClient.connect(CLUSTER.nodes().addresses()));
    Map<String, Way> ways =
        Map.of(
            "text", (relation, after) -> sql("", relation + clause(" AFTER ", after)),
            "binary",
                (relation, after) ->
                    sql(
                        "&prepareThreshold=-1",
                        relation + " WHERE id > 0" + clause(" AFTER ", after)),
            "HTTP", this::http,
            "Java", (relation, after) -> java(direct, relation, after));
    Map<String, Stream> streams = new LinkedHashMap<>();
    long version = 0;
    for (Map.Entry<String, Way> way : ways.entrySet()) {
      streams.put(way.getKey(), way.getValue().open(name, OptionalLong.empty()));
      version = streams.get(way.getKey()).next().version();
    }
    CuttingProxy link = closedLater(new CuttingProxy(CLUSTER.port(2)));
    Stream reconnecting = cutOff(link, name);

    for (String request : requests.split("&", -1)) {
      run(db, request);
    }
    run(db, "INSERT INTO " + insert);
    long written = SqlCluster.number(db, "SHOW last_version");
    link.setCut(false);

    OptionalLong after = OptionalLong.of(version);
    for (String way : ways.keySet()) {
      assertThat(outcome(() -> streams.get(way), written)).as(way).isEqualTo(whileOpen);
      assertThat(outcome(() -> ways.get(way).open(laterName, after), written))
          .as(way + ", resumed")
          .isEqualTo(onResume);
    }
    assertThat(outcome(() -> reconnecting, written)).isEqualTo(onReconnect);
  }

  /** The view has had the values 7 and 8 before these requests, and has 9 after them. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          v | REPLACE v AS SELECT id, n, n AS m FROM u                                     | 7 8 42804
          v | REPLACE v AS SELECT n::text AS label FROM u                                  | 7 8 42804
          v | REPLACE v AS SELECT id, n % 8 AS n FROM u & REPLACE v AS SELECT id FROM u      | 7 8 0 42804
          v | REPLACE v AS SELECT id FROM u & REPLACE v AS SELECT id, n FROM u             | 7 8 42804
          v | BEGIN & REPLACE v AS SELECT id FROM u & CREATE TABLE aside (id INT) & COMMIT | 7 8 42804
          v | ALTER TABLE u ALTER n TYPE BIGINT                                            | 7 8 42804
          w | REPLACE v AS SELECT id FROM u & ALTER TABLE v RENAME TO w                    | 7 8 42804
          w | ALTER TABLE v RENAME TO w & REPLACE w AS SELECT id FROM u                    | 7 8 42804
          """)
  void aResumeGetsTheVersionsBeforeOtherColumns(String laterName, String requests, String expected)
      throws Exception {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM u");
    long version = sql("", "v").next().version();
    CuttingProxy link = closedLater(new CuttingProxy(CLUSTER.port(2)));
    Stream reconnecting = cutOff(link, "v");
    run(db, "INSERT INTO u VALUES (1, 7)");
    assertThat(SqlCluster.rows(db, "SELECT n FROM v")).containsExactly("7");
    run(db, "INSERT INTO u VALUES (2, 8)");
    for (String request : requests.split("&", -1)) {
      run(db, request.replace("REPLACE", "CREATE OR REPLACE MATERIALIZED VIEW"));
    }
    run(db, "INSERT INTO u VALUES (3, 9)");
    link.setCut(false);

    OptionalLong after = OptionalLong.of(version);
    DunlinClient direct = closedLater(DunlinClient.connect(CLUSTER.nodes().addresses()));
    String resume = laterName + " WHERE id > 0 AFTER " + version;
    Map<String, Callable<Stream>> ways =
        Map.of(
            "text", () -> sql("", resume),
            "binary", () -> sql("&prepareThreshold=-1", resume),
            "parameter", () -> sql("", laterName + " AFTER ?", version),
            "HTTP", () -> http(laterName, after),
            "Java", () -> java(direct, laterName, after),
            "reconnection", () -> reconnecting);
    for (Map.Entry<String, Callable<Stream>> way : ways.entrySet()) {
      assertThat(valuesToTheEnd(way.getValue()))
          .as(way.getKey())
          .containsExactly(expected.split(" "));
    }
  }

  @Test
  void aResumeThatCannotGetTheVersionsBeforeOtherColumnsIsToldSo() throws Exception {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, n FROM u");
    run(db, "CREATE MATERIALIZED VIEW unwatched AS SELECT id, n FROM u");
    long version = sql("", "v").next().version();
    run(db, "INSERT INTO u VALUES (1, 7)");
    run(db, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM u");
    run(db, "CREATE OR REPLACE MATERIALIZED VIEW unwatched AS SELECT id FROM u");
    assertThat(valuesToTheEnd(() -> sql("", "unwatched AFTER " + version)))
        .containsExactly("72000");
    // This driver has the statement described before it sends the version.
    assertThat(valuesToTheEnd(() -> sql("&prepareThreshold=-1", "v AFTER ?", version)))
        .containsExactly("72000");
    run(db, "DROP TABLE t; ALTER TABLE v RENAME TO t");
    opened.add(() -> run(db, "DROP MATERIALIZED VIEW t"));
    assertThat(valuesToTheEnd(() -> sql("", "t AFTER " + version))).containsExactly("72000");
  }

  @ParameterizedTest
  @CsvSource({
    "'id, n FROM u', v, 7 42804",
    "'id, sum(n) FROM u WHERE 70 / n > 0 GROUP BY id', 'v, u', 7 42804",
    "'id, sum(n) FROM u WHERE 70 / n > 0 GROUP BY id', v, 72000"
  })
  void aUserGetsThoseVersionsUnlessTheyMayShowHiddenRows(
      String query, String granted, String expected) throws Exception {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT " + query);
    run(db, "CREATE USER ann; GRANT SELECT ON %s TO ann".formatted(granted));
    opened.add(() -> run(db, "DROP TABLE u CASCADE; DROP USER ann"));
    long version = sql("&user=ann", "v").next().version();
    run(db, "INSERT INTO u VALUES (1, 7)");
    run(db, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id FROM u");
    assertThat(valuesToTheEnd(() -> sql("&user=ann", "v AFTER " + version)))
        .containsExactly(expected.split(" "));
  }

  /** Its program would otherwise pass a later version to subscribeAfter, under the old name. */
  @Test
  void aJavaSubscriberEndsWhenItsFirstNameIsTakenThoughItHasReconnected() throws Exception {
    CuttingProxy link = closedLater(new CuttingProxy(CLUSTER.port(2)));
    Stream stream = cutOff(link, "t");
    run(db, "ALTER TABLE t RENAME TO aside");
    for (int id = 1; id <= 2; id++) {
      link.setCut(false);
      assertThat(outcomeAfter("INSERT INTO aside VALUES (%d, 7)".formatted(id), stream))
          .isEqualTo("7");
      link.setCut(true);
    }
    link.setCut(false);
    run(db, "CREATE TABLE t (id INT PRIMARY KEY, n INT)");
    assertThat(outcomeAfter("INSERT INTO aside VALUES (3, 8)", stream)).isEqualTo("42804");
  }

  @ParameterizedTest
  @CsvSource({"ALTER TABLE t DROP m", "ALTER TABLE t ALTER n TYPE BIGINT"})
  void aJavaSubscriberReconnectsToATableThatWasMigratedBeforeIt(String migration) throws Exception {
    run(db, migration);
    CuttingProxy link = closedLater(new CuttingProxy(CLUSTER.port(2)));
    Stream stream = cutOff(link, "t");
    link.setCut(false);
    assertThat(outcomeAfter("INSERT INTO t VALUES (1, 7)", stream)).isEqualTo("7");
  }

  @Test
  void aJavaSubscriberOutlivesColumnsThatItNeverKnew() throws Exception {
    CuttingProxy link = closedLater(new CuttingProxy(CLUSTER.port(2)));
    Stream stream = cutOff(link, "u");
    run(db, "ALTER TABLE u ADD j INT, ADD k INT");
    run(db, "ALTER TABLE u DROP j");
    link.setCut(false);
    assertThat(outcomeAfter("INSERT INTO u VALUES (1, 7)", stream)).isEqualTo("7");
    run(db, "ALTER TABLE u ALTER k TYPE BIGINT");
    assertThat(outcomeAfter("INSERT INTO u VALUES (2, 8)", stream)).isEqualTo("8");
    run(db, "ALTER TABLE u ALTER n TYPE BIGINT");
    assertThat(outcomeAfter("INSERT INTO u VALUES (3, 9)", stream)).isEqualTo("42804");
  }

  @Test
  void aSubscriberThatIsBehindGetsNoVersionPastASwapThoughItsTableIsDropped() throws Exception {
    Stream stream = sql("", "t");
    var _ = stream.next();
    run(db, "ALTER TABLE t RENAME TO aside; ALTER TABLE u RENAME TO t");
    run(db, "INSERT INTO aside VALUES (1, 7)");
    assertThat(SqlCluster.rows(db, "SELECT n FROM aside")).containsExactly("7");
    assertThat(outcomeAfter("DROP TABLE aside", stream)).isIn("42804", "42P01");
  }

  @Test
  void aNamePassesAlsoToARelationThatHidesItOnTheSearchPath() throws Exception {
    run(db, "CREATE SCHEMA admin; CREATE TABLE admin.draft (id INT PRIMARY KEY, n INT)");
    opened.add(() -> run(db, "DROP SCHEMA admin CASCADE"));
    var _ = sql("", "draft").next();
    Stream qualified = sql("", "public.t");
    Stream stream = sql("", "t");
    long version = stream.next().version();
    run(db, "ALTER TABLE draft RENAME TO t");
    assertThat(outcomeAfter("INSERT INTO public.t VALUES (1, 7)", stream)).isEqualTo("42804");
    assertThat(outcomeAfter("INSERT INTO t VALUES (1, 8)", qualified)).isEqualTo("7");
    assertThat(outcome(() -> sql("", "t AFTER " + version), Long.MAX_VALUE)).isEqualTo("72000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "TABLE aside (id INT PRIMARY KEY, n INT)",
        "TABLE aside AS TABLE u",
        "MATERIALIZED VIEW aside AS TABLE u"
      })
  void noResumeCrossesToARelationThatWasUncommitted(String made) throws Exception {
    run(db, "BEGIN; CREATE " + made);
    long version = sql("", "t").next().version();
    run(
        db,
        "DROP TABLE t; ALTER %s aside RENAME TO t; COMMIT".formatted(made.split(" aside", -1)[0]));
    opened.add(() -> run(db, "DROP TABLE u CASCADE"));
    assertThat(outcome(() -> sql("", "t AFTER " + version), version + 1)).isEqualTo("72000");
  }

  @ParameterizedTest
  @CsvSource({
    "DROP TABLE admin.t, 42P01",
    "DROP SCHEMA admin CASCADE, 42P01",
    "ALTER TABLE admin.t RENAME TO old, 42804"
  })
  void noResumeFallsThroughTheSearchPath(String change, String end) throws Exception {
    run(db, "CREATE SCHEMA admin; CREATE TABLE admin.t (id INT PRIMARY KEY, n INT)");
    opened.add(() -> run(db, "DROP SCHEMA IF EXISTS admin CASCADE"));
    var _ = sql("", "public.t").next();
    Stream stream = sql("", "t");
    long version = stream.next().version();
    run(db, change);
    assertThat(outcome(() -> sql("", "t AFTER " + version), version + 1)).isEqualTo("72000");
    assertThat(outcome(() -> stream, Long.MAX_VALUE)).isEqualTo(end);
    assertThat(outcomeAfter("INSERT INTO t VALUES (1, 7)", sql("", "public.t AFTER " + version)))
        .isEqualTo("7");
  }

  /** It was never sent the values of the new column, and may hold others under that name. */
  @ParameterizedTest
  @CsvSource({"true, 72000", "false, 7"})
  void aResumedSubscriberEndsWhenAColumnTakesADroppedName(boolean resumes, String expected)
      throws Exception {
    long version = sql("", "u").next().version();
    run(db, "ALTER TABLE u ADD k INT");
    run(db, "ALTER TABLE u DROP n");
    Stream stream = sql("", resumes ? "u AFTER " + version : "u");
    var _ = stream.next();
    run(db, "ALTER TABLE u RENAME k TO n");
    assertThat(outcomeAfter("INSERT INTO u VALUES (1, 7)", stream)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          t | a > 0.00000001
          t | a * a > 100
          t | round(a) > 5
          t | code::varchar(2) = 'DE'
          t | m IS NULL
          t | coalesce(m, 5) = 5
          v | a > 0.00000001
          v | m IS NULL
          """)
  void aFilterHoldsForValuesThatItsColumnsCouldNotHaveAtFirst(String name, String condition)
      throws Exception {
    run(db, "CREATE MATERIALIZED VIEW v AS SELECT id, n, m, a FROM t");
    Stream stream = sql("", name + " WHERE " + condition);
    var _ = stream.next();
    run(db, "CREATE OR REPLACE MATERIALIZED VIEW v AS SELECT id, n, m, wide AS a FROM t");
    run(
        db,
        "ALTER TABLE t ALTER a TYPE NUMERIC(18, 2), ALTER code TYPE VARCHAR(9), ALTER m DROP NOT NULL");
    assertThat(outcomeAfter("INSERT INTO t VALUES (1, 7, NULL, 1e11, 'DE-BY', 1e11)", stream))
        .isEqualTo("7");
  }

  private String outcomeAfter(String write, Stream stream) throws Exception {
    run(db, write);
    return outcome(() -> stream, SqlCluster.number(db, "SHOW last_version"));
  }

  /** The first value up to a version, without an array's brackets, or the error's code. */
  private static String outcome(Callable<Stream> opening, long version) throws Exception {
    try {
      Stream stream = opening.call();
      Event event = stream.next();
      while (event.value() == null && event.version() < version) {
        event = stream.next();
      }
      return event.value() == null ? "nothing" : event.value().replaceAll("[\\[\\]{}\"]", "");
    } catch (SQLException error) {
      return error.getSQLState();
    } catch (SqlException error) {
      return error.state();
    }
  }

  /** Each value of a stream, and then the code of the error that ends it. */
  private static List<String> valuesToTheEnd(Callable<Stream> opening) throws Exception {
    List<String> values = new ArrayList<>();
    try {
      for (Stream stream = opening.call(); ; ) {
        Optional.ofNullable(stream.next().value()).ifPresent(values::add);
      }
    } catch (SQLException error) {
      values.add(error.getSQLState());
    } catch (SqlException error) {
      values.add(error.state());
    }
    return values;
  }

  private Stream cutOff(CuttingProxy link, String name) throws Exception {
    ClientOptions options = ClientOptions.DEFAULT.withLearnsMembers(false);
    DunlinClient client = closedLater(DunlinClient.connect(List.of(link.address()), options));
    Stream stream = java(client, name, OptionalLong.empty());
    var _ = stream.next();
    link.setCut(true);
    return stream;
  }

  private Stream sql(String parameters, String what, long... values) throws SQLException {
    Connection connection = CLUSTER.connect(1, parameters);
    opened.add(() -> connection.abort(Runnable::run));
    connection.setAutoCommit(false);
    PreparedStatement statement = connection.prepareStatement("SUBSCRIBE " + what);
    for (int place = 0; place < values.length; place++) {
      statement.setLong(place + 1, values[place]);
    }
    statement.setFetchSize(1);
    ResultSet rows = statement.executeQuery();
    return () -> {
      assertThat(rows.next()).isTrue();
      Object value = rows.getObject(5);
      return new Event(rows.getLong(1), value == null ? null : value.toString());
    };
  }

  private Stream http(String name, OptionalLong after) throws Exception {
    HttpClient client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    opened.add(client::shutdownNow);
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/v1/subscribe/%s%s"
                .formatted(CLUSTER.port(2), name, clause("?after=", after)));
    Iterator<JsonNode> objects =
        client
            .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofLines())
            .body()
            .filter(line -> line.contains("{") && !line.contains("\"columns\""))
            .map(line -> JsonMapper.shared().readTree(line.substring(line.indexOf('{'))))
            .iterator();
    return () -> {
      JsonNode next = objects.next();
      if (!next.has("_version")) {
        throw new SQLException(next.toString(), next.findValue("code").asString());
      }
      String value = next.valueStream().skip(4).findFirst().map(Object::toString).orElse(null);
      return new Event(next.get("_version").asLong(), value);
    };
  }

  private static Stream java(DunlinClient client, String name, OptionalLong after) {
    Subscriber subscriber =
        after.isEmpty() ? client.subscribe(name) : client.subscribeAfter(name, after.getAsLong());
    return () -> {
      Changes next = subscriber.next();
      if (next.rows().isEmpty()) {
        return new Event(next.version(), null);
      }
      Object cell = next.rows().column(1).cell(0);
      return new Event(
          next.version(), "" + JavaValues.fromCell(subscriber.relation().types().get(1), cell));
    };
  }

  private static String clause(String start, OptionalLong after) {
    return after.isEmpty() ? "" : start + after.getAsLong();
  }

  private <T extends AutoCloseable> T closedLater(T resource) {
    opened.add(resource);
    return resource;
  }
}
