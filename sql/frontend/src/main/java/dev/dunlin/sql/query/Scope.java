package dev.dunlin.sql.query;

import dev.dunlin.core.SqlState;
import dev.dunlin.expr.Expr;
import dev.dunlin.sql.grammar.SqlParser.NameContext;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.jspecify.annotations.Nullable;

/**
 * The names that can be seen at one place in a statement.
 *
 * @param outer where to look for a name that is not here
 * @param columns what {@code *} and a name with no table find. After USING, these are not just the
 *     ranges' columns
 */
public record Scope(
    @Nullable Scope outer,
    List<Range> ranges,
    List<Named> columns,
    Map<String, CommonTable> tables) {
  public static final Scope EMPTY = new Scope(null, List.of(), List.of(), Map.of());

  /** A query of a WITH clause. */
  record CommonTable(DerivedTable table, List<String> names) {}

  /** A scope inside this one. */
  public Scope with(List<Range> inner) {
    return with(inner, inner.stream().flatMap(range -> range.columns().stream()).toList());
  }

  Scope with(List<Range> inner, List<Named> visible) {
    return new Scope(this, inner, visible, Map.of());
  }

  Scope with(Map<String, CommonTable> common) {
    return new Scope(this, List.of(), List.of(), common);
  }

  Optional<CommonTable> table(String name) {
    for (Scope scope = this; scope != null; scope = scope.outer) {
      if (scope.tables.containsKey(name)) {
        return Optional.of(scope.tables.get(name));
      }
    }
    return Optional.empty();
  }

  boolean hasColumn(String name) {
    return Named.names(columns).contains(name) || (outer != null && outer.hasColumn(name));
  }

  /** The item that qualifies a column or a star. */
  Range range(List<String> qualifier, NameContext node, Binding binding) {
    Range found = range(qualifier, node);
    binding.plainViews().noteItem(node, found);
    return found;
  }

  private Range range(List<String> qualifier, NameContext node) {
    String alias = qualifier.getLast();
    String schema = qualifier.size() > 1 ? qualifier.get(qualifier.size() - 2) : "";
    Range inNoSchema = null;
    for (Scope scope = this; scope != null && qualifier.size() <= 3; scope = scope.outer) {
      List<Range> named =
          scope.ranges.stream().filter(range -> range.alias().equals(alias)).toList();
      if (schema.isEmpty() && named.size() > 1) {
        throw Errors.at(node, "42P09", "table reference " + Errors.quote(alias) + " is ambiguous");
      }
      for (Range range : named) {
        if (schema.isEmpty() || range.schema().equals(schema)) {
          return range;
        }
        inNoSchema = inNoSchema == null && range.schema().isEmpty() ? range : inNoSchema;
      }
    }
    if (inNoSchema != null) {
      return inNoSchema;
    }
    throw Errors.at(
        node,
        SqlState.UNDEFINED_TABLE,
        "missing FROM-clause entry for table " + Errors.quote(alias));
  }

  /** The value of a column, which remembers where it was named. */
  Expr column(NameContext node, Binding binding) {
    List<String> parts = Names.parts(node);
    String name = parts.getLast();
    Scope first =
        parts.size() == 1
            ? this
            : EMPTY.with(List.of(range(parts.subList(0, parts.size() - 1), node, binding)));
    for (Scope scope = first; scope != null; scope = scope.outer) {
      List<Expr> found = matching(scope.columns, name);
      if (found.isEmpty() && Range.isHidden(name)) {
        binding.requireOneOff(node, name);
        found =
            scope.ranges.stream()
                .flatMap(range -> matching(range.hidden(), name).stream())
                .distinct()
                .toList();
      }
      if (found.size() > 1) {
        throw Errors.at(
            node,
            Errors.AMBIGUOUS_COLUMN,
            "column reference " + Errors.quote(name) + " is ambiguous");
      }
      if (found.size() == 1) {
        return scope.reference(new Named(name, found.getFirst()), node, binding);
      }
    }
    for (Scope scope = this; scope != null && parts.size() == 1; scope = scope.outer) {
      for (Range range : scope.ranges) {
        // The alias of a function that gives one column is that column too.
        if (range.alias().equals(name) && !matching(range.hidden(), "").isEmpty()) {
          return scope.reference(range.columns().getFirst(), node, binding);
        }
      }
    }
    if (parts.size() == 1 && ranges.stream().anyMatch(range -> range.alias().equals(name))) {
      throw Errors.unsupported(node, "a whole row as a value");
    }
    String shown = parts.size() == 1 ? Errors.quote(name) : String.join(".", parts);
    throw Errors.at(node, SqlState.UNDEFINED_COLUMN, "column " + shown + " does not exist");
  }

  /** Whether the last part of a name that has been found would find the same column alone. */
  boolean needsNoQualifier(NameContext node) {
    List<String> parts = Names.parts(node);
    if (parts.size() == 1) {
      return true;
    }
    List<Expr> meant =
        matching(range(parts.subList(0, parts.size() - 1), node).columns(), parts.getLast());
    for (Scope scope = this; scope != null; scope = scope.outer) {
      List<Expr> found = matching(scope.columns, parts.getLast());
      if (!found.isEmpty()) {
        return found.equals(meant);
      }
    }
    return false;
  }

  Expr reference(Named column, ParserRuleContext node, Binding binding) {
    Supplier<String> qualified =
        () ->
            ranges.stream()
                .filter(range -> range.columns().contains(column))
                .findFirst()
                .map(range -> range.alias() + "." + column.name())
                .orElse(column.name());
    return binding.declarations.declare(
        binding.symbols().reference(column.used(), qualified, Errors.position(node)),
        binding.declared(column.value()));
  }

  static List<Expr> matching(List<Named> columns, String name) {
    List<Expr> found = new ArrayList<>(1);
    for (Named column : columns) {
      if (column.name().equals(name)) {
        found.add(column.value());
      }
    }
    return found;
  }
}
