package dev.dunlin.sql.query;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.ArrayContext;
import dev.dunlin.sql.grammar.SqlParser.BinaryContext;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.CaseContext;
import dev.dunlin.sql.grammar.SqlParser.CastContext;
import dev.dunlin.sql.grammar.SqlParser.CollateContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.ExistsContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.FieldContext;
import dev.dunlin.sql.grammar.SqlParser.IntervalInUnitsContext;
import dev.dunlin.sql.grammar.SqlParser.KeywordValueContext;
import dev.dunlin.sql.grammar.SqlParser.NestedContext;
import dev.dunlin.sql.grammar.SqlParser.NumberContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.ParameterContext;
import dev.dunlin.sql.grammar.SqlParser.PlainContext;
import dev.dunlin.sql.grammar.SqlParser.PostfixCastContext;
import dev.dunlin.sql.grammar.SqlParser.QuotedContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarQueryContext;
import dev.dunlin.sql.grammar.SqlParser.SignedContext;
import dev.dunlin.sql.grammar.SqlParser.StringContext;
import dev.dunlin.sql.grammar.SqlParser.SubscriptContext;
import dev.dunlin.sql.grammar.SqlParser.TypedLiteralContext;
import dev.dunlin.sql.grammar.SqlParser.WhenContext;
import dev.dunlin.sql.grammar.SqlParser.WhereContext;
import dev.dunlin.sql.grammar.SqlParser.WholeRowContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Binds the expressions of one clause, to expressions over symbols. */
public final class ExpressionBinder {

  final Binding binding;
  final Scope scope;
  private final String clause;
  private final @Nullable Aggregates aggregates;
  private final @Nullable Windows windows;
  private @Nullable SeriesBinder series;

  /** Null where each subquery is computed for itself. */
  private @Nullable RepeatedSubqueries repeated;

  /** Where each quoted literal was written, for when it turns out not to be of its type. */
  private final IdentityHashMap<Expr, Token> quotes = new IdentityHashMap<>();

  /** For a clause, named as in messages, that can have no aggregate or window function. */
  boolean keepsLateCalls;

  public ExpressionBinder(Binding binding, Scope scope, String clause) {
    this(binding, scope, clause, null, null);
  }

  ExpressionBinder(
      Binding binding,
      Scope scope,
      String clause,
      @Nullable Aggregates aggregates,
      @Nullable Windows windows) {
    this.binding = binding;
    this.scope = scope;
    this.clause = clause;
    this.aggregates = aggregates;
    this.windows = windows;
  }

  ExpressionBinder sharing(RepeatedSubqueries subqueries) {
    repeated = subqueries;
    return this;
  }

  /** A value, or an earlier one that is known by the same name. */
  Expr once(Supplier<List<?>> name, Expr value) {
    return repeated == null || !binding.symbols().hasSubquery(value)
        ? value
        : repeated.first(name.get(), value);
  }

  /** Notes the symbol of a subquery that reads no row from outside it. */
  void noteUncorrelated(Expr symbol) {
    if (repeated != null) {
      repeated.noteUncorrelated(symbol);
    }
  }

  boolean isSameForAllRows(Expr value) {
    return Symbols.isConstant(value) || (repeated != null && repeated.readsOnlyUncorrelated(value));
  }

  /** A binder for a column's default, which may call for the time or a new UUID. */
  public static ExpressionBinder ofDefault(Binding binding) {
    ExpressionBinder binder = new ExpressionBinder(binding, Scope.EMPTY, "DEFAULT expressions");
    binder.keepsLateCalls = true;
    return binder;
  }

  /** An expression. A quoted literal, NULL or parameter on its own is left of type UNKNOWN. */
  public Expr bind(ExpressionContext node) {
    return node instanceof PlainContext plain
        ? bind(plain.operand())
        : binding.nested(() -> new Predicates(this).bind(node));
  }

  public Expr bind(OperandContext node) {
    return switch (node) {
      case NumberContext number ->
          binding.made(node, () -> Literals.number(number.getStart(), false));
      case QuotedContext quoted -> quoted(quoted.string());
      case KeywordValueContext keyword -> keyword(keyword);
      case ColumnContext column -> {
        binding.spellings.noteBound(column, scope);
        yield scope.column(column.name(), binding);
      }
      case ParameterContext parameter -> new ArrayValues(this).parameter(parameter);
      default -> binding.nested(() -> compound(node));
    };
  }

  /** An expression that has a type. */
  Expr value(ExpressionContext node) {
    return binding.typed(bind(node));
  }

