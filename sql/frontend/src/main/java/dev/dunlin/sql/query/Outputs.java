package dev.dunlin.sql.query;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Rel;
import dev.dunlin.sql.grammar.SqlParser.ArrayContext;
import dev.dunlin.sql.grammar.SqlParser.AtTimeZoneContext;
import dev.dunlin.sql.grammar.SqlParser.BodyContext;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.CaseContext;
import dev.dunlin.sql.grammar.SqlParser.CastContext;
import dev.dunlin.sql.grammar.SqlParser.CollateContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.ExistsContext;
import dev.dunlin.sql.grammar.SqlParser.ExtractContext;
import dev.dunlin.sql.grammar.SqlParser.IntervalInUnitsContext;
import dev.dunlin.sql.grammar.SqlParser.ItemContext;
import dev.dunlin.sql.grammar.SqlParser.ItemsContext;
import dev.dunlin.sql.grammar.SqlParser.NestedContext;
import dev.dunlin.sql.grammar.SqlParser.NestedQueryContext;
import dev.dunlin.sql.grammar.SqlParser.OperandContext;
import dev.dunlin.sql.grammar.SqlParser.OrderedContext;
import dev.dunlin.sql.grammar.SqlParser.PositionContext;
import dev.dunlin.sql.grammar.SqlParser.PostfixCastContext;
import dev.dunlin.sql.grammar.SqlParser.QueryContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarQueryContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.grammar.SqlParser.SessionValueContext;
import dev.dunlin.sql.grammar.SqlParser.SetOperationContext;
import dev.dunlin.sql.grammar.SqlParser.SubqueryContext;
import dev.dunlin.sql.grammar.SqlParser.SubscriptContext;
import dev.dunlin.sql.grammar.SqlParser.SubstringContext;
import dev.dunlin.sql.grammar.SqlParser.TrimContext;
import dev.dunlin.sql.grammar.SqlParser.TypedLiteralContext;
import dev.dunlin.sql.grammar.SqlParser.ValuesContext;
import dev.dunlin.sql.relational.Nullability;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Limits;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.TypeNames;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/** Binds the list of a SELECT or a RETURNING, and labels its columns as PostgreSQL does. */
public final class Outputs {
  private static final String NO_LABEL = "?column?";

  private Outputs() {}

  public static List<Named> bind(@Nullable ItemsContext items, ExpressionBinder binder) {
    List<Named> outputs = new ArrayList<>();
    for (ItemContext item : items == null ? List.<ItemContext>of() : items.item()) {
      if (item.expression() == null) {
        outputs.addAll(star(item, binder));
      } else {
        Expr value = binder.bind(item.expression());
        outputs.add(new Named(label(item), value));
      }
      Limits.checkColumns(outputs.size(), "a select list");
    }
    return outputs;
  }

  /** The outputs, with text as the type of those that have none. */
  public static List<Expr> typed(List<Named> outputs, Binding binding) {
    return outputs.stream().map(output -> binding.typed(output.value())).toList();
  }

  /** The fields for the first columns of a plan. */
  public static List<Field> fields(List<String> names, Rel plan, Catalog catalog) {
    List<Type> types = plan.types();
    List<Boolean> nullable = Nullability.of(plan, catalog);
    return IntStream.range(0, names.size())
        .mapToObj(place -> new Field(names.get(place), types.get(place), nullable.get(place)))
        .toList();
  }

  /** Where a query's column is written, as near as an error can point. */
  public static ParserRuleContext written(BodyContext query, int column) {
    ParserRuleContext place =
        switch (query) {
          case SelectContext select when select.items() != null -> select.items().item(column);
          case ValuesContext values -> values.row(0).expression(column);
          default -> null;
        };
    return place == null ? query : place;
  }

  private static List<Named> star(ItemContext item, ExpressionBinder binder) {
    Scope scope = binder.scope;
    if (item.name() != null) {
      scope =
          scope.with(List.of(scope.range(Names.parts(item.name()), item.name(), binder.binding)));
    } else if (scope.ranges().isEmpty()) {
      throw Errors.syntax(item, "SELECT * with no tables specified is not valid");
    }
    List<Named> columns = new ArrayList<>();
    for (Named column : scope.columns()) {
      if (!Field.isDropped(column.name())
          && (!column.value().equals(Named.GONE) || !isOfExists(item))) {
        columns.add(new Named(column.name(), scope.reference(column, item, binder.binding)));
      }
    }
    return columns;
  }

  /** Whether only the presence of the rows matters, as in {@code EXISTS (SELECT * ...)}. */
  private static boolean isOfExists(ItemContext item) {
    ParserRuleContext outside = item.getParent().getParent().getParent();
    while (outside instanceof OrderedContext
        || outside instanceof QueryContext
        || outside instanceof SubqueryContext) {
      outside = outside.getParent();
    }
    return outside instanceof ExistsContext;
  }

  public static String label(ItemContext item) {
    if (item.label() != null || item.identifier() != null) {
      return Names.of(item.getStop());
    }
    OperandContext operand = ExpressionBinder.bare(item.expression());
    String own = ownLabel(operand);
    if (own != null) {
      return own;
    }
    return switch (operand) {
      case CastContext cast -> TypeNames.internalName(cast.type().scalarType());
      case PostfixCastContext cast -> TypeNames.internalName(cast.type().scalarType());
      case TypedLiteralContext literal -> TypeNames.internalName(literal.scalarType());
      case IntervalInUnitsContext _ -> "interval";
      case CaseContext _ -> "case";

      case null, default -> NO_LABEL;
    };
  }

  /** A label that a cast or a CASE around the operand takes over. */
  private static @Nullable String ownLabel(@Nullable OperandContext operand) {
    if (operand == null) {
      return null;
    }
    return switch (operand) {
      case ColumnContext column -> Names.of(column.getStop());
      case ArrayContext _ -> "array";
      case SubscriptContext subscript -> ownLabel(subscript.operand());
      case CallContext call -> Names.of(call.functionName().getStop());
      case ExtractContext _, PositionContext _, SubstringContext _ -> Names.of(operand);
      case SessionValueContext _, ExistsContext _ -> Names.of(operand);
      case TrimContext trim -> Calls.trimName(trim);
      case AtTimeZoneContext _ -> "timezone";
      case CastContext cast -> ownLabel(ExpressionBinder.bare(cast.expression()));
      case PostfixCastContext cast -> ownLabel(cast.operand());
      case CollateContext collate -> ownLabel(collate.operand());
      case NestedContext nested -> ownLabel(ExpressionBinder.bare(nested.row().expression(0)));
      case CaseContext choice when choice.otherwise != null ->
          ownLabel(ExpressionBinder.bare(choice.otherwise));
      case ScalarQueryContext scalar -> firstLabel(scalar.query().ordered().body());
      default -> null;
    };
  }

  private static String firstLabel(BodyContext query) {
    BodyContext body = query;
    while (body instanceof SetOperationContext operation) {
      body = operation.body(0);
    }
    return switch (body) {
      case SelectContext select
          when select.items() != null && select.items().item(0).expression() != null ->
          label(select.items().item(0));
      case NestedQueryContext nested ->
          firstLabel(QueryBinder.inside(nested.subquery()).ordered().body());
      case ValuesContext _ -> "column1";
      default -> NO_LABEL;
    };
  }
}
