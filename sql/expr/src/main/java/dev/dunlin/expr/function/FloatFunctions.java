package dev.dunlin.expr.function;

import static dev.dunlin.core.Type.DOUBLE;
import static dev.dunlin.core.Type.REAL;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Floats;
import java.util.List;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on REAL and DOUBLE PRECISION. */
final class FloatFunctions {
  private static final double RADIANS_IN_DEGREE = Math.PI / 180;

  private FloatFunctions() {}

  static void addTo(FunctionTable table) {
    operator(table, "+", Floats::add);
    operator(table, "-", (a, b) -> Floats.add(a, -b));
    operator(table, "*", Floats::multiply);
    operator(table, "/", Floats::divide);
    for (Type type : List.of(REAL, DOUBLE)) {
      table.define("+", type).returns(type, row -> row.cell(0)).neverFails();
      table.define("-", type).returns(type, row -> -row.real(0)).neverFails();
      table.define("abs", type).returns(type, row -> Math.abs(row.real(0))).neverFails();
    }
    for (String name : List.of("^", "power")) {
      table
          .define(name, DOUBLE, DOUBLE)
          .returns(DOUBLE, row -> Floats.power(row.real(0), row.real(1)));
    }
    unary(table, "round", Math::rint).neverFails();
    unary(table, "trunc", value -> value < 0 ? Math.ceil(value) : Math.floor(value)).neverFails();
    unary(table, "ceil", Math::ceil).neverFails();
    unary(table, "floor", Math::floor).neverFails();
    unary(table, "sign", value -> value > 0 ? 1 : value < 0 ? -1 : 0).neverFails();
    unary(table, "cbrt", StrictMath::cbrt).neverFails();
    unary(table, "sqrt", Floats::sqrt);
    unary(table, "exp", Floats::exp);
    unary(table, "ln", Floats::ln);
    unary(table, "log", Floats::log10);
    unary(table, "log10", Floats::log10);
    unary(table, "sin", value -> Floats.inDomain(StrictMath::sin, value));
    unary(table, "cos", value -> Floats.inDomain(StrictMath::cos, value));
    unary(table, "tan", value -> Floats.inDomain(StrictMath::tan, value));
    unary(table, "asin", value -> Floats.inDomain(StrictMath::asin, value));
    unary(table, "acos", value -> Floats.inDomain(StrictMath::acos, value));
    unary(table, "atan", StrictMath::atan).neverFails();
    unary(table, "radians", value -> Floats.multiply(value, RADIANS_IN_DEGREE));
    unary(table, "degrees", value -> Floats.divide(value, RADIANS_IN_DEGREE));
    table
        .define("atan2", DOUBLE, DOUBLE)
        .returns(DOUBLE, row -> StrictMath.atan2(row.real(0), row.real(1)))
        .neverFails();
    table.define("pi").returns(DOUBLE, _ -> Math.PI).neverFails();
  }

  /** A double has over twice a REAL's digits, so rounding its result again loses nothing. */
  private static void operator(FunctionTable table, String name, DoubleBinaryOperator operation) {
    for (Type left : List.of(REAL, DOUBLE)) {
      for (Type right : List.of(REAL, DOUBLE)) {
        table
            .define(name, left, right)
            .returns(
                left.equals(right) ? left : DOUBLE,
                row -> operation.applyAsDouble(row.real(0), row.real(1)));
      }
    }
  }

  private static Overload unary(FunctionTable table, String name, DoubleUnaryOperator operation) {
    return table.define(name, DOUBLE).returns(DOUBLE, row -> operation.applyAsDouble(row.real(0)));
  }
}
