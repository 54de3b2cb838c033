package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;

/** What a source makes of a real topic. */
@ExtendWith(SharedRig.class)
@Timeout(300)
class SourceTest {
  @Test
  void goodRecordsAreSavedAndEachBadOneIsRejectedWithItsReason(Rig rig) throws Exception {
    rig.createTopic("pay", 1);
    rig.sql(
        """
        CREATE TABLE pay (id BIGINT PRIMARY KEY, amount NUMERIC(20, 2) NOT NULL CHECK (amount > 0), note TEXT DEFAULT 'none',
          extra JSONB, at TIMESTAMPTZ DEFAULT now(), tag UUID DEFAULT gen_random_uuid()) WITH (event_time = 'at', retention = '1 day')\
        """);
    rig.createSource("pay", ", partial = 'replace', skip_corrections = 'all'");
    for (String value :
        Arrays.asList(
            "{'id': 1, 'amount': 123456789012345678.91, 'extra': {'a': [1.10]}, 'unknown': {}}",
            "\uFEFF{'ID': '2', 'Amount': '2.5', 'note': null, 'extra': 'é'}\r\n",
            "{'id': 3, 'amount': 1",
            "{'id': 4, 'amount': 'much'}",
            "{'id': 5}",
            "{'id': 1, 'amount': -1}",
            "{'id': 7, 'amount': 1, 'at': '2001-01-01T00:00:00Z'}",
            "{'id': 8, 'amount': 1, 'note': '\\ud800'}",
            null,
            "",
            "[1]",
            "\0\0\0\0\1avro",
            "{'other': 1}",
            "[".repeat(5000),
            "{'id': 9, 'amount': 9}",
            "{'id': 9, 'amount': 10}")) {
      rig.send("pay", 0, null, value);
    }
    rig.awaitRead("pay");
    assertThat(rig.sql("SELECT id, amount, note, extra FROM pay ORDER BY id"))
        .containsExactly(
            "1|123456789012345678.91|none|{\"a\": [1.10]}",
            "2|2.50|null|\"é\"",
            "9|10.00|none|null");
    assertThat(rig.sql("SELECT count(DISTINCT tag), count(at) FROM pay")).containsExactly("3|3");
    assertThat(rig.sql("SELECT kafka_offset, sqlstate FROM pay_rejects ORDER BY 1"))
        .containsExactly(
            "2|22P04",
            "3|22P02",
            "4|23502",
            "5|23514",
            "6|23514",
            "7|22P05",
            "8|22P02",
            "9|22P04",
            "10|22P04",
            "11|22P04",
            "12|42703",
            "13|22P04");
    assertThat(rig.sql("SELECT reason, value FROM pay_rejects WHERE kafka_offset = 3"))
        .containsExactly(
            Rig.json(
                "column amount: invalid input syntax for type numeric: 'much'|{'id': 4, 'amount': 'much'}"));

    rig.sql("ALTER TABLE pay ADD COLUMN later INT");
    rig.send("pay", 0, null, "{'id': 9, 'amount': 1, 'later': 5}");
    rig.awaitRows("SELECT later FROM pay WHERE id = 9", "5");
    rig.awaitRows(
        "SELECT state, next_offset, lag, last_error FROM dunlin.sources WHERE name = 'pay'",
        "running|17|0|null");
  }

  @Test
  void upsertsAndTombstonesOfACompactedTopic(Rig rig) throws Exception {
    rig.createTopic(
        "cards",
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    rig.sql("CREATE TABLE cards (id TEXT PRIMARY KEY, n INT)");
    for (int n = 0; n < 10; n++) {
      rig.send("cards", 0, "a", "{'n': " + n + "}");
    }
    rig.send("cards", 0, "'b'", "{'id': 'b', 'n': 1}");
    rig.send("cards", 0, "{'id': 'c'}", "{'n': 2}");
    rig.send("cards", 0, "d", "{'id': 'e', 'n': 3}");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", rig.brokers.addresses()),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition("cards", 0)));
      Rig.await(
          () -> {
            consumer.seekToBeginning(List.of());
            int count = consumer.poll(Duration.ofSeconds(1)).count();
            return count > 0 && count < 13;
          },
          true);
    }
    rig.createSource("cards", ", format = 'upsert'");
    rig.awaitRows("SELECT * FROM cards ORDER BY id", "a|9", "b|1", "c|2");
    rig.send("cards", 0, "b", null);
    rig.send("cards", 0, "{'id': 'c'}", null);
    rig.awaitRead("cards");
    assertThat(rig.sql("SELECT * FROM cards")).containsExactly("a|9");
    assertThat(rig.sql("SELECT key FROM cards_rejects")).containsExactly("d");
  }

