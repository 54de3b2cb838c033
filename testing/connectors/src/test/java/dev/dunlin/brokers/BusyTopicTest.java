package dev.dunlin.brokers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A producer never pauses, while its topic, the sources, their tables and the cluster change. */
@Timeout(600)
class BusyTopicTest {
  private static final String TOPIC = "busy";

  private enum Step {
    CREATE,
    ALTER,
    DOUBLE,
    MIGRATE,
    KILL
  }

  @TempDir Path folder;
  private final List<String> tables = new ArrayList<>();
  private final List<String> withNoRevision = new ArrayList<>();
  private int partitions = 2;
  private volatile int usablePartitions = partitions;
  private volatile boolean isStopped;
  private final AtomicLong sent = new AtomicLong();

  @Test
  void everyTableEndsEqualToTheTopic() throws Exception {
    long seed = Long.getLong("seed", System.nanoTime());
    System.out.println("seed " + seed);
    Random random = new Random(seed);
    List<Step> steps = new ArrayList<>(List.of(Step.values()));
    steps.addAll(List.of(Step.values()));
    Collections.shuffle(steps, random);
    try (Rig rig = new Rig(folder, 3, 384, "--cores-per-node=1")) {
      rig.createTopic(TOPIC, partitions);
      FutureTask<List<String>> producer = new FutureTask<>(() -> produce(rig, new Random(seed)));
      Thread.ofPlatform().daemon().start(producer);
      try {
        Rig.await(() -> rig.end(TOPIC) > 0, true);
        create(rig);
        for (int i = 0; i < steps.size(); i++) {
          take(rig, steps.get(i), i, random);
          if (random.nextBoolean()) {
            rig.awaitRows(
                "SELECT max(n) > %d FROM %s".formatted(sent.get(), tables.getLast()), "t");
          }
        }
      } finally {
        isStopped = true;
      }
      List<String> rows = producer.get();
      for (String table : tables) {
        Rig.await(() -> rig.sql("SELECT id, n FROM " + table + " ORDER BY id"), rows);
        assertThat(rig.sql("SELECT reason FROM " + table + "_rejects")).isEmpty();
      }
      rig.awaitRows("SELECT DISTINCT state, lag FROM dunlin.sources", "running|0");
    }
  }

  private void take(Rig rig, Step step, int number, Random random) throws Exception {
    String table = tables.get(random.nextInt(tables.size()));
    switch (step) {
      case CREATE -> create(rig);
      case ALTER -> rig.sql("ALTER SOURCE %s SET (ignore_fields = 'f%d')".formatted(table, number));
      case DOUBLE -> {
        partitions *= 2;
        rig.admin.createPartitions(Map.of(TOPIC, NewPartitions.increaseTo(partitions))).all().get();
        rig.awaitPartitions(TOPIC, partitions);
        usablePartitions = partitions;
        // Keys now move under load, which only revisions or the one producer's clock can order.
        for (String unrevised : withNoRevision) {
          rig.sql(
              "ALTER SOURCE %s SET (accept_partitions = '%d')".formatted(unrevised, partitions));
        }
      }
      case MIGRATE -> rig.sql("ALTER TABLE %s ADD added_%d INT".formatted(table, number));
      case KILL -> {
        rig.cluster.nodes().get(1 + random.nextInt(2)).kill();
        rig.cluster.restart();
        rig.awaitRows("SELECT count(*) FROM dunlin.nodes WHERE up", "3");
      }
    }
  }

  /** Only revisions can order the keys that moved before the source was there. */
  private void create(Rig rig) throws Exception {
    String name = "copy_" + tables.size();
    boolean hasGrown = partitions > 2;
    rig.sql(
        "CREATE TABLE %s (id INT PRIMARY KEY, n BIGINT)%s"
            .formatted(name, hasGrown ? " WITH (revision = 'n')" : ""));
    rig.sql(
        "CREATE SOURCE %1$s INTO %1$s WITH (%2$s, format = 'upsert')"
            .formatted(name, rig.options(TOPIC)));
    tables.add(name);
    if (!hasGrown) {
      withNoRevision.add(name);
    }
  }

  /** Gives the rows that its records come to. */
  private List<String> produce(Rig rig, Random random) throws Exception {
    Map<Integer, Long> rows = new TreeMap<>();
    try (KafkaProducer<String, String> producer = rig.producer(Map.of("linger.ms", 2))) {
      while (!isStopped) {
        long n = sent.incrementAndGet();
        int id = random.nextInt(300);
        boolean deletes = random.nextInt(5) == 0;
        rows.compute(id, (_, _) -> deletes ? null : n);
        String key = Integer.toString(id);
        String value = "{'n':%d,'_op':'%s'}".formatted(n, deletes ? "delete" : "upsert");
        int partition = BuiltInPartitioner.partitionForKey(key.getBytes(UTF_8), usablePartitions);
        producer.send(new ProducerRecord<>(TOPIC, partition, key, Rig.json(value))).get();
      }
    }
    return rows.entrySet().stream().map(row -> row.getKey() + "|" + row.getValue()).toList();
  }
}
