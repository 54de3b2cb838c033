package dev.dunlin.engine.gateway;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.RowBytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.backup.BlockRouting;
import dev.dunlin.engine.machine.catalog.CatalogVersion;
import dev.dunlin.engine.machine.protocol.BackupBlock;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Message;
import dev.dunlin.engine.machine.protocol.Outcome;
import dev.dunlin.engine.machine.protocol.Shortage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Logs the blocks of a restore on their shards, as the cluster has room for them. To load a block
 * twice changes nothing, so after any trouble it just fails, and its sender tries again.
 */
final class RestoreLoads {
  /** A block takes this many times its encoded size in memory, which the write budget counts. */
  private static final int HEAP_BYTES_PER_ENCODED = 4;

  private static final class Load {
    /** The pieces that have no answer yet, by their tickets. */
    final Map<Long, Message.Append> unanswered = new LinkedHashMap<>();

    final CompletableFuture<Boolean> result = new CompletableFuture<>();
    long heapBytes;
    long startedAtMillis;
    long lastEpoch;
  }

  private final GatewayContext gatewayContext;
  private final Deque<Load> queued = new ArrayDeque<>();

  /** Each counts until its epoch has finished. */
  private final List<Load> sent = new ArrayList<>();

  RestoreLoads(GatewayContext gatewayContext) {
    this.gatewayContext = gatewayContext;
  }

  /** Cuts and encodes a block on the caller's thread. All other methods are for the event loop. */
  CompletableFuture<Boolean> start(long backup, BackupBlock block, CatalogVersion catalog) {
    GatewayContext.Place place = gatewayContext.place();
    Batch rows = block.rows();
    Load load = new Load();
    load.heapBytes = RowBytes.onHeap(rows);
    Map<ShardId, Batch> parts = BlockRouting.split(block, rows, catalog, place.ring());
    parts.forEach((shard, own) -> {
      long ticket = gatewayContext.newTicket();
      BackupBlock piece =
          own.size() == rows.size() ? block : BackupBlock.of(block.kind(), block.owner(), own);
      Command command = new Command.Load(place.self(), ticket, shard, backup, piece);
      load.unanswered.put(ticket, new Message.Append(shard, new Bytes(command.encode())));
    });
    if (parts.isEmpty()) {
      return CompletableFuture.completedFuture(true);
    }
    gatewayContext.eventLoop.execute(() -> {
      load.startedAtMillis = gatewayContext.nowMillis();
      queued.add(load);
      advance();
    });
    return load.result;
  }

  /** Says whether the answer was for one of these. */
  boolean answered(Message.Written written) {
    for (Load load : sent) {
      if (load.unanswered.remove(written.ticket()) == null) {
        continue;
      }
      if (written.outcome() instanceof Outcome.Rejected rejected) {
        load.result.completeExceptionally(rejected.error());
      } else if (written.outcome() instanceof Outcome.Applied applied) {
        load.lastEpoch = Math.max(load.lastEpoch, applied.position());
      }
      if (load.unanswered.isEmpty()) {
        load.result.complete(true);
      }
      return true;
    }
    return false;
  }

  /** Answers may have been lost, and the ring may have changed. */
  void lost() {
    sent.forEach(load -> load.result.completeExceptionally(GatewayContext.unavailable()));
    sent.clear();
  }

  void advance() {
    if (queued.isEmpty() && sent.isEmpty()) {
      return;
    }
    Cluster cluster = gatewayContext.cluster();
    queued.removeIf(this::givesUp);
    sent.removeIf(load ->
        load.unanswered.isEmpty()
            ? cluster != null && cluster.finished() >= load.lastEpoch
            : givesUp(load));
    while (cluster != null && !queued.isEmpty() && hasRoom(cluster)) {
      send(queued.removeFirst(), cluster);
    }
  }

  private boolean givesUp(Load load) {
    return Writes.hasWaitedTooLong(gatewayContext, load.startedAtMillis)
        && (load.result.completeExceptionally(gatewayContext.outage()) || load.result.isDone());
  }

  private boolean hasRoom(Cluster cluster) {
    return !cluster.isShortOf(Shortage.RECENT)
        && !cluster.isBehindWithCheckpoints()
        && sent.stream().mapToLong(load -> load.heapBytes).sum()
            < HEAP_BYTES_PER_ENCODED * gatewayContext.memory.unfinishedWriteBytesMax();
  }

  private void send(Load load, Cluster cluster) {
    List<Message.Append> pieces = List.copyOf(load.unanswered.values());
    if (cluster.isShortOf(Shortage.DISK) || cluster.isShortOf(Shortage.STATE)) {
      load.result.completeExceptionally(WriteErrors.barred(cluster));
    } else if (!pieces.stream()
        .allMatch(piece -> gatewayContext.place().ring().has(piece.shard()))) {
      load.result.completeExceptionally(GatewayContext.unavailable());
    } else {
      sent.add(load);
      pieces.forEach(piece -> cluster.sendToOwner(piece.shard(), piece));
    }
  }
}
