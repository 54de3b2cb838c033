package dev.dunlin.expr;

import dev.dunlin.core.Type;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The names of the calls that planners build or look inside. Plans are stored, so names are fixed.
 */
public final class Ops {
  public static final Expr TRUE = new Expr.Literal(Type.BOOLEAN, 1L);
  public static final Expr FALSE = new Expr.Literal(Type.BOOLEAN, 0L);

  /** Any number of arguments. False wins over an error, as true does for {@link #OR}. */
  public static final String AND = "and";

  public static final String OR = "or";
  public static final String NOT = "not";

  /**
   * Both arguments of a comparison are held alike: two integers, two texts, two long NUMERICs of
   * one scale, and so on. A literal is converted to the other side's type where that is exact.
   */
  public static final String EQUAL = "=";

  public static final String NOT_EQUAL = "<>";
  public static final String LESS = "<";
  public static final String LESS_OR_EQUAL = "<=";
  public static final String GREATER = ">";
  public static final String GREATER_OR_EQUAL = ">=";
  public static final String NOT_DISTINCT = "is_not_distinct";
  public static final String IS_NULL = "is_null";

  /** The value, then the list, all held alike. */
  public static final String IN = "in";

  /** Pairs of a condition and its result, and last the ELSE. */
  public static final String CASE = "case";

  public static final String COALESCE = "coalesce";
  public static final String NULLIF = "nullif";
  public static final String GREATEST = "greatest";
  public static final String LEAST = "least";

  /** The one cell that stands for all that are equal to its argument. */
  public static final String CANONICAL = "canonical";

  /** Converts its argument to the call's type. */
  public static final String CAST = "cast";

  /** Whether its argument is an error. Never NULL or an error itself. */
  public static final String IS_ERROR = "is_error";

  /** Its first argument, unless another argument is an error: then the largest such error. */
  public static final String UNLESS_ERROR = "unless_error";

  /** Its argument. It marks a column of the step that hides the cells of rows in doubt. */
  public static final String MASKED = "masked";

  /** Its BIGINT argument, which is a count of a scalar subquery's rows, or an error if above 1. */
  public static final String AT_MOST_ONE = "at_most_one";

  /** True if its BOOLEAN argument is, and otherwise the error of a row that has changed. */
  public static final String UNCHANGED = "require_unchanged";

  /** The point on the ring of a key whose cells are its arguments, as a BIGINT. */
  public static final String KEY_HASH = "key_hash";

  /** Whether a key is in a list: see {@link KeyLists}. */
  public static final String KEY_AMONG = "key_among";

  /**
   * Its first argument, which is a call of a function, or an error if that makes a text or a number
   * which is longer than twice those that it reads from the row by more than the second, a
   * constant.
   */
  public static final String LIMIT_GROWTH = "limit_growth";

  /** Only in a column's default: its argument, which keeps the time zone of the table's author. */
  public static final String AS_DEFINED = "as_defined";

  private static final List<String> CHOOSING =
      List.of(
          EQUAL,
          NOT_EQUAL,
          LESS,
          LESS_OR_EQUAL,
          GREATER,
          GREATER_OR_EQUAL,
          NOT_DISTINCT,
          IS_NULL,
          IN,
          CASE,
          COALESCE,
          NULLIF,
          CANONICAL);

  private Ops() {}

  /** The calls that only compare their arguments or give one of them, and these others. */
  public static Set<String> choosingAnd(String... others) {
    return Stream.concat(CHOOSING.stream(), Stream.of(others))
        .collect(Collectors.toUnmodifiableSet());
  }

  /** The conditions that must all hold for this one to hold. */
  public static List<Expr> conjuncts(Expr condition) {
    if (condition instanceof Expr.Call call && call.function().equals(AND)) {
      return call.arguments().stream().flatMap(part -> conjuncts(part).stream()).toList();
    }
    return condition.equals(TRUE) ? List.of() : List.of(condition);
  }

  public static Expr and(List<Expr> conditions) {
    List<Expr> parts =
        conditions.stream().flatMap(part -> conjuncts(part).stream()).distinct().toList();
    return switch (parts.size()) {
      case 0 -> TRUE;
      case 1 -> parts.getFirst();
      default -> new Expr.Call(AND, parts, Type.BOOLEAN);
    };
  }

  public static Expr isNull(Expr value) {
    return new Expr.Call(IS_NULL, List.of(value), Type.BOOLEAN);
  }

  public static Expr not(Expr condition) {
    return new Expr.Call(NOT, List.of(condition), Type.BOOLEAN);
  }

  public static Expr isNotNull(Expr value) {
    return not(isNull(value));
  }

  /** A value where a condition holds, and otherwise NULL. */
  public static Expr onlyIf(Expr condition, Expr value) {
    Expr none = new Expr.Literal(value.type(), null);
    return new Expr.Call(CASE, List.of(condition, value, none), value.type());
  }

  /** Whether a condition is true or an error. It is never an error itself. */
  public static Expr trueOrError(Expr condition) {
    Expr isError = new Expr.Call(IS_ERROR, List.of(condition), Type.BOOLEAN);
    return new Expr.Call(OR, List.of(condition, isError), Type.BOOLEAN);
  }

  /** Whether {@link #trueOrError} has made it. */
  public static boolean isTrueOrError(Expr expression) {
    return expression instanceof Expr.Call call
        && call.function().equals(OR)
        && call.equals(trueOrError(call.arguments().getFirst()));
  }

  /** One reference to each column of a row of these types. */
  public static List<Expr> identity(List<Type> types) {
    return IntStream.range(0, types.size())
        .<Expr>mapToObj(i -> new Expr.Input(i, types.get(i)))
        .toList();
  }

  public static List<Type> types(List<Expr> expressions) {
    return expressions.stream().map(Expr::type).toList();
  }
}