  /** The conditions of a WHERE, if there is one, that must all hold. */
  public List<Expr> conjuncts(@Nullable WhereContext where) {
    return where == null ? List.of() : Ops.conjuncts(condition(where.expression(), clause));
  }

  public Expr condition(ExpressionContext node, String owner) {
    return asCondition(bind(node), node, owner);
  }

  private Expr asCondition(Expr value, ParserRuleContext node, String owner) {
    if (!value.type().equals(Type.BOOLEAN) && !value.type().equals(Type.UNKNOWN)) {
      throw Errors.at(
          node,
          SqlState.DATATYPE_MISMATCH,
          "argument of " + owner + " must be type boolean, not type " + value.type().sqlName());
    }
    return binding.made(node, () -> Casts.implicit(value, Type.BOOLEAN));
  }

  /** A built-in function or operator, whose errors point at {@code token}. */
  Expr call(Token token, String function, Expr... arguments) {
    return call(token, function, List.of(arguments));
  }

  Expr call(Token token, String function, List<Expr> arguments) {
    return binding.made(
        token,
        () -> {
          try {
            return binding.declarations.call(function, arguments);
          } catch (SqlException error) {
            throw atLiteral(error, arguments);
          }
        });
  }

  /** Points an error at the quoted literal that it is about, if any. */
  private SqlException atLiteral(SqlException error, List<Expr> arguments) {
    for (Expr argument : arguments) {
      Token token = quotes.get(argument);
      if (token != null
          && argument instanceof Expr.Literal(Type _, String text)
          && error.getMessage().contains(Errors.quote(text))) {
        return error.at(Errors.position(token));
      }
    }
    return error;
  }

  private Expr quoted(StringContext node) {
    Expr literal = new Expr.Literal(Type.UNKNOWN, Literals.string(node));
    quotes.put(literal, node.getStart());
    return literal;
  }

  Aggregates aggregates(CallContext call) {
    if (aggregates == null) {
      if (!clause.equals(Aggregates.ARGUMENTS) && readsOnlyOuterQueries(call)) {
        throw Errors.unsupported(call, "an aggregate of an outer query in " + clause);
      }
      throw Errors.at(
          call,
          Errors.GROUPING_ERROR,
          clause.equals(Aggregates.ARGUMENTS)
              ? "aggregate function calls cannot be nested"
              : "aggregate functions are not allowed in " + clause);
    }
    return aggregates;
  }

  private boolean readsOnlyOuterQueries(CallContext call) {
    List<Expr> read =
        call.expression().stream().flatMap(part -> Symbols.in(bind(part)).stream()).toList();
    for (Scope outer = scope.outer(); outer != null; outer = outer.outer()) {
      if (!read.isEmpty() && Named.values(outer.columns()).containsAll(read)) {
        return true;
      }
    }
    return false;
  }

  /** The value of a series in a select list, which has a row for each. */
  Expr series(CallContext call, String name, List<Expr> arguments) {
    if (!clause.equals("SELECT") || windows == null || series != null) {
      throw Errors.unsupported(
          call, series == null ? "a series in " + clause : "a second series in a select list");
    }
    series = new SeriesBinder(call, name, arguments, binding);
    return series.symbol();
  }

  Optional<SeriesBinder> series() {
    return Optional.ofNullable(series);
  }

  Windows windows(CallContext call) {
    if (windows == null) {
      throw Errors.at(
          call, Errors.WINDOWING_ERROR, "window functions are not allowed in " + clause);
    }
    return windows;
  }

  /** The operand that an expression is, apart from parentheses, or null if it is more than one. */
  public static @Nullable OperandContext bare(ExpressionContext node) {
    return node instanceof PlainContext plain ? bare(plain.operand()) : null;
  }

  private static @Nullable OperandContext bare(OperandContext node) {
    return node instanceof NestedContext nested && nested.row().expression(1) == null
        ? bare(nested.row().expression(0))
        : node;
  }

  /** The members of a row such as {@code (a, b)}, or else the one expression. */
  static List<ExpressionContext> members(ExpressionContext node) {
    return bare(node) instanceof NestedContext nested ? nested.row().expression() : List.of(node);
  }

