package dev.dunlin.engine.gateway;

import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Memory;
import dev.dunlin.engine.api.MemoryUse;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Bounds what all of a node's subscribers have yet to read. */
final class Backlogs {
  private Backlogs() {}

  /**
   * Cuts off those that are furthest behind, until the rest fit. The last is left to its own limit.
   * Gives all that they then hold, with their snapshots.
   */
  static long trim(Collection<Feed> feeds, Memory memory) {
    long heldBytes = weigh(feeds, 0);
    if (heldBytes <= memory.of(MemoryUse.SUBSCRIBERS).bytesMax()) {
      return heldBytes;
    }
    while (weigh(feeds, memory.answerBytesMax()) > memory.of(MemoryUse.SUBSCRIBERS).bytesMax()) {
      List<Subscriber> behind =
          feeds.stream()
              .flatMap(feed -> feed.subscribers.stream())
              .filter(subscriber -> bytesOf(subscriber) > 0)
              .toList();
      if (behind.size() < 2) {
        break;
      }
      Collections.max(behind, Comparator.comparingLong(Backlogs::bytesOf))
          .drop(
              new SqlException(
                  SqlState.OVERLOADED,
                  "this node's subscribers fell more than %d MB behind, and the slowest was cut off"
                      .formatted(memory.of(MemoryUse.SUBSCRIBERS).bytesMax() >> 20)));
    }

    return weigh(feeds, 0);
  }

  /**
   * A feed's subscribers share its changes, but each has its own snapshot, which may be as large as
   * any answer.
   */
  private static long weigh(Collection<Feed> feeds, long freeSnapshotBytes) {
    long changeBytes = 0;
    long fetchedBytes = 0;
    for (Feed feed : feeds) {
      long furthestBytes = 0;
      for (Subscriber subscriber : feed.subscribers) {
        furthestBytes = Math.max(furthestBytes, subscriber.behindBytes());
        fetchedBytes += subscriber.subscriberBuffer.fetchedBytes();
      }
      changeBytes += furthestBytes;
    }
    return changeBytes + Math.max(0, fetchedBytes - freeSnapshotBytes);
  }

  private static long bytesOf(Subscriber subscriber) {
    return subscriber.behindBytes() + subscriber.subscriberBuffer.fetchedBytes();
  }
}
