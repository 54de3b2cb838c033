package dev.dunlin.engine.replica.epoch;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.protocol.Forwarded;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.engine.replica.resident.LocalShard;
import dev.dunlin.engine.replica.resident.LocalShards;
import dev.dunlin.engine.replica.resident.ResourcePressure;
import dev.dunlin.engine.replica.resident.Step;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Opens the state that a node's shards lack, and feeds them from their logs. Old input and live
 * input take this same path.
 */
final class LogApplier {
  /**
   * How far a shard's tables may be ahead of its operators. A new owner acknowledges writes as soon
   * as its tables are up to date, which takes a small part of the whole replay.
   */
  private static final int LEAD_EPOCHS_MAX = 512;

  private static final int TIGHT_LEAD_EPOCHS_MAX = 32;

  private final Ring ring;
  private final LocalShards localShards;
  private final CatalogHistory catalogHistory;
  private final InputLog log;
  private final ResourcePressure resourcePressure;
  private final Pace pace;

  /** For a shard, the epoch that was open when this node began to lead it as the owner. */
  private final ToLongFunction<ShardId> firstOwnEpoch;

  private final ResumePoint start;
  private final Set<ShardId> connected = new HashSet<>();

  /** The rows of the write route, until their shard has got to the end of their epoch. */
  private final Map<ShardId, NavigableMap<Long, Forwarded>> forwarded = new HashMap<>();

  private long repeatedEpochs;

  LogApplier(
      Ring ring,
      LocalShards localShards,
      InputLog log,
      ResourcePressure resourcePressure,
      Pace pace,
      ToLongFunction<ShardId> firstOwnEpoch,
      ResumePoint start) {
    this.ring = ring;
    this.localShards = localShards;
    this.log = log;
    this.resourcePressure = resourcePressure;
    this.pace = pace;
    this.firstOwnEpoch = firstOwnEpoch;
    this.start = start;
    catalogHistory = localShards.catalogHistory();
  }

  /** Whether every shard of this node has its state. */
  boolean areAllConnected() {
    return connected.size() == localShards.owned().size();
  }

  /** The most epochs that a shard here has had to run again. */
  long repeatedEpochs() {
    return repeatedEpochs;
  }

  boolean isConnected(ShardId shard) {
    return connected.contains(shard);
  }

  /** Whether a shard has been given every write that an earlier owner may have acknowledged. */
  boolean hasAllSaved(ShardId shard) {
    return isConnected(shard)
        && localShards.localShard(shard).closed() >= firstOwnEpoch.applyAsLong(shard);
  }

  /** The same for the writes before an epoch. */
  boolean hasReplayedBefore(ShardId shard, long epoch) {
    return hasAllSaved(shard)
        || (isConnected(shard) && localShards.localShard(shard).closed() + 1 >= epoch);
  }

  /** Each shard that has its state sends again what others lack, and goes on from its log. */
  void connect(ShardWorker.ExchangeSender exchangeSender) {
    if (areAllConnected()) {
      return;
    }
    localShards.restore(start.safeCut());
    for (LocalShard localShard : localShards.owned()) {
      if (localShards.isRestored(localShard, start.safeCut()) && connected.add(localShard.id())) {
        repeatedEpochs = Math.max(repeatedEpochs, start.firstLive() - 2 - localShard.closed());
        connect(localShard, exchangeSender);
      }
    }
  }

  /** A spare's shard goes on as the owner's, and sends again what it has of unfinished epochs. */
  void inherit(
      LocalShard copy, Map<Long, Forwarded> rows, ShardWorker.ExchangeSender exchangeSender) {
    connected.add(copy.id());
    rows.forEach(this::arrived);
    connect(copy, exchangeSender);
  }

  private void connect(LocalShard localShard, ShardWorker.ExchangeSender exchangeSender) {
    log.seek(localShard.id(), localShard.closed(), localShard.inputsTaken());
    localShard
        .worker()
        .connect(
            exchangeSender,
            ring,
            start.neededAfter().values(),
            start.firstLive(),
            start.firstFed());
  }

  /** Whether the last owner has trimmed records that a shard has yet to take. */
  boolean isStranded() {
    return !connected.stream().allMatch(log::hasCursor);
  }

  void arrived(long epoch, Forwarded rows) {
    forwardedTo(rows.to()).put(epoch, rows);
  }

  private NavigableMap<Long, Forwarded> forwardedTo(ShardId shard) {
    return forwarded.computeIfAbsent(shard, _ -> new TreeMap<>());
  }

  /** Gives the shards what their logs have, through this epoch. */
  void feed(long lastEpoch) {
    for (LocalShard localShard : localShards.owned()) {
      if (isConnected(localShard.id())) {
        feed(localShard, lastEpoch);
      }
    }
  }

  private void feed(LocalShard localShard, long lastEpoch) {
    ShardId id = localShard.id();

    while (localShard.closed() < lastEpoch) {
      long epoch = localShard.closed() + 1;
      Entry entry = log.peek(id);
      if (entry == null) {
        return;
      }
      check(entry.epoch() == epoch, "the log has epoch %d where %d was due", entry.epoch(), epoch);
      EpochCatalog epochCatalog = catalogHistory.rulesAt(epoch).orElseThrow();
      switch (entry) {
        case Entry.Input input -> {
          boolean isReplayed = epoch < firstOwnEpoch.applyAsLong(id);
          if (!isReplayed && Command.isOfPiece(input.payload())) {
            localShards.expectReply();
          }
          localShard.take(
              Step.Input.of(input, ring.roster().histories()).command().array(),
              epochCatalog,
              isReplayed);
          if (!Command.isCut(input.payload()) && !Command.isDecline(input.payload())) {
            pace.tookInput();
          }
        }
        case Entry.Close _ -> {
          // Live epochs have a pace of their own, but those of a replay would all come at once.
          boolean isTight = resourcePressure.isTight() && epoch < firstOwnEpoch.applyAsLong(id);
          if (epoch - localShard.finished() > (isTight ? TIGHT_LEAD_EPOCHS_MAX : LEAD_EPOCHS_MAX)) {
            return;
          }
          Optional<Step.Close> close =
              Optional.ofNullable(forwardedTo(id).get(epoch))
                  .flatMap(
                      rows -> Step.Close.of(epoch, localShard.hasPrepares(), rows, catalogHistory));
          if (close.isEmpty()) {
            return;
          }
          forwardedTo(id).headMap(epoch, true).clear();
          localShard.close(epochCatalog, close.get());
        }
      }
      log.pop(id);
    }
  }
}
