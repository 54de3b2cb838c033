package dev.dunlin.plan;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A function of CREATE FUNCTION. Like a plain view, it is a text that is bound again wherever it is
 * used, so the catalog keeps it as one. That view's last column is the result, and has no name,
 * which no real column can lack. The others are the parameters.
 */
public record SqlFunction(Relation.PlainView view) {
  /** It keeps a function's name apart from those of tables. */
  private static final String NAME_END = "()";

  /**
   * How a function was declared. One from format 7 has none of these, since they were not kept.
   *
   * @param isQuoted whether its body is a string, whose names and times are read at each call
   * @param isVolatile whether it should see the rows that its statement has written so far
   */
  public record Traits(boolean isQuoted, boolean isVolatile) {
    public static final Traits NONE = new Traits(false, false);
  }

  public static Optional<SqlFunction> of(Relation relation) {
    return relation instanceof Relation.PlainView view
            && !view.fields().isEmpty()
            && view.fields().getLast().name().isEmpty()
        ? Optional.of(new SqlFunction(view))
        : Optional.empty();
  }

  /** The functions with quoted bodies that a view calls, and that name a relation. */
  public static Stream<SqlFunction> quotedOver(String name, Relation.View caller, Catalog catalog) {
    return caller.plainViews().stream()
        .flatMap(id -> catalog.find(id).flatMap(SqlFunction::of).stream())
        .filter(called -> called.isQuotedOver(name));
  }

  public boolean isQuotedOver(String relation) {
    return view.traits().isQuoted()
        && view.inputs().stream().anyMatch(input -> input.name().equals(relation));
  }

  public static String catalogName(String function) {
    return function + NAME_END;
  }

  /** The parameters of a strict function are those that are not nullable. */
  public static List<Field> fields(List<Field> parameters, Type result) {
    return Lists.concat(parameters, List.of(new Field("", result, true)));
  }

  public List<Field> parameters() {
    return view.fields().subList(0, view.fields().size() - 1);
  }

  /** Its name as a call has it, with no schema. */
  public String bareName() {
    return view.name().replaceAll("^.*\\.|\\(\\)$", "");
  }

  public Type result() {
    return view.fields().getLast().type();
  }

  /** Throws an error for the client unless it may take the place of another. */
  public void checkReplaces(SqlFunction old) {
    if (!Field.types(parameters()).equals(Field.types(old.parameters()))) {
      throw SqlException.notSupported("a second function of the same name")
          .withDetail("Give it another name, or drop the first.");
    } else if (!result().equals(old.result())) {
      throw new SqlException("42P13", "cannot change return type of existing function");
    }
  }
}
