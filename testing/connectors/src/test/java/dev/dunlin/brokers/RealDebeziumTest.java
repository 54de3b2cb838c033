package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.core.Lists;
import dev.dunlin.testkit.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/**
 * PostgreSQL, Debezium in Kafka Connect, a broker and nodes. The sources skip all checks that they
 * may, so that they meet every kind of event. {@link UpstreamChecksTest} has those that do.
 */
@ExtendWith(SharedRig.class)
@Timeout(600)
class RealDebeziumTest {
  static final Path EXAMPLE = Path.of("../../examples/debezium/postgres.properties");
  private static final String CONVERSION = "event.converting";

  /** Has Debezium read from the database what an update has left out. */
  private static final String RESELECT =
      """
      post.processors=reselect
      reselect.type=io.debezium.processors.reselect.ReselectColumnsPostProcessor
      reselect.reselect.unavailable.values=true
      reselect.reselect.null.values=true
      """;

  private static final String SET_FULL = "replica.identity.autoset.values=.*:FULL\n";
  private static final String PUBLISH_ALL = "CREATE PUBLICATION dbz_publication FOR ALL TABLES";
  private static final int NEVER_MILLIS = 3_600_000;
  private static final List<String> TABLES =
      List.of(
          "kinds",
          "unfit",
          "nulls",
          "toasted",
          "wide_arrays",
          "reborn",
          "emptied",
          "by_row",
          "long_keys");

  /** For each table that must equal PostgreSQL's, the columns as both can show them. */
  static final Map<String, String> COMPARED =
      Map.of(
          "kinds",
          "id, price, rate, made, seen, paid, day, took, opens, closes, tag, extra, weight, share, done, fit, big",
          "nulls",
          "*",
          "reborn",
          "id, state",
          "emptied",
          "*",
          "by_row",
          "*",
          "long_keys",
          "*");

  @TempDir Path folder;

  @Test
  void tablesEqualTheDatabasesAlsoAfterConnectSendsAgain(Rig rig) throws Exception {
    try (Connection postgres = PostgresServer.shared().connect()) {
      Map<String, String> login = PostgresServer.shared().environment(postgres);
      Rig.rows(postgres, script("kinds.sql") + script("tables.sql"));
      Rig.rows(postgres, PUBLISH_ALL);
      rig.sql(script("dunlin.sql"));
      Set<String> topics = TABLES.stream().map(RealDebeziumTest::topic).collect(Collectors.toSet());
      try (Jvm connect = KafkaConnect.start(folder, rig, withOwnIdentities(), 200, login)) {
        awaitWhileAlive(connect, () -> rig.admin.listTopics().names().get().containsAll(topics));
        for (String table : TABLES) {
          rig.sql(
              "CREATE SOURCE %s INTO %s WITH (%s, format = 'debezium'%s)"
                  .formatted(table, table, rig.options(topic(table)), optionsOf(table, login)));
        }
        Rig.rows(postgres, "INSERT INTO nulls (id) VALUES (9)");
        awaitWhileAlive(connect, this::hasStreamed);
      }
      for (String transaction : script("changes.sql").lines().skip(1).toList()) {
        Rig.rows(postgres, transaction);
      }
      long first = sendChanges(rig, postgres, login, withPlaceholders(), 100);
      // A change that comes again may find its row gone, and is then listed.
      for (String table : Lists.concat(List.copyOf(COMPARED.keySet()), List.of("toasted"))) {
        assertThat(rig.sql("SELECT reason FROM " + table + "_rejects")).as(table).isEmpty();
      }
      long second = sendChanges(rig, postgres, login, withOwnIdentities(), 101);
      long third = sendChanges(rig, postgres, login, withPlaceholders(), 102);
      assertThat(third - second)
          .as("records that were sent a third time")
          .isGreaterThanOrEqualTo(300);
      assertThat(second - first).as("records that were sent again").isGreaterThanOrEqualTo(300);
    }
  }

