package dev.dunlin.client;

import static java.util.Objects.requireNonNull;

import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.core.WriteId;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** One call's attempts: each on the next node, after a longer pause, until a deadline. */
final class Retries {
  private static final long FIRST_PAUSE_NANOS = Duration.ofMillis(10).toNanos();
  private static final long PAUSE_NANOS_MAX = Duration.ofMillis(500).toNanos();

  private final Nodes nodes;
  private final Duration patience;
  private long deadlineNanos;
  private int turn;
  private long pauseNanos = FIRST_PAUSE_NANOS;

  Retries(Nodes nodes, Duration patience) {
    this(nodes, patience, nodes.anyTurn());
  }

  Retries(Nodes nodes, Duration patience, int firstTurn) {
    this.nodes = nodes;
    this.patience = patience;
    deadlineNanos = System.nanoTime() + patience.toNanos();
    turn = firstTurn;
  }

  /** Whether the cluster turned a request away for now. */
  static boolean isRefusal(SqlException error) {
    return error.state().startsWith("53") || error.state().equals(SqlState.UNAVAILABLE);
  }

  /** Whether a write that failed in this way may be saved all the same. */
  static boolean leavesDoubt(SqlException error) {
    return error.state().equals(SqlState.OUTCOME_UNKNOWN)
        || error.state().equals(SqlState.CONNECTION_FAILURE);
  }

  static Response await(CompletableFuture<Response> answer, long nanos) {
    try {
      return answer.get(nanos, TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw (SqlException) requireNonNull(e.getCause());
    } catch (TimeoutException e) {
      throw new SqlException(SqlState.CONNECTION_FAILURE, "no answer came in time");
    } catch (InterruptedException e) {
      throw interrupted();
    }
  }

  /** Keeps the thread's interrupt, and gives the error that tells of it. */
  static SqlException interrupted() {
    Thread.currentThread().interrupt();
    return new SqlException(SqlState.CANCELED, "the thread was interrupted");
  }

  /** Whether another attempt could end in another way. */
  static boolean isPassing(SqlException error) {
    return isRefusal(error)
        || (leavesDoubt(error) && !error.getMessage().endsWith(WriteId.SETTLED_IN_PART));
  }

  /** The same again, with a new deadline. */
  Retries renewed() {
    return new Retries(nodes, patience, turn);
  }

  void extendBy(long nanos) {
    deadlineNanos += nanos;
  }

  long nanosLeft() {
    return deadlineNanos - System.nanoTime();
  }

  boolean isPastDeadline() {
    return nanosLeft() <= 0;
  }

  Connection nextConnection() {
    return nodes.pick(turn++);
  }

  /** Makes one attempt, and waits for its answer. */
  Response attempt(Request request) {
    return await(nextConnection().ask(request), nanosLeft());
  }

  /**
   * Makes one attempt of a request that counts once however often it is sent. If its node stalls, a
   * copy goes to a second node, and the first success is taken.
   */
  Response attemptOnTwo(Request request) {
    Connection first = nextConnection();
    CompletableFuture<Response> answer =
        first
            .ask(request)
            .whenComplete((_, error) -> {
              if (error instanceof SqlException failure && isRefusal(failure)) {
                nodes.avoid(first);
              }
            });
    while (!isDoneWithin(answer, first.nanosUntilProbe())) {
      Optional<Connection> second =
          first.probeForStall() ? nodes.pickBeside(first, turn++) : Optional.empty();
      if (second.isPresent()) {
        return await(firstSuccess(answer, second.get().ask(request)), nanosLeft());
      }
    }
    return await(answer, nanosLeft());
  }

  /** Says true also at the deadline. */
  private boolean isDoneWithin(CompletableFuture<Response> answer, long nanos) {
    try {
      var _ = answer.get(Math.min(nanos, nanosLeft()), TimeUnit.NANOSECONDS);
      return true;
    } catch (ExecutionException _) {
      return true;
    } catch (TimeoutException _) {
      return isPastDeadline();
    } catch (InterruptedException _) {
      throw interrupted();
    }
  }

  /** A refusal speaks only for its own copy, so if both fail, an error that leaves doubt counts. */
  private static CompletableFuture<Response> firstSuccess(
      CompletableFuture<Response> one, CompletableFuture<Response> other) {
    CompletableFuture<Response> result = new CompletableFuture<>();
    var _ =
        CompletableFuture.allOf(
                one.thenAccept(result::complete), other.thenAccept(result::complete))
            .whenComplete((_, _) -> {
              if (!result.isDone()) {
                SqlException error = (SqlException) one.exceptionNow();
                result.completeExceptionally(leavesDoubt(error) ? error : other.exceptionNow());
              }
            });
    return result;
  }

  /** Pauses and gives true if another attempt after this error makes sense. */
  boolean pauseAfter(SqlException error) {
    // The pause is random, so that writes refused together do not return together.
    long nanos = ThreadLocalRandom.current().nextLong(pauseNanos / 2, pauseNanos);
    if (!isPassing(error) || nanos >= nanosLeft()) {
      return false;
    }
    pauseNanos = Math.min(PAUSE_NANOS_MAX, 2 * pauseNanos);
    try {
      Thread.sleep(Duration.ofNanos(nanos));
      return true;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
