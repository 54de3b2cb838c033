package dev.dunlin.sql.query;

import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.AliasContext;
import dev.dunlin.sql.grammar.SqlParser.CastContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.ComparatorContext;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.ItemContext;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.JoinKindContext;
import dev.dunlin.sql.grammar.SqlParser.LabelContext;
import dev.dunlin.sql.grammar.SqlParser.NestedContext;
import dev.dunlin.sql.grammar.SqlParser.PlainContext;
import dev.dunlin.sql.grammar.SqlParser.PostfixCastContext;
import dev.dunlin.sql.grammar.SqlParser.ScalarTypeContext;
import dev.dunlin.sql.grammar.SqlParser.SortKeyContext;
import dev.dunlin.sql.grammar.SqlParser.TypeContext;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/**
 * Gives one key to the ways of writing a subquery that has been bound. They may differ in case,
 * brackets, optional words and quotes, the form of a cast, and qualifiers that change nothing.
 */
final class Spellings {
  private static final Pattern UNQUOTED = Pattern.compile("\\w+");
  private static final Pattern NEEDLESSLY_QUOTED = Pattern.compile("\"[a-z_][a-z0-9_]*\"");

  private enum Mark {
    END,
    /** A bare name in ORDER BY or GROUP BY may be that of an output instead. */
    COLUMN
  }

  private final IdentityHashMap<ColumnContext, Scope> scopes = new IdentityHashMap<>();

  void noteBound(ColumnContext column, Scope scope) {
    scopes.put(column, scope);
  }

  /** Of the IN, ANY or ALL that a query belongs to. */
  List<Object> keyOfTest(ParseTree query) {
    ParseTree test = query;
    while (!(test instanceof ExpressionContext) || test instanceof PlainContext) {
      test = test.getParent();
    }
    return keyOf(test);
  }

  List<Object> keyOf(ParseTree node) {
    List<Object> key = new ArrayList<>();
    add(node, key);
    return key;
  }

  private void add(ParseTree node, List<Object> key) {
    switch (node) {
      case TerminalNode word -> {
        if (!isOptional(word)) {
          key.add(folded(word.getText()));
        }
      }
      case PlainContext plain -> add(plain.operand(), key);
      case NestedContext nested when nested.row().expression(1) == null ->
          add(nested.row().expression(0), key);
      case LabelContext label -> add(label.getChild(0), key);
      case JoinKindContext kind
          when kind.INNER() != null && ((JoinContext) kind.getParent()).ASOF() == null -> {}
      case ComparatorContext sign -> key.add(sign.getText().replace("!=", "<>"));
      case CastContext cast -> addCast(cast.expression(), cast.type(), key);
      case PostfixCastContext cast -> addCast(cast.operand(), cast.type(), key);
      case ColumnContext column when needsNoQualifier(column) ->
          key.addAll(List.of(Mark.COLUMN, Names.parts(column.name()).getLast()));
      // Quotes matter in the name of a type.
      case IdentifierContext name
          when NEEDLESSLY_QUOTED.matcher(name.getText()).matches()
              && !(name.getParent().getParent() instanceof ScalarTypeContext)
              && !(name.getParent().getParent().getParent() instanceof ScalarTypeContext) ->
          key.addAll(List.of(IdentifierContext.class, Names.of(name), Mark.END));
      default -> {
        key.add(node.getClass());
        for (int child = 0; child < node.getChildCount(); child++) {
          add(node.getChild(child), key);
        }
        key.add(Mark.END);
      }
    }
  }

  private void addCast(ParseTree value, TypeContext type, List<Object> key) {
    key.add(CastContext.class);
    add(value, key);
    add(type, key);
    key.add(Mark.END);
  }

  private boolean needsNoQualifier(ColumnContext column) {
    Scope scope = scopes.get(column);
    return scope != null && scope.needsNoQualifier(column.name());
  }

  private static boolean isOptional(TerminalNode word) {
    return switch (word.getSymbol().getType()) {
      case SqlLexer.AS ->
          word.getParent() instanceof AliasContext || word.getParent() instanceof ItemContext;
      case SqlLexer.ASC -> word.getParent() instanceof SortKeyContext;
      case SqlLexer.OUTER -> word.getParent() instanceof JoinKindContext;
      default -> false;
    };
  }

  private static String folded(String word) {
    return UNQUOTED.matcher(word).matches() ? word.toLowerCase(Locale.ROOT) : word;
  }
}
