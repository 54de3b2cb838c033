package dev.dunlin.checkpoint;

import static dev.dunlin.core.Invariants.check;

import dev.dunlin.core.Batch;
import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import dev.dunlin.segment.EncodedRun;
import dev.dunlin.segment.SegmentManifest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * One node's checkpoints: for each shard, a chain of deltas that tile the epochs from 0 to a cut.
 * Each is a segment of the LSM tree. All calls are made on its loop. The caller passes on only the
 * messages of the adopted roster, and starts a new roster if one is lost.
 */
public final class Checkpoints {
  /** Hears one of {@code done} and {@code gone}, unless it cancels. */
  public interface Reader<T> {
    void done(T outcome);

    /** Deltas have been merged for a later cut, or the node has left the group. */
    void gone();

    boolean isCancelled();
  }

  /** What the checkpoints have to say. */
  public interface Outbox {
    void send(NodeId to, Consumer<WireWriter> message);

    /**
     * The owner has heard every holder that is up, and none knows of a safe cut past this one. The
     * complete owner of a wide log first says this for itself alone.
     *
     * @param lastCut the last that any of them has a delta for
     */
    void surveyed(long rosterNumber, ShardId shard, long safeCut, long lastCut);

    /** The owner's deltas from the safe cut up to this one are synced on the whole group. */
    void stored(long rosterNumber, ShardId shard, long through);

    /** This member of the group has the chain up to the safe cut, and all that the survey found. */
    void holds(long rosterNumber, ShardId shard, long safeCut);

    /** No holder that is up has a part of the chain. It is fetched as soon as one does. */
    void lost(ShardId shard, String why);
  }

  private final Host host;
  private final Map<ShardId, CheckpointReplica> replicas = new TreeMap<>();

  private final Merges merges;

  /** What start-up found. Only a roster can say which of it belongs to the current history. */
  private final Map<ShardFiles.Name, FileScan> unloaded = new LinkedHashMap<>();

  /** Reads the headers of all files. {@code mergers} merge rows, so that no save waits for that. */
  public Checkpoints(
      Disk disk, Room room, Loop loop, Executor mergers, Outbox out, CheckpointSettings settings) {
    host =
        new Host(
            disk,
            room,
            loop,
            out,
            settings,
            () -> replicas.values().stream().map(replica -> replica.chain).toList());
    merges = new Merges(host, mergers);
    for (String file : disk.list()) {
      ShardFiles.Name.parse(file)
          .ifPresent(name -> {
            host.numberTaken(name.number());
            unloaded.put(name, FileScan.of(host, name));
          });
    }
  }

  public void adopt(Roster roster, NodeId self) {
    host.belongTo(roster.cluster());
    if (!roster.histories().equals(host.histories)) {
      host.histories = roster.histories();
      replicas.values().forEach(replica -> replica.chain.dropDiscarded());
    }
    boolean isStart = !unloaded.isEmpty();
    loadFiles();
    Set<ShardId> gone = new TreeSet<>(replicas.keySet());
    for (Shard shard : roster.shards()) {
      gone.remove(shard.id());
      // Files keep the name of the shard that wrote them, so each start-up does this again.
      shard.id().lineage().stream()
          .skip(1)
          .filter(gone::contains)
          .forEach(whole -> replica(shard.id()).fork(replica(whole)));
      if (replicas.containsKey(shard.id()) || shard.holders().contains(self)) {
        replica(shard.id()).adopt(roster, shard, self);
      }
    }
    gone.forEach(this::discard);
    long ownedCount = replicas.values().stream().filter(CheckpointReplica::isOwner).count();
    long keptCount = replicas.values().stream().filter(CheckpointReplica::isKept).count();
    if (roster.hasGuests() && ownedCount == 0) {
      host.spread.adoptAsGuest(keptCount, self);
    } else {
      host.spread.adopt(ownedCount, keptCount - ownedCount);
    }
    merges.keep(keptCount);
    if (isStart) {
      replicas.values().forEach(merges::weighAtStart);
      review();
    }
  }

  /** To be called about once a second, since room comes and goes with no event. */
  public void review() {
    List<CheckpointReplica> kept =
        replicas.values().stream().filter(CheckpointReplica::isKept).toList();
    host.room.review(
        kept.stream().mapToLong(CheckpointReplica::liveBytes).max().orElse(0),
        merges.takeIsMergingGarbage(),
        host.loop.nowMillis());
    boolean holdsUpAnOwner = false;
    for (CheckpointReplica replica : kept) {
      holdsUpAnOwner |= replica.review();
    }
    host.room.setHoldsUpAnOwner(holdsUpAnOwner);
  }

