package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.value.Ctype;
import dev.dunlin.expr.value.Types;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * The texts of a statement that are under {@code COLLATE "C"}, in which only ASCII has letters. All
 * collations order texts alike, so nothing else depends on them.
 */
final class Collations {
  private static final List<String> OF_ASCII = List.of("C", "POSIX", "ucs_basic");

  /** Equal expressions may differ in their collations. */
  private final Set<Expr> inC = Collections.newSetFromMap(new IdentityHashMap<>());

  private final Set<Expr> columnsInC = new HashSet<>();

  Expr collate(Expr text, NameContext name) {
    String collation = Names.parts(name).getLast();
    if (OF_ASCII.contains(collation)) {
      inC.add(text);
    } else if (!collation.equals("default")) {
      throw Errors.unsupported(name, "collation " + Errors.quote(collation));
    }
    return text;
  }

  /** A text that is made from others has their collation. */
  Expr call(String function, List<Expr> arguments) {
    boolean isInC = arguments.stream().anyMatch(this::isInC);
    Expr result = Functions.call(function, arguments, isInC ? Ctype.C : Ctype.UNICODE);
    if (isInC && Types.isString(result.type())) {
      inC.add(result);
    }
    return result;
  }

  /** A column of a subquery or a plain view has the collation of its value. */
  boolean isInC(Expr value) {
    return !inC.isEmpty() && hasTextInC(value);
  }

  void markInC(Expr symbol) {
    columnsInC.add(symbol);
  }

  private boolean hasTextInC(Expr value) {
    return inC.contains(value)
        || (value instanceof Expr.Input && columnsInC.contains(value))
        || (value instanceof Expr.Call call
            && Types.isString(call.type())
            && call.arguments().stream().anyMatch(this::hasTextInC));
  }
}