  @Test
  void aGapAfterALagBeyondTheTombstonesRetentionStallsTheSource(Rig rig) throws Exception {
    rig.createTopic(
        "outlasted", 1, Map.of("cleanup.policy", "compact", "delete.retention.ms", "1"));
    rig.sql("CREATE TABLE outlasted (id TEXT PRIMARY KEY, n INT)");
    rig.createSource("outlasted", ", format = 'upsert'");
    rig.send("outlasted", 0, "a", "{'n': 1}");
    rig.awaitRead("outlasted");
    leaveGap(rig, "outlasted", 0);
    rig.send("outlasted", 0, "b", "{'n': 2}");
    rig.awaitRows(
        "SELECT state, last_error LIKE '%delete.retention.ms%0:1:1%' FROM dunlin.sources WHERE name = 'outlasted'",
        "stalled|t");
    assertThat(rig.sql("SELECT id FROM outlasted")).containsExactly("a");
    rig.configure("outlasted", "delete.retention.ms", 3_600_000);
    rig.sql("ALTER SOURCE outlasted SET (rewind = '0:1:1')");
    rig.awaitRows("SELECT id FROM outlasted ORDER BY id", "a", "b");
  }

  @Test
  void soDoesAGapAtTheStartOfANewPartition(Rig rig) throws Exception {
    rig.createTopic("sprout", 1, Map.of("cleanup.policy", "compact", "delete.retention.ms", "1"));
    rig.sql("CREATE TABLE sprout (id TEXT PRIMARY KEY, n INT)");
    rig.createSource("sprout", ", format = 'upsert'");
    rig.send("sprout", 0, "a", "{'n': 1}");
    rig.awaitRead("sprout");
    rig.admin.createPartitions(Map.of("sprout", NewPartitions.increaseTo(2))).all().get();
    rig.awaitRows("SELECT state FROM dunlin.sources WHERE name = 'sprout'", "running", "running");
    leaveGap(rig, "sprout", 1);
    rig.awaitRows(
        "SELECT state, last_error LIKE '%delete.retention.ms%' FROM dunlin.sources WHERE name = 'sprout' AND kafka_partition = 1",
        "stalled|t");
  }

