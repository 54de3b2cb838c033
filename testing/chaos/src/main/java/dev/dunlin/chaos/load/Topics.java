package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.history.ListTable;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.KafkaException;

/** A run's two Kafka topics, with the source that reads one and the sink that writes the other. */
record Topics(String brokers, String input, String output) {
  static final String SOURCE = "dunlin_chaos_source";
  private static final String SINK = "dunlin_chaos_sink";
  private static final int INPUT_PARTITIONS = 6;

  /** The names are new, so that no record of an earlier run is read. */
  static Topics on(String brokers) {
    String prefix = "dunlin-chaos-" + UUID.randomUUID();
    return new Topics(brokers, prefix + "-in", prefix + "-out");
  }

  void create(Session session) throws InterruptedException {
    try (Admin admin = admin()) {
      admin
          .createTopics(
              List.of(
                  new NewTopic(input, Optional.of(INPUT_PARTITIONS), Optional.empty()),
                  // One partition keeps the versions in order across keys.
                  new NewTopic(output, Optional.of(1), Optional.empty())))
          .all()
          .get();
    } catch (ExecutionException | KafkaException e) {
      throw new BenchException("cannot create topics on " + brokers + ": " + e.getMessage(), e);
    }
    session.define("DROP TABLE IF EXISTS " + SOURCE + "_rejects");
    session.define(
        "CREATE SOURCE IF NOT EXISTS %s INTO %s WITH %s"
            .formatted(SOURCE, ListTable.KEYLESS.sqlName(), options(input)));
    session.define(
        "CREATE SINK IF NOT EXISTS %s FROM %s WITH %s"
            .formatted(SINK, ListTable.KEYED.sqlName(), options(output)));
  }

  void drop(Session session) throws InterruptedException {
    session.define("DROP SOURCE IF EXISTS " + SOURCE);
    session.define("DROP SINK IF EXISTS " + SINK);
    try (Admin admin = admin()) {
      admin.deleteTopics(List.of(input, output)).all().get();
    } catch (ExecutionException e) {
      throw new BenchException("cannot delete the topics " + input + " and " + output, e);
    }
  }

  private String options(String topic) {
    return "(brokers = '%s', topic = '%s')".formatted(brokers.replace("'", "''"), topic);
  }

  private Admin admin() {
    return Admin.create(Map.of("bootstrap.servers", brokers));
  }
}
