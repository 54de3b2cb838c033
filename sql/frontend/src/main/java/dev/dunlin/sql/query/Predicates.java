package dev.dunlin.sql.query;

import dev.dunlin.core.Lists;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.ArrayFunctions;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import dev.dunlin.sql.grammar.SqlParser.BetweenContext;
import dev.dunlin.sql.grammar.SqlParser.ComparisonContext;
import dev.dunlin.sql.grammar.SqlParser.DistinctFromContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.InContext;
import dev.dunlin.sql.grammar.SqlParser.IsContext;
import dev.dunlin.sql.grammar.SqlParser.LikeContext;
import dev.dunlin.sql.grammar.SqlParser.LogicalContext;
import dev.dunlin.sql.grammar.SqlParser.NotContext;
import dev.dunlin.sql.grammar.SqlParser.QuantifiedContext;
import dev.dunlin.sql.grammar.SqlParser.QuantifiedMatchContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.RowContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarQueryContext;
import dev.dunlin.sql.grammar.SqlParser.UnsupportedTestContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Function;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Binds comparisons, tests and logic. */
final class Predicates {
  private final ExpressionBinder binder;

  Predicates(ExpressionBinder binder) {
    this.binder = binder;
  }

  Expr bind(ExpressionContext node) {
    return switch (node) {
      case LogicalContext logical -> logical(logical);
      case NotContext not ->
          binder.call(not.getStart(), Ops.NOT, binder.condition(not.expression(), "NOT"));
      case ComparisonContext comparison -> comparison(comparison);
      case BetweenContext between -> negated(between.NOT(), between(between));
      case InContext in -> negated(in.NOT(), in(in));
      case LikeContext like -> negated(like.NOT(), like(like));
      case QuantifiedContext quantified -> quantified(quantified);
      case QuantifiedMatchContext match -> quantifiedMatch(match);
      case UnsupportedTestContext test -> {
        String name = Names.keyword(test.getStop());
        throw name.equals("NORMALIZED") || name.equals("DOCUMENT")
            ? Errors.unsupported(test, "IS " + name)
            : Errors.unexpected(test.IDENTIFIER(0).getSymbol());
      }
      case IsContext is -> negated(is.NOT() != null ? is.NOT() : is.NOTNULL(), is(is));
      case DistinctFromContext distinct -> {
        Token token = distinct.IS().getSymbol();
        Expr same =
            compare(
                token, Ops.NOT_DISTINCT, row(distinct.expression(0)), row(distinct.expression(1)));
        yield distinct.NOT() != null ? same : binder.call(token, Ops.NOT, same);
      }
      default -> throw Errors.unexpected(node.getStart());
    };
  }

  private Expr negated(@Nullable TerminalNode not, Expr test) {
    return not == null ? test : binder.call(not.getSymbol(), Ops.NOT, test);
  }

  /** A long run of one operator is a deep tree, but one call. */
  private Expr logical(LogicalContext node) {
    Deque<ExpressionContext> terms = new ArrayDeque<>();
    ExpressionContext rest = node;
    while (rest instanceof LogicalContext link
        && link.operator.getType() == node.operator.getType()) {
      terms.push(link.expression(1));
      rest = link.expression(0);
    }
    terms.push(rest);
    String owner = Names.keyword(node.operator);
    return binder.call(
        node.operator,
        node.AND() != null ? Ops.AND : Ops.OR,
        terms.stream().map(term -> binder.condition(term, owner)).toList());
  }

  private Expr comparison(ComparisonContext node) {
    Token token = node.comparator().getStart();
    if (node.expression(0) instanceof ComparisonContext) {
      throw Errors.unexpected(token);
    }
    if (ExpressionBinder.members(node.expression(0)).size() > 1
        && ExpressionBinder.bare(node.expression(1)) instanceof ScalarQueryContext query) {
      throw Errors.unsupported(query, "comparing a row with a subquery")
          .withDetail("For equality, write IN.");
    }
    return compare(
        token, ExpressionBinder.operator(token), row(node.expression(0)), row(node.expression(1)));
  }

  private List<Expr> row(ExpressionContext node) {
    return ExpressionBinder.members(node).stream().map(binder::bind).toList();
  }

