package dev.dunlin.engine.resident;

import dev.dunlin.checkpoint.Chunk;
import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.message.Command;
import dev.dunlin.engine.rules.Ledger;
import dev.dunlin.engine.rules.Rules;
import dev.dunlin.engine.shard.ShardSieve;
import dev.dunlin.engine.shard.ShardWorker;
import dev.dunlin.overlay.Shard;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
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

  final Shard range;
  final Executor thread;
  private final ShardWorker worker;
  private final NavigableMap<Long, List<Bytes>> noticesByEpoch = new TreeMap<>();

  /** How far outcomes are forgotten, by the epoch whose record said so. */
  private final NavigableMap<Long, Long> forgottenByEpoch = new TreeMap<>();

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

  Resident(Shard range, Executor thread, ShardWorker worker) {
    this.range = range;
    this.thread = thread;
    this.worker = worker;
  }

  public ShardId id() {
    return range.id();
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

  /**
   * What to log for a notice. It gets a point of the ring, so that only one half of a shard passes
   * it on.
   */
  public byte[] toLog(byte[] notice) {
    return ByteBuffer.allocate(notice.length + Long.BYTES)
        .put(notice)
        .putLong(range.first())
        .array();
  }

  /** Takes the next input of the log. Nobody waits for one that is {@code replayed}. */
  public void take(byte[] command, Rules rules, boolean replayed) {
    hasRun = true;
    inputsTaken++;
    if (Command.isOfPiece(command)) {
      worker.apply(command, closed + 1, rules, replayed);
    } else if (Command.isTick(command)) {
      worker.tick(command, rules);
    } else if (Command.isForget(command)) {
      Command.Forget forget = (Command.Forget) Command.decode(command);
      forgottenByEpoch.merge(closed + 1, forget.through(), Math::max);
      worker.forgetOutcomes(forget);
    } else if (range.holds(ByteBuffer.wrap(command).getLong(command.length - Long.BYTES))) {
      Bytes notice = new Bytes(Arrays.copyOf(command, command.length - Long.BYTES));
      noticesByEpoch.computeIfAbsent(closed + 1, _ -> new ArrayList<>()).add(notice);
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
            id(),
            delta.after(),
            delta.through(),
            Stream.concat(
                    ledger.save(delta.after(), delta.through()).stream(), delta.chunks().stream())
                .toList());
      }
    }
  }

  Sieve sieve(long cut, Rules rules, long resumable) {
    Map.Entry<Long, Long> forgotten = forgottenByEpoch.floorEntry(cut);
    if (forgotten == null) {
      return new ShardSieve(range, rules, resumable, 0);
    }
    forgottenByEpoch.headMap(forgotten.getKey()).clear();
    return new ShardSieve(range, rules, resumable, forgotten.getValue());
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
