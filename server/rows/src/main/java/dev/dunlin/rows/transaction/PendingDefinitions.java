package dev.dunlin.rows.transaction;

import dev.dunlin.core.Lists;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.catalog.DraftCatalog;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.Alteration;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CommitScope;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Index;
import dev.dunlin.plan.NamedObject;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.Rels;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.Access;
import dev.dunlin.plan.access.AccessChange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions of one transaction: the relations that it has created as {@link
 * Definition.Uncommitted}, and the steps that wait for its commit. The session sees a {@link
 * DraftCatalog} with both, which is worked out again whenever the cluster's catalog changes.
 */
public final class PendingDefinitions {
  /**
   * One definition that waits.
   *
   * @param firstNumber of the relations that it makes in the draft
   * @param binder binds a view's statement again, by another catalog
   * @param widened the table to which it adds columns, as that was before
   * @param staged the name that the table which it renames has until then
   * @param names what its names stood for when it ran
   */
  public record Step(
      Definition definition,
      int firstNumber,
      Function<Catalog, Definition> binder,
      Optional<Relation.Table> widened,
      Optional<StagedName> staged,
      List<CommitScope.Name> names) {
    private boolean canBeBoundAgain() {
      return definition.definedName().isPresent() || definition instanceof Definition.Migrate;
    }

    private Stream<Definition.ChangeTables.Altered> alters() {
      return definition instanceof Definition.ChangeTables change
          ? change.alters().stream()
          : Stream.empty();
    }

    private boolean givesName(String name) {
      return definition.definedName().filter(name::equals).isPresent()
          || (definition instanceof Definition.Migrate migrate
              && migrate.migration().newName().equals(Optional.of(name)))
          || alters().anyMatch(alter -> alter.actions().contains(new Alteration.Rename(name)));
    }
  }

  private final Database database;
  private final LongSupplier author;
  private final List<Step> steps = new ArrayList<>();

  /** The names of its uncommitted relations, by holder. */
  private final SequencedMap<StagedName, String> created = new LinkedHashMap<>();

  /** Those holders whose relations have been made. */
  private final Set<StagedName> made = new HashSet<>();

  private boolean isDeciding;

  /** No number is used twice, so a plan that was bound by an older draft cannot be misread. */
  private int nextNumber = DraftCatalog.FIRST_NUMBER;

  private @Nullable Catalog draftedFrom;
  private @Nullable DraftCatalog draft;

  /** A view's plan rests on what its owner may read. */
  private Access boundWith = Access.NONE;

  public PendingDefinitions(Database database, LongSupplier author) {
    this.database = database;
    this.author = author;
  }

  public List<Step> steps() {
    return List.copyOf(steps);
  }

  public int stepCount() {
    return steps.size();
  }

  public List<StagedName> holders() {
    return List.copyOf(created.keySet());
  }

  public List<String> createdNames() {
    return List.copyOf(created.values());
  }

  /** Whether it has created a table, and cannot have changed that, its grants or indexes since. */
  public boolean isAsCreated(String table, Catalog whole) {
    Optional<RelationId> id = visible(whole).find(table).map(Relation::id);
    return created.containsValue(table)
        && id.equals(beforeSteps(whole).find(table).map(Relation::id))
        && created.values().stream()
            .flatMap(name -> visible(whole).find(name).stream())
            .noneMatch(other ->
                other.kind() == Relation.Kind.INDEX && Index.indexedName(other).equals(table))
        && steps.stream()
            .allMatch(step ->
                step.definition() instanceof Definition.ChangeTables
                    && step.alters().noneMatch(alter -> id.equals(Optional.of(alter.table()))));
  }

  public int holderCount() {
    return created.size();
  }

  /** Throws if a step no longer fits the cluster's catalog, so that the commit would fail. */
  public Catalog visible(Catalog whole) {
    return steps.isEmpty() && created.isEmpty() ? whole.committed() : draftOf(whole).catalog();
  }

  /** With the transaction's uncommitted relations, and none of its steps. */
  private Catalog beforeSteps(Catalog whole) {
    return start(whole).catalog();
  }

