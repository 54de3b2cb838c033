package dev.dunlin.serve.system;

import dev.dunlin.core.Field;
import dev.dunlin.expr.Expr;
import dev.dunlin.expr.ExprSql;
import dev.dunlin.expr.Ops;
import dev.dunlin.expr.function.Resolution;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Relation;
import dev.dunlin.sql.PortableSql;
import dev.dunlin.sql.syntax.Names;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/**
 * What PostgreSQL's catalog says of one CREATE INDEX.
 *
 * @param on the table or view
 */
record IndexListing(Relation relation, Index index, Relation on) {
  static final int BTREE_METHOD_OID = 403;
  static final int HASH_METHOD_OID = 405;

  static List<IndexListing> allOf(Catalog catalog) {
    return catalog.relations().stream()
        .flatMap(relation -> of(relation, catalog).stream())
        .toList();
  }

  static Optional<IndexListing> of(Relation relation, Catalog catalog) {
    return Index.of(relation)
        .flatMap(index ->
            catalog
                .find(Index.indexedName(relation))
                .map(on -> new IndexListing(relation, index, on)));
  }

  int methodOid() {
    return index.isOrdered() ? BTREE_METHOD_OID : HASH_METHOD_OID;
  }

  /** Its row of {@code pg_index}. */
  void addTo(CatalogRows rows) {
    List<Long> key =
        index.terms().stream()
            .map(term -> term instanceof Expr.Input column ? column.index() + 1L : 0L)
            .toList();
    List<String> computed =
        index.terms().stream()
            .filter(term -> !(term instanceof Expr.Input))
            .map(PortableSql.writer(on, false)::of)
            .toList();
    rows.add()
        .set("indexrelid", Describing.oid(relation))
        .set("indrelid", Describing.oid(on))
        .set("indnatts", key.size())
        .set("indnkeyatts", key.size())
        .set("indkey", key)
        .set("indoption", Collections.nCopies(key.size(), 0L))
        .set("indexprs", computed.isEmpty() ? null : String.join(", ", computed))
        .set("indpred", predicate(PortableSql.writer(on, false)).orElse(null))
        .flag("indimmediate", "indisvalid", "indisready", "indislive");
  }

  /** Its columns, as {@code pg_attribute} lists them. */
  List<Field> fields() {
    return index.terms().stream()
        .map(term ->
            term instanceof Expr.Input column
                ? on.fields().get(column.index())
                : new Field("expr", term.type(), true))
        .toList();
  }

  /** The statement that creates it, or with a number from 1 just that term. */
  String definition(long term, Namespaces names) {
    return term > 0
        ? index.terms().stream()
            .skip(term - 1)
            .findFirst()
            .map(PortableSql.writer(on, false)::of)
            .orElse("")
        : statement(names, false);
  }

  String exactStatement(PortableSql dump, Namespaces names) {
    return dump.index(relation, typed -> statement(names, typed));
  }

  private String statement(Namespaces names, boolean typesLiterals) {
    ExprSql sql = PortableSql.writer(on, typesLiterals);
    List<String> terms = index.terms().stream().map(term -> termText(term, sql)).toList();
    return "CREATE INDEX %s ON %s USING %s (%s)%s"
        .formatted(
            Names.quoteIfNeeded(names.bare(relation.name())),
            names.qualified(on.name()),
            index.isOrdered() ? "btree" : "hash",
            String.join(", ", terms),
            predicate(sql).map(" WHERE "::concat).orElse(""));
  }

  private Optional<String> predicate(ExprSql sql) {
    return Optional.of(index.predicate())
        .filter(parts -> !parts.isEmpty())
        .map(Ops::and)
        .map(sql::of);
  }

  /** All but a column and a function's call need brackets. */
  private static String termText(Expr term, ExprSql sql) {
    String text = sql.of(term);
    return term instanceof Expr.Call call
            && !Resolution.isOperator(call.function())
            && !text.startsWith(call.function() + "(")
        ? "(" + text + ")"
        : text;
  }
}
