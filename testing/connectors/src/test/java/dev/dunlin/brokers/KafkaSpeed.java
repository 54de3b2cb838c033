package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.function.IntFunction;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Prints the figures of the manual's page on Kafka. It runs only when it is named. */
class KafkaSpeed {
  private static final int RECORDS = Integer.getInteger("records", 2_000_000);
  private static final int SINGLES = 300;
  private static final String COLUMNS =
      " (id BIGINT PRIMARY KEY, merchant INT, amount NUMERIC(12, 2), state TEXT, at TIMESTAMP)";
  private static final String ROW = "{'id':%d,'merchant':%d,'amount':%s,'state':'settled','at':%s}";
  private static final String FIELDS =
      "[{'type':'int64','optional':false,'field':'id'},{'type':'int32','optional':true,'field':'merchant'},{'type':'bytes','optional':true,'name':'org.apache.kafka.connect.data.Decimal','version':1,'parameters':{'scale':'2','connect.decimal.precision':'12'},'field':'amount'},{'type':'string','optional':true,'field':'state'},{'type':'int64','optional':true,'name':'io.debezium.time.MicroTimestamp','version':1,'field':'at'}]";
  private static final String EVENT =
      "{'schema':{'type':'struct','fields':[{'type':'struct','fields':%1$s,'optional':true,'field':'before'},{'type':'struct','fields':%1$s,'optional':true,'field':'after'}]},'payload':{'before':null,'after':%%s,'source':{'connector':'postgresql','table':'payments','lsn':24023128},'op':'c','ts_ms':1559033904863}}"
          .formatted(FIELDS);

  private final Random random = new Random();
  @TempDir Path folder;
  private Rig rig;

  @AfterEach
  void stop() {
    rig.close();
  }

  @Test
  void print() throws Exception {
    rig = new Rig(folder, 3, 2048, "--cores-per-node=2");
    for (int round = 0; round < 2; round++) {
      String name = "json" + round;
      source(
          name,
          "json",
          RECORDS,
          id ->
              ROW.formatted(id, merchant(), "%d.99".formatted(id % 500), "'2027-01-04T10:00:05'"));
      sink(name, "json", "");
      try (SinkReader reader = new SinkReader(rig, name + "_json", "read_committed")) {
        Rig.await(() -> reader.rows().size(), RECORDS);
      }
      avro(name);
      source(
          "cdc" + round,
          "debezium",
          RECORDS / 2,
          id -> EVENT.formatted(ROW.formatted(id, merchant(), "'B88='", 1529507596945104L + id)));
      rig.sql("DROP TABLE cdc" + round + " CASCADE");
    }
    singles();
  }

  private int merchant() {
    return random.nextInt(1 + random.nextInt(60_000));
  }

  private void source(String name, String format, int count, IntFunction<String> record)
      throws Exception {
    rig.createTopic(name, 6);
    rig.sql("CREATE TABLE " + name + COLUMNS);
    try (KafkaProducer<String, String> producer =
        rig.producer(Map.of("batch.size", 1 << 18, "linger.ms", 20, "compression.type", "lz4"))) {
      for (int id = 0; id < count; id++) {
        var _ = producer.send(new ProducerRecord<>(name, id % 6, null, Rig.json(record.apply(id))));
      }
    }
    timeSource(name, format, "", count);
  }

  /** The source reads what the sink has written. */
  private void avro(String table) throws Exception {
    try (StandInRegistry registry = new StandInRegistry()) {
      String name = table + "_avro";
      String options = new AvroTopics(rig, registry.url()).options();
      sink(table, "avro", options);
      rig.sql("DROP TABLE " + table + " CASCADE");
      rig.sql("CREATE TABLE " + name + COLUMNS);
      timeSource(name, "avro", options, RECORDS);
      rig.sql("DROP TABLE " + name + " CASCADE");
    }
  }

  private void timeSource(String name, String format, String options, int count) throws Exception {
    time(
        "source, " + format,
        count,
        () -> {
          rig.createSource(name, ", format = '" + format + "'" + options);
          rig.awaitRead(name);
          return null;
        });
    assertThat(rig.sql("SELECT count(*), sum(id) FROM " + name))
        .containsExactly(count + "|" + (long) count * (count - 1) / 2);
  }

  private void sink(String table, String format, String options) throws Exception {
    String name = table + "_" + format;
    rig.createTopic(name, 6);
    time(
        "sink, snapshot, " + format,
        RECORDS,
        () -> {
          rig.sql(
              "CREATE SINK %s FROM %s WITH (%s, format = '%s'%s)"
                  .formatted(name, table, rig.options(name), format, options));
          rig.awaitRows("SELECT state FROM dunlin.sinks WHERE name = '" + name + "'", "running");
          return null;
        });
  }

  /** One record at a time, at random moments. */
  private void singles() throws Exception {
    rig.createTopic("single", 1);
    rig.createTopic("back", 1);
    rig.sql(
        "CREATE TABLE single (id INT PRIMARY KEY); CREATE SINK back FROM single WITH ("
            + rig.options("back")
            + ")");
    rig.createSource("single", "");
    try (SinkReader reader = new SinkReader(rig, "back", "read_committed")) {
      for (boolean bySource : List.of(false, true)) {
        long[] micros = new long[SINGLES];
        for (int i = 0; i < SINGLES; i++) {
          Thread.sleep(random.nextInt(20));
          int id = reader.changes.size();
          long start = System.nanoTime();
          if (bySource) {
            rig.send("single", 0, null, "{'id': " + id + "}");
          } else {
            rig.sql("INSERT INTO single VALUES (" + id + ")");
          }
          while (reader.poll() == 0) {}
          micros[i] = (System.nanoTime() - start) / 1000;
        }
        Arrays.sort(micros);
        System.out.printf(
            "FIGURE %s to a sink's consumer: p50 %d ms, p99 %d ms%n",
            bySource ? "a source's producer" : "INSERT",
            micros[SINGLES / 2] / 1000,
            micros[SINGLES * 99 / 100] / 1000);
      }
    }
  }

  private void time(String what, int count, Callable<Void> work) throws Exception {
    long start = System.nanoTime();
    long cpuStart = cpuNanos();
    work.call();
    System.out.printf(
        "FIGURE %s: %.0f records/s, %.2f microseconds of the nodes' CPU each%n",
        what, 1e9 * count / (System.nanoTime() - start), (cpuNanos() - cpuStart) / 1e3 / count);
  }

  private long cpuNanos() {
    return rig.cluster.nodes().stream()
        .mapToLong(
            node -> node.process().orElseThrow().info().totalCpuDuration().orElseThrow().toNanos())
        .sum();
  }
}
