package dev.dunlin.expr.kernel;

import dev.dunlin.core.Column;
import dev.dunlin.core.Hashing;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.KeyLists;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.FunctionTable;
import dev.dunlin.expr.value.Conversions;
import java.util.List;
import java.util.Optional;

/** Chooses the kernel for an expression. */
public final class Kernels {
  private Kernels() {}

  public static Kernel compile(Expr expression) {
    return switch (expression) {
      case Expr.Input input -> new InputColumn(input.index());
      case Expr.Literal literal -> new Constant(literal.type().heldAsLong(), literal.cell());
      case Expr.Call call ->
          LargeCall.meterIfLarge(call, TextTest.rememberIfOfTexts(call, compileCall(call)));
      case Expr.Parameter _, Expr.ReadVersion _, Expr.VersionTime _, Expr.TableHorizon _ ->
          throw new IllegalArgumentException("no value was given for " + expression);
    };
  }

  /** As {@link #compile}, for an expression that is no part of another. */
  public static Kernel compileWhole(Expr expression) {
    Kernel kernel = compile(expression);
    return expression instanceof Expr.Call call ? new Guarded(call, kernel) : kernel;
  }

  public static Kernel[] compileAll(List<Expr> expressions) {
    return expressions.stream().map(Kernels::compile).toArray(Kernel[]::new);
  }

  /** What a call of literals throws, with the message that a mark would lose. */
  public static Optional<SqlException> errorOfConstants(Expr.Call call) {
    return compileCall(call) instanceof Boxed boxed ? boxed.errorOfConstants() : Optional.empty();
  }

  static Column[] evaluateAll(Kernel[] kernels, Rows rows) {
    Column[] columns = new Column[kernels.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = kernels[i].evaluate(rows);
    }
    return columns;
  }

  private static Kernel compileCall(Expr.Call call) {
    List<Expr> arguments = call.arguments();
    Range range = Range.of(call);
    if (range != null) {
      return range.compile();
    }
    Comparison comparison = Comparison.named(call.function());
    if (comparison != null) {
      return Comparisons.compare(comparison, arguments.get(0), arguments.get(1));
    }
    return switch (call.function()) {
      case Ops.AND -> Junction.of(true, arguments);
      case Ops.OR ->
          Ops.isTrueOrError(call)
              ? Conditionals.trueOrError(compile(arguments.getFirst()))
              : Junction.of(false, arguments);
      case Ops.NOT -> not(arguments.getFirst());
      case Ops.IS_NULL -> new ColumnTest.IsNull(compile(arguments.getFirst()), true);
      case Ops.IS_ERROR -> Conditionals.isError(compile(arguments.getFirst()));
      case Ops.UNLESS_ERROR -> new UnlessError(call);
      case Ops.MASKED -> compile(arguments.getFirst());
      case Ops.NOT_DISTINCT -> Comparisons.notDistinct(arguments.get(0), arguments.get(1));
      case Ops.IN -> Comparisons.in(arguments.getFirst(), arguments.subList(1, arguments.size()));
      case Ops.CASE -> Conditionals.choose(call);
      case Ops.COALESCE -> Conditionals.coalesce(call);
      case Ops.NULLIF -> Conditionals.nullIf(call);
      case Ops.GREATEST -> Conditionals.extreme(call, Comparison.GREATER);
      case Ops.LEAST -> Conditionals.extreme(call, Comparison.LESS);
      case Ops.CAST -> cast(call);
      case Ops.LIMIT_GROWTH -> limitGrowth(arguments.get(0), arguments.get(1));
      case Ops.KEY_HASH -> {
        Kernel[] key = compileAll(arguments);
        yield rows -> new LongColumn(Hashing.hash(List.of(evaluateAll(key, rows)), rows.count()));
      }
      case Ops.KEY_AMONG -> new KeyAmong(compileAll(KeyLists.key(call)), KeyLists.keys(call));
      case Ops.CANONICAL ->
          Boxed.strict(call, row -> Conversions.canonical(call.type(), row.cell(0)));
      default -> FunctionTable.overloadOf(call).compile(call);
    };
  }

  private static Kernel not(Expr condition) {
    return condition instanceof Expr.Call call && call.function().equals(Ops.IS_NULL)
        ? new ColumnTest.IsNull(compile(call.arguments().getFirst()), false)
        : new ColumnTest.InRange(compile(condition), 0, 0, true);
  }

  /** A function that was folded into a constant, or makes no text of its own, needs no limit. */
  private static Kernel limitGrowth(Expr call, Expr limit) {
    Kernel kernel = call instanceof Expr.Call made ? compileCall(made) : compile(call);
    return kernel instanceof Boxed boxed && limit instanceof Expr.Literal(Type _, Long characters)
        ? boxed.growingAtMost(characters)
        : kernel;
  }

  private static Kernel cast(Expr.Call call) {
    Expr value = call.arguments().getFirst();
    Type from = value.type();
    Type to = call.type();
    if (Conversions.keepsCells(from, to)) {
      return compile(value);
    }
    if (from.heldAsLong() && Conversions.widensNumber(from, to)) {
      return DecimalKernels.widen(value, to);
    }
    return Boxed.strict(call, row -> Conversions.convert(from, to, row.cell(0)));
  }
}
