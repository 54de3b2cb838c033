package dev.dunlin.log;

import dev.dunlin.core.NodeId;
import dev.dunlin.overlay.Member;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Numbers a shard's records, and commits each once a {@link Quorum} of its keepers has synced it.
 *
 * <pre>
 * recovering   its own copy is brought to the most recent tail (see Recovery)
 * opening      it has added an opening record, and sends each keeper what that one lacks
 * open         the opening record is committed, and so is all before it. It takes appends
 * </pre>
 *
 * <p>The opening record gives the recovered tail this term's stamp. Without it, a tail that had
 * lost could come back, outrank what a cursor has given since, and replace it.
 *
 * <p>A leader of a later round goes through the same phases, after it has told the holders. Their
 * reports fence every earlier ballot, just as those of a new term do. So a takeover is safe at any
 * moment, and a false alarm costs only its two round trips.
 *
 * <p>An owner whose shard gets a new keeper goes through these phases again, as the
 * <em>incumbent</em>. If nobody else has written, its own tail wins and nothing is taken back. Its
 * user notices only a wait: appends are kept until it is open. If another tail wins, a replica took
 * over unknown to it, and it starts afresh.
 */
final class Leader implements Role {
  @SuppressWarnings("ArrayRecordComponent") // Payloads are large, and are never compared.
  private record Append(Kind kind, byte[] payload) {}

  /** Its own disk may lag by so many pieces, which wait in memory. Then commits wait for it. */
  private static final long UNSYNCED_PIECES_MAX = 8;

  private final int shard;
  private final Storage storage;
  private final RecordIndex recordIndex;
  private final Post post;
  private final Runnable advanced;
  private final Runnable deposed;
  private final LongSupplier readersPassed;
  private final NodeId self;

  /** Its own place among the keepers. */
  private final int place;

  /** The replicas are the first of the keepers. */
  private final int replicaCount;

  private final Survey survey;
  private final Recovery recovery;
  private final Quorum quorum;
  final LeadProof proof;

  /** The other keepers, in the shard's order. */
  private final List<Progress> followers = new ArrayList<>();

  private long opening = Long.MAX_VALUE;

  /** The last record that the followers may be sent. */
  private long flushed;

  private long flushedOpenEpoch;

  private long synced;
  private long committed;
  private long addedBytes;
  private long syncedBytes;

  /** The other holders that are up. */
  private final List<NodeId> mates = new ArrayList<>();

  /** What was committed in its earlier terms, if it is the incumbent. Otherwise 0. */
  private long committedBefore;

  private final List<Append> deferred = new ArrayList<>();
  private long deferredCloses;
  private long trimWanted;

  /** The followers that run the shard, and so hear of each commit at once. */
  private List<NodeId> spares = List.of();

  Leader(
      Shard shard,
      Roster roster,
      Storage storage,
      Post post,
      Moments moments,
      Runnable advanced,
      Runnable deposed,
      LongSupplier readersPassed) {
    this.readersPassed = readersPassed;
    this.deposed = deposed;

    this.shard = shard.id().number();
    this.storage = storage;
    recordIndex = storage.recordIndex(this.shard);
    this.post = post;
    this.advanced = advanced;
    Ballot ballot = storage.ballot(this.shard);
    self = ballot.leaderIn(shard);
    survey = new Survey(shard, roster, ballot);
    recovery = new Recovery(shard, self, survey, storage, post, this::checkIncumbency, this::open);
    quorum = new Quorum(shard, roster);
    List<NodeId> keepers = shard.keepers();
    place = keepers.indexOf(self);
    replicaCount = shard.group().size();
    proof = new LeadProof(this.shard, keepers, place, quorum, post, moments);
    for (int keeper = 0; keeper < keepers.size(); keeper++) {
      if (keeper != place) {
        followers.add(
            new Progress(keepers.get(keeper), quorum.needs(keeper), this.shard, storage, post));
      }
    }
    shard.logHolders().stream()
        .filter(node -> !node.equals(self))
        .filter(node -> roster.member(node).filter(Member::isUp).isPresent())
        .forEach(mates::add);
    // The roster itself tells the holders of round 0.
    if (ballot.round() > 0) {
      mates.forEach(holder -> post.send(holder, new Note.Claim(this.shard)));
    }
  }

  /** Goes on from this node's last ballot. Nobody else has owned the shard since. */
  void continueFrom(Leader last) {
    committedBefore = last.committed();

    deferred.addAll(last.deferred);
    deferredCloses = last.deferredCloses;
    trimWanted = last.trimWanted;
    recovery.keepBase(committedBefore > 0);
  }

  /** What it has kept was meant to follow its own tail. */
  private void checkIncumbency() {
    if (committedBefore > 0 && !survey.source().equals(self)) {
      committedBefore = 0;

      deferred.clear();
      deferredCloses = 0;
      recovery.keepBase(false);
      deposed.run();
    }
  }

  @Override
  public long committed() {
    return Math.max(committed, committedBefore);
  }

  /** Formers may be let go within a term. */
  void keepOnly(List<NodeId> holders) {
    mates.retainAll(holders);
  }

  boolean awaitsOthersThan(List<NodeId> holders) {
    return survey.awaitsOthersThan(holders);
  }

  void tellCommitsTo(List<NodeId> followers) {
    spares = followers;
  }

  @Override
  public boolean isLevel() {
    return committed > 0;
  }

  /** The closes that it keeps until it is open. */
  long deferredCloses() {
    return deferredCloses;
  }

