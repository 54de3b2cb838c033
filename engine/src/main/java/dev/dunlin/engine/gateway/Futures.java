package dev.dunlin.engine.gateway;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.SqlException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** A chained future wraps its failure, and the gateway's callers expect the error itself. */
final class Futures {
  private Futures() {}

  /** Starts a request, and fails its result with whatever that throws. */
  static <T> CompletableFuture<T> request(Consumer<CompletableFuture<T>> start) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      start.accept(result);
    } catch (RuntimeException failure) {
      result.completeExceptionally(SqlException.of(failure));
    }
    return result;
  }

  static SqlException errorOf(Throwable failure) {
    return SqlException.of((RuntimeException) causeOf(failure));
  }

  static <T> void relay(CompletableFuture<T> from, CompletableFuture<T> to) {
    var _ =
        from.whenComplete((value, failure) -> {
          if (failure == null) {
            to.complete(value);
          } else {
            to.completeExceptionally(errorOf(failure));
          }
        });
  }

  /** The first future, or after some of its failures another, which the executor starts. */
  static <T> CompletableFuture<T> recovering(
      CompletableFuture<T> first,
      Predicate<Throwable> isMendable,
      Executor executor,
      Supplier<CompletableFuture<T>> next) {
    return first.exceptionallyCompose(failure ->
        isMendable.test(causeOf(failure))
            ? CompletableFuture.completedFuture(next).thenComposeAsync(Supplier::get, executor)
            : first);
  }

  private static Throwable causeOf(Throwable failure) {
    return failure instanceof CompletionException ? requireNonNull(failure.getCause()) : failure;
  }
}
