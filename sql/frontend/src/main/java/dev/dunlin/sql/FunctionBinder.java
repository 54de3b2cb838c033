package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.CreateFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.DropFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.DroppedFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.FunctionParameterContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.SystemNames;
import dev.dunlin.sql.query.UserFunctions;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.Tokens;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;

/** Binds CREATE FUNCTION and DROP FUNCTION. */
final class FunctionBinder {
  private static final Pattern STRICT =
      Pattern.compile("\\b(strict|returns null on null input)\\b");

  private static final Pattern NOT_VOLATILE = Pattern.compile("\\b(immutable|stable)\\b");

  /** A call is bound in place, so hints for the planner make no difference. */
  private static final Pattern KNOWN_OPTIONS =
      Pattern.compile(
          "language '?sql'?|immutable|stable|volatile|leakproof|parallel \\w+|cost [\\d.]+|"
              + "security invoker|called on null input|"
              + STRICT.pattern());

  private FunctionBinder() {}

  static Definition create(CreateFunctionContext node, Binding binding) {
    String options =
        node.functionOption().stream()
            .filter(option -> option.string() == null)
            .map(option ->
                Tokens.text(option.getStart(), option.getStop())
                    .toLowerCase(Locale.ROOT)
                    .replaceAll("\\s+", " "))
            .collect(Collectors.joining(" "));
    String unknown = KNOWN_OPTIONS.matcher(options).replaceAll("").strip();
    if (node.result == null || node.result.getText().equalsIgnoreCase("setof")) {
      throw Errors.unsupported(node, "a function that returns rows").withDetail("Create a view.");
    } else if (!unknown.isEmpty()) {
      throw Errors.unsupported(node, "CREATE FUNCTION with " + unknown)
          .withDetail("Write LANGUAGE SQL, and RETURN value or AS 'SELECT value'.");
    }
    List<Field> parameters = new ArrayList<>();
    for (FunctionParameterContext parameter : node.functionParameters().functionParameter()) {
      Errors.refuse(parameter.expression(), "a default for a parameter");
      String first = parameter.getStart().getText().toUpperCase(Locale.ROOT);
      if (List.of("VARIADIC", "OUT", "INOUT").contains(first)) {
        throw Errors.unsupported(parameter, "a parameter that is " + first);
      } else if (parameter.direction != null) {
        throw Errors.unexpected(parameter.type().getStart());
      }
      String name =
          parameter.identifier() == null
              ? "$" + (parameters.size() + 1)
              : Names.of(parameter.identifier());
      if (parameters.stream().map(Field::name).anyMatch(name::equals)) {
        throw new SqlException(
            "42P13", "parameter name " + Errors.quote(name) + " used more than once");
      }
      parameters.add(
          new Field(
              name,
              TypeNames.of(parameter.type()).unconstrained(),
              !STRICT.matcher(options).find()));
    }
    String name = SqlFunction.catalogName(binding.searchPath().ofNew(node.name()));
    String bareName = Names.relation(node.name()).getLast();
    if (SystemNames.isFunction(bareName)) {
      throw Errors.unsupported(
              node.name(), "a function with the name of the built-in function " + bareName)
          .withDetail("There is no overloading. Give it another name.");
    }
    SqlFunction.Traits traits =
        new SqlFunction.Traits(node.expression() == null, !NOT_VOLATILE.matcher(options).find());
    List<Field> fields = SqlFunction.fields(parameters, TypeNames.of(node.result).unconstrained());
    Relation.PlainView bare =
        new Relation.PlainView(
            Relation.UNASSIGNED,
            name,
            fields,
            body(node),
            SessionZone.current(),
            false,
            List.of(),
            traits);
    var _ = new UserFunctions(binding).tryOut(new SqlFunction(bare));
    Relation.PlainView function = bare.with(name, fields, binding.plainViews().inputs());
    if (node.REPLACE() != null) {
      return Replacement.of(function, binding);
    }
    binding
        .catalog()
        .find(name)
        .flatMap(SqlFunction::of)
        .ifPresent(new SqlFunction(function)::checkReplaces);
    return new Definition.Create(function, false);
  }

  private static String body(CreateFunctionContext node) {
    List<String> bodies = new ArrayList<>();
    node.functionOption().stream()
        .filter(option -> option.string() != null)
        .forEach(option -> bodies.add(Literals.string(option.string())));
    if (node.expression() != null) {
      bodies.add(
          "SELECT " + Tokens.text(node.expression().getStart(), node.expression().getStop()));
    }
    if (bodies.size() != 1) {
      throw new SqlException(
          "42P13",
          bodies.isEmpty() ? "no function body specified" : "duplicate function body specified");
    } else if (Sql.parse(bodies.getFirst()).size() != 1) {
      throw SqlException.notSupported("a function that is not one query");
    }
    List<Token> tokens =
        Tokens.of(bodies.getFirst()).stream()
            .filter(token -> token.getType() != SqlLexer.SEMICOLON && token.getType() != Token.EOF)
            .toList();
    return Tokens.text(tokens.getFirst(), tokens.getLast());
  }

  /** A name has one function, so the types after it only have to match. */
  static Definition drop(DropFunctionContext node, Binding binding) {
    List<String> names = new ArrayList<>();
    for (DroppedFunctionContext dropped : node.droppedFunction()) {
      String name =
          binding
              .searchPath()
              .find(UserFunctions.inCatalog(Names.relation(dropped.name())))
              .map(Relation::name)
              .orElseGet(
                  () -> SqlFunction.catalogName(binding.searchPath().ofExisting(dropped.name())));
      Optional<List<Type>> types =
          Optional.ofNullable(dropped.functionParameters())
              .map(listed ->
                  listed.functionParameter().stream()
                      .map(each -> TypeNames.of(each.type()).unconstrained())
                      .toList());
      boolean isOther =
          types.isPresent()
              && binding
                  .catalog()
                  .find(name)
                  .flatMap(SqlFunction::of)
                  .filter(found -> !Field.types(found.parameters()).equals(types.get()))
                  .isPresent();
      if (!isOther) {
        names.add(name);
      } else if (node.EXISTS() == null) {
        throw Errors.at(
            dropped, SqlState.UNDEFINED_FUNCTION, "function " + name + " has other parameters");
      }
    }
    return new Definition.Drop(
        names.stream().distinct().toList(),
        Relation.Kind.FUNCTION,
        node.EXISTS() != null,
        node.CASCADE() != null);
  }
}
