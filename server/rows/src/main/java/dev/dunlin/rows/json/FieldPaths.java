package dev.dunlin.rows.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Fills some columns of a {@link JsonRow} from nested or differently named fields. */
public final class FieldPaths {
  /** Each step is a field's name, or an index in an array. */
  public record Path(int column, List<String> steps) {}

  /** A place in a document that some paths lead to or through. */
  private static final class Step {
    final Map<String, Step> next = new HashMap<>();

    /** Indexes into {@link #paths}. */
    final List<Integer> ending = new ArrayList<>();
  }

  private final JsonRow row;
  private final List<Path> paths;
  private final Step root = new Step();
  private final BitSet columns = new BitSet();

  /** For each column that has a value, the path that gave it. */
  private final int[] filledBy;

  /** Of several paths for one column, the first that leads to a value other than null wins. */
  public FieldPaths(JsonRow row, List<Path> paths) {
    this.row = row;
    this.paths = paths;
    for (int p = 0; p < paths.size(); p++) {
      Step step = root;
      for (String name : paths.get(p).steps()) {
        step = step.next.computeIfAbsent(name, _ -> new Step());
      }
      step.ending.add(p);
      columns.set(paths.get(p).column());
    }
    filledBy = new int[columns.length()];
  }

  /** As {@link JsonRow#read(JsonParser)}, but a column with a path takes no field by its name. */
  public void read(JsonParser parser) {
    if (paths.isEmpty()) {
      row.read(parser);
    } else {
      row.read(parser, name -> readField(name, parser));
    }
  }

  /** Returns the column that is yet to take the value, or -1. */
  private int readField(String name, JsonParser parser) {
    int named = row.placeOf(name, parser);
    int column = named >= 0 && columns.get(named) ? -1 : named;
    Step step = root.next.get(name);
    if (step == null) {
      return column;
    }
    if (row.unknownFields().remove(name)) {
      row.fieldsOnlyOfPaths().add(name);
    }
    follow(step, name, column, parser);
    return -1;
  }

  private void follow(Step step, String place, int namedColumn, JsonParser parser) {
    JsonToken token = parser.currentToken();
    if (step.ending.isEmpty() && namedColumn < 0) {
      descend(step, place, parser);
      return;
    }
    String text = JsonRow.valueAt(parser);
    if (namedColumn >= 0) {
      row.set(namedColumn, token, text);
    }
    step.ending.forEach(path -> fill(path, token, text));
    if (!token.isStructStart()) {
      descend(step, place, parser);
    } else if (!step.next.isEmpty()) {
      byte[] copy = text.getBytes(UTF_8);
      JsonRow.parse(copy, 0, copy.length, again -> descend(step, place, again));
    }
  }

  private void descend(Step step, String place, JsonParser parser) {
    switch (parser.currentToken()) {
      case START_OBJECT -> {
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
          parser.nextToken();
          if (!enter(step, place, name, parser)) {
            // It may be the field that a misspelled path was meant for.
            row.unknownFields().add(place + "." + name);
          }
        }
      }
      case START_ARRAY -> {
        int length = 0;
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          var _ = enter(step, place, Integer.toString(length++), parser);
        }
        for (Map.Entry<String, Step> next : step.next.entrySet()) {
          if (!next.getKey().matches("\\d{1,9}")) {
            row.unknownFields().add(place);
          } else if (Integer.parseInt(next.getKey()) >= length) {
            fillWithNull(next.getValue());
          }
        }
      }
      case VALUE_NULL -> step.next.values().forEach(this::fillWithNull);
      default -> {
        if (StandIns.JSON_NULL.equals(parser.getString())) {
          step.next.values().forEach(this::fillWithNull);
        } else if (step.ending.isEmpty()) {
          row.unknownFields().add(place);
        }
      }
    }
  }

  private boolean enter(Step step, String place, String name, JsonParser parser) {
    Step next = step.next.get(name);
    if (next == null) {
      parser.skipChildren();
    } else {
      follow(next, place + "." + name, -1, parser);
    }
    return next != null;
  }

  private void fillWithNull(Step step) {
    step.ending.forEach(path -> fill(path, JsonToken.VALUE_NULL, "null"));
    step.next.values().forEach(this::fillWithNull);
  }

  private void fill(int path, JsonToken token, String text) {
    int column = paths.get(path).column();
    int rank = token == JsonToken.VALUE_NULL ? Integer.MAX_VALUE : path;
    if (!row.has(column) || rank <= filledBy[column]) {
      row.set(column, token, text);
      filledBy[column] = rank;
    }
  }
}
