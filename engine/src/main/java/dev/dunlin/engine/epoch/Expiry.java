package dev.dunlin.engine.epoch;

import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.ClusterTime;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.resident.Residents;
import dev.dunlin.engine.rules.TableDates;
import dev.dunlin.engine.shard.ExpiryPlan;
import dev.dunlin.log.InputLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Logs the time and the slices that expire in a node's shards, under one roster.
 *
 * <p>The time is the cluster's: the median of the clocks that the nodes report with each word, so
 * no minority of wrong clocks can move it. Shards know only the time in their logs, so a replay
 * expires and refuses the same rows.
 *
 * <p>Rows expire in {@link TableDates#isForExpiry epochs of their own}. Such an epoch closes at
 * once, and writes wait here while it is open.
 */
final class Expiry {
  private final Residents residents;
  private final InputLog log;
  private final Map<ShardId, List<byte[]>> held = new HashMap<>();
  private final Map<ShardId, ClusterTime> logged = new HashMap<>();
  private ClusterTime time = ClusterTime.UNKNOWN;

  Expiry(Residents residents, InputLog log) {
    this.residents = residents;
    this.log = log;
  }

  long clockMicros() {
    return time.earliestMicros();
  }

  void setTime(ClusterTime heard) {
    time = heard;
  }

  boolean isForExpiry(long epoch) {
    return dates().isForExpiry(epoch);
  }

  /** Whether some shard has rows to expire. */
  boolean isDue() {
    return dates().hasRetention()
        && residents.ownedWorkers().stream()
            .anyMatch(worker -> clockMicros() > worker.expiryPlan().dueAfterMicros());
  }

  /** Logs a piece of a write, in the open epoch or else in the next. */
  void append(ShardId shard, byte[] piece) {
    if (isForExpiry(log.openEpoch(shard)) || held.containsKey(shard)) {
      held.computeIfAbsent(shard, _ -> new ArrayList<>()).add(piece);
      return;
    }
    if (dates().hasRetention() && !time.equals(logged.get(shard))) {
      tick(shard, List.of());
    }
    log.append(shard, piece);
  }

  /** Closes a shard's open epoch, and says whether the next has writes already. */
  boolean closeEpoch(ShardId shard) {
    ExpiryPlan plan = residents.worker(shard).expiryPlan();
    if (clockMicros() > plan.dueAfterMicros() && isForExpiry(log.openEpoch(shard))) {
      tick(shard, plan.slices());
    }
    log.closeEpoch(shard);
    List<byte[]> waited = held.remove(shard);
    if (waited != null) {
      waited.forEach(piece -> append(shard, piece));
    }
    return waited != null;
  }

  private void tick(ShardId shard, List<Command.Slice> slices) {
    logged.put(shard, time);
    log.append(shard, new Command.Tick(time, slices).encode());
  }

  private TableDates dates() {
    return residents.ledger().rules().catalog().tableDates();
  }
}
