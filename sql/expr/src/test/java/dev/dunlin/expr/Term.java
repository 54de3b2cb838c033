package dev.dunlin.expr;

import dev.dunlin.core.Type;
import dev.dunlin.expr.value.Types;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/** One expression in two forms: SQL for PostgreSQL, and the calls that a binder would make. */
record Term(String sql, Supplier<Expr> bound) {
  static final Term NULL = new Term("NULL", () -> new Expr.Literal(Type.UNKNOWN, null));

  static Term quoted(String text) {
    return new Term(
        "'" + text.replace("'", "''") + "'", () -> new Expr.Literal(Type.UNKNOWN, text));
  }

  /** An unquoted number, which is an INTEGER if it can be and otherwise a NUMERIC. */
  static Term number(String text) {
    Type type = text.matches("-?\\d{1,9}") ? Type.INTEGER : Type.NUMERIC;
    return new Term("(" + text + ")", quoted(text).cast(type).bound());
  }

  static Term call(String name, Term... arguments) {
    List<String> parts = Arrays.stream(arguments).map(Term::sql).toList();
    return new Term(
        "(" + spell(name, parts) + ")",
        () ->
            Functions.call(
                name, Arrays.stream(arguments).map(term -> term.bound().get()).toList()));
  }

  Term cast(Type type) {
    return new Term(sql + "::" + Types.fullName(type), () -> Casts.explicit(bound.get(), type));
  }

  private static String spell(String name, List<String> parts) {
    return switch (name) {
      case "and", "or" -> String.join(" " + name + " ", parts);
      case "not" -> "NOT " + parts.getFirst();
      case "is_null" -> parts.getFirst() + " IS NULL";
      case "is_not_distinct" -> String.join(" IS NOT DISTINCT FROM ", parts);
      case "in" ->
          parts.getFirst() + " IN (" + String.join(", ", parts.subList(1, parts.size())) + ")";
      case "like", "ilike" ->
          parts.get(0) + " " + name + " " + String.join(" ESCAPE ", parts.subList(1, parts.size()));
      case "extract" -> "pg_catalog.extract(" + String.join(", ", parts) + ")";
      case "case" -> {
        StringBuilder text = new StringBuilder("CASE");
        for (int i = 0; i < parts.size(); i++) {
          text.append(i % 2 == 1 ? " THEN " : i + 1 < parts.size() ? " WHEN " : " ELSE ")
              .append(parts.get(i));
        }
        yield text + " END";
      }
      default -> {
        if (Character.isLetter(name.charAt(0))) {
          yield name + "(" + String.join(", ", parts) + ")";
        }
        yield parts.size() == 1
            ? name + " " + parts.getFirst()
            : String.join(" " + name + " ", parts);
      }
    };
  }
}
