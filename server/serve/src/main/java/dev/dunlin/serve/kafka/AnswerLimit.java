package dev.dunlin.serve.kafka;

import java.lang.reflect.Field;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Has a Kafka client hang up on an answer that is too long. It takes any four bytes for a length
 * and allocates as much, so a broker that advertises the port of a web server would run the node
 * out of memory. The client has such a limit, but no setting for it.
 */
final class AnswerLimit {
  /** Brokers take no request over 100 MiB by default, and so have no larger batch. */
  private static final int BYTES = (int) Math.min(Runtime.getRuntime().maxMemory() / 4, 128 << 20);

  private AnswerLimit() {}

  static Admin on(Admin admin) {
    return limit(admin, List.of("client", "selector"));
  }

  static <K, V> KafkaConsumer<K, V> on(KafkaConsumer<K, V> consumer) {
    return limit(consumer, List.of("delegate", "client", "client", "selector"));
  }

  static <K, V> KafkaProducer<K, V> on(KafkaProducer<K, V> producer) {
    return limit(producer, List.of("sender", "client", "selector"));
  }

  /** It holds for connections that are made from now on. {@link Knock} covers the first ones. */
  private static <T> T limit(T client, List<String> wayToSelector) {
    try {
      Object reached = client;
      for (String name : wayToSelector) {
        reached = field(reached, name).get(reached);
      }
      field(reached, "maxReceiveSize").setInt(reached, BYTES);
      return client;
    } catch (ReflectiveOperationException changed) {
      throw new LinkageError("this version of Kafka's client has other fields", changed);
    }
  }

  private static Field field(Object holder, String name) throws NoSuchFieldException {
    Field field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
