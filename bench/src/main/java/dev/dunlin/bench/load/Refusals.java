package dev.dunlin.bench.load;

import dev.dunlin.core.SqlException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Counts refused attempts by their reason. Any thread may call. */
final class Refusals {
  /** Messages that differ only in their figures have the same reason. */
  private static final Pattern FIGURES = Pattern.compile("[0-9]+");

  private record Tally(String firstMessage, long count) {}

  private final Map<String, Tally> byReason = new LinkedHashMap<>();

  synchronized void add(SqlException refusal) {
    String message = String.valueOf(refusal.getMessage());
    byReason.merge(
        refusal.state() + FIGURES.matcher(message).replaceAll(""),
        new Tally(refusal.state() + " " + message, 1),
        (old, _) -> new Tally(old.firstMessage(), old.count() + 1));
  }

  /** A line for each reason since the last call. */
  synchronized List<String> takeLines() {
    List<String> lines =
        byReason.values().stream()
            .map(tally ->
                String.format(Locale.ROOT, "    %,d refused: %s", tally.count, tally.firstMessage))
            .toList();
    byReason.clear();
    return lines;
  }
}
