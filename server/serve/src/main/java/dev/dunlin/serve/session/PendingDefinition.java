package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Database;
import dev.dunlin.engine.api.Ticket;
import dev.dunlin.engine.api.ViewState;
import dev.dunlin.plan.Definition;
import dev.dunlin.plan.Relation;
import dev.dunlin.plan.access.AccessChange;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.CompletableFuture;

/** A definition that is with the engine. While a view builds, its author is told how far it is. */
final class PendingDefinition {
  private static final Duration FIRST_NOTICE = Duration.ofMillis(500);
  private static final Duration BETWEEN_NOTICES = Duration.ofSeconds(2);

  private final Session session;
  private final Definition definition;
  private final CompletableFuture<Database.Defined> result;
  private long noticeAtNanos = System.nanoTime() + FIRST_NOTICE.toNanos();

  PendingDefinition(Session session, Definition definition) {
    this(session, definition, Optional.empty());
  }

  PendingDefinition(Session session, Definition definition, Optional<Ticket> ticket) {
    this.session = session;
    this.definition = definition;
    if (definition instanceof Definition.ChangeAccess(AccessChange change)) {
      session.principal().expectChange(change);
    }
    result =
        definition.viewsToBuild().isEmpty()
            ? send(session, definition, ticket)
            : SessionMeter.planning(session, () -> send(session, definition, ticket));
  }

  static CompletableFuture<Database.Defined> send(
      Session session, Definition definition, Optional<Ticket> ticket) {
    Database database = session.database();
    long author = session.principal().id();
    return ticket.isPresent()
        ? database.define(definition, author, database.tenure(), ticket.get())
        : database.define(definition, author);
  }

  Definition definition() {
    return definition;
  }

  boolean hasFailed() {
    return result.isCompletedExceptionally();
  }

  void cancel() {
    session.database().cancel(result);
  }

  /** For a step of a commit, which must go on even if its client has left. */
  Database.Defined awaitWithoutClient() {
    try {
      return await();
    } catch (IOException gone) {
      return Waiter.outcome(result);
    }
  }

  /**
   * A cancel that comes too late is ignored, as in PostgreSQL. A client that leaves stops nothing.
   */
  Database.Defined await() throws IOException {
    try {
      return session.waiter().await(result, this::report);
    } catch (SqlException stopped) {
      if (hasFailed()) {
        return Waiter.outcome(result);
      }
      cancel();
      try {
        return Waiter.outcome(result);
      } catch (SqlException error) {
        throw error.state().equals(SqlState.CANCELED) ? stopped : error;
      }
    }
  }

  private void report() throws IOException {
    if (System.nanoTime() - noticeAtNanos < 0) {
      return;
    }
    noticeAtNanos = System.nanoTime() + BETWEEN_NOTICES.toNanos();
    List<String> names = definition.viewsToBuild().stream().map(Relation::name).toList();
    OptionalDouble progress =
        session.database().viewStates().stream()
            .filter(
                state -> state instanceof ViewState.Building && names.contains(state.view().name()))
            .mapToDouble(state -> ((ViewState.Building) state).progress())
            .min();
    if (progress.isPresent() && session.replies().showsProgress()) {
      session.notice(
          "building \"%s\": %d%% done"
              .formatted(names.getFirst(), (int) (100 * progress.getAsDouble())));
      session.replies().flush();
    }
  }
}