  Optional<InputLog.Laggard> laggard() {
    Progress last = Collections.min(followers, Comparator.comparingLong(Progress::synced));
    boolean isAlone = followers.stream().filter(one -> one.synced() == last.synced()).count() == 1;
    return last.synced() < committed || (isAlone && last.synced() < synced)
        ? Optional.of(new InputLog.Laggard(last.node, last.synced()))
        : Optional.empty();
  }

  void append(Kind kind, byte[] payload) {
    if (isLevel()) {
      add(kind, payload);
    } else {
      deferred.add(new Append(kind, payload));
      deferredCloses += kind == Kind.CLOSE ? 1 : 0;
    }
  }

  void trim(long throughEpoch) {
    if (!isLevel()) {
      // A follower may be about to be sent those records.
      trimWanted = Math.max(trimWanted, throughEpoch);
      return;
    }
    Base base =
        recordIndex.closeUpTo(
            throughEpoch, Math.min(Math.min(committed, synced), readersPassed.getAsLong()));
    if (base.epoch() > recordIndex.base().epoch()) {
      storage.moveBase(shard, base);
      announceBase();
    }
  }

  /** Sends the records that have gathered, and asks for its own copy to be synced. */
  void flush() {
    if (isLevel() && flushed < recordIndex.last()) {
      proof.sending(recordIndex.last(), flushedOpenEpoch);
      flushed = recordIndex.last();
      flushedOpenEpoch = recordIndex.openEpoch();
      followers.forEach(this::feed);
      awaitSync();
    }
    if (isLevel()) {
      proof.probe();
    }
  }

  void sayBusy() {
    spares.stream()
        .filter(mates::contains)
        .forEach(replica -> post.send(replica, new Note.Busy(shard)));
  }

  @Override
  public void receive(NodeId from, Note note) {
    switch (note) {
      case Note.Report report -> hear(from, report.summary());
      case Note.Records fetched -> recovery.take(fetched.records());
      case Note.Synced word -> acknowledge(from, word.index());
      case Note.Heeded word -> {
        if (proof.hear(from, word.moment(), flushedOpenEpoch)) {
          advanced.run();
        }
      }
      case Note.Claim _, Note.Fetch _, Note.Trim _, Note.Committed _, Note.Probe _, Note.Busy _ ->
          throw new IllegalStateException("a note for a replica came to an owner");
    }
  }

  private void open() {

    add(Kind.OPEN, LogRecord.NO_PAYLOAD);
    opening = recordIndex.last();
    awaitSync();
    flushed = opening;
    flushedOpenEpoch = recordIndex.openEpoch();
    proof.sending(opening, flushedOpenEpoch);
    announceBase();
    followers.forEach(this::feed);
  }

  /** Formers are told too, so that their stale records go as soon as the group's do. */
  private void announceBase() {
    for (NodeId holder : mates) {
      post.send(holder, new Note.Trim(shard, recordIndex.base()));
    }
  }

  private void hear(NodeId from, Summary summary) {
    recovery.hear(from, summary);
    for (Progress follower : followers) {
      if (follower.node.equals(from)) {
        follower.hear(summary.lineage());
        feed(follower);
      }
    }
  }

  private void feed(Progress follower) {
    if (flushed >= opening) {
      follower.send(opening, flushed);
      tellCommitted(follower);
    }
  }

  private void tellCommitted(Progress follower) {
    if (spares.contains(follower.node)) {
      follower.tellCommitted(committed);
    }
  }

  private void acknowledge(NodeId from, long index) {
    for (Progress follower : followers) {
      if (follower.node.equals(from) && follower.acknowledge(index)) {
        feed(follower);
        commit();
      }
    }
  }

  private void add(Kind kind, byte[] payload) {
    long last = recordIndex.last();
    Header header =
        new Header(
            kind,
            shard,
            storage.ballot(shard).stamp(),
            recordIndex.stampAt(last),
            last + 1,
            recordIndex.openEpoch(),
            committed,
            payload.length,
            Header.checksumOf(payload));
    LogRecord record = new LogRecord(header, payload);
    addedBytes += record.storedBytes();
    storage.add(record);
  }

  private void awaitSync() {
    long index = recordIndex.last();
    long bytes = addedBytes;
    storage.whenSynced(
        shard,
        () -> {
          synced = index;
          syncedBytes = bytes;
          commit();
        });
  }

  /**
   * A record before the opening one has an older stamp, so a rival tail could outrank it even once
   * a quorum has it. It is committed only with the opening record.
   *
   * <p>A wide quorum need not have the leader, so its slow disk holds up nothing. It must have some
   * replica, since the three replicas are taken to have every commit between them.
   */
  private void commit() {
    long[] everyone = new long[1 + followers.size()];
    Arrays.setAll(
        everyone,
        keeper ->
            keeper == place
                ? synced
                : followers.get(keeper < place ? keeper : keeper - 1).synced());
    long onReplica = Arrays.stream(everyone, 0, replicaCount).max().orElseThrow();
    boolean mayLag =
        synced >= opening && addedBytes - syncedBytes <= UNSYNCED_PIECES_MAX * storage.pieceBytes();
    long reached = Math.min(mayLag ? onReplica : synced, quorum.committed(everyone));
    if (reached > committed && reached >= opening) {
      committed = reached;
      proof.committed(committed);
      recordIndex.noteCommitted(new Mark(storage.ballot(shard).stamp(), committed));
      recordIndex.allowReading(committed);
      followers.forEach(this::tellCommitted);
      doDeferred();
      advanced.run();
    }
    // It may have to send the records again, and reads only synced ones from its disk.
    recordIndex.allowRelease(Math.min(committed, synced));
    recordIndex.release(readersPassed.getAsLong());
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
