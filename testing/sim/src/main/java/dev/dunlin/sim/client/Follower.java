package dev.dunlin.sim.client;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Catalog;
import dev.dunlin.plan.Relation;
import dev.dunlin.sim.check.Invariant;
import dev.dunlin.sim.check.Transcript;
import java.util.OptionalLong;

/** A subscriber of one relation. When it loses its node, or on a whim, it resumes on another. */
final class Follower {
  private final Users users;
  private final Relation relation;
  private final Catalog catalog;
  private final long pauseMicros;
  private final boolean snapshot;
  private final Transcript transcript;
  private boolean hasEnded;

  Follower(Users users, Relation relation, Catalog catalog) {
    this.users = users;
    this.relation = relation;
    this.catalog = catalog;
    snapshot = !users.oneIn(5);
    transcript = users.checker.follow(relation, catalog, snapshot);
    pauseMicros = users.oneIn(4) ? 15_000 : 500;
  }

  /** Whether its relation was dropped or has other columns, or it has left. */
  boolean hasEnded() {
    return hasEnded;
  }

  boolean hasReached(long version) {
    return hasEnded || transcript.lastVersion().orElse(-1) >= version;
  }

  void subscribe(Users.Visit visit) {
    OptionalLong after = transcript.lastVersion();
    users.checker.tally(after.isPresent() ? "subscriptions resumed" : "subscriptions begun");
    long versionMin = after.isPresent() ? 0 : users.checker.versionSaved();
    read(
        visit,
        visit.database().subscribe(relation, after, snapshot && after.isEmpty(), versionMin),
        versionMin);
  }

  private void read(Users.Visit visit, Subscription subscription, long versionMin) {
    users.await(
        visit,
        subscription.next(),
        changes -> {
          Invariant.VERSIONS_ONLY_GO_UP.require(
              changes.version() >= versionMin,
              () -> "%s began at %s, below %s".formatted(this, changes.version(), versionMin));
          transcript.add(changes);
          withCatalog(visit, () -> users.within(pauseMicros, () -> goOn(visit, subscription)));
        },
        error -> failed(visit, error));
  }

  /** The checks need a catalog that is as new as the answer, and its node may have lost its own. */
  private void withCatalog(Users.Visit visit, Runnable next) {
    if (users.tryVisit(visit.process()).isPresent()) {
      next.run();
    } else {
      users.revisit(_ -> next.run());
    }
  }

  private void goOn(Users.Visit visit, Subscription subscription) {
    if (!users.oneIn(40)) {
      read(visit, subscription, 0);
      return;
    }
    subscription.close();
    hasEnded = Users.mayBeDropped(relation) && users.oneIn(3);
    if (!hasEnded) {
      users.within(users.oneIn(4) ? 1_000_000 : 1000, this::resume);
    }
  }

  private void failed(Users.Visit visit, SqlException error) {
    if (error.state().equals(SqlState.DATATYPE_MISMATCH)) {
      withCatalog(
          visit,
          () -> {
            users.checker.queries().columnsChanged(relation, catalog, error);
            hasEnded = true;
          });
      return;
    }
    Invariant.SUBSCRIPTIONS_RESUME.require(
        !error.state().equals(SqlState.VERSION_TOO_OLD), () -> this + ": " + error.getMessage());
    hasEnded = error.state().equals(SqlState.UNDEFINED_TABLE) && Users.mayBeDropped(relation);
    if (!hasEnded) {
      Users.requireReason(Users.isPassing(error), toString(), error);
      resume();
    }
  }

  private void resume() {
    transcript.interrupt();
    users.revisit(this::subscribe);
  }

  @Override
  public String toString() {
    return "a subscriber of "
        + relation.name()
        + " after version "
        + transcript.lastVersion().orElse(-1);
  }
}
