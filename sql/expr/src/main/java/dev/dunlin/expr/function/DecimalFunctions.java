package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.INTEGER;
import static dev.dunlin.core.Type.NUMERIC;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.DecimalKernels;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.kernel.RoundedQuotient;
import dev.dunlin.expr.value.DecimalMath;
import dev.dunlin.expr.value.Decimals;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Arithmetic on NUMERIC. */
final class DecimalFunctions {

  private DecimalFunctions() {}

  static void addTo(FunctionTable table) {
    addOperators(table);
    addRounding(table);
    table
        .define("abs", NUMERIC)
        .returns(DecimalFunctions::sameType, row -> row.decimal(0).abs())
        .specialised(onLongs(DecimalKernels::abs))
        .neverFails();
    table
        .define("sign", NUMERIC)
        .returns(Type.numeric(1, 0), row -> row.decimal(0).signum())
        .neverFails();
    table.define("scale", NUMERIC).returns(INTEGER, row -> row.decimal(0).scale()).neverFails();
    table
        .define("trim_scale", NUMERIC)
        .returns(NUMERIC, row -> Decimals.trimScale(row.decimal(0)))
        .neverFails();
    table.define("sqrt", NUMERIC).returns(NUMERIC, row -> DecimalMath.sqrt(row.decimal(0)));
    table.define("exp", NUMERIC).returns(NUMERIC, row -> DecimalMath.exp(row.decimal(0)));
    table.define("ln", NUMERIC).returns(NUMERIC, row -> DecimalMath.ln(row.decimal(0)));
    table
        .define("log", NUMERIC, NUMERIC)
        .returns(NUMERIC, row -> DecimalMath.log(row.decimal(0), row.decimal(1)));
    for (String name : List.of("log", "log10")) {
      table
          .define(name, NUMERIC)
          .returns(NUMERIC, row -> DecimalMath.log(BigDecimal.TEN, row.decimal(0)));
    }
    for (String name : List.of("^", "power")) {
      table
          .define(name, NUMERIC, NUMERIC)
          .returns(NUMERIC, row -> DecimalMath.power(row.decimal(0), row.decimal(1)));
    }
  }

  private static void addOperators(FunctionTable table) {
    table
        .define("+", NUMERIC, NUMERIC)
        .returns(NumericTypes::sum, row -> Decimals.bounded(row.decimal(0).add(row.decimal(1))))
        .specialised(onLongs(call -> DecimalKernels.add(call, 1)))
        .safeWhen(DecimalFunctions::hasPrecision);
    table
        .define("-", NUMERIC, NUMERIC)
        .returns(
            NumericTypes::sum, row -> Decimals.bounded(row.decimal(0).subtract(row.decimal(1))))
        .specialised(onLongs(call -> DecimalKernels.add(call, -1)))
        .safeWhen(DecimalFunctions::hasPrecision);
    table
        .define("*", NUMERIC, NUMERIC)
        .returns(
            NumericTypes::product, row -> Decimals.bounded(row.decimal(0).multiply(row.decimal(1))))
        .specialised(onLongs(DecimalKernels::multiply))
        .safeWhen(DecimalFunctions::hasPrecision);
    table
        .define("/", NUMERIC, NUMERIC)
        .returns(NUMERIC, row -> Decimals.divide(row.decimal(0), row.decimal(1)))
        .safeWhen(call -> hasConstantDivisor(call) && hasPrecision(call.arguments().getFirst()));
    table
        .define("div", NUMERIC, NUMERIC)
        .returns(
            Type.numeric(Type.ANY, 0),
            row -> Decimals.bounded(Decimals.divideWhole(row.decimal(0), row.decimal(1))));
    for (String name : List.of("%", "mod")) {
      table
          .define(name, NUMERIC, NUMERIC)
          .returns(
              NumericTypes::remainder, row -> Decimals.remainder(row.decimal(0), row.decimal(1)))
          .safeWhen(DecimalFunctions::hasConstantDivisor);
    }
    table.define("+", NUMERIC).returns(DecimalFunctions::sameType, row -> row.cell(0)).neverFails();
    table
        .define("-", NUMERIC)
        .returns(DecimalFunctions::sameType, row -> row.decimal(0).negate())
        .specialised(onLongs(DecimalKernels::negate))
        .neverFails();
  }

  private static void addRounding(FunctionTable table) {
    rounding(table.define("round", NUMERIC, INTEGER), RoundingMode.HALF_UP)
        .specialised(RoundedQuotient::of);
    rounding(table.define("round", NUMERIC), RoundingMode.HALF_UP);
    rounding(table.define("trunc", NUMERIC, INTEGER), RoundingMode.DOWN);
    rounding(table.define("trunc", NUMERIC), RoundingMode.DOWN);
    rounding(table.define("ceil", NUMERIC), RoundingMode.CEILING);
    rounding(table.define("floor", NUMERIC), RoundingMode.FLOOR);
  }

  private static Overload rounding(Overload overload, RoundingMode mode) {
    return overload
        .returns(
            NumericTypes::rounded,
            row -> Decimals.round(row.decimal(0), row.count() > 1 ? row.whole(1) : 0, mode))
        .neverFails();
  }

  private static Function<Expr.Call, @Nullable Kernel> onLongs(Function<Expr.Call, Kernel> kernel) {
    return call -> call.type().heldAsLong() ? kernel.apply(call) : null;
  }

  private static Type sameType(List<Expr> arguments) {
    return arguments.getFirst().type();
  }

  private static boolean hasPrecision(Expr value) {
    return value.type().precision() != Type.ANY;
  }

  private static boolean hasConstantDivisor(Expr.Call call) {
    return call.arguments().get(1) instanceof Expr.Literal(Type _, Long divisor) && divisor != 0;
  }
}
