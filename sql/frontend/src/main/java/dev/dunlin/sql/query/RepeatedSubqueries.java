package dev.dunlin.sql.query;

import dev.dunlin.expr.Expr;
import dev.dunlin.sql.grammar.SqlParser.ExpressionContext;
import dev.dunlin.sql.grammar.SqlParser.PlainContext;
import dev.dunlin.sql.relational.Symbols;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;

/**
 * Gives one symbol to a subquery that a SELECT has in several clauses. GROUP BY, DISTINCT and ORDER
 * BY can then match it with the select list.
 */
final class RepeatedSubqueries {
  private static final Pattern UNQUOTED = Pattern.compile("\\w+");

  private final Map<List<?>, Expr> byName = new HashMap<>();
  private final Set<Expr> uncorrelated = new HashSet<>();

  Expr first(List<?> name, Expr value) {
    return byName.computeIfAbsent(name, _ -> value);
  }

  void noteUncorrelated(Expr symbol) {
    uncorrelated.add(symbol);
  }

  boolean readsOnlyUncorrelated(Expr value) {
    return !Symbols.isConstant(value) && uncorrelated.containsAll(Symbols.in(value));
  }

  /** Of the IN, ANY or ALL that a query belongs to. */
  static List<String> wordsOfTest(ParseTree query) {
    ParseTree test = query;
    while (!(test instanceof ExpressionContext) || test instanceof PlainContext) {
      test = test.getParent();
    }
    return words(test);
  }

  static List<String> words(ParseTree node) {
    List<String> words = new ArrayList<>();
    addWords(node, words);
    return words;
  }

  private static void addWords(ParseTree node, List<String> words) {
    if (node instanceof TerminalNode) {
      String word = node.getText();
      words.add(UNQUOTED.matcher(word).matches() ? word.toLowerCase(Locale.ROOT) : word);
    }
    for (int child = 0; child < node.getChildCount(); child++) {
      addWords(node.getChild(child), words);
    }
  }
}
