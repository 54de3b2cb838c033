package dev.dunlin.plan.connect;

import dev.dunlin.core.Lists;
import java.util.List;
import java.util.Map;

/**
 * The fields of an Avro sink's key keep their names when the columns are renamed. Under another
 * schema each key would have other bytes, and so be another key to Kafka. {@link Option#KEY_NAMES}
 * has the columns' names, and then the fields'.
 */
public final class AvroKeyNames {
  private static final String SEPARATOR = "\0";

  private AvroKeyNames() {}

  /** The fields' names for a key with these columns. */
  public static List<String> of(Connector sink, List<String> columns) {
    List<String> saved = List.of(sink.option(Option.KEY_NAMES).orElse("").split(SEPARATOR, -1));
    int count = saved.size() / 2;
    return saved.subList(0, count).equals(columns) ? saved.subList(count, 2 * count) : columns;
  }

  /** The options that change when a key's columns get other names. */
  public static Map<Option, String> afterRename(
      Connector sink, List<String> before, List<String> after) {
    return sink.kind() == Connector.Kind.SINK
            && sink.format().equals("avro")
            && !before.equals(after)
        ? Map.of(Option.KEY_NAMES, String.join(SEPARATOR, Lists.concat(after, of(sink, before))))
        : Map.of();
  }
}
