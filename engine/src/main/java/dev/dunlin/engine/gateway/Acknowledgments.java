package dev.dunlin.engine.gateway;

import dev.dunlin.overlay.Founding;
import dev.dunlin.plan.Violations;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the minority side of a partition from acknowledging input. A shard's three replicas can
 * save a write by themselves, so its answer also waits until this node has reached a majority since
 * the write came. The two go on side by side.
 */
final class Acknowledgments {
  private static final class Held<T> {
    final CompletableFuture<T> saving;
    final CompletableFuture<T> answer;
    final long sinceMillis;
    BooleanSupplier hasReachedMajority = () -> false;
    @Nullable Cluster askedOf;

    Held(CompletableFuture<T> saving, CompletableFuture<T> answer, long sinceMillis) {
      this.saving = saving;
      this.answer = answer;
      this.sinceMillis = sinceMillis;
    }
  }

  private final GatewayContext gatewayContext;
  private final List<Held<?>> held = new ArrayList<>();

  Acknowledgments(GatewayContext gatewayContext) {
    this.gatewayContext = gatewayContext;
  }

  /** Gives the answer of a write that has just come. Any thread may call. */
  <T> void relay(CompletableFuture<T> saving, CompletableFuture<T> answer) {
    if (gatewayContext.place().ring().roster().members().size() < 2 * Founding.GROUP_SIZE) {
      // The replicas are a majority.
      Futures.relay(saving, answer);
      return;
    }
    var _ =
        saving.whenComplete((_, failure) -> {
          if (failure != null) {
            answer.completeExceptionally(Futures.errorOf(failure));
          }
        });
    gatewayContext.arrivals.follow(() -> {
      Held<T> write = new Held<>(saving, answer, gatewayContext.nowMillis());
      if (!leaves(write)) {
        held.add(write);
      }
    });
  }

  /** How many writes wait for nothing but a majority. For the event loop. */
  long savedCount() {
    return held.stream().filter(write -> write.saving.isDone()).count();
  }

  /** Lets the answers go that need not wait any longer. For the event loop. */
  void advance() {
    held.removeIf(this::leaves);
  }

  private <T> boolean leaves(Held<T> write) {
    Cluster cluster = gatewayContext.cluster();
    if (cluster != null && !cluster.equals(write.askedOf)) {
      // A guest's host answers nothing of an earlier session, but an earlier barrier still counts.
      BooleanSupplier earlier = write.hasReachedMajority;
      BooleanSupplier later = cluster.reachMajority();
      write.hasReachedMajority = () -> earlier.getAsBoolean() || later.getAsBoolean();
      write.askedOf = cluster;
    }
    if (write.hasReachedMajority.getAsBoolean()) {
      Futures.relay(write.saving, write.answer);
      return true;
    }
    if (write.saving.isDone() && Writes.hasWaitedTooLong(gatewayContext, write.sinceMillis)) {
      write.answer.completeExceptionally(
          Violations.unknownOutcome("this node could not reach a majority of the members"));
    }
    return write.answer.isDone();
  }
}
