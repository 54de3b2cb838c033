package dev.dunlin.sql.syntax;

import dev.dunlin.plan.SqlFunction;
import dev.dunlin.sql.grammar.SqlParser.CommonTableContext;
import dev.dunlin.sql.grammar.SqlParser.FunctionNameContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.WholeTableContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Writes schemas into a query's text, so that it means the same under another search path. */
public final class QualifiedText {
  private static final Set<String> WINDOWS = Set.of("tumble", "hop", "session");

  private QualifiedText() {}

  /** A name that any WITH in the query has too is left alone. */
  public static String of(String sql, Map<String, String> schemasByName) {
    if (schemasByName.isEmpty()) {
      return sql;
    }
    ParseTree query = StatementParser.parse(Tokens.of(sql));
    Set<String> common = commonNames(query);
    StringBuilder text = new StringBuilder(sql);
    NavigableMap<Integer, String> schemasByStart = new TreeMap<>();
    for (ParserRuleContext node : relationNames(query)) {
      Token name = node.getStart();
      String schema = name.equals(node.getStop()) ? schemasByName.get(Names.of(name)) : null;
      if (schema != null && !common.contains(Names.of(name))) {
        schemasByStart.put(name.getStartIndex(), schema);
      }
    }
    for (ParseTree node : Trees.getDescendants(query)) {
      if (node instanceof FunctionNameContext name && name.label() == null) {
        String schema = schemasByName.get(SqlFunction.catalogName(Names.function(name)));
        if (schema != null) {
          schemasByStart.put(name.getStart().getStartIndex(), schema);
        }
      }
    }
    schemasByStart
        .reversed()
        .forEach((start, schema) ->
            text.insert(sql.offsetByCodePoints(0, start), Names.quoteIfNeeded(schema) + "."));
    return text.toString();
  }

  static Set<String> commonNames(ParseTree query) {
    Set<String> names = new HashSet<>();
    for (ParseTree node : Trees.getDescendants(query)) {
      if (node instanceof CommonTableContext table) {
        names.add(Names.of(table.identifier()));
      }
    }
    return names;
  }

  /** In the order of the text. */
  static List<ParserRuleContext> relationNames(ParseTree query) {
    List<ParserRuleContext> names = new ArrayList<>();
    for (ParseTree node : Trees.getDescendants(query)) {
      if (node instanceof NamedTableContext table) {
        names.add(table.name());
      } else if (node instanceof WholeTableContext table) {
        names.add(table.name());
      } else if (node instanceof TableFunctionContext call
          && !call.expression().isEmpty()
          && WINDOWS.contains(Names.of(call.name().getStop()))) {
        names.add(call.expression(0));
      }
    }
    return names;
  }
}
