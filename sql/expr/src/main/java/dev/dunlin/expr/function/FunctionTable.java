package dev.dunlin.expr.function;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Ctype;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every function and operator that is found by its name and the types of its arguments. */
public final class FunctionTable {
  private static final FunctionTable ALL = build();

  private final Map<String, List<Overload>> byName = new HashMap<>();

  private FunctionTable() {}

  private static FunctionTable build() {
    FunctionTable table = new FunctionTable();
    IntegerFunctions.addTo(table);
    DecimalFunctions.addTo(table);
    FloatFunctions.addTo(table);
    Histograms.addTo(table);
    TextFunctions.addTo(table);
    PatternFunctions.addTo(table);
    TimeFunctions.addTo(table);
    ZonedFunctions.addTo(table);
    CalendarFunctions.addTo(table);
    JsonFunctions.addTo(table);
    JsonBuilders.addTo(table);
    WrittenJsonFunctions.addTo(table);
    ByteaFunctions.addTo(table);
    ArrayFunctions.addTo(table);
    NetworkFunctions.addTo(table);
    JsonSets.addTo(table);
    TimeOfDayFunctions.addTo(table);
    PlanFunctions.addTo(table);
    return table;
  }

  /** The overload that a resolved call stands for. */
  public static Overload overloadOf(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    for (Overload overload : named(call.function())) {
      boolean fits = overload.takes(arguments.size());
      for (int at = 0; fits && at < arguments.size(); at++) {
        fits = overload.takesAsItIs(at, arguments.get(at).type());
      }
      if (fits) {
        return overload;
      }
    }
    throw new IllegalArgumentException(
        "no function " + call.function() + " takes " + Ops.types(arguments));
  }

  /** The name of a function's form in which only ASCII has letters, or else its own. */
  public static String inC(String function, List<Expr> arguments) {
    // The bitwise ~ and the substring by position only share their names with pattern functions.
    boolean takesNumber =
        arguments.stream()
            .limit(2)
            .map(Expr::type)
            .anyMatch(List.of(Type.SMALLINT, Type.INTEGER, Type.BIGINT)::contains);
    return takesNumber || named(Ctype.C.name(function)).isEmpty()
        ? function
        : Ctype.C.name(function);
  }

  public static boolean has(String name) {
    return ALL.byName.containsKey(name);
  }

  static List<Overload> all() {
    return ALL.byName.values().stream().flatMap(List::stream).toList();
  }

  static List<Overload> named(String name) {
    return ALL.byName.getOrDefault(name, List.of());
  }

  Overload define(String name, Type... parameters) {
    Overload overload = new Overload(name, List.of(parameters));
    byName.computeIfAbsent(name, _ -> new ArrayList<>()).add(overload);
    return overload;
  }
}
