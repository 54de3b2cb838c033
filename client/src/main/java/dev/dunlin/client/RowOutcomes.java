package dev.dunlin.client;

import dev.dunlin.core.SqlException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** How each row of a write has ended. Several threads may fill it, each for its own rows. */
final class RowOutcomes {
  private final long[] versions;
  private final @Nullable Throwable[] errors;

  RowOutcomes(int rowCount) {
    versions = new long[rowCount];
    errors = new Throwable[rowCount];
  }

  static RowOutcomes allFailed(int rowCount, Throwable error) {
    RowOutcomes outcomes = new RowOutcomes(rowCount);
    Arrays.fill(outcomes.errors, error);
    return outcomes;
  }

  void saved(int[] rows, long version) {
    Arrays.stream(rows).forEach(row -> versions[row] = version);
  }

  void failed(int[] rows, SqlException error) {
    Arrays.stream(rows).forEach(row -> errors[row] = error);
  }

  long lastVersion() {
    return Arrays.stream(versions).max().orElse(0);
  }

  boolean hasFailures() {
    return Arrays.stream(errors).anyMatch(Objects::nonNull);
  }

  /**
   * Completes each row's future, and gives one for when they all are. A user's callback may wait
   * for another row, so each runs on a thread of its own.
   */
  CompletableFuture<Void> tell(List<CompletableFuture<Long>> futures) {
    List<Integer> watched = new ArrayList<>();
    for (int row = 0; row < versions.length; row++) {
      if (futures.get(row).getNumberOfDependents() == 0) {
        tell(row, futures.get(row));
      } else {
        watched.add(row);
      }
    }
    CompletableFuture<Void> all =
        CompletableFuture.allOf(
            watched.stream().map(futures::get).toArray(CompletableFuture<?>[]::new));
    watched.forEach(row -> Producer.VIRTUAL_THREADS.execute(() -> tell(row, futures.get(row))));
    return all;
  }

  private void tell(int row, CompletableFuture<Long> future) {
    Throwable error = errors[row];
    if (error == null) {
      future.complete(versions[row]);
    } else {
      future.completeExceptionally(error);
    }
  }
}