  /** An aborted tombstone leaves the same gap as one that was forgotten, and does so at once. */
  private static void leaveGap(Rig rig, String topic, int partition) throws Exception {
    try (KafkaProducer<String, String> producer = rig.producer(Map.of("transactional.id", "gap"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>(topic, partition, "a", null)).get();
      producer.abortTransaction();
    }
  }

  @Test
  void aRowWhoseRevisionIsNowComesBackAfterItsTombstone(Rig rig) throws Exception {
    rig.createTopic("revived", 1);
    rig.sql(
        "CREATE TABLE revived (id TEXT PRIMARY KEY, n INT, at TIMESTAMPTZ NOT NULL DEFAULT now()) WITH (revision = 'at')");
    for (String value : Arrays.asList("{'n': 1}", null, "{'n': 2}")) {
      rig.send("revived", 0, "a", value);
    }
    rig.createSource("revived", ", format = 'upsert'");
    rig.awaitRead("revived");
    assertThat(rig.sql("SELECT id, n FROM revived")).containsExactly("a|2");
  }

  @Test
  void aLongBatchWipesNoColumnThatIsAddedMeanwhile(Rig rig) throws Exception {
    rig.createTopic("slow", 1);
    rig.sql("CREATE TABLE slow (id INT PRIMARY KEY, n INT, a INT)");
    // Each of these is a wave of its own.
    for (int n = 1; n <= 200; n++) {
      rig.send("slow", 0, null, "{'id':1,'n':%d%s}".formatted(n, n % 2 == 0 ? ",'a':null" : ""));
    }
    rig.createSource("slow", ", skip_corrections = 'all'");
    rig.awaitRows("SELECT id FROM slow", "1");
    rig.sql("ALTER TABLE slow ADD COLUMN b INT");
    int reached = Integer.parseInt(rig.sql("SELECT n FROM slow").getFirst());
    rig.awaitRows("SELECT n >= %d FROM slow".formatted(Math.min(200, reached + 3)), "t");
    rig.sql("UPDATE slow SET b = 1");
    rig.awaitRead("slow");
    assertThat(rig.sql("SELECT b FROM slow")).containsExactly("1");
  }

  @Test
  void anAbortedTransactionLeavesNothing(Rig rig) throws Exception {
    rig.createTopic("txn", 1);
    rig.sql("CREATE TABLE txn (n INT)");
    rig.createSource("txn", "");
    try (KafkaProducer<String, String> producer = rig.producer(Map.of("transactional.id", "txn"))) {
      producer.initTransactions();
      for (int n = 0; n < 4; n++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("txn", "{\"n\": " + n + "}")).get();
        if (n % 2 == 0) {
          producer.commitTransaction();
        } else {
          producer.abortTransaction();
        }
      }
    }
    rig.awaitRows("SELECT next_offset, lag FROM dunlin.sources WHERE name = 'txn'", "8|0");
    assertThat(rig.sql("SELECT n FROM txn ORDER BY n")).containsExactly("0", "2");
  }

  @Test
  void recordsBehindAnotherProducersOpenTransactionShowAsLagAndThenAsAStall(Rig rig)
      throws Exception {
    Feed feed = Feed.create(rig, "behind", 1, "(id INT PRIMARY KEY)", "");
    String state = "SELECT state, next_offset, lag FROM dunlin.sources WHERE name = 'behind'";
    try (KafkaProducer<String, String> slow = rig.producer(Map.of("transactional.id", "behind"))) {
      slow.initTransactions();
      slow.beginTransaction();
      slow.send(new ProducerRecord<>("behind", Rig.json("{'id': 1}"))).get();
      feed.send(2, "{'id': 2}");
      rig.awaitRows(state, "stalled|0|2");
      assertThat(rig.sql("SELECT last_error FROM dunlin.sources WHERE name = 'behind'"))
          .singleElement()
          .asString()
          .contains("transaction is open from offset 0");
      feed.send(3, "{'id': 3}");
      rig.awaitRows(state, "stalled|0|3");
      slow.abortTransaction();
    }
    rig.awaitRows(state, "running|4|0");
    assertThat(feed.rows()).containsExactly("2", "3");
  }

  @Test
  void aKeyThatMovesToANewPartitionWhileUnreadKeepsItsOrderOnceThatIsAccepted(Rig rig)
      throws Exception {
    rig.createTopic("grown", 1);
    rig.sql("CREATE TABLE grown (id INT PRIMARY KEY, n INT)");
    rig.createSource("grown", "");
    // An open transaction keeps the old partition's reader from the key's earlier record.
    try (KafkaProducer<String, String> slow = rig.producer(Map.of("transactional.id", "grown"))) {
      slow.initTransactions();
      slow.beginTransaction();
      slow.send(new ProducerRecord<>("grown", 0, null, Rig.json("{'id': 1, 'n': 1}"))).get();
      rig.admin.createPartitions(Map.of("grown", NewPartitions.increaseTo(2))).all().get();
      rig.send("grown", 1, null, "{'id': 1, 'n': 2}");
      rig.awaitRows(
          "SELECT next_offset, lag FROM dunlin.sources WHERE name = 'grown' AND kafka_partition = 1",
          "0|1");
      slow.commitTransaction();
    }
    rig.awaitRows(
        "SELECT DISTINCT state FROM dunlin.sources WHERE name = 'grown' AND last_error LIKE '%two partitions%'",
        "stalled");
    rig.sql("ALTER SOURCE grown SET (accept_partitions = '2')");
    rig.awaitRead("grown");
    assertThat(rig.sql("SELECT * FROM grown")).containsExactly("1|2");
  }

