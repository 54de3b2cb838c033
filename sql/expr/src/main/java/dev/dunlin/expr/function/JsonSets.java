package dev.dunlin.expr.function;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.ArrayCells;
import dev.dunlin.expr.value.Errors;
import dev.dunlin.expr.value.Json;
import dev.dunlin.expr.value.JsonText;
import java.util.List;

/**
 * Gives the parts of a JSON value as an array, from which the functions of FROM take their rows.
 */
public final class JsonSets {
  /** The elements of an array. */
  public static final String ITEMS = "jsonb_items";

  /** The keys of an object. */
  public static final String KEYS = "jsonb_keys";

  private JsonSets() {}

  static void addTo(FunctionTable table) {
    Type values = Type.arrayOf(Type.JSONB);
    Type texts = Type.arrayOf(Type.TEXT);
    table
        .define(ITEMS, Type.JSONB)
        .returns(
            values,
            row -> {
              if (!(row.json(0) instanceof Json.Items(List<Json> items))) {
                throw Errors.invalidParameter("cannot extract elements from a scalar or an object");
              }
              return ArrayCells.of(values, items.stream().map(JsonText::format).toList());
            });
    table
        .define(KEYS, Type.JSONB)
        .returns(
            texts,
            row -> {
              if (!(row.json(0) instanceof Json.Members members)) {
                throw Errors.invalidParameter("cannot take the keys of a scalar or an array");
              }
              return ArrayCells.of(texts, List.copyOf(members.values().keySet()));
            });
  }
}
