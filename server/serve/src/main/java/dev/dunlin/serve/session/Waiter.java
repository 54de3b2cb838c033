package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.IOException;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Waits for the engine, and gives up when the statement is canceled or timed out, or the client has
 * gone.
 */
final class Waiter {
  private static final long CHECK_MILLIS = 100;

  /** Over the gap between a subscriber's progress rows, whose sending also finds a client gone. */
  private static final long IDLE_CHECK_MILLIS = 2_000;

  /** Throws if the client has gone. */
  private Attempt checkConnected;

  private volatile boolean canceled;

  /** What ends the newest idle wait. */
  private volatile CompletableFuture<?> alarm = new CompletableFuture<>();

  private long startNanos;
  private long askedMillis;
  private long timeoutMillis;

  Waiter(Attempt checkConnected) {
    this.checkConnected = checkConnected;
  }

  void forgetCancel() {
    canceled = false;
  }

  /**
   * @param askedMillis the session's own time-out, or 0 for none
   * @param roleLimitsMillis those of its user's roles. The shortest of all counts
   */
  void beginStatement(long askedMillis, Collection<Long> roleLimitsMillis) {
    startNanos = System.nanoTime();
    this.askedMillis = askedMillis;
    timeoutMillis = askedMillis;
    for (long limit : roleLimitsMillis) {
      timeoutMillis = timeoutMillis == 0 ? limit : Math.min(timeoutMillis, limit);
    }
  }

  /** For a subscription, which is meant to go on. */
  void liftRoleLimits() {
    timeoutMillis = askedMillis;
  }

  /** Any thread may call. */
  void cancel() {
    canceled = true;
    alarm.complete(null);
  }

  void checkCanceled() {
    if (canceled) {
      throw new SqlException(SqlState.CANCELED, "canceling statement due to user request");
    }
    if (millisLeft() <= 0) {
      throw new SqlException(SqlState.CANCELED, "canceling statement due to statement timeout");
    }
  }

  private long millisLeft() {
    return timeoutMillis > 0
        ? timeoutMillis - TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
        : Long.MAX_VALUE;
  }

  /** Throws an error for the client if it has gone. */
  void checkPresent() {
    try {
      checkConnected.run();
    } catch (IOException gone) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "the client has gone: " + gone);
    }
  }

  /** Until what it returns is run, waits go on even if the client has gone. */
  Runnable outlastClient() {
    Attempt usual = checkConnected;
    checkConnected = () -> {};
    return () -> checkConnected = usual;
  }

  <T> T await(CompletableFuture<T> future) throws IOException {
    return await(future, () -> {});
  }

  <T> T await(CompletableFuture<T> future, Attempt meanwhile) throws IOException {
    while (!endsWithin(future, CHECK_MILLIS)) {
      checkCanceled();
      checkConnected.run();
      meanwhile.run();
    }
    return outcome(future);
  }

  /**
   * The same for a wait in which thousands of sessions may be at once. It seldom wakes to check.
   */
  <T> T awaitIdly(CompletableFuture<T> future) throws IOException {
    if (!future.isDone()) {
      CompletableFuture<?> own = new CompletableFuture<>();
      alarm = own;
      var _ = future.whenComplete((_, _) -> own.complete(null));
      do {
        checkCanceled();
        checkConnected.run();
      } while (!endsWithin(own, Math.min(IDLE_CHECK_MILLIS, millisLeft())) || !future.isDone());
    }
    return outcome(future);
  }

  private static boolean endsWithin(CompletableFuture<?> future, long millis) throws IOException {
    try {
      future.get(millis, TimeUnit.MILLISECONDS);
      return true;
    } catch (TimeoutException _) {
      return false;
    } catch (ExecutionException _) {
      return true;
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
      throw new IOException(interrupt);
    }
  }

  /** Waits for as long as it takes. */
  static <T> T outcome(CompletableFuture<T> future) {
    try {
      return future.join();
    } catch (CompletionException failure) {
      throw failure.getCause() instanceof SqlException error ? error : failure;
    }
  }
}
