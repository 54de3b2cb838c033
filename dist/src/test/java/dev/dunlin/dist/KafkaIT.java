package dev.dunlin.dist;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.brokers.Brokers;
import dev.dunlin.node.Address;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.jar.JarFile;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Kafka client is loaded only when it is used, so no other test would miss one of its jars. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class KafkaIT {
  @TempDir Path folder;

  @Test
  void theManifestNamesJustTheJarsThatAreThere() throws Exception {
    Path lib = Unpacked.in(folder).home().resolve("lib");
    try (JarFile jar = new JarFile(lib.resolve("dunlin.jar").toFile());
        Stream<Path> files = Files.list(lib)) {
      String named = "dunlin.jar " + jar.getManifest().getMainAttributes().getValue("Class-Path");
      assertThat(files.map(file -> file.getFileName().toString()).filter(n -> n.endsWith(".jar")))
          .containsExactlyInAnyOrder(named.split(" ", -1));
    }
  }

  @Test
  void rowsGoOutThroughASinkAndComeBackThroughASource() throws Exception {
    Unpacked unpacked = Unpacked.in(folder);
    int port = Address.freeLoopbackRange(2).getFirst().port();
    try (Brokers brokers = new Brokers(folder, 1, port, 384, Brokers.ALONE)) {
      Address node = unpacked.startCluster();
      try {
        brokers.createTopics(List.of("loop"));
        String topic = "brokers = '%s', topic = 'loop'".formatted(brokers.addresses());
        unpacked.sql(
            node,
            "-c",
            """
            CREATE TABLE sent (id INT PRIMARY KEY, word TEXT);
            CREATE TABLE received (id INT PRIMARY KEY, word TEXT);
            INSERT INTO sent VALUES (1, 'there and back');
            CREATE SINK going FROM sent WITH (%s);
            CREATE SOURCE coming INTO received WITH (%s, format = 'upsert');
            """
                .formatted(topic, topic));
        while (!unpacked.sql(node, "-c", "SELECT * FROM received").contains("there and back")) {
          Thread.sleep(200);
        }
      } finally {
        unpacked.stopCluster();
      }
    }
  }
}
