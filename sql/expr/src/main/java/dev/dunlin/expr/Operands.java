package dev.dunlin.expr;

import dev.dunlin.core.Type;
import dev.dunlin.expr.function.NumericTypes;
import dev.dunlin.expr.function.Resolution;
import dev.dunlin.expr.value.Conversions;
import dev.dunlin.expr.value.Decimals;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Texts;
import dev.dunlin.expr.value.Types;
import java.util.List;

/**
 * Brings the operands of a comparison to be held alike. It converts constants rather than columns
 * wherever that is exact, so that the comparison runs on the column as it is, and can be indexed.
 */
public final class Operands {
  private Operands() {}

  /** The first operand is compared with each of the others. */
  static List<Expr> align(String operator, List<Expr> operands) {
    Type base = comparedAs(operator, operands);
    List<Expr> typed =
        operands.stream()
            .map(operand ->
                Types.isUnknown(operand.type()) ? Casts.implicit(operand, base) : operand)
            .toList();
    if (Types.isExact(base)) {
      return alignExact(typed);
    }
    if (base.equals(Type.CHAR)) {
      return alignPadded(typed);
    }
    if (typed.getFirst().type().equals(Type.CIDR)) {
      List<Expr> networks = typed.stream().map(Operands::asNetwork).toList();
      if (Ops.types(networks).stream().allMatch(Type.CIDR::equals)) {
        return networks;
      }
    }
    // A list is brought to one type first.
    Type target =
        typed.size() == 2
            ? pairComparedAs(operator, typed.getFirst().type(), typed.getLast().type())
            : base;
    return typed.stream()
        .map(
            operand -> isHeldAs(operand.type(), target) ? operand : Casts.implicit(operand, target))
        .toList();
  }

  /** As {@link #comparedAs}, but a REAL meets any other number as a double. */
  public static Type pairComparedAs(String operator, Type one, Type other) {
    Type base = comparedAs(operator, Ops.identity(List.of(one, other)));
    boolean differ = !one.equals(other) && !Types.isUnknown(one) && !Types.isUnknown(other);
    return Floats.isFloat(base) && differ ? Type.DOUBLE : base;
  }

  /** The type, without precision, scale or length, in which the operands are compared. */
  static Type comparedAs(String operator, List<Expr> operands) {
    Type known = Type.UNKNOWN;
    for (Expr operand : operands) {
      Type type = operand.type();
      if (!Types.convertsImplicitly(type, known)) {
        if (!Types.convertsImplicitly(known, type)) {
          throw Resolution.undefined(operator, List.of(known, type));
        }
        known = type;
      }
    }
    if (known.equals(Type.JSON)) {
      throw Resolution.undefined(operator, List.of(known, known));
    }
    if (known.equals(Type.CIDR) && operands.size() == 2) {
      return Type.INET;
    }
    if (Types.isString(known)) {
      List<Type.Kind> kinds = operands.stream().map(operand -> operand.type().kind()).toList();
      return kinds.contains(Type.Kind.CHAR) && !kinds.contains(Type.Kind.TEXT)
          ? Type.CHAR
          : Type.TEXT;
    }
    return Types.isUnknown(known) ? Type.TEXT : known.unconstrained();
  }

  /** Spaces at the end do not count, so all get the same length, or else all lose those spaces. */
  private static List<Expr> alignPadded(List<Expr> operands) {
    Type first = operands.getFirst().type();
    List<Expr> fitted =
        operands.stream()
            .map(operand ->
                trimmed(operand) instanceof Expr.Literal(Type _, String text)
                        && Texts.length(text) <= first.precision()
                    ? new Expr.Literal(first, first.padded(text))
                    : operand)
            .toList();
    boolean haveOneLength =
        first.kind() == Type.Kind.CHAR
            && first.precision() != Type.ANY
            && Ops.types(fitted).stream().allMatch(first::equals);
    return haveOneLength ? fitted : operands.stream().map(Operands::trimmed).toList();
  }

  private static Expr trimmed(Expr text) {
    return Casts.implicit(
        text.type().kind() == Type.Kind.CHAR ? text : Casts.implicit(text, Type.CHAR), Type.TEXT);
  }

  private static List<Expr> alignExact(List<Expr> operands) {
    Type first = operands.getFirst().type();
    List<Expr> fitted = operands.stream().map(operand -> asExactly(operand, first)).toList();
    if (fitted.stream().allMatch(operand -> isHeldAs(operand.type(), first))) {
      return fitted;
    }
    Type target =
        operands.stream()
            .map(operand -> NumericTypes.operand(operand).type())
            .reduce(NumericTypes::covering)
            .orElseThrow();
    return operands.stream()
        .map(operand ->
            operand.type().kind() == target.kind() && isHeldAs(operand.type(), target)
                ? operand
                : Casts.implicit(operand, target))
        .toList();
  }

  /** A constant in another exact type, if it has the same value there. */
  private static Expr asExactly(Expr operand, Type type) {
    if (operand instanceof Expr.Literal literal && !literal.type().equals(type)) {
      Object cell = literal.cell();
      if (cell == null) {
        return new Expr.Literal(type, null);
      }
      if (Casts.explicit(literal, type) instanceof Expr.Literal(Type _, Object converted)
          && converted != null
          && Decimals.value(type, converted).compareTo(Decimals.value(literal.type(), cell)) == 0) {
        return new Expr.Literal(type, converted);
      }
    }
    return operand;
  }

  /** A constant address as a CIDR, if it is one. */
  private static Expr asNetwork(Expr operand) {
    if (!(operand instanceof Expr.Literal)) {
      return operand;
    }
    Expr network = Casts.explicit(operand, Type.CIDR);
    return Casts.explicit(network, operand.type()).equals(operand) ? network : operand;
  }

  private static boolean isHeldAs(Type type, Type other) {
    return switch (other.kind()) {
      case SMALLINT, INTEGER, BIGINT -> Integers.isInteger(type);
      case NUMERIC ->
          type.kind() == other.kind()
              && type.heldAsLong() == other.heldAsLong()
              && type.scale() == other.scale();
      default -> Conversions.keepsCells(type, other) && !Zoned.affects(type, other);
    };
  }
}
