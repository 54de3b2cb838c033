package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Lists;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.function.PlanFunctions;
import dev.dunlin.expr.value.Integers;
import dev.dunlin.expr.value.Types;
import dev.dunlin.expr.value.Zones;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.relational.Flow;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;

/** One {@code generate_series}, as copies of a row that each have a value. */
final class SeriesBinder {
  static final String NAME = "generate_series";

  private final Expr number;
  private final Expr symbol;
  private final Expr length;
  private final Expr value;

  SeriesBinder(ParserRuleContext node, List<Expr> written, Binding binding) {
    List<Expr> arguments = Errors.located(node, () -> typed(written, binding));
    number = binding.symbols().fresh(Type.BIGINT);
    boolean ofTimes = arguments.getLast().type().equals(Type.INTERVAL);
    length =
        binding.made(
            node,
            () ->
                Functions.call(
                    PlanFunctions.SERIES_LENGTH, ofTimes ? withZone(arguments) : arguments));
    value = binding.made(node, () -> valueAt(arguments.getFirst(), arguments.getLast()));
    symbol = binding.symbols().fresh(value.type());
  }

  /** For an item of FROM, whose arguments may read the columns in {@code scope}. */
  static SeriesBinder of(TableFunctionContext node, Scope scope, Binding binding) {
    if (node.sessionKey() != null || node.TABLE() != null) {
      throw Errors.syntax(node, "generate_series takes no table");
    }
    ExpressionBinder binder = new ExpressionBinder(binding, scope, "functions in FROM");
    return new SeriesBinder(node, node.expression().stream().map(binder::bind).toList(), binding);
  }

  Range range(TableFunctionContext node) {
    String label = node.alias() == null ? NAME : Names.of(node.alias().identifier());
    List<Named> columns = new ArrayList<>(List.of(new Named(label, symbol)));
    if (node.WITH() != null) {
      if (!Names.of(node.IDENTIFIER().getSymbol()).equals("ordinality")) {
        throw Errors.unexpected(node.IDENTIFIER().getSymbol());
      }
      columns.add(new Named("ordinality", apply("+", number, Literals.bigint(1))));
    }
    return Range.of(NAME, columns).as(node.alias());
  }

  Expr symbol() {
    return symbol;
  }

  /** The place of a value in its series. */
  Expr number() {
    return number;
  }

  /** Whether the series is the same for every row. */
  boolean isConstant() {
    return Symbols.isConstant(length);
  }

  /** Each row, once with each value of its series. */
  Flow repeat(Flow rows) {
    return rows.repeat(length, number).extend(symbol, value);
  }

  /** The start, the stop and the step. */
  private static List<Expr> typed(List<Expr> written, Binding binding) {
    List<Expr> arguments = new ArrayList<>(written);
    if (arguments.size() == 2) {
      arguments.add(new Expr.Literal(Type.INTEGER, 1L));
    }
    for (Type type :
        List.of(Type.INTEGER, Type.BIGINT, Type.NUMERIC, Type.TIMESTAMP, Type.TIMESTAMPTZ)) {
      List<Type> wanted = List.of(type, type, Types.isTimestamp(type) ? Type.INTERVAL : type);
      // Dates alone make a series of the preferred type, which has a zone.
      if (arguments.size() == 3
          && (!type.equals(Type.TIMESTAMP) || Ops.types(arguments).contains(type))
          && IntStream.range(0, 3)
              .allMatch(at -> Types.convertsImplicitly(arguments.get(at).type(), wanted.get(at)))) {
        return IntStream.range(0, 3)
            .mapToObj(at -> binding.coerce(arguments.get(at), wanted.get(at)))
            .toList();
      }
    }
    throw AggregateFormula.undefined(NAME, written);
  }

  private Expr valueAt(Expr start, Expr step) {
    if (step.type().equals(Type.INTERVAL)) {
      return Functions.call(PlanFunctions.SERIES_TIME, withZone(List.of(start, number, step)));
    }
    Expr later = apply("+", start, apply("*", number, step));
    // The first NUMERIC has the start's own scale.
    return Integers.isInteger(start.type())
        ? Casts.explicit(later, start.type())
        : apply(Ops.CASE, apply(Ops.EQUAL, number, Literals.bigint(0)), start, later);
  }

  private static List<Expr> withZone(List<Expr> arguments) {
    boolean zoned = arguments.getFirst().type().equals(Type.TIMESTAMPTZ);
    String zone = Zones.name(zoned ? SessionZone.current() : ZoneOffset.UTC);
    return Lists.concat(arguments, List.of(new Expr.Literal(Type.TEXT, zone)));
  }
}
