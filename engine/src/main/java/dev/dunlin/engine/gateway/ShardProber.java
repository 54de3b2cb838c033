package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.LongColumn;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.lookup.Prober;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.catalog.Lookup;
import dev.dunlin.engine.machine.protocol.Question;
import dev.dunlin.engine.machine.protocol.Tagged;
import dev.dunlin.operators.SplitQuery;
import dev.dunlin.operators.rewrite.Chain;
import dev.dunlin.plan.Query;
import dev.dunlin.plan.Rel;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;

/**
 * Asks the shards for the probes of one read. It is called where the read is planned, and answers
 * there in a later turn.
 *
 * @param tickets is told of each request, so that the read can cancel it
 * @param whole the answer of the read. No probe goes on after it
 */
record ShardProber(
    GatewayContext context,
    ScatterGather scatterGather,
    EpochCatalog catalog,
    long epoch,
    Function<Query, SplitQuery> splits,
    PlanningThread planning,
    LongConsumer tickets,
    CompletableFuture<?> whole)
    implements Prober {
  @Override
  public CompletableFuture<Optional<Batch>> read(Query query) {
    if (whole.isDone()) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    SplitQuery split = splits.apply(query);
    Optional<LongColumn> homes = Lookup.homes(split.fragments(), catalog);
    return planning.onEventLoop(() -> ask(query, split, homes));
  }

  private CompletableFuture<Optional<Batch>> ask(
      Query query, SplitQuery split, Optional<LongColumn> homes) {
    // The term may have ended while it was planned.
    if (context.readable() == null) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    CompletableFuture<Optional<Batch>> answer = new CompletableFuture<>();
    if (split.fragments().isEmpty()) {
      finishInPool(split, List.of(), answer);
      return answer;
    }
    Consumer<List<Tagged>> done =
        parts -> {
          if (Chain.sourceOf(query.rows()) instanceof Rel.Scan && Reads.areFew(parts)) {
            answer.complete(finish(split, parts));
          } else {
            scatterGather.hold(parts, answer);
            finishInPool(split, parts, answer);
          }
        };
    tickets.accept(
        scatterGather.ask(
            epoch,
            new Question.Rows(split.fragments()),
            homes,
            done,
            error -> giveUp(error, answer)));
    return answer;
  }

  /** A probe may need more memory than the scan that it was to spare. */
  private static void giveUp(SqlException error, CompletableFuture<Optional<Batch>> answer) {
    if (List.of(SqlState.LIMIT_EXCEEDED, SqlState.OUT_OF_MEMORY).contains(error.state())) {
      answer.complete(Optional.empty());
    } else {
      answer.completeExceptionally(error);
    }
  }

  private void finishInPool(
      SplitQuery split, List<Tagged> parts, CompletableFuture<Optional<Batch>> answer) {
    CompletableFuture<Optional<Batch>> rows = new CompletableFuture<>();
    var _ = whole.whenComplete((_, _) -> rows.cancel(false));
    var _ =
        rows.exceptionally(_ -> Optional.empty())
            .thenAcceptAsync(answer::complete, context.eventLoop);
    context.queries.execute(new LastStep<>(parts, () -> finish(split, parts), rows));
  }

  private static Optional<Batch> finish(SplitQuery split, List<Tagged> parts) {
    try {
      return Optional.of(Reads.finish(split, parts));
    } catch (SqlException _) {
      // The read itself gives this error, if it gets as far.
      return Optional.empty();
    }
  }
}
