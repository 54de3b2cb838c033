package dev.dunlin.peers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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

/** Three Kafka processes on loopback. Each is a broker and a controller, and holds every record. */
final class Brokers implements AutoCloseable {
  static final int COUNT = 3;

  private static final int PATIENCE_MILLIS = 180_000;

  private final List<Jvm> processes = new ArrayList<>();
  private final int firstPort;

  /** Takes six ports. */
  Brokers(Path folder, int firstPort) throws IOException {
    this.firstPort = firstPort;
    String cluster = Uuid.randomUuid().toString();
    for (int id = 0; id < COUNT; id++) {
      String name = "kafka-" + id;
      Path settings = folder.resolve(name + ".properties");
      Files.writeString(settings, settings(id, folder.resolve(name)));
      processes.add(
          Jvm.start(
              folder,
              name,
              List.of("-Xms1g", "-Xmx1g", Broker.class.getName(), cluster, settings.toString())));
    }
  }

  String addresses() {
    return each(id -> "127.0.0.1:" + (firstPort + id));
  }

  /** Waits for the brokers, if they are still starting. Each leads one partition of each topic. */
  void createTopics(List<String> names)
      throws IOException, ExecutionException, InterruptedException {
    try (Admin admin = admin()) {
      while (admin.describeCluster().nodes().get().size() < COUNT) {
        // Throws if one has ended.
        cpuSeconds();
        Thread.sleep(200);
      }
      admin
          .createTopics(
              names.stream().map(name -> new NewTopic(name, COUNT, (short) COUNT)).toList())
          .all()
          .get();
    }
  }

  /** Frees the disk for the next job. */
  void deleteTopics() throws ExecutionException, InterruptedException {
    try (Admin admin = admin()) {
      admin.deleteTopics(admin.listTopics().names().get()).all().get();
    }
  }

  double cpuSeconds() throws IOException {
    double total = 0;
    for (Jvm process : processes) {
      total += process.cpuSeconds();
    }
    return total;
  }

  @Override
  public void close() {
    processes.forEach(Jvm::close);
  }

  private Admin admin() {
    return Admin.create(
        Map.of("bootstrap.servers", addresses(), "default.api.timeout.ms", PATIENCE_MILLIS));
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
            firstPort + COUNT + id,
            each(voter -> voter + "@127.0.0.1:" + (firstPort + COUNT + voter)),
            data);
  }

  private static String each(IntFunction<String> text) {
    return IntStream.range(0, COUNT).mapToObj(text).collect(Collectors.joining(","));
  }

  /** One process. Its arguments are the cluster's id and the file of settings. */
  static final class Broker {
    private Broker() {}

    static void main(String[] args) {
      StorageTool.execute(new String[] {"format", "-t", args[0], "-c", args[1]}, System.err);
      Kafka.main(new String[] {args[1]});
    }
  }
}
