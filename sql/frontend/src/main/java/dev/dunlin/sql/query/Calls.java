package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Functions;
import dev.dunlin.expr.function.CalendarFunctions;
import dev.dunlin.expr.value.Types;
import dev.dunlin.sql.grammar.SqlParser.AtTimeZoneContext;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.ExtractContext;
import dev.dunlin.sql.grammar.SqlParser.NamedArgumentContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.OverlayContext;
import dev.dunlin.sql.grammar.SqlParser.PositionContext;
import dev.dunlin.sql.grammar.SqlParser.SessionValueContext;
import dev.dunlin.sql.grammar.SqlParser.SubstringContext;
import dev.dunlin.sql.grammar.SqlParser.TrimContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/** Binds calls of functions, also of those that have a syntax of their own. */
public final class Calls {
  /**
   * Functions whose value depends on more than their arguments, whether or not a session has them.
   */
  private static final Set<String> UNSTABLE =
      Set.of(
          """
          clock_timestamp current_catalog current_database current_date current_role current_schema
          current_setting current_time current_timestamp current_user currval gen_random_uuid
          localtime localtimestamp nextval now pg_backend_pid pg_sleep random session_user
          statement_timestamp timeofday transaction_timestamp user version\
          """
              .split("\\s+", -1));

  private final ExpressionBinder binder;

  Calls(ExpressionBinder binder) {
    this.binder = binder;
  }

  Expr bind(OperandContext node) {
    Token token = node.getStart();
    return switch (node) {
      case CallContext call -> call(call);
      case SessionValueContext value -> {
        Errors.refuse(value.modifiers(), "a precision for " + Names.of(node));
        yield scalar(node, Names.of(node), List.of());
      }
      case OverlayContext _ -> throw Errors.unsupported(node, "function overlay");
      case NamedArgumentContext _ -> throw Errors.unsupported(node, "a named argument");
      case ExtractContext extract -> {
        String field =
            extract.string() != null
                ? Literals.string(extract.string())
                : Names.of(extract.identifier());
        yield binder.call(
            token,
            "extract",
            new Expr.Literal(Type.UNKNOWN, field),
            binder.bind(extract.expression()));
      }
      case PositionContext position ->
          binder.call(
              token, "strpos", binder.bind(position.operand(1)), binder.bind(position.operand(0)));
      case SubstringContext substring -> {
        List<Expr> arguments = new ArrayList<>(bindAll(substring.expression()));
        if (substring.lateFirst != null) {
          if (substring.first != null || substring.FOR() == null) {
            throw Errors.unexpected(substring.FROM().getLast().getSymbol());
          }
          Collections.swap(arguments, 1, 2);
        } else if (substring.first == null && substring.count != null) {
          arguments.add(1, new Expr.Literal(Type.INTEGER, 1L));
        }
        yield binder.call(token, "substring", arguments);
      }
      case TrimContext trim -> {
        List<Expr> arguments = bindAll(trim.expression());
        yield binder.call(
            token, trimName(trim), trim.separator == null ? arguments : arguments.reversed());
      }
      case AtTimeZoneContext zoned ->
          binder.call(
              zoned.AT().getSymbol(),
              "timezone",
              binder.bind(zoned.operand(1)),
              binder.bind(zoned.operand(0)));
      default -> throw Errors.unexpected(token);
    };
  }

  /** A built-in function in a part of a plan that the binder itself makes up. */
  static Expr apply(String function, Expr... arguments) {
    return Functions.call(function, List.of(arguments));
  }

  /** Whether a call by this name is bound as something built in, for some arguments. */
  static boolean isBuiltIn(String name) {
    return Windows.isWindowFunction(name)
        || Aggregates.isAggregate(name)
        || SeriesBinder.isNamed(name)
        || UNSTABLE.contains(name)
        || List.of("grouping", "row", "retention_horizon", "retention_start", "version_time")
            .contains(name)
        || Functions.exists(name);
  }

  public static String trimName(TrimContext trim) {
    if (trim.LEADING() != null) {
      return "ltrim";
    }
    return trim.TRAILING() != null ? "rtrim" : "btrim";
  }

  private Expr call(CallContext node) {
    String name = Names.function(node.functionName());
    if (!OrderedAggregates.WITHIN_GROUP.contains(name)) {
      Errors.refuse(node.withinGroup(), "WITHIN GROUP with " + name);
    }
    Errors.refuse(node.functionName().ROW(), "a row as a value");
    if (node.functionName().GROUPING() != null) {
      return binder.aggregates(node).grouping(node);
    }
    if (node.OVER() != null) {
      return binder.windows(node).bind(name, node);
    }
    if (node.nullTreatment(0) != null) {
      throw Errors.unsupported(node.nullTreatment(0), "IGNORE NULLS or RESPECT NULLS without OVER")
          .withDetail("Write FILTER (WHERE value IS NOT NULL).");
    }
    if (Windows.isWindowFunction(name)) {
      throw wrongKind(node, "window function " + name + " requires an OVER clause");
    }
    if (Aggregates.isAggregate(name)) {
      return binder.aggregates(node).bind(name, node);
    }
    List<Expr> arguments =
        name.equals("make_interval") ? intervalParts(node) : bindAll(node.expression());
    Expr value =
        SeriesBinder.isNamed(name)
            ? binder.series(node, name, arguments)
            : scalar(node, name, arguments);
    if (node.star != null
        || node.DISTINCT() != null
        || node.orderBy() != null
        || node.FILTER() != null) {
      throw wrongKind(node, name + " is not an aggregate function");
    }
    return value;
  }

