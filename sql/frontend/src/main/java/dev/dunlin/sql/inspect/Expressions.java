package dev.dunlin.sql.inspect;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.Type;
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
import dev.dunlin.sql.grammar.SqlParser.KeywordValueContext;
import dev.dunlin.sql.grammar.SqlParser.NestedContext;
import dev.dunlin.sql.grammar.SqlParser.NumberContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.ParameterContext;
import dev.dunlin.sql.grammar.SqlParser.PlainContext;
import dev.dunlin.sql.grammar.SqlParser.PositionContext;
import dev.dunlin.sql.grammar.SqlParser.PostfixCastContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.QuotedContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarQueryContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarTypeContext;
import dev.dunlin.sql.grammar.SqlParser.SessionValueContext;
import dev.dunlin.sql.grammar.SqlParser.SignedContext;
import dev.dunlin.sql.grammar.SqlParser.SubscriptContext;
import dev.dunlin.sql.grammar.SqlParser.SubstringContext;
import dev.dunlin.sql.grammar.SqlParser.TrimContext;
import dev.dunlin.sql.grammar.SqlParser.TypeContext;
import dev.dunlin.sql.grammar.SqlParser.TypedLiteralContext;
import dev.dunlin.sql.grammar.SqlParser.WhenContext;
import dev.dunlin.sql.query.Calls;
import dev.dunlin.sql.query.ExpressionBinder;
import dev.dunlin.sql.query.Parameters;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds the values in a catalog query. */
record Expressions(Frame frame) {
  Value bind(ExpressionContext node) {
    return node instanceof PlainContext plain
        ? bind(plain.operand())
        : counted(() -> new Conditions(this).bind(node));
  }

  Value bind(OperandContext node) {
    return counted(() -> operand(node));
  }

  List<Value> bindAll(List<ExpressionContext> nodes) {
    return nodes.stream().map(this::bind).toList();
  }

  private Value counted(Supplier<Value> step) {
    Value value = frame.inspection.nested(step);
    return new Value(value.sort(), () -> frame.inspection.keep(value.get()));
  }

  private Value operand(OperandContext node) {
    Routines routines = new Routines(frame);
    return switch (node) {
      case NumberContext number -> literal(Literals.number(number.getStart(), false));
      case QuotedContext quoted -> Value.constant(Sort.UNKNOWN, Literals.string(quoted.string()));
      case KeywordValueContext word ->
          switch (word.getStart().getType()) {
            case SqlLexer.NULL -> Value.constant(Sort.UNKNOWN, null);
            case SqlLexer.DEFAULT -> throw Errors.unexpected(word.getStart());
            default -> Value.constant(Sort.BOOLEAN, word.TRUE() != null);
          };
      case ParameterContext parameter ->
          literal(frame.inspection.parameters.get(parameter.getStart()));
      case ColumnContext column -> frame.column(Names.parts(column.name()), column);
      case NestedContext nested when nested.row().expression(1) == null ->
          bind(nested.row().expression(0));
      case CollateContext collate -> bind(collate.operand());
      case CastContext cast -> cast(bind(cast.expression()), cast.type(), cast.expression());
      case PostfixCastContext cast -> cast(bind(cast.operand()), cast.type(), cast.operand());
      case TypedLiteralContext typed ->
          cast(Value.constant(Sort.UNKNOWN, Literals.string(typed.string())), typed.scalarType());
      case CaseContext choice -> choice(choice);
      case ExistsContext exists ->
          column(QueryBinder.inside(exists.subquery()))
              .map(Sort.BOOLEAN, rows -> !CatalogCells.list(rows).isEmpty());
      case ScalarQueryContext scalar -> scalar(scalar.query());
      case ArrayContext array -> array(array);
      case SubscriptContext subscript when subscript.expression(1) == null ->
          routines.call(
              node,
              "array_element",
              List.of(bind(subscript.operand()), bind(subscript.expression(0))));
      case FieldContext field ->
          ArrayRoutines.field(bind(field.expression()), Names.of(field.label()));
      case BinaryContext binary ->
          routines.call(
              node,
              ExpressionBinder.operator(binary.operator),
              List.of(bind(binary.operand(0)), bind(binary.operand(1))));
      case SignedContext signed ->
          routines.call(node, signed.sign.getText(), List.of(bind(signed.operand())));
      case SessionValueContext _ -> routines.call(node, Names.of(node), List.of());
      case PositionContext position ->
          routines.call(
              node, "strpos", List.of(bind(position.operand(1)), bind(position.operand(0))));
      case SubstringContext substring when substring.first != null ->
          routines.call(node, "substring", bindAll(substring.expression()));
      case TrimContext trim ->
          routines.call(
              node,
              Calls.trimName(trim),
              bindAll(trim.separator == null ? trim.expression() : trim.expression().reversed()));
      case CallContext call ->
          frame
              .rowSets
              .bind(call, this)
              .orElseGet(() ->
                  routines.call(
                      node, Names.of(call.functionName().getStop()), bindAll(call.expression())));
      default ->
          Routines.refusedIfReached(Errors.unsupported(node, "this expression in a catalog query"));
    };
  }

