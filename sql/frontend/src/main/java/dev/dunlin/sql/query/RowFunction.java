package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.function.JsonSets;
import dev.dunlin.expr.value.Types;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * A function that gives a row for each element of an array, or each part of a JSON value.
 *
 * @param array has an element for each row
 * @param columns makes a row's columns from its element
 */
record RowFunction(Expr array, Function<Expr, List<Named>> columns) {
  static final Set<String> NAMES =
      Set.of(
          "unnest",
          "string_to_table",
          "jsonb_array_elements",
          "jsonb_array_elements_text",
          "jsonb_each",
          "jsonb_each_text",
          "jsonb_object_keys");

  /** A column with no name takes that of the function, or its alias. */
  static RowFunction of(String name, List<Expr> arguments) {
    Function<Expr, List<Named>> itself = element -> List.of(new Named("", element));
    if (name.equals("string_to_table")) {
      return new RowFunction(Functions.call("string_to_array", arguments), itself);
    } else if (name.equals("unnest") && arguments.size() > 1) {
      throw SqlException.notSupported("unnest of several arrays")
          .withDetail("Unnest one WITH ORDINALITY, and take that element of the others.");
    } else if (arguments.size() != 1
        || !(name.equals("unnest")
            ? arguments.getFirst().type().isArray()
            : Types.convertsImplicitly(arguments.getFirst().type(), Type.JSONB))) {
      throw AggregateFormula.undefined(name, arguments);
    } else if (name.equals("unnest")) {
      return new RowFunction(arguments.getFirst(), itself);
    }
    Expr json = Casts.implicit(arguments.getFirst(), Type.JSONB);
    UnaryOperator<Expr> shown =
        value -> name.endsWith("_text") ? apply("#>>", value, ArrayValues.EMPTY) : value;
    return switch (name) {
      case "jsonb_object_keys" -> new RowFunction(apply(JsonSets.KEYS, json), itself);
      case "jsonb_each", "jsonb_each_text" ->
          new RowFunction(
              apply(JsonSets.KEYS, json),
              key ->
                  List.of(
                      new Named("key", key),
                      new Named("value", shown.apply(apply("->", json, key)))));
      default ->
          new RowFunction(
              apply(JsonSets.ITEMS, json), item -> List.of(new Named("value", shown.apply(item))));
    };
  }
}
