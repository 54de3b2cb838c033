package dev.dunlin.connect.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.connect.Connector;
import dev.dunlin.rows.json.FieldNames;
import dev.dunlin.rows.json.FieldPaths;
import dev.dunlin.rows.json.JsonRow;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import tools.jackson.core.JsonToken;

/** Finds the keys that a value may have been for, though it is not JSON that can be parsed. */
final class KeySearch {
  private static final Pattern FIELD =
      Pattern.compile(
          "[\"']([^\"']{1,256}+)[\"']\\s*+:\\s*+(?:\"([^\"]*+)\"|'([^']*+)'|([-+.\\w]++))");

  /** Nested objects may have fields of the same name. */
  private static final int CANDIDATES_MAX = 8;

  private final Relation.Table table;
  private final Map<String, Integer> columnsByFoldedName = new HashMap<>();

  KeySearch(Connector source, Relation.Table table) {
    this.table = table;
    for (int c : table.primaryKey()) {
      columnsByFoldedName.put(FieldNames.fold(table.fields().get(c).name()), c);
    }
    for (FieldPaths.Path path : SourcePaths.ofValues(source, table)) {
      if (table.primaryKey().contains(path.column())) {
        columnsByFoldedName.put(FieldNames.fold(path.steps().getLast()), path.column());
      }
    }
  }

  List<JsonRow> candidatesIn(byte[] value) {
    Map<Integer, List<String>> found = new HashMap<>();
    Matcher field = FIELD.matcher(new String(value, UTF_8));
    int count = 0;
    while (field.find()) {
      Integer column = columnsByFoldedName.get(FieldNames.fold(field.group(1)));
      if (column != null) {
        List<String> texts = found.computeIfAbsent(column, _ -> new ArrayList<>());
        if (texts.size() < CANDIDATES_MAX) {
          texts.add(field.group(field.start(2) >= 0 ? 2 : field.start(3) >= 0 ? 3 : 4));
        }
        count = Math.max(count, texts.size());
      }
    }
    return IntStream.range(0, count).mapToObj(index -> candidate(found, index)).toList();
  }

  private JsonRow candidate(Map<Integer, List<String>> found, int index) {
    JsonRow key = new JsonRow(table.fields());
    found.forEach((column, texts) ->
        key.set(column, JsonToken.VALUE_STRING, texts.get(Math.min(index, texts.size() - 1))));
    return key;
  }
}
