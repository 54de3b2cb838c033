package dev.dunlin.log;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Numbers a shard's records, and commits each once all three replicas have synced it.
 *
 * <pre>
 * recovering   its own copy is brought to the most recent tail (see Recovery)
 * opening      it has added an opening record, and sends each follower what that one lacks
 * open         the opening record is committed, and so is all before it. It takes appends
 * </pre>
 *
 * <p>The opening record gives the recovered tail this term's stamp. Without it, a tail that had
 * lost could come back, outrank what a cursor has given since, and replace it.
 *
 * <p>An owner whose shard gets a new follower goes through these phases again, as the
 * <em>incumbent</em>. Nobody else has written, so its own tail wins and nothing is taken back. Its
 * user notices only a wait: appends are kept until it is open, and the cursor goes on.
 */
final class Owner implements Role, Reading {
  /** Another member of the group, as the owner sees it. */
  private static final class Follower {
    final NodeId node;
    long sent;
    long synced;

    Follower(NodeId node) {
      this.node = node;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Payloads are large, and are never compared.
  private record Append(Kind kind, byte[] payload) {}

  private final int shard;
  private final Storage storage;
  private final RecordIndex recordIndex;
  private final Post post;
  private final Runnable advanced;
  private final Survey survey;
  private final Recovery recovery;
  private final List<Follower> followers = new ArrayList<>();
  private List<LogRecord> unsent = new ArrayList<>();
  private @Nullable Cursor cursor;
  private long opening = Long.MAX_VALUE;
  private long synced;
  private long committed;

  /** The other holders that are up. */
  private final List<NodeId> mates = new ArrayList<>();

  /** What was committed in its earlier terms, if it is the incumbent. Otherwise 0. */
  private long committedBefore;

  private final List<Append> deferred = new ArrayList<>();
  private long deferredCloses;
  private long trimWanted;

  /** The followers that run the shard, and so hear of each commit at once. */
  private List<NodeId> spares = List.of();

  Owner(Shard shard, Roster roster, Storage storage, Post post, Runnable advanced) {

    this.shard = shard.id().number();
    this.storage = storage;
    recordIndex = storage.recordIndex(this.shard);
    this.post = post;
    this.advanced = advanced;
    survey = new Survey(shard, roster);
    recovery = new Recovery(shard, survey, storage, post, this::open);
    shard.group().stream().skip(1).map(Follower::new).forEach(followers::add);
    mates.addAll(survey.up().subList(1, survey.up().size()));
  }

  /** Goes on from this node's last term as the owner. Nobody else has owned the shard since. */
  void continueFrom(Owner last) {
    committedBefore = last.readable();
    cursor = last.cursor;
    deferred.addAll(last.deferred);
    deferredCloses = last.deferredCloses;
    trimWanted = last.trimWanted;
    if (committedBefore > 0) {
      recovery.keepBase();
    }
  }

  /** Formers may be let go within a term. */
  void keepOnly(List<NodeId> holders) {
    mates.retainAll(holders);
  }

  void tellCommitsTo(List<NodeId> followers) {
    spares = followers;
  }

  @Override
  public long readable() {
    return Math.max(committed, committedBefore);
  }

  @Override
  public boolean isLevel() {
    return committed > 0;
  }

  @Override
  public long openEpoch() {
    return recordIndex.openEpoch() + deferredCloses;
  }

  @Override
  public long lastInputEpoch() {
    return recordIndex.lastInputEpoch();
  }

  @Override
  public long trimmedThrough() {
    return recordIndex.base().epoch();
  }

  Optional<InputLog.Laggard> laggard() {
    Follower last = null;
    for (Follower follower : followers) {
      if (follower.synced <= committed) {
        if (last != null) {
          return Optional.empty();
        }
        last = follower;
      }
    }
    return last == null || synced <= committed
        ? Optional.empty()
        : Optional.of(new InputLog.Laggard(last.node, last.synced));
  }

  void append(Kind kind, byte[] payload) {
    if (isLevel()) {
      unsent.add(add(kind, payload));
    } else {
      deferred.add(new Append(kind, payload));
      deferredCloses += kind == Kind.CLOSE ? 1 : 0;
    }
  }

  @Override
  public void seek(long afterEpoch, int inputsSkipped) {
    cursor = new Cursor(storage, shard, afterEpoch, inputsSkipped, readable(), true);
  }

  @Override
  public @Nullable Entry peek() {
    return cursor().peek(readable());
  }

  @Override
  public void pop() {
    cursor().pop(readable());
  }

  void trim(long throughEpoch) {
    if (!isLevel()) {
      // A follower may be about to be sent those records.
      trimWanted = Math.max(trimWanted, throughEpoch);
      return;
    }
    Base base = recordIndex.closeUpTo(throughEpoch, cursor == null ? committed : cursor.passed());
    if (base.epoch() > trimmedThrough()) {
      storage.moveBase(shard, base);
      announceBase();
    }
  }

  /** Sends the records that have gathered, and asks for its own copy to be synced. */
  void flush() {
    if (unsent.isEmpty()) {
      return;
    }
    for (Follower follower : followers) {
      post.sendRecords(follower.node, shard, unsent);
    }
    unsent = new ArrayList<>();
    awaitSync();
  }

  @Override
  public void receive(NodeId from, Note note) {
    switch (note) {
      case Note.Report report -> recovery.hear(from, report.summary());
      case Note.Records fetched -> recovery.take(fetched.records());
      case Note.Synced word -> acknowledge(from, word.index());
      case Note.Fetch _, Note.Trim _, Note.Committed _ ->
          throw new IllegalStateException("a note for a replica came to an owner");
    }
  }

  private Cursor cursor() {
    return requireNonNull(cursor, "a cursor is placed before it is read");
  }

  private void open() {
    check(
        committedBefore == 0 || !mates.contains(survey.source()),
        "node %d has written to shard %d, which this one never ceased to own",
        survey.source().number(),
        shard);
    opening = add(Kind.OPEN, LogRecord.NO_PAYLOAD).index();
    awaitSync();
    announceBase();
    for (Follower follower : followers) {
      follower.sent = survey.sharedBy(follower.node, recordIndex.base());
      refill(follower);
    }
  }

  /** Formers are told too, so that their stale records go as soon as the group's do. */
  private void announceBase() {
    for (NodeId holder : mates) {
      post.send(holder, new Note.Trim(shard, recordIndex.base()));
    }
  }

  /** Sends a follower its next piece of the history, which ends with the opening record. */
  private void refill(Follower follower) {
    List<LogRecord> piece = storage.readPiece(shard, follower.sent + 1, opening);
    follower.sent += piece.size();
    post.sendRecords(follower.node, shard, piece);
  }

  private void acknowledge(NodeId from, long index) {
    for (Follower follower : followers) {
      if (follower.node.equals(from) && index > follower.synced) {
        follower.synced = index;
        if (index == follower.sent && index < opening) {
          refill(follower);
        }
        commit();
      }
    }
  }

  private LogRecord add(Kind kind, byte[] payload) {
    long last = recordIndex.last();
    Header header =
        new Header(
            kind,
            shard,
            storage.term(shard),
            recordIndex.stampAt(last),
            last + 1,
            recordIndex.openEpoch(),
            committed,
            payload.length,
            Header.checksumOf(payload));
    LogRecord record = new LogRecord(header, payload);
    storage.add(record);
    return record;
  }

  private void awaitSync() {
    long index = recordIndex.last();
    storage.whenSynced(
        shard,
        () -> {
          synced = index;
          commit();
        });
  }

  private void commit() {
    long everywhere = synced;
    for (Follower follower : followers) {
      everywhere = Math.min(everywhere, follower.synced);
    }
    if (everywhere > committed && everywhere >= opening) {
      committed = everywhere;
      recordIndex.noteCommitted(new Mark(storage.term(shard), committed));
      spares.forEach(spare -> post.send(spare, new Note.Committed(shard, committed)));
      doDeferred();
      advanced.run();
    }
  }

  private void doDeferred() {
    deferred.forEach(append -> append(append.kind(), append.payload()));
    deferred.clear();
    deferredCloses = 0;
    if (trimWanted > 0) {
      trim(trimWanted);
      trimWanted = 0;
    }
  }
}
