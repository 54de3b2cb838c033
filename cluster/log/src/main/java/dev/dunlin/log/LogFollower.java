package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a copy of a shard for the leader of one ballot: reports it, lends it, trims it, and adds to
 * it. A former keeper is the same, but is sent no records.
 */
final class LogFollower implements Role {
  private final NodeId leader;
  private final int shard;
  private final Storage storage;
  private final RecordIndex recordIndex;
  private final Post post;
  private final Runnable advanced;
  private final Intake intake;
  private final LongSupplier readersPassed;
  private final Moments moments;
  private final NodeId self;

  /** Null unless this is a replica of a wide log. */
  private final @Nullable Tally tally;

  /** The other replicas that run the shard, and so count the acknowledgments of closes. */
  private List<NodeId> spares = List.of();

  private long busyMoment;
  private boolean isLevel;
  private long toldCommitted;

  /**
   * Reports at once. Some of that may not be synced, which does no harm: nothing rests on it until
   * a quorum has synced the opening record that follows.
   */
  LogFollower(
      Shard shard,
      Roster roster,
      NodeId self,
      Storage storage,
      Post post,
      Moments moments,
      Runnable advanced,
      LongSupplier readersPassed) {
    this.readersPassed = readersPassed;
    this.shard = shard.id().number();
    leader = storage.ballot(this.shard).leaderIn(shard);
    this.storage = storage;
    recordIndex = storage.recordIndex(this.shard);
    this.post = post;
    this.moments = moments;
    busyMoment = moments.end();
    this.advanced = advanced;
    this.self = self;
    tally =
        shard.witnesses().quorum() > 0 && shard.group().contains(self)
            ? new Tally(shard, roster, self)
            : null;
    intake = new Intake(storage, this.shard);
    post.send(leader, new Note.Report(this.shard, recordIndex.summary()));
  }

  void tellClosesTo(List<NodeId> runners) {
    spares = runners.stream().filter(node -> !node.equals(self) && !node.equals(leader)).toList();
  }

  /** When its leader last began, or said that it is at work. */
  long busyMoment() {
    return busyMoment;
  }

  @Override
  public boolean isLevel() {
    return isLevel;
  }

  @Override
  public long committed() {
    return Math.min(toldCommitted, intake.matched());
  }

  @Override
  public void receive(NodeId from, Note note) {
    if (note instanceof Note.Synced word) {
      count(from, word.index());
      return;
    }
    check(from.equals(leader), "node %d does not lead shard %d", from.number(), shard);
    long committedBefore = committed();
    switch (note) {
      case Note.Claim _ -> {}
      case Note.Busy _ -> {
        busyMoment = moments.end();
        advanced.run();
      }
      case Note.Probe probe -> post.send(leader, new Note.Heeded(shard, probe.moment()));
      case Note.Committed word -> toldCommitted = Math.max(toldCommitted, word.index());
      case Note.Fetch fetch -> lend(fetch.first());
      case Note.Records records -> take(records.records());
      case Note.Trim trim -> acknowledgeIf(intake.take(trim.base()), List.of());
      case Note.Report _, Note.Synced _, Note.Heeded _ ->
          throw new IllegalStateException("a note for an owner came to a replica");
    }
    readIfCommittedPast(committedBefore);
  }

  private void readIfCommittedPast(long index) {
    if (committed() > index) {
      recordIndex.allowReading(committed());
      advanced.run();
    }
  }

  private void count(NodeId keeper, long index) {
    long before = committed();
    long reached = tally == null ? 0 : tally.add(keeper, index);
    // An earlier ballot's record could still lose to a rival tail, even once a quorum has it.
    if (reached > Math.max(before, recordIndex.base().index())
        && recordIndex.stampAt(reached) == storage.ballot(shard).stamp()) {
      toldCommitted = Math.max(toldCommitted, reached);
      readIfCommittedPast(before);
    }
  }

  private void take(List<LogRecord> records) {
    boolean hasMore = intake.take(records);
    boolean hasClose = false;
    for (LogRecord record : records) {
      if (isLevel && record.header().kind() == Kind.CLOSE) {
        hasClose = true;
        post.sawClose(record.header().epoch());
      }
    }
    acknowledgeIf(hasMore, hasClose ? spares : List.of());
  }

  private void lend(long first) {
    // A repeated fetch may come after a trim.
    if (first > recordIndex.base().index()) {
      post.send(
          leader, new Note.Records(shard, storage.readPiece(shard, first, recordIndex.last())));
    }
  }

  private void acknowledgeIf(boolean hasMore, List<NodeId> others) {
    if (!hasMore) {
      return;
    }
    long matched = intake.matched();
    boolean hasOpening = recordIndex.joined() == storage.term(shard);
    storage.whenSynced(
        shard,
        () -> {
          post.send(leader, new Note.Synced(shard, matched));
          others.forEach(spare -> post.send(spare, new Note.Synced(shard, matched)));
          count(self, matched);
          recordIndex.allowRelease(matched);
          recordIndex.release(readersPassed.getAsLong());
          if (hasOpening && !isLevel) {
            isLevel = true;
            advanced.run();
          }
        });
  }
}
