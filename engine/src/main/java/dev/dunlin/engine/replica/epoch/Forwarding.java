package dev.dunlin.engine.replica.epoch;

import dev.dunlin.engine.machine.protocol.Routes;
import dev.dunlin.engine.machine.shard.ShardNeeds;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.log.LogTail;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;

/**
 * Sends a runner's parts of the write route, in one routing term: those of each epoch that closes,
 * and again those that some shard must replay. The logs keep them until every shard has a
 * checkpoint past them.
 */
final class Forwarding {
  /** So much is sent again in one turn of the event loop. */
  private static final long RESENT_BYTES_MAX = 2 << 20;

  /** Reads one shard's log over a range of epochs. */
  private final class Reader {
    private final Shard shard;
    private final LogTail entries;
    private final long lastEpoch;
    private final Forwarder forwarder = new Forwarder();
    private long sentEpoch;

    Reader(Shard shard, InputLog log, long afterEpoch, long lastEpoch) {
      this.shard = shard;
      this.lastEpoch = lastEpoch;
      entries = log.lookAhead(shard.id(), afterEpoch);
      sentEpoch = afterEpoch;
    }

    boolean isDone() {
      return sentEpoch >= lastEpoch;
    }

    void advance(long bytesMax) {
      long bytes = 0;
      while (bytes < bytesMax && !isDone()) {
        Entry entry = entries.next();
        if (entry == null) {
          return;
        }
        bytes += entry instanceof Entry.Input input ? input.payload().length : 0;
        forwarder
            .take(entry, shard, ring)
            .ifPresent(sections -> {
              sentEpoch = entry.epoch();
              sender.send(shard.id(), Routes.WRITES, sentEpoch, needs.of(sentEpoch, sections));
            });
      }
    }
  }

  private final Ring ring;
  private final ShardWorker.ExchangeSender sender;
  private final ShardNeeds needs;
  private final List<Reader> live = new ArrayList<>();

  /** They have readers of their own, so that no acknowledgment waits for another shard's replay. */
  private final List<Reader> replayed = new ArrayList<>();

  private boolean areLinksClear = true;

  Forwarding(
      Ring ring,
      List<Shard> owned,
      InputLog log,
      ShardWorker.ExchangeSender sender,
      ResumePoint start,
      long lastEpoch) {
    this.ring = ring;
    this.sender = sender;
    needs = new ShardNeeds(ring, start.neededAfter().values());
    for (Shard shard : owned) {
      live.add(new Reader(shard, log, start.barriersAfter(), lastEpoch));
      if (needs.noneNeedThrough() < start.barriersAfter()) {
        replayed.add(new Reader(shard, log, needs.noneNeedThrough(), start.barriersAfter()));
      }
    }
  }

  /** Until this is false, no log may be trimmed: a spare may need what its owner has saved. */
  boolean isResending() {
    return !replayed.isEmpty();
  }

  void advance() {
    live.forEach(reader -> reader.advance(Long.MAX_VALUE));
    if (isResending() && areLinksClear) {
      replayed.forEach(reader -> reader.advance(RESENT_BYTES_MAX));
      replayed.removeIf(Reader::isDone);
      areLinksClear = false;
      sender.whenClear(() -> areLinksClear = true);
    }
  }
}
