package dev.dunlin.serve.system;

import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.Schema;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.access.User;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The grants as PostgreSQL's access lists, which are null unless a dump asks for them. */
record DumpedGrants(PostgresCatalog of) {
  @Nullable List<String> onRelation(Relation relation) {
    Access.Rights rights = access().rights(relation.name());
    Map<Long, String> letters = new TreeMap<>();
    rights
        .grants()
        .forEach((user, privileges) ->
            privileges.forEach(each -> letters.merge(user, letter(each), String::concat)));
    // The catalog names one owner for everything, so the real one gets a grant.
    if (rights.owner() != User.ADMIN.id()) {
      letters.put(rights.owner(), relation instanceof Relation.Table ? "rawdD" : "r");
    }
    return items(letters, List.of());
  }

  /** In PostgreSQL, an insert needs a right to the sequence too. */
  @Nullable List<String> onSequenceOf(Relation table) {
    Map<Long, String> letters = new TreeMap<>();
    access()
        .rights(table.name())
        .grants()
        .forEach((user, privileges) -> {
          if (privileges.contains(Privilege.INSERT)) {
            letters.put(user, "U");
          }
        });
    return items(letters, List.of());
  }

  @Nullable List<String> onSchema(String name) {
    Map<Long, String> letters = new TreeMap<>();
    if (name.equals(Schemas.PUBLIC)) {
      access().users().stream()
          .filter(user -> user.powers().contains(Power.CREATE_VIEWS) && !user.has(Power.SUPERUSER))
          .forEach(user -> letters.put(user.id(), "C"));
      // pg_dump would revoke these if they were missing.
      return items(
          letters,
          List.of(item(Describing.OWNER, "UC", Describing.OWNER), item("", "U", Describing.OWNER)));
    }
    Schema schema = access().schemas().byName().get(name);
    if (schema != null) {
      schema.users().forEach(user -> letters.put(user, "U"));
      schema.creators().forEach(user -> letters.merge(user, "C", String::concat));
      if (schema.owner() != User.ADMIN.id()) {
        letters.put(schema.owner(), "UC");
      }
    }
    return items(letters, List.of());
  }

  /** What is granted on each table or view that a role creates. */
  @Nullable List<String> byDefault(Map<Long, String> lettersByUser, User creator) {
    return items(lettersByUser, List.of(), quoted(creator));
  }

  private @Nullable List<String> items(Map<Long, String> lettersByUser, List<String> initial) {
    return items(lettersByUser, initial, Describing.OWNER);
  }

  private @Nullable List<String> items(
      Map<Long, String> lettersByUser, List<String> initial, String grantor) {
    if (of.dump().isEmpty()) {
      return null;
    }
    List<String> items = new ArrayList<>(initial);
    User reader = access().user(of.session().names().userId()).orElse(null);
    lettersByUser.forEach((id, letters) -> {
      if (reader != null && new AccessTables(reader, of.catalog()).isShown(id)) {
        if (id == Access.PUBLIC) {
          items.add(item("", letters, grantor));
        } else {
          access().user(id).ifPresent(user -> items.add(item(quoted(user), letters, grantor)));
        }
      }
    });
    return items.isEmpty() ? null : items;
  }

  private static String item(String grantee, String letters, String grantor) {
    return grantee + "=" + letters + "/" + grantor;
  }

  private static String quoted(User user) {
    return '"' + user.name().replace("\"", "\"\"") + '"';
  }

  static String letter(Privilege privilege) {
    return switch (privilege) {
      case SELECT -> "r";
      case INSERT -> "a";
      case UPDATE -> "w";
      case DELETE -> "d";
      case TRUNCATE -> "D";
    };
  }

  private Access access() {
    return of.withIndexes().access();
  }
}
