package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import dev.dunlin.expr.Ops;
import dev.dunlin.sql.grammar.SqlParser;
import dev.dunlin.sql.grammar.SqlParser.CallContext;
import dev.dunlin.sql.grammar.SqlParser.JoinKindContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.grammar.SqlParser.WholeRowContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.Trees;

/** Binds {@code t.*} in an expression. Rows are not values here, so it can only be counted. */
final class WholeRows {
  private WholeRows() {}

  /** A value that is NULL exactly where an outer join has padded the row. */
  static Expr counted(WholeRowContext node, ExpressionBinder binder) {
    Range range = binder.scope.range(Names.parts(node.name()), node.name(), binder.binding);
    if (!(node.getParent().getParent() instanceof CallContext call)
        || !Names.function(call.functionName()).equals("count")
        || call.DISTINCT() != null
        || !binder.scope.ranges().contains(range)) {
      throw Errors.unsupported(node, "a whole row as a value");
    }
    if (!hasOuterJoin(node)) {
      return Ops.TRUE;
    }
    if (range.primaryKey().isEmpty()) {
      throw Errors.unsupported(node, "a count of whole rows with no primary key in an outer join");
    }
    Expr key = range.primaryKey().getFirst();
    binder
        .binding
        .plainViews()
        .notes()
        .ifPresent(notes ->
            range.columns().stream()
                .filter(column -> column.value().equals(key))
                .forEach(column ->
                    notes.noteCounted(node, range.schema(), range.alias(), column.name())));
    return key;
  }

  private static boolean hasOuterJoin(ParserRuleContext node) {
    // ORDER BY is beside its SELECT in the tree, so look from the query that holds both.
    ParserRuleContext query = node;
    while (!(query instanceof SelectContext || query instanceof SqlParser.OrderedContext)
        && query.getParent() != null) {
      query = query.getParent();
    }
    return Trees.findAllRuleNodes(query, SqlParser.RULE_joinKind).stream()
        .anyMatch(kind -> ((JoinKindContext) kind).INNER() == null);
  }
}
