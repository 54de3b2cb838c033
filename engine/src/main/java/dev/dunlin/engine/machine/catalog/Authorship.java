package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.Level;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Signatures;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.access.Permissions;
import dev.dunlin.plan.access.Power;
import dev.dunlin.plan.access.Privilege;
import dev.dunlin.plan.access.Schemas;
import dev.dunlin.plan.access.User;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Who may make which definition. It is judged where the definition is applied, so no race with a
 * revoke, a drop or another author gets round it.
 */
public final class Authorship {
  private Authorship() {}

  /** Throws an error for the client unless the user with this id may. */
  public static void check(Definition definition, long author, CatalogVersion catalog) {
    User user =
        catalog
            .access()
            .user(author)
            .orElseThrow(() -> Permissions.denied("for a user that was dropped"));
    if (user.has(Power.SUPERUSER)) {
      return;
    }
    Permissions permissions = new Permissions(user, catalog);
    checkRights(definition, permissions, catalog);
    added(definition, catalog).ifPresent(permissions::checkDefaultsGiveNothingAway);
  }

  /** The same, with the limits that only a catalog with no stale names can judge. */
  static void checkWithLimits(Definition definition, long author, CatalogVersion catalog) {
    check(definition, author, catalog);
    if (added(definition, catalog).orElse(null) instanceof Relation.View) {
      new Permissions(catalog.access().user(author).orElseThrow(), catalog).checkHasRoomForView();
    }
  }

  private static Optional<Relation> added(Definition definition, CatalogVersion before) {
    Optional<Relation> defined =
        switch (definition) {
          case Definition.Create create -> Optional.of(create.relation());
          case Definition.Replace replace -> Optional.of(replace.views().getFirst());
          case Definition.ReplacePlain replace -> Optional.of(replace.view());
          default -> Optional.empty();
        };
    return defined.filter(relation -> before.find(relation.name()).isEmpty());
  }

  private static void checkRights(
      Definition definition, Permissions permissions, CatalogVersion catalog) {
    User user = permissions.user();
    switch (definition) {
      case Definition.Create(Relation.Table _, boolean _) ->
          throw Permissions.denied("to create a table");
      case Definition.Create(Relation index, boolean _)
          when index.kind() == Relation.Kind.INDEX -> {
        permissions.checkMayCreate(definition.definedName().orElseThrow());
        permissions.checkOwns(Index.indexedName(index));
      }
      case Definition.Create _ ->
          permissions.checkMayCreate(definition.definedName().orElseThrow());
      case Definition.Replace _, Definition.ReplacePlain _ -> {
        permissions.checkMayCreate(definition.definedName().orElseThrow());
        if (definition instanceof Definition.ReplacePlain replace) {
          // Its body gets their values, of which a refused replace would tell.
          replace
              .readers()
              .forEach(reader -> {
                permissions.checkOwnsDependent(reader.name());
                catalog
                    .find(reader.id())
                    .filter(live -> live.kind() != Relation.Kind.INDEX)
                    .ifPresent(live -> permissions.check(Privilege.SELECT, live));
              });
        }
        definition
            .definedName()
            .flatMap(catalog::find)
            .ifPresent(last -> {
              permissions.checkOwns(last.name());
              // Subscribers can look back across a replace, to what the last query gave.
              permissions.check(Privilege.SELECT, last);
              if (catalog.level().isAtLeast(Level.V6)) {
                permissions.checkGivesNothingAway(
                    definition instanceof Definition.Replace replace
                        ? replace.views().getFirst()
                        : ((Definition.ReplacePlain) definition).view());
              }
            });
      }
      case Definition.Alter _, Definition.ChangeTables _ ->
          throw Permissions.denied("to alter a table");
      case Definition.Migrate(Migration migration) -> {
        if (catalog.find(migration.name()).orElse(null) instanceof Relation.Table) {
          throw Permissions.denied("to alter a table");
        }
        catalog.find(migration.name()).ifPresent(view -> permissions.checkOwns(view.name()));
        Schemas schemas = catalog.access().schemas();
        migration
            .newName()
            .filter(name ->
                catalog.level().isAtLeast(Level.V8)
                    || !schemas.schemaOf(name).equals(schemas.schemaOf(migration.name())))
            .ifPresent(permissions::checkMayCreate);
      }
      case Definition.Restore _ -> throw Permissions.denied("to restore a backup");
      case Definition.ChangeConnector _ -> throw deniedConnectors();
      case Definition.Uncommitted uncommitted -> check(uncommitted.creation(), user.id(), catalog);
      // Each step is checked as it is applied, and only its own session knows a holder.
      case Definition.Batch _, Definition.Prepare _, Definition.Rollback _ -> {}
      case Definition.Drop drop -> checkDrop(drop, permissions, catalog);
      case Definition.ChangeAccess(AccessChange.Comment comment)
          when !comment.subject().isSchema() ->
          permissions.checkOwns(comment.subject().name());
      case Definition.ChangeAccess(AccessChange change) -> {
        if (!(change instanceof AccessChange.SetUser set
            && set.name().equals(user.name())
            && set.keepsRights()
            && set.limits().isEmpty())) {
          throw Permissions.denied("to change users or grants");
        }
      }
    }
  }

