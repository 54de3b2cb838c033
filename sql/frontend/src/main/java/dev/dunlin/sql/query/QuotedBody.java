package dev.dunlin.sql.query;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.ColumnChange;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.SqlFunction;
import dev.dunlin.sql.grammar.SqlLexer;
import dev.dunlin.sql.grammar.SqlParser.AliasContext;
import dev.dunlin.sql.grammar.SqlParser.ColumnContext;
import dev.dunlin.sql.grammar.SqlParser.IdentifierContext;
import dev.dunlin.sql.grammar.SqlParser.ItemContext;
import dev.dunlin.sql.grammar.SqlParser.LabelContext;
import dev.dunlin.sql.grammar.SqlParser.NamedTableContext;
import dev.dunlin.sql.grammar.SqlParser.NestedTableContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import dev.dunlin.sql.syntax.StatementParser;
import dev.dunlin.sql.syntax.Tokens;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/**
 * The body of a function {@code AS '...'}, whose names PostgreSQL looks up at each call. So does a
 * statement that calls it here. But a stored text reaches it with the inputs that it was created
 * with, since rights and dependencies follow those. These checks refuse whatever would let the two
 * readings differ.
 */
public record QuotedBody(SqlFunction function) {
  void checkFinds(List<String> written, String input, SearchPath path) {
    if (!path.find(written).map(Relation::name).equals(Optional.of(input))) {
      throw changed(Errors.quote(String.join(".", written)) + " no longer means " + input);
    }
  }

  /** {@code present} are the names of the columns that the input has now. */
  void checkColumns(Relation.PlainView.Input input, List<String> present) {
    Set<String> lost = new HashSet<>();
    Set<String> gained = new HashSet<>(present);
    for (int c = 0; c < input.columns().size(); c++) {
      String written = input.writtenColumns().get(c);
      if (written.equals(input.columns().get(c))) {
        gained.remove(written);
      } else if (!Field.isDropped(input.columns().get(c))) {
        lost.add(written);
      }
    }
    if (mayNotice(lost, gained, haveMoved(input.columns(), present))) {
      throw changed("The columns of " + input.name() + " have changed");
    }
  }

  private static SqlException changed(String how) {
    return SqlException.notSupported(
            "a view or a function over a quoted body whose names have changed their meaning")
        .withDetail(
            how
                + ". Set the search_path that the function was created with, or create it again, best with RETURN.");
  }

  /**
   * A materialized view is never bound at a read, so the change itself is refused. Otherwise it
   * gets a list of the bodies that it leaves alone, since a view may yet come to call any.
   */
  public static Definition vetted(Definition definition, Catalog catalog) {
    Set<String> lost = new HashSet<>();
    Set<String> gained = new HashSet<>();
    if (definition instanceof Definition.Migrate(Migration migration) && migration.renames()) {
      for (ColumnChange change : migration.changes()) {
        if (change instanceof ColumnChange.Rename(String column, String newName)) {
          lost.add(column);
          gained.add(newName);
        }
      }
      Map<String, RelationId> unaffected =
          unaffected(
                  migration.name(),
                  catalog,
                  body -> migration.newName().isPresent() || body.mayNotice(lost, gained, false))
              .map(SqlFunction::view)
              .collect(Collectors.toMap(Relation::name, Relation::id));
      return new Definition.Migrate(
          migration.with(new Migration.Dependents(unaffected, List.of(), Map.of())));
    } else if (definition instanceof Definition.Migrate(Migration migration)
        && migration.changes().stream().anyMatch(ColumnChange.Drop.class::isInstance)) {
      var _ = unaffected(migration.name(), catalog, body -> body.mayNotice(lost, gained, true));
    } else if (definition instanceof Definition.Alter alter) {
      for (Alteration action : alter.actions()) {
        if (action instanceof Alteration.AddColumn add) {
          gained.add(add.field().name());
        }
      }
      catalog
          .find(alter.table())
          .ifPresent(table -> table.fields().forEach(field -> gained.remove(field.name())));
      Stream<Alteration> notes =
          unaffected(alter.table(), catalog, body -> body.mayNotice(lost, gained, false))
              .filter(_ -> !gained.isEmpty())
              .map(Alteration.Unnoticed::new);
      return new Definition.Alter(
          alter.table(), alter.ifExists(), Stream.concat(alter.actions().stream(), notes).toList());
    } else if (definition instanceof Definition.Replace replace) {
      for (Relation.View view : replace.views()) {
        catalog.find(view.name()).ifPresent(last -> checkUnnoticed(last, view, catalog));
      }
    } else if (definition instanceof Definition.ReplacePlain replace
        && !replace.readers().isEmpty()) {
      catalog
          .find(replace.view().name())
          .ifPresent(last -> checkUnnoticed(last, replace.view(), catalog));
    }
    return definition;
  }