  @Test
  void theLatestTimestampOfAKeyWinsAcrossPartitions(Rig rig) throws Exception {
    rig.createTopic("timed", 2);
    rig.sql("CREATE TABLE timed (id INT PRIMARY KEY, n INT, at TIMESTAMP) WITH (revision = 'at')");
    rig.send("timed", 0, "9", "{'n': 9}");
    rig.createSource("timed", ", format = 'upsert', timestamp_column = 'at', start = 'latest'");
    long now = System.currentTimeMillis();
    rig.producer.send(new ProducerRecord<>("timed", 1, now, "1", "{\"n\": 2}")).get();
    rig.producer.send(new ProducerRecord<>("timed", 1, now, "2", (String) null)).get();
    rig.awaitRead("timed");
    rig.producer.send(new ProducerRecord<>("timed", 0, now - 1, "1", "{\"n\": 1}")).get();
    rig.producer.send(new ProducerRecord<>("timed", 0, now - 1, "2", "{\"n\": 1}")).get();
    rig.awaitRead("timed");
    assertThat(rig.sql("SELECT id, n FROM timed")).containsExactly("1|2");

    // In one partition and millisecond, the later record wins.
    for (String value : Arrays.asList("{'n': 1}", null, "{'n': 2}", null, "{'n': 3}")) {
      rig.producer.send(new ProducerRecord<>("timed", 0, now, "3", Rig.json(value))).get();
      rig.awaitRead("timed");
      assertThat(rig.sql("SELECT n FROM timed WHERE id = 3")).hasSize(value == null ? 0 : 1);
    }
  }

  @Test
  void aRowBeatsItsTombstoneHoweverManyRecordsShareTheMillisecond(Rig rig) throws Exception {
    rig.createTopic("tied", 1);
    rig.sql("CREATE TABLE tied (id INT PRIMARY KEY, n INT, at TIMESTAMP) WITH (revision = 'at')");
    long now = System.currentTimeMillis();
    for (String value : Arrays.asList(null, "{\"n\": 1}")) {
      for (int id = 0; id < 1500; id++) {
        var _ = rig.producer.send(new ProducerRecord<>("tied", 0, now, "" + id, value));
      }
      rig.producer.send(new ProducerRecord<>("tied", 0, now + 1, "-1", "{\"n\": 0}")).get();
    }
    rig.createSource("tied", ", format = 'upsert', timestamp_column = 'at'");
    rig.awaitRead("tied");
    assertThat(rig.sql("SELECT sum(n) FROM tied")).containsExactly("1500");
  }

