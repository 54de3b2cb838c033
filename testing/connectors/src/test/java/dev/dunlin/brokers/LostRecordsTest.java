package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.dunlin.cli.NodeProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A broker comes back without its last records, and gives their offsets to others. */
@Timeout(600)
class LostRecordsTest {
  private static final String STATE = "SELECT state, last_error FROM dunlin.sources";

  @TempDir Path folder;

  @Test
  void theSourceStopsAndThenReadsOnFromWhereItIsTold() throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic("cut", 1);
      rig.sql("CREATE TABLE cut (n INT)");
      rig.createSource("cut", "");
      Path data = folder.resolve("kafka-0");
      send(rig, 0, 100);
      copy(data.resolve("cut-0"), folder.resolve("partition"));
      send(rig, 100, 110);
      rig.awaitRead("cut");

      // The nodes are down until the topic is longer than before, so only its past can tell.
      rig.cluster.nodes().forEach(NodeProcess::kill);
      rig.brokers.close();
      copy(folder.resolve("partition"), data.resolve("cut-0"));
      rig.brokers.start();
      send(rig, 200, 230);
      rig.cluster.restart();
      awaitStall(rig, "ALTER SOURCE cut SET (rewind = '0:100:1')");
      assertThat(rig.sql("SELECT count(*) FROM cut")).containsExactly("110");
      rig.sql("ALTER SOURCE cut SET (rewind = '0:100:1')");
      rig.awaitRows("SELECT count(*), count(DISTINCT n) FROM cut", "140|140");
      rig.awaitRows("SELECT state, next_offset, lag FROM dunlin.sources", "running|130|0");
      assertThatThrownBy(() -> rig.sql("ALTER SOURCE cut SET (rewind = '0:100:1')"))
          .hasMessageContaining("the next number is 2");

      // From a copy of all its disk, the broker uses even its leader epoch again.
      rig.brokers.close();
      copy(data, folder.resolve("disk"));
      rig.brokers.start();
      send(rig, 300, 310);
      rig.awaitRead("cut");
      for (NodeProcess node : rig.cluster.nodes()) {
        FaultsTest.signal("STOP", node);
      }
      rig.brokers.close();
      copy(folder.resolve("disk"), data);
      rig.brokers.start();
      send(rig, 400, 430);
      for (NodeProcess node : rig.cluster.nodes()) {
        FaultsTest.signal("CONT", node);
      }
      awaitStall(rig, "before offset 140");
      assertThat(rig.sql("SELECT count(*) FROM cut")).containsExactly("150");
      // A skip would leave the shards with the places of the lost records.
      String stalledAt = rig.sql("SELECT now()").getFirst();
      rig.sql("ALTER SOURCE cut SET (start_offsets = '0:150')");
      rig.awaitRows(
          "SELECT state FROM dunlin.sources WHERE last_error_at > TIMESTAMPTZ '%s' + INTERVAL '1 second'"
              .formatted(stalledAt),
          "stalled");
      rig.sql("ALTER SOURCE cut SET (rewind = '0:130:2')");
      rig.awaitRows("SELECT count(*), count(DISTINCT n) FROM cut", "180|180");
    }
  }

  @Test
  void aSinkWritesAgainWhatItsPartitionHasLost() throws Exception {
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic("out", 1);
      rig.sql("CREATE TABLE t (id INT PRIMARY KEY, n INT); INSERT INTO t VALUES (1, 0), (2, 0)");
      rig.sql("CREATE SINK t FROM t WITH (" + rig.options("out") + ")");
      awaitTopic(rig, "1|0", "2|0");
      Path partition = folder.resolve("kafka-0").resolve("out-0");
      rig.brokers.close();
      copy(partition, folder.resolve("partition"));
      rig.brokers.start();
      rig.sql("UPDATE t SET n = 1 WHERE id = 1; DELETE FROM t WHERE id = 2");
      awaitTopic(rig, "1|1");
      // The bookmark is in another topic, and stays.
      rig.brokers.close();
      copy(folder.resolve("partition"), partition);
      rig.brokers.start();
      rig.sql("INSERT INTO t VALUES (3, 0)");
      awaitTopic(rig, "1|1", "3|0");
    }
  }

  private static void awaitTopic(Rig rig, String... rows) throws Exception {
    try (SinkReader reader = new SinkReader(rig, "out", "read_committed")) {
      Rig.await(reader::rows, List.of(rows));
    }
  }

  private static void awaitStall(Rig rig, String reason) throws Exception {
    Rig.await(
        () ->
            rig.sql(STATE).stream()
                .map(
                    row -> row.startsWith("stalled|") && row.contains(reason) ? "as expected" : row)
                .toList(),
        List.of("as expected"));
  }

  private static void send(Rig rig, int from, int to) throws Exception {
    try (KafkaProducer<String, String> producer = rig.producer(Map.of())) {
      for (int n = from; n < to; n++) {
        producer.send(new ProducerRecord<>("cut", "{\"n\": " + n + "}")).get();
      }
    }
  }

  private static void copy(Path from, Path to) throws IOException {
    org.assertj.core.util.Files.delete(to.toFile());
    try (Stream<Path> paths = Files.walk(from)) {
      for (Path path : paths.toList()) {
        Files.copy(path, to.resolve(from.relativize(path)));
      }
    }
  }
}
