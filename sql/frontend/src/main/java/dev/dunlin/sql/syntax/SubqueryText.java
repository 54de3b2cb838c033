package dev.dunlin.sql.syntax;

import static java.util.Objects.requireNonNull;

import dev.dunlin.sql.grammar.SqlParser.AliasContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.JoinContext;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.SelectContext;
import dev.dunlin.sql.grammar.SqlParser.TableFunctionContext;
import dev.dunlin.sql.grammar.SqlParser.WholeRowContext;
import dev.dunlin.sql.grammar.SqlParser.WholeTableContext;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.Trees;

/**
 * Rewrites a query's text to read subqueries in place of its relations. A subquery has no schema
 * and no primary key, so the binder first notes where the text relies on either.
 */
public final class SubqueryText {
  /** An item of FROM. Only a relation with no alias has a schema. */
  private record Item(String schema, String name) {}

  private record Column(Item item, String name) {}

  private record Edit(int end, String text) {}

  /** By the start of a relation's name in FROM, or of a qualifier. */
  private final Map<Integer, Item> items = new HashMap<>();

  /** What primary keys decide, by the end of their GROUP BY. */
  private final Map<Integer, Set<Column>> decided = new HashMap<>();

  /** The key's column that stands for a counted {@code t.*}, by its start. */
  private final Map<Integer, Column> counted = new HashMap<>();

  /** The names that several items have, of which at most one could keep it without a schema. */
  private final Set<String> shared = new HashSet<>();

  /** Notes the item of FROM that a name or its qualifier means. */
  public void noteItem(NameContext node, String schema, String name) {
    if (!schema.isEmpty()) {
      items.put(start(node), new Item(schema, name));
    }
  }

  /** Notes a column that a grouped query reads, and that is no key of its groups. */
  public void noteDecided(SelectContext select, String schema, String name, String column) {
    decided
        .computeIfAbsent(end(select.grouping().getLast()), _ -> new LinkedHashSet<>())
        .add(new Column(new Item(schema, name), column));
  }

  /** Notes a column that is NULL exactly where an outer join has padded a counted row. */
  public void noteCounted(WholeRowContext node, String schema, String name, String column) {
    counted.put(start(node), new Column(new Item(schema, name), column));
  }

  /**
   * Puts a query in place of each relation's name for which there is one. Empty if such a name may
   * be that of a WITH, or is a function's argument.
   */
  public Optional<String> write(String sql, Function<List<String>, Optional<String>> queries) {
    ParseTree query = StatementParser.parse(Tokens.of(sql));
    findShared(query);
    Set<String> common = QualifiedText.commonNames(query);
    NavigableMap<Integer, Edit> edits = new TreeMap<>();
    for (ParserRuleContext node : QualifiedText.relationNames(query)) {
      if (!(node instanceof NameContext name)) {
        return Optional.empty();
      }
      List<String> parts = Names.relation(name);
      Optional<String> rows = queries.apply(parts);
      if (rows.isPresent()) {
        if (parts.size() == 1 && common.contains(parts.getFirst())) {
          return Optional.empty();
        }
        edits.put(start(name.getParent()), new Edit(end(name), subquery(name, rows.get())));
      }
    }
    for (ParseTree node : Trees.getDescendants(query)) {
      if (node instanceof WholeRowContext row && counted.containsKey(start(row))) {
        edits.put(
            start(row), new Edit(end(row), qualified(requireNonNull(counted.get(start(row))))));
      } else if (node instanceof NameContext name
          && !isInFrom(name)
          && items.containsKey(start(name))) {
        Item item = item(name);
        String text =
            name.getParent() instanceof ColumnContext
                ? qualified(new Column(item, Names.parts(name).getLast()))
                : alias(item);
        edits.putIfAbsent(start(name), new Edit(end(name), text));
      }
    }
    decided.forEach((end, columns) ->
        edits.put(
            end,
            new Edit(
                end,
                columns.stream()
                    .map(this::qualified)
                    .collect(Collectors.joining(", ", ", ", " ")))));
    StringBuilder text = new StringBuilder(sql);
    edits
        .reversed()
        .forEach((start, edit) ->
            text.replace(
                sql.offsetByCodePoints(0, start), sql.offsetByCodePoints(0, edit.end), edit.text));
    return Optional.of(text.toString());
  }

  private void findShared(ParseTree query) {
    Set<Item> all = new HashSet<>();
    for (ParseTree node : Trees.getDescendants(query)) {
      if (node instanceof NameContext name && isInFrom(name) && !hasAlias(name)) {
        all.add(item(name));
      } else if (node instanceof AliasContext alias) {
        all.add(new Item("", Names.of(alias.identifier())));
      } else if (node instanceof JoinContext join && join.identifier() != null) {
        all.add(new Item("", Names.of(join.identifier())));
      } else if (node instanceof TableFunctionContext call) {
        all.add(new Item("", Names.parts(call.name()).getLast()));
      }
    }
    Set<String> seen = new HashSet<>();
    all.stream().map(Item::name).filter(name -> !seen.add(name)).forEach(shared::add);
  }

  private String subquery(NameContext name, String rows) {
    return (name.getParent() instanceof WholeTableContext ? "SELECT * FROM (" : "(")
        + rows
        + (hasAlias(name) ? ")" : ") AS " + alias(item(name)) + " ");
  }

  private Item item(NameContext name) {
    return items.getOrDefault(start(name), new Item("", Names.parts(name).getLast()));
  }

  private String qualified(Column column) {
    return alias(column.item) + "." + Names.quoteIfNeeded(column.name);
  }

  private String alias(Item item) {
    return Names.quoteIfNeeded(
        item.schema.isEmpty() || !shared.contains(item.name)
            ? item.name
            : item.schema + "." + item.name);
  }

  private static boolean isInFrom(NameContext name) {
    return name.getParent() instanceof NamedTableContext
        || name.getParent() instanceof WholeTableContext;
  }

  private static boolean hasAlias(NameContext name) {
    return name.getParent() instanceof NamedTableContext table && table.alias() != null;
  }

  private static int start(ParserRuleContext node) {
    return node.getStart().getStartIndex();
  }

  private static int end(ParserRuleContext node) {
    return node.getStop().getStopIndex() + 1;
  }
}