  /** Whether a definition makes a new relation, and would be the same with no step before it. */
  public boolean isIndependent(Definition definition, Catalog whole) {
    String name = definition.definedName().orElseThrow();
    Catalog visible = visible(whole);
    Catalog saved = beforeSteps(whole);
    return visible.find(name).isEmpty()
        && saved.find(name).isEmpty()
        && (saved.migrations().count() == visible.migrations().count()
            || inputsOf(definition).findAny().isEmpty())
        && saved.access().schemas().holding(name).equals(visible.access().schemas().holding(name))
        && steps.stream().noneMatch(step -> step.givesName(name))
        && inputsOf(definition)
            .allMatch(input ->
                !DraftCatalog.isDraft(input) && saved.find(input).equals(visible.find(input)));
  }

  /** What the view that a definition names is made from. */
  private static Stream<RelationId> inputsOf(Definition definition) {
    return switch (definition) {
      case Definition.Create(Relation.PlainView view, boolean _) -> idsOf(view.inputs());
      case Definition.ReplacePlain replace -> idsOf(replace.view().inputs());
      default ->
          definition.viewsToBuild().stream()
              .limit(1)
              .flatMap(view ->
                  Stream.concat(
                      idsOf(view.text().inputs()),
                      Lists.concat(view.plainViews(), Rels.relations(view.query())).stream()));
    };
  }

  private static Stream<RelationId> idsOf(List<Relation.PlainView.Input> inputs) {
    return inputs.stream().map(Relation.PlainView.Input::id);
  }

  /** Gives the holder for a relation that is about to be created. */
  public StagedName hold(String name) {
    StagedName holder = database.stagedNames().take();
    created.put(holder, name);
    return holder;
  }

  public void noteMade(StagedName holder) {
    made.add(holder);
    draftedFrom = null;
  }

  /** Runs the commit, during which its relations cease to be held. */
  public void deciding(Runnable commit) {
    isDeciding = true;
    try {
      commit.run();
    } finally {
      isDeciding = false;
    }
  }

  /** The node drops its relation, unless that has been committed. */
  public void release(StagedName holder) {
    created.remove(holder);
    made.remove(holder);
    database.stagedNames().release(holder);
    draftedFrom = null;
  }

  /**
   * Throws what the definition would. Returns false, and keeps nothing, if it has nothing to do.
   */
  public boolean add(Definition bound, Function<Catalog, Definition> binder, Catalog whole) {
    DraftCatalog before = draftOf(whole);
    // The steps that it reads may just have been bound again, under new numbers.
    Definition definition =
        inputsOf(bound)
                .anyMatch(id -> DraftCatalog.isDraft(id) && before.catalog().find(id).isEmpty())
            ? binder.apply(before.catalog())
            : bound;
    DraftCatalog after = after(before, definition, nextNumber, whole);
    if (after.equals(before)) {
      return false;
    }
    before.vet(definition, nextNumber);
    Optional<Relation.Table> widened = widenedBy(definition, before.catalog(), after.catalog());
    pinned(definition, before.catalog(), widened)
        .ifPresent(pinned ->
            steps.add(
                new Step(
                    pinned,
                    nextNumber,
                    binder,
                    widened,
                    Optional.empty(),
                    Stream.of(definition, pinned)
                        .flatMap(form -> NamedObject.allIn(form, before.catalog()).stream())
                        .distinct()
                        .map(object -> CommitScope.Name.of(object, whole))
                        .toList())));
    nextNumber = after.nextNumber();
    draft = after;
    return true;
  }

  /** Has the commit give a staged table its name. */
  public void addRenaming(Definition renaming, StagedName staged) {
    steps.add(
        new Step(
            renaming, nextNumber, _ -> renaming, Optional.empty(), Optional.of(staged), List.of()));
    draftedFrom = null;
  }

  /** For a step that has been made, or is undone. The node drops a table that is still staged. */
  public void remove(int place) {
    steps.remove(place).staged().ifPresent(database.stagedNames()::release);
    draftedFrom = null;
  }

  /** What its commit rests on. Throws as {@link #visible} does. */
  public CommitScope scope(Set<RelationId> written, TableReads reads, Catalog whole) {
    Catalog visible = visible(whole);
    return new CommitScope(
        steps.stream().flatMap(step -> step.names().stream()).distinct().toList(),
        reads.endedBetween(whole.committed(), visible),
        written.stream().sorted().toList(),
        false);
  }

