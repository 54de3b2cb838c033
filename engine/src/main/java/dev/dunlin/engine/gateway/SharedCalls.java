package dev.dunlin.engine.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Lets a crowd share a call whose answer is the same for all, as long as it begins after they have
 * asked. A few run at once, so with no crowd nobody waits for another's. Used on the event loop.
 */
final class SharedCalls<T> {
  private static final int RUNNING_MAX = 4;

  private final Executor eventLoop;
  private final Consumer<CompletableFuture<T>> call;
  private final List<CompletableFuture<T>> waiting = new ArrayList<>();
  private int running;

  /** {@code call} must complete the future that it is given, on any thread. */
  SharedCalls(Executor eventLoop, Consumer<CompletableFuture<T>> call) {
    this.eventLoop = eventLoop;
    this.call = call;
  }

  void ask(CompletableFuture<T> result) {
    waiting.add(result);
    startIfDue();
  }

  private void startIfDue() {
    if (running == RUNNING_MAX || waiting.isEmpty()) {
      return;
    }
    List<CompletableFuture<T>> sharers = List.copyOf(waiting);
    waiting.clear();
    running++;
    CompletableFuture<T> shared = new CompletableFuture<>();
    var _ =
        shared.whenComplete((answer, failure) -> {
          for (CompletableFuture<T> sharer : sharers) {
            var _ =
                failure == null ? sharer.complete(answer) : sharer.completeExceptionally(failure);
          }
          eventLoop.execute(() -> {
            running--;
            startIfDue();
          });
        });
    call.accept(shared);
  }
}
