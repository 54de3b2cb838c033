package dev.dunlin.sql.inspect;

import dev.dunlin.core.BatchBuilder;
import dev.dunlin.core.Column;
import dev.dunlin.core.Marks;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Evaluator;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.kernel.Comparison;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.query.UserFunctions;
import dev.dunlin.sql.syntax.Errors;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.StringJoiner;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds a function or operator: the catalog's own, one on arrays, or else an ordinary one. */
record Routines(Frame frame) {
  /**
   * Tools ask about triggers, policies and much else of which there are no rows. So what is unknown
   * fails only if some row needs its value.
   */
  static Value refusedIfReached(SqlException error) {
    return new Value(
        Sort.TEXT,
        () -> {
          throw error;
        });
  }

  Value call(ParserRuleContext node, String name, List<Value> arguments) {
    if (Comparison.named(name) != null && arguments.size() == 2) {
      return Conditions.compare(name, arguments.getFirst(), arguments.getLast());
    }
    if (name.equals(Ops.COALESCE) && !arguments.isEmpty()) {
      Sort sort = Sort.common(arguments);
      return new Value(
              sort,
              () ->
                  arguments.stream()
                      .<@Nullable Object>map(Value::get)
                      .filter(Objects::nonNull)
                      .findFirst()
                      .orElse(null))
          .as(sort);
    }
    if (name.equals("json_build_object")) {
      return new Value(Sort.of(Type.of(Type.Kind.JSON)), () -> jsonObject(Value.getAll(arguments)));
    }
    Optional<SystemCatalog.Routine> own =
        ArrayRoutines.find(name, arguments.stream().map(Value::sort).toList())
            .or(() -> frame.inspection.catalog.routine(name));
    if (own.isPresent()) {
      return new Value(own.get().result(), () -> own.get().body().apply(Value.getAll(arguments)));
    }
    try {
      return ordinary(name, arguments);
    } catch (SqlException error) {
      BindContext context = frame.inspection.context;
      if (new SearchPath(context.searchPath(), context.catalog())
          .find(UserFunctions.inCatalog(List.of(name.split("\\.", 2))))
          .isPresent()) {
        return refusedIfReached(Errors.unsupported(node, "a user's function in a catalog query"));
      }
      return refusedIfReached(
          name.startsWith("pg_")
              ? Errors.unsupported(node, name + "()")
              : error.at(Errors.position(node)));
    }
  }

  /** SQLAlchemy reads an identity's options with it. */
  private static String jsonObject(List<@Nullable Object> arguments) {
    StringJoiner members = new StringJoiner(", ", "{", "}");
    for (int at = 0; at < arguments.size(); at += 2) {
      Object value = at + 1 < arguments.size() ? arguments.get(at + 1) : "";
      if (!(arguments.get(at) instanceof String key && key.matches("\\w+"))
          || !(value == null || value instanceof Long || value instanceof Boolean)) {
        throw SqlException.notSupported("function json_build_object");
      }
      members.add("\"" + key + "\" : " + value);
    }
    return members.toString();
  }

  private Value ordinary(String name, List<Value> arguments) {
    List<Type> types = arguments.stream().map(argument -> argument.sort().outside()).toList();
    List<Expr> inputs = new ArrayList<>(Ops.identity(types));
    for (int at = 0; at < inputs.size(); at++) {
      if (arguments.get(at).sort().equals(Sort.UNKNOWN)) {
        inputs.set(at, new Expr.Literal(Type.UNKNOWN, arguments.get(at).get()));
      }
    }
    Expr call =
        frame
            .inspection
            .context
            .sessionFunction(name, inputs)
            .orElseGet(() -> Functions.call(name, inputs));
    Evaluator evaluator = Evaluator.compile(call);
    return new Value(
        Sort.of(call.type()),
        () -> {
          BatchBuilder row = new BatchBuilder(types, 1);
          for (int at = 0; at < types.size(); at++) {
            row.column(at).add(CatalogCells.stored(types.get(at), arguments.get(at).get()));
          }
          row.endRow(1);
          Column result = evaluator.evaluate(row.build());
          if (Marks.isError(result.mark(0))) {
            throw Marks.exception(result.mark(0));
          }
          return CatalogCells.ofStored(call.type(), result.cell(0));
        });
  }
}