  /**
   * Whether its commit builds a view, or has rows for a table to which it adds columns, or under a
   * view that it ends.
   */
  public boolean needsPreparing(CommitScope scope, Catalog whole) {
    return steps.stream().anyMatch(step -> !step.definition().viewsToBuild().isEmpty())
        || savedWidths().keySet().stream().anyMatch(scope.written()::contains)
        || !scope.tablesToHide(beforeSteps(whole), visible(whole)).isEmpty();
  }

  public Definition.Batch batch(Optional<StagedName> preparation, CommitScope scope) {
    return new Definition.Batch(
        holders(),
        steps.stream().map(Step::definition).toList(),
        steps.stream().map(Step::firstNumber).toList(),
        preparation,
        List.of(),
        scope);
  }

  /** The materialized views that it replaces, and those over them, by the names that it leaves. */
  public Set<String> replacedViews() {
    Set<String> names = new HashSet<>();
    for (Step step : steps) {
      if (step.definition() instanceof Definition.Replace
          || step.definition() instanceof Definition.ReplacePlain) {
        step.definition().viewsToBuild().forEach(view -> names.add(view.name()));
      } else if (step.definition() instanceof Definition.Migrate migrate
          && migrate.migration().newName().isPresent()
          && names.remove(migrate.migration().name())) {
        names.add(migrate.migration().newName().get());
      }
    }
    return names;
  }

  public boolean rebuildsViewsOver(RelationId table) {
    return steps.stream()
        .anyMatch(step ->
            step.definition() instanceof Definition.Migrate migrate
                && migrate.migration().origin().equals(table)
                && !migrate.viewsToBuild().isEmpty());
  }

  public boolean drops(RelationId table) {
    return steps.stream()
        .anyMatch(step ->
            step.definition() instanceof Definition.ChangeTables change
                && change.drops().stream().anyMatch(drop -> drop.table().equals(table)));
  }

  /** For each table that is to gain columns, how many its shards know. */
  public Map<RelationId, Integer> savedWidths() {
    Map<RelationId, Integer> widths = new HashMap<>();
    for (Step step : steps) {
      step.widened().ifPresent(table -> widths.putIfAbsent(table.id(), table.fields().size()));
    }
    return widths;
  }

  private static Optional<Relation.Table> widenedBy(
      Definition definition, Catalog before, Catalog after) {
    if (!(definition instanceof Definition.Alter alter)) {
      return Optional.empty();
    }
    int width = after.find(alter.table()).orElseThrow().fields().size();
    return before
        .find(alter.table())
        .map(Relation.Table.class::cast)
        .filter(table -> table.fields().size() < width && !DraftCatalog.isDraft(table.id()));
  }

  /** A form that means at the commit what it does now, whatever is created or dropped meanwhile. */
  private static Optional<Definition> pinned(
      Definition definition, Catalog catalog, Optional<Relation.Table> widened) {
    if (definition instanceof Definition.ChangeAccess(AccessChange.Grant grant)
        && grant.relations().isEmpty()) {
      List<String> all =
          catalog.relations().stream()
              .filter(relation -> StagedName.of(relation).isEmpty())
              .map(Relation::name)
              .filter(name -> catalog.access().schemas().schemaOf(name).equals(grant.schema()))
              .toList();
      return Optional.<Definition>of(
              new Definition.ChangeAccess(
                  new AccessChange.Grant(grant.revokes(), grant.privileges(), all, grant.users())))
          .filter(_ -> !all.isEmpty());
    }
    return Optional.of(
        switch (definition) {
          case Definition.Drop drop -> pinned(drop, catalog);
          case Definition.Alter alter -> pinned(alter, catalog, widened);
          default -> definition;
        });
  }

  private static Definition pinned(Definition.Drop drop, Catalog catalog) {
    List<Relation> found =
        drop.names().stream().flatMap(name -> catalog.find(name).stream()).toList();
    if (drop.kind() == Relation.Kind.TABLE
        && found.stream().map(Relation::id).noneMatch(DraftCatalog::isDraft)) {
      return new Definition.ChangeTables(
          found.stream()
              .map(table -> new Definition.ChangeTables.Dropped(table.id(), drop.cascade()))
              .toList(),
          List.of());
    }
    // A name that was free may be given to a later relation of this transaction.
    List<String> names =
        found.isEmpty() ? drop.names() : found.stream().map(Relation::name).toList();
    return new Definition.Drop(names, drop.kind(), true, drop.cascade());
  }

