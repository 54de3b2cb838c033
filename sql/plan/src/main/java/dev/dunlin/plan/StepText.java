package dev.dunlin.plan;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprText;
import dev.dunlin.expr.Ops;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The parts of EXPLAIN that read the same for a plan as written and for a live one. */
public final class StepText {
  private StepText() {}

  public static String of(Rel.Partitioned step) {
    return switch (step) {
      case Rel.Rank rank ->
          "Rank "
              + word(rank.kind())
              + ordering(rank.partition(), rank.order())
              + (rank.placeMax() == Long.MAX_VALUE ? "" : " up to " + rank.placeMax());
      case Rel.Window window ->
          "Window"
              + list(" ", window.calls(), StepText::call)
              + ordering(window.partition(), window.order());
      case Rel.Repeat repeat -> "Repeat " + ExprText.describe(repeat.count()) + " times";
      case Rel.Timed timed -> timeTests(timed.tests());
    };
  }

  public static String timeTests(List<Expr> tests) {
    return list("Test as time passes: ", tests, ExprText::describe);
  }

  public static String sortKey(SortKey key) {
    String nulls = key.nullsFirst() ? " nulls first" : " nulls last";
    return ExprText.describe(key.value())
        + (key.descending() ? " desc" : "")
        + (key.nullsFirst() == key.descending() ? "" : nulls);
  }

  public static String word(Enum<?> kind) {
    return kind.name().toLowerCase(Locale.ROOT);
  }

  /** The items after a prefix, or nothing if there are none. */
  public static <T> String list(String prefix, List<T> items, Function<T, String> text) {
    return items.isEmpty()
        ? ""
        : prefix + items.stream().map(text).collect(Collectors.joining(", "));
  }

  private static String ordering(List<Expr> partition, List<SortKey> order) {
    return list(" within ", partition, ExprText::describe) + list(" by ", order, StepText::sortKey);
  }

  private static String call(WindowCall call) {
    return "%s(%s from %s to %s)"
        .formatted(
            call.nth() == null ? word(call.kind()) : "value " + call.nth().place() + " of ",
            call.argument().equals(Ops.TRUE) ? "*" : ExprText.describe(call.argument()),
            edge(call.frame().start(), "start"),
            edge(call.frame().end(), "end"));
  }

  private static String edge(Frame.Edge edge, String unbounded) {
    return switch (edge) {
      case Frame.Unbounded _ -> unbounded;
      case Frame.Peers _ -> "peers";
      case Frame.Rows rows -> "row " + rows.offset();
      case Frame.Range range -> ExprText.describe(range.limit());
    };
  }
}