  @Test
  void aFullIdentityGetsKeysAndLargeValuesAlsoWhenItSendsAgain(Rig rig) throws Exception {
    Path example =
        Files.writeString(
            folder.resolve("whole.properties"),
            Files.readString(EXAMPLE) + "topic.prefix=whole\nslot.name=whole\n" + SET_FULL);
    String rows = "SELECT id, code, n, md5(words), %s FROM whole ORDER BY id";
    try (Connection postgres = PostgresServer.shared().connect()) {
      Map<String, String> login = PostgresServer.shared().environment(postgres);
      Rig.rows(
          postgres,
          """
          CREATE TABLE whole (id int PRIMARY KEY, code text NOT NULL UNIQUE, n int, words text, floats float8[]);
          ALTER TABLE whole REPLICA IDENTITY USING INDEX whole_code_key;
          INSERT INTO whole SELECT id, id, 0, string_agg(md5(id || '-' || g), ''), array_agg(random())
            FROM generate_series(0, 3) id, generate_series(1, 2000) g GROUP BY id\
          """);
      Rig.rows(postgres, script("kinds.sql") + script("tables.sql"));
      Rig.rows(postgres, PUBLISH_ALL);
      rig.sql(script("dunlin.sql").replace("CREATE TABLE ", "CREATE TABLE whole_"));
      rig.sql(
          "CREATE TABLE whole (id INT PRIMARY KEY, code TEXT, n INT, words TEXT, floats JSONB)");
      Callable<Boolean> agrees =
          () ->
              rig.sql(rows.formatted("jsonb_array_length(floats)"))
                      .equals(Rig.rows(postgres, rows.formatted("cardinality(floats)")))
                  && differingTables(rig, postgres, "whole_").isEmpty();
      try (Jvm connect = KafkaConnect.start(folder, rig, example, 200, login)) {
        String topic = "whole.public.whole";
        awaitWhileAlive(connect, () -> rig.admin.listTopics().names().get().contains(topic));
        rig.sql(
            "CREATE SOURCE whole INTO whole WITH (%s, format = 'debezium', unchecked = 'all')"
                .formatted(rig.options(topic)));
        for (String table : COMPARED.keySet()) {
          String its = "whole.public." + table;
          awaitWhileAlive(connect, () -> rig.admin.listTopics().names().get().contains(its));
          rig.sql(
              "CREATE SOURCE whole_%1$s INTO whole_%1$s WITH (%2$s, format = 'debezium'%3$s)"
                  .formatted(table, rig.options(its), optionsOf(table, login)));
        }
        Rig.rows(postgres, "INSERT INTO whole (id, code) VALUES (9, 'streamed')");
        awaitWhileAlive(connect, this::hasStreamed);
      }
      Rig.rows(postgres, "DELETE FROM whole WHERE id = 1; UPDATE whole SET id = 20 WHERE id = 2");
      for (String transaction : script("changes.sql").lines().skip(1).toList()) {
        Rig.rows(postgres, transaction);
      }
      for (int n = 1; n <= 2; n++) {
        Rig.rows(postgres, "UPDATE whole SET n = " + n);
        try (Jvm connect = KafkaConnect.start(folder, rig, example, NEVER_MILLIS, login)) {
          awaitWhileAlive(connect, agrees);
        }
      }
      assertThat(rig.sql("SELECT reason FROM whole_rejects")).isEmpty();
    }
  }

  /** Only the database can tell that a delete of the key 0 is true. */
  private static String optionsOf(String table, Map<String, String> login) {
    return table.equals("reborn")
        ? ", timestamp_column = 'at', unchecked = 'connector, transactions', "
            + databaseOptions(login)
        : ", unchecked = 'all'";
  }

  static String databaseOptions(Map<String, String> login) {
    return "database = '%s:%s/%s', database_username = '%s', database_password = '%s'"
        .formatted(
            login.get("PGHOST"),
            login.get("PGPORT"),
            login.get("PGDATABASE"),
            login.get("PGUSER"),
            login.get("PGPASSWORD"));
  }

  private static List<String> differingTables(Rig rig, Connection postgres, String prefix)
      throws Exception {
    List<String> differing = new ArrayList<>();
    for (String table : COMPARED.keySet()) {
      String query = "SELECT " + COMPARED.get(table) + " FROM %s ORDER BY 1";
      if (!rig.sql(query.formatted(prefix + table))
          .equals(Rig.rows(postgres, query.formatted(table)))) {
        differing.add(table);
      }
    }
    return differing;
  }