  private static void checkUnnoticed(Relation last, Relation next, Catalog catalog) {
    List<String> before = last.fields().stream().map(Field::name).toList();
    List<String> after = next.fields().stream().map(Field::name).toList();
    Set<String> gained = new HashSet<>(after);
    before.forEach(gained::remove);
    var _ =
        unaffected(
            last.name(),
            catalog,
            body -> body.mayNotice(Set.of(), gained, haveMoved(before, after)));
  }

  private static boolean haveMoved(List<String> before, List<String> after) {
    return after.size() < before.size() || !after.subList(0, before.size()).equals(before);
  }

  /** The quoted bodies over a relation that notice nothing. Throws if a view calls any other. */
  private static Stream<SqlFunction> unaffected(
      String changed, Catalog catalog, Predicate<QuotedBody> notices) {
    Predicate<SqlFunction> isAffected = function -> notices.test(new QuotedBody(function));
    for (Relation relation : catalog.relations()) {
      if (relation instanceof Relation.View view) {
        Optional<SqlFunction> affected =
            SqlFunction.quotedOver(changed, view, catalog).filter(isAffected).findFirst();
        if (affected.isPresent()) {
          throw SqlException.notSupported(
                  "changing what a name means in a quoted body that a materialized view calls")
              .withDetail(
                  "%s calls %s. A function that is written with RETURN follows such a change."
                      .formatted(view.name(), affected.get().view().name()));
        }
      }
    }
    return catalog.relations().stream()
        .flatMap(relation -> SqlFunction.of(relation).stream())
        .filter(function -> function.isQuotedOver(changed) && !isAffected.test(function));
  }

  /**
   * Whether it may read otherwise once an input's columns have lost and gained these names.
   *
   * @param areMoved whether any column has left its position
   */
  private boolean mayNotice(Set<String> lost, Set<String> gained, boolean areMoved) {
    if (lost.isEmpty() && gained.isEmpty() && !areMoved) {
      return false;
    }
    List<Token> tokens = Tokens.of(function.view().sql());
    return Trees.getDescendants(StatementParser.parse(tokens)).stream()
        .anyMatch(node ->
            switch (node) {
              case IdentifierContext word -> lost.contains(Names.of(word));
              case LabelContext word -> lost.contains(Names.of(word));
              case ColumnContext column ->
                  gained.contains(Names.of(column.getStop())) && mayMove(column);
              case ItemContext item -> item.expression() == null && !followsExists(item, tokens);
              case NamedTableContext table -> areMoved && namesColumns(table.alias());
              // A column at the end of one side moves those of the next.
              case NestedTableContext join -> namesColumns(join.alias());
              case TerminalNode word ->
                  List.of(SqlLexer.NATURAL, SqlLexer.TABLE).contains(word.getSymbol().getType());
              default -> false;
            });
  }

  private static boolean namesColumns(@Nullable AliasContext alias) {
    return alias != null && alias.names() != null;
  }

  /** A name after its table's stays with that table, but a new column hides a parameter. */
  private boolean mayMove(ColumnContext column) {
    return column.getStart().equals(column.getStop())
        || Names.of(column).equals(function.bareName());
  }

  /** The columns of {@code EXISTS (SELECT *} do not matter. */
  private static boolean followsExists(ItemContext item, List<Token> tokens) {
    int place = tokens.indexOf(item.getStart()) - 3;
    return place >= 0 && tokens.get(place).getType() == SqlLexer.EXISTS;
  }
}
