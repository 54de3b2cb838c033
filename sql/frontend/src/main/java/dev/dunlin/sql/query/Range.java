package dev.dunlin.sql.query;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.grammar.SqlParser.AliasContext;
import dev.dunlin.sql.grammar.SqlParser.NamesContext;
import dev.dunlin.sql.relational.Symbols;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One item of a FROM clause, as names see it.
 *
 * @param schema that of a table or view with no alias, or else empty
 * @param hidden the columns that {@code *} leaves out
 * @param primaryKey a table's key columns, or none
 */
public record Range(
    String alias, List<Named> columns, List<Named> hidden, List<Expr> primaryKey, String schema) {
  public static final String VERSION = "_version";
  public static final String QUERY_VERSION = "_query_version";

  public Range(String alias, List<Named> columns, List<Named> hidden, List<Expr> primaryKey) {
    this(alias, columns, hidden, primaryKey, "");
  }

  /** A table or view whose columns are new symbols. */
  public static Range of(Relation relation, String alias, Expr version, Symbols symbols) {
    return of(relation, relation.types(), alias, version, symbols);
  }

  /** A plain view's columns may have other precisions than they had when it was defined. */
  static Range of(
      Relation relation, List<Type> types, String alias, Expr version, Symbols symbols) {
    List<Expr> held = symbols.fresh(types);
    Expr queryVersion = new Expr.Literal(Type.INTEGER, (long) relation.queryVersion());
    return new Range(
        alias,
        Named.zip(relation.fields().stream().map(Field::name).toList(), held),
        List.of(new Named(VERSION, version), new Named(QUERY_VERSION, queryVersion)),
        relation instanceof Relation.Table table
            ? table.primaryKey().stream().map(held::get).toList()
            : List.of());
  }

  static Range of(String alias, List<Named> columns) {
    return new Range(alias, columns, List.of(), List.of());
  }

  public static boolean isHidden(String name) {
    return name.equals(VERSION) || name.equals(QUERY_VERSION);
  }

  public Range withoutHidden() {
    return new Range(alias, columns, List.of(), primaryKey, schema);
  }

  public Range in(String ownSchema) {
    return new Range(alias, columns, hidden, primaryKey, ownSchema);
  }

  /** Whether no name could tell the two apart. */
  boolean clashesWith(Range other) {
    return alias.equals(other.alias)
        && (schema.isEmpty() || other.schema.isEmpty() || schema.equals(other.schema));
  }

  /** This item under an alias, which may rename its first columns. */
  Range as(@Nullable AliasContext node) {
    if (node == null) {
      return this;
    }
    String name = Names.of(node.identifier());
    List<String> names = renamed(Named.names(columns), node.names(), "table " + Errors.quote(name));
    return new Range(name, Named.zip(names, Named.values(columns)), hidden, primaryKey);
  }

  /** The names, with the first ones replaced by those that are given. */
  public static List<String> renamed(
      List<String> names, @Nullable NamesContext given, String owner) {
    if (given == null) {
      return names;
    }
    List<String> all = new ArrayList<>(given.identifier().stream().map(Names::of).toList());
    if (all.size() > names.size()) {
      throw Errors.at(
          given.getParent(),
          Errors.INVALID_COLUMN_REFERENCE,
          owner
              + " has "
              + names.size()
              + " columns available but "
              + all.size()
              + " columns specified");
    }
    all.addAll(names.subList(all.size(), names.size()));
    return all;
  }
}
