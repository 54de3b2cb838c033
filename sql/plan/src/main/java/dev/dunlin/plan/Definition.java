package dev.dunlin.plan;

import dev.dunlin.core.RelationId;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.plan.connect.ConnectorChange;
import java.util.List;
import java.util.Optional;

/** A change to the catalog. It is logged like any input, and checked when it is applied. */
public sealed interface Definition {
  /** The materialized views that must be built before it is made. */
  default List<Relation.View> viewsToBuild() {
    return switch (this) {
      case Create(Relation.View view, boolean _) -> List.of(view);
      case Replace replace -> replace.views();
      case ReplacePlain replace -> replace.readers();
      case Migrate(Migration migration) -> migration.dependents().views();
      case Uncommitted uncommitted -> uncommitted.creation().viewsToBuild();
      case Prepare(Batch batch) ->
          batch.steps().stream().flatMap(step -> step.viewsToBuild().stream()).toList();
      default -> List.of();
    };
  }

  /** Whether it changes another relation together with rebuilt views, as only a commit can. */
  default boolean needsPreparedCommit() {
    return (this instanceof Migrate || this instanceof ReplacePlain) && !viewsToBuild().isEmpty();
  }

  /** The name of the relation that it creates or replaces. */
  default Optional<String> definedName() {
    return switch (this) {
      case Create create -> Optional.of(create.relation().name());
      case Replace replace -> Optional.of(replace.views().getFirst().name());
      case ReplacePlain replace -> Optional.of(replace.view().name());
      case Uncommitted uncommitted -> uncommitted.creation().definedName();
      default -> Optional.empty();
    };
  }

  /** The relation's id is {@link Relation#UNASSIGNED}. */
  record Create(Relation relation, boolean ifNotExists) implements Definition {}

  /**
   * CREATE OR REPLACE MATERIALIZED VIEW: the view, and then all that read it, oldest first. Each
   * has the id of the version that it replaces, by which the later ones read it. A view that is new
   * has {@link Relation#UNASSIGNED}.
   *
   * @param plainReaders the plain views that read any of them, and were found to fit the new ones
   */
  record Replace(List<Relation.View> views, List<RelationId> plainReaders) implements Definition {}

  /**
   * CREATE OR REPLACE VIEW or FUNCTION. One with readers must be a step of a {@linkplain Prepare
   * prepared} commit.
   *
   * @param readers new versions of the materialized views over it, as in {@link Replace}. They know
   *     it by the id of the one that it replaces
   */
  record ReplacePlain(Relation.PlainView view, List<Relation.View> readers) implements Definition {
    public ReplacePlain(Relation.PlainView view) {
      this(view, List.of());
    }
  }

  /** ALTER TABLE: all of the actions, or none. */
  record Alter(String table, boolean ifExists, List<Alteration> actions) implements Definition {}

  /** One that has views to build must be a step of a {@linkplain Prepare prepared} commit. */
  record Migrate(Migration migration) implements Definition {}

  /** A statement on users or grants. */
  record ChangeAccess(AccessChange change) implements Definition {}

  /** A statement on a source or sink. */
  record ChangeConnector(ConnectorChange change) implements Definition {}

  /** A step of {@code dunlin restore}. No statement gives one. */
  record Restore(RestoreStep step) implements Definition {}

  /**
   * Creates a relation in a transaction. It has its name and is built, but no other session sees it
   * until a {@link Batch} keeps it. Once its holder is released or has ended, it is rolled back.
   */
  record Uncommitted(Definition creation, StagedName holder) implements Definition {}

  /** Drops the {@link Uncommitted} relations of these holders, and what they have prepared. */
  record Rollback(List<StagedName> holders) implements Definition {}

  /**
   * What a commit does to the catalog, all or none, in the order of these components.
   *
   * @param kept the holders of its {@link Uncommitted} relations
   * @param draftNumbers for each step, the number of the first relation that it made in its
   *     session's draft of the catalog. Later steps name it by that
   * @param preparation the holder of its {@link Prepare}, without which no step may need a build
   * @param stages commits those of a large write, whoever the author is
   */
  record Batch(
      List<StagedName> kept,
      List<Definition> steps,
      List<Integer> draftNumbers,
      Optional<StagedName> preparation,
      List<ChangeTables.Altered> stages,
      CommitScope scope)
      implements Definition {
    public static final Batch EMPTY =
        new Batch(List.of(), List.of(), List.of(), Optional.empty(), List.of());

    public Batch(
        List<StagedName> kept,
        List<Definition> steps,
        List<Integer> draftNumbers,
        Optional<StagedName> preparation,
        List<ChangeTables.Altered> stages) {
      this(kept, steps, draftNumbers, preparation, stages, CommitScope.NONE);
    }

    public Batch withStages(List<ChangeTables.Altered> others) {
      return new Batch(kept, steps, draftNumbers, preparation, others, scope);
    }
  }

  /**
   * Gets the shards ready for a batch, and shows no client any of it. They build the materialized
   * views that it will leave, and keep them up to date. They also take rows with the columns that
   * it adds. All that is undone once its holder is released or has ended.
   */
  record Prepare(Batch batch) implements Definition {}

  /** Drops all of the relations, or none. */
  record Drop(List<String> names, Relation.Kind kind, boolean ifExists, boolean cascade)
      implements Definition {}

  /**
   * Changes tables: the drops and then the alterations, all or none. It goes by ids, so it never
   * takes a newer table that has the name of the one it meant.
   */
  record ChangeTables(List<Dropped> drops, List<Altered> alters) implements Definition {
    /** A table that is gone already is passed over. */
    public record Dropped(RelationId table, boolean cascade) {}

    public record Altered(RelationId table, List<Alteration> actions) {}
  }
}