  @Test
  void theLatestStartIsBeforeAnOpenTransaction(Rig rig) throws Exception {
    rig.createTopic("halves", 1);
    rig.sql("CREATE TABLE halves (n INT)");
    rig.send("halves", 0, null, "{'n': 100}");
    try (KafkaProducer<String, String> producer =
        rig.producer(Map.of("transactional.id", "halves"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("halves", "{\"n\": -5}")).get();
      rig.createSource("halves", ", start = 'latest'");
      producer.send(new ProducerRecord<>("halves", "{\"n\": 5}")).get();
      producer.commitTransaction();
    }
    rig.awaitRead("halves");
    assertThat(rig.sql("SELECT n FROM halves ORDER BY n")).containsExactly("-5", "5");
  }

  @Test
  void aRecordThatLeavesAColumnOutWipesNothingUnasked(Rig rig) throws Exception {
    rig.createTopic("partial", 1);
    for (String value :
        List.of(
            "{'id': 1, 'n': 1, 'note': 'kept'}",
            "{'id': 1, 'n': -1, 'note': 'none'}",
            "{'id': 1, 'n': 2}",
            "{'id': 2, 'n': 1}",
            "{'id': 2, 'n': 2}")) {
      rig.send("partial", 0, null, value);
    }
    Map<String, String> firstRows = Map.of("unsaid", "1|1|kept", "replace", "1|2|none");
    for (Map.Entry<String, String> mode : new TreeMap<>(firstRows).reversed().entrySet()) {
      String name = "partial_" + mode.getKey();
      rig.sql(
          "CREATE TABLE %s (id INT PRIMARY KEY, n INT CHECK (n > 0), note TEXT DEFAULT 'none', at TIMESTAMPTZ DEFAULT now())"
              .formatted(name));
      rig.sql(
          "CREATE SOURCE %s INTO %s WITH (%s%s)"
              .formatted(
                  name,
                  name,
                  rig.options("partial"),
                  mode.getKey().equals("unsaid") ? "" : ", partial = '" + mode.getKey() + "'"));
      rig.sql(new Feed(rig, name).awaitStallAt(1, "_n_check"));
      if (mode.getKey().equals("unsaid")) {
        rig.sql(new Feed(rig, name).awaitStallAt(2, "would wipe"));
      }
      rig.awaitRows("SELECT next_offset FROM dunlin.sources WHERE name = '" + name + "'", "5");
      assertThat(rig.sql("SELECT id, n, note FROM " + name + " ORDER BY id"))
          .containsExactly(mode.getValue(), "2|2|none");
    }
    assertThat(rig.sql("SELECT reason FROM partial_unsaid_rejects WHERE kafka_offset = 2"))
        .singleElement()
        .asString()
        .contains("column note", "option partial");
  }

  @Test
  void aStartAtATimeLeavesOutEarlierRecordsBehindAnOpenTransaction(Rig rig) throws Exception {
    rig.createTopic("timed_open", 2);
    rig.sql("CREATE TABLE timed_open (id INT)");
    long start = System.currentTimeMillis() - 1000;
    try (KafkaProducer<String, String> open = rig.producer(Map.of("transactional.id", "timed"))) {
      open.initTransactions();
      open.beginTransaction();
      for (int partition = 0; partition < 2; partition++) {
        open.send(new ProducerRecord<>("timed_open", partition, start - 1, "", "{\"id\":1}")).get();
      }
      rig.send("timed_open", 0, null, "{'id':2}");
      rig.createSource("timed_open", ", start = '" + Instant.ofEpochMilli(start) + "'");
      open.commitTransaction();
    }
    assertThat(new Feed(rig, "timed_open").rows()).containsExactly("2");
  }

  @Test
  void deletedOffsetsAndANewTopicStallTheSourceUntilItIsToldWhatToDo(Rig rig) throws Exception {
    rig.createTopic("lost", 1);
    rig.sql("CREATE TABLE lost (n INT)");
    for (int n = 0; n < 4; n++) {
      rig.send("lost", 0, null, "{'n': " + n + "}");
    }
    rig.admin
        .deleteRecords(Map.of(new TopicPartition("lost", 0), RecordsToDelete.beforeOffset(2)))
        .all()
        .get();
    rig.createSource("lost", ", start_offsets = '0:1'");
    String state = "SELECT state, last_error LIKE '%%%s%%' FROM dunlin.sources WHERE name = 'lost'";
    rig.awaitRows(state.formatted("It now starts at 0:2"), "stalled|t");
    assertThat(rig.sql("SELECT * FROM lost")).isEmpty();
    rig.sql("ALTER SOURCE lost SET (start_offsets = '0:2')");
    rig.awaitRows("SELECT n FROM lost ORDER BY n", "2", "3");

    rig.admin.deleteTopics(List.of("lost")).all().get();
    rig.createTopic("lost", 1);
    try (KafkaProducer<String, String> producer = rig.producer(Map.of())) {
      for (int n = 10; n < 16; n++) {
        producer.send(new ProducerRecord<>("lost", "{\"n\": " + n + "}")).get();
      }
    }
    rig.awaitRows(state.formatted("made anew"), "stalled|t");
    assertThat(rig.sql("SELECT count(*) FROM lost")).containsExactly("2");
    rig.sql("DROP SOURCE lost");
    rig.createSource("lost", "");
    rig.awaitRows("SELECT count(*), sum(n) FROM lost", "8|80");
  }
}
