package dev.dunlin.chaos.load;

import dev.dunlin.chaos.history.Promise;
import dev.dunlin.chaos.history.Way;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.serialization.StringDeserializer;
import tools.jackson.databind.json.JsonMapper;

/** Reads the committed records of the sink's topic. */
final class SinkFollower extends ListFollower {
  private final Topics topics;

  SinkFollower(Stage stage, Topics topics) {
    super(stage, Way.KAFKA);
    this.topics = topics;
  }

  @Override
  public void run() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            topics.brokers(),
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest",
            "allow.auto.create.topics",
            false);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(new TopicPartition(topics.output(), 0)));
      while (true) {
        consumer.poll(Duration.ofSeconds(1)).forEach(this::read);
      }
    } catch (InterruptException _) {
      // The run is over.
    }
  }

  private void read(ConsumerRecord<String, String> record) {
    if (record.value() == null) {
      stage.recorder.breach(
          Promise.NO_GAP_OR_REPEAT, "the sink deleted " + record.key() + ", which no client did");
    } else {
      received(JsonMapper.shared().readTree(record.value()));
    }
  }
}
