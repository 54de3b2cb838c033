package dev.dunlin.serve.login;

import dev.dunlin.core.ChangeOp;
import dev.dunlin.core.Changes;
import dev.dunlin.core.RelationId;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.Permissions;
import java.util.List;

/**
 * Keeps a view's rows in error from a subscriber who may not read its tables. A row whose condition
 * has failed stays in the view with its key, and may be one that the view is there to hide.
 */
public final class FailedRows {
  private final Principal principal;
  private final List<RelationId> read;
  private final boolean areHidden;

  /** Call it before the subscription is opened. */
  public FailedRows(Principal principal, Relation relation) {
    this.principal = principal;
    read = List.of(relation.origin());
    areHidden = !principal.readsTablesOf(read);
  }

  public Subscription applyTo(Subscription opened) {
    if (areHidden) {
      opened.hideFailedRows();
    }
    return opened;
  }

  /** Throws if the changes would show such a row, and the right to see it has been revoked. */
  public void check(Changes changes) {
    if (!areHidden && changes.ops().contains(ChangeOp.ERROR) && !principal.readsTablesOf(read)) {
      throw Permissions.denied("to see the view's rows that are in error")
          .withDetail("The right to read one of its tables was revoked. Take a new snapshot.");
    }
  }
}
