package dev.dunlin.engine.backup;

import dev.dunlin.checkpoint.Checkpoints;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.SqlException;
import dev.dunlin.core.SqlState;
import dev.dunlin.engine.api.Backups;
import dev.dunlin.engine.machine.protocol.HashRange;
import dev.dunlin.engine.machine.shard.ShardExport;
import dev.dunlin.engine.replica.resident.Archive;
import dev.dunlin.overlay.Ring;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.DamagedSegmentError;
import dev.dunlin.segment.Excerpt;
import dev.dunlin.segment.SegmentManifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * The checkpoints that this node keeps open for backups. An open file stays readable after a merge
 * has deleted it, so a hold costs disk, and no memory however long it lasts. It outlasts rosters,
 * but not the process. Called on the event loop.
 */
public final class HeldCheckpoints {
  private record Opened(Shard shard, SegmentManifest files) {}

  private static final class Hold {
    final Backups.Scope scope;

    /** Filled once all shards are open. */
    final Map<ShardId, List<Excerpt>> excerpts = new ConcurrentHashMap<>();

    final Map<ShardId, Opened> shards = new TreeMap<>();
    final CompletableFuture<List<Backups.HeldShard>> listed = new CompletableFuture<>();
    long renewedAtMillis;
    int openingCount;
    int readingCount;
    volatile boolean isReleased;

    Hold(Backups.Scope scope) {
      this.scope = scope;
    }
  }

  private final Archive archive;
  private final Loop eventLoop;
  private final Executor readers;
  private final Map<Long, Hold> holds = new LinkedHashMap<>();

  /** {@code readers} should give way to all live work. */
  public HeldCheckpoints(Archive archive, Loop eventLoop, Executor readers) {
    this.archive = archive;
    this.eventLoop = eventLoop;
    this.readers = readers;
  }

  public CompletableFuture<List<Backups.HeldShard>> hold(
      long backup, Backups.Scope scope, Ring ring, NodeId self) {
    Hold hold = holds.get(backup);
    if (hold == null || !hold.scope.equals(scope)) {
      release(backup);
      hold = new Hold(scope);
      holds.put(backup, hold);
      // To open an incomplete replica would have it copied at full speed.
      open(
          hold,
          ring.keptBy(self).stream().filter(shard -> shard.complete().contains(self)).toList());
    }
    hold.renewedAtMillis = eventLoop.nowMillis();
    return hold.listed;
  }

  public CompletableFuture<Bytes> read(
      long backup, ShardId shard, int segment, long offset, int length) {
    Hold hold = holds.get(backup);
    List<Excerpt> excerpts = hold == null ? null : hold.excerpts.get(shard);
    if (hold == null || excerpts == null) {
      return CompletableFuture.failedFuture(notHeld());
    }
    CompletableFuture<Bytes> result = new CompletableFuture<>();
    readFiles(hold, () -> new Bytes(excerpts.get(segment).read(offset, length)), result);
    return result;
  }

  public boolean renew(long backup) {
    Hold hold = holds.get(backup);
    if (hold != null) {
      hold.renewedAtMillis = eventLoop.nowMillis();
    }
    return hold != null;
  }

  public void release(long backup) {
    Hold hold = holds.remove(backup);
    if (hold != null) {
      hold.isReleased = true;
      hold.listed.completeExceptionally(notHeld());
      closeIfUnused(hold);
    }
  }

  /** Ends the holds of backups that have gone silent. */
  public void tick() {
    holds.entrySet().stream()
        .filter(
            entry -> eventLoop.nowMillis() - entry.getValue().renewedAtMillis > Backups.HOLD_MILLIS)
        .map(Map.Entry::getKey)
        .toList()
        .forEach(this::release);
  }

  private void open(Hold hold, List<Shard> shards) {
    hold.openingCount = shards.size();
    shards.forEach(shard -> archive.hold(shard.id(), hold.scope.epoch(), new Opening(hold, shard)));
    listIfOpen(hold);
  }

  private void listIfOpen(Hold hold) {
    if (hold.openingCount == 0 && !hold.isReleased) {
      List<Opened> all = List.copyOf(hold.shards.values());
      readFiles(hold, () -> all.stream().map(each -> describe(hold, each)).toList(), hold.listed);
    }
  }

  private static Backups.HeldShard describe(Hold hold, Opened opened) {
    List<Excerpt> excerpts = ShardExport.excerpts(opened.files(), hold.scope);
    hold.excerpts.put(opened.shard().id(), excerpts);
    return new Backups.HeldShard(
        opened.shard().id(),
        HashRange.of(opened.shard()),
        opened.files().cut(),
        excerpts.stream()
            .map(each ->
                new Backups.HeldSegment(each.length(), each.directoryLength(), each.isMixed()))
            .toList());
  }

  /** A read changes no state, so even a bug in one only fails it. */
  private <T> void readFiles(Hold hold, Supplier<T> work, CompletableFuture<T> result) {
    hold.readingCount++;
    readers.execute(() -> {
      try {
        result.complete(work.get());
      } catch (RuntimeException failure) {
        result.completeExceptionally(SqlException.of(failure));
      } catch (DamagedSegmentError damage) {
        result.completeExceptionally(
            new SqlException(SqlState.INTERNAL_ERROR, String.valueOf(damage.getMessage())));
      }
      eventLoop.execute(() -> {
        hold.readingCount--;
        closeIfUnused(hold);
      });
    });
  }

  private static void closeIfUnused(Hold hold) {
    if (hold.isReleased && hold.readingCount == 0) {
      hold.shards.values().forEach(opened -> opened.files().release().run());
      hold.shards.clear();
    }
  }

  private static SqlException notHeld() {
    return new SqlException(
        SqlState.VERSION_TOO_OLD, "the node no longer holds the version that is being saved");
  }

  private final class Opening implements Checkpoints.Reader<SegmentManifest> {
    private final Hold hold;
    private final Shard shard;

    Opening(Hold hold, Shard shard) {
      this.hold = hold;
      this.shard = shard;
    }

    @Override
    public void done(SegmentManifest files) {
      eventLoop.execute(() -> {
        hold.shards.put(shard.id(), new Opened(shard, files));
        ended();
      });
    }

    @Override
    public void gone() {
      eventLoop.execute(this::ended);
    }

    @Override
    public boolean isCancelled() {
      return hold.isReleased;
    }

    private void ended() {
      hold.openingCount--;
      listIfOpen(hold);
      closeIfUnused(hold);
    }
  }
}
