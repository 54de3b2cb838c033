package dev.dunlin.brokers;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.connect.cli.ConnectStandalone;

/** A standalone worker of Kafka Connect, with Debezium as its plugin. */
final class KafkaConnect {
  private KafkaConnect() {}

  /** It saves how far it has come every {@code flushMillis}, and a later one starts from there. */
  static Jvm start(
      Path folder, Rig rig, Path connector, int flushMillis, Map<String, String> environment)
      throws IOException {
    return start(folder, rig, connector, flushMillis, environment, 0);
  }

  /** The same, with its REST API on this port. */
  static Jvm start(
      Path folder,
      Rig rig,
      Path connector,
      int flushMillis,
      Map<String, String> environment,
      int port)
      throws IOException {
    Path settings = folder.resolve("worker.properties");
    Files.writeString(
        settings,
        """
        bootstrap.servers=%s
        listeners=http://127.0.0.1:%d
        plugin.path=%s
        plugin.discovery=service_load
        offset.storage.file.filename=%s
        offset.flush.interval.ms=%d
        key.converter=org.apache.kafka.connect.json.JsonConverter
        value.converter=org.apache.kafka.connect.json.JsonConverter
        config.providers=env
        config.providers.env.class=org.apache.kafka.common.config.provider.EnvVarConfigProvider
        """
            .formatted(
                rig.brokers.addresses(),
                port,
                Path.of("target", "plugins").toAbsolutePath(),
                offsets(folder),
                flushMillis));
    return Jvm.start(
        folder,
        "connect",
        List.of(
            "-Xmx384m",
            "-XX:TieredStopAtLevel=1",
            ConnectStandalone.class.getName(),
            settings.toString(),
            connector.toAbsolutePath().toString()),
        environment);
  }

  static Path offsets(Path folder) {
    return folder.resolve("connect.offsets");
  }
}
