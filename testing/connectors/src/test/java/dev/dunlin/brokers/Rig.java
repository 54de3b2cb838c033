package dev.dunlin.brokers;

import static org.assertj.core.api.Assertions.assertThat;

import dev.dunlin.cli.LocalCluster;
import dev.dunlin.cli.Main;
import dev.dunlin.cli.NodeProcess;
import dev.dunlin.node.Address;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** A broker and a cluster of node processes, with short ways to use both. */
final class Rig implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(Long.getLong("patience", 120));

  final Brokers brokers;
  final LocalCluster cluster;
  final Admin admin;
  final KafkaProducer<String, String> producer;

  /** A listener that takes TLS, a client's certificate and then SASL. */
  final String secureAddress;

  final TestCertificate certificate;

  /** The node that statements go to. */
  volatile int gateway;

  Rig(Path folder, int nodes, int heapMegabytes, String... options) throws Exception {
    int port = Address.freeLoopbackRange(3).getFirst().port();
    secureAddress = "localhost:" + (port + 2);
    certificate = TestCertificate.make(folder);
    brokers =
        new Brokers(
            folder,
            1,
            port,
            heapMegabytes,
            """
            listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d,SASL_SSL://%s
            listener.security.protocol.map=PLAINTEXT:PLAINTEXT,CONTROLLER:PLAINTEXT,SASL_SSL:SASL_SSL
            auto.create.topics.enable=false
            transaction.max.timeout.ms=300000
            log.cleaner.backoff.ms=200
            log.cleaner.dedupe.buffer.size=4000000
            broker.session.timeout.ms=2000
            broker.heartbeat.interval.ms=300
            sasl.enabled.mechanisms=SCRAM-SHA-512
            listener.name.sasl_ssl.scram-sha-512.sasl.jaas.config=org.apache.kafka.common.security.scram.ScramLoginModule required;
            listener.name.sasl_ssl.ssl.client.auth=required
            """
                    .formatted(port, port + 1, secureAddress)
                + Brokers.ALONE
                + certificate.brokerSettings());
    Path directory = folder.resolve("cluster");
    List<String> start =
        new ArrayList<>(
            List.of(
                "cluster",
                "start",
                "--dir=" + directory,
                "--port=0",
                "--nodes=" + nodes,
                "--memory-per-node=" + heapMegabytes + "m"));
    start.addAll(List.of(options));
    assertThat(Main.commandLine().execute(start.toArray(String[]::new))).isZero();
    cluster = LocalCluster.open(directory);
    try {
      brokers.awaitStarted();
    } catch (IOException failure) {
      cluster.nodes().forEach(NodeProcess::kill);
      throw failure;
    }
    admin = brokers.admin();
    producer = producer(Map.of());
  }

  KafkaProducer<String, String> producer(Map<String, Object> more) {
    Map<String, Object> settings = new HashMap<>(more);
    settings.put("bootstrap.servers", brokers.addresses());
    return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
  }

  void createTopic(String name, int partitions) throws Exception {
    createTopic(name, partitions, Map.of());
  }

  void createTopic(String name, int partitions, Map<String, String> settings) throws Exception {
    NewTopic topic = new NewTopic(name, partitions, (short) 1).configs(settings);
    Uuid id = admin.createTopics(List.of(topic)).topicId(name).get();
    // By its id, since the broker and the producer may still know a deleted topic of that name.
    await(
        () ->
            admin.listTopics().listings().get().stream().anyMatch(one -> one.topicId().equals(id)),
        true);
    await(() -> !producer.partitionsFor(name).isEmpty(), true);
    // Only a leader gives offsets. A producer whose first batch comes before the partition has one,
    // and whose second comes after, can never deliver the first.
    assertThat(ends(name)).hasSize(partitions);
  }

  /** Returns once the topic has so many, each with its leader. */
  void awaitPartitions(String topic, int count) throws Exception {
    await(() -> ends(topic).size(), count);
  }

  /** Returns once the broker goes by the topic's new setting. */
  void configure(String topic, String name, Object value) throws Exception {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, topic);
    AlterConfigOp change =
        new AlterConfigOp(new ConfigEntry(name, "" + value), AlterConfigOp.OpType.SET);
    admin.incrementalAlterConfigs(Map.of(resource, List.of(change))).all().get();
    await(
        () -> admin.describeConfigs(List.of(resource)).all().get().get(resource).get(name).value(),
        "" + value);
  }

  /** Single quotes stand for double ones. */
  void send(String topic, int partition, String key, String value) throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, json(key), json(value))).get();
  }

  static String json(String text) {
    return text == null ? null : text.replace('\'', '"');
  }

  /** The options for a topic, with no parentheses. */
  String options(String topic) {
    return "brokers = '%s', topic = '%s'".formatted(brokers.addresses(), topic);
  }

  /**
   * A source that is named after its topic, into the table of that name. Unless its options name a
   * connector, Debezium's events are taken to come from a program that has no transactions.
   */
  void createSource(String name, String given) throws SQLException {
    boolean isUntold =
        given.contains("'debezium'")
            && !given.contains("topic_prefix")
            && !given.contains("unchecked");
    String more = isUntold ? given + ", unchecked = 'transactions'" : given;
    sql("CREATE SOURCE %s INTO %s WITH (%s%s)".formatted(name, name, options(name), more));
  }

  /** Each row's cells, joined by bars. */
  List<String> sql(String text) throws SQLException {
    try (Connection connection =
        DriverManager.getConnection(
            "jdbc:postgresql://"
                + cluster.addresses().get(gateway)
                + "/dunlin?user=test&socketTimeout=90")) {
      return rows(connection, text);
    }
  }

  static List<String> rows(Connection connection, String text) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      List<String> rows = new ArrayList<>();
      ResultSet results = statement.execute(text) ? statement.getResultSet() : null;
      while (results != null && results.next()) {
        List<String> cells = new ArrayList<>();
        for (int c = 1; c <= results.getMetaData().getColumnCount(); c++) {
          cells.add(results.getString(c));
        }
        rows.add(String.join("|", cells));
      }
      return rows;
    }
  }

  void awaitRows(String query, String... rows) throws Exception {
    await(() -> sql(query), List.of(rows));
  }

  /** The sum of the end offsets of a topic's partitions. */
  long end(String topic) throws Exception {
    return ends(topic).values().stream().mapToLong(end -> end.offset()).sum();
  }

  private Map<TopicPartition, ListOffsetsResultInfo> ends(String topic) throws Exception {
    Map<TopicPartition, OffsetSpec> all = new HashMap<>();
    admin
        .describeTopics(List.of(topic))
        .allTopicNames()
        .get()
        .get(topic)
        .partitions()
        .forEach(partition ->
            all.put(new TopicPartition(topic, partition.partition()), OffsetSpec.latest()));
    return admin.listOffsets(all).all().get();
  }

  /** The offsets of the first records that a topic of one partition still has. */
  List<Long> offsets(String topic) {
    return offsets(topic, 0);
  }

  List<Long> offsets(String topic, long from) {
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", brokers.addresses(), "auto.offset.reset", "earliest"),
            new StringDeserializer(),
            new StringDeserializer())) {
      TopicPartition only = new TopicPartition(topic, 0);
      consumer.assign(List.of(only));
      consumer.seek(only, from);
      return consumer.poll(PATIENCE).records(only).stream().map(ConsumerRecord::offset).toList();
    }
  }

  /**
   * Waits until all that the topic has now is saved, by the source's own word. The sum alone would
   * let a late commit marker of one partition stand for a record of another.
   */
  void awaitRead(String source) throws Exception {
    long total = 0;
    StringBuilder each = new StringBuilder();
    for (Map.Entry<TopicPartition, ListOffsetsResultInfo> end : ends(source).entrySet()) {
      total += end.getValue().offset();
      each.append(
          " AND sum(CASE WHEN kafka_partition = %d THEN next_offset ELSE 0 END) >= %d"
              .formatted(end.getKey().partition(), end.getValue().offset()));
    }
    awaitRows(
        "SELECT CASE WHEN sum(next_offset) >= %d%s THEN 'read' ELSE max(last_error) END FROM dunlin.sources WHERE name = '%s'"
            .formatted(total, each, source),
        "read");
  }

  static <T> void await(Callable<T> look, T expected) throws Exception {
    long start = System.nanoTime();
    while (System.nanoTime() - start < PATIENCE.toNanos()) {
      try {
        if (expected.equals(look.call())) {
          return;
        }
      } catch (SQLException _) {
        // A failover may be under way. The last look says what is wrong.
      }
      Thread.sleep(50);
    }
    assertThat(look.call()).isEqualTo(expected);
  }

  @Override
  public void close() {
    cluster.nodes().forEach(NodeProcess::kill);
    producer.close(Duration.ZERO);
    admin.close(Duration.ZERO);
    brokers.close();
  }
}
