package dev.dunlin.expr.function;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Chooses among overloads by the steps in PostgreSQL's manual, under "Type Conversion". */
public final class Resolution {
  private static final String AMBIGUOUS_FUNCTION = "42725";

  private final String name;
  private final List<Type> types;
  private List<Overload> candidates;

  private Resolution(String name, List<Type> types) {
    this.name = name;
    this.types = types;
    candidates =
        FunctionTable.named(name).stream()
            .filter(overload -> overload.takes(types.size()))
            .toList();
  }

  /** A call of the best overload, with each argument converted to what it takes. */
  public static Expr.Call call(String name, List<Expr> arguments) {
    Overload overload = new Resolution(name, Ops.types(arguments)).choose();
    List<Expr> converted = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      Expr argument = arguments.get(i);
      Type parameter = overload.parameter(i);
      if (parameter.kind() == Type.Kind.NUMERIC) {
        converted.add(NumericTypes.operand(argument));
      } else if (Types.isUnknown(argument.type())) {
        converted.add(Casts.implicit(argument, Types.isUnknown(parameter) ? Type.TEXT : parameter));
      } else {
        converted.add(
            overload.takesAsItIs(i, argument.type())
                ? argument
                : Casts.implicit(argument, parameter));
      }
    }
    return new Expr.Call(overload.name(), List.copyOf(converted), overload.resultType(converted));
  }

  public static boolean isOperator(String name) {
    return !Character.isLetter(name.charAt(0)) && name.charAt(0) != '_';
  }

  public static SqlException undefined(String name, List<Type> types) {
    String reason = isOperator(name) ? "operator does not exist: %s" : "function %s does not exist";
    return new SqlException(
        SqlState.UNDEFINED_FUNCTION, reason.replace("%s", signature(name, types)));
  }

  private Overload choose() {
    candidates =
        candidates.stream()
            .filter(overload -> count(i -> accepts(overload, i, types.get(i))) == types.size())
            .toList();
    if (candidates.isEmpty()) {
      throw undefined(name, types);
    }
    List<Type> known = types.stream().filter(type -> !Types.isUnknown(type)).toList();
    boolean oneKind = known.stream().map(Type::kind).distinct().count() == 1;
    if (isOperator(name) && oneKind) {
      keepIfAny(overload -> count(i -> overload.takesAsItIs(i, known.getFirst())) == types.size());
    }
    keepBest(overload -> count(i -> overload.parameter(i).kind() == types.get(i).kind()));
    keepBest(overload ->
        count(i ->
            overload.parameter(i).kind() == types.get(i).kind()
                || overload.parameter(i).kind() == Types.preferred(types.get(i))));
    for (int i = 0; i < types.size(); i++) {
      if (Types.isUnknown(types.get(i))) {
        chooseFamilyOfUnknown(i);
      }
    }
    if (oneKind) {
      keepIfAny(overload -> count(i -> accepts(overload, i, known.getFirst())) == types.size());
    }
    if (candidates.size() > 1) {
      String signature = signature(name, types);
      throw new SqlException(
          AMBIGUOUS_FUNCTION,
          isOperator(name)
              ? "operator is not unique: " + signature
              : "function " + signature + " is not unique");
    }
    return candidates.getFirst();
  }

  /** An untyped literal looks like text. Failing that, all candidates must agree on its family. */
  private void chooseFamilyOfUnknown(int index) {
    keepIfAny(overload -> Types.isText(overload.parameter(index)));
    List<Type.Kind> families =
        candidates.stream()
            .map(overload -> Types.preferred(overload.parameter(index)))
            .distinct()
            .toList();
    if (families.size() == 1) {
      keepIfAny(overload -> overload.parameter(index).kind() == families.getFirst());
    }
  }

  private static boolean accepts(Overload overload, int index, Type argument) {
    return overload.takesAsItIs(index, argument)
        || Types.convertsImplicitly(argument, overload.parameter(index));
  }

  private long count(IntPredicate holdsAt) {
    return IntStream.range(0, types.size()).filter(holdsAt).count();
  }

  private void keepIfAny(Predicate<Overload> wanted) {
    keepBest(overload -> wanted.test(overload) ? 1 : 0);
  }

  private void keepBest(ToLongFunction<Overload> score) {
    if (candidates.size() > 1) {
      long best = candidates.stream().mapToLong(score).max().orElseThrow();
      candidates =
          candidates.stream().filter(overload -> score.applyAsLong(overload) == best).toList();
    }
  }

  private static String signature(String name, List<Type> types) {
    List<String> names = types.stream().map(Type::sqlName).toList();
    if (!isOperator(name) || names.isEmpty()) {
      return name + "(" + String.join(", ", names) + ")";
    }
    return (names.size() == 1 ? "" : names.getFirst() + " ") + name + " " + names.getLast();
  }
}
