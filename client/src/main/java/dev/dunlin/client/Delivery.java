package dev.dunlin.client;

import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** One part of a write, from waiting for its turn until it is saved or given up. */
final class Delivery {
  private final WriteOrder order;
  private final WriteOrder.Turn turn;
  private final Consumer<SqlException> attemptFailed;
  private final IntConsumer bytesHeld;
  private final BiFunction<Long, Bytes, Request.Write> requests;
  private Retries retries;

  /** Gives up its turn, or keeps it for a write that is in doubt. */
  private Runnable end;

  private boolean maybeSaved;
  private int refusals;

  /**
   * {@code requests} makes one from its sequence number and rows. {@code bytesHeld} is told of each
   * change in what it keeps after {@link #run} has ended.
   */
  Delivery(
      WriteOrder order,
      WriteOrder.Turn turn,
      Retries retries,
      BiFunction<Long, Bytes, Request.Write> requests,
      Consumer<SqlException> attemptFailed,
      IntConsumer bytesHeld) {
    this.order = order;
    this.turn = turn;
    this.retries = retries;
    this.requests = requests;
    end = () -> order.leave(turn, false);
    this.attemptFailed = attemptFailed;
    this.bytesHeld = bytesHeld;
  }

  /** Sends the rows until they have been saved {@code times} times. */
  Saved run(Bytes rows, int times) {
    awaitTurn();
    try {
      return save(requests.apply(turn.await(), rows), times, _ -> false);
    } finally {
      end.run();
    }
  }

  /**
   * Saves all rows that the cluster will take. It refuses a whole write for one bad row, so such a
   * write is sent again in halves. They go in order and within its turn, so no row passes another.
   */
  void runEach(
      int[] rows,
      long[] weights,
      Bytes encoded,
      Function<int[], Bytes> encode,
      RowOutcomes outcomes) {
    try {
      awaitTurn();
    } catch (SqlException notSent) {
      outcomes.failed(rows, notSent);
      return;
    }
    Deque<int[]> left = new ArrayDeque<>(List.of(rows));
    try {
      for (boolean isFirst = true; !left.isEmpty(); isFirst = false) {
        int[] some = left.pop();
        Request.Write request =
            isFirst
                ? requests.apply(turn.await(), encoded)
                : requests.apply(order.nextSequence(), encode.apply(some));
        try {
          outcomes.saved(some, save(request, 1, Delivery::refusesEveryAttempt).version());
        } catch (SqlException error) {
          boolean isDenied = error.state().equals(SqlState.PERMISSION_DENIED);
          if (!isDenied && !mayBeOfOneRow(error)) {
            outcomes.failed(some, error);
            SqlException why = maybeSaved ? notSent() : error;
            left.forEach(rest -> outcomes.failed(rest, why));
            return;
          }
          // A privilege covers all upserts, or all deletes.
          if (some.length == 1
              || (isDenied
                  && Arrays.stream(some).allMatch(row -> weights[row] == weights[some[0]]))) {
            outcomes.failed(some, error);
          } else {
            left.push(Arrays.copyOfRange(some, some.length / 2, some.length));
            left.push(Arrays.copyOf(some, some.length / 2));
          }
        }
        retries = retries.renewed();
      }
    } finally {
      end.run();
    }
  }

  /**
   * Bad or unsupported data, a broken constraint, or too much to take at once. None of them leaves
   * a doubt.
   */
  private static boolean mayBeOfOneRow(SqlException error) {
    return Stream.of("0A", "22", "23", "54").anyMatch(error.state()::startsWith);
  }

  /**
   * Whether it follows from the rows alone. That a row is too old, or a check too slow, does not.
   */
  private static boolean refusesEveryAttempt(SqlException error) {
    return switch (error.state()) {
      case SqlState.INVALID_PARAMETER -> false;
      case SqlState.CHECK_VIOLATION -> error.getMessage().contains("violates check constraint");
      default -> error.state().startsWith("22");
    };
  }

  private void awaitTurn() {
    // A search for bad rows may take long, and is no outage while it gets answers.
    long steps = order.searchSteps();
    while ((!turn.becomesDueIn(retries.nanosLeft()) || retries.isPastDeadline())
        && order.searchSteps() > steps) {
      steps = order.searchSteps();
      retries = retries.renewed();
    }
    if (!turn.isDue() || turn.followsDoubt() || retries.isPastDeadline()) {
      order.skip(turn);
      throw notSent();
    }
  }

  private static SqlException notSent() {
    return new SqlException(
        SqlState.UNAVAILABLE, "the write was not sent, as an earlier write got no answer in time");
  }

  /** {@code settles} knows the errors that speak for earlier attempts too. */
  private Saved save(Request.Write request, int times, Predicate<SqlException> settles) {
    maybeSaved = false;
    try {
      Response.Written written = deliver(request, times);
      return new Saved(written.version(), written.positions(), refusals);
    } catch (SqlException e) {
      // A refusal of the last attempt says nothing about an earlier one that got no answer.
      maybeSaved &= !settles.test(e);
      if (!maybeSaved) {
        throw e;
      }
      end = Retries.isPassing(e) ? () -> settleLater(request) : () -> order.leave(turn, true);
      throw new SqlException(
          SqlState.OUTCOME_UNKNOWN, "the write may or may not be saved: " + e.getMessage());
    }
  }

  /**
   * Some node may still hold a copy of a write that was given up, and save it over a later write of
   * its key. So the write keeps its turn, and is sent on until the shards have settled it.
   */
  private void settleLater(Request.Write request) {
    int bytes = request.rows().array().length;
    bytesHeld.accept(bytes);
    Producer.VIRTUAL_THREADS.execute(() -> {
      try {
        settle(request);
      } finally {
        bytesHeld.accept(-bytes);
        order.leave(turn, false);
      }
    });
  }

  private void settle(Request request) {
    while (true) {
      retries = retries.renewed();
      try {
        var _ = send(request);
        return;
      } catch (SqlException e) {
        if (!Retries.isPassing(e)) {
          return;
        }
      }
    }
  }

  private Response.Written deliver(Request request, int times) {
    Response.Written first = send(request);
    maybeSaved = true;
    for (int time = 1; time < times; time++) {
      if (!Arrays.equals(send(request).positions().values(), first.positions().values())) {
        throw new SqlException(
            SqlState.INTERNAL_ERROR, "it was sent again, and got other positions");
      }
    }
    return first;
  }

  private Response.Written send(Request request) {
    while (true) {
      try {
        return (Response.Written) retries.attemptOnTwo(request);
      } catch (SqlException e) {
        maybeSaved |= Retries.leavesDoubt(e);
        refusals += Retries.isRefusal(e) ? 1 : 0;
        attemptFailed.accept(e);
        if (!retries.pauseAfter(e)) {
          throw e;
        }
      }
    }
  }
}
