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
      case AccessChange.Comment comment -> draft.comment(comment);
      case AccessChange.Reassign reassign ->
          reassign.users().forEach(name -> draft.reassign(name, reassign.standby()));
    }
    return catalog.level().isAtLeast(Level.V6)
        ? draft.access.dated(catalog.access(), version)
        : draft.access;
  }

  private void set(AccessChange.SetUser set) {
    User before = set.creates() ? newUser(set.name()) : changeable(set.name());
    access = access.with(before.changed(set.verifier(), set.added(), set.removed()));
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
