package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.dunlin.core.Lists;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.json.JsonMapper;

/** What a sink writes to a real topic. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class SinkTest {
  /** A text that does not compress. */
  private static final String NOISE =
      "(SELECT string_agg(md5(g::text), '') FROM generate_series(1, 10000) g)";

  @Test
  void aSnapshotAndThenEachChangeAcrossReplacesOfTheView(Rig rig) throws Exception {
    rig.createTopic("totals", 3);
    rig.sql(
        "CREATE TABLE sales (id INT PRIMARY KEY, shop INT, n INT); INSERT INTO sales VALUES (1, 1, 10), (2, 2, 20)");
    rig.sql(
        "CREATE MATERIALIZED VIEW totals AS SELECT shop, 100 / sum(n) AS n FROM sales GROUP BY shop");
    rig.sql("CREATE SINK totals FROM totals WITH (" + rig.options("totals") + ")");
    try (SinkReader reader = new SinkReader(rig, "totals", "read_committed")) {
      Rig.await(reader::rows, List.of("1|10", "2|5"));
      String version = rig.sql("UPDATE sales SET n = 0 WHERE id = 1 RETURNING _version").getFirst();
      // A fresh read ends the epoch, so the next update cannot cancel this one within it.
      assertThat(rig.sql("SELECT n FROM sales WHERE id = 1")).containsExactly("0");
      rig.sql("UPDATE sales SET n = 50 WHERE id = 1");
      rig.sql("DELETE FROM sales WHERE id = 2");
      Rig.await(reader::rows, List.of("1|2"));
      assertThat(reader.changes)
          .filteredOn(change -> change.op().equals("error"))
          .singleElement()
          .satisfies(change -> {
            assertThat(change.key()).isEqualTo(Rig.json("{'shop':1}"));
            assertThat(change.value())
                .isEqualTo(
                    Rig.json(
                        "{'_version':%s,'_query_version':1,'_op':'error','shop':1,'n':null}"
                            .formatted(version)));
          });

      rig.sql(
          "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT shop, 200 / sum(n) AS n FROM sales GROUP BY shop");
      Rig.await(reader::rows, List.of("1|4"));
      assertThat(reader.changes.getLast())
          .extracting("op", "queryVersion")
          .containsExactly("replace", 2);
      rig.sql(
          "CREATE OR REPLACE MATERIALIZED VIEW totals AS SELECT n, count(*) AS sales, max(id) FROM sales GROUP BY n");
      Rig.await(reader::rows, List.of("50|1|1"));
      assertThat(reader.changes.getLast().queryVersion()).isEqualTo(3);
      assertThat(reader.repeats).isZero();
    }
  }

  @Test
  void aLargeWriteComesAsOneChangeOfItsTotal(Rig rig) throws Exception {
    rig.createTopic("books", 1);
    rig.sql(
        "CREATE TABLE entries (id INT PRIMARY KEY, amount INT); INSERT INTO entries VALUES (0, 0)");
    rig.sql("CREATE MATERIALIZED VIEW books AS SELECT count(*), sum(amount) FROM entries");
    rig.sql("CREATE SINK books FROM books WITH (" + rig.options("books") + ")");
    try (SinkReader reader = new SinkReader(rig, "books", "read_uncommitted")) {
      Rig.await(reader::rows, List.of("1|0"));
      rig.sql("INSERT INTO entries SELECT i, 1 - 2 * (i % 2) FROM generate_series(1, 270000) i");
      Rig.await(reader::rows, List.of("270001|0"));
      assertThat(reader.changes).extracting("op").containsExactly("insert", "replace");
    }
  }

  @Test
  void underItsOwnKeyAUnionGivesEventsAndMaySkipTheSnapshot(Rig rig) throws Exception {
    rig.createTopic("flags", 2);
    rig.sql("CREATE TABLE swipes (id INT PRIMARY KEY, card INT); INSERT INTO swipes VALUES (1, 7)");
    rig.sql(
        "CREATE MATERIALIZED VIEW flags AS SELECT 'a' AS rule, card FROM swipes UNION ALL SELECT 'b', card FROM swipes WHERE id = 2");
    rig.sql(
        "CREATE SINK flags FROM flags WITH (key = 'card', snapshot = 'false', "
            + rig.options("flags")
            + ")");
    rig.sql("INSERT INTO swipes VALUES (2, 8); DELETE FROM swipes WHERE id = 1");
    try (SinkReader reader = new SinkReader(rig, "flags", "read_committed")) {
      Callable<Object> events =
          () -> {
            var _ = reader.rows();
            return reader.changes.stream()
                .map(change ->
                    change.op()
                        + " "
                        + change.key()
                        + (change.value() == null
                            ? ""
                            : JsonMapper.shared().readTree(change.value()).get("rule").asString()))
                .sorted()
                .toList();
          };
      List<String> first =
          List.of("delete {\"card\":7}a", "insert {\"card\":8}a", "insert {\"card\":8}b");
      Rig.await(events, first);
      rig.sql("ALTER SINK flags SET (key = 'rule')");
      Rig.await(
          events,
          Lists.concat(
              first,
              List.of(
                  "insert {\"rule\":\"a\"}a",
                  "insert {\"rule\":\"b\"}b",
                  "reset \"reset\"",
                  "reset \"reset\"")));
    }
  }

  @Test
  void eachRecordNamesItsCause(Rig rig) throws Exception {
    rig.createTopic("takings", 1);
    rig.sql("CREATE TABLE tills (id INT PRIMARY KEY, shop INT, n INT, at TIMESTAMPTZ)");
    rig.sql(
        "INSERT INTO tills VALUES (1, 1, 100, '2000-01-01'), (2, 1, 7, now()), (3, 2, 5, '2000-01-01')");
    rig.sql("CREATE MATERIALIZED VIEW takings AS SELECT shop, sum(n) FROM tills GROUP BY shop");
    rig.sql("CREATE SINK takings FROM takings WITH (" + rig.options("takings") + ")");
    try (SinkReader reader = new SinkReader(rig, "takings", "read_committed")) {
      Rig.await(reader::rows, List.of("1|107", "2|5"));
      rig.sql("ALTER TABLE tills SET (event_time = 'at', retention = '1 day')");
      Rig.await(reader::rows, List.of("1|7"));
      rig.sql("UPDATE tills SET n = 6 WHERE id = 2");
      Rig.await(reader::rows, List.of("1|6"));
      assertThat(reader.changes)
          .map(change -> change.cause() + " " + change.op())
          .containsExactlyInAnyOrder(
              "snapshot insert",
              "snapshot insert",
              "expiry replace",
              "expiry expire",
              "write replace");
    } finally {
      rig.sql("DROP TABLE tills CASCADE");
    }
  }

  @Test
  void aSinkThatWasAwayTooLongPutsItsTopicRight(@TempDir Path folder) throws Exception {
    try (Rig rig = new Rig(folder, 3, 256, "--cores-per-node=1", "--keep-changes=1m")) {
      stayAwayTooLong(rig);
    }
  }

  private static void stayAwayTooLong(Rig rig) throws Exception {
    rig.createTopic("stock", 1);
    rig.sql(
        "CREATE TABLE stock (id INT PRIMARY KEY, n INT, note TEXT); INSERT INTO stock VALUES (1, 1)");
    rig.sql("CREATE SINK stock FROM stock WITH (" + rig.options("stock") + ")");
    try (SinkReader reader = new SinkReader(rig, "stock", "read_committed")) {
      Rig.await(reader::rows, List.of("1|1|null"));
      rig.sql("INSERT INTO stock VALUES (2, 2), (3, 3)");
      Rig.await(reader::rows, List.of("1|1|null", "2|2|null", "3|3|null"));
      // Kafka forgets key 1, and the consumer does not.
      rig.admin
          .deleteRecords(Map.of(new TopicPartition("stock", 0), RecordsToDelete.beforeOffset(1)))
          .all()
          .get();

      rig.configure("stock", "max.message.bytes", 2000);
      String incompressible = Stream.generate(UUID::randomUUID).limit(200).toList().toString();
      rig.sql("INSERT INTO stock VALUES (200, 0, '" + incompressible + "')");
      rig.awaitRows(
          "SELECT state, last_error LIKE '%RecordTooLarge%' FROM dunlin.sinks WHERE name = 'stock'",
          "stalled|t");
      rig.sql("DELETE FROM stock WHERE id < 3; INSERT INTO stock VALUES (4, 4)");
      // That row fails every snapshot too, and the changes until they are no longer kept. The limit
      // stays, or a snapshot that is still being written would get through.
      rig.sql("DELETE FROM stock WHERE id = 200");
      Rig.await(reader::rows, List.of("3|3|null", "4|4|null"));
      assertThat(reader.changes)
          .filteredOn(change -> change.value() == null)
          .extracting("op", "key")
          .containsExactly(tuple("reset", "\"reset\""), tuple("delete", "{\"id\":2}"));
    }
  }

  @Test
  void aSinkGoesOnOnceItsSuspendedViewIsBuiltAgain(Rig rig) throws Exception {
    rig.createTopic("pairs", 1);
    rig.sql("CREATE TABLE paired (id INT PRIMARY KEY, k INT); INSERT INTO paired VALUES (0, 0)");
    String view =
        "MATERIALIZED VIEW pairs AS SELECT a.k, count(*) FROM paired a JOIN paired b ON a.k = b.k AND a.id + b.id >= 0 GROUP BY 1";
    rig.sql("CREATE " + view);
    rig.sql("CREATE SINK pairs FROM pairs WITH (" + rig.options("pairs") + ")");
    rig.createTopic("pair_events", 1);
    rig.sql(
        "CREATE SINK pair_events FROM pairs WITH (%s, snapshot = 'false')"
            .formatted(rig.options("pair_events")));
    try (SinkReader reader = new SinkReader(rig, "pairs", "read_committed");
        SinkReader events = new SinkReader(rig, "pair_events", "read_committed")) {
      Rig.await(reader::rows, List.of("0|1"));
      rig.sql("INSERT INTO paired SELECT g, 1 FROM generate_series(1, 40000) g");
      rig.awaitRows(
          "SELECT state, last_error LIKE '%suspended%' FROM dunlin.sinks WHERE name = 'pairs'",
          "stalled|t");
      rig.sql("DELETE FROM paired WHERE id <> 1");
      rig.sql("CREATE OR REPLACE " + view);
      Rig.await(reader::rows, List.of("1|1"));
      Rig.await(events::rows, List.of("1|1"));
    }
  }

  @Test
  void aSinkGoesOnOnceItsOversizedRowHasGone(Rig rig) throws Exception {
    rig.createTopic("bulky", 1, Map.of("max.message.bytes", "50000"));
    rig.sql(
        "CREATE TABLE bulky (id INT PRIMARY KEY, note TEXT); INSERT INTO bulky VALUES (1, 'a')");
    rig.sql("CREATE SINK bulky FROM bulky WITH (" + rig.options("bulky") + ")");
    try (SinkReader reader = new SinkReader(rig, "bulky", "read_committed")) {
      for (String note : List.of(NOISE, "'" + "x".repeat(9_000_000) + "'")) {
        Rig.await(() -> reader.rows().size(), rig.sql("SELECT * FROM bulky").size());
        // The others are longer than the noise, but fit once they are compressed.
        rig.sql(
            "INSERT INTO bulky VALUES (2, %s); INSERT INTO bulky SELECT g + %d, repeat('ab', 200000) FROM generate_series(50, 60) g"
                .formatted(note, 100 * note.length()));
        for (int id = 3; id < 40; id++) {
          rig.sql("INSERT INTO bulky VALUES (%d, 'innocent')".formatted(id + 100 * note.length()));
        }
        rig.awaitRows("SELECT state FROM dunlin.sinks WHERE name = 'bulky'", "stalled");
        rig.sql("DELETE FROM bulky WHERE id = 2; UPDATE bulky SET note = note || 'a' WHERE id = 1");
        rig.awaitRows("SELECT state FROM dunlin.sinks WHERE name = 'bulky'", "running");
      }
      Rig.await(reader::rows, rig.sql("SELECT * FROM bulky").stream().sorted().toList());
    }
  }

  @Test
  void aSnapshotRemovesTheRowsOfOneThatFailed(Rig rig) throws Exception {
    rig.createTopic("aborted", 2, Map.of("max.message.bytes", "50000"));
    rig.sql("CREATE TABLE aborted (id INT PRIMARY KEY, note TEXT)");
    rig.sql("INSERT INTO aborted SELECT g, 'a' FROM generate_series(1, 20) g");
    rig.sql("INSERT INTO aborted VALUES (0, %s)".formatted(NOISE));
    rig.sql("CREATE SINK aborted FROM aborted WITH (" + rig.options("aborted") + ")");
    try (SinkReader reader = new SinkReader(rig, "aborted", "read_uncommitted")) {
      Rig.await(() -> reader.rows().size() > 1, true);
      rig.sql("DELETE FROM aborted WHERE id < 20");
      Rig.await(reader::rows, List.of("20|a"));
    }
  }

  @Test
  void aSinkWhoseBookmarkIsHeldBackWritesASnapshot(Rig rig) throws Exception {
    rig.createTopic("pending", 1);
    rig.sql("CREATE TABLE pending (id INT PRIMARY KEY); INSERT INTO pending VALUES (1)");
    String create = "CREATE SINK pending FROM pending WITH (" + rig.options("pending") + ")";
    rig.sql(create);
    try (SinkReader reader = new SinkReader(rig, "pending", "read_committed");
        KafkaProducer<String, String> stuck =
            rig.producer(Map.of("transactional.id", "stuck", "transaction.timeout.ms", 290_000))) {
      Rig.await(reader::rows, List.of("1"));
      rig.sql("DROP SINK pending; DELETE FROM pending; INSERT INTO pending VALUES (2)");
      String group =
          rig.admin.listGroups().all().get().stream()
              .map(GroupListing::groupId)
              .filter(id -> id.endsWith("-pending"))
              .findFirst()
              .orElseThrow();
      // An open transaction holds the offset back just as one whose end was lost.
      stuck.initTransactions();
      stuck.beginTransaction();
      try (KafkaConsumer<String, String> member =
          new KafkaConsumer<>(
              Map.of("bootstrap.servers", rig.brokers.addresses(), "group.id", group),
              new StringDeserializer(),
              new StringDeserializer())) {
        stuck.sendOffsetsToTransaction(
            Map.of(new TopicPartition("pending", 0), new OffsetAndMetadata(0)),
            member.groupMetadata());
      }
      rig.sql(create);
      rig.sql("INSERT INTO pending VALUES (3)");
      Rig.await(reader::rows, List.of("2", "3"));
      stuck.abortTransaction();
    }
  }

  @Test
  void aSinkWithNoSnapshotRepeatsNothingOnceItsGroupIsDeleted(Rig rig) throws Exception {
    rig.createTopic("ungrouped", 1);
    rig.sql("CREATE TABLE ungrouped (id INT PRIMARY KEY)");
    rig.sql(
        "CREATE SINK ungrouped FROM ungrouped WITH (%s, snapshot = 'false')"
            .formatted(rig.options("ungrouped")));
    try (SinkReader reader = new SinkReader(rig, "ungrouped", "read_committed")) {
      rig.sql("INSERT INTO ungrouped VALUES (1)");
      Rig.await(reader::rows, List.of("1"));
      rig.awaitRows("SELECT last_version > 0 FROM dunlin.sinks WHERE name = 'ungrouped'", "t");
      rig.sql("ALTER SINK ungrouped SET (paused = 'true')");
      deleteGroupOf("ungrouped", rig);
      rig.sql("ALTER SINK ungrouped SET (paused = 'false')");
      rig.sql("INSERT INTO ungrouped VALUES (2)");
      Rig.await(reader::rows, List.of("1", "2"));
      assertThat(reader.repeats).isZero();
    }
  }

  @Test
  void aSinkWithNoSnapshotMissesNothingOnceItsGroupIsDeleted(Rig rig) throws Exception {
    rig.createTopic("forgot", 1);
    rig.sql("CREATE TABLE forgot (id INT PRIMARY KEY)");
    rig.sql(
        "CREATE SINK forgot FROM forgot WITH (%s, key = 'id', snapshot = 'false')"
            .formatted(rig.options("forgot")));
    try (SinkReader reader = new SinkReader(rig, "forgot", "read_committed")) {
      rig.sql("INSERT INTO forgot VALUES (1)");
      rig.awaitRows("SELECT last_version > 0 FROM dunlin.sinks WHERE name = 'forgot'", "t");
      rig.sql("ALTER SINK forgot SET (paused = 'true')");
      // A writer that has yet to stop delivers nothing after this.
      rig.sql("ALTER TABLE forgot ADD n INT");
      rig.sql("INSERT INTO forgot VALUES (2)");
      assertThat(rig.sql("TABLE forgot")).hasSize(2);
      rig.sql("DELETE FROM forgot WHERE id = 2");
      deleteGroupOf("forgot", rig);
      rig.sql("ALTER SINK forgot SET (paused = 'false')");
      Rig.await(() -> opsOf(reader).contains("reset"), true);
      assertThat(opsOf(reader)).startsWith("insert", "insert", "delete", "reset");
    }
  }

  @Test
  void aSinkWithNoSnapshotSkipsNothingForAnOversizedRow(Rig rig) throws Exception {
    rig.createTopic("clogged", 1, Map.of("max.message.bytes", "50000"));
    rig.sql("CREATE TABLE clogged (id INT PRIMARY KEY, note TEXT)");
    rig.sql(
        "CREATE SINK clogged FROM clogged WITH (%s, snapshot = 'false')"
            .formatted(rig.options("clogged")));
    String ofSink = " FROM dunlin.sinks WHERE name = 'clogged'";
    try (SinkReader reader = new SinkReader(rig, "clogged", "read_committed")) {
      rig.sql("INSERT INTO clogged VALUES (1, %s), (2, 'a'), (3, 'b')".formatted(NOISE));
      rig.awaitRows("SELECT state" + ofSink, "stalled");
      rig.sql("DELETE FROM clogged WHERE id < 3");
      // The second of these tries has begun after the delete.
      for (int tries = 0; tries < 2; tries++) {
        List<String> last = rig.sql("SELECT reported_at" + ofSink);
        Rig.await(() -> rig.sql("SELECT reported_at" + ofSink).equals(last), false);
      }
      assertThat(rig.sql("SELECT state" + ofSink)).containsExactly("stalled");
      assertThat(rig.sql("SELECT last_error" + ofSink).getFirst())
          .contains("RecordTooLarge", "ALTER SINK clogged SET (accept_gap = 'true')");
      rig.sql("ALTER SINK clogged SET (accept_gap = 'true')");
      Rig.await(reader::rows, List.of("3|b"));
    }
  }

  @Test
  void anAcceptedGapCoversNoLaterChange(Rig rig) throws Exception {
    rig.createTopic("excused", 1, Map.of("max.message.bytes", "50000"));
    rig.sql("CREATE TABLE excused (id INT PRIMARY KEY, note TEXT)");
    rig.sql(
        "CREATE SINK excused FROM excused WITH (%s, snapshot = 'false')"
            .formatted(rig.options("excused")));
    try (SinkReader reader = new SinkReader(rig, "excused", "read_committed")) {
      rig.sql("INSERT INTO excused VALUES (1, %s), (2, 'a')".formatted(NOISE));
      rig.awaitRows("SELECT state FROM dunlin.sinks WHERE name = 'excused'", "stalled");
      rig.sql("ALTER SINK excused SET (accept_gap = 'true')");
      rig.sql("INSERT INTO excused VALUES (3, 'brief')");
      assertThat(rig.sql("SELECT id FROM excused")).hasSize(3);
      rig.sql("DELETE FROM excused WHERE id <> 2");
      Rig.await(reader::rows, List.of("2|a"));
      assertThat(opsOf(reader)).startsWith("insert", "delete", "delete");
    }
  }

  private static List<String> opsOf(SinkReader reader) {
    var _ = reader.poll();
    return reader.changes.stream().map(SinkReader.Change::op).toList();
  }

  private static void deleteGroupOf(String sink, Rig rig) throws Exception {
    List<String> groups =
        rig.admin.listGroups().all().get().stream()
            .map(GroupListing::groupId)
            .filter(id -> id.endsWith("-" + sink))
            .toList();
    rig.admin.deleteConsumerGroups(groups).all().get();
  }

  @Test
  void anAddedColumnReachesTheTopic(Rig rig) throws Exception {
    rig.createTopic("widened", 1);
    rig.sql("CREATE TABLE widened (id INT PRIMARY KEY); INSERT INTO widened VALUES (1), (2)");
    rig.sql("CREATE SINK widened FROM widened WITH (" + rig.options("widened") + ")");
    try (SinkReader reader = new SinkReader(rig, "widened", "read_committed")) {
      Rig.await(reader::rows, List.of("1", "2"));
      rig.sql("ALTER TABLE widened ADD COLUMN state TEXT DEFAULT 'ok'");
      rig.sql("UPDATE widened SET state = 'stolen' WHERE id = 1");
      Rig.await(reader::rows, List.of("1|stolen", "2|ok"));
    }
  }

  @Test
  void aSinkThatIsCreatedAgainLeavesKeysInTheirPartitions(Rig rig) throws Exception {
    rig.createTopic("regrown", 2);
    rig.sql("CREATE TABLE regrown (id INT PRIMARY KEY, n INT)");
    rig.sql("INSERT INTO regrown SELECT g, 0 FROM generate_series(10, 29) g");
    String create = "CREATE SINK regrown FROM regrown WITH (" + rig.options("regrown") + ")";
    rig.sql(create);
    try (SinkReader reader = new SinkReader(rig, "regrown", "read_committed")) {
      Rig.await(reader::rows, rig.sql("SELECT * FROM regrown ORDER BY id"));
      rig.sql("DROP SINK regrown");
      rig.admin.createPartitions(Map.of("regrown", NewPartitions.increaseTo(6))).all().get();
      Rig.await(
          () ->
              rig.admin
                  .describeTopics(List.of("regrown"))
                  .allTopicNames()
                  .get()
                  .get("regrown")
                  .partitions()
                  .size(),
          6);
      rig.sql(create);
      rig.sql("UPDATE regrown SET n = 1");
      // This reader has only the first two partitions.
      Rig.await(reader::rows, rig.sql("SELECT * FROM regrown ORDER BY id"));
    }
  }

  @Test
  void rowsThatAreWrittenAlikeDoNotRemoveEachOther(Rig rig) throws Exception {
    rig.createTopic("countries", 1);
    rig.createTopic("ratios", 1);
    rig.sql("CREATE TABLE alike (id INT PRIMARY KEY, meta JSONB, a INT, b INT)");
    rig.sql(
        "CREATE MATERIALIZED VIEW countries AS SELECT meta -> 'c' AS c, count(*) FROM alike GROUP BY 1");
    rig.sql(
        "CREATE MATERIALIZED VIEW ratios AS SELECT a * a / b AS k, count(*) FROM alike GROUP BY 1");
    rig.sql(
        "INSERT INTO alike VALUES (1, '{\"c\": null}', 1, 0), (2, '{}', 100000, 1), (3, '{}', 2, 1)");
    for (String view : List.of("countries", "ratios")) {
      rig.sql("CREATE SINK %s FROM %s WITH (%s)".formatted(view, view, rig.options(view)));
    }
    try (SinkReader countries = new SinkReader(rig, "countries", "read_committed");
        SinkReader ratios = new SinkReader(rig, "ratios", "read_committed")) {
      Rig.await(countries::rows, List.of("null|2", "null|true|1"));
      Rig.await(ratios::rows, List.of("4|1", "null|null"));
      // The next writer must know that two errors stand.
      rig.sql("ALTER SINK ratios SET (security_protocol = 'plaintext')");
      rig.sql("UPDATE alike SET meta = '{\"c\": 7}', b = 1 WHERE id = 1");
      Rig.await(countries::rows, List.of("7|1", "null|2"));
      Rig.await(ratios::rows, List.of("1|1", "4|1", "null|null"));
      rig.sql("DELETE FROM alike WHERE id = 2");
      Rig.await(ratios::rows, List.of("1|1", "4|1"));
    }
  }

  @Test
  void everyTypeComesBackThroughASource(Rig rig) throws Exception {
    rig.createTopic("echo", 2);
    String columns =
        "(id UUID, at TIMESTAMPTZ, b BOOLEAN, n NUMERIC, f FLOAT8, t TEXT, d DATE, s TIMESTAMP, i INTERVAL, j JSONB, PRIMARY KEY (id, at))";
    rig.sql("CREATE TABLE voice " + columns + "; CREATE TABLE echo " + columns);
    rig.sql("CREATE SINK voice FROM voice WITH (" + rig.options("echo") + ")");
    rig.createSource("echo", ", format = 'upsert'");
    rig.sql(
        """
        INSERT INTO voice VALUES (gen_random_uuid(), now(), true, 1e-30, 'NaN', E'"\\n😀', '2027-01-04', '0044-03-15 12:00 BC', '1 mon -2 days', '{"a": "b"}'),
          (gen_random_uuid(), now(), false, -1.50, 1e300, '', NULL, NULL, NULL, '"text"'), (gen_random_uuid(), now(), NULL, NULL, NULL, NULL, NULL, NULL, NULL, NULL)\
        """);
    for (String change : List.of("SELECT 1", "DELETE FROM voice WHERE b")) {
      rig.sql(change);
      Rig.await(
          () -> rig.sql("SELECT * FROM echo ORDER BY id"),
          rig.sql("SELECT * FROM voice ORDER BY id"));
    }
  }
}
