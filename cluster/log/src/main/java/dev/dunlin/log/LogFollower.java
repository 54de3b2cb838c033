package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Shard;
import java.util.List;
import java.util.function.LongSupplier;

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
  private long busyMoment;
  private boolean isLevel;
  private long toldCommitted;

  /**
   * Reports at once. Some of that may not be synced, which does no harm: nothing rests on it until
   * a quorum has synced the opening record that follows.
   */
  LogFollower(
      Shard shard,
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
    intake = new Intake(storage, this.shard);
    post.send(leader, new Note.Report(this.shard, recordIndex.summary()));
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
      case Note.Trim trim -> acknowledgeIf(intake.take(trim.base()));
      case Note.Report _, Note.Synced _, Note.Heeded _ ->
          throw new IllegalStateException("a note for an owner came to a replica");
    }
    if (committed() > committedBefore) {
      recordIndex.allowReading(committed());
      advanced.run();
    }
  }

  private void take(List<LogRecord> records) {
    acknowledgeIf(intake.take(records));
    for (LogRecord record : records) {
      if (isLevel && record.header().kind() == Kind.CLOSE) {
        post.sawClose(record.header().epoch());
      }
    }
  }

  private void lend(long first) {
    // A repeated fetch may come after a trim.
    if (first > recordIndex.base().index()) {
      post.send(
          leader, new Note.Records(shard, storage.readPiece(shard, first, recordIndex.last())));
    }
  }

  private void acknowledgeIf(boolean hasMore) {
    if (!hasMore) {
      return;
    }
    long matched = intake.matched();
    boolean hasOpening = recordIndex.joined() == storage.term(shard);
    storage.whenSynced(
        shard,
        () -> {
          post.send(leader, new Note.Synced(shard, matched));
          recordIndex.allowRelease(matched);
          recordIndex.release(readersPassed.getAsLong());
          if (hasOpening && !isLevel) {
            isLevel = true;
            advanced.run();
          }
        });
  }
}
