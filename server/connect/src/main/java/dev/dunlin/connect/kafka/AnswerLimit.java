package dev.dunlin.connect.kafka;

import java.lang.reflect.Field;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.internals.Fetcher;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.memory.MemoryPool;

/**
 * Has a Kafka client hang up on an answer that is too long. It takes any four bytes for a length
 * and allocates as much, so a broker that advertises the port of a web server would run the node
 * out of memory. The client has such a limit, but no setting for it.
 */
final class AnswerLimit {
  /** Brokers take no request over 100 MiB by default, and so have no larger batch. */
  private static final int BYTES = (int) Math.min(Runtime.getRuntime().maxMemory() / 4, 128 << 20);

  private static final List<String> CONSUMERS_SELECTOR =
      List.of("delegate", "client", "client", "selector");

  private AnswerLimit() {}

  static Admin on(Admin admin) {
    return limit(admin, List.of("client", "selector"));
  }

  static <K, V> KafkaConsumer<K, V> on(KafkaConsumer<K, V> consumer) {
    return limit(consumer, CONSUMERS_SELECTOR);
  }

  /**
   * A consumer keeps its last answer until the next comes, and those of paused partitions. What it
   * drops here unread is fetched again.
   */
  static void dropAnswers(KafkaConsumer<?, ?> consumer) {
    ((Fetcher<?, ?>) reach(consumer, List.of("delegate", "fetcher")))
        .clearBufferedDataForUnassignedPartitions(List.of());
  }

  /** There is no setting either for where its answers get their memory. */
  static <K, V> KafkaConsumer<K, V> drawingOn(MemoryPool memory, KafkaConsumer<K, V> consumer) {
    return set(consumer, CONSUMERS_SELECTOR, "memoryPool", memory);
  }

  static <K, V> KafkaProducer<K, V> on(KafkaProducer<K, V> producer) {
    return limit(producer, List.of("sender", "client", "selector"));
  }

  /** It holds for connections that are made from now on. {@link Knock} covers the first ones. */
  private static <T> T limit(T client, List<String> wayToSelector) {
    return set(client, wayToSelector, "maxReceiveSize", BYTES);
  }

  private static <T> T set(T client, List<String> wayToSelector, String setting, Object value) {
    Object selector = reach(client, wayToSelector);
    try {
      field(selector, setting).set(selector, value);
      return client;
    } catch (ReflectiveOperationException changed) {
      throw otherVersion(changed);
    }
  }

  private static Object reach(Object client, List<String> way) {
    try {
      Object reached = client;
      for (String name : way) {
        reached = field(reached, name).get(reached);
      }
      return reached;
    } catch (ReflectiveOperationException changed) {
      throw otherVersion(changed);
    }
  }

  private static LinkageError otherVersion(ReflectiveOperationException cause) {
    return new LinkageError("this version of Kafka's client has other fields", cause);
  }

  private static Field field(Object holder, String name) throws NoSuchFieldException {
    Field field = holder.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }
}
