package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.plan.Relation;
import dev.dunlin.rows.json.JsonRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What Debezium writes for a large value that an update left alone, and so was not sent. */
final class Placeholder {
  private static final String TEXT = "__debezium_unavailable_value";
  private static final Set<String> FORMS = forms();
  private static final int CHARACTERS_MAX =
      FORMS.stream().mapToInt(String::length).max().orElseThrow();

  private Placeholder() {}

  /** {@code given} is a string's content, or other JSON with no spaces. */
  static boolean is(String given) {
    return given.length() >= TEXT.length()
        && given.length() <= CHARACTERS_MAX
        && FORMS.contains(given);
  }

  static List<Integer> columnsIn(JsonRow row, Relation.Table table) {
    List<Integer> columns = new ArrayList<>(0);
    for (int c = 0; c < table.fields().size(); c++) {
      if (is(row.given(c))) {
        columns.add(c);
      }
    }
    return columns;
  }

  /** A text, bytes in each of their modes, a UUID, an array of any of them or of numbers, a map. */
  private static Set<String> forms() {
    byte[] bytes = TEXT.getBytes(UTF_8);
    List<String> singles =
        List.of(
            TEXT,
            Base64.getEncoder().encodeToString(bytes),
            Base64.getUrlEncoder().encodeToString(bytes),
            HexFormat.of().formatHex(bytes),
            "\\x" + HexFormat.of().formatHex(bytes),
            UUID.nameUUIDFromBytes(bytes).toString());
    String numbers = Arrays.toString(bytes).replace(" ", "");
    return Stream.of(
            singles.stream(),
            singles.stream().map("[\"%s\"]"::formatted),
            Stream.of(
                numbers,
                numbers.replaceAll("\\d+", "$0.0"),
                "{\"%s\":\"%s\"}".formatted(TEXT, TEXT)))
        .flatMap(forms -> forms)
        .collect(Collectors.toUnmodifiableSet());
  }
}
