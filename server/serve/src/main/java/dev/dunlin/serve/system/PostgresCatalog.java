package dev.dunlin.serve.system;

import dev.dunlin.core.Field;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.inspect.Cells;
import dev.dunlin.sql.inspect.SystemCatalog;
import dev.dunlin.sql.syntax.Names;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's catalog, as it would be for our relations. It lasts for one statement. */
public final class PostgresCatalog implements SystemCatalog {
  private final Supplier<Catalog> source;
  private final Login login;
  private final Supplier<SessionFacts> session;
  private @Nullable Catalog catalog;
  private @Nullable Map<Long, Check> checks;

  record Check(Relation table, String name, String text) {}

  /** {@code source} is asked only if the statement needs to know of relations. */
  public PostgresCatalog(Supplier<Catalog> source, Login login, Supplier<SessionFacts> session) {
    this.source = source;
    this.login = login;
    this.session = session;
  }

  @Override
  public Optional<SystemCatalog.Table> table(String schema, String name) {
    return Layouts.find(schema + "." + name)
        .map(layout ->
            new SystemCatalog.Table(
                layout.columns(),
                () -> {
                  CatalogRows rows = new CatalogRows(layout);
                  if (schema.equals(Names.CATALOG_SCHEMA)) {
                    new PgTables(this, rows).fill(name);
                  } else {
                    new InformationSchema(this, rows).fill(name);
                  }
                  return rows.rows();
                }));
  }

  /**
   * A relation that an ordinary query can read too, since it has only the types that tables have.
   */
  public Optional<BindContext.VirtualRelation> virtualRelation(String schema, String name) {
    return table(schema, name)
        .filter(_ ->
            !schema.equals(Names.CATALOG_SCHEMA)
                || List.of("pg_tables", "pg_views", "pg_matviews").contains(name))
        .map(table -> {
          Listing listing =
              new Listing(
                  table.columns().stream()
                      .map(column -> new Field(column.name(), column.sort().outside(), true))
                      .toList());
          table.rows().get().forEach(row -> listing.add(row.toArray()));
          return listing.toRelation();
        });
  }

  @Override
  public Optional<SystemCatalog.Routine> routine(String name) {
    return new PgFunctions(this).find(name);
  }

  @Override
  public Optional<Function<Object, SystemCatalog.Reference>> referenceCast(String type) {
    return new References(this).cast(type);
  }

  Catalog catalog() {
    if (catalog == null) {
      catalog = source.get();
    }
    return catalog;
  }

  List<Relation> relations(Relation.Kind kind) {
    return catalog().relations().stream().filter(relation -> relation.kind() == kind).toList();
  }

  /** The tables that have a primary key. */
  List<Relation> keyed() {
    return catalog().relations().stream().filter(Describing::hasPrimaryKey).toList();
  }

  /** The relation that an OID stands for, or whose key's index or constraint it does. */
  Optional<Relation> owner(Object oid) {
    return Describing.id(Cells.number(oid)).flatMap(id -> catalog().find(id));
  }

  /** Every CHECK constraint, by its OID. */
  Map<Long, Check> checks() {
    if (checks == null) {
      checks = new LinkedHashMap<>();
      for (Relation table : catalog().relations()) {
        for (TableOptions.Check check : Describing.checks(table)) {
          checks.put(
              (long) Integer.MAX_VALUE - checks.size(),
              new Check(table, check.name(), Describing.checkText(table, check)));
        }
      }
    }
    return checks;
  }

  Login login() {
    return login;
  }

  SessionFacts session() {
    return session.get();
  }
}
