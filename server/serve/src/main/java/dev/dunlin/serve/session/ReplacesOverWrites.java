package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.engine.build.ReplaceChecks;
import dev.dunlin.engine.rules.DraftCatalog;
import dev.dunlin.operators.ErrorCount;
import dev.dunlin.operators.Faults;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CommitScope;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.QueryVersions;
import dev.dunlin.plan.Relation;
import java.io.IOException;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Does the work of {@link ReplaceChecks} for a commit that also writes to what a replaced view
 * reads. Only its session has those rows before the decision.
 *
 * @param saved the cluster's catalog
 * @param draft the transaction's
 */
record ReplacesOverWrites(Session session, Catalog saved, Catalog draft) {
  /** Throws if a replace would turn a working view into errors. */
  CommitScope check(CommitScope scope) throws IOException {
    List<Relation.View> views =
        draft.relations().stream()
            .filter(view -> DraftCatalog.isDraft(view.id()) && view.queryVersion() > 1)
            .map(Relation.View.class::cast)
            .filter(view -> Faults.mayFail(view, this::find))
            .toList();
    Set<RelationId> read = new HashSet<>();
    views.forEach(view -> draft.addWithInputs(view.id(), read));
    if (Collections.disjoint(read, scope.written())) {
      return scope;
    }
    for (Relation.View view : views) {
      ErrorCount after;
      try {
        after = countAfter(view);
      } catch (SqlException error) {
        if (List.of(SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(error.state())) {
          // It is too large for a one-off query, so only its backfill can be judged.
          return scope;
        }
        throw error;
      }
      if (after.errorRows() > 0
          && countBefore(view).filter(before -> ReplaceChecks.breaks(before, after)).isPresent()) {
        throw ReplaceChecks.refusal(view, after);
      }
    }
    return scope.withCheckedViews();
  }

  private ErrorCount countAfter(Relation.View view) throws IOException {
    Query own =
        session
            .deferred()
            .overlaid(new Query(view.scan(), view.fields(), List.of(), 0, Long.MAX_VALUE));
    Query count = ErrorCount.query(Faults.carry(own.rows(), this::find, view.key()));
    Query overlaid =
        new Query(count.rows(), count.fields(), List.of(), 0, Long.MAX_VALUE, own.overlays());
    return ErrorCount.of(
        new Reads(session).readForTransaction(overlaid.keepingErrors(), true).rows());
  }

  /** Empty if the live version is suspended, and so has nothing to lose. */
  private Optional<ErrorCount> countBefore(Relation.View view) throws IOException {
    List<QueryVersions.Entry> versions = draft.queryVersions(view).entries();
    Relation.View live =
        (Relation.View) saved.find(versions.get(versions.size() - 2).id()).orElseThrow();
    if (session.database().viewStates().stream()
        .anyMatch(
            state -> state instanceof ViewState.Suspended && state.view().id().equals(live.id()))) {
      return Optional.empty();
    }
    return Optional.of(
        ErrorCount.of(new Reads(session).readForTransaction(ErrorCount.query(live), true).rows()));
  }

  private Relation find(RelationId id) {
    return draft.find(id).orElseThrow();
  }
}
