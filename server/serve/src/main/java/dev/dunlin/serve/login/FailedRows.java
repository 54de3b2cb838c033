package dev.dunlin.serve.login;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Permissions;
import java.util.List;
import java.util.OptionalLong;

/**
 * Keeps a view's rows in error from a subscriber who may not read its tables. A row whose condition
 * has failed stays in the view with its key, and may be one that the view is there to hide.
 */
public final class FailedRows {
  private final Principal principal;
  private final Relation relation;
  private final List<RelationId> read;
  private final boolean areHidden;

  /** The changes of a replace have rows of the query before it, which a resume has not judged. */
  private final long unjudgedThrough;

  /** Call it before the subscription is opened. */
  public FailedRows(Principal principal, Relation relation, boolean resumes) {
    this.principal = principal;
    this.relation = relation;
    read = List.of(relation.origin());
    OptionalLong from = principal.readsTablesFrom(read);
    areHidden = from.isEmpty();
    unjudgedThrough = resumes ? from.orElse(0) : 0;
  }

  public boolean areHidden() {
    return areHidden;
  }

  /**
   * Whether a query may stand in for the snapshot. A row in error is part of that whatever its
   * hidden cells are, and a query would find only some such rows.
   */
  public boolean allowLookupOf(Relation live, Catalog catalog) {
    return !areHidden
        || !(live instanceof Relation.View view)
        || (catalog.find(view.id()).isPresent()
            && !Faults.mayFail(view, id -> catalog.find(id).orElseThrow()));
  }

  public Subscription applyTo(Subscription opened, Database database, boolean hasSnapshot) {
    if (areHidden && relation instanceof Relation.View view) {
      opened.hideFailedRows();
      return new SoundVersions(opened, database, view, hasSnapshot);
    }
    return opened;
  }

  /** Throws if the changes would show such a row, and the right to see it is gone or not known. */
  public void check(Changes changes) {
    Batch rows = changes.rows();
    if (areHidden || !rows.hasErrors()) {
      return;
    }
    OptionalLong from = principal.readsTablesFrom(read);
    if (from.isEmpty()) {
      throw Permissions.denied("to see the view's rows that are in error")
          .withDetail("The right to read one of its tables was revoked. Take a new snapshot.");
    }
    if (changes.version() < from.getAsLong() || changes.version() <= unjudgedThrough) {
      throw new SqlException(
              SqlState.VERSION_TOO_OLD,
              "version %d has a row in error from before a replace or a grant"
                  .formatted(changes.version()))
          .withDetail("Subscribe again, and start from a snapshot.");
    }
  }
}
