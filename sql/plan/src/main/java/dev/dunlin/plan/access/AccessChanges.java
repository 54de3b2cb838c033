package dev.dunlin.plan.access;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Violations;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Applies a change to users or grants: all of it, or with an error for the client none. */
public final class AccessChanges {
  private static final int USERS_MAX = 10_000;
  private static final int ROLES_MAX = 100;
  private static final int DEFAULTS_MAX = 2_000;
  private static final String INVALID_GRANT = "0LP01";
  private static final String DUPLICATE_OBJECT = "42710";
  private static final String UNDEFINED_OBJECT = "42704";
  private static final String RESERVED_NAME = "42939";

  private final Catalog catalog;
  private Access access;

  private AccessChanges(Catalog catalog) {
    this.catalog = catalog;
    access = catalog.access();
  }

  public static Access apply(AccessChange change, long version, Catalog catalog) {
    AccessChanges draft = new AccessChanges(catalog);
    switch (change) {
      case AccessChange.SetUser set -> draft.set(set);
      case AccessChange.DropUsers drop ->
          drop.users().forEach(name -> draft.drop(name, drop.ifExists()));
      case AccessChange.Empower empower ->
          empower.users().forEach(name -> draft.empower(name, empower));
      case AccessChange.Grant grant -> draft.grant(grant);
      case AccessChange.GrantOnSchemas grant -> draft.grant(grant);
      case AccessChange.CreateSchema create -> draft.createSchema(create);
      case AccessChange.DropSchemas drop ->
          drop.names().forEach(name -> draft.dropSchema(name, drop.ifExists()));
      case AccessChange.GrantByDefault grant -> draft.grant(grant);
      case AccessChange.Protect protect -> draft.protect(protect);
      case AccessChange.Comment comment -> draft.comment(comment);
      case AccessChange.Reassign reassign ->
          reassign.users().forEach(name -> draft.reassign(name, reassign.standby()));
    }
    draft.resolveRoles(version);
    return catalog.level().isAtLeast(Level.V6)
        ? draft.access.dated(catalog.access(), version)
        : draft.access;
  }

  private void set(AccessChange.SetUser set) {
    // No other limit binds an administrator.
    boolean isOnlyShare =
        set.keepsRights() && set.verifier().isEmpty() && set.limits().containsKey(Limit.CPU_SHARE);
    if (!isOnlyShare) {
      User before = set.creates() ? newUser(set.name()) : changeable(set.name());
      access = access.with(before.changed(set.verifier(), set.added(), set.removed()));
    }
    access = access.with(access.policies().limiting(existing(set.name()).id(), set.limits()));
    set.roles().forEach(role -> join(set.name(), role, true));
  }

  private void join(String name, String role, boolean isMember) {
    User user = changeable(name);
    access = access.with(user.with(user.roles().changed(changeable(role).id(), isMember)));
  }

  private void resolveRoles(long version) {
    access = access.resolved(version);
    for (User user : access.users()) {
      if (user.roles().since().containsKey(user.id())) {
        throw new SqlException(
            INVALID_GRANT, "role \"%s\" would be a member of itself".formatted(user.name()));
      }
      if (user.roles().since().size() > ROLES_MAX) {
        throw new SqlException(
            SqlState.LIMIT_EXCEEDED,
            "role \"%s\" would belong to over %d roles".formatted(user.name(), ROLES_MAX));
      }
    }
  }

  private void grant(AccessChange.GrantByDefault grant) {
    grant.schemas().forEach(this::requireSchema);
    Policies policies = access.policies();
    for (String creator : grant.creators()) {
      for (String schema :
          grant.schemas().isEmpty() ? List.of(Policies.DefaultGrant.ANY_SCHEMA) : grant.schemas()) {
        for (String user : grant.users()) {
          for (Privilege privilege : grant.privileges()) {
            var one =
                new Policies.DefaultGrant(
                    existing(creator).id(), schema, idOrPublic(user), privilege);
            policies = grant.revokes() ? policies.withoutDefaults(one::equals) : policies.with(one);
            if (policies.defaults().size() > DEFAULTS_MAX) {
              throw new SqlException(
                  SqlState.LIMIT_EXCEEDED,
                  "a cluster may have at most " + DEFAULTS_MAX + " default privileges");
            }
          }
        }
      }
    }
    access = access.with(policies);
  }

  private void protect(AccessChange.Protect protect) {
    requireRelation(protect.view());
    if (catalog.find(protect.view()).orElseThrow().kind() != Relation.Kind.MATERIALIZED_VIEW) {
      throw new SqlException(
          "42809", "\"%s\" is not a materialized view".formatted(protect.view()));
    }
    access = access.with(access.policies().protecting(protect.view(), protect.isProtected()));
  }

  private User newUser(String name) {
    if (name.equals(AccessChange.PUBLIC) || name.startsWith("pg_")) {
      throw new SqlException(RESERVED_NAME, "role name \"%s\" is reserved".formatted(name));
    }
    if (access.user(name).isPresent()) {
      throw new SqlException(DUPLICATE_OBJECT, "role \"%s\" already exists".formatted(name));
    }
    if (access.users().size() >= USERS_MAX) {
      throw new SqlException(
          SqlState.LIMIT_EXCEEDED, "a cluster may have at most " + USERS_MAX + " users");
    }
    return new User(access.nextId(), name, "", Set.of());
  }

