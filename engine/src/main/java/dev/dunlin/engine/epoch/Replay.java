package dev.dunlin.engine.epoch;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.resident.Headroom;
import dev.dunlin.engine.resident.Resident;
import dev.dunlin.engine.resident.Residents;
import dev.dunlin.engine.resident.Step;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.shard.ShardWorker;
import dev.dunlin.log.Entry;
import dev.dunlin.log.InputLog;
import dev.dunlin.overlay.Ring;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Opens the state that a node's shards lack, and feeds them from their logs. Old input and live
 * input take this same path.
 */
final class Replay {
  /**
   * How far a shard's tables may be ahead of its operators. A new owner acknowledges writes as soon
   * as its tables are up to date, which takes a small part of the whole replay.
   */
  private static final int LEAD_EPOCHS_MAX = 512;

  private static final int TIGHT_LEAD_EPOCHS_MAX = 32;

  private final Ring ring;
  private final Residents residents;
  private final Ledger ledger;
  private final InputLog log;
  private final Headroom headroom;
  private final Pace pace;
  private final Handshake handshake;
  private final ResumePoint start;
  private final Set<ShardId> connected = new HashSet<>();
  private long repeatedEpochs;

  Replay(
      Ring ring,
      Residents residents,
      InputLog log,
      Headroom headroom,
      Pace pace,
      Handshake handshake,
      ResumePoint start) {
    this.ring = ring;
    this.residents = residents;
    this.log = log;
    this.headroom = headroom;
    this.pace = pace;
    this.handshake = handshake;
    this.start = start;
    ledger = residents.ledger();
  }

  /** Whether every shard of this node has its state. */
  boolean areAllConnected() {
    return connected.size() == residents.owned().size();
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
    return isConnected(shard) && residents.resident(shard).closed() >= handshake.openEpoch(shard);
  }

  /** Each shard that has its state sends again what others lack, and goes on from its log. */
  void connect(ShardWorker.Trunk trunk) {
    if (areAllConnected()) {
      return;
    }
    residents.restore(start.safeCut());
    for (Resident resident : residents.owned()) {
      if (residents.isRestored(resident, start.safeCut()) && connected.add(resident.id())) {
        repeatedEpochs = Math.max(repeatedEpochs, start.firstLive() - 2 - resident.closed());
        log.seek(resident.id(), resident.closed(), resident.inputsTaken());
        resident
            .worker()
            .connect(
                trunk, ring, start.neededAfter().values(), start.firstLive(), start.firstFed());
      }
    }
  }

  /** Gives the shards what their logs have, through this epoch. */
  void feed(long lastEpoch) {
    for (Resident resident : residents.owned()) {
      if (isConnected(resident.id())) {
        feed(resident, lastEpoch);
      }
    }
  }

  private void feed(Resident resident, long lastEpoch) {
    ShardId id = resident.id();

    while (resident.closed() < lastEpoch) {
      long epoch = resident.closed() + 1;
      Entry entry = log.peek(id);
      if (entry == null) {
        return;
      }
      check(entry.epoch() == epoch, "the log has epoch %d where %d was due", entry.epoch(), epoch);
      Rules rules = ledger.rulesAt(epoch).orElseThrow();
      switch (entry) {
        case Entry.Input input -> {
          boolean isOfFormat4 = input.stamp() <= ring.roster().histories().lastOfFormat4();
          resident.take(
              isOfFormat4 ? Command.asOfFormat4(input.payload()) : input.payload(),
              rules,
              epoch < handshake.openEpoch(id));
          if (!Command.isCut(input.payload())) {
            pace.tookInput();
          }
        }
        case Entry.Close _ -> {
          // Live epochs have a pace of their own, but those of a replay would all come at once.
          boolean isTight = headroom.isTight() && epoch < handshake.openEpoch(id);
          if (epoch - resident.finished() > (isTight ? TIGHT_LEAD_EPOCHS_MAX : LEAD_EPOCHS_MAX)) {
            return;
          }
          List<Long> winners = List.of();
          if (resident.hasPrepares()) {
            if (ledger.current() == epoch) {
              // Only the epoch's own barrier says which of them count.
              return;
            }
            winners = ledger.winnersOf(epoch).orElseThrow();
          }
          resident.close(rules, new Step.Close(epoch, ledger.isCut(epoch), winners));
        }
      }
      log.pop(id);
    }
  }
}
