package dev.dunlin.sql;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.access.User;
import dev.dunlin.sql.grammar.SqlParser.AccessContext;
import dev.dunlin.sql.grammar.SqlParser.CommentContext;
import dev.dunlin.sql.grammar.SqlParser.CreateSchemaContext;
import dev.dunlin.sql.grammar.SqlParser.DropSchemaContext;
import dev.dunlin.sql.grammar.SqlParser.DropUserContext;
import dev.dunlin.sql.grammar.SqlParser.GrantByDefaultContext;
import dev.dunlin.sql.grammar.SqlParser.GrantContext;
import dev.dunlin.sql.grammar.SqlParser.PrivilegeContext;
import dev.dunlin.sql.grammar.SqlParser.ReassignContext;
import dev.dunlin.sql.grammar.SqlParser.SetLimitContext;
import dev.dunlin.sql.grammar.SqlParser.SetUserContext;
import dev.dunlin.sql.grammar.SqlParser.UserContext;
import dev.dunlin.sql.grammar.SqlParser.UserOptionContext;
import dev.dunlin.sql.grammar.SqlParser.UsersContext;
import dev.dunlin.sql.query.Binding;
import dev.dunlin.sql.syntax.Errors;
import dev.dunlin.sql.syntax.Literals;
import dev.dunlin.sql.syntax.Names;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.antlr.v4.runtime.Token;

/**
 * Binds the statements on users, schemas and grants. Their names are looked up when they are
 * applied.
 */
record AccessBinder(Binding binding) {
  private static final String INVALID_GRANT = "0LP01";
  private static final Map<String, Power> POWERS_OF_ROLES =
      Map.of("pg_read_all_data", Power.READ_ALL, "pg_write_all_data", Power.WRITE_ALL);

  AccessChange bind(AccessContext node) {
    return switch (node) {
      case SetUserContext set -> setUser(set);
      case SetLimitContext set ->
          new AccessChange.SetUser(
              false,
              user(set.user()),
              Optional.empty(),
              Set.of(),
              Set.of(),
              LimitBinder.bind(set),
              List.of());
      case GrantByDefaultContext grant -> grantByDefault(grant);
      case DropUserContext drop ->
          new AccessChange.DropUsers(users(drop.users()), drop.EXISTS() != null);
      case CreateSchemaContext create ->
          new AccessChange.CreateSchema(
              create.identifier() == null ? user(create.user()) : Names.of(create.identifier()),
              create.user() == null ? User.ADMIN.name() : user(create.user()),
              create.ifNotExists() != null);
      case DropSchemaContext drop ->
          new AccessChange.DropSchemas(
              drop.identifier().stream().map(Names::of).distinct().toList(),
              drop.EXISTS() != null,
              drop.CASCADE() != null);
      case CommentContext comment -> CommentBinder.bind(comment, binding);
      case GrantContext grant -> grant(grant);
      case ReassignContext reassign ->
          new AccessChange.Reassign(users(reassign.users()), user(reassign.user()));
      default -> throw Errors.unexpected(node.getStart());
    };
  }

  /** Its errors have no position, since a client would then print the line with the password. */
  private AccessChange setUser(SetUserContext node) {
    Optional<String> verifier = Optional.empty();
    Set<Power> added = EnumSet.noneOf(Power.class);
    Set<Power> removed = EnumSet.noneOf(Power.class);
    if (node.CREATE() != null && node.USER() != null) {
      added.add(Power.LOGIN);
    }
    Map<Limit, Long> limits = new EnumMap<>(Limit.class);
    List<String> roles = new ArrayList<>();
    for (UserOptionContext option : node.userOption()) {
      if (option.users() != null) {
        roles.addAll(withoutPowers(users(option.users()), added));
        continue;
      }
      if (option.wholeNumber() != null) {
        if (!Names.keyword(option.getStart()).equals("CONNECTION")) {
          throw unsupportedOption();
        }
        limits.put(
            Limit.MAX_CONNECTIONS,
            LimitBinder.value(Limit.MAX_CONNECTIONS, option.wholeNumber().getText()));
        continue;
      }
      if (option.getChildCount() > 1) {
        String password = option.string() == null ? "" : Literals.string(option.string());
        verifier = Optional.of(password.isEmpty() ? "" : binding.context().verifier(password));
        continue;
      }
      Token word = option.getStart();
      switch (Names.keyword(word)) {
        case "LOGIN" -> added.add(Power.LOGIN);
        case "NOLOGIN" -> removed.add(Power.LOGIN);
        case "SUPERUSER" -> added.add(Power.SUPERUSER);
        case "NOSUPERUSER" -> removed.add(Power.SUPERUSER);
        case "ENCRYPTED",
            "INHERIT",
            "NOCREATEDB",
            "NOCREATEROLE",
            "NOREPLICATION",
            "NOBYPASSRLS" -> {}
        case "PASSWORD" ->
            throw new SqlException(
                SqlState.SYNTAX_ERROR, "PASSWORD takes a text in single quotes, or NULL");
        default -> throw unsupportedOption();
      }
    }
    return new AccessChange.SetUser(
        node.CREATE() != null, user(node.user()), verifier, added, removed, limits, roles);
  }

  private static SqlException unsupportedOption() {
    return SqlException.notSupported(
        "an option of a user other than PASSWORD, [NO]LOGIN, [NO]SUPERUSER, CONNECTION LIMIT and IN ROLE");
  }

