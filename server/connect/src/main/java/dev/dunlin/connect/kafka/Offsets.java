package dev.dunlin.connect.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import dev.dunlin.sql.syntax.Names;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Offsets by partition, in the form {@code 0:120,1:98}. */
final class Offsets {
  private static final Pattern PAIR = Pattern.compile("\\s*(\\d{1,9}):(\\d{1,18})\\s*");
  private static final Pattern REWIND =
      Pattern.compile("\\s*(\\d{1,9}):(\\d{1,15}):(\\d{1,3})\\s*");

  private Offsets() {}

  static Map<Integer, Long> startsOf(Connector source) {
    return parse(source, Option.START_OFFSETS);
  }

  /** Where the partitions that had unread records ended at the last {@link BacklogScan}. */
  static Map<Integer, Long> backlogEndsOf(Connector source) {
    return parse(source, Option.BACKLOG_ENDS);
  }

  /** How often each partition has been rewound. */
  static Map<Integer, Long> rewindsOf(Connector source) {
    return parse(source, Option.REWINDS);
  }

  static long rewindsOf(Connector source, int partition) {
    return rewindsOf(source).getOrDefault(partition, 0L);
  }

  /**
   * The options that carry out the option {@code rewind}. Each rewind has its number, so that a
   * statement which is sent twice does not read any record twice.
   */
  static Map<Option, String> rewound(Connector source) {
    Map<Integer, Long> starts = startsOf(source);
    Map<Integer, Long> rewinds = rewindsOf(source);
    Map<Integer, Long> backlogEnds = backlogEndsOf(source);
    for (String given : source.list(Option.REWIND)) {
      Matcher rewind = REWIND.matcher(given);
      if (!rewind.matches()) {
        throw Option.REWIND.invalid("Give partition:offset:number, as the source's error does.");
      }
      int partition = Integer.parseInt(rewind.group(1));
      long next = rewinds.merge(partition, 1L, Long::sum);
      if (Long.parseLong(rewind.group(3)) != next) {
        throw Option.REWIND.invalid(
            "The partition has been rewound %d times, so the next number is %d."
                .formatted(next - 1, next));
      }
      starts.put(partition, Long.valueOf(rewind.group(2)));
      // A partition that has lost records may never reach its former end.
      backlogEnds.remove(partition);
    }
    return Map.of(
        Option.REWIND,
        "",
        Option.REWINDS,
        text(rewinds),
        Option.START_OFFSETS,
        text(starts),
        Option.BACKLOG_ENDS,
        text(backlogEnds));
  }

  static String rewindStatement(Connector source, int partition, String offset) {
    return alterStatement(
        source, Option.REWIND, partition + ":" + offset + ":" + (rewindsOf(source, partition) + 1));
  }

  static String skipStatement(Connector source, int partition, long offset) {
    return alterStatement(source, Option.START_OFFSETS, partition + ":" + offset);
  }

  static String alterStatement(Connector source, Option option, String value) {
    return "ALTER SOURCE %s SET (%s = '%s')"
        .formatted(Names.quoteIfNeeded(source.name()), option.sqlName(), value.replace("'", "''"));
  }

  static Map<Integer, Long> parse(Connector source, Option option) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (String given : source.list(option)) {
      Matcher pair = PAIR.matcher(given);
      if (!pair.matches()) {
        throw option.invalid("Give partition:offset, with commas between them.");
      }
      offsets.put(Integer.valueOf(pair.group(1)), Long.valueOf(pair.group(2)));
    }
    return offsets;
  }

  static String text(Map<Integer, Long> offsets) {
    return offsets.entrySet().stream()
        .map(pair -> pair.getKey() + ":" + pair.getValue())
        .collect(Collectors.joining(","));
  }
}
