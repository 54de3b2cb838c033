package dev.dunlin.serve.monitor;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Shares the answer to a costly question among all who ask at about the same time. */
final class Recent<T> {
  private static final long WAIT_MILLIS_MAX = 2000;

  private final Supplier<CompletableFuture<T>> question;
  private @Nullable CompletableFuture<T> answer;
  private long askedNanos;

  Recent(Supplier<CompletableFuture<T>> question) {
    this.question = question;
  }

  /** Empty if the cluster does not answer soon. */
  Optional<T> get(Duration ageMax) {
    return latest(ageMax)
        .handle((value, _) -> Optional.<T>ofNullable(value))
        .completeOnTimeout(Optional.empty(), WAIT_MILLIS_MAX, TimeUnit.MILLISECONDS)
        .join();
  }

  private synchronized CompletableFuture<T> latest(Duration ageMax) {
    if (answer == null || (answer.isDone() && System.nanoTime() - askedNanos > ageMax.toNanos())) {
      askedNanos = System.nanoTime();
      answer = question.get();
    }
    return answer;
  }
}