  private Expr compound(OperandContext node) {
    return switch (node) {
      case BinaryContext binary ->
          call(binary.operator, operator(binary), bind(binary.operand(0)), bind(binary.operand(1)));
      case SignedContext signed -> signed(signed);
      case NestedContext nested -> {
        Errors.refuse(nested.row().expression(1), "a row as a value");
        yield bind(nested.row().expression(0));
      }
      case TypedLiteralContext literal ->
          cast(quoted(literal.string()), TypeNames.of(literal.scalarType()), literal.getStart());
      case IntervalInUnitsContext interval -> intervalInUnits(interval);
      case CastContext cast when bare(cast.expression()) instanceof ArrayContext array ->
          cast(array, TypeNames.of(cast.type()), cast.getStart());
      case PostfixCastContext cast when bare(cast.operand()) instanceof ArrayContext array ->
          cast(array, TypeNames.of(cast.type()), cast.cast);
      case CastContext cast ->
          cast(bind(cast.expression()), TypeNames.of(cast.type()), cast.getStart());
      case PostfixCastContext cast ->
          cast(bind(cast.operand()), TypeNames.of(cast.type()), cast.cast);
      case CaseContext choice -> choice(choice);
      case ExistsContext exists ->
          once(
              () -> binding.spellings.keyOf(node),
              Subqueries.exists(this, QueryBinder.inside(exists.subquery())));
      case ScalarQueryContext scalar ->
          once(() -> binding.spellings.keyOf(node), Subqueries.scalar(this, scalar));
      case CollateContext collate ->
          binding.declarations.collate(bind(collate.operand()), collate.name());
      case WholeRowContext row -> WholeRows.counted(row, this);
      case FieldContext _ -> throw Errors.unsupported(node, "a field of a row");
      case ArrayContext array -> new ArrayValues(this).listed(array);
      case SubscriptContext subscript -> new ArrayValues(this).subscript(subscript);
      default -> new Calls(this).bind(node);
    };
  }

  private static Expr keyword(KeywordValueContext node) {
    return switch (node.getStart().getType()) {
      case SqlLexer.TRUE -> Ops.TRUE;
      case SqlLexer.FALSE -> Ops.FALSE;
      case SqlLexer.NULL -> new Expr.Literal(Type.UNKNOWN, null);
      default -> throw Errors.syntax(node, "DEFAULT is not allowed in this context");
    };
  }

  private static String operator(BinaryContext node) {
    Errors.refuse(node.OVERLAPS(), "OVERLAPS");
    return operator(node.operator);
  }

  public static String operator(Token token) {
    return token.getText().equals("!=") ? Ops.NOT_EQUAL : token.getText();
  }

  private Expr signed(SignedContext node) {
    // As one literal, -2147483648 is an INTEGER. Each minus turns it, also through parentheses.
    boolean isNegative = false;
    OperandContext rest = node;
    while (rest instanceof SignedContext signed && signed.sign.getText().equals("-")) {
      isNegative = !isNegative;
      rest =
          signed.operand() instanceof NestedContext nested && nested.row().expression(1) == null
              ? bare(nested.row().expression(0))
              : signed.operand();
    }
    boolean hasMinus = isNegative;
    return rest instanceof NumberContext number
        ? binding.made(node, () -> Literals.number(number.getStart(), hasMinus))
        : call(node.sign, node.sign.getText(), bind(node.operand()));
  }

  private Expr cast(ArrayContext node, Type type, Token token) {
    ArrayValues arrays = new ArrayValues(this);
    return cast(
        type.isArray() ? arrays.listedAs(node, type.element()) : arrays.listed(node), type, token);
  }

  Expr cast(Expr value, Type type, Token token) {
    return binding.made(
        quotes.getOrDefault(value, token),
        () ->
            binding.declarations.declare(
                Casts.explicit(value, type), binding.declared(value).withType(type)));
  }

  private Expr intervalInUnits(IntervalInUnitsContext node) {
    String count = Literals.string(node.string()).strip();
    if (node.TO() != null || !count.matches("[+-]?[0-9]+")) {
      throw Errors.unsupported(node, "an interval with units after anything but a whole number");
    }
    Expr text = new Expr.Literal(Type.UNKNOWN, count + " " + Names.of(node.intervalUnit(0)));
    return cast(text, Type.INTERVAL, node.string().getStart());
  }

  private Expr choice(CaseContext node) {
    ExpressionContext first = node.expression(0);
    Expr subject = first == null || first.equals(node.otherwise) ? null : value(first);
    List<Expr> arguments = new ArrayList<>();
    for (WhenContext when : node.when()) {
      arguments.add(
          subject == null
              ? condition(when.expression(0), "CASE/WHEN")
              : call(when.getStart(), Ops.EQUAL, subject, bind(when.expression(0))));
      arguments.add(bind(when.expression(1)));
    }
    arguments.add(
        node.otherwise == null ? new Expr.Literal(Type.UNKNOWN, null) : bind(node.otherwise));
    return call(node.getStart(), Ops.CASE, arguments);
  }
}
