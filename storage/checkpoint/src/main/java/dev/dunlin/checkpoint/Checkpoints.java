package dev.dunlin.checkpoint;

import static dev.dunlin.core.Invariants.check;
import static java.util.Objects.requireNonNull;

import dev.dunlin.core.Loop;
import dev.dunlin.core.NodeId;
import dev.dunlin.core.ShardId;
import dev.dunlin.core.WireReader;
import dev.dunlin.core.WireWriter;
import dev.dunlin.core.disk.Disk;
import dev.dunlin.overlay.Roster;
import dev.dunlin.overlay.Shard;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;

/**
 * One node's checkpoints: for each shard, a chain of deltas that tile the epochs from 0 to a cut.
 * All calls are made on its loop. The caller passes on only the messages of the adopted roster, and
 * starts a new roster if one is lost.
 */
public final class Checkpoints {
  /**
   * Takes the chunks of a read. It hears one of {@code done} and {@code gone}, unless it cancels.
   */
  public interface Reader {
    /** A few MB. No more come until {@code more} is run, on any thread. */
    void chunks(List<Chunk> some, Runnable more);

    void done();

    /**
     * The read can't be finished, and what it gave is of no use: a compaction has swallowed an end
     * of the range, a damaged delta was replaced by another version, or the node has left the
     * group.
     */
    void gone();

    boolean isCancelled();
  }

  /** What the checkpoints have to say. */
  public interface Outbox {
    void send(NodeId to, Consumer<WireWriter> message);

    /** The owner has heard every holder that is up, and none knows of a safe cut past this one. */
    void surveyed(long rosterNumber, ShardId shard, long safeCut);

    /** The owner's deltas from the safe cut up to this one are synced on the whole group. */
    void stored(long rosterNumber, ShardId shard, long through);

    /** This member of the group has the chain up to the safe cut, and all that the survey found. */
    void holds(long rosterNumber, ShardId shard, long safeCut);

    /** No holder that is up has a part of the chain. It is fetched as soon as one does. */
    void lost(ShardId shard, String why);
  }

  private final Host host;
  private final Map<ShardId, Replica> replicas = new TreeMap<>();

  /** The newest safe cuts, each with what is live at it in the shards that were owned then. */
  private final NavigableMap<Long, Map<ShardId, Sieve>> safeCuts = new TreeMap<>();

  /** What start-up found. Only a roster can say which of it belongs to the current history. */
  private final Map<ShardFiles.Name, FileScan> unloaded = new LinkedHashMap<>();

  private boolean compacting;

  public Checkpoints(Disk disk, Loop loop, Outbox out) {
    this(disk, loop, out, CheckpointSettings.DEFAULT);
  }

  /** Reads the headers of all files. */
  public Checkpoints(Disk disk, Loop loop, Outbox out, CheckpointSettings settings) {
    host = new Host(disk, loop, out, settings);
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
    long ownedCount = replicas.values().stream().filter(Replica::isOwner).count();
    host.spread.adopt(
        roster.isRearranging(),
        ownedCount,
        replicas.values().stream().filter(Replica::isKept).count() - ownedCount);
  }

  /** This node is not up in the newest roster. It sends nothing until it adopts another. */
  public void suspend() {
    replicas.values().forEach(Replica::suspend);
  }

  public void receive(NodeId from, WireReader message) {
    Replica replica = replicas.get(new ShardId(message.readInt()));
    if (replica != null) {
      replica.receive(from, Message.read(message));
    }
  }

  /** Deletes the files of a shard that this node is no holder of. */
  public void discard(ShardId shard) {
    Replica replica = replicas.remove(shard);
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
  public void save(ShardId shard, long after, long through, List<Chunk> chunks) {
    check(0 <= after && after < through, "a delta of the epochs (%d, %d]", after, through);
    long bytes = chunks.stream().mapToLong(chunk -> chunk.encodedRows().array().length).sum();
    host.spread.noteCut(through, host.loop.nowMillis());
    replica(shard).save(after, through, chunks, host.saves.waitMillis());
    host.saves.spend(bytes, bytes);
  }

  /** A cut is safe. A compaction up to it keeps only what passes its shard's sieve. */
  public void safe(long cut, Map<ShardId, Sieve> sieves) {
    replicas.values().stream().filter(Replica::isOwner).forEach(replica -> replica.safe(cut));
    safeCuts.put(cut, sieves);
    if (safeCuts.size() > host.settings.cutsKept() + 1) {
      safeCuts.pollFirstEntry();
    }
    compactIfDue();
  }

  /**
   * Reads the chunks of some stores between two cuts, oldest delta first, and each store's in the
   * order saved. What is missing or damaged is fetched at full speed, under this roster or later
   * ones. A half that is yet to be split off gets the chunks of the whole.
   */
  public void read(ShardId shard, long after, long through, LongPredicate stores, Reader reader) {
    check(0 <= after && after <= through, "a read of the epochs (%d, %d]", after, through);
    loadFiles();
    Replica replica =
        shard.lineage().stream()
            .map(replicas::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null);
    if (replica == null) {
      reader.gone();
    } else {
      replica.read(shard, after, through, stores, reader);
    }
  }

  private void loadFiles() {
    unloaded.forEach((name, found) -> replica(name.shard()).chain.load(name.file(), found));
    unloaded.clear();
  }

  /** One at a time, which bounds the memory. The newest cuts are left for successors to read. */
  private void compactIfDue() {
    if (compacting || safeCuts.size() <= host.settings.cutsKept()) {
      return;
    }
    long cut = safeCuts.firstKey();
    Map<ShardId, Sieve> sieves = safeCuts.firstEntry().getValue();
    sieves.keySet().stream()
        .map(replicas::get)
        .filter(Objects::nonNull)
        .filter(replica -> replica.isOwner() && Compaction.isDue(replica.chain, cut, host.settings))
        .min(Comparator.comparingLong(replica -> replica.chain.baseCut()))
        .ifPresent(replica -> {
          compacting = true;
          Compaction compaction =
              new Compaction(
                  host,
                  replica,
                  cut,
                  requireNonNull(sieves.get(replica.chain.files.shard)),
                  () -> {
                    compacting = false;
                    compactIfDue();
                  });
          host.loop.execute(compaction::step);
        });
  }

  private Replica replica(ShardId shard) {
    return replicas.computeIfAbsent(shard, _ -> new Replica(host, shard));
  }
}
