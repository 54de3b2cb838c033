package dev.dunlin.serve.system;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.User;
import dev.dunlin.serve.login.Principal;
import java.util.List;
import java.util.Optional;

/** The relations that a user is told of: those that it owns, or has a privilege on. */
public record VisibleCatalog(Permissions permissions) implements Catalog {
  public static Catalog of(Principal principal, Catalog whole) {
    User user = principal.user();
    return user.has(Power.READ_ALL) ? whole : new VisibleCatalog(new Permissions(user, whole));
  }

  @Override
  public Optional<Relation> find(String name) {
    return permissions.catalog().find(name).filter(permissions::sees);
  }

  @Override
  public Optional<Relation> find(RelationId id) {
    return permissions.catalog().find(id).filter(permissions::sees);
  }

  @Override
  public List<Relation> relations() {
    return permissions.catalog().relations().stream().filter(permissions::sees).toList();
  }

  @Override
  public QueryVersions queryVersions(Relation relation) {
    return permissions.catalog().queryVersions(relation);
  }

  @Override
  public Access access() {
    return permissions.catalog().access();
  }
}
