package dev.dunlin.expr.kernel;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Column;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.Marks;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ordering;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The kernels that compare values. Both sides are always held alike. */
public final class Comparisons {
  private Comparisons() {}

  static Kernel compare(Comparison comparison, Expr left, Expr right) {
    Type type = left.type();
    Kernel first = Kernels.compile(left);
    if (right instanceof Expr.Literal(Type _, Object constant) && constant != null) {
      return compareWith(comparison, type, first, constant);
    }
    Kernel second = Kernels.compile(right);
    return rows -> compareColumns(comparison, type, first.evaluate(rows), second.evaluate(rows));
  }

  static Kernel notDistinct(Expr left, Expr right) {
    Type type = left.type();
    Kernel first = Kernels.compile(left);
    Kernel second = Kernels.compile(right);
    return rows -> {
      Column a = first.evaluate(rows);
      Column b = second.evaluate(rows);
      Result result = new Result(true, rows.count());
      for (int row = 0; row < rows.count(); row++) {
        byte worst = (byte) Math.max(a.mark(row), b.mark(row));
        if (Marks.isError(worst)) {
          result.raise(row, worst);
        } else {
          boolean same =
              worst == Marks.NULL
                  ? a.mark(row) == b.mark(row)
                  : Ordering.compare(type, a, row, b, row) == 0;
          result.longs[row] = same ? 1 : 0;
        }
      }
      return result.build();
    };
  }

  /** One probe for all the constants, or else an equality with each other item. */
  static Kernel in(Expr value, List<Expr> items) {
    Type type = value.type();
    List<Object> constants = new ArrayList<>();
    List<Expr> others = new ArrayList<>();
    for (Expr item : items) {
      if (item instanceof Expr.Literal(Type _, Object constant) && constant != null) {
        constants.add(constant);
      } else {
        others.add(item);
      }
    }
    Kernel operand = Kernels.compile(value);
    if (others.isEmpty()) {
      return probe(type, operand, constants);
    }
    // The value is computed once, into a batch of its own, beside the other items.
    Kernel[] tests = new Kernel[others.size() + 1];
    tests[0] = probe(type, new InputColumn(0), constants);
    for (int i = 1; i < tests.length; i++) {
      tests[i] = compare(Comparison.EQUAL, new Expr.Input(0, type), new Expr.Input(i, type));
    }
    Kernel any = new Junction(false, tests);
    Kernel[] columns =
        Stream.concat(Stream.of(operand), others.stream().map(Kernels::compile))
            .toArray(Kernel[]::new);
    return rows ->
        any.evaluate(
            Rows.all(Batch.inserts(List.of(Kernels.evaluateAll(columns, rows)), rows.count())));
  }

  private static Kernel probe(Type type, Kernel operand, List<Object> constants) {
    if (isPlainLong(type)) {
      return new ColumnTest.InSet(operand, constants);
    }
    Set<Object> members = new HashSet<>();
    constants.forEach(cell -> members.add(Conversions.canonical(type, cell)));
    return new ColumnTest.Satisfies(
        operand, cell -> members.contains(Conversions.canonical(type, cell)));
  }

  /** For all but plain longs, which have a {@link Range}. */
  private static Kernel compareWith(
      Comparison comparison, Type type, Kernel operand, Object constant) {
    if (Types.isText(type) && comparison.isEquality()) {
      return new ColumnTest.IsText(operand, (String) constant, comparison.holds(0));
    }
    return new ColumnTest.Satisfies(
        operand, cell -> comparison.holds(Ordering.compareObjects(type, cell, constant)));
  }

  private static Column compareColumns(Comparison comparison, Type type, Column a, Column b) {
    Result result = new Result(true, a.size()).inherit(a).inherit(b);
    long[] truths = result.longs;
    if (isPlainLong(type)) {
      long[] left = ((LongColumn) a).values();
      long[] right = ((LongColumn) b).values();
      long below = comparison.holds(-1) ? 1 : 0;
      long same = comparison.holds(0) ? 1 : 0;
      long above = comparison.holds(1) ? 1 : 0;
      for (int row = 0; row < truths.length; row++) {
        truths[row] = left[row] == right[row] ? same : left[row] < right[row] ? below : above;
      }
    } else if (Types.isText(type) && comparison.isEquality()) {
      boolean wanted = comparison.holds(0);
      for (int row = 0; row < truths.length; row++) {
        truths[row] =
            a.cell(row) instanceof String text && text.equals(b.cell(row)) == wanted ? 1 : 0;
      }
    } else {
      for (int row = 0; row < truths.length; row++) {
        truths[row] =
            !result.isMarked(row) && comparison.holds(Ordering.compare(type, a, row, b, row))
                ? 1
                : 0;
      }
    }
    return result.build();
  }

  /** Whether the order of the cells, as longs, is the order of the values. */
  static boolean isPlainLong(Type type) {
    return type.heldAsLong() && !Floats.isFloat(type);
  }
}