  private void drop(String name, boolean ifExists) {
    if (ifExists && access.user(name).isEmpty()) {
      return;
    }
    User user = changeable(name);
    List<String> owned = ownedBy(user);
    if (!owned.isEmpty()) {
      throw new SqlException(
              SqlState.DEPENDENTS_EXIST,
              "role \"%s\" cannot be dropped because some objects depend on it".formatted(name))
          .withDetail(
              "It owns view %s. Drop its views, or use REASSIGN OWNED. ALTER USER ... NOLOGIN shuts it out at once."
                  .formatted(owned.getFirst()));
    }
    for (Schema schema : access.schemas().byName().values()) {
      if (schema.owner() == user.id()) {
        throw new SqlException(
            SqlState.DEPENDENTS_EXIST,
            "role \"%s\" cannot be dropped because it owns schema %s"
                .formatted(name, schema.name()));
      }
    }
    access =
        access
            .without(user)
            .rememberingDropped(name)
            .with(access.schemas().changed(schema -> schema.without(user.id())));
  }

  private void empower(String name, AccessChange.Empower empower) {
    Set<Power> removed = empower.revokes() ? empower.powers() : Set.of();
    access = access.with(changeable(name).changed(Optional.empty(), empower.powers(), removed));
    empower.roles().forEach(role -> join(name, role, !empower.revokes()));
  }

  private void grant(AccessChange.Grant grant) {
    grant.relations().forEach(this::requireRelation);
    requireSchema(grant.schema());
    List<String> relations =
        grant.relations().isEmpty()
            ? catalog.relations().stream()
                .map(Relation::name)
                .filter(name -> access.schemas().schemaOf(name).equals(grant.schema()))
                .toList()
            : grant.relations();
    Set<Privilege> removed = grant.revokes() ? grant.privileges() : Set.of();
    for (String name : grant.users()) {
      long id = idOrPublic(name);
      access =
          access.withRights(
              relations,
              rights ->
                  rights.with(id, EnumSets.changed(rights.of(id), grant.privileges(), removed)));
    }
  }

  private void grant(AccessChange.GrantOnSchemas grant) {
    grant.schemas().forEach(this::requireSchema);
    for (String name : grant.users()) {
      long id = idOrPublic(name);
      access =
          access.with(
              access
                  .schemas()
                  .changed(schema ->
                      grant.schemas().contains(schema.name()) ? schema.after(grant, id) : schema));
    }
  }

  private long idOrPublic(String name) {
    return name.equals(AccessChange.PUBLIC) ? Access.PUBLIC : existing(name).id();
  }

  private void createSchema(AccessChange.CreateSchema create) {
    if (create.ifNotExists() && access.schemas().has(create.name())) {
      return;
    }
    access = access.with(access.schemas().creating(create.name(), existing(create.owner()).id()));
    anyRelationIn(create.name())
        .ifPresent(name -> {
          throw Violations.exists(name)
              .withDetail(
                  "A name in public must not begin with that of a schema and a dot. Rename it first.");
        });
  }

  private void dropSchema(String name, boolean ifExists) {
    if (name.equals(Schemas.PUBLIC)) {
      throw SqlException.notSupported("dropping the schema public");
    }
    if (ifExists && !access.schemas().has(name)) {
      return;
    }
    requireSchema(name);
    anyRelationIn(name)
        .ifPresent(relation -> {
          throw new SqlException(
                  SqlState.DEPENDENTS_EXIST,
                  "cannot drop schema %s because other objects depend on it".formatted(name))
              .withDetail(
                  "%s is in it. Use DROP ... CASCADE to drop the dependent objects too."
                      .formatted(relation));
        });
    access =
        access
            .with(access.schemas().dropping(name))
            .with(access.policies().withoutDefaults(grant -> grant.schema().equals(name)))
            .with(access.comments().with(new Comments.Subject(name, Comments.Subject.SCHEMA), ""));
  }

  private Optional<String> anyRelationIn(String schema) {
    return catalog.relations().stream()
        .map(Relation::name)
        .filter(name -> access.schemas().schemaOf(name).equals(schema))
        .findFirst();
  }

  private void comment(AccessChange.Comment comment) {
    if (comment.subject().isSchema()) {
      requireSchema(comment.subject().name());
    } else {
      requireRelation(comment.subject().name());
    }
    access = access.with(access.comments().with(comment.subject(), comment.text()));
  }

  private void requireSchema(String name) {
    if (!access.schemas().has(name)) {
      throw Schemas.missing(name);
    }
  }

  private void requireRelation(String name) {
    if (catalog.find(name).isEmpty()) {
      throw new SqlException(
          SqlState.UNDEFINED_TABLE, "relation \"%s\" does not exist".formatted(name));
    }
  }

  private void reassign(String name, String standby) {
    long id = existing(standby).id();
    long from = changeable(name).id();
    access =
        access.with(
            access
                .schemas()
                .changed(schema -> schema.owner() == from ? schema.ownedBy(id) : schema));
    access =
        access.withRights(
            ownedBy(changeable(name)),
            rights ->
                new Access.Rights(
                    id,
                    rights.grants(),
                    rights.readsFrom(),
                    rights.writesFrom(),
                    rights.openings()));
  }

  private List<String> ownedBy(User user) {
    return access.relationNames().stream()
        .filter(name -> access.rights(name).owner() == user.id())
        .toList();
  }

  private User existing(String name) {
    return access
        .user(name)
        .orElseThrow(
            () -> new SqlException(UNDEFINED_OBJECT, "role \"%s\" does not exist".formatted(name)));
  }

  private User changeable(String name) {
    if (name.equals(User.ADMIN.name())) {
      throw new SqlException(
              RESERVED_NAME, "role \"%s\" is part of the nodes' credentials".formatted(name))
          .withDetail("`dunlin rotate --password` changes its password.");
    }
    return existing(name);
  }
}