  /**
   * Gives a new relation its owner and its default privileges. Only views have owners, so that one
   * who is no longer an administrator keeps no table.
   */
  static CatalogVersion withOwner(
      Definition definition, long author, CatalogVersion before, CatalogVersion after) {
    Access access = after.access();
    Optional<Relation> added = added(definition, before);
    if (added.isPresent() && !(added.get() instanceof Relation.Table)) {
      access = access.owned(added.get().name(), author);
    }
    if (!access.policies().defaults().isEmpty()) {
      for (Relation made : added.map(List::of).orElseGet(() -> unstaged(before, after))) {
        if (Permissions.getsDefaultGrants(made) && StagedName.of(made).isEmpty()) {
          access = access.withDefaultGrants(made.name(), author);
        }
      }
    }
    return access.equals(after.access()) ? after : after.with(access);
  }

  /**
   * The tables that have just got their names, as that of a CREATE TABLE AS does when it is full.
   */
  private static List<Relation> unstaged(CatalogVersion before, CatalogVersion after) {
    return before.tables().stream()
        .filter(relation -> StagedName.of(relation).isPresent())
        .flatMap(staged -> after.find(staged.id()).stream())
        .toList();
  }

  /** A definition takes the numbers of its views when it is logged, long before they are live. */
  static CatalogVersion signed(Command.Define define, CatalogVersion before, CatalogVersion after) {
    if (!after.level().isAtLeast(Level.V9) || define.definition().viewsToBuild().isEmpty()) {
      return after;
    }
    String author = before.access().user(define.author()).orElseThrow().name();
    return after.with(
        after
            .signatures()
            .with(
                before.lastNumber(),
                after.lastNumber(),
                new Signatures.Signature(author, define.micros())));
  }

  static CatalogVersion withoutOldSignatures(CatalogVersion catalog, List<ViewChange> waiting) {
    Set<RelationId> known = new HashSet<>();
    waiting.forEach(change -> change.views().forEach(view -> known.add(view.id())));
    for (Relation relation : catalog.relations()) {
      catalog.queryVersions(relation).entries().forEach(entry -> known.add(entry.id()));
    }
    return catalog.with(catalog.signatures().keeping(known::contains));
  }

  /** A view that is being built is not in the catalog yet, so {@link CatalogEdit} checks that. */
  private static void checkDrop(
      Definition.Drop drop, Permissions permissions, CatalogVersion catalog) {
    List<String> live =
        drop.names().stream().filter(name -> catalog.find(name).isPresent()).toList();
    live.forEach(permissions::checkOwns);
    List<Relation> dropped =
        Drops.resolve(
            new Definition.Drop(live, drop.kind(), drop.ifExists(), drop.cascade()), catalog);
    dropped.forEach(relation -> permissions.checkOwnsDependent(relation.name()));
    if (!Drops.connectorsLeft(dropped, drop.cascade(), catalog).equals(catalog.connectors())) {
      throw deniedConnectors();
    }
  }

  private static SqlException deniedConnectors() {
    return Permissions.denied("to change a source or sink");
  }
}
