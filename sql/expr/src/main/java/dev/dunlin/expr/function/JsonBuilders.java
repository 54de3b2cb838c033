package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.JSONB;
import static dev.dunlin.core.Type.UNKNOWN;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.expr.kernel.Arguments;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Json;
import dev.dunlin.expr.value.JsonText;
import dev.dunlin.expr.value.Meaning;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import java.math.BigDecimal;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that make JSONB from values of other types. */
final class JsonBuilders {
  private JsonBuilders() {}

  static void addTo(FunctionTable table) {
    table.define("to_jsonb", UNKNOWN).returns(JSONB, row -> checked(value(row, 0)));
    building(table, "jsonb_build_array", JsonBuilders::array);
    building(table, "jsonb_build_object", JsonBuilders::object);
  }

  private static void building(FunctionTable table, String name, Function<Arguments, Json> build) {
    Function<Expr.Call, Kernel> kernel =
        call ->
            Boxed.takingNulls(
                call,
                row -> {
                  checkDocuments(row);
                  return checked(build.apply(row));
                });
    table.define(name).compilesTo(JSONB, kernel);
    table.define(name, UNKNOWN).variadic().compilesTo(JSONB, kernel);
  }

  /** Each would be parsed before the result is found to be too long. */
  private static void checkDocuments(Arguments row) {
    Texts.checkMadeLength(
        IntStream.range(0, row.count())
            .filter(at -> isNoShorterAsJson(row.type(at)) && !row.isNull(at))
            .mapToLong(at -> row.text(at).length())
            .sum());
  }

  private static boolean isNoShorterAsJson(Type type) {
    return type.isArray() ? !type.element().isJson() && !Meaning.FORMAT_7.applies() : type.isJson();
  }

  private static Json array(Arguments row) {
    return new Json.Items(IntStream.range(0, row.count()).mapToObj(at -> value(row, at)).toList());
  }

  private static Json object(Arguments row) {
    if (row.count() % 2 != 0) {
      throw Errors.invalidParameter("argument list must have even number of elements");
    }
    SortedMap<String, Json> members = new TreeMap<>(Json.KEY_ORDER);
    for (int at = 0; at < row.count(); at += 2) {
      String key = key(row, at);
      if (key == null) {
        throw Errors.invalidParameter("a key must be a value that is not null, and not jsonb");
      }
      members.put(key, value(row, at + 1));
    }
    return new Json.Members(members);
  }

  private static @Nullable String key(Arguments row, int at) {
    Type type = row.type(at);
    if (Floats.isFloat(type) && !row.isNull(at) && !Meaning.FORMAT_5.applies()) {
      return TextFormat.format(type, row.cell(at));
    }
    return type.isJson() ? null : value(row, at).asText();
  }

  private static Json value(Arguments row, int at) {
    return value(row.type(at), row.isNull(at) ? null : row.cell(at));
  }

  private static Json value(Type type, @Nullable Object cell) {
    if (cell == null) {
      return new Json.Null();
    }
    String text = TextFormat.format(type, cell);
    if (Types.isExact(type)
        || (Floats.isFloat(type) && Double.isFinite(Floats.value((Long) cell)))) {
      return new Json.Decimal(Decimals.bounded(new BigDecimal(text)));
    }
    return switch (type.kind()) {
      case JSON, JSONB -> JsonText.parse(text);
      case BOOLEAN -> new Json.Truth((Long) cell != 0);
      case ARRAY ->
          new Json.Items(
              ArrayCells.elements(type, text)
                  .map(element -> value(type.element(), element))
                  .toList());
      case TIMESTAMP, TIMESTAMPTZ ->
          new Json.Text(text.replaceFirst(" ", "T").replace("+00", "+00:00"));
      default -> new Json.Text(text);
    };
  }

  /** The result is read once more, because it may be larger or deeper than is allowed. */
  static String checked(Json value) {
    return JsonText.normalise(JsonText.format(value, Texts::checkMadeLength));
  }
}
