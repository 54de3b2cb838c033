package dev.dunlin.serve.session;

import dev.dunlin.core.RelationId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.shard.Conflicts;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.StagedName;
import dev.dunlin.plan.access.AccessChange;
import dev.dunlin.serve.transaction.CommitOrder;
import dev.dunlin.serve.transaction.PendingDefinitions;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Makes a transaction's definitions at its commit. They count together with its writes, in one
 * decision, unless it has one of two things that no decision can hold:
 *
 * <ul>
 *   <li>a materialized view that has yet to be built. The steps before it are made first;
 *   <li>rows with a column that it adds. That column is added first.
 * </ul>
 *
 * <p>The rows are saved last, or with the first step that {@link CommitOrder#needsWrites}.
 */
final class DefinitionCommit {
  private final Session session;
  private final PendingDefinitions pending;
  private final Supplier<Optional<Ticket>> tickets;
  private boolean hasBegun;
  private boolean hasSavedRows;
  private Runnable restoreWaiter = () -> {};

  DefinitionCommit(
      Session session, PendingDefinitions pending, Supplier<Optional<Ticket>> tickets) {
    this.session = session;
    this.pending = pending;
    this.tickets = tickets;
  }

  /**
   * Makes them all, or throws.
   *
   * @param written the tables that the transaction has rows for
   * @param saveRows saves those, together with the definitions that are left
   */
  void run(Set<RelationId> written, Consumer<Optional<Database.TableChanges>> saveRows) {
    try {
      if (pending.stepCount() > 0) {
        // Any step that no longer fits must fail before the first is made.
        Catalog whole = Catalogs.confirmed(session.database());
        var _ = pending.visible(whole);
        pending.orderForCommit(!written.isEmpty(), whole);
      }
      while (true) {
        List<PendingDefinitions.Step> steps = pending.steps();
        int count = (int) steps.stream().takeWhile(step -> !CommitOrder.builds(step)).count();
        if (!written.isEmpty()
            && !hasSavedRows
            && (count == steps.size()
                || steps.stream().limit(count).anyMatch(CommitOrder::needsWrites))) {
          saveWith(count, written, saveRows);
        } else if (count < steps.size()) {
          build(steps.get(count), count);
        } else {
          break;
        }
      }
      makeFirst(pending.stepCount());
      if (written.isEmpty()) {
        saveRows.accept(Optional.empty());
      }
    } catch (SqlException error) {
      throw hasBegun ? inPart(error) : error;
    } catch (IOException gone) {
      throw new SqlException(SqlState.OUTCOME_UNKNOWN, "the client has gone: " + gone);
    } finally {
      restoreWaiter.run();
    }
  }

  /** Saves the rows together with the first steps. */
  private void saveWith(
      int count, Set<RelationId> written, Consumer<Optional<Database.TableChanges>> saveRows)
      throws IOException {
    List<Definition> columns = pending.takeColumns(count, written);
    if (!columns.isEmpty()) {
      List<StagedName> kept = pending.holders();
      make(() -> new Definition.Batch(kept, columns, List.of()));
      kept.forEach(pending::release);
    }
    Optional<Definition.Batch> batch = batchOf(count);
    batch.stream()
        .flatMap(DefinitionCommit::accessChanges)
        .forEach(session.principal()::expectChange);
    saveRows.accept(batch.map(all -> new Database.TableChanges(all, session.principal().id())));
    batch.ifPresent(this::noteMade);
    hasSavedRows = true;
    begin();
  }

  private void build(PendingDefinitions.Step step, int place) throws IOException {
    if (place > 0 || !mayPrecedeCreations(step.definition())) {
      makeFirst(place);
    }
    make(() -> step.binder().apply(pending.beforeSteps(session.database().catalog())));
    pending.remove(0);
  }

  /** A build is what most often fails, and then it is best that nothing has been kept. */
  private boolean mayPrecedeCreations(Definition view) {
    Catalog catalog = session.database().catalog();
    return view instanceof Definition.Replace
        && view.definedName().filter(pending::hasCreated).isEmpty()
        && PendingDefinitions.inputsOf(view)
            .flatMap(input -> catalog.find(input).stream())
            .map(Relation::name)
            .noneMatch(pending::hasCreated);
  }

  /** Keeps the uncommitted relations, and makes the first steps, none of which needs a build. */
  private void makeFirst(int count) throws IOException {
    Optional<Definition.Batch> batch = batchOf(count);
    if (batch.isPresent()) {
      accessChanges(batch.get()).forEach(session.principal()::expectChange);
      make(() -> batchOf(count).orElseThrow());
      noteMade(batch.get());
    }
  }

  private Optional<Definition.Batch> batchOf(int count) {
    List<Definition> steps =
        pending.steps().stream().limit(count).map(PendingDefinitions.Step::definition).toList();
    return Optional.of(new Definition.Batch(pending.holders(), steps, List.of()))
        .filter(batch -> !batch.kept().isEmpty() || !steps.isEmpty());
  }

  private void noteMade(Definition.Batch batch) {
    accessChanges(batch).forEach(session.principal()::noteChange);
    batch.kept().forEach(pending::release);
    batch.steps().forEach(_ -> pending.remove(0));
  }

  private static Stream<AccessChange> accessChanges(Definition.Batch batch) {
    return batch.steps().stream()
        .flatMap(step ->
            step instanceof Definition.ChangeAccess(AccessChange change)
                ? Stream.of(change)
                : Stream.empty());
  }

  /** As a lone definition does, it waits for any other that is in its way, and is bound again. */
  private void make(Supplier<Definition> binding) throws IOException {
    session.waiter().beginStatement(session.settings().timeoutMillis());
    for (int attempt = 0; ; attempt++) {
      try {
        PendingDefinition sent = new PendingDefinition(session, binding.get(), tickets.get());
        session.versions().wrote(sent.awaitWithoutClient().version());
        break;
      } catch (SqlException error) {
        if (!error.state().equals(SqlState.OUTDATED_PLAN) || Conflicts.isConflict(error)) {
          throw error;
        }
        session.deferred().definitions().checkMayWaitAgain(error, attempt);
      }
      Catalogs.awaitChange(session, attempt);
      var _ = pending.visible(session.database().catalog());
    }
    session.transaction().noteWrite();
    begin();
  }

  /** From now on the commit goes on, even if its client leaves. */
  private void begin() {
    if (!hasBegun) {
      hasBegun = true;
      restoreWaiter = session.waiter().outlastClient();
    }
  }

  /** Its own SQLSTATE would say that nothing is saved. */
  private SqlException inPart(SqlException error) {
    return error.state().equals(SqlState.OUTCOME_UNKNOWN)
        ? error
        : new SqlException(SqlState.OUTCOME_UNKNOWN, error.getMessage())
            .withDetail(
                "That error has SQLSTATE %s. The COMMIT had to make some of its definitions first, and those stay. %s of its rows are saved. %s"
                    .formatted(error.state(), hasSavedRows ? "All" : "None", error.detail())
                    .strip());
  }
}
