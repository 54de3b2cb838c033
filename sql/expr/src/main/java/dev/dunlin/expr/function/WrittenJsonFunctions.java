package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.JSON;
import static dev.dunlin.core.Type.TEXT;

import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.WrittenJson;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Functions of JSON. It converts to JSONB for any other. */
final class WrittenJsonFunctions {
  private WrittenJsonFunctions() {}

  static void addTo(FunctionTable table) {
    extracting(
        table.define("->", JSON, TEXT),
        table.define("->>", JSON, TEXT),
        row -> WrittenJson.member(row.text(0), row.text(1)));
    extracting(
        table.define("->", JSON, INTEGER),
        table.define("->>", JSON, INTEGER),
        row -> WrittenJson.item(row.text(0), row.whole(1)));
    extracting(
        table.define("#>", JSON, TEXT),
        table.define("#>>", JSON, TEXT),
        row -> follow(row.text(0), ArrayText.parse(row.text(1))));
    extracting(
        table.define("json_extract_path", JSON, TEXT).variadic(),
        table.define("json_extract_path_text", JSON, TEXT).variadic(),
        row -> follow(row.text(0), IntStream.range(1, row.count()).mapToObj(row::text).toList()));
    table
        .define("json_typeof", JSON)
        .returns(TEXT, row -> WrittenJson.typeName(row.text(0)))
        .neverFails();
    table.define("json_array_length", JSON).returns(INTEGER, row -> arrayLength(row.text(0)));
  }

  private static void extracting(
      Overload asJson, Overload asText, Function<Arguments, @Nullable String> find) {
    asJson.returns(JSON, find::apply);
    asText.returns(
        TEXT,
        row -> {
          String part = find.apply(row);
          return part == null ? null : WrittenJson.asText(part);
        });
  }

  /** A key may come twice in an object. The last value that the whole path leads to counts. */
  private static @Nullable String follow(String top, List<? extends @Nullable String> path) {
    List<String> values = List.of(top.strip());
    for (String step : path) {
      if (values.isEmpty() || step == null) {
        return null;
      }
      values =
          (Meaning.FORMAT_7.applies() ? Stream.of(values.getLast()) : values.stream())
              .flatMap(value -> children(value, step))
              .toList();
    }
    return WrittenJson.last(values);
  }

  private static Stream<String> children(String value, String step) {
    return value.startsWith("[") && JsonFunctions.isIndex(step)
        ? Stream.ofNullable(WrittenJson.item(value, Long.parseLong(Texts.trimSpace(step))))
        : WrittenJson.members(value, step).stream();
  }

  private static int arrayLength(String cell) {
    if (!WrittenJson.typeName(cell).equals("array")) {
      throw Errors.invalidParameter("cannot get array length of a non-array");
    }
    return WrittenJson.length(cell);
  }
}
