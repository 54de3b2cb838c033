package dev.dunlin.sql.relational;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Failures;
import dev.dunlin.expr.value.Lengths;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.Rels;
import dev.dunlin.sql.syntax.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * Holds one statement's expressions and plans to {@link Limits}. A few words of SQL can double a
 * plan, and the engine walks plans as trees, so shared parts count each time they are used. Every
 * part is measured as it is made, before anything else walks it.
 */
public final class Complexity {
  /** The engine puts more steps around one whose condition or key can fail. */
  private static final int LEVELS_TO_CARRY_ERRORS = 3;

  private static final int SHORT_CONSTANT_MAX = 64;

  private record Extent(long size, int depth) {
    static final Extent LEAF = new Extent(1, 1);
  }

  /** {@code columns} are as large as they would be if a planner merged all projections. */
  private record Shape(long steps, int depth, long size, List<Extent> columns) {}

  private final IdentityHashMap<Expr, Extent> calls = new IdentityHashMap<>();
  private final IdentityHashMap<Rel, Shape> plans = new IdentityHashMap<>();
  private final Set<Object> longConstants = Collections.newSetFromMap(new IdentityHashMap<>());
  private long constantCharacters;
  private long work;

  /** Counts one unit of the binder's own work. */
  void spend() {
    Limits.checkSize(++work, 4 * Limits.PLAN_SIZE_MAX, "the statement", "terms in all");
  }

  public void check(Expr expression) {
    measure(expression);
    if (expression instanceof Expr.Call call) {
      call.arguments().forEach(this::countConstant);
    } else {
      countConstant(expression);
    }
  }

  /** A cell that is passed from one expression to another counts once. */
  private void countConstant(Expr expression) {
    if (expression instanceof Expr.Literal(Type _, Object cell)) {
      int length = Lengths.of(cell);
      if (length > SHORT_CONSTANT_MAX && longConstants.add(cell)) {
        constantCharacters += length;
        Limits.checkSize(
            constantCharacters,
            Limits.CONSTANT_CHARACTERS_MAX,
            "the statement",
            "characters in its constants");
      }
    }
  }

  void check(Rel plan) {
    measure(plan);
  }

  private Extent measure(Expr expression) {
    if (!(expression instanceof Expr.Call call)) {
      return Extent.LEAF;
    }
    Extent extent = calls.get(call);
    if (extent == null) {
      extent = combine(call, this::measure);
      calls.put(call, extent);
    }
    return extent;
  }

  private Extent inlined(Expr expression, List<Extent> inputs) {
    return switch (expression) {
      case Expr.Input input -> inputs.get(input.index());
      case Expr.Call call -> combine(call, argument -> inlined(argument, inputs));
      default -> Extent.LEAF;
    };
  }

  private static Extent combine(Expr.Call call, Function<Expr, Extent> measure) {
    long size = 1;
    int depth = 0;
    for (Expr argument : call.arguments()) {
      Extent extent = measure.apply(argument);
      size += extent.size();
      depth = Math.max(depth, extent.depth());
    }
    Limits.checkDepth(depth + 1, Limits.EXPRESSION_DEPTH_MAX, "an expression");
    Limits.checkSize(size, Limits.EXPRESSION_SIZE_MAX, "an expression", "terms");
    return new Extent(size, depth + 1);
  }

  private Shape measure(Rel plan) {
    Shape known = plans.get(plan);
    if (known != null) {
      return known;
    }
    List<Shape> inputs = Rels.inputs(plan).stream().map(this::measure).toList();
    long steps = 1 + inputs.stream().mapToLong(Shape::steps).sum();

    Limits.checkSize(steps, Limits.PLAN_STEPS_MAX, "the query's plan", "steps");

    List<Extent> read = inputs.stream().flatMap(input -> input.columns().stream()).toList();
    List<Expr> parts = expressions(plan);
    List<Extent> own = parts.stream().map(part -> inlined(part, read)).toList();
    boolean carriesErrors =
        !(plan instanceof Rel.Project) && parts.stream().anyMatch(Failures::mayFail);
    int depth =
        (carriesErrors ? LEVELS_TO_CARRY_ERRORS : 1)
            + inputs.stream().mapToInt(Shape::depth).max().orElse(0);
    Limits.checkDepth(depth, Limits.PLAN_DEPTH_MAX, "the query's plan");
    List<Extent> columns = columns(plan, inputs, read, own);
    long size =
        columns.size()
            + inputs.stream().mapToLong(Shape::size).sum()
            + own.stream().mapToLong(Extent::size).sum();
    Limits.checkSize(size, Limits.PLAN_SIZE_MAX, "the query's plan", "terms");
    Shape shape = new Shape(steps, depth, size, columns);
    plans.put(plan, shape);
    return shape;
  }

  private static List<Extent> columns(
      Rel plan, List<Shape> inputs, List<Extent> read, List<Extent> own) {
    int width = plan.types().size();
    return switch (plan) {
      case Rel.Scan _, Rel.Values _ -> Collections.nCopies(width, Extent.LEAF);
      case Rel.Filter _, Rel.Join _, Rel.AsOf _ -> read.subList(0, width);
      case Rel.Project _ -> own.subList(0, width);
      // A filter may move below the keys, but nothing is merged with a call's argument.
      case Rel.Aggregate aggregate ->
          Lists.concat(
              own.subList(0, aggregate.keys().size()),
              Collections.nCopies(aggregate.calls().size(), Extent.LEAF));
      case Rel.Partitioned _ ->
          Lists.concat(read, Collections.nCopies(width - read.size(), Extent.LEAF));
      case Rel.Union _ ->
          IntStream.range(0, width).mapToObj(column -> largest(inputs, column)).toList();
    };
  }

  private static Extent largest(List<Shape> inputs, int column) {
    Extent largest = Extent.LEAF;
    for (Shape input : inputs) {
      Extent extent = input.columns().get(column);
      largest =
          new Extent(
              Math.max(largest.size(), extent.size()), Math.max(largest.depth(), extent.depth()));
    }
    return largest;
  }

  /** A step's own expressions over all its inputs' columns, starting with those that it gives. */
  private static List<Expr> expressions(Rel plan) {
    List<Expr> all = new ArrayList<>();
    switch (plan) {
      case Rel.Scan _, Rel.Union _, Rel.AsOf _ -> {}
      case Rel.Values values -> values.rows().forEach(all::addAll);
      case Rel.Filter filter -> all.add(filter.condition());
      case Rel.Project project -> all.addAll(project.columns());
      case Rel.Join join -> {
        int leftWidth = join.left().types().size();
        all.add(join.condition());
        for (Rel.JoinKey key : join.keys()) {
          all.add(key.left());
          all.add(key.right().shifted(leftWidth));
        }
      }
      case Rel.Aggregate aggregate -> {
        all.addAll(aggregate.keys());
        aggregate.calls().forEach(call -> all.add(call.argument()));
        aggregate.calls().forEach(call -> all.add(call.filter()));
      }
      case Rel.Partitioned step -> all.addAll(step.expressions());
    }
    return all;
  }
}
