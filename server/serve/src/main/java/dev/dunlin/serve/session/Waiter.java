package dev.dunlin.serve.session;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.io.IOException;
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

  /** Throws if the client has gone. */
  private Attempt checkConnected;

  private volatile boolean canceled;
  private long startNanos;
  private long timeoutMillis;

  Waiter(Attempt checkConnected) {
    this.checkConnected = checkConnected;
  }

  void forgetCancel() {
    canceled = false;
  }

  /** A time-out of 0 is none. */
  void beginStatement(long timeoutMillis) {
    startNanos = System.nanoTime();
    this.timeoutMillis = timeoutMillis;
  }

  /** Any thread may call. */
  void cancel() {
    canceled = true;
  }

  void checkCanceled() {
    if (canceled) {
      throw new SqlException(SqlState.CANCELED, "canceling statement due to user request");
    }
    if (timeoutMillis > 0
        && TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos) >= timeoutMillis) {
      throw new SqlException(SqlState.CANCELED, "canceling statement due to statement timeout");
    }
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
    while (true) {
      try {
        return future.get(CHECK_MILLIS, TimeUnit.MILLISECONDS);
      } catch (TimeoutException _) {
        checkCanceled();
        checkConnected.run();
        meanwhile.run();
      } catch (ExecutionException _) {
        return outcome(future);
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        throw new IOException(interrupt);
      }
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
