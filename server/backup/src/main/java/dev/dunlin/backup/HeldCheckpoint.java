package dev.dunlin.backup;

import static java.util.Objects.requireNonNull;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.serve.direct.BackupCall;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/**
 * One checkpoint, which every replica keeps open until this is closed. So a shard can be read for
 * as long as one of its three nodes stays up.
 */
final class HeldCheckpoint implements AutoCloseable {
  private static final Duration RENEWAL = Duration.ofMillis(Backups.HOLD_MILLIS / 12);
  private static final Duration ANSWER_WAIT = Duration.ofSeconds(10);
  private static final Duration RELEASE_WAIT = Duration.ofSeconds(1);

  /** A merge or a split may get ahead of a hold. After so many tries, one replica has to do. */
  private static final int TRIES_FOR_SPARE_REPLICA = 3;

  private static final int TRIES_MAX = 10;

  final Backups.Checkpoint checkpoint;

  private final Members members;
  private final long backup;

  /** What each member has said that it holds. */
  private final Map<Members.Member, Map<ShardId, Backups.HeldShard>> held =
      new ConcurrentHashMap<>();

  private final Set<Members.Member> lapsed = ConcurrentHashMap.newKeySet();
  private final Thread renewer = Thread.ofVirtual().name("backup-renewer").unstarted(this::renew);

  private HeldCheckpoint(Members members, long backup, Backups.Checkpoint checkpoint) {
    this.members = members;
    this.backup = backup;
    this.checkpoint = checkpoint;
  }

  static HeldCheckpoint take(Members members, long backup, Consumer<String> report)
      throws InterruptedException {
    for (int tries = 1; ; tries++) {
      HeldCheckpoint next = new HeldCheckpoint(members, backup, checkpoint(members, report));
      awaitAll(next.askAll(), ANSWER_WAIT);
      int replicasMin = tries < TRIES_FOR_SPARE_REPLICA ? 2 : 1;
      Optional<ShardId> lacking =
          next.checkpoint.shards().stream()
              .filter(shard -> next.holdersOf(shard).size() < replicasMin)
              .findFirst();
      if (lacking.isEmpty()) {
        next.renewer.start();
        return next;
      }
      if (tries == TRIES_MAX) {
        next.close();
        throw new BackupException(
            "no replica of shard %d can be reached. The command needs the members' addresses in dunlin.nodes"
                .formatted(lacking.get().number()));
      }
    }
  }

  HashRange rangeOf(ShardId shard) {
    return on(requireHoldersOf(shard).getFirst(), shard).range();
  }

  /** What a holder has of a shard. */
  Backups.HeldShard on(Members.Member member, ShardId shard) {
    return requireNonNull(requireNonNull(held.get(member)).get(shard));
  }

  List<Members.Member> requireHoldersOf(ShardId shard) {
    List<Members.Member> holders = holdersOf(shard);
    if (holders.isEmpty()) {
      throw lost(shard);
    }
    return holders;
  }

  @Override
  public void close() {
    renewer.interrupt();
    try {
      awaitAll(
          members.all().stream().map(member -> member.ask(BackupCall.release(backup))).toList(),
          RELEASE_WAIT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }

  private static Backups.Checkpoint checkpoint(Members members, Consumer<String> report)
      throws InterruptedException {
    while (true) {
      try {
        return members.call(BackupCall.checkpoint());
      } catch (SqlException error) {
        if (!error.state().equals(SqlState.OUTDATED_PLAN)) {
          throw error;
        }
        report.accept("waiting: " + error.getMessage());
      }
    }
  }

  private List<Members.Member> holdersOf(ShardId shard) {
    return members.all().stream()
        .filter(member ->
            held.getOrDefault(member, Map.of()).containsKey(shard) && !lapsed.contains(member))
        .toList();
  }

  private List<CompletableFuture<Void>> askAll() {
    Backups.Scope scope = checkpoint.scope();
    return members.all().stream()
        .map(member ->
            member
                .ask(BackupCall.hold(backup, scope))
                .thenAccept(shards ->
                    held.put(
                        member,
                        shards.stream()
                            .collect(Collectors.toMap(Backups.HeldShard::id, each -> each)))))
        .toList();
  }

  private void renew() {
    try {
      while (true) {
        Thread.sleep(RENEWAL);
        for (Members.Member member : held.keySet()) {
          var _ =
              member
                  .ask(BackupCall.renew(backup))
                  .thenAccept(isHeld -> {
                    if (!isHeld) {
                      lapsed.add(member);
                    }
                  });
        }
      }
    } catch (InterruptedException _) {
      // The backup has ended.
    }
  }

  /** Waits until each has answered or failed, or the time is up. */
  private static void awaitAll(List<? extends CompletableFuture<?>> calls, Duration waitMax)
      throws InterruptedException {
    var _ =
        Members.await(
            CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
                .handle((_, _) -> true)
                .completeOnTimeout(false, waitMax.toMillis(), TimeUnit.MILLISECONDS));
  }

  private static BackupException lost(ShardId shard) {
    return new BackupException(
        "all replicas of shard %d have restarted since the backup began. Start it again"
            .formatted(shard.number()));
  }
}
