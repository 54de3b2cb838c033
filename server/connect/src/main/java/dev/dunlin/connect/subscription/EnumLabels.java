package dev.dunlin.connect.subscription;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import tools.jackson.databind.json.JsonMapper;

/**
 * The labels of the enums in the followed columns. PostgreSQL sends a value with the label that it
 * had when it was written, and sends nothing for a rename. So a label can be trusted only in
 * transactions that began after it was seen in the catalog, and only while it stays as it was seen.
 */
final class EnumLabels {
  /** An element of an array's text, with quotes or without. */
  private static final Pattern ELEMENT = Pattern.compile("\"((?:[^\"\\\\]|\\\\.)*+)\"|[^{},]+");

  /** Transaction ids have 32 bits, and compare only within 2^31 of each other. */
  private static final int AGE_MAX = 1 << 30;

  /** A row of {@code pg_enum}. A rename changes {@code changedBy}, even if it is undone. */
  record Label(String table, String column, boolean isArray, String text, long changedBy) {}

  /** Stored as JSON. {@code since} is the first transaction that began after it was seen. */
  record Seen(Label label, int since) {}

  private final List<Seen> all;
  private final Map<List<String>, Map<String, Seen>> byColumn = new HashMap<>();

  EnumLabels(List<Seen> all) {
    this.all = all;
    for (Seen seen : all) {
      byColumn
          .computeIfAbsent(
              List.of(seen.label().table(), seen.label().column()), _ -> new HashMap<>())
          .put(seen.label().text(), seen);
    }
  }

  static EnumLabels parse(String text) {
    return new EnumLabels(List.of(JsonMapper.shared().readValue(text, Seen[].class)));
  }

  String text() {
    return JsonMapper.shared().writeValueAsString(all);
  }

  Optional<Label> renamedIn(Publication now) {
    Set<Label> present = Set.copyOf(now.labels());
    return all.stream().map(Seen::label).filter(label -> !present.contains(label)).findFirst();
  }

  /** With the labels that have been added. */
  EnumLabels after(Publication now) {
    Map<Label, Integer> known = new HashMap<>();
    int next = now.nextTransaction();
    for (Seen seen : all) {
      known.put(seen.label(), next - seen.since() > AGE_MAX ? next - AGE_MAX / 2 : seen.since());
    }
    return new EnumLabels(
        now.labels().stream().map(each -> new Seen(each, known.getOrDefault(each, next))).toList());
  }

  boolean isEnum(String table, String column) {
    return byColumn.containsKey(List.of(table, column));
  }

  /** Whether every label in a value that this transaction wrote is known not to be renamed. */
  boolean trusts(String table, String column, String value, int transaction) {
    Map<String, Seen> labels = byColumn.get(List.of(table, column));
    if (labels == null) {
      return false;
    }
    List<String> texts =
        labels.values().iterator().next().label().isArray() ? elements(value) : List.of(value);
    for (String text : texts) {
      Seen seen = labels.get(text);
      if (seen == null || transaction - seen.since() < 0) {
        return false;
      }
    }
    return true;
  }

  private static List<String> elements(String array) {
    return ELEMENT
        .matcher(array.substring(array.indexOf('{') + 1))
        .results()
        .filter(match -> !match.group().equals("NULL"))
        .map(match ->
            match.group(1) == null ? match.group() : match.group(1).replaceAll("\\\\(.)", "$1"))
        .toList();
  }
}