  /** Compares two values, or two rows in dictionary order. */
  private Expr compare(Token token, String operator, List<Expr> left, List<Expr> right) {
    if (left.size() != right.size()) {
      throw Errors.at(token, SqlState.SYNTAX_ERROR, "unequal number of entries in row expressions");
    }
    Expr result = binder.call(token, operator, left.getLast(), right.getLast());
    for (int place = left.size() - 2; place >= 0; place--) {
      List<Expr> pair = List.of(left.get(place), right.get(place));
      result =
          switch (operator) {
            case Ops.EQUAL, Ops.NOT_DISTINCT ->
                binder.call(token, Ops.AND, binder.call(token, operator, pair), result);
            case Ops.NOT_EQUAL ->
                binder.call(token, Ops.OR, binder.call(token, operator, pair), result);
            default ->
                binder.call(
                    token,
                    Ops.OR,
                    binder.call(token, operator.substring(0, 1), pair),
                    binder.call(token, Ops.AND, binder.call(token, Ops.EQUAL, pair), result));
          };
    }
    return result;
  }

  private Expr between(BetweenContext node) {
    Token token = node.BETWEEN().getSymbol();
    Expr value = binder.bind(node.expression());
    Expr low = binder.bind(node.operand(0));
    Expr high = binder.bind(node.operand(1));
    Expr inside = within(token, value, low, high);
    return node.SYMMETRIC() == null
        ? inside
        : binder.call(token, Ops.OR, inside, within(token, value, high, low));
  }

  private Expr within(Token token, Expr value, Expr first, Expr last) {
    return binder.call(
        token,
        Ops.AND,
        binder.call(token, Ops.GREATER_OR_EQUAL, value, first),
        binder.call(token, Ops.LESS_OR_EQUAL, value, last));
  }

  private Expr in(InContext node) {
    Token token = node.IN().getSymbol();
    List<Expr> value = row(node.expression());
    QueryContext query = node.query() != null ? node.query() : onlyQuery(node.row());
    if (query != null) {
      return Subqueries.any(
          binder, token, Ops.EQUAL, query, value, row -> compare(token, Ops.EQUAL, value, row));
    }
    return anyOf(token, value, node.row().expression());
  }

  private Expr anyOf(Token token, List<Expr> value, List<ExpressionContext> choices) {
    if (value.size() > 1) {
      List<Expr> matches =
          choices.stream().map(choice -> compare(token, Ops.EQUAL, value, row(choice))).toList();
      return matches.size() == 1 ? matches.getFirst() : binder.call(token, Ops.OR, matches);
    }
    List<Expr> arguments = new ArrayList<>(value);
    choices.forEach(choice -> arguments.add(binder.bind(choice)));
    if (!mixesKinds(arguments)) {
      return binder.call(token, Ops.IN, arguments);
    }

    // PostgreSQL finds one type for the constants of a list, and compares with each other item
    // alone.
    List<Expr> constants = new ArrayList<>();
    List<Expr> matches = new ArrayList<>();
    for (Expr choice : arguments.subList(1, arguments.size())) {
      if (Symbols.isConstant(choice)) {
        constants.add(choice);
      } else {
        matches.add(binder.call(token, Ops.EQUAL, value.getFirst(), choice));
      }
    }
    if (constants.size() > 1) {
      Type common = Casts.common(Lists.concat(value, constants)).unconstrained();
      constants.replaceAll(
          one -> binder.binding.made(token, () -> binder.binding.coerce(one, common)));
    }
    if (!constants.isEmpty()) {
      matches.addFirst(inArray(token, value.getFirst(), constants));
    }
    return binder.call(token, Ops.OR, matches);
  }

  /**
   * Whether the type in which these are compared decides how they are rounded or read, or whether
   * their spaces at the end count.
   */
  private static boolean mixesKinds(List<Expr> values) {
    List<Type> types =
        Ops.types(values).stream()
            .filter(type -> !Types.isUnknown(type))
            .map(Type::unconstrained)
            .distinct()
            .toList();
    return types.size() > 1
        && types.stream()
            .anyMatch(
                type -> Floats.isFloat(type) || Types.isTimestamp(type) || type.equals(Type.CHAR))
        && types.stream().map(Types::preferred).distinct().count() == 1;
  }

  /** An array has a type of its own, which meets a float of another type as a double. */
  private Expr inArray(Token token, Expr value, List<Expr> elements) {
    List<Expr> all = Lists.concat(List.of(value), elements);
    if (!mixesKinds(all) || Types.preferred(value.type()) != Type.Kind.DOUBLE) {
      return binder.call(token, Ops.IN, all);
    }
    Type element = Casts.common(elements);
    List<Expr> typed = new ArrayList<>(List.of(Casts.implicit(value, Type.DOUBLE)));
    elements.forEach(
        one -> typed.add(binder.binding.made(token, () -> Casts.implicit(one, element))));
    return binder.call(token, Ops.IN, typed);
  }

  /** The query of {@code ((SELECT ...))}, which is a subquery and not a list of one value. */
  private static @Nullable QueryContext onlyQuery(RowContext row) {
    return row.expression(1) == null
            && ExpressionBinder.bare(row.expression(0)) instanceof ScalarQueryContext scalar
        ? scalar.query()
        : null;
  }