  private Expr scalar(OperandContext node, String name, List<Expr> arguments) {
    Binding binding = binder.binding;
    Optional<Expr> late = binder.keepsLateCalls ? Defaults.late(name, arguments) : Optional.empty();
    if (late.isPresent()) {
      return late.get();
    }
    if (name.equals("retention_horizon") || name.equals("retention_start")) {
      return binding.horizonOf(node, name, arguments);
    }
    Optional<Expr> ofVersion =
        arguments.isEmpty() ? binding.ofVersionTime(node, name) : Optional.empty();
    if (ofVersion.isPresent()) {
      return ofVersion.get();
    }
    Optional<Expr> ofSession =
        Errors.located(node, () -> binding.context().sessionFunction(name, arguments));
    if (ofSession.isEmpty() && !UNSTABLE.contains(name)) {
      return builtInOrUsers(node, name, arguments);
    }
    String shown = node instanceof CallContext ? name + "()" : name;
    binding.requireOneOff(node, shown);
    if (ofSession.filter(value -> Types.isText(value.type())).isPresent()) {
      binding.noteSessionText();
    }
    return binding.made(node, () -> ofSession.orElseThrow(() -> SqlException.notSupported(shown)));
  }

  /** A built-in function comes first, so no user's function can pass for one. */
  private Expr builtInOrUsers(OperandContext node, String name, List<Expr> arguments) {
    Binding binding = binder.binding;
    UserFunctions users = new UserFunctions(binding);
    if (node instanceof CallContext call
        && call.functionName().label() == null
        && SystemNames.isCatalogFunction(name)) {
      users.checkHasNoRival(name, arguments);
    }
    boolean mayBeUsers =
        node instanceof CallContext call
            && (binding.plainViews().isInside()
                || (call.functionName().label() == null
                    ? !SystemNames.isCatalogFunction(name)
                    : !Names.of(call.functionName().identifier()).equals(Names.CATALOG_SCHEMA)));
    Expr builtIn;
    try {
      builtIn = binder.call(node.getStart(), name, arguments);
    } catch (SqlException error) {
      boolean isMissing =
          List.of(SqlState.UNDEFINED_FUNCTION, SqlState.NOT_SUPPORTED).contains(error.state());
      Optional<Expr> called =
          isMissing && mayBeUsers
              ? Errors.located(node, () -> users.call(name, arguments))
              : Optional.empty();
      Expr result = called.orElseThrow(() -> refusal(node, name, error));
      return binder.once(
          () -> List.of(name, arguments, arguments.stream().map(binding::declared).toList()),
          binding.made(node, () -> result));
    }
    if (mayBeUsers) {
      users.checkHasNoRival(name, arguments);
    }
    return builtIn;
  }

  /** A function that PostgreSQL has is missing, and not misspelt. */
  private static SqlException refusal(OperandContext node, String name, SqlException error) {
    return error.state().equals(SqlState.UNDEFINED_FUNCTION)
            && SystemNames.isFunction(name)
            && !isBuiltIn(name)
        ? Errors.unsupported(node, "function " + name)
        : error;
  }

  /** The arguments of the one function that takes them by name, in their order. */
  private List<Expr> intervalParts(CallContext node) {
    List<Expr> parts = new ArrayList<>();
    BitSet given = new BitSet();
    for (ExpressionContext argument : node.expression()) {
      NamedArgumentContext named =
          ExpressionBinder.bare(argument) instanceof NamedArgumentContext found ? found : null;
      int place =
          named == null
              ? given.cardinality()
              : CalendarFunctions.INTERVAL_PARTS.indexOf(Names.of(named.identifier()));
      if (place < 0 || given.get(place)) {
        throw Errors.at(
            argument,
            SqlState.UNDEFINED_FUNCTION,
            "make_interval takes each of " + CalendarFunctions.INTERVAL_PARTS + " once");
      }
      given.set(place);
      parts.addAll(
          Collections.nCopies(given.length() - parts.size(), new Expr.Literal(Type.INTEGER, 0L)));
      parts.set(place, named == null ? binder.bind(argument) : binder.bind(named.operand()));
    }
    return parts;
  }

  private List<Expr> bindAll(List<ExpressionContext> nodes) {
    return nodes.stream().map(binder::bind).toList();
  }

  private static SqlException wrongKind(CallContext node, String message) {
    return Errors.at(node, SqlState.WRONG_OBJECT_TYPE, message);
  }
}
