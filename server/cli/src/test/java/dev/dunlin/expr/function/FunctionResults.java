package dev.dunlin.expr.function;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.TextFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What every stored call and cast makes of some fixed values, and how those values hash. */
public final class FunctionResults {
  private static final int ARGUMENTS_MAX = 8;
  private static final int CALLS_MAX = 400;
  private static final Batch ONE_ROW = Batch.inserts(List.of(), 1);

  /** The golden files depend on these, so they never change. */
  private static final List<Expr> VALUES =
      Stream.of(
              values(Type.BOOLEAN, "t", "f"),
              values(Type.SMALLINT, "0", "3", "-32768"),
              values(Type.INTEGER, "0", "1", "2", "-3", "12", "2021", "-2147483648"),
              values(Type.BIGINT, "0", "5", "-7", "9223372036854775807"),
              values(Type.numeric(12, 2), "0", "2.50", "-1234.56"),
              values(Type.NUMERIC, "0.5", "-2.5", "123456789012345678901234.000001"),
              values(Type.REAL, "0", "1.5", "-Infinity"),
              values(Type.DOUBLE, "-0", "0.1", "2.5", "-1e15", "NaN"),
              values(
                  Type.TEXT,
                  "",
                  "a",
                  " Straße É ",
                  "a%b,a_c",
                  "(a+)b",
                  "12",
                  "day",
                  "hex",
                  "Asia/Tokyo",
                  "YYYY-MM-DD HH24:MI",
                  "2021-03-04 05:06"),
              values(Type.CHAR, "a  "),
              values(Type.UUID, "123e4567-e89b-12d3-a456-426614174000"),
              values(Type.DATE, "1969-12-31", "2020-02-29"),
              values(Type.TIME, "00:00:00", "23:59:59.5"),
              values(Type.TIMESTAMP, "1969-12-31 23:59:59.999999", "2021-01-31 12:30:00"),
              values(Type.TIMESTAMPTZ, "1999-12-31 23:00:00-05", "2021-03-28 01:30:00+00"),
              values(Type.INTERVAL, "0", "5 minutes", "1 month -2 days"),
              values(
                  Type.JSONB, "null", "12", "[1, \"a\"]", "{\"b\": {\"c\": 1.50}, \"a\": [true]}"),
              values(Type.JSON, "[1,  2]", "{\"a\": 1, \"a\": 2}"),
              values(Type.BYTEA, "", "\\x00ff61"),
              values(Type.INET, "10.1.2.3/8", "::1"),
              values(Type.CIDR, "10.0.0.0/8"),
              values(Type.arrayOf(Type.INTEGER), "{}", "{2,NULL,1}"),
              values(Type.arrayOf(Type.TEXT), "{a,\"b c\"}"))
          .flatMap(List::stream)
          .toList();

  private FunctionResults() {}

  /** For each signature, cast and type, a text with all its results. */
  public static SortedMap<String, String> bySignature() {
    SortedMap<String, String> results = new TreeMap<>();
    for (Overload overload : FunctionTable.all()) {
      int count =
          IntStream.range(0, ARGUMENTS_MAX).filter(overload::takes).findFirst().orElseThrow();
      String signature =
          IntStream.range(0, count)
              .mapToObj(place -> overload.parameter(place).sqlName())
              .collect(Collectors.joining(", ", overload.name() + "(", ")"));
      results.merge(signature, resultsOf(overload, count), String::concat);
    }
    for (Expr value : VALUES) {
      Column column = Evaluator.compile(value).evaluate(ONE_ROW);
      results.merge(
          "hash of " + value.type().sqlName(),
          Hashing.hash(List.of(column), 1)[0] + " ",
          String::concat);
      for (Type target : VALUES.stream().map(Expr::type).distinct().toList()) {
        results.merge(
            "casts of " + value.type().sqlName(),
            outcome(() -> Casts.explicit(value, target)),
            String::concat);
      }
    }
    return results;
  }

  private static String resultsOf(Overload overload, int count) {
    List<List<Expr>> choices =
        IntStream.range(0, count)
            .mapToObj(place ->
                VALUES.stream().filter(value -> overload.takesAsItIs(place, value.type())).toList())
            .toList();
    long combinations = choices.stream().mapToLong(List::size).reduce(1, Math::multiplyExact);
    StringBuilder text = new StringBuilder();
    for (int call = 0; call < Math.min(combinations, CALLS_MAX); call++) {
      long rest =
          combinations <= CALLS_MAX ? call : Math.floorMod(Hashing.combine(0, call), combinations);
      List<Expr> arguments = new ArrayList<>();
      for (List<Expr> choice : choices) {
        arguments.add(choice.get((int) (rest % choice.size())));
        rest /= choice.size();
      }
      text.append(
          outcome(() -> new Expr.Call(overload.name(), arguments, overload.resultType(arguments))));
    }
    return text.toString();
  }

  private static String outcome(Supplier<Expr> making) {
    try {
      Expr call = making.get();
      Column value = Evaluator.compile(call).evaluate(ONE_ROW);
      return value.mark(0) == Marks.VALUE
          ? TextFormat.format(call.type(), value.cell(0)) + "\n"
          : "mark " + value.mark(0) + "\n";
    } catch (RuntimeException _) {
      // No binder makes such a call.
      return "refused\n";
    }
  }

  private static List<Expr> values(Type type, String... texts) {
    return Stream.of(texts)
        .<Expr>map(text -> new Expr.Literal(type, TextFormat.parse(type, text)))
        .toList();
  }
}
