package dev.dunlin.sql.query;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.sql.syntax.Errors;
import java.util.List;
import java.util.stream.IntStream;

/** A column by name, with its value over symbols. */
public record Named(String name, Expr value) {
  /**
   * The value of a column that a view's text could see, and that a replace has taken away. Its name
   * must go on hiding others, or the text would silently come to mean something else. No text has
   * this character.
   */
  static final Expr GONE = new Expr.Literal(Type.UNKNOWN, "\0");

  /** Its value, for a text that uses it. */
  Expr used() {
    if (value.equals(GONE) || Field.isDropped(name)) {
      throw new SqlException(
          SqlState.UNDEFINED_COLUMN, "column " + Errors.quote(name) + " does not exist");
    }
    return value;
  }

  public static List<Expr> values(List<Named> columns) {
    return columns.stream().map(Named::value).toList();
  }

  public static List<String> names(List<Named> columns) {
    return columns.stream().map(Named::name).toList();
  }

  static List<Named> zip(List<String> names, List<Expr> values) {
    return IntStream.range(0, names.size())
        .mapToObj(place -> new Named(names.get(place), values.get(place)))
        .toList();
  }
}
