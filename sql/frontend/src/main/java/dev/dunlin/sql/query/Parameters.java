package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.LocalEventTime;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.antlr.v4.runtime.Token;

/**
 * A statement's parameters: their values, or while it is described, what is known of their types.
 */
public final class Parameters {
  private final List<Expr> values;
  private final boolean unknown;

  /** The type of the elements of each parameter that stands for an array, by its index. */
  private final Map<Integer, Type> arrays = new TreeMap<>();

  /** The same, as the client declared them. */
  private Map<Integer, Type> declaredArrays = Map.of();

  /** Those of them that had no type until ANY or ALL gave them one. */
  private final Set<Integer> inferredArrays = new HashSet<>();

  private final Map<Integer, LocalEventTime> eventTimes = new TreeMap<>();

  private Parameters(List<Expr> values, boolean unknown) {
    this.values = values;
    this.unknown = unknown;
  }

  public static Parameters withValues(List<Expr.Literal> values) {
    return new Parameters(List.copyOf(values), false);
  }

  public static Parameters of(Binding binding) {
    return binding.parameters;
  }

  public static Parameters toInfer(List<Type> declared, int count) {
    List<Expr> placeholders = new ArrayList<>();
    for (int index = 0; index < Math.max(count, declared.size()); index++) {
      Type type = index < declared.size() ? declared.get(index) : Type.UNKNOWN;
      placeholders.add(new Expr.Parameter(index, type.unconstrained()));
    }
    return new Parameters(placeholders, count > 0);
  }

  /** The client has declared these parameters as arrays, with elements of these types. */
  public void declareArrays(Map<Integer, Type> elementsByIndex) {
    declaredArrays = elementsByIndex;
  }

  /** The type of the elements, if a value is a parameter that is known to be an array. */
  @SuppressWarnings("ReferenceEquality") // An equal literal in the text is no array.
  Optional<Type> declaredElement(Expr value) {
    for (Map.Entry<Integer, Type> array : typedArrays().entrySet()) {
      if (array.getKey() < values.size() && values.get(array.getKey()) == value) {
        return Optional.of(array.getValue());
      }
    }
    return Optional.empty();
  }

  /** The element types of those that are held as text, but are arrays wherever they are used. */
  public Map<Integer, Type> typedArrays() {
    if (inferredArrays.isEmpty()) {
      return declaredArrays;
    }
    Map<Integer, Type> all = arrays();
    all.keySet().retainAll(inferredArrays);
    all.putAll(declaredArrays);
    return all;
  }

  /** Does nothing unless the value is a parameter with no type yet. */
  void inferArray(Expr value) {
    if (value instanceof Expr.Parameter(int index, Type type) && type.equals(Type.UNKNOWN)) {
      inferredArrays.add(index);
    }
  }

  /** A parameter is read before it is bound, so whoever reads it must check it for this column. */
  public void learnEventTime(Expr.Parameter parameter, LocalEventTime column) {
    eventTimes.put(parameter.index(), column);
  }

  public Map<Integer, LocalEventTime> eventTimes() {
    return eventTimes;
  }

  public List<Type> types() {
    return values.stream()
        .map(value -> value.type().equals(Type.UNKNOWN) ? Type.TEXT : value.type())
        .toList();
  }

  /** The element types of the parameters that are arrays, by index. Their own type is TEXT. */
  public Map<Integer, Type> arrays() {
    Map<Integer, Type> known = new TreeMap<>(arrays);
    known.replaceAll((_, type) -> type.equals(Type.UNKNOWN) ? Type.TEXT : type);
    return known;
  }

  /** Does nothing unless {@code array} is a parameter. It keeps the first type that it is given. */
  public void learnArray(Expr array, Type element) {
    if (array instanceof Expr.Parameter(int index, Type _)) {
      learnElement(index, element);
    }
  }

  /**
   * Stands for the elements of an array parameter, and takes a type as a parameter would. Its index
   * lies past those of the parameters.
   */
  Expr elementOf(Expr.Parameter array) {
    learnElement(array.index(), Type.UNKNOWN);
    return new Expr.Parameter(values.size() + array.index(), Type.UNKNOWN);
  }

  private void learnElement(int index, Type type) {
    arrays.merge(index, type.unconstrained(), (old, now) -> old.equals(Type.UNKNOWN) ? now : old);
  }

  /** Whether the statement has parameters without values. */
  public boolean areUnknown() {
    return unknown;
  }

  public Expr get(Token token) {
    int number = Tokens.parameterNumber(token);
    if (number > values.size()) {
      throw Errors.at(token, Errors.UNDEFINED_PARAMETER, "there is no parameter $" + number);
    }
    return values.get(number - 1);
  }

  /** A parameter keeps the first type that it is given. */
  void learn(Expr expression) {
    if (!unknown) {
      return;
    }
    if (expression instanceof Expr.Parameter(int index, Type type) && index >= values.size()) {
      learnElement(index - values.size(), type);
    } else if (expression instanceof Expr.Parameter(int index, Type type)
        && values.get(index).type().equals(Type.UNKNOWN)) {
      values.set(index, new Expr.Parameter(index, type.unconstrained()));
    } else if (expression instanceof Expr.Call call) {
      call.arguments().forEach(this::learn);
    }
  }
}
