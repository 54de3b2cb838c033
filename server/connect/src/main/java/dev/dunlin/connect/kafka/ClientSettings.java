package dev.dunlin.connect.kafka;

import dev.dunlin.core.SqlException;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.security.plain.PlainLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;

/**
 * Turns a connector's options into a Kafka client's settings. No option can name a class or a file.
 */
final class ClientSettings {
  /** How long any one call on the brokers may take, with the client's own retries. */
  static final int PATIENCE_MILLIS = 10_000;

  private static final Pattern ADDRESS = Pattern.compile("\\[?([\\w.:-]+)]?:(\\d{1,5})");
  private static final int PORT_MAX = 65_535;
  private static final int BROKERS_MAX = 100;

  private ClientSettings() {}

  /**
   * What every kind of client takes. Options that do not fit together are an error for the user.
   */
  static Map<String, Object> of(Connector connector) {
    Map<String, Object> settings = new HashMap<>();
    settings.put(
        "bootstrap.servers",
        connector.option(Option.BROKERS).orElseThrow(ClientSettings::badBrokers));
    settings.put("security.protocol", protocol(connector).toUpperCase(Locale.ROOT));
    settings.put("request.timeout.ms", PATIENCE_MILLIS);
    settings.put("enable.metrics.push", false);
    settings.put("metric.reporters", List.of());
    if (protocol(connector).startsWith("sasl")) {
      addSasl(connector, settings);
    } else if (hasAny(connector, "SASL_")) {
      throw Option.SECURITY_PROTOCOL.invalid("The sasl options need sasl_ssl or sasl_plaintext.");
    }
    if (usesTls(connector)) {
      addTls(connector, settings);
    } else if (hasAny(connector, "SSL_")) {
      throw Option.SECURITY_PROTOCOL.invalid("The ssl options need ssl or sasl_ssl.");
    }
    return settings;
  }

  /** A consumer that is told where to read, and sees no record of an aborted transaction. */
  static KafkaConsumer<byte[], byte[]> consumer(Connector connector, Map<String, Object> more) {
    return consumer(connector, more, new ByteArrayDeserializer(), new ByteArrayDeserializer());
  }

  static KafkaConsumer<byte[], byte[]> consumer(
      Connector connector,
      Map<String, Object> more,
      Deserializer<byte[]> keys,
      Deserializer<byte[]> values) {
    Map<String, Object> settings = of(connector);
    settings.put("default.api.timeout.ms", PATIENCE_MILLIS);
    settings.put("isolation.level", "read_committed");
    // Any other value would pass over deleted records in silence.
    settings.put("auto.offset.reset", "none");
    settings.put("enable.auto.commit", false);
    settings.put("allow.auto.create.topics", false);
    settings.put("fetch.max.bytes", 4 << 20);
    settings.put("max.partition.fetch.bytes", 4 << 20);
    settings.put("receive.buffer.bytes", -1);
    settings.putAll(more);
    return AnswerLimit.on(new KafkaConsumer<>(settings, keys, values));
  }

  static boolean usesTls(Connector connector) {
    return protocol(connector).endsWith("ssl");
  }

  static List<InetSocketAddress> brokers(Connector connector) {
    List<InetSocketAddress> brokers = new ArrayList<>();
    for (String given : connector.option(Option.BROKERS).orElse("").split(",", -1)) {
      Matcher address = ADDRESS.matcher(given.strip());
      if (!address.matches()
          || Integer.parseInt(address.group(2)) > PORT_MAX
          || brokers.size() == BROKERS_MAX) {
        throw badBrokers();
      }
      brokers.add(
          InetSocketAddress.createUnresolved(address.group(1), Integer.parseInt(address.group(2))));
    }
    return brokers;
  }

  /** A password goes without TLS only if the user has said so. */
  private static String protocol(Connector connector) {
    return connector
        .option(Option.SECURITY_PROTOCOL)
        .orElse(
            hasAny(connector, "SASL_")
                ? "sasl_ssl"
                : hasAny(connector, "SSL_") ? "ssl" : "plaintext");
  }

  private static void addSasl(Connector connector, Map<String, Object> settings) {
    String mechanism = connector.option(Option.SASL_MECHANISM).orElse("scram-sha-512");
    settings.put("sasl.mechanism", mechanism.toUpperCase(Locale.ROOT));
    settings.put(
        "sasl.jaas.config",
        "%s required username=%s password=%s;"
            .formatted(
                (mechanism.equals("plain") ? PlainLoginModule.class : ScramLoginModule.class)
                    .getName(),
                quoted(connector, Option.SASL_USERNAME),
                quoted(connector, Option.SASL_PASSWORD)));
  }

  private static void addTls(Connector connector, Map<String, Object> settings) {
    connector
        .option(Option.SSL_CA)
        .ifPresent(pem -> {
          settings.put("ssl.truststore.type", "PEM");
          settings.put("ssl.truststore.certificates", pem);
        });
    if (connector.option(Option.SSL_KEY).isPresent()
        || connector.option(Option.SSL_CERTIFICATE).isPresent()) {
      settings.put("ssl.keystore.type", "PEM");
      settings.put("ssl.keystore.key", required(connector, Option.SSL_KEY));
      settings.put("ssl.keystore.certificate.chain", required(connector, Option.SSL_CERTIFICATE));
    }
  }

  /** A quoted text of JAAS would end at a line break. */
  private static String quoted(Connector connector, Option option) {
    String text = required(connector, option);
    if (text.chars().anyMatch(Character::isISOControl)) {
      throw option.invalid("It may have no control character.");
    }
    return '"' + text.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }

  private static String required(Connector connector, Option option) {
    return connector
        .option(option)
        .orElseThrow(() -> option.invalid("The other options require it."));
  }

  private static boolean hasAny(Connector connector, String prefix) {
    return Stream.of(Option.values())
        .anyMatch(
            option -> option.name().startsWith(prefix) && connector.option(option).isPresent());
  }

  private static SqlException badBrokers() {
    return Option.BROKERS.invalid(
        "Give up to %d of host:port, with commas between them.".formatted(BROKERS_MAX));
  }
}