  private Expr quantified(QuantifiedContext node) {
    Token token = node.comparator().getStart();
    String operator = ExpressionBinder.operator(token);
    List<Expr> value = row(node.expression());
    QueryContext query = node.query() != null ? node.query() : onlyQuery(node.row());
    // All rows pass a test if no row passes its opposite.
    String tested = node.ALL() == null ? operator : opposite(operator);
    Function<List<Expr>, Expr> test = row -> compare(token, tested, value, row);
    if (query != null) {
      return negated(node.ALL(), Subqueries.any(binder, token, tested, query, value, test));
    }
    if (value.size() == 1
        && node.row().expression(1) == null
        && !ArrayElements.areListed(
            ExpressionBinder.bare(node.row().expression(0)), binder.binding)) {
      Expr array = binder.bind(node.row().expression(0));
      if (!array.type().isArray()) {
        throw Errors.at(
            token, SqlState.WRONG_OBJECT_TYPE, "op ANY/ALL (array) requires array on right side");
      }
      return negated(
          node.ALL(),
          binder.call(
              token,
              ArrayFunctions.ANY,
              value.getFirst(),
              array,
              new Expr.Literal(Type.TEXT, tested)));
    }
    List<Expr> elements = elements(node.row(), value);
    return negated(
        node.ALL(),
        tested.equals(Ops.EQUAL) && !elements.isEmpty()
            ? inArray(token, value.getFirst(), elements)
            : anyElement(token, elements, test));
  }

  /** LIKE, or an operator such as {@code ~}, with ANY or ALL. */
  private Expr quantifiedMatch(QuantifiedMatchContext node) {
    Token token = node.operator;
    if (node.NOT() != null && node.SYMBOL() != null) {
      throw Errors.unexpected(token);
    }
    String operator = Names.of(token);
    List<Expr> value = List.of(binder.bind(node.expression()));
    Function<List<Expr>, Expr> test =
        row -> negated(node.ALL(), negated(node.NOT(), compare(token, operator, value, row)));
    QueryContext query = node.query() != null ? node.query() : onlyQuery(node.row());
    if (query != null && node.SYMBOL() != null) {
      throw Errors.unsupported(node, "operator " + operator + " with ANY or ALL of a subquery");
    }
    return negated(
        node.ALL(),
        query == null
            ? anyElement(token, elements(node.row(), value), test)
            : Subqueries.any(binder, token, operator, query, value, test));
  }

  private List<Expr> elements(RowContext array, List<Expr> value) {
    if (array.expression(1) != null || value.size() != 1) {
      throw Errors.unsupported(array, "an array");
    }
    return new ArrayElements(binder, value.getFirst().type()).bind(array.expression(0));
  }

  private Expr anyElement(Token token, List<Expr> elements, Function<List<Expr>, Expr> test) {
    return elements.isEmpty()
        ? Ops.FALSE
        : binder.call(token, Ops.OR, elements.stream().map(List::of).map(test).toList());
  }

  private static String opposite(String comparison) {
    return switch (comparison) {
      case Ops.EQUAL -> Ops.NOT_EQUAL;
      case Ops.NOT_EQUAL -> Ops.EQUAL;
      case Ops.LESS -> Ops.GREATER_OR_EQUAL;
      case Ops.LESS_OR_EQUAL -> Ops.GREATER;
      case Ops.GREATER -> Ops.LESS_OR_EQUAL;
      default -> Ops.LESS;
    };
  }

  private Expr like(LikeContext node) {
    Errors.refuse(node.SIMILAR(), "SIMILAR TO");
    Token token = (node.LIKE() != null ? node.LIKE() : node.ILIKE()).getSymbol();
    List<Expr> arguments = new ArrayList<>(List.of(binder.bind(node.expression())));
    node.operand().forEach(operand -> arguments.add(binder.bind(operand)));
    return binder.call(token, Names.of(token), arguments);
  }

  private Expr is(IsContext node) {
    Token token = node.getStop();
    if (node.TRUE() == null && node.FALSE() == null && node.UNKNOWN() == null) {
      return binder.call(token, Ops.IS_NULL, binder.bind(node.expression()));
    }
    String owner = (node.NOT() == null ? "IS " : "IS NOT ") + Names.keyword(token);
    Expr test = binder.condition(node.expression(), owner);
    return node.UNKNOWN() != null
        ? binder.call(token, Ops.IS_NULL, test)
        : binder.call(token, Ops.NOT_DISTINCT, test, node.TRUE() != null ? Ops.TRUE : Ops.FALSE);
  }
}
