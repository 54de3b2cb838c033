package dev.dunlin.serve.system;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.access.User;
import dev.dunlin.sql.inspect.CatalogCells;
import dev.dunlin.sql.inspect.Sort;
import dev.dunlin.sql.inspect.SystemCatalog.Reference;
import dev.dunlin.sql.inspect.SystemCatalog.Routine;
import dev.dunlin.sql.query.SearchPath;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Names;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** {@code has_table_privilege} and its like, and {@code pg_has_role}. */
record PgPrivileges(PostgresCatalog of) {
  /** The privileges that each function knows, as a pattern. */
  private static final Map<String, String> WORDS =
      Map.of(
          "has_table_privilege", "SELECT|INSERT|UPDATE|DELETE|TRUNCATE|REFERENCES|TRIGGER",
          "has_any_column_privilege", "SELECT|INSERT|UPDATE|REFERENCES",
          "has_column_privilege", "SELECT|INSERT|UPDATE|REFERENCES",
          "has_schema_privilege", "USAGE|CREATE",
          "has_database_privilege", "CONNECT|CREATE|TEMP|TEMPORARY",
          "has_function_privilege", "EXECUTE",
          "has_type_privilege", "USAGE",
          "has_language_privilege", "USAGE",
          "pg_has_role", "MEMBER|USAGE|SET");

  /** Only an administrator may grant. */
  private static final String OPTION = " WITH (GRANT|ADMIN) OPTION";

  Optional<Routine> find(String function) {
    return function.matches("has_\\w+_privilege|pg_has_role")
        ? Optional.of(Routine.strict(Sort.BOOLEAN, arguments -> ask(function, arguments)))
        : Optional.empty();
  }

  /** NULL is for an OID that nothing has. */
  private @Nullable Boolean ask(String function, List<Object> arguments) {
    int start = arguments.size() - (function.equals("has_column_privilege") ? 3 : 2);
    if (start != 0 && start != 1) {
      throw new SqlException("42883", "function " + function + " takes other arguments");
    }
    User user = start == 0 ? caller() : user(arguments.getFirst());
    List<String> words = words(function, arguments.getLast());
    return test(function, user, arguments.subList(start, arguments.size() - 1))
        .map(has ->
            user.has(Power.SUPERUSER)
                || words.stream().filter(word -> !word.matches(".*" + OPTION)).anyMatch(has))
        .orElse(null);
  }

  private static List<String> words(String function, Object given) {
    List<String> words =
        Stream.of(CatalogCells.text(given).split(",", -1))
            .map(word -> word.strip().toUpperCase(Locale.ROOT))
            .toList();
    String known = WORDS.getOrDefault(function, "USAGE|SELECT|UPDATE|CREATE|SET");
    for (String word : words) {
      if (!word.matches("(%s)(%s)?".formatted(known, OPTION))) {
        throw new SqlException(
            SqlState.INVALID_PARAMETER, "unrecognized privilege type: \"" + word + "\"");
      }
    }
    return words;
  }

  private Optional<Predicate<String>> test(String function, User user, List<Object> object) {
    Permissions permissions = new Permissions(user, of.withIndexes());
    return switch (function) {
      case "has_table_privilege", "has_any_column_privilege", "has_column_privilege" ->
          onRelation(permissions, object);
      case "has_schema_privilege" -> onSchema(permissions, object.getFirst());
      case "has_database_privilege" -> Optional.of("CONNECT"::equals);
      case "has_function_privilege", "has_type_privilege", "has_language_privilege" ->
          Optional.of(_ -> true);
      case "pg_has_role" -> {
        boolean isMember = isMember(user, object.getFirst());
        yield Optional.of(_ -> isMember);
      }
      default ->
          Optional.of(_ -> {
            throw SqlException.notSupported(function + " of a user who is no administrator");
          });
    };
  }

  private Optional<Predicate<String>> onRelation(Permissions permissions, List<Object> object) {
    Relation relation = relation(object.getFirst()).orElse(null);
    if (relation == null) {
      long oid = reference("regclass", object.getFirst()).oid();
      return Describing.id(oid).isEmpty() ? Optional.of("SELECT"::equals) : Optional.empty();
    }
    if (object.size() > 1) {
      if (!(object.getLast() instanceof String column)) {
        long place = CatalogCells.number(object.getLast());
        if (place < 1 || place > relation.fields().size()) {
          return Optional.empty();
        }
      } else if (relation.fields().stream().noneMatch(field -> field.name().equals(column))) {
        throw new SqlException("42703", "column \"" + column + "\" does not exist");
      }
    }
    return Optional.of(word ->
        Stream.of(Privilege.values())
            .filter(privilege -> privilege.name().equals(word))
            .findAny()
            .map(privilege -> permissions.isGranted(privilege, relation))
            .orElseGet(() ->
                of.withIndexes().access().rights(relation.name()).owner()
                    == permissions.user().id()));
  }

  /** By name, it also finds one that the caller is not told of. Names are no secret. */
  private Optional<Relation> relation(Object given) {
    if (References.isOid(given)) {
      return Describing.id(CatalogCells.number(given)).flatMap(of.withIndexes()::find);
    }
    List<String> parts = Names.split(CatalogCells.text(given));
    SearchPath path = of.names().path();
    Permissions saved = of.backends().principal().permissions();
    Optional<Relation> found =
        path.find(parts)
            .or(() -> new SearchPath(path.schemas(), saved.catalog().committed()).find(parts));
    found
        .map(Relation::name)
        .ifPresent(new Permissions(caller(), of.withIndexes())::checkMayUseSchemaOf);
    return found;
  }

  private Optional<Predicate<String>> onSchema(Permissions permissions, Object given) {
    Reference schema = reference("regnamespace", given);
    if (!of.names().all().contains(schema)) {
      return Optional.empty();
    }
    String anyRelation = Schemas.fullName(schema.name(), "");
    return Optional.of(word ->
        word.equals("USAGE")
            ? of.withIndexes().access().schemas().letUse(permissions.user(), anyRelation)
            : !Schemas.isReserved(schema.name()) && permissions.mayCreate(anyRelation));
  }

  private boolean isMember(User user, Object role) {
    return switch (CatalogCells.text(role)) {
      case "pg_read_all_data" -> user.has(Power.READ_ALL);
      case "pg_write_all_data" -> user.has(Power.WRITE_ALL);
      case String name when name.startsWith("pg_") -> false;
      default -> user.isOrBelongsTo(user(role).id());
    };
  }

  /** The catalog lists one role, which stands for whoever reads it. */
  private User user(Object given) {
    String name = CatalogCells.text(given);
    if (!(given instanceof String) || name.equals(of.login().user())) {
      return caller();
    }
    return of.withIndexes()
        .access()
        .user(name)
        .orElseGet(() ->
            switch (name) {
              case AccessChange.PUBLIC -> User.ANYONE;
              case Describing.OWNER -> caller();
              default ->
                  throw new SqlException(
                      Errors.UNDEFINED_OBJECT, "role \"" + name + "\" does not exist");
            });
  }

  private User caller() {
    return of.backends().principal().user();
  }

  private Reference reference(String type, Object given) {
    return new References(of).cast(type).orElseThrow().apply(given);
  }
}
