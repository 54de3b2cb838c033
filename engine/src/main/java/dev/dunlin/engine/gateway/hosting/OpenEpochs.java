package dev.dunlin.engine.gateway.hosting;

import dev.dunlin.core.ShardId;
import dev.dunlin.log.InputLog;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a version that holds every write which has been acknowledged so far, anywhere.
 *
 * <p>A shard applies an epoch's inputs only once all logs have closed the one before, so any epoch
 * that is still open in some log will do. Where spares may take a log over, its owner cannot tell
 * that from its own copy. It waits until the log has {@linkplain InputLog#provenLead proven} it.
 */
public final class OpenEpochs {
  private final InputLog log;
  private final List<ShardId> shards;
  private final boolean mayBeTakenOver;

  /** By the {@linkplain InputLog#moment moment} in which they were asked for. */
  private final NavigableMap<Long, CompletableFuture<Long>> asked = new TreeMap<>();

  public OpenEpochs(InputLog log, List<ShardId> shards, boolean mayBeTakenOver) {
    this.log = log;
    this.shards = shards;
    this.mayBeTakenOver = mayBeTakenOver;
  }

  /** The answer comes with the next commit of each log, or else after {@link #hurry}. */
  public CompletableFuture<Long> learn() {
    return mayBeTakenOver
        ? asked.computeIfAbsent(log.moment(), _ -> new CompletableFuture<>())
        : CompletableFuture.completedFuture(
            shards.stream().mapToLong(log::openEpoch).min().orElseThrow());
  }

  /** Has all that has been asked answered in one round trip. The log must be flushed for that. */
  public void hurry() {
    if (mayBeTakenOver) {
      shards.forEach(log::proveLead);
    }
  }

  /** Says whether it has answered anybody. */
  public boolean advance() {
    if (asked.isEmpty()) {
      return false;
    }
    long moment = Long.MAX_VALUE;
    long openEpoch = Long.MAX_VALUE;
    for (ShardId shard : shards) {
      InputLog.Lead lead = log.provenLead(shard);
      moment = Math.min(moment, lead.moment());
      openEpoch = Math.min(openEpoch, lead.openEpoch());
    }
    // Whoever is answered may ask again.
    List<CompletableFuture<Long>> due = List.copyOf(asked.headMap(moment, true).values());
    asked.headMap(moment, true).clear();
    for (CompletableFuture<Long> answer : due) {
      answer.complete(openEpoch);
    }
    return !due.isEmpty();
  }
}
