package dev.dunlin.brokers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import kafka.Kafka;
import kafka.tools.StorageTool;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.Uuid;

/** Kafka processes on loopback. Each is a broker and a controller, and holds every record. */
public final class Brokers implements AutoCloseable {
  /** The settings with which a single broker takes records and transactions. */
  public static final String ALONE =
      """
      min.insync.replicas=1
      offsets.topic.replication.factor=1
      offsets.topic.num.partitions=1
      transaction.state.log.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      """;

  private static final int PATIENCE_MILLIS = 180_000;

  private final List<Jvm> processes = new ArrayList<>();
  private final Path folder;
  private final int count;
  private final int firstPort;
  private final int heapMegabytes;
  private final String cluster = Uuid.randomUuid().toString();

  /** Takes two ports for each. {@code moreSettings} are lines that override the usual ones. */
  public Brokers(Path folder, int count, int firstPort, int heapMegabytes, String moreSettings)
      throws IOException {
    this.folder = folder;
    this.count = count;
    this.firstPort = firstPort;
    this.heapMegabytes = heapMegabytes;
    for (int id = 0; id < count; id++) {
      Files.writeString(settingsFile(id), settings(id, folder.resolve(name(id))) + moreSettings);
    }
    start();
  }

  /** Starts them again from their folders, after {@link #close} has killed them. */
  public void start() throws IOException {
    for (int id = 0; id < count; id++) {
      processes.add(
          Jvm.start(
              folder,
              name(id),
              List.of(
                  "-Xms" + heapMegabytes + "m",
                  "-Xmx" + heapMegabytes + "m",
                  Broker.class.getName(),
                  cluster,
                  settingsFile(id).toString())));
    }
  }

  public String addresses() {
    return each(id -> "127.0.0.1:" + (firstPort + id));
  }

  /** Throws if one ends instead. */
  public void awaitStarted() throws IOException, ExecutionException, InterruptedException {
    Admin admin = admin();
    try {
      int up = 0;
      while (up < count) {
        var nodes = admin.describeCluster().nodes();
        do {
          cpuSeconds();
          Thread.sleep(100);
        } while (!nodes.isDone());
        up = nodes.get().size();
      }
    } finally {
      admin.close(Duration.ZERO);
    }
  }

  /** Waits for the brokers, if they are still starting. Each leads one partition of each topic. */
  public void createTopics(List<String> names)
      throws IOException, ExecutionException, InterruptedException {
    awaitStarted();
    try (Admin admin = admin()) {
      admin
          .createTopics(
              names.stream().map(name -> new NewTopic(name, count, (short) count)).toList())
          .all()
          .get();
    }
  }

  /** Frees the disk for the next job. */
  public void deleteTopics() throws ExecutionException, InterruptedException {
    try (Admin admin = admin()) {
      admin.deleteTopics(admin.listTopics().names().get()).all().get();
    }
  }

  public double cpuSeconds() throws IOException {
    double total = 0;
    for (Jvm process : processes) {
      total += process.cpuSeconds();
    }
    return total;
  }

  @Override
  public void close() {
    processes.forEach(Jvm::close);
    processes.clear();
  }

  public Admin admin() {
    return Admin.create(
        Map.of("bootstrap.servers", addresses(), "default.api.timeout.ms", PATIENCE_MILLIS));
  }

  private static String name(int id) {
    return "kafka-" + id;
  }

  private Path settingsFile(int id) {
    return folder.resolve(name(id) + ".properties");
  }

  private String settings(int id, Path data) {
    return """
    process.roles=broker,controller
    node.id=%d
    listeners=PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d
    controller.listener.names=CONTROLLER
    controller.quorum.voters=%s
    log.dirs=%s
    min.insync.replicas=2
    log.segment.delete.delay.ms=1000
    """
        .formatted(
            id,
            firstPort + id,
            firstPort + count + id,
            each(voter -> voter + "@127.0.0.1:" + (firstPort + count + voter)),
            data);
  }

  private String each(IntFunction<String> text) {
    return IntStream.range(0, count).mapToObj(text).collect(Collectors.joining(","));
  }

  /** One process. Its arguments are the cluster's id and the file of settings. */
  static final class Broker {
    private Broker() {}

    static void main(String[] args) {
      StorageTool.execute(new String[] {"format", "-g", "-t", args[0], "-c", args[1]}, System.err);
      Kafka.main(new String[] {args[1]});
    }
  }
}
