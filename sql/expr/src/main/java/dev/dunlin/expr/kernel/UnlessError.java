package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * {@link Ops#UNLESS_ERROR}. Each view over a view nests these calls deeper, around the same few
 * causes. So one kernel serves a whole nest, and looks at each distinct cause once.
 */
final class UnlessError implements Kernel {
  /** Where an error may come from. */
  private sealed interface Source {}

  /** One of the distinct causes. */
  private record Cause(int number) implements Source {}

  /** The largest error of the causes, or else that of the value. */
  private record Nest(@Nullable Source value, List<Source> causes) implements Source {}

  private final Kernel value;
  private final Kernel[] causes;
  private final @Nullable Source nest;

  UnlessError(Expr.Call call) {
    Map<Expr, Integer> numbers = new LinkedHashMap<>();
    nest = sourceOf(call, true, numbers);
    causes = Kernels.compileAll(List.copyOf(numbers.keySet()));
    Expr innermost = call;
    while (innermost instanceof Expr.Call outer && outer.function().equals(Ops.UNLESS_ERROR)) {
      innermost = outer.arguments().getFirst();
    }
    value = Kernels.compile(innermost);
  }

  @Override
  public Column evaluate(Rows rows) {
    Column values = value.evaluate(rows);
    byte[] @Nullable [] marks = null;
    for (int cause = 0; cause < causes.length; cause++) {
      byte[] own =
          causes[cause] instanceof InputColumn(int index)
                  && rows.batch().column(index).marks() == null
              ? null
              : causes[cause].evaluate(rows).marks();
      if (own != null && hasError(own)) {
        marks = marks == null ? new byte[causes.length][] : marks;
        marks[cause] = own;
      }
    }
    if (marks == null) {
      return values;
    }
    Result result = new Result(values instanceof LongColumn, rows.count());
    for (int row = 0; row < rows.count(); row++) {
      result.raise(row, errorOf(nest, marks, row));
      if (!result.isMarked(row)) {
        result.copy(row, values, row);
      }
    }
    return result.build();
  }

  /** Null for a constant, and for the value that is shown, which keeps its own marks. */
  private static @Nullable Source sourceOf(
      Expr expression, boolean isShown, Map<Expr, Integer> numbers) {
    if (expression instanceof Expr.Call call && call.function().equals(Ops.UNLESS_ERROR)) {
      List<Source> causes = new ArrayList<>();
      for (Expr cause : call.arguments().subList(1, call.arguments().size())) {
        Source source = sourceOf(cause, false, numbers);
        if (source != null) {
          causes.add(source);
        }
      }
      return new Nest(sourceOf(call.arguments().getFirst(), isShown, numbers), causes);
    }
    return isShown || expression instanceof Expr.Literal
        ? null
        : new Cause(numbers.computeIfAbsent(expression, _ -> numbers.size()));
  }

  /** {@link Marks#VALUE} if it has none in that row. */
  private static byte errorOf(@Nullable Source source, byte[] @Nullable [] marks, int row) {
    return switch (source) {
      case null -> Marks.VALUE;
      case Cause(int number) ->
          marks[number] != null && Marks.isError(marks[number][row])
              ? marks[number][row]
              : Marks.VALUE;
      case Nest nest -> {
        byte largest = Marks.VALUE;
        for (Source cause : nest.causes) {
          largest = (byte) Math.max(largest, errorOf(cause, marks, row));
        }
        yield largest != Marks.VALUE ? largest : errorOf(nest.value, marks, row);
      }
    };
  }

  private static boolean hasError(byte[] marks) {
    for (byte mark : marks) {
      if (Marks.isError(mark)) {
        return true;
      }
    }
    return false;
  }
}
