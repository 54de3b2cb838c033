package dev.dunlin.engine.replica.resident;

import dev.dunlin.checkpoint.Sieve;
import dev.dunlin.core.Bytes;
import dev.dunlin.core.Lists;
import dev.dunlin.core.Section;
import dev.dunlin.core.ShardId;
import dev.dunlin.engine.machine.catalog.CatalogHistory;
import dev.dunlin.engine.machine.catalog.EpochCatalog;
import dev.dunlin.engine.machine.protocol.Command;
import dev.dunlin.engine.machine.shard.ShardSieve;
import dev.dunlin.engine.machine.shard.ShardWorker;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.LsmTree;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Executor;

/**
 * A shard in this node's memory, as the event loop sees it. It is <em>opened</em> at most once, at
 * a completed checkpoint, and then <em>runs</em> from its log.
 */
public final class LocalShard {

  final Shard range;
  final Executor thread;
  private final ShardWorker worker;
  private final LocalShards.Tap tap;

  /** Of a migration replica. The owned shards have one between them. */
  final ReadFrontier readFrontier = new ReadFrontier();

  private final Deque<LsmTree.Checkpoint> unsaved = new ArrayDeque<>();
  volatile boolean abandoned;
  boolean isOwned;

  /** Whether it is to be opened and run though it is not owned. */
  boolean isMigrating;

  boolean loading;
  long loadTarget;
  boolean hasCaughtUp;
  private boolean hasRun;
  private boolean hasPrepares;
  private int inputsTaken;
  private long closed;
  private long finished;
  private long savedThrough;

  LocalShard(Shard range, Executor thread, ShardWorker worker, LocalShards.Tap tap) {
    this.tap = tap;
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

  /** Whether one of those is a {@link Command.Prepare}. */
  public boolean hasPrepares() {
    return hasPrepares;
  }

  public long finished() {
    return finished;
  }

  /** The highest completed checkpoint that it has been asked to load. */
  public long loadTarget() {
    return loadTarget;
  }

  /** The last cut whose delta has been handed to the archive, or was loaded from it. */
  public long savedThrough() {
    return savedThrough;
  }

  /** Takes the next input of the log. Nobody waits for one that is {@code replayed}. */
  public void take(byte[] command, EpochCatalog epochCatalog, boolean replayed) {
    hasRun = true;
    inputsTaken++;
    hasPrepares |= Command.isPrepare(command);
    tap.took(this, new Step.Input(closed + 1, new Bytes(command)));
    if (Command.isOfPiece(command)) {
      worker.writes().apply(command, closed + 1, epochCatalog, replayed);
    } else if (Command.isRoutedWrites(command)) {
      worker.writes().applyRouted(command, closed + 1, epochCatalog);
    } else if (Command.isDecline(command)) {
      worker.writes().decline((Command.Decline) Command.decodeLogged(command), closed + 1);
    } else if (Command.isTick(command)) {
      worker.writes().tick(command, epochCatalog);
    } else if (Command.isForget(command)) {
      Command.Forget forget = (Command.Forget) Command.decodeLogged(command);

      worker.writes().forgetOutcomes(forget, epochCatalog);
    } else if (!Command.isForward(command)) {
      // A notice acts by way of the barrier. But an unknown kind of write would look like one here.
      var _ = Command.decodeLogged(command);
    }
  }

  public void close(EpochCatalog epochCatalog, Step.Close close) {
    hasRun = true;
    inputsTaken = 0;
    hasPrepares = false;
    if (!close.forwarded().sections().isEmpty()) {
      worker.writes().apply(close.forwarded(), closed + 1, epochCatalog);
    }
    worker.close(++closed, epochCatalog, close.isCut(), close.winners(), close.widened());
    tap.took(this, close);
  }

  /** Takes a route's rows. Those that are sent again for a finished epoch may lack some. */
  public void deliver(int route, long epoch, List<Section> sections) {
    worker.deliver(route, epoch, sections);
    if (epoch > finished) {
      tap.took(this, new Step.Delivery(epoch, route, sections));
    }
  }

  /** Whether it has been opened, or has begun from epoch 0. */
  public boolean hasRun() {
    return hasRun;
  }

  void loaded(long cut) {
    hasRun = true;
    closed = cut;
    finished = cut;
    savedThrough = cut;
  }

  void finish(long epoch) {
    finished = epoch;
    tap.took(this, new Step.Finish(epoch));
  }

  void cut(LsmTree.Checkpoint checkpoint) {
    unsaved.add(checkpoint);
  }

  /** A delta holds all nodes' notices of its epochs, so it waits for its last epoch's word. */
  void saveDeltas(CatalogHistory catalogHistory, Archive archive) {
    while (!unsaved.isEmpty() && unsaved.getFirst().through() < catalogHistory.current()) {
      LsmTree.Checkpoint delta = unsaved.removeFirst();
      savedThrough = delta.through();
      // A safe delta is on three nodes already, and its notices may be forgotten here.
      if (delta.through() > catalogHistory.safeCut()) {
        List<EncodedRun> notices = catalogHistory.save(delta.after(), delta.through());
        archive.save(
            id(),
            new LsmTree.Checkpoint(
                delta.after(), delta.through(), Lists.concat(notices, delta.runs())));
      }
    }
  }

  Sieve sieve(EpochCatalog epochCatalog) {
    return new ShardSieve(range, epochCatalog);
  }

  void safe(long cut) {
    // A copy may be behind the cut. If it is promoted, it sends its unfinished epochs again.
    worker.safe(isMigrating ? Math.min(cut, finished) : cut);
    // Only a migration replica has such deltas. It would save the others if it became the owner.
    while (isMigrating && !unsaved.isEmpty() && unsaved.getFirst().through() <= cut) {
      savedThrough = unsaved.removeFirst().through();
    }
  }

  void abandon() {
    abandoned = true;
    worker.abandon();
  }
}
