package dev.dunlin.sql.query;

import dev.dunlin.core.Field;
import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.value.Types;
import dev.dunlin.plan.Rel;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.Tokens;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** Binds a call of a {@link SqlFunction}, by binding its body in place of the call. */
public record UserFunctions(Binding binding) {
  private static final String INVALID_DEFINITION = "42P13";
  private static final String RIVALRY = "a call that fits both a user's and a built-in function ";

  /** Empty unless there is a function of that name which takes these arguments. */
  Optional<Expr> call(String name, List<Expr> arguments) {
    List<String> written = inCatalog(List.of(name.split("\\.", 2)));
    return binding
        .plainViews()
        .function(written)
        .filter(function -> takes(function, arguments))
        .map(function -> {
          // The arguments are the caller's text, so its zone reads their quoted times.
          List<Expr> converted = converted(function, arguments);
          return binding.declarations.computedFrom(
              arguments,
              binding.plainViews().expand(function, written, () -> body(function, converted)));
        });
  }

  /**
   * A function of format 7 may have a built-in one's name. This refuses a new call for which
   * PostgreSQL might choose it. A stored text keeps the built-in one that it was defined with.
   */
  void checkHasNoRival(String name, List<Expr> arguments) {
    if (binding.plainViews().isInside()) {
      return;
    }
    Optional<SqlFunction> rival =
        binding
            .context()
            .catalogAtHand()
            .flatMap(catalog ->
                new SearchPath(binding.context().searchPath(), catalog)
                    .find(inCatalog(List.of(name))))
            .flatMap(SqlFunction::of)
            .filter(function ->
                takes(function, arguments)
                    && !Functions.takesExactly(name, Ops.types(arguments))
                    && !Functions.takesExactly(name, Field.types(function.parameters())));
    if (rival.isPresent()) {
      throw SqlException.notSupported(RIVALRY + name)
          .withDetail("Write pg_catalog or the function's schema before its name.");
    }
  }

  /** Whether an error is that of {@link #checkHasNoRival}. */
  public static boolean isOfRivals(SqlException error) {
    return String.valueOf(error.getMessage()).startsWith(RIVALRY);
  }

  private List<Expr> converted(SqlFunction function, List<Expr> arguments) {
    List<Expr> values = new ArrayList<>();
    // Only a body that is read at each call takes the call's collation.
    Declared declared =
        function.view().traits().isQuoted()
            ? binding.declarations.common(arguments).withoutType().asColumn()
            : Declared.NOTHING;
    for (Field parameter : function.parameters()) {
      Expr value = arguments.get(values.size());
      // A NUMERIC that keeps its precision is held as a long, which is faster and gives the same.
      boolean fits = value.type().unconstrained().equals(parameter.type());
      values.add(
          binding.declarations.declare(
              fits ? value : binding.coerce(value, parameter.type()), declared));
    }
    return values;
  }

  /** A function's name, which may follow its schema, as the catalog has it. */
  public static List<String> inCatalog(List<String> parts) {
    return Lists.concat(
        parts.subList(0, parts.size() - 1), List.of(SqlFunction.catalogName(parts.getLast())));
  }

  private static boolean takes(SqlFunction function, List<Expr> arguments) {
    List<Field> parameters = function.parameters();
    return parameters.size() == arguments.size()
        && IntStream.range(0, arguments.size())
            .allMatch(at ->
                Types.convertsImplicitly(arguments.get(at).type(), parameters.get(at).type()));
  }

  /** Binds a function for any arguments. The plan has their columns, and then the result. */
  public Rel tryOut(SqlFunction function) {
    List<Expr> arguments = binding.symbols().fresh(Field.types(function.parameters()));
    return Flow.of(binding.symbols(), new Rel.Values(Ops.types(arguments), List.of()), arguments)
        .project(Lists.concat(arguments, List.of(body(function, arguments))));
  }

  private Expr body(SqlFunction function, List<Expr> arguments) {
    List<Named> parameters = new ArrayList<>();
    List<Expr> areGiven = new ArrayList<>();
    for (Field parameter : function.parameters()) {
      parameters.add(new Named(parameter.name(), arguments.get(parameters.size())));
      if (!parameter.nullable()) {
        areGiven.add(Ops.isNotNull(parameters.getLast().value()));
      }
    }
    QueryContext query = StatementParser.parse(Tokens.of(function.view().sql())).query();
    if (query == null) {
      throw SqlException.notSupported("a function that is not one query");
    }
    ExpressionBinder binder =
        new ExpressionBinder(
            binding,
            Scope.EMPTY.with(List.of(Range.of(function.bareName(), parameters))),
            "a function with no FROM");
    Expr value =
        binding.withArguments(
            Named.values(parameters),
            () ->
                loneValue(query)
                    .map(binder::bind)
                    .orElseGet(() -> Subqueries.firstValue(binder, query)));
    Expr result = returned(value, function.result());
    return areGiven.isEmpty() ? result : Ops.onlyIf(Ops.and(areGiven), result);
  }

  /** The value of a query that is only {@code SELECT value}. */
  public static Optional<ExpressionContext> loneValue(QueryContext query) {
    return query.ordered() != null
            && query.ordered().body() instanceof SelectContext select
            && select.items() != null
            && select.items().item(1) == null
            && select.getStart().equals(query.getStart())
            && select.items().getStop().equals(query.getStop())
        ? Optional.ofNullable(select.items().item(0).expression())
        : Optional.empty();
  }

  private static Expr returned(Expr value, Type type) {
    try {
      return Casts.assign(value, type);
    } catch (SqlException error) {
      throw error.state().equals(SqlState.DATATYPE_MISMATCH)
          ? new SqlException(
                  INVALID_DEFINITION,
                  "return type mismatch in function declared to return " + type.sqlName())
              .withDetail("Actual return type is " + value.type().sqlName() + ".")
          : error;
    }
  }
}
