package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a topic holds must not stop the node that reads it. */
@Timeout(600)
class SmallNodeTest {
  @TempDir Path folder;

  @Test
  void largeRecordsAndManyBusySourcesShareTheHeap() throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic("packed", 1, Map.of("max.message.bytes", "4000000"));
      send(rig, "packed", "zstd", 600, 2 << 20);
      rig.sql("CREATE TABLE packed (n INT)");
      rig.createSource("packed", "");
      rig.awaitRows("SELECT count(*), count(DISTINCT n) FROM packed", "600|600");

      int sources = 120;
      rig.createTopic("busy", 1);
      rig.sql("CREATE TABLE busy (n INT)");
      for (int source = 0; source < sources; source++) {
        rig.sql("CREATE SOURCE busy%d INTO busy WITH (%s)".formatted(source, rig.options("busy")));
      }
      // They see nothing until it commits, and then all at once.
      try (KafkaProducer<String, String> producer = rig.producer(Map.of("transactional.id", "t"))) {
        producer.initTransactions();
        producer.beginTransaction();
        send(producer, "busy", 1000, 8 << 10);
        producer.commitTransaction();
      }
      rig.awaitRows("SELECT count(*) FROM busy", "" + sources * 1000);
    }
  }

  @Test
  void batchesThatAreLargerThanWasAskedForWaitForRoom() throws Exception {
    try (Rig rig = new Rig(folder, 3, 256, "--cores-per-node=1")) {
      int sources = 150;
      rig.createTopic("bulky", 1, Map.of("max.message.bytes", "4000000"));
      rig.sql("CREATE TABLE bulky (n INT)");
      for (int source = 0; source < sources; source++) {
        rig.sql(
            "CREATE SOURCE bulky%d INTO bulky WITH (%s)".formatted(source, rig.options("bulky")));
      }
      send(rig, "bulky", "none", 3, 3_900_000);
      rig.awaitRows("SELECT count(*) FROM bulky", "" + sources * 3);
      assertThat(rig.sql("SELECT count(*) FROM dunlin.nodes WHERE up")).containsExactly("3");
    }
  }

  @Test
  void headersAndWideStoredRowsCountToo() throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic("traced", 1);
      try (KafkaProducer<String, String> producer =
          rig.producer(Map.of("compression.type", "zstd"))) {
        byte[] trace = new byte[32 << 10];
        for (int n = 0; n < 20_000; n++) {
          ProducerRecord<String, String> record =
              new ProducerRecord<>("traced", "{\"n\": " + n + "}");
          record.headers().add("trace", trace);
          var _ = producer.send(record);
        }
      }
      rig.sql("CREATE TABLE traced (n INT)");
      rig.createSource("traced", "");
      rig.awaitRows("SELECT count(DISTINCT n) FROM traced", "20000");

      rig.createTopic("wide", 1);
      rig.sql("CREATE TABLE wide (n INT PRIMARY KEY, pad TEXT)");
      for (int from = 0; from < 10_000; from += 500) {
        rig.sql(
            "INSERT INTO wide SELECT g, repeat('x', 8192) FROM generate_series(%d, %d) g"
                .formatted(from, from + 499));
      }
      rig.send("wide", 0, null, "{'op': 't'}");
      rig.createSource("wide", ", format = 'debezium'");
      rig.awaitRead("wide");
      assertThat(rig.sql("SELECT count(*) FROM wide")).containsExactly("0");
    }
  }

  @Test
  void shortRecordsCountAsTheWideRowsThatTheyBecome() throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic("sparse", 1);
      for (int n = 0; n < 40_000; n++) {
        var _ = rig.producer.send(new ProducerRecord<>("sparse", "{\"n\":" + n + "}"));
      }
      rig.producer.flush();
      String unsent =
          IntStream.range(0, 1000).mapToObj(c -> "c" + c + " BIGINT").collect(joining(", "));
      rig.sql("CREATE TABLE sparse (n INT, " + unsent + ")");
      rig.createSource("sparse", "");
      rig.awaitRead("sparse");
      assertThat(rig.sql("SELECT count(*), count(DISTINCT n) FROM sparse"))
          .containsExactly("40000|40000");
      assertThat(rig.cluster.nodes()).allMatch(node -> node.process().isPresent());
    }
  }

  @Test
  void manySinksShareTheHeapAndTooManyKeysGoToTheDisk() throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic("keyed", 1, Map.of("max.message.bytes", "4000000"));
      try (KafkaProducer<String, String> producer =
          rig.producer(Map.of("compression.type", "lz4"))) {
        for (int n = 0; n < 700; n++) {
          ProducerRecord<String, String> record =
              new ProducerRecord<>(
                  "keyed", Rig.json("{'old':'" + n + "k".repeat(100_000) + "'}"), "{}");
          record.headers().add("_sink", "keyed".getBytes(UTF_8));
          var _ = producer.send(record);
        }
      }
      rig.sql("CREATE TABLE fanned (n INT PRIMARY KEY)");
      rig.sql("CREATE SINK keyed FROM fanned WITH (" + rig.options("keyed") + ")");
      rig.awaitRows("SELECT state FROM dunlin.sinks WHERE last_version > 0", "running");
      assertThat(rig.end("keyed")).isGreaterThanOrEqualTo(1400);
      awaitTombstonesOfAllKeys(rig, "keyed", 700);
      rig.sql("DROP SINK keyed");

      int sinks = 90;
      rig.createTopic("fanned", 96);
      for (int sink = 0; sink < sinks; sink++) {
        rig.sql(
            "CREATE SINK fanned%d FROM fanned WITH (%s)".formatted(sink, rig.options("fanned")));
      }
      String version =
          rig.sql("INSERT INTO fanned SELECT g FROM generate_series(1, 500) g RETURNING _version")
              .getFirst();
      rig.awaitRows(
          "SELECT count(*) FROM dunlin.sinks WHERE last_version >= " + version, "" + sinks);
    }
  }

  /** A topic's end also counts aborted records and the markers of transactions. */
  private static void awaitTombstonesOfAllKeys(Rig rig, String topic, int keyCount)
      throws Exception {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers", rig.brokers.addresses(), "isolation.level", "read_committed"),
            new StringDeserializer(),
            new StringDeserializer())) {
      TopicPartition only = new TopicPartition(topic, 0);
      consumer.assign(List.of(only));
      consumer.seek(only, 0);
      Map<UUID, Boolean> isDeletedByDigest = new HashMap<>();
      Rig.await(
          () -> {
            for (ConsumerRecord<String, String> record : consumer.poll(Duration.ofMillis(100))) {
              isDeletedByDigest.put(
                  UUID.nameUUIDFromBytes(record.key().getBytes(UTF_8)), record.value() == null);
            }
            return Collections.frequency(isDeletedByDigest.values(), true);
          },
          keyCount);
      assertThat(isDeletedByDigest).hasSize(keyCount);
    }
  }

  @Test
  void aCodecThatCannotBeLoadedStallsOnlyItsSource() throws Exception {
    Path notAFolder = Files.createFile(folder.resolve("file"));
    try (Rig rig =
        new Rig(
            folder,
            3,
            384,
            "--cores-per-node=1",
            "--java-option=-Djava.io.tmpdir=" + notAFolder.resolve("tmp"))) {
      for (String codec : List.of("snappy", "zstd", "lz4")) {
        rig.createTopic(codec, 1);
        send(rig, codec, codec, 1, 100);
        rig.sql("CREATE TABLE " + codec + " (n INT)");
        rig.createSource(codec, "");
      }
      rig.awaitRows(
          "SELECT name, state FROM dunlin.sources ORDER BY 1",
          "lz4|running",
          "snappy|stalled",
          "zstd|stalled");
      assertThat(rig.sql("SELECT last_error FROM dunlin.sources WHERE state = 'stalled'"))
          .allMatch(reason -> reason.contains("java.io.tmpdir"));
      rig.awaitRows("SELECT n FROM lz4", "0");
    }
  }

  private static void send(Rig rig, String topic, String codec, int count, int bytes)
      throws Exception {
    try (KafkaProducer<String, String> producer =
        rig.producer(Map.of("compression.type", codec, "max.request.size", 4_000_000))) {
      send(producer, topic, count, bytes);
    }
  }

  private static void send(
      KafkaProducer<String, String> producer, String topic, int count, int bytes) throws Exception {
    String padding = "x".repeat(bytes);
    List<Future<RecordMetadata>> sent =
        IntStream.range(0, count)
            .mapToObj(n ->
                producer.send(
                    new ProducerRecord<>(
                        topic, "{\"n\": " + n + ", \"pad\": \"" + padding + "\"}")))
            .toList();
    for (Future<RecordMetadata> each : sent) {
      each.get();
    }
  }
}
