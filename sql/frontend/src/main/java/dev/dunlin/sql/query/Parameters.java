package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;

/**
 * A statement's parameters: their values, or while it is described, what is known of their types.
 */
public final class Parameters {
  private final List<Expr> values;
  private final boolean unknown;

  private Parameters(List<Expr> values, boolean unknown) {
    this.values = values;
    this.unknown = unknown;
  }

  public static Parameters withValues(List<Expr.Literal> values) {
    return new Parameters(List.copyOf(values), false);
  }

  public static Parameters toInfer(List<Type> declared, int count) {
    List<Expr> placeholders = new ArrayList<>();
    for (int index = 0; index < Math.max(count, declared.size()); index++) {
      Type type = index < declared.size() ? declared.get(index) : Type.UNKNOWN;
      placeholders.add(new Expr.Parameter(index, Type.of(type.kind())));
    }
    return new Parameters(placeholders, count > 0);
  }

  public List<Type> types() {
    return values.stream()
        .map(value -> value.type().equals(Type.UNKNOWN) ? Type.TEXT : value.type())
        .toList();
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
    if (expression instanceof Expr.Parameter(int index, Type type)
        && values.get(index).type().equals(Type.UNKNOWN)) {
      values.set(index, new Expr.Parameter(index, Type.of(type.kind())));
    } else if (expression instanceof Expr.Call call) {
      call.arguments().forEach(this::learn);
    }
  }
}
