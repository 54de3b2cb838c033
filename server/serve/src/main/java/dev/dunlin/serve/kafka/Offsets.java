package dev.dunlin.serve.kafka;

import dev.dunlin.plan.connect.Connector;
import dev.dunlin.plan.connect.Option;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Offsets by partition, in the form {@code 0:120,1:98}. */
final class Offsets {
  private static final Pattern PAIR = Pattern.compile("\\s*(\\d{1,9}):(\\d{1,18})\\s*");

  private Offsets() {}

  static Map<Integer, Long> startsOf(Connector source) {
    Map<Integer, Long> offsets = new TreeMap<>();
    for (String given :
        source
            .option(Option.START_OFFSETS)
            .map(text -> text.split(",", -1))
            .orElse(new String[0])) {
      Matcher pair = PAIR.matcher(given);
      if (!pair.matches()) {
        throw Option.START_OFFSETS.invalid("Give partition:offset, with commas between them.");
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
