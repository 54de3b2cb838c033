package dev.dunlin.sql.syntax;

import dev.dunlin.sql.grammar.SqlParser.CommonTableContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.WholeTableContext;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/** Writes schemas into a query's text, so that it means the same under another search path. */
public final class QualifiedText {
  private QualifiedText() {}

  /** A name that any WITH in the query has too is left alone. */
  public static String of(String sql, Map<String, String> schemasByName) {
    if (schemasByName.isEmpty()) {
      return sql;
    }
    List<Token> names = new ArrayList<>();
    Set<String> common = new HashSet<>();
    for (ParseTree node : Trees.getDescendants(StatementParser.parse(Tokens.of(sql)))) {
      if (node instanceof CommonTableContext table) {
        common.add(Names.of(table.identifier()));
      } else if (node instanceof NameContext name
          && name.label().isEmpty()
          && (name.getParent() instanceof NamedTableContext
              || name.getParent() instanceof WholeTableContext)) {
        names.add(name.getStart());
      }
    }
    StringBuilder text = new StringBuilder(sql);
    for (Token name : names.reversed()) {
      String schema = schemasByName.get(Names.of(name));
      if (schema != null && !common.contains(Names.of(name))) {
        text.insert(
            sql.offsetByCodePoints(0, name.getStartIndex()), Names.quoteIfNeeded(schema) + ".");
      }
    }
    return text.toString();
  }
}
