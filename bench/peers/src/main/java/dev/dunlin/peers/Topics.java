package dev.dunlin.peers;

import dev.dunlin.bench.support.BenchException;
import dev.dunlin.bench.support.TableRows;
import dev.dunlin.brokers.Brokers;
import dev.dunlin.peers.flink.PlainRows;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** A job's tables as Kafka topics: how they are written, and how Flink reads them. */
final class Topics implements AutoCloseable {
  private static final Pattern READ = Pattern.compile("(?:FROM|JOIN|TABLE) (\\w+)");
  private static final int ROW_BYTES_MAX = 4096;

  private final Job job;
  private final String addresses;
  private final Set<String> tablesRead;
  private final KafkaProducer<byte[], byte[]> producer;
  private final ByteBuffer scratch = ByteBuffer.allocate(ROW_BYTES_MAX);
  private final AtomicReference<Exception> failure = new AtomicReference<>();
  private final String prefix;
  private long rowsToRead;

  Topics(Job job, Brokers brokers) throws IOException, ExecutionException, InterruptedException {
    this.job = job;
    addresses = brokers.addresses();
    prefix = job.name().replace(' ', '-') + "-";
    tablesRead =
        Stream.concat(job.sharedViews().stream(), job.selects().values().stream())
            .flatMap(Topics::tablesIn)
            .collect(Collectors.toSet());
    brokers.createTopics(
        job.schema().stream().flatMap(Topics::tablesIn).map(table -> prefix + table).toList());
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                addresses,
                "acks",
                "all",
                // A broker's cost is mostly for each request.
                "linger.ms",
                100,
                "batch.size",
                512 << 10,
                "buffer.memory",
                256L << 20),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  /** The tables in Flink's SQL. */
  List<String> definitions() {
    return job.schema().stream().map(this::define).toList();
  }

  /** A delete is a key with no value. */
  @SuppressWarnings("NullAway") // Kafka does not declare that a value may be null.
  void send(TableRows inputs) {
    String topic = prefix + inputs.table();
    boolean isRead = tablesRead.contains(inputs.table());
    for (int row = 0; row < inputs.rows().size(); row++) {
      boolean isDelete = inputs.rows().weights()[row] < 0;
      rowsToRead += isRead && !isDelete ? 1 : 0;
      var _ =
          producer.send(
              new ProducerRecord<>(
                  topic,
                  PlainRows.encode(inputs, row, 1, scratch),
                  isDelete ? null : PlainRows.encode(inputs, row, inputs.rows().width(), scratch)),
              (_, refusal) -> failure.compareAndSet(null, refusal));
    }
    Exception refusal = failure.get();
    if (refusal != null) {
      throw new BenchException("Kafka refused a record", refusal);
    }
  }

  /** The rows sent so far that Flink must read: no deletes, and none of unused tables. */
  long rowsToRead() {
    return rowsToRead;
  }

  @Override
  public void close() {
    producer.close();
  }

  private String define(String statement) {
    String columns =
        statement
            .replace(" TEXT", " STRING")
            .replace(" TIMESTAMP", " TIMESTAMP(3)")
            .replace("PRIMARY KEY", job.hasRevisions() ? "PRIMARY KEY NOT ENFORCED" : "NOT NULL")
            .replaceFirst("\\)$", "");
    String rest =
        job.hasRevisions()
            ? ") WITH ('connector' = 'upsert-kafka', 'key.format' = '" + PlainRows.NAME + "',"
            : ", WATERMARK FOR date_time AS date_time - INTERVAL '1' SECOND)"
                + " WITH ('connector' = 'kafka', 'scan.startup.mode' = 'earliest-offset',";
    return """
    %s%s 'value.format' = '%s', 'topic' = '%s', 'properties.bootstrap.servers' = '%s',
    'properties.max.poll.records' = '10000')
    """
        .formatted(
            columns,
            rest,
            PlainRows.NAME,
            prefix + tablesIn(statement).findFirst().orElseThrow(),
            addresses);
  }

  private static Stream<String> tablesIn(String sql) {
    return READ.matcher(sql).results().map(match -> match.group(1));
  }
}
