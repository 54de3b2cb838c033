package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.BOOLEAN;
import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.JSONB;
import static dev.dunlin.core.Type.TEXT;

import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Json;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.expr.value.Texts;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions of JSONB. */
final class JsonFunctions {
  private JsonFunctions() {}

  static void addTo(FunctionTable table) {
    table
        .define("->", JSONB, TEXT)
        .returns(JSONB, row -> row.json(0).member(row.text(1)))
        .neverFails();
    table
        .define("->", JSONB, INTEGER)
        .returns(JSONB, row -> row.json(0).item(row.whole(1)))
        .neverFails();
    table
        .define("->>", JSONB, TEXT)
        .returns(TEXT, row -> asText(row.json(0).member(row.text(1))))
        .neverFails();
    table
        .define("->>", JSONB, INTEGER)
        .returns(TEXT, row -> asText(row.json(0).item(row.whole(1))))
        .neverFails();
    table
        .define("?", JSONB, TEXT)
        .returns(BOOLEAN, row -> row.json(0).has(row.text(1)))
        .neverFails();
    table
        .define("@>", JSONB, JSONB)
        .returns(BOOLEAN, row -> row.json(0).contains(row.json(1)))
        .neverFails();
    table
        .define("<@", JSONB, JSONB)
        .returns(BOOLEAN, row -> row.json(1).contains(row.json(0)))
        .neverFails();
    table.define("#>", JSONB, TEXT).returns(JSONB, JsonFunctions::atPath);
    table.define("#>>", JSONB, TEXT).returns(TEXT, row -> asText(atPath(row)));
    table
        .define("jsonb_extract_path", JSONB, TEXT)
        .variadic()
        .returns(JSONB, JsonFunctions::atSteps)
        .neverFails();
    table
        .define("jsonb_extract_path_text", JSONB, TEXT)
        .variadic()
        .returns(TEXT, row -> asText(atSteps(row)))
        .neverFails();
    table.define("-", JSONB, TEXT).returns(JSONB, row -> row.json(0).without(row.text(1)));
    table.define("-", JSONB, INTEGER).returns(JSONB, row -> row.json(0).without(row.whole(1)));
    table.define("||", JSONB, JSONB).returns(JSONB, JsonFunctions::concatenate);
    table.define("jsonb_typeof", JSONB).returns(TEXT, row -> row.json(0).typeName()).neverFails();
    table.define("jsonb_array_length", JSONB).returns(INTEGER, row -> arrayLength(row.json(0)));
  }

  private static @Nullable String asText(@Nullable Json value) {
    return value == null ? null : value.asText();
  }

  private static @Nullable Json atPath(Arguments row) {
    return follow(row.json(0), ArrayText.parse(row.text(1)));
  }

  private static @Nullable Json atSteps(Arguments row) {
    return follow(row.json(0), IntStream.range(1, row.count()).mapToObj(row::text).toList());
  }

  private static @Nullable Json follow(Json top, List<? extends @Nullable String> path) {
    Json value = top;
    for (String step : path) {
      if (value == null || step == null) {
        return null;
      }
      value =
          value instanceof Json.Items && isIndex(step)
              ? value.item(Long.parseLong(Texts.trimSpace(step)))
              : value.member(step);
    }
    return value;
  }

  static boolean isIndex(String step) {
    return step.matches(Meaning.FORMAT_5.applies() ? "[-+]?[0-9]{1,10}" : "\\s*[-+]?[0-9]{1,10}");
  }

  private static String concatenate(Arguments row) {
    return JsonBuilders.checked(row.json(0).concatenate(row.json(1)));
  }

  private static int arrayLength(Json value) {
    if (value instanceof Json.Items items) {
      return items.values().size();
    }
    throw Errors.invalidParameter(
        "cannot get array length of a " + (value instanceof Json.Members ? "non-array" : "scalar"));
  }
}
