package dev.dunlin.serve.system;

import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Policies;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;

/**
 * The tables of users and grants. All but administrators see only their own rows and their roles'.
 */
record AccessTables(User reader, Catalog catalog) {
  Listing users() {
    Listing rows =
        new Listing(
            "name, login:BOOLEAN, superuser:BOOLEAN, create_views:BOOLEAN, read_all:BOOLEAN, write_all:BOOLEAN");
    for (User user : catalog.access().users()) {
      if (isShown(user.id())) {
        rows.add(
            user.name(),
            user.has(Power.LOGIN),
            user.has(Power.SUPERUSER),
            user.has(Power.CREATE_VIEWS),
            user.has(Power.READ_ALL),
            user.has(Power.WRITE_ALL));
      }
    }
    return rows;
  }

  Listing members() {
    Listing rows = new Listing("role, member");
    for (User user : catalog.access().users()) {
      if (isShown(user.id())) {
        user.roles().granted().forEach(role -> rows.add(name(role), user.name()));
      }
    }
    return rows;
  }

  Listing limits() {
    Listing rows = new Listing("role, name, value:BIGINT");
    catalog
        .access()
        .policies()
        .limits()
        .forEach((role, limits) -> {
          if (isShown(role)) {
            limits.forEach((limit, value) -> rows.add(name(role), limit.word(), value));
          }
        });
    return rows;
  }

  Listing defaultGrants() {
    Listing rows = new Listing("creator, schema, grantee, privilege");
    for (Policies.DefaultGrant grant : catalog.access().policies().defaults()) {
      if (isShown(grant.grantee()) || isShown(grant.creator())) {
        rows.add(
            name(grant.creator()),
            grant.schema().equals(Policies.DefaultGrant.ANY_SCHEMA) ? null : grant.schema(),
            name(grant.grantee()),
            grant.privilege().name());
      }
    }
    return rows;
  }

  Listing grants() {
    Listing rows = new Listing("relation, grantee, privilege");
    for (Relation relation : catalog.relations()) {
      Access.Rights rights = catalog.access().rights(relation.name());
      if (rights.owner() != User.ADMIN.id() && isShown(rights.owner())) {
        rows.add(relation.name(), name(rights.owner()), "OWNER");
      }
      rights
          .grants()
          .forEach((id, privileges) -> {
            if (isShown(id)) {
              privileges.forEach(
                  privilege -> rows.add(relation.name(), name(id), privilege.name()));
            }
          });
    }
    return rows;
  }

  boolean isShown(long id) {
    return reader.has(Power.SUPERUSER) || reader.isOrBelongsTo(id) || id == Access.PUBLIC;
  }

  private String name(long id) {
    return catalog.access().user(id).map(User::name).orElse(AccessChange.PUBLIC);
  }
}
