package dev.dunlin.serve.system;

import dev.dunlin.core.Field;
import dev.dunlin.core.Type;
import dev.dunlin.expr.TextFormat;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.TableOptions;
import dev.dunlin.rows.transaction.MappedCatalog;
import dev.dunlin.sql.BindContext;
import dev.dunlin.sql.PortableSql;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.SystemCatalog;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** PostgreSQL's catalog, as it would be for our relations. It lasts for one statement. */
public final class PostgresCatalog implements SystemCatalog {
  /** An ordinary query holds each cell as a term of its plan. Past this many, it is interpreted. */
  private static final int VIRTUAL_CELLS_MAX = 1_000_000;

  private final Supplier<Catalog> source;
  private final Backends backends;
  private final Login login;
  private final Supplier<SessionFacts> session;
  private @Nullable Catalog catalog;
  private @Nullable Namespaces names;
  private @Nullable Map<Long, Check> checks;

  record Check(Relation table, String name, Supplier<String> condition) {
    String text() {
      return "CHECK (%s)".formatted(condition.get());
    }
  }

  /** {@code source} is asked only if the statement needs to know of relations. */
  public PostgresCatalog(
      Supplier<Catalog> source, Login login, Supplier<SessionFacts> session, Backends backends) {
    this.backends = backends;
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
                || List.of("pg_tables", "pg_views", "pg_matviews", "pg_stat_activity")
                    .contains(name))
        .map(table -> {
          List<List<@Nullable Object>> rows = table.rows().get();
          if (rows.size() > VIRTUAL_CELLS_MAX / table.columns().size()) {
            return null;
          }
          Listing listing =
              new Listing(
                  table.columns().stream()
                      .map(column -> new Field(column.name(), column.sort().outside(), true))
                      .toList());
          for (List<@Nullable Object> row : rows) {
            listing.add(stored(table, row));
          }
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
    return new MappedCatalog(
        withIndexes(),
        relation ->
            Optional.of(relation)
                .filter(_ ->
                    relation.kind() != Relation.Kind.INDEX
                        && relation.kind() != Relation.Kind.FUNCTION));
  }

  Namespaces names() {
    if (names == null) {
      names = new Namespaces(new SearchPath(session().names().searchPath(), withIndexes()));
    }
    return names;
  }

  /** Present if the search path is empty, which is how pg_dump asks for SQL that stands alone. */
  Optional<PortableSql> dump() {
    return names().path().schemas().stream().allMatch(String::isEmpty)
        ? Optional.of(new PortableSql(session().names()))
        : Optional.empty();
  }

  Catalog withIndexes() {
    if (catalog == null) {
      catalog = source.get();
    }
    return catalog;
  }

  List<IndexListing> indexes() {
    return IndexListing.allOf(withIndexes());
  }

  Optional<IndexListing> index(Object oid) {
    return Describing.id(CatalogCells.number(oid))
        .flatMap(withIndexes()::find)
        .flatMap(relation -> IndexListing.of(relation, withIndexes()));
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
    return Describing.id(CatalogCells.number(oid)).flatMap(id -> catalog().find(id));
  }

  /** Every CHECK constraint, by its OID. */
  Map<Long, Check> checks() {
    if (checks == null) {
      checks = new LinkedHashMap<>();
      for (Relation table : catalog().relations()) {
        for (Check check : checksOf(table)) {
          checks.put((long) Integer.MAX_VALUE - checks.size(), check);
        }
      }
    }
    return checks;
  }

  private List<Check> checksOf(Relation table) {
    List<Check> found = new ArrayList<>();
    for (TableOptions.Check rule : Describing.checks(table)) {
      Supplier<String> condition =
          () ->
              dump()
                  .map(exact -> exact.condition(table, rule))
                  .orElseGet(() -> PortableSql.writer(table, false).of(rule.condition()));
      found.add(new Check(table, rule.name(), condition));
    }
    return found;
  }

  Backends backends() {
    return backends;
  }

  /** The catalog holds a time as its text. */
  private static @Nullable Object[] stored(SystemCatalog.Table table, List<@Nullable Object> row) {
    @Nullable Object[] cells = row.toArray();
    for (int c = 0; c < cells.length; c++) {
      if (cells[c] instanceof String text
          && table.columns().get(c).sort().outside().equals(Type.TIMESTAMPTZ)) {
        cells[c] = TextFormat.parse(Type.TIMESTAMPTZ, text);
      }
    }
    return cells;
  }

  Login login() {
    return login;
  }

  SessionFacts session() {
    return session.get();
  }
}
