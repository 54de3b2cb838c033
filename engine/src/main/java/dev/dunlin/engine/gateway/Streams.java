package dev.dunlin.engine.gateway;

import dev.dunlin.core.WriteId;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the clients that send a write while their last has no answer yet. Such a client does not
 * wait for each answer, so it loses nothing if its writes share their epoch's record. Any thread
 * may call.
 */
final class Streams {
  private final Map<String, Integer> unansweredByProducer = new HashMap<>();

  /** Says whether a write is part of a stream. Call {@link #answered} once it has ended. */
  synchronized boolean arrived(WriteId id) {
    // All clients' unnamed writes have one producer.
    return unansweredByProducer.merge(id.producer(), 1, Integer::sum) > 1 && !id.isOfGateway();
  }

  synchronized void answered(WriteId id) {
    unansweredByProducer.computeIfPresent(
        id.producer(), (_, count) -> count == 1 ? null : count - 1);
  }
}
