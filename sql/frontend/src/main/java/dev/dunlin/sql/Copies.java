package dev.dunlin.sql;

import dev.dunlin.plan.DroppedColumns;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.CopyContext;
import dev.dunlin.sql.grammar.SqlParser.CopyOptionContext;
import dev.dunlin.sql.grammar.SqlParser.OldCopyOptionContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.query.Block;
import dev.dunlin.sql.query.Named;
import dev.dunlin.sql.query.QueryBinder;
import dev.dunlin.sql.query.Scope;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;

/** Binds COPY. */
final class Copies {
  private Copies() {}

  static Statement bind(CopyContext node, Binding binding) {
    Errors.refuse(node.string(), "COPY with a file or program on the server");
    Errors.refuse(node.where(), "COPY ... WHERE");
    List<Statement.CopyOption> options = options(node);
    if (node.TO() != null) {
      return new Statement.CopyOut(source(node, binding), options);
    }
    if (node.name() == null) {
      throw Errors.unexpected(node.FROM().getSymbol());
    }
    Relation.Table table = TableColumns.target(node.name(), binding);
    TableSettings.checkSessionZone(table);
    return new Statement.CopyIn(table, TableColumns.places(table, node.names()), options);
  }

  private static Statement.Source source(CopyContext node, Binding binding) {
    if (node.subscribe() != null) {
      return Sources.subscribe(node.subscribe(), binding);
    }
    if (node.subquery() != null) {
      return Sources.select(QueryBinder.inside(node.subquery()), binding);
    }
    Block all = QueryBinder.wholeTable(node.name(), Scope.EMPTY, binding);
    if (node.names() == null) {
      return new Statement.Select(all.query(binding));
    }
    List<Integer> places =
        TableColumns.places(DroppedColumns.hiddenIn(binding.relation(node.name())), node.names());
    List<Named> columns = places.stream().map(all.outputs()::get).toList();
    return new Statement.Select(all.showing(columns).query(binding));
  }

  private static List<Statement.CopyOption> options(CopyContext node) {
    List<Statement.CopyOption> options = new ArrayList<>();
    if (node.BINARY() != null) {
      options.add(new Statement.CopyOption("format", List.of("binary")));
    }
    for (CopyOptionContext option : node.copyOption()) {
      options.add(
          new Statement.CopyOption(
              Names.of(option.label()),
              option.optionValue().stream().map(Literals::option).toList()));
    }
    node.oldCopyOption().forEach(option -> options.add(oldOption(option)));
    return List.copyOf(options);
  }

  private static Statement.CopyOption oldOption(OldCopyOptionContext node) {
    String word = Names.of(node);
    if (node.BINARY() != null || node.CSV() != null) {
      return new Statement.CopyOption("format", List.of(word));
    }
    if (node.FORCE() != null) {
      String what = node.QUOTE() != null ? "quote" : "null";
      return new Statement.CopyOption(
          (node.NOT() != null ? "force_not_" : "force_") + what,
          node.star != null ? List.of("*") : node.identifier().stream().map(Names::of).toList());
    }
    return new Statement.CopyOption(
        word, node.string() == null ? List.of() : List.of(Literals.string(node.string())));
  }
}
