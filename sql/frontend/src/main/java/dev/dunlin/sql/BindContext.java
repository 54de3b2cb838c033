package dev.dunlin.sql;

import dev.dunlin.core.Field;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.expr.Expr;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.User;
import dev.dunlin.sql.inspect.SystemCatalog;
import dev.dunlin.sql.query.SearchPath;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What a statement's names and parameters mean. Only the catalog is required. */
public interface BindContext {
  /** A context with no parameters, virtual relations or session functions. */
  static BindContext of(Catalog catalog) {
    return () -> catalog;
  }

  Catalog catalog();

  /** The schemas in which a name with none is looked for. */
  default List<String> searchPath() {
    return SearchPath.DEFAULT;
  }

  /** The session's time zone. */
  default ZoneId zone() {
    return ZoneOffset.UTC;
  }

  /**
   * The value of each parameter, from {@code $1} on, of the type that {@link Binder#describe} gave
   * it. A literal of type UNKNOWN, with a String cell or null, is read as quoted text would be.
   */
  default List<Expr.Literal> parameters() {
    return List.of();
  }

  /**
   * A relation outside the catalog, such as {@code information_schema.tables}. For a name with no
   * schema, the catalog is tried first, and then this with {@code pg_catalog}. A view cannot read
   * one.
   */
  default Optional<VirtualRelation> virtualRelation(String schema, String name) {
    return Optional.empty();
  }

  /** The same, for a statement that reads no column but those which {@code mayRead} accepts. */
  default Optional<VirtualRelation> virtualRelation(
      String schema, String name, Predicate<String> mayRead) {
    return virtualRelation(schema, name);
  }

  /**
   * What a call that depends on the session or the clock stands for in this statement: usually a
   * literal, but it may be any expression over the arguments. It is asked about every scalar call
   * before the built-in functions are, so it must be quick. Names are in lower case, without {@code
   * pg_catalog}. {@code current_user}, {@code current_timestamp} and the like come with no
   * arguments. A quoted argument is an UNKNOWN literal. While a statement is described, an argument
   * may be an {@link Expr.Parameter}. A view or a column default cannot make such a call.
   */
  default Optional<Expr> sessionFunction(String name, List<Expr> arguments) {
    return Optional.empty();
  }

  /** What answers a SELECT that needs more of PostgreSQL's catalog than the virtual relations. */
  default Optional<SystemCatalog> systemCatalog() {
    return Optional.empty();
  }

  /**
   * What a new row holds for each {@code gen_random_uuid()}, until whoever runs the statement
   * replaces it.
   */
  default Optional<UUID> uuidStandIn() {
    return Optional.empty();
  }

  /** The same for a serial or identity column. With none, such a column has no default. */
  default Optional<Long> identityStandIn() {
    return Optional.empty();
  }

  /** With the schemas that are skipped just now, as missing or closed to the user. */
  default List<String> wholeSearchPath() {
    return searchPath();
  }

  /** The names that are looked up from now on are those of a write's RETURNING. */
  default void beginReturning() {}

  /** A number that no other statement has. One that is bound again keeps it. */
  default Optional<Long> statementToken() {
    return Optional.empty();
  }

  /** Throws unless the session may read a relation that the statement's own text names. */
  default void checkRead(Relation relation) {}

  /** Throws unless the session may call a function, whatever that goes on to read. */
  default void checkCall(Relation function) {}

  /** The catalog, unless asking for it would mean a wait, as on a node that is starting. */
  default Optional<Catalog> catalogAtHand() {
    return Optional.of(catalog());
  }

  /** Whether the session may read every table that these relations are computed from. */
  default boolean readsTablesOf(List<RelationId> relations) {
    return true;
  }

  /** The session's user. */
  default String user() {
    return User.ADMIN.name();
  }

  default long userId() {
    return User.ADMIN.id();
  }

  /** What is logged in place of a password that is not empty. */
  default String verifier(String password) {
    throw SqlException.notSupported("a password");
  }

  /** Constant rows of boxed cells. */
  record VirtualRelation(List<Field> fields, List<List<@Nullable Object>> rows) {}
}
