package dev.dunlin.connect.kafka;

import dev.dunlin.connect.upstream.Check;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Connectors;
import dev.dunlin.plan.connect.Option;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds out whose events a topic has, if Connect has renamed it. A source logs what its first event
 * says. Until then, the others go by its topic's name: if they have {@code public.a} in {@code
 * cdc_a}, they expect {@code public.b} in {@code cdc_b}.
 */
final class RenamedTopics {
  /** A source that has had no event yet, with the table that it is taken to follow. */
  record Expected(SourceFamily.Member source, String table) {}

  private RenamedTopics() {}

  /** What to log at an event. Only the first counts, since several tables may share one topic. */
  static Map<Option, String> optionsFor(Connector source, TransactionMark event) {
    if (event.order() == 0 && event.lsn() == 0) {
      return Map.of();
    }
    Map<Option, String> learned = new TreeMap<>(SourceFamily.optionsFor(source, event.prefix()));
    String table = SourceFamily.tableKey(event.table());
    if (source.option(Option.EVENT_TABLE).isEmpty()
        && !event.prefix().isEmpty()
        && !table.endsWith(".null")
        && !source.topic().equals(event.prefix() + "." + table)) {
      learned.put(Option.EVENT_TABLE, table);
    }
    return learned;
  }

  /** The other sources whose topics are named like this one's, and have yet to show an event. */
  static List<Expected> expectedBy(Connector source, Connectors connectors) {
    String table = source.option(Option.EVENT_TABLE).orElse("");
    int nameAt = table.indexOf('.') + 1;
    if (nameAt == 0) {
      return List.of();
    }
    Matcher own =
        Pattern.compile("(?i)(.*[._-]|)" + Pattern.quote(table.substring(nameAt)) + "([._-].*|)")
            .matcher(source.topic());
    if (!own.matches()) {
      return List.of();
    }
    Pattern form =
        Pattern.compile(Pattern.quote(own.group(1)) + "([^.]+)" + Pattern.quote(own.group(2)));
    List<Expected> expected = new ArrayList<>();
    for (Connector other : connectors.all()) {
      Matcher name = form.matcher(other.topic());
      if (name.matches() && mayShareConnector(source, other)) {
        SourceFamily.Member member = SourceFamily.Member.of(other);
        boolean namesTable =
            other.option(Option.DATABASE_TABLE).isPresent()
                || UpstreamChecks.asks(other, Check.DATABASE);
        String guess = namesTable ? member.table() : table.substring(0, nameAt) + name.group(1);
        expected.add(new Expected(member, other.topic().equals(source.topic()) ? table : guess));
      }
    }
    return expected;
  }

  private static boolean mayShareConnector(Connector source, Connector other) {
    Optional<String> prefix = other.option(Option.TOPIC_PREFIX).map(known -> known + ".");
    return other.kind() == Connector.Kind.SOURCE
        && SourceFamily.admits(other)
        && other.option(Option.EVENT_TABLE).isEmpty()
        && other.option(Option.BROKERS).equals(source.option(Option.BROKERS))
        && prefix.stream().allMatch(SourceFamily.prefixOf(source)::equals);
  }
}
