package dev.dunlin.sql.query;

import dev.dunlin.core.Type;
import dev.dunlin.expr.ArrayText;
import dev.dunlin.expr.Casts;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.value.Floats;
import dev.dunlin.expr.value.Types;
import dev.dunlin.sql.grammar.SqlParser.ArrayContext;
import dev.dunlin.sql.grammar.SqlParser.CastContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.KeywordValueContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.ParameterContext;
import dev.dunlin.sql.grammar.SqlParser.PostfixCastContext;
import dev.dunlin.sql.grammar.SqlParser.QuotedContext;
import dev.dunlin.sql.grammar.SqlParser.TypeContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.List;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * Reads the array in {@code = ANY (...)} as a list of values, by which keys can be looked up.
 *
 * @param compared the type of what the elements are compared with
 */
record ArrayElements(ExpressionBinder binder, Type compared) {
  private static final Expr NULL = new Expr.Literal(Type.UNKNOWN, null);

  /** Whether an array's elements are known as the statement is bound. */
  static boolean areListed(@Nullable OperandContext array, Binding binding) {
    return array != null
        && switch (array) {
          case ArrayContext listed -> listed.subquery() == null;
          case CastContext cast ->
              cast.type().array != null
                  && areListed(ExpressionBinder.bare(cast.expression()), binding);
          case PostfixCastContext cast ->
              cast.type().array != null && areListed(cast.operand(), binding);
          case ParameterContext parameter -> isGiven(binding.parameter(parameter));
          case QuotedContext _, KeywordValueContext _ -> true;
          default -> false;
        };
  }

  /** In a function's body, a parameter may be any expression. */
  private static boolean isGiven(Expr parameter) {
    return parameter instanceof Expr.Literal || parameter instanceof Expr.Parameter;
  }

  List<Expr> bind(ExpressionContext node) {
    OperandContext array = ExpressionBinder.bare(node);
    List<Expr> elements = bind(array, node);
    List<Expr> typed = elements.stream().filter(one -> !Types.isUnknown(one.type())).toList();
    if (!(array instanceof ArrayContext)) {
      return elements;
    } else if (typed.isEmpty()) {
      return isReadAsQuoted(Type.TEXT) ? elements : cast(elements, Type.TEXT, node);
    }
    // A quoted element takes the type of the others, and not that of what it is compared with. So
    // does any element, if that may round it, place it in a time zone or decide if its spaces
    // count.
    boolean convertsAll =
        typed.stream()
            .map(Expr::type)
            .anyMatch(type ->
                Floats.isFloat(type)
                    || type.kind() == Type.Kind.TIMESTAMPTZ
                    || Types.isString(type));
    Binding binding = binder.binding;
    Type common =
        convertsAll || typed.size() < elements.size()
            ? Type.of(Errors.located(node, () -> Casts.common(typed)).kind())
            : Type.UNKNOWN;
    return elements.stream()
        .map(one ->
            convertsAll || Types.isUnknown(one.type())
                ? binding.made(node, () -> binding.coerce(one, common))
                : one)
        .toList();
  }

  private List<Expr> bind(@Nullable OperandContext array, ParserRuleContext node) {
    if (array == null) {
      throw Errors.unsupported(node, "a pattern with ANY or ALL of a computed array");
    }
    return binder.binding.nested(() ->
        switch (array) {
          case ArrayContext listed when listed.subquery() == null ->
              new ArrayValues(binder).elements(listed);
          case CastContext cast when cast.type().array != null ->
              cast(bind(ExpressionBinder.bare(cast.expression()), cast.expression()), cast.type());
          case PostfixCastContext cast when cast.type().array != null ->
              cast(bind(cast.operand(), node), cast.type());
          case ParameterContext _ when isGiven(binder.binding.parameter(array)) ->
              parseAsDeclared(binder.binding.parameter(array), node);
          case QuotedContext _, KeywordValueContext _ -> parseAsDeclared(binder.bind(array), node);
          default ->
              throw Errors.unsupported(node, "a pattern with ANY or ALL of a computed array");
        });
  }

  /**
   * Elements of text are read as quoted ones are, since some drivers send any list as text. Beside
   * a CHAR they stay texts, whose spaces at the end count.
   */
  private boolean isReadAsQuoted(Type element) {
    return Types.isText(element) && compared.kind() != Type.Kind.CHAR;
  }

  private List<Expr> parseAsDeclared(Expr array, ParserRuleContext node) {
    Binding binding = binder.binding;
    if (array.type().isArray()) {
      return cast(
          array instanceof Expr.Literal ? parse(array, node) : List.of(NULL),
          array.type().element(),
          node);
    }
    binding.parameters.inferArray(array);
    List<Expr> elements = parse(binding.made(node, () -> Casts.implicit(array, Type.TEXT)), node);
    return binding
        .parameters
        .declaredElement(array)
        .filter(type -> !isReadAsQuoted(type))
        .map(type -> cast(elements, type, node))
        .orElse(elements);
  }

  /** NULL gives the same result as a list of one NULL. */
  private List<Expr> parse(Expr text, ParserRuleContext node) {
    if (text instanceof Expr.Parameter parameter) {
      return List.of(binder.binding.parameters.elementOf(parameter));
    }
    if (!(text instanceof Expr.Literal(Type _, String written))) {
      return List.of(NULL);
    }
    Limits.checkSize(
        written.chars().filter(letter -> letter == ',').count(),
        Limits.EXPRESSION_SIZE_MAX,
        "an array",
        "elements");
    return Errors.located(node, () -> ArrayText.parse(written)).stream()
        .<Expr>map(element -> new Expr.Literal(Type.UNKNOWN, element))
        .toList();
  }

  private List<Expr> cast(List<Expr> elements, TypeContext node) {
    return cast(elements, TypeNames.of(node.scalarType()), node);
  }

  private List<Expr> cast(List<Expr> elements, Type type, ParserRuleContext node) {
    return elements.stream().map(element -> binder.cast(element, type, node.getStart())).toList();
  }
}
