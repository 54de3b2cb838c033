package dev.dunlin.serve.system;

import static dev.dunlin.serve.system.Describing.OWNER;
import static dev.dunlin.serve.system.Describing.OWNER_OID;

import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Limit;
import dev.dunlin.plan.access.Policies;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The users and roles as PostgreSQL's catalog lists them, for {@code pg_dumpall} and {@code \du}.
 * As in {@link AccessTables}, all but administrators see only themselves and their roles.
 */
record PgRoles(PostgresCatalog of) {
  private static final long FIRST_OID = 16_384;

  /** A role that PostgreSQL has too, with its number there. */
  private record BuiltIn(Power power, String name, long oid) {}

  private static final List<BuiltIn> BUILT_IN =
      List.of(
          new BuiltIn(Power.READ_ALL, "pg_read_all_data", 6181),
          new BuiltIn(Power.WRITE_ALL, "pg_write_all_data", 6182));

  void fillRoles(CatalogRows rows) {
    if (shown().stream().noneMatch(user -> user.name().equals(OWNER))) {
      role(rows, OWNER_OID, OWNER).flag("rolcanlogin");
    }
    BUILT_IN.forEach(role -> role(rows, role.oid(), role.name()));
    for (User user : shown()) {
      role(rows, oid(user.id()), user.name())
          .set("rolsuper", user.has(Power.SUPERUSER))
          .set("rolcanlogin", user.has(Power.LOGIN))
          .set("rolconnlimit", policies().limit(user.id(), Limit.MAX_CONNECTIONS).orElse(-1))
          .set("rolconfig", settings(user).isEmpty() ? null : settings(user));
    }
  }

  void fillMembers(CatalogRows rows) {
    for (User user : shown()) {
      List<Long> roles = new ArrayList<>(user.roles().granted().stream().map(this::oid).toList());
      BUILT_IN.stream()
          .filter(role -> user.powers().contains(role.power()) && !user.has(Power.SUPERUSER))
          .forEach(role -> roles.add(role.oid()));
      roles.forEach(role ->
          rows.add().set("roleid", role).set("member", oid(user.id())).set("grantor", OWNER_OID));
    }
  }

  void fillSettings(CatalogRows rows) {
    shown().stream()
        .filter(user -> !settings(user).isEmpty())
        .forEach(user ->
            rows.add()
                .set("setdatabase", 0)
                .set("setrole", oid(user.id()))
                .set("setconfig", settings(user)));
  }

  /** There is a row for each creator and schema. */
  void fillDefaultGrants(CatalogRows rows) {
    long oid = FIRST_OID;
    for (User creator : shown()) {
      Map<String, Map<Long, String>> bySchema = new LinkedHashMap<>();
      policies().defaults().stream()
          .filter(grant -> grant.creator() == creator.id())
          .forEach(grant ->
              bySchema
                  .computeIfAbsent(grant.schema(), _ -> new TreeMap<>())
                  .merge(grant.grantee(), DumpedGrants.letter(grant.privilege()), String::concat));
      for (Map.Entry<String, Map<Long, String>> schema : bySchema.entrySet()) {
        boolean isAny = schema.getKey().equals(Policies.DefaultGrant.ANY_SCHEMA);
        List<String> items = new DumpedGrants(of).byDefault(schema.getValue(), creator);
        if (items != null) {
          rows.add()
              .set("oid", oid++)
              .set("defaclrole", oid(creator.id()))
              .set("defaclnamespace", isAny ? 0 : of.names().oid(schema.getKey()))
              .set("defaclobjtype", "r")
              .set("defaclacl", items);
        }
      }
    }
  }

  private static CatalogRows role(CatalogRows rows, long oid, String name) {
    return rows.add()
        .set("oid", oid)
        .set("rolname", name)
        .set("rolconnlimit", -1)
        .flag("rolinherit");
  }

  /** PostgreSQL keeps a setting that it does not know if its name has a dot. */
  private List<String> settings(User user) {
    List<String> settings = new ArrayList<>();
    policies()
        .limits()
        .getOrDefault(user.id(), Map.of())
        .forEach((limit, value) -> {
          switch (limit) {
            case MAX_CONNECTIONS -> {}
            case STATEMENT_TIMEOUT -> settings.add(limit.word() + "=" + value);
            case CPU_SHARE, MAX_VIEWS -> settings.add("dunlin." + limit.word() + "=" + value);
          }
        });
    return settings;
  }

  private List<User> shown() {
    User reader = access().user(of.session().names().userId()).orElse(User.ANYONE);
    AccessTables tables = new AccessTables(reader, of.catalog());
    return access().users().stream().filter(user -> tables.isShown(user.id())).toList();
  }

  private long oid(long id) {
    return access().user(id).orElseThrow().name().equals(OWNER) ? OWNER_OID : FIRST_OID + id;
  }

  private Policies policies() {
    return access().policies();
  }

  private Access access() {
    return of.withIndexes().access();
  }
}
