package dev.dunlin.engine.machine.catalog;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.dataflow.SharedPlanner;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Migration;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * The catalog as one transaction sees it: with the definitions that wait for its commit, and
 * without the relations that others have yet to commit. Immutable.
 */
public final class DraftCatalog {
  /** A relation that exists only in a draft has this number or a higher one. No shard knows it. */
  public static final int FIRST_NUMBER = 1 << 30;

  private final CatalogVersion catalog;
  private final Predicate<String> isBuilding;

  private DraftCatalog(CatalogVersion catalog, Predicate<String> isBuilding) {
    this.catalog = catalog;
    this.isBuilding = isBuilding;
  }

  /**
   * The draft of a transaction that has no step yet.
   *
   * @param whole a node's own catalog
   * @param own the holders of the relations that the transaction has created
   * @param isBuilding whether a view of some name is being built, and has no live version
   */
  public static DraftCatalog of(Catalog whole, Set<StagedName> own, Predicate<String> isBuilding) {
    return new DraftCatalog(((CatalogVersion) whole).committedOrHeldBy(own), isBuilding);
  }

  public static boolean isDraft(RelationId id) {
    return id.number() >= FIRST_NUMBER;
  }

  public Catalog catalog() {
    return catalog;
  }

  /** The number that a relation would get next. */
  public int nextNumber() {
    return catalog.lastNumber() + 1;
  }

  /**
   * Checks a definition as the cluster would, and gives what it leaves. That is this very draft if
   * it has nothing to do. A view counts as built.
   *
   * @param firstNumber for the relations that it makes
   */
  public DraftCatalog after(Definition definition, long author, int firstNumber, long version) {
    CatalogEdit edit = new CatalogEdit(catalog.numberingFrom(firstNumber), new Builds(), version);
    return edit.apply(definition, author) ? new DraftCatalog(edit.catalog(), isBuilding) : this;
  }

  /** Throws if the engine could not run the views of a definition that fits this draft. */
  public void vet(Definition definition, int firstNumber) {
    if (!definition.viewsToBuild().isEmpty()) {
      CatalogVersion numbers = catalog.numberingFrom(firstNumber);
      ViewVetting.check(
          switch (definition) {
            case Definition.Migrate(Migration migration) -> ViewChange.of(migration, numbers);
            case Definition.ReplacePlain replace -> ViewChange.of(replace, numbers);
            default -> ViewChange.of(definition.viewsToBuild(), numbers);
          },
          numbers,
          new SharedPlanner().plan());
    }
  }

  /** Throws if the live plan could not take the views that a commit has to build. */
  public static void vet(Definition.Prepare prepare, long author, EpochCatalog live) {
    DraftCatalog draft = new DraftCatalog(live.catalog(), _ -> false);
    CatalogEdit edit = new CatalogEdit(live.catalog(), draft.new Builds(), Long.MAX_VALUE);
    try {
      var _ = edit.apply(prepare, author);
    } catch (SqlException _) {
      // This node's catalog may be behind, so the log decides what becomes of it.
      return;
    }
    edit.toPrepare.ifPresent(change -> ViewVetting.check(change, edit.catalog(), live.plan()));
  }

  private final class Builds implements CatalogEdit.Builds {
    @Override
    public boolean creates(String name) {
      return isBuilding.test(name);
    }

    /** The commit waits for any build that is in its way by then. */
    @Override
    public void checkNameIsFree(String name, Optional<StagedName> own) {}

    @Override
    public void checkNoneMentions(Relation relation, Optional<StagedName> own) {}
  }
}
