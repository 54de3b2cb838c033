package dev.dunlin.sql.query;

import static dev.dunlin.sql.query.Calls.apply;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.SessionZone;
import dev.dunlin.expr.function.ArrayFunctions;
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
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;

/**
 * One {@code generate_series} or {@link RowFunction}, as copies of a row that each have a value.
 */
final class SeriesBinder {
  private static final String NAME = "generate_series";

  private final String name;
  private final List<Expr> written;
  private final Binding binding;
  private final Symbols symbols;
  private final Expr number;
  private final Expr length;
  private final boolean isConstant;

  /** What is computed once for a row, before it is copied. */
  private final Map<Expr, Expr> shared = new LinkedHashMap<>();

  private UnaryOperator<Flow> tellingApart = UnaryOperator.identity();

  private final List<Named> columns = new ArrayList<>();
  private final Map<Expr, Expr> values = new LinkedHashMap<>();

  SeriesBinder(ParserRuleContext node, String name, List<Expr> written, Binding binding) {
    this.name = name;
    this.written = written;
    this.binding = binding;
    symbols = binding.symbols();
    number = symbols.fresh(Type.BIGINT);
    isConstant = written.stream().allMatch(Symbols::isConstant);
    if (name.equals(NAME)) {
      List<Expr> arguments = Errors.located(node, () -> typed(written, binding));
      boolean ofTimes = arguments.getLast().type().equals(Type.INTERVAL);
      length =
          binding.made(
              node,
              () ->
                  Functions.call(
                      PlanFunctions.SERIES_LENGTH, ofTimes ? withZone(arguments) : arguments));
      add(
          new Named(
              "", binding.made(node, () -> valueAt(arguments.getFirst(), arguments.getLast()))));
    } else {
      RowFunction function = Errors.located(node, () -> RowFunction.of(name, written));
      Expr array = symbols.fresh(function.array().type());
      shared.put(array, binding.made(node, function::array));
      length = Casts.implicit(apply("cardinality", array), Type.BIGINT);
      function
          .columns()
          .apply(apply(ArrayFunctions.ELEMENT, array, ordinal()))
          .forEach(column -> add(column));
      Declared declared = binding.declarations.common(written).withoutType();
      values.keySet().forEach(symbol -> binding.declarations.addColumn(symbol, declared));
    }
    if (node instanceof TableFunctionContext item && item.WITH() != null) {
      if (!Names.of(item.IDENTIFIER().getSymbol()).equals("ordinality")) {
        throw Errors.unexpected(item.IDENTIFIER().getSymbol());
      }
      add(new Named("ordinality", ordinal()));
    }
  }

  static boolean isNamed(String name) {
    return name.equals(NAME) || RowFunction.NAMES.contains(name);
  }

  private Expr ordinal() {
    return apply("+", number, Literals.bigint(1));
  }

  private void add(Named column) {
    Expr symbol = symbols.fresh(column.value().type());
    columns.add(new Named(column.name(), symbol));
    values.put(symbol, column.value());
  }

  /** For an item of FROM, whose arguments may read the columns in {@code scope}. */
  static SeriesBinder of(TableFunctionContext node, Scope scope, Binding binding) {
    if (node.sessionKey() != null || node.TABLE() != null) {
      throw Errors.syntax(node, "this function takes no table");
    }
    ExpressionBinder binder = new ExpressionBinder(binding, scope, "functions in FROM");
    return new SeriesBinder(
        node,
        Names.of(node.name().getStop()),
        node.expression().stream().map(binder::bind).toList(),
        binding);
  }

  Range range(TableFunctionContext node) {
    String label = node.alias() == null ? name : Names.of(node.alias().identifier());
    return new Range(
            name,
            columns.stream()
                .map(column -> column.name().isEmpty() ? new Named(label, column.value()) : column)
                .toList(),
            columns.size() == 1 ? List.of(new Named("", symbol())) : List.of(),
            List.of())
        .as(node.alias());
  }

  /** Its value in a select list. */
  Expr symbol() {
    if (columns.size() > 1) {
      throw SqlException.notSupported(name + " in a select list").withDetail("Write it in FROM.");
    }
    return columns.getFirst().value();
  }

  List<Expr> arguments() {
    return written;
  }

  /** The place of a value in its series. */
  Expr number() {
    return number;
  }

  /** The order of rows once they are repeated. Call it first, since it adds to that step. */
  SortOrder orderAfter(SortOrder before, RowIdentity rows) {
    List<Expr> apart = new ArrayList<>(rows.shortValues());
    if (rows.mayRepeat()) {
      Expr digest = symbols.fresh(Type.BIGINT);
      apart.add(digest);
      tellingApart = flow -> rows.withDigest(flow, digest, before, binding);
    }
    return before.repeated(apart, number);
  }

  /** Whether the series is the same for every row. */
  boolean isConstant() {
    return isConstant;
  }

  /** Each row, once with each value of its series. */
  Flow repeat(Flow rows) {
    return withShared(rows).repeat(length, number).extend(values);
  }

  /** The same, but a row whose series is empty comes once, with NULLs. */
  Flow repeatOrPad(Flow rows) {
    Map<Expr, Expr> padded = new LinkedHashMap<>(values);
    padded.replaceAll((_, value) -> Ops.onlyIf(apply(Ops.LESS, number, length), value));
    return withShared(rows)
        .repeat(apply(Ops.GREATEST, length, Literals.bigint(1)), number)
        .extend(padded);
  }

  private Flow withShared(Flow rows) {
    // In this order, a shard sends an array without the document that it came from.
    return tellingApart.apply(shared.isEmpty() ? rows : rows.extend(shared));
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