  /** Holds up merges, and the copies of history that no shard waits for, for this long. */
  public void pause(long millis) {
    host.historyCopies.pause(millis);
    host.successorCopies.pause(millis);
    host.mergeSteps.pause(millis);
  }

  /** This node is not up in the newest roster. It sends nothing until it adopts another. */
  public void suspend() {
    replicas.values().forEach(CheckpointReplica::suspend);
  }

  /** The node's live work is late, so copies that nobody waits for are to slow down. */
  public void giveWay() {
    host.copyRate.noteLate(host.loop.nowMillis());
  }

  public void receive(NodeId from, WireReader message) {
    CheckpointReplica replica = replicas.get(new ShardId(message.readInt()));
    if (replica != null) {
      replica.receive(from, Message.read(message));
    }
  }

  /** Deletes the files of a shard that this node is no holder of. */
  public void discard(ShardId shard) {
    CheckpointReplica replica = replicas.remove(shard);
    if (replica != null) {
      replica.discard();
    }
  }

  /** The shards that it has files of. */
  public List<ShardId> held() {
    return replicas.keySet().stream()
        .filter(shard -> !replica(shard).chain.files.isEmpty())
        .toList();
  }

  /**
   * Keeps the rows that entered a shard's state between two neighbouring cuts. It may be repeated.
   */
  public void save(ShardId shard, long after, long through, List<EncodedRun> runs) {
    check(0 <= after && after < through, "a delta of the epochs (%d, %d]", after, through);
    long bytes = runs.stream().mapToLong(run -> run.info().length()).sum();
    host.spread.noteCut(through, host.loop.nowMillis());

    replica(shard).save(after, through, runs, host.saves.waitMillis());
    host.saves.spend(bytes, bytes);
  }

  /** Says which stores an owner reads, so that all replicas keep those quick to look into. */
  public void noteReadStores(LongPredicate isRead) {
    merges.noteRead(isRead);
  }

  /**
   * A cut is safe. A merge for it, or for a later one, may leave out the stores that are not live.
   */
  public void safe(long cut, LongPredicate isLive) {
    merges.noteLive(cut, isLive);
    replicas.values().stream()
        .filter(CheckpointReplica::isOwner)
        .forEach(replica -> replica.safe(cut));
  }

  /**
   * Gives the segments of a shard's state at a safe cut. What is missing or damaged is fetched
   * first, at full speed, under this roster or later ones.
   */
  public void open(ShardId shard, long cut, Sieve sieve, Reader<SegmentManifest> reader) {
    loadFiles();
    nearestReplica(shard)
        .ifPresentOrElse(
            replica ->
                replica.read(
                    new Reading<>(
                        shard, cut, tiling -> replica.open(shard, cut, tiling, sieve), reader)),
            reader::gone);
  }

  /**
   * The same on any replica, for a backup. It leaves deltas of format 4 for the owner to convert.
   */
  public void hold(ShardId shard, long cut, Reader<SegmentManifest> reader) {
    loadFiles();
    Reading<?> reading =
        new Reading<>(
            shard,
            cut,
            tiling ->
                Format4.nextInputs(tiling).isEmpty()
                    ? Optional.of(host.open.open(shard, cut, tiling))
                    : Optional.empty(),
            reader);
    nearestReplica(shard).ifPresentOrElse(replica -> replica.read(reading), reader::gone);
  }

  /** The same for all rows of some small stores, which need not be folded. */
  public void read(
      ShardId shard, long cut, LongPredicate stores, Reader<SortedMap<Long, List<Batch>>> reader) {
    loadFiles();
    Reading<?> reading =
        new Reading<>(
            shard,
            cut,
            tiling -> Optional.of(StoredRows.of(host, shard, cut, tiling, stores)),
            reader);
    nearestReplica(shard).ifPresentOrElse(replica -> replica.read(reading), reader::gone);
  }

  /** A half that is yet to be split off reads the files of the whole. */
  private Optional<CheckpointReplica> nearestReplica(ShardId shard) {
    return shard.lineage().stream().map(replicas::get).filter(Objects::nonNull).findFirst();
  }

  private void loadFiles() {
    unloaded.forEach((name, found) -> {
      replica(name.shard()).chain.load(name.file(), found);
      found.deltas().forEach(host.scrubber::doubt);
    });
    unloaded.clear();
  }

  private CheckpointReplica replica(ShardId shard) {
    return replicas.computeIfAbsent(shard, _ -> new CheckpointReplica(host, merges, shard));
  }
}
