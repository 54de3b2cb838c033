package dev.dunlin.client;

import dev.dunlin.client.protocol.Request;
import dev.dunlin.client.protocol.Response;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongFunction;

/** One part of a write, from waiting for its turn until it is saved or given up. */
final class Delivery {
  private final WriteOrder order;
  private final WriteOrder.Turn turn;
  private final Consumer<SqlException> attemptFailed;
  private final IntConsumer bytesHeld;
  private Retries retries;
  private boolean maybeSaved;
  private int refusals;

  /** {@code bytesHeld} is told of each change in what it keeps after {@link #run} has ended. */
  Delivery(
      WriteOrder order,
      WriteOrder.Turn turn,
      Retries retries,
      Consumer<SqlException> attemptFailed,
      IntConsumer bytesHeld) {
    this.order = order;
    this.turn = turn;
    this.retries = retries;
    this.attemptFailed = attemptFailed;
    this.bytesHeld = bytesHeld;
  }

  /**
   * Sends the request, made from its sequence number, until it has been saved {@code times} times.
   */
  Saved run(LongFunction<Request.Write> make, int times) {
    if (!turn.becomesDueIn(retries.nanosLeft())
        || turn.followsDoubt()
        || retries.isPastDeadline()) {
      order.skip(turn);
      throw new SqlException(
          SqlState.UNAVAILABLE,
          "the write was not sent, as an earlier write got no answer in time");
    }
    Request.Write request = make.apply(turn.await());
    Runnable end = () -> order.leave(turn, false);
    try {
      Response.Written written = deliver(request, times);
      return new Saved(written.version(), written.positions(), refusals);
    } catch (SqlException e) {
      // A refusal of the last attempt says nothing about an earlier one that got no answer.
      if (!maybeSaved) {
        throw e;
      }
      end = Retries.isPassing(e) ? () -> settleLater(request) : () -> order.leave(turn, true);
      throw new SqlException(
          SqlState.OUTCOME_UNKNOWN, "the write may or may not be saved: " + e.getMessage());
    } finally {
      end.run();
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
        return (Response.Written) retries.attempt(request);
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
