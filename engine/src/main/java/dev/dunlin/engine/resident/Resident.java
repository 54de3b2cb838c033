package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.shard.ShardWorker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import java.util.stream.Stream;

/**
 * A shard in this node's memory, as the hub sees it. It first <em>loads</em> checkpoints, to one
 * safe cut after another, and may then <em>run</em> from its log. One that has run never loads
 * again.
 */
public final class Resident {
  private record Delta(long after, long through, List<Chunk> chunks) {}

  private final ShardId id;
  final Executor thread;
  private final ShardWorker worker;
  private final NavigableMap<Long, List<Bytes>> noticesByEpoch = new TreeMap<>();
  private final Deque<Delta> unsaved = new ArrayDeque<>();
  volatile boolean abandoned;
  boolean isOwned;
  boolean loading;
  long loadTarget;
  boolean hasCaughtUp;
  private boolean hasRun;
  private int inputsTaken;
  private long closed;
  private long finished;
  private long savedThrough;

  Resident(ShardId id, Executor thread, ShardWorker worker) {
    this.id = id;
    this.thread = thread;
    this.worker = worker;
  }

  public ShardId id() {
    return id;
  }

  public ShardWorker worker() {
    return worker;
  }

  /** The last epoch whose inputs the worker has been given in full. */
  public long closed() {
    return closed;
  }

  /** How many inputs of the epoch after {@link #closed} have been taken from the log. */
  public int inputsTaken() {
    return inputsTaken;
  }

  public long finished() {
    return finished;
  }

  /** The highest safe cut that it has been asked to load. */
  public long loadTarget() {
    return loadTarget;
  }

  /** The last cut whose delta has been handed to the archive, or was loaded from it. */
  public long savedThrough() {
    return savedThrough;
  }

  /** The notices in this shard's log in an epoch after the safe cut. */
  public List<Bytes> noticesOf(long epoch) {
    return noticesByEpoch.getOrDefault(epoch, List.of());
  }

  /** Takes the next input of the log. Nobody waits for one that is {@code replayed}. */
  public void take(byte[] command, Rules rules, boolean replayed) {
    hasRun = true;
    inputsTaken++;
    if (Command.isOfPiece(command)) {
      worker.apply(command, closed + 1, rules, replayed);
    } else if (Command.isTick(command)) {
      worker.tick(command, rules);
    } else {
      noticesByEpoch.computeIfAbsent(closed + 1, _ -> new ArrayList<>()).add(new Bytes(command));
    }
  }

  public void close(Rules rules, boolean isCut) {
    hasRun = true;
    inputsTaken = 0;
    worker.close(++closed, rules, isCut);
  }

  boolean hasRun() {
    return hasRun;
  }

  void loaded(long cut) {
    closed = cut;
    finished = cut;
    savedThrough = cut;
  }

  void finish(long epoch) {
    finished = epoch;
  }

  void cut(long after, long through, List<Chunk> chunks) {
    unsaved.add(new Delta(after, through, chunks));
  }

  /** A delta holds all nodes' notices of its epochs, so it waits for its last epoch's word. */
  void saveDeltas(Ledger ledger, Archive archive) {
    while (!unsaved.isEmpty() && unsaved.getFirst().through() < ledger.current()) {
      Delta delta = unsaved.removeFirst();
      savedThrough = delta.through();
      // A safe delta is on three nodes already, and its notices may be forgotten here.
      if (delta.through() > ledger.safeCut()) {
        archive.save(
            id,
            delta.after(),
            delta.through(),
            Stream.concat(
                    ledger.save(delta.after(), delta.through()).stream(), delta.chunks().stream())
                .toList());
      }
    }
  }

  void safe(long cut) {
    noticesByEpoch.headMap(cut, true).clear();
    worker.safe(cut);
  }

  void abandon() {
    abandoned = true;
    worker.abandon();
  }
}
