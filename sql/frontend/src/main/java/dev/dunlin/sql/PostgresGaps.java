package dev.dunlin.sql;

import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.NullTreatmentContext;
import dev.dunlin.sql.grammar.SqlParser.QualifyContext;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.WrappedTableContext;
import dev.dunlin.sql.query.Range;
import dev.dunlin.sql.query.SystemNames;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.Tokens;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Finds what Dunlin takes in a definition, and PostgreSQL does not. */
final class PostgresGaps {
  private static final Pattern ONLY_STABLE =
      Pattern.compile(
          "concat(_ws)?|format|array_to_string|to_(char|date|number|jsonb?)|jsonb?_build_\\w+"
              + "|make_timestamptz|convert_(to|from)");

  private PostgresGaps() {}

  /** The first part of a statement that is in Dunlin's own SQL. */
  static Optional<String> in(String sql) {
    return Trees.getDescendants(StatementParser.parse(Tokens.of(sql))).stream()
        .filter(PostgresGaps::isOnlyOurs)
        .map(ParserRuleContext.class::cast)
        .map(node -> Tokens.text(node.getStart(), node.getStop()))
        .findFirst();
  }

  private static boolean isOnlyOurs(ParseTree node) {
    return switch (node) {
      case QualifyContext _, NullTreatmentContext _, WrappedTableContext _ -> true;
      case JoinContext join -> join.ASOF() != null;
      case ColumnContext column -> Range.isHidden(Names.of(column.getStop()));
      case TableFunctionContext call -> !SystemNames.isOfPostgres(Names.of(call.name().getStop()));
      case CallContext call -> {
        String name = Names.function(call.functionName());
        yield (SystemNames.isFunction(name) && !SystemNames.isOfPostgres(name))
            || (name.equals("mode") && call.withinGroup() == null)
            || (call.OVER() != null
                && (call.DISTINCT() != null
                    || call.orderBy() != null
                    || call.withinGroup() != null));
      }
      default -> false;
    };
  }

  /** Whether a setting could change its value in PostgreSQL, which then makes no index of it. */
  static boolean isMutable(Expr value) {
    if (!(value instanceof Expr.Call call)) {
      return false;
    }
    List<Type> types = Ops.types(call.arguments());
    boolean ofInstant = types.stream().anyMatch(PostgresGaps::isInstant);
    return call.arguments().stream().anyMatch(PostgresGaps::isMutable)
        || switch (call.function()) {
          case Ops.CAST ->
              isInstant(types.getFirst()) != isInstant(call.type())
                  || hasStyledText(types.getFirst()) != hasStyledText(call.type());
          case "+", "-" -> isInstant(call.type());
          case "extract", "date_part", "date_trunc" -> ofInstant;
          case "to_timestamp" -> types.size() > 1;
          case String name -> ONLY_STABLE.matcher(name).matches();
        };
  }

  private static boolean isInstant(Type type) {
    return type.element().kind() == Type.Kind.TIMESTAMPTZ;
  }

  private static boolean hasStyledText(Type type) {
    return switch (type.kind()) {
      case DATE, TIME, TIMESTAMP, TIMESTAMPTZ, INTERVAL, ARRAY -> true;
      default -> false;
    };
  }
}
