package dev.dunlin.connect.kafka;

import dev.dunlin.core.Hashing;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * The sources that follow one Debezium connector. A transaction may have events in any of their
 * partitions, so one node reads them all, with a reader for each.
 */
record SourceFamily(List<Member> members) {
  /** Each takes a thread and its own connections. A source with more is in no family. */
  static final int PARTITIONS_MAX = 32;

  private static final Pattern NOT_IN_TOPICS = Pattern.compile("[^\\w.-]");

  /** One partition of one source. */
  record Partition(int source, int number) {}

  /**
   * @param table as {@link #tableKey} has it
   * @param joinedMillis when it was last told where to begin. It may never read earlier events
   */
  record Member(int id, String name, String table, List<Partition> partitions, long joinedMillis) {

    static Member of(Connector source) {
      return new Member(
          source.id(),
          source.name(),
          UpstreamOrigin.tableOf(source).orElse(tableKey(source.topic())),
          IntStream.range(0, source.partitions())
              .mapToObj(number -> new Partition(source.id(), number))
              .toList(),
          joinedMillisOf(source));
    }
  }

  /** It has no members if the source can be in none. */
  static SourceFamily of(Connector source, Connectors connectors) {
    if (!admits(source)) {
      return new SourceFamily(List.of());
    }
    String prefix = prefixOf(source);
    return new SourceFamily(
        connectors.all().stream()
            .filter(other -> admits(other) && prefixOf(other).equals(prefix))
            .map(Member::of)
            .toList());
  }

  /** When a source was created, or last told where to begin. It is 0 if that is not known. */
  static long joinedMillisOf(Connector source) {
    return source.option(Option.JOINED_MILLIS).map(Long::parseLong).orElse(0L);
  }

  static boolean admits(Connector source) {
    return source.format().equals("debezium") && source.partitions() <= PARTITIONS_MAX;
  }

  /** Debezium names a topic by its connector's prefix, the schema and the table, by default. */
  static String prefixOf(Connector source) {
    int table = tableAt(source.topic());
    return source
        .option(Option.TOPIC_PREFIX)
        .map(prefix -> prefix + ".")
        .orElse(table == 0 ? source.topic() : source.topic().substring(0, table));
  }

  /** The point of the ring whose owner reads for this source's family. */
  static long pointOf(Connector source) {
    return Hashing.combine(0, prefixOf(source).hashCode());
  }

  /** The schema and the table with which a name ends, as a topic's name spells them. */
  static String tableKey(String name) {
    return NOT_IN_TOPICS.matcher(name.substring(tableAt(name))).replaceAll("_");
  }

  /** Whether a transaction can have events in several of its partitions. */
  boolean spansPartitions() {
    return partitionCount() > 1;
  }

  int partitionCount() {
    return members.stream().mapToInt(each -> each.partitions().size()).sum();
  }

  private static int tableAt(String name) {
    return name.lastIndexOf('.', name.lastIndexOf('.') - 1) + 1;
  }
}
