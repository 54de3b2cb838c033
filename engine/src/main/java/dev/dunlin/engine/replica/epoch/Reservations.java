package dev.dunlin.engine.replica.epoch;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.replica.epoch.LogAppender.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Keeps epochs open for the writes that must land in one, under one roster. Each shard of such a
 * write promises to close no epoch from some number on. The gateway takes the highest number, and a
 * shard that is not there yet keeps its piece until it is.
 *
 * <p>No promise to clients rests on this: an attempt that misses its epoch saves nothing.
 */
final class Reservations {

  private record Key(ShardId shard, long ticket) {}

  private record Asker(ShardId shard, NodeId gateway) {}

  private record Promise(Message.Reserve request, long epoch, long madeAtMillis) {
    long endsAtMillis(long dueSinceMillis) {
      return Math.min(
          madeAtMillis + Message.Reserve.HOLD_MILLIS_MAX,
          Math.max(madeAtMillis, dueSinceMillis) + request.holdMillis());
    }
  }

  private record Early(long epoch, Request piece) {}

  private final Map<Key, Promise> promises = new HashMap<>();
  private final Map<Asker, Long> lastTickets = new HashMap<>();
  private final Map<ShardId, List<Early>> early = new HashMap<>();

  /** The last epoch that was due, and had to stay open. */
  private long overdue;

  private long overdueSinceMillis;

  /** The first epoch that a new piece may go into. It must not pass a piece that came before it. */
  long firstFor(ShardId shard, long openEpoch) {
    List<Early> waiting = early.get(shard);
    return waiting == null
        ? openEpoch
        : waiting.stream().mapToLong(Early::epoch).max().orElseThrow();
  }

  /** Whether a write that is no part of a commit waits for a later epoch. */
  boolean holdsBackWrites(ShardId shard) {
    return early.getOrDefault(shard, List.of()).stream()
        .anyMatch(waiting -> !Command.isPrepare(waiting.piece().payload()));
  }

  /** An overdue epoch takes no more promises, or a row of them could keep it open for ever. */
  long firstToPromise(ShardId shard, long openEpoch) {
    return Math.max(firstFor(shard, openEpoch), overdue + 1);
  }

  /** A gateway's tickets rise. Nobody would release the promise to a late copy of a request. */
  void promise(Message.Reserve request, long epoch, long nowMillis) {
    Asker asker = new Asker(request.shard(), request.gateway());
    if (request.ticket() > lastTickets.getOrDefault(asker, Long.MIN_VALUE)) {
      lastTickets.put(asker, request.ticket());
      promises.put(
          new Key(request.shard(), request.ticket()), new Promise(request, epoch, nowMillis));
    }
  }

  /**
   * The write has chosen its epoch, which cannot begin until the earlier ones have closed. Each
   * piece gets the whole time anew, or a large write on slow disks would never get through.
   */
  void moveTo(Message.Reserve request, long epoch, long nowMillis) {
    promises.computeIfPresent(
        new Key(request.shard(), request.ticket()),
        (_, _) -> new Promise(request, epoch, nowMillis));
  }

  /** A release may pass its request on the way, which then counts as a late copy. */
  void release(Message.Release release) {
    lastTickets.merge(new Asker(release.shard(), release.gateway()), release.ticket(), Math::max);
    promises.remove(new Key(release.shard(), release.ticket()));
  }

  /** Its next process starts its tickets anew. */
  void forget(NodeId gateway) {
    lastTickets.keySet().removeIf(asker -> asker.gateway().equals(gateway));
    promises.values().removeIf(promise -> promise.request().gateway().equals(gateway));
  }

  /** Call when an epoch is due. Says when it may close, if no promise is released before. */
  long closableAtMillis(long epoch, long nowMillis) {
    long dueSinceMillis = overdue == epoch ? overdueSinceMillis : nowMillis;
    long atMillis = nowMillis;
    for (Promise promise : promises.values()) {
      if (promise.epoch() <= epoch) {
        overdue = epoch;
        overdueSinceMillis = dueSinceMillis;
        atMillis = Math.max(atMillis, promise.endsAtMillis(dueSinceMillis));
      }
    }
    if (atMillis == nowMillis) {
      promises.values().removeIf(promise -> promise.epoch() <= epoch);
    }
    return atMillis;
  }

  void keepUntil(ShardId shard, long epoch, Request piece) {
    early.computeIfAbsent(shard, _ -> new ArrayList<>()).add(new Early(epoch, piece));
  }

  /** Gives the pieces that waited for this epoch, in the order in which they came. */
  void opened(ShardId shard, long epoch, Consumer<Request> out) {
    List<Early> waiting = early.remove(shard);
    for (Early next : waiting == null ? List.<Early>of() : waiting) {
      if (next.epoch() <= epoch) {
        out.accept(next.piece());
      } else {
        keepUntil(shard, next.epoch(), next.piece());
      }
    }
  }
}
