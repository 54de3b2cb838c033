package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.expr.value.Types;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.query.Declared.Collation;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** Follows what is {@link Declared} of each value of one statement. */
final class Declarations {
  private static final List<String> OF_ASCII = List.of("C", "POSIX", "ucs_basic");

  private final Symbols symbols;

  /** Equal expressions may be declared differently. */
  private final IdentityHashMap<Expr, Declared> ofValues = new IdentityHashMap<>();

  private final Map<Expr, Declared> ofColumns = new HashMap<>();
  private boolean hasCollations;

  Declarations(Symbols symbols) {
    this.symbols = symbols;
  }

  Declared of(Expr value) {
    Declared own = ofValues.get(value);
    if (own != null) {
      return own;
    } else if (value instanceof Expr.Call call && hasCollations && isCollatable(call.type())) {
      // The binder has added this call.
      return common(call.arguments()).withoutType();
    }
    return value instanceof Expr.Input
        ? ofColumns.getOrDefault(value, Declared.NOTHING)
        : Declared.NOTHING;
  }

  Declared common(List<Expr> values) {
    return Declared.common(values.stream().map(this::of).toList());
  }

  /** Notes a new symbol. */
  void addColumn(Expr symbol, Declared declared) {
    Declared kept = fitted(declared.asColumn(), symbol.type());
    if (!kept.equals(Declared.NOTHING)) {
      ofColumns.put(symbol, kept);
    }
  }

  /** An equal expression that is declared so. */
  Expr declare(Expr value, Declared declared) {
    Declared kept = fitted(declared, value.type());
    if (kept.equals(of(value))) {
      return value;
    }
    Expr copy = symbols.copyOf(value);
    ofValues.put(copy, kept);
    return copy;
  }

  /** A function's result has the collation of its arguments, and no precision. */
  Expr computedFrom(List<Expr> arguments, Expr result) {
    return declare(result, common(arguments).withoutType());
  }

  Expr collate(Expr text, NameContext name) {
    String collation = Names.parts(name).getLast();
    boolean isAscii = OF_ASCII.contains(collation);
    if (!isAscii && !collation.equals("default")) {
      throw Errors.unsupported(name, "collation " + Errors.quote(collation));
    }
    return declare(
        text,
        new Declared(of(text).type(), isAscii ? Collation.WRITTEN_C : Collation.WRITTEN_DEFAULT));
  }

  /**
   * A built-in function or operator. Those that only choose or collect values keep their common
   * precision.
   */
  Expr call(String function, List<Expr> arguments) {
    Declared all = common(arguments);
    Expr result = Functions.call(function, arguments, all.isInC() ? Ctype.C : Ctype.UNICODE);
    Optional<Type> type =
        switch (function) {
          case Ops.COALESCE, Ops.GREATEST, Ops.LEAST -> all.type();
          case Ops.CASE -> common(resultsOfCase(arguments)).type();
          case Ops.NULLIF, ArrayFunctions.SLICE -> of(arguments.getFirst()).type();
          case ArrayFunctions.ELEMENT -> of(arguments.getFirst()).type().map(Type::element);
          case ArrayFunctions.OF -> all.type().map(Type::arrayOf);
          default -> Optional.empty();
        };
    return declare(result, new Declared(type, all.collation()));
  }

  private static List<Expr> resultsOfCase(List<Expr> arguments) {
    return IntStream.range(0, arguments.size())
        .filter(at -> at % 2 == 1 || at == arguments.size() - 1)
        .mapToObj(arguments::get)
        .toList();
  }

  /** What is left once a value has been converted to a type. */
  private Declared fitted(Declared declared, Type type) {
    hasCollations |= declared.collation() != Collation.DEFAULT;
    return new Declared(
        declared.type().filter(own -> own.unconstrained().equals(type.unconstrained())),
        isCollatable(type) ? declared.collation() : Collation.DEFAULT);
  }

  static boolean isCollatable(Type type) {
    return Types.isString(type.element()) || Types.isUnknown(type);
  }
}
