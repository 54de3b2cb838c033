package dev.dunlin.expr.function;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.kernel.Boxed;
import dev.dunlin.expr.kernel.Kernel;
import dev.dunlin.expr.value.Types;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One signature of a function or operator. A stored call is found again by its name and the kinds
 * of its arguments, so neither may ever change its meaning. Overloads are set up while the table is
 * built, and never change after that.
 */
public final class Overload {
  private final String name;
  private final List<Type> parameters;
  private Function<List<Expr>, Type> result = _ -> Type.UNKNOWN;
  private Function<Expr.Call, Kernel> general = call -> Boxed.strict(call, _ -> null);
  private Function<Expr.Call, @Nullable Kernel> special = _ -> null;
  private Predicate<Expr.Call> safe = _ -> false;
  private boolean variadic;

  Overload(String name, List<Type> parameters) {
    this.name = name;
    this.parameters = parameters;
  }

  public Kernel compile(Expr.Call call) {
    Kernel fast = special.apply(call);
    return fast != null ? fast : general.apply(call);
  }

  /** Whether a call can fail when its arguments have not. */
  public boolean mayFail(Expr.Call call) {
    return !safe.test(call);
  }

  Overload returns(Type type, Boxed.Body body) {
    return returns(_ -> type, body);
  }

  /** For a result whose precision and scale depend on the arguments. */
  Overload returns(Function<List<Expr>, Type> type, Boxed.Body body) {
    result = type;
    general = call -> Boxed.strict(call, body);
    return this;
  }

  Overload compilesTo(Type type, Function<Expr.Call, Kernel> kernel) {
    result = _ -> type;
    general = kernel;
    return this;
  }

  /** A faster kernel for the calls that have one. It gives null for the others. */
  Overload specialised(Function<Expr.Call, @Nullable Kernel> kernel) {
    special = kernel;
    return this;
  }

  Overload neverFails() {
    return safeWhen(_ -> true);
  }

  Overload safeWhen(Predicate<Expr.Call> condition) {
    safe = condition;
    return this;
  }

  /** The last parameter may be repeated. */
  Overload variadic() {
    variadic = true;
    return this;
  }

  String name() {
    return name;
  }

  boolean takes(int count) {
    return variadic ? count >= parameters.size() : count == parameters.size();
  }

  /** A parameter's type. UNKNOWN stands for any type. */
  Type parameter(int index) {
    return parameters.get(Math.min(index, parameters.size() - 1));
  }

  Type resultType(List<Expr> arguments) {
    return result.apply(arguments);
  }

  /** Whether an argument of this type can be passed with no cast. */
  boolean takesAsItIs(int index, Type argument) {
    Type parameter = parameter(index);
    return argument.kind() == parameter.kind()
        || (Types.isText(argument) && Types.isText(parameter))
        || Types.isUnknown(parameter);
  }
}
