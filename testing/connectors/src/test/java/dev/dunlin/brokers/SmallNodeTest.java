package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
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
