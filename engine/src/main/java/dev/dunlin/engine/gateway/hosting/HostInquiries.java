package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.Loop;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** A guest's questions of one kind that wait for a status of its host, in one session. */
final class HostInquiries {
  private final Loop eventLoop;
  private final HostLink<ToGuest> link;
  private final Runnable send;

  /** Each is answered by a status from after the host took the message with its number. */
  private final NavigableMap<Long, CompletableFuture<Long>> waiting = new TreeMap<>();

  private long answeredCount;
  private boolean isQueued;

  /** {@code send} asks the host for such a status at once. */
  HostInquiries(Loop eventLoop, HostLink<ToGuest> link, Runnable send) {
    this.eventLoop = eventLoop;
    this.link = link;
    this.send = send;
  }

  /** All who ask in one turn of the event loop share a message. */
  CompletableFuture<Long> ask() {
    if (!isQueued) {
      isQueued = true;
      eventLoop.execute(() -> {
        isQueued = false;
        send.run();
      });
    }
    return learn();
  }

  /** The same with no message of its own. */
  CompletableFuture<Long> learn() {
    return waiting.computeIfAbsent(link.sentCount(), _ -> new CompletableFuture<>());
  }

  /** A status answers what was asked before so many messages. */
  void heard(long count) {
    answeredCount = count;
  }

  /** Says whether it has answered anybody. */
  boolean answer(long openEpoch) {
    if (waiting.isEmpty() || waiting.firstKey() >= answeredCount) {
      return false;
    }
    List<CompletableFuture<Long>> due = List.copyOf(waiting.headMap(answeredCount).values());
    waiting.headMap(answeredCount).clear();
    due.forEach(answer -> answer.complete(openEpoch));
    return true;
  }
}
