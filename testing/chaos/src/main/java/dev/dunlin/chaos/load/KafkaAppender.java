package dev.dunlin.chaos.load;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.chaos.history.ListTable;
import dev.dunlin.chaos.history.Outcome;
import dev.dunlin.chaos.history.Way;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Sends items to the source's topic. One counts as acknowledged once {@code dunlin.sources} says
 * that its offset is saved. The table has no key, so a record that is applied again shows twice.
 */
record KafkaAppender(Lists lists, Topics topics, Session session) implements Client {
  private static final int RECORDS_PER_ROUND = 50;
  private static final int PAUSE_MILLIS = 200;

  private record Sent(Lists.Item item, long at, Future<RecordMetadata> place) {}

  @Override
  public void run() throws InterruptedException {
    List<Sent> pending = new ArrayList<>();
    try (session;
        KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", topics.brokers()),
                new StringSerializer(),
                new StringSerializer())) {
      while (!lists.stage.isStopping() || !pending.isEmpty()) {
        for (int i = 0; i < RECORDS_PER_ROUND && !lists.stage.isStopping(); i++) {
          Lists.Item item = lists.newItem(ListTable.KEYLESS);
          pending.add(
              new Sent(
                  item,
                  lists.stage.recorder.now(),
                  producer.send(
                      new ProducerRecord<>(topics.input(), "" + item.number(), item.json("")))));
        }
        Thread.sleep(PAUSE_MILLIS);
        recordSaved(pending, readNextOffsets());
      }
    } catch (ExecutionException e) {
      throw new BenchException("Kafka did not take a record: " + e.getMessage(), e);
    } finally {
      pending.forEach(sent -> lists.ended(Way.KAFKA, sent.item(), sent.at(), Outcome.UNKNOWN, 0));
    }
  }

  private void recordSaved(List<Sent> pending, Map<Integer, Long> nextOffsets)
      throws InterruptedException, ExecutionException {
    for (var each = pending.iterator(); each.hasNext(); ) {
      Sent sent = each.next();
      RecordMetadata place = sent.place().get();
      if (place.offset() < nextOffsets.getOrDefault(place.partition(), 0L)) {
        lists.ended(Way.KAFKA, sent.item(), sent.at(), Outcome.SAVED, 0);
        each.remove();
      }
    }
  }

  private Map<Integer, Long> readNextOffsets() throws InterruptedException {
    Map<Integer, Long> offsets = new HashMap<>();
    try (Statement statement = session.open().createStatement();
        ResultSet rows =
            statement.executeQuery(
                "SELECT kafka_partition, next_offset FROM dunlin.sources WHERE name = '"
                    + Topics.SOURCE
                    + "'")) {
      while (rows.next()) {
        offsets.put(rows.getInt(1), rows.getLong(2));
      }
    } catch (SQLException e) {
      session.failed("read dunlin.sources", e);
      session.close();
    }
    return offsets;
  }
}