  private static Definition pinned(
      Definition.Alter alter, Catalog catalog, Optional<Relation.Table> widened) {
    RelationId table = catalog.find(alter.table()).orElseThrow().id();
    List<Alteration> expected =
        widened.<Alteration>map(was -> new Alteration.ExpectWidth(was.fields().size())).stream()
            .toList();
    return DraftCatalog.isDraft(table)
        ? alter
        : new Definition.ChangeTables(
            List.of(),
            List.of(
                new Definition.ChangeTables.Altered(
                    table, Lists.concat(expected, alter.actions()))));
  }

  private DraftCatalog start(Catalog whole) {
    return DraftCatalog.of(
        whole,
        created.keySet(),
        name ->
            whole.find(name).isEmpty()
                && database.viewStates().stream()
                    .anyMatch(state -> state.view().name().equals(name)));
  }

  @SuppressWarnings("ReferenceEquality") // A catalog is the same object until it changes.
  private DraftCatalog draftOf(Catalog whole) {
    if (draft == null || draftedFrom != whole) {
      checkNoneIsLost();
      try {
        draft = withSteps(whole, !whole.access().equals(boundWith));
      } catch (SqlException error) {
        // Binding the running statement again would not help.
        throw (error.state().equals(SqlState.OUTDATED_PLAN) && !Conflicts.isConflict(error)
                ? Violations.conflict(error.getMessage())
                : error)
            .withContext("an earlier definition of this transaction");
      }
      draftedFrom = whole;
      boundWith = whole.access();
    }
    return draft;
  }

  /**
   * Other nodes drop the uncommitted relations of one that stops serving, even for a moment. Their
   * names must not then come to mean something else.
   */
  private void checkNoneIsLost() {
    if (isDeciding || !(database.catalog() instanceof CatalogVersion now)) {
      return;
    }
    if (!Set.copyOf(now.holders()).containsAll(made)
        || steps.stream()
            .flatMap(step -> step.staged().stream())
            .anyMatch(staged -> now.find(staged.text()).isEmpty())) {
      throw new SqlException(
              SqlState.UNAVAILABLE,
              "this node was out of service, and the cluster has dropped what this transaction had created")
          .withDetail("Run the transaction again.");
    }
  }

  /** Once one view has had to be bound again, those after it need the new numbers. */
  private DraftCatalog withSteps(Catalog whole, boolean hasOtherRights) {
    DraftCatalog next = start(whole);
    boolean isRebinding = hasOtherRights;
    for (int place = 0; place < steps.size(); place++) {
      Step step = steps.get(place);
      step.names().forEach(name -> name.check(whole));
      if (!(isRebinding && step.canBeBoundAgain())) {
        try {
          next = after(next, step.definition(), step.firstNumber(), whole);
          continue;
        } catch (SqlException error) {
          if (!step.canBeBoundAgain()) {
            throw error;
          }
        }
      }
      isRebinding = true;
      Definition again = step.binder().apply(next.catalog());
      for (NamedObject object : NamedObject.allIn(again, next.catalog())) {
        // Its text may find what it did not at first: by IF EXISTS, or earlier on the search path.
        CommitScope.Name name = CommitScope.Name.of(object, whole);
        if (!step.names().contains(name)) {
          throw name.conflict();
        }
      }
      steps.set(
          place,
          new Step(again, nextNumber, step.binder(), step.widened(), step.staged(), step.names()));
      next = after(next, again, nextNumber, whole);
      nextNumber = Math.max(nextNumber, next.nextNumber());
    }
    return next;
  }

  private DraftCatalog after(
      DraftCatalog before, Definition definition, int firstNumber, Catalog whole) {
    if (before.catalog().migrations().count() > whole.migrations().count()) {
      before.catalog().migrations().checkAllWereSeenBy(definition);
    }
    long epoch = before.catalog().numbering().firstEpochFrom(database.status().version());
    return before.after(definition, author.getAsLong(), firstNumber, epoch);
  }
}