  /** Adds the powers that PostgreSQL's own roles among these stand for, and gives the others. */
  private static List<String> withoutPowers(List<String> roles, Set<Power> powers) {
    roles.stream().map(POWERS_OF_ROLES::get).filter(Objects::nonNull).forEach(powers::add);
    return roles.stream().filter(role -> !POWERS_OF_ROLES.containsKey(role)).toList();
  }

  private AccessChange grantByDefault(GrantByDefaultContext node) {
    boolean revokes = node.REVOKE() != null;
    if (revokes != (node.FROM() != null)) {
      throw Errors.unexpected((revokes ? node.TO() : node.FROM()).getSymbol());
    }
    if (!Names.of(node.label()).equals("tables")) {
      throw Errors.unsupported(node.label(), "default privileges on these objects");
    }
    return new AccessChange.GrantByDefault(
        revokes,
        privileges(node.privilege()),
        node.creators == null ? List.of(binding.context().user()) : users(node.creators),
        node.name().stream().map(Names::dotted).distinct().toList(),
        users(node.grantees));
  }

  private AccessChange grant(GrantContext node) {
    boolean revokes = node.REVOKE() != null;
    if (revokes != (node.FROM() != null)) {
      throw Errors.unexpected((revokes ? node.TO() : node.FROM()).getSymbol());
    }
    if (node.option != null) {
      throw Errors.unsupported(node.rest(), "the right to pass a grant on");
    }
    node.privilege().forEach(privilege -> Errors.refuse(privilege.names(), "a grant on columns"));
    List<String> schemas =
        node.SCHEMA() == null
            ? List.of()
            : node.name().stream().map(Names::dotted).distinct().toList();
    if (schemas.size() > 1 && (node.objects != null || schemas.contains(Schemas.PUBLIC))) {
      throw Errors.unsupported(node.name(1), "this grant for several schemas at once");
    }
    List<String> users = users(node.users());
    if (node.objects != null) {
      if (!Names.of(node.objects).equals("tables") || node.SCHEMA() == null) {
        throw Errors.unsupported(node.objects, "a grant on these objects");
      }
      return new AccessChange.Grant(
          revokes, privileges(node.privilege()), List.of(), users, schemas.getFirst());
    }
    if (!schemas.isEmpty() && !schemas.contains(Schemas.PUBLIC)) {
      return onSchemas(node, schemas, users);
    }
    if (node.ON() != null && node.kind == null) {
      return new AccessChange.Grant(
          revokes,
          privileges(node.privilege()),
          node.name().stream().map(binding.searchPath()::ofExisting).toList(),
          users);
    }
    if (users.contains(AccessChange.PUBLIC)) {
      throw Errors.unsupported(node.users(), "PUBLIC in a grant that is not on tables or views");
    }
    Set<Power> powers = EnumSet.noneOf(Power.class);
    if (node.ON() == null) {
      List<String> roles =
          node.privilege().stream().map(role -> Names.of(role.getStart())).distinct().toList();
      return new AccessChange.Empower(revokes, powers, users, withoutPowers(roles, powers));
    }
    node.privilege().forEach(privilege -> power(privilege, node).ifPresent(powers::add));
    return new AccessChange.Empower(revokes, powers, users);
  }

  private static AccessChange onSchemas(
      GrantContext node, List<String> schemas, List<String> users) {
    boolean usage = false;
    boolean create = false;
    for (PrivilegeContext given : node.privilege()) {
      String word = Names.keyword(given.getStart());
      if (!List.of("ALL", "USAGE", "CREATE").contains(word)) {
        throw Errors.at(given, INVALID_GRANT, "invalid privilege type " + word + " for schema");
      }
      usage |= !word.equals("CREATE");
      create |= !word.equals("USAGE");
    }
    return new AccessChange.GrantOnSchemas(node.REVOKE() != null, usage, create, schemas, users);
  }

  /** Empty for what every user has. */
  private static Optional<Power> power(PrivilegeContext privilege, GrantContext node) {
    String what = Names.of(privilege.getStart()) + " on " + Names.of(node.kind);
    return switch (what) {
      case "create on schema", "all on schema" -> Optional.of(Power.CREATE_VIEWS);
      case "usage on schema", "connect on database" -> {
        Errors.refuse(node.REVOKE(), "revoking " + what);
        yield Optional.empty();
      }
      default -> throw Errors.unsupported(privilege, "a grant of " + what);
    };
  }

  private static Set<Privilege> privileges(List<PrivilegeContext> nodes) {
    Set<Privilege> privileges = EnumSet.noneOf(Privilege.class);
    for (PrivilegeContext given : nodes) {
      Errors.refuse(given.names(), "a grant on columns");
      String word = Names.of(given.getStart()).toUpperCase(Locale.ROOT);
      List<Privilege> meant =
          Stream.of(Privilege.values())
              .filter(one -> given.ALL() != null || one.name().equals(word))
              .toList();
      if (meant.isEmpty()) {
        throw Errors.at(given, INVALID_GRANT, "invalid privilege type " + word + " for relation");
      }
      privileges.addAll(meant);
    }
    return privileges;
  }

  private List<String> users(UsersContext node) {
    return node.user().stream().map(this::user).distinct().toList();
  }

  private String user(UserContext node) {
    return node.identifier() == null ? binding.context().user() : Names.of(node.identifier());
  }
}