  /** Only an offset from after the snapshot has a last commit, or a processed position. */
  private boolean hasStreamed() throws IOException {
    Path offsets = KafkaConnect.offsets(folder);
    return Files.exists(offsets)
        && new String(Files.readAllBytes(offsets), UTF_8).contains("lsn_proc");
  }

  /** The example for tables that keep their replica identities. It fails at no conversion. */
  private Path withOwnIdentities() throws IOException {
    return Files.write(
        Files.createTempFile(folder, "connector", ".properties"),
        (Files.readString(EXAMPLE) + RESELECT)
            .lines()
            .filter(line -> !line.startsWith(CONVERSION))
            .toList());
  }

  /** The example, but Dunlin has to fill in the values that have a placeholder. */
  private Path withPlaceholders() throws IOException {
    return Files.writeString(
        folder.resolve("placeholders.properties"),
        Files.readString(withOwnIdentities()) + "reselect.reselect.unavailable.values=false\n");
  }

  /** Runs a worker that saves no offset, and kills it. Gives the end of one topic. */
  private long sendChanges(
      Rig rig, Connection postgres, Map<String, String> login, Path connector, int lastId)
      throws Exception {
    try (Jvm connect = KafkaConnect.start(folder, rig, connector, NEVER_MILLIS, login)) {
      // Topics are not in order with each other, so each gets a last row of its own.
      for (String table : List.of("unfit", "nulls", "kinds", "toasted", "wide_arrays", "emptied")) {
        Rig.rows(postgres, "INSERT INTO %s (id) VALUES (%d)".formatted(table, lastId));
      }
      for (String table : List.of("reborn", "by_row")) {
        Rig.rows(
            postgres, "INSERT INTO %s VALUES (%d, '%d')".formatted(table, 900 + lastId, lastId));
      }
      Rig.rows(postgres, "INSERT INTO long_keys VALUES (%d, now(), now())".formatted(lastId));
      for (String table : TABLES) {
        String last =
            "SELECT max(%s) FROM %s".formatted(table.equals("long_keys") ? "price" : "id", table);
        awaitWhileAlive(connect, () -> rig.sql(last).equals(Rig.rows(postgres, last)));
      }
    }
    check(rig, postgres);
    return rig.end(topic("reborn"));
  }

  private static void check(Rig rig, Connection postgres) throws Exception {
    assertThat(differingTables(rig, postgres, "")).isEmpty();
    assertThat(rig.sql("SELECT count(*) FROM reborn WHERE state = 'new'")).containsExactly("100");
    assertThat(rig.sql("SELECT * FROM toasted ORDER BY id"))
        .isEqualTo(
            Rig.rows(
                postgres,
                """
                SELECT id, n, words, doc, replace(encode(raw, 'base64'), E'\\n', ''), to_jsonb(pairs), to_jsonb(texts),
                  to_jsonb(ints), to_jsonb(longs), to_jsonb(tags) FROM toasted ORDER BY id\
                """));

    // Debezium has no placeholder for these, and would send a NULL.
    assertThat(rig.sql("SELECT n, jsonb_array_length(floats) FROM wide_arrays WHERE id = 1"))
        .containsExactly("1|2000");
    // No column of Dunlin's holds a NaN decimal or an infinite time.
    assertThat(rig.sql("SELECT * FROM unfit WHERE id < 100")).isEmpty();
    assertThat(rig.sql("SELECT count(DISTINCT key) FROM unfit_rejects")).containsExactly("12");
  }

  static void awaitWhileAlive(Jvm connect, Callable<Boolean> isDone) throws Exception {
    Rig.await(
        () -> {
          if (!connect.process().isAlive()) {
            throw connect.failure();
          }
          return isDone.call();
        },
        true);
  }

  private static String topic(String table) {
    return "shop.public." + table;
  }

  static String script(String name) throws IOException {
    try (InputStream in = RealDebeziumTest.class.getResourceAsStream("debezium/" + name)) {
      return new String(in.readAllBytes(), UTF_8);
    }
  }
}
