package dev.dunlin.engine.gateway;

import dev.dunlin.core.Changes;
import dev.dunlin.engine.api.Subscription;
import dev.dunlin.plan.Numbering;
import dev.dunlin.plan.Violations;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a client from resting at a version that is {@linkplain Numbering#isInDoubt in doubt}. It
 * gets such a version's changes, but they are complete only with the next version that is sure. So
 * a client that resumes after one has it from a lost history, and is refused.
 */
final class ResumableSubscription implements Subscription {
  private final Subscription versions;
  private final GatewayContext gatewayContext;

  /** The version that the client says it has, until it has been given anything. */
  private volatile OptionalLong after;

  ResumableSubscription(Subscription versions, OptionalLong after, GatewayContext gatewayContext) {
    this.versions = versions;
    this.after = after;
    this.gatewayContext = gatewayContext;
  }

  @Override
  public CompletableFuture<Changes> next() {
    CompletableFuture<Changes> next = new CompletableFuture<>();
    follow(next);
    return next;
  }

  @Override
  public void hideFailedRows() {
    versions.hideFailedRows();
  }

  @Override
  public void reportProgressEvery(long millis) {
    versions.reportProgressEvery(millis);
  }

  @Override
  public void close() {
    versions.close();
  }

  private void follow(CompletableFuture<Changes> next) {
    if (refuses(next)) {
      return;
    }
    var _ =
        versions
            .next()
            .whenComplete((changes, failure) -> {
              // This node may have heard of the skip only meanwhile.
              if (refuses(next)) {
                return;
              }
              if (failure != null) {
                next.completeExceptionally(failure);
                return;
              }
              after = OptionalLong.empty();
              if (!gatewayContext.numbering().isInDoubt(changes.version())) {
                next.complete(changes);
              } else if (changes.rows().isEmpty()) {
                follow(next);
              } else {
                next.complete(changes.incomplete());
              }
            });
  }

  private boolean refuses(CompletableFuture<Changes> next) {
    OptionalLong claimed = after;
    if (claimed.isEmpty() || !gatewayContext.numbering().isInDoubt(claimed.getAsLong())) {
      return false;
    }
    versions.close();
    next.completeExceptionally(Violations.ofLostHistory(claimed.getAsLong()));
    return true;
  }
}