  /** A query's first column, as an array. */
  Value column(QueryContext query) {
    SystemCatalog.Table table = Selects.bind(query, frame);
    Sort sort = table.columns().isEmpty() ? Sort.TEXT : table.columns().getFirst().sort();
    return new Value(
        sort.array(),
        () ->
            table.rows().get().stream()
                .<@Nullable Object>map(row -> row.isEmpty() ? null : row.getFirst())
                .toList());
  }

  private Value scalar(QueryContext query) {
    SystemCatalog.Table table = Selects.bind(query, frame);
    if (table.columns().size() != 1) {
      throw Errors.syntax(query, "subquery must return only one column");
    }
    return new Value(
        table.columns().getFirst().sort(),
        () -> {
          List<List<@Nullable Object>> rows = table.rows().get();
          if (rows.size() > 1) {
            throw new SqlException(
                SqlState.CARDINALITY_VIOLATION,
                "more than one row returned by a subquery used as an expression");
          }
          return rows.isEmpty() ? null : rows.getFirst().getFirst();
        });
  }

  private Value array(ArrayContext node) {
    if (node.subquery() != null) {
      return column(QueryBinder.inside(node.subquery()));
    }
    List<Value> elements = bindAll(node.expression());
    return new Value(Sort.common(elements).array(), () -> Value.getAll(elements));
  }

  /**
   * A parameter of type TEXT may be one that nothing gave a type, so it is read as quoted text is.
   */
  private static Value literal(Expr constant) {
    Type type = constant.type();
    Object cell =
        constant instanceof Expr.Literal literal
            ? CatalogCells.ofStored(type, literal.cell())
            : null;
    return Value.constant(type.equals(Type.TEXT) ? Sort.UNKNOWN : Sort.of(type), cell);
  }

  private Value choice(CaseContext node) {
    ExpressionContext first = node.expression(0);
    Value subject = first == null || first.equals(node.otherwise) ? null : bind(first);
    List<Value> tests = new ArrayList<>();
    List<Value> results = new ArrayList<>();
    for (WhenContext when : node.when()) {
      Value test = bind(when.expression(0));
      tests.add(subject == null ? test : Conditions.compare(Ops.EQUAL, subject, test));
      results.add(bind(when.expression(1)));
    }
    results.add(node.otherwise == null ? Value.constant(Sort.UNKNOWN, null) : bind(node.otherwise));
    Sort sort = Sort.common(results);
    return new Value(
            sort,
            () -> {
              int taken = 0;
              while (taken < tests.size() && !tests.get(taken).holds()) {
                taken++;
              }
              return results.get(taken).get();
            })
        .as(sort);
  }

  private Value cast(Value value, TypeContext type, ParserRuleContext operand) {
    Value scalar = cast(value, type.scalarType());
    if (type.array == null) {
      return scalar;
    }
    noteArray(operand, scalar.sort());
    return value.as(scalar.sort().array());
  }

  /** If the node is a parameter, its client is told to send an array. */
  void noteArray(ParserRuleContext node, Sort element) {
    if (node.getStart().equals(node.getStop()) && node.getStart().getType() == SqlLexer.PARAMETER) {
      Parameters parameters = frame.inspection.parameters;
      parameters.learnArray(parameters.get(node.getStart()), element.outside());
    }
  }

  private Value cast(Value value, ScalarTypeContext type) {
    String name = TypeNames.internalName(type);
    Optional<Function<Object, SystemCatalog.Reference>> lookUp =
        frame.inspection.catalog.referenceCast(name);
    if (lookUp.isPresent()) {
      return value.map(Sort.REFERENCE, lookUp.get()::apply);
    }
    return switch (name) {
      case "oid" -> value.as(Sort.OID);
      case "name", "bpchar", "json" -> value.as(Sort.TEXT);
      case "regproc" ->
          value.map(
              Sort.TEXT, cell -> CatalogCells.text(cell).replace(Names.CATALOG_SCHEMA + ".", ""));
      default -> {
        try {
          yield value.as(Sort.of(Type.of(TypeNames.of(type).kind())));
        } catch (SqlException unknown) {
          yield Routines.refusedIfReached(unknown);
        }
      }
    };
  }
}
