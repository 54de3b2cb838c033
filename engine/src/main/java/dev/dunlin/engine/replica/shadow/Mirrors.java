package dev.dunlin.engine.replica.shadow;

import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.api.Environment;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.LinkedHashMap;

/**
 * Streams the steps of this node's shards to their migration replicas. Nothing here ever waits for
 * a migration replica, and a stream may end at any time: the migration replica then starts over.
 * Used on the event loop.
 */
final class Mirrors {
  /**
   * A migration replica that the roster allows: its range and node, and the owned shard that it
   * copies.
   */
  private record Allowed(Shard range, NodeId node, ShardId source) {}

  private record Copy(ShardId shard, NodeId node) {}

  /** A copy repeats its request, so one that is silent for this long has been dropped. */
  private static final long SILENCE_MILLIS_MAX = 2_000;

  private record Stream(Allowed shadow, LocalShard source, Mirror mirror) {}

  private final Environment environment;
  private final LocalShards localShards;
  private final Post post;
  private final Map<Copy, Allowed> allowed = new HashMap<>();
  private final Map<Copy, Stream> streams = new LinkedHashMap<>();
  private final Map<Copy, Long> askedAtMillis = new HashMap<>();
  private boolean flushQueued;

  Mirrors(Environment environment, LocalShards localShards, Post post) {
    this.environment = environment;
    this.localShards = localShards;
    this.post = post;
  }

  /** A stream goes on through any roster that leaves its two ends as they are. */
  void adopt(Ring ring, NodeId self) {
    allowed.clear();
    for (Shard shard : ring.ownedBy(self)) {
      for (NodeId node : shard.group()) {
        allowed.put(new Copy(shard.id(), node), new Allowed(shard, node, shard.id()));
      }
      if (shard.splitting()) {
        shard.halves().forEach(half -> allowed.put(new Copy(half.id(), self), new Allowed(half, self, shard.id())));
      }
    }
    streams.keySet().retainAll(allowed.keySet());
  }

  void tick() {
    long nowMillis = environment.eventLoop().nowMillis();
    askedAtMillis.values().removeIf(millis -> nowMillis - millis > SILENCE_MILLIS_MAX);
    streams.keySet().retainAll(askedAtMillis.keySet());
  }

  void suspend() {
    allowed.clear();
    streams.clear();
  }

  void receive(NodeId from, ReplicaMessage.Request request) {
    Copy copy = new Copy(request.shard(), from);
    Allowed shadow = allowed.get(copy);
    if (shadow == null) {
      return;
    }
    askedAtMillis.put(copy, environment.eventLoop().nowMillis());
    LocalShard source = localShards.localShard(shadow.source());
    Stream old = streams.get(copy);
    if (old != null && old.source().equals(source) && old.mirror().attempt == request.attempt()) {
      return;
    }
    // One that has not run may yet be opened at some cut, and so skip epochs.
    if (source.hasRun() && !isCongested()) {
      Mirror mirror =
          new Mirror(
              shadow.range(), request.attempt(), environment.random().nextLong(), source.closed());
      streams.put(copy, new Stream(shadow, source, mirror));
    }
  }

  void took(LocalShard localShard, Step step) {
    for (Stream stream : streams.values()) {
      if (stream.source().equals(localShard)) {
        stream.mirror().add(step);
        queueFlush();
      }
    }
  }

  boolean awaitsCutAfter(long safeCut) {
    for (Stream stream : streams.values()) {
      if (stream.mirror().after > safeCut) {
        return true;
      }
    }
    return false;
  }

  private boolean isCongested() {
    return environment.network().waitingBytes() >= environment.memory().congestedBytes();
  }

  private void queueFlush() {
    if (!flushQueued) {
      flushQueued = true;
      environment.eventLoop().execute(this::flush);
    }
  }

  private void flush() {
    flushQueued = false;
    if (isCongested()) {
      // A link that overflows loses the live work's messages too.
      streams.clear();
    }
    for (Stream stream : List.copyOf(streams.values())) {
      if (stream.mirror().hasSteps()) {
        send(stream.shadow(), stream.mirror());
      }
    }
  }

  private void send(Allowed shadow, Mirror mirror) {
    ReplicaMessage.Frame frame = mirror.takeFrame();
    boolean isWhole = shadow.range().id().equals(shadow.source());
    environment
        .offload()
        .run(
            frame.steps().stream().mapToLong(Step::bytes).sum(),
            () -> post.prepare(shadow.node(), isWhole ? frame : mirror.narrow(frame)));
  }
}
