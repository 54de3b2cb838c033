package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.machine.shard.Conflicts;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.CommitScope;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.Violations;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.rows.transaction.PendingDefinitions;
import dev.dunlin.rows.transaction.TableReads;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a transaction's definitions at its commit, in one decision with its writes. A decision
 * cannot wait for a backfill, or hold rows that are wider than their table. So a commit with either
 * is first {@linkplain Definition.Prepare prepared}, which changes nothing that a client can see.
 */
final class DefinitionCommit {
  private final Session session;
  private final PendingDefinitions pending;
  private final Supplier<Optional<Ticket>> tickets;

  /** Rows are sent only once: their client decides what follows a conflict. */
  private boolean hasSentRows;

  DefinitionCommit(
      Session session, PendingDefinitions pending, Supplier<Optional<Ticket>> tickets) {
    this.session = session;
    this.pending = pending;
    this.tickets = tickets;
  }

  /**
   * Makes them all, or none. As a lone definition does, it waits for any other that is in its way,
   * and its views are then bound again.
   *
   * @param written the tables that the transaction has rows for
   * @param saveRows saves those, together with the definitions
   */
  void run(
      Set<RelationId> written,
      TableReads reads,
      Consumer<Optional<Database.TableChanges>> saveRows) {
    session.startTimeout();
    try (ViewPauses pauses = new ViewPauses(session)) {
      for (int attempt = 0; ; attempt++) {
        try {
          CommitScope scope = CommitScope.NONE;
          boolean needsPreparing = false;
          if (pending.stepCount() > 0) {
            Catalog whole = Catalogs.confirmed(session.database());
            scope = pending.scope(written, reads, whole);
            if (replaces(whole).check(scope.written())) {
              scope = scope.withCheckedViews();
            }
            needsPreparing = pending.needsPreparing(scope, whole);
          }
          tryOnce(
              scope,
              needsPreparing,
              !written.isEmpty() || !scope.unchangedSince().isEmpty(),
              saveRows);
          return;
        } catch (SqlException error) {
          if (!error.state().equals(SqlState.OUTDATED_PLAN) || Conflicts.isConflict(error)) {
            throw error;
          }
          if (hasSentRows) {
            // The statement that has caused this commit would else be run again, with nothing to
            // commit.
            throw Violations.conflict(error.getMessage());
          }
          session.deferred().definitions().checkMayWaitAgain(error, attempt);
          pending.steps().forEach(step -> pauses.noteLost(step.definition()));
        }
        Catalogs.awaitChange(session, attempt);
      }
    } catch (IOException gone) {
      throw new SqlException(SqlState.CANCELED, "the client has gone: " + gone);
    }
  }

  private ReplacesOverWrites replaces(Catalog whole) {
    return new ReplacesOverWrites(session, whole, pending.visible(whole), pending.replacedViews());
  }

  private void tryOnce(
      CommitScope scope,
      boolean needsPreparing,
      boolean hasRows,
      Consumer<Optional<Database.TableChanges>> saveRows)
      throws IOException {
    Optional<StagedName> holder =
        needsPreparing ? Optional.of(session.database().stagedNames().take()) : Optional.empty();
    Definition.Batch batch = pending.batch(holder, scope);
    try {
      if (holder.isPresent()) {
        prepare(batch);
        // Others may have saved a bad row during the backfill.
        if (scope.hasCheckedViews()
            && !replaces(Catalogs.confirmed(session.database())).check(scope.written())) {
          throw new SqlException(SqlState.OUTDATED_PLAN, "its views must be judged anew");
        }
        batch = boundAgain(batch);
      }
      Definition.Batch last = batch;
      pending.deciding(() -> decide(last, hasRows, saveRows));
    } catch (SqlException | IOException error) {
      session.deferred().definitions().rollBack(holder.stream().toList());
      throw error;
    } finally {
      holder.ifPresent(session.database().stagedNames()::release);
    }
  }

  /**
   * Others' definitions during a backfill may have outdated its steps. As long as those come to the
   * same queries when they are bound again, the backfill still serves.
   */
  private Definition.Batch boundAgain(Definition.Batch prepared) {
    var _ = pending.visible(Catalogs.confirmed(session.database()));
    Definition.Batch again = pending.batch(prepared.preparation(), prepared.scope());
    return builtFor(again).equals(builtFor(prepared)) ? again : prepared;
  }

  private static List<List<Object>> builtFor(Definition.Batch batch) {
    return batch.steps().stream()
        .flatMap(step -> step.viewsToBuild().stream())
        .map(view -> List.<Object>of(view.name(), view.fields(), view.key(), view.query()))
        .toList();
  }

  private void prepare(Definition.Batch batch) {
    try {
      var _ = make(new Definition.Prepare(batch), Optional.empty());
    } catch (SqlException error) {
      // No decision will follow, so the transaction's outcome is known.
      throw error.state().equals(SqlState.OUTCOME_UNKNOWN)
          ? new SqlException(
              SqlState.UNAVAILABLE, "the cluster is not available, and nothing was saved")
          : error;
    }
  }

  private void decide(
      Definition.Batch batch, boolean hasRows, Consumer<Optional<Database.TableChanges>> saveRows) {
    List<AccessChange> accessChanges = accessChanges(batch).toList();
    accessChanges.forEach(session.principal()::expectChange);
    if (!hasRows) {
      session.versions().wrote(make(batch, tickets.get()).version());
      session.transaction().noteWrite();
    }
    hasSentRows = true;
    saveRows.accept(
        Optional.of(new Database.TableChanges(batch, session.principal().id()))
            .filter(_ -> hasRows));
    accessChanges.forEach(session.principal()::noteChange);
    batch.kept().forEach(pending::release);
    batch.steps().forEach(_ -> pending.remove(0));
    Writes.awaitHistories(session, batch.steps());
  }

  private Database.Defined make(Definition definition, Optional<Ticket> ticket) {
    return new PendingDefinition(session, definition, ticket).awaitWithoutClient();
  }

  private static Stream<AccessChange> accessChanges(Definition.Batch batch) {
    return batch.steps().stream()
        .flatMap(step ->
            step instanceof Definition.ChangeAccess(AccessChange change)
                ? Stream.of(change)
                : Stream.empty());
  }
}
