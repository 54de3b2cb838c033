package dev.dunlin.engine.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Asks the cluster what a late node cannot know, and asks again after an outage. For the event
 * loop.
 */
final class Inquiries {
  private static final class Inquiry<T> {
    final Function<Cluster, CompletableFuture<T>> question;
    final CompletableFuture<T> result = new CompletableFuture<>();
    final long sinceMillis;
    final boolean isForWrite;
    @Nullable Cluster askedOf;
    CompletableFuture<T> answer = new CompletableFuture<>();

    Inquiry(
        Function<Cluster, CompletableFuture<T>> question, long sinceMillis, boolean isForWrite) {
      this.question = question;
      this.sinceMillis = sinceMillis;
      this.isForWrite = isForWrite;
    }
  }

  private final GatewayContext context;
  private List<Inquiry<?>> waiting = new ArrayList<>();

  Inquiries(GatewayContext context) {
    this.context = context;
  }

  /** It waits through an outage for as long as a write would, or else a read. */
  <T> CompletableFuture<T> ask(
      Function<Cluster, CompletableFuture<T>> question, boolean isForWrite) {
    Inquiry<T> inquiry = new Inquiry<>(question, context.nowMillis(), isForWrite);
    if (!leaves(inquiry)) {
      waiting.add(inquiry);
    }
    return inquiry.result;
  }

  void advance() {
    // Whoever is answered may ask again.
    List<Inquiry<?>> due = waiting;
    waiting = new ArrayList<>();
    due.removeIf(this::leaves);
    waiting.addAll(0, due);
  }

  private <T> boolean leaves(Inquiry<T> inquiry) {
    Cluster cluster = context.readable();
    if (cluster != null && !cluster.equals(inquiry.askedOf)) {
      inquiry.askedOf = cluster;
      inquiry.answer = inquiry.question.apply(cluster);
    }
    if (cluster != null && inquiry.answer.isDone()) {
      inquiry.result.complete(inquiry.answer.join());
    } else if (Writes.hasWaitedTooLong(context, inquiry.sinceMillis)
        || (!inquiry.isForWrite
            && context.obstacle != null
            && context.nowMillis() - inquiry.sinceMillis >= Reads.FRESH_WAIT_MILLIS)) {
      inquiry.result.completeExceptionally(context.outage());
    }
    return inquiry.result.isDone();
  }
}
