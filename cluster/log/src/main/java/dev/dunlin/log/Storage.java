package dev.dunlin.log;

import dev.dunlin.core.ShardId;
import dev.dunlin.core.disk.Disk;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/** This node's copy of each shard that it holds: the segments, and a history that indexes them. */
final class Storage {
  private final Disk disk;
  private final Limits limits;
  private final Map<Integer, RecordIndex> recordIndexs;
  private final SegmentFiles files;
  private final SegmentWriter writer;
  private final Optional<String> blindDamage;

  /**
   * The highest that this process has heard of, for each shard. It needs no sync: a restarted node
   * acts only in a new term, whose ballots are all higher.
   */
  private final Map<Integer, Ballot> ballots = new HashMap<>();

  private boolean hasAdopted;
  private boolean isManifestDue;

  /** Scans the disk. {@code afterSync} runs after each sync, and must call {@link #flush}. */
  Storage(
      Disk disk,
      Limits limits,
      RandomGenerator random,
      Runnable afterSync,
      IntPredicate mayStartSync) {
    this.disk = disk;
    this.limits = limits;
    Loader loader = new Loader();
    Place end = SegmentScan.run(disk, limits.pieceBytes(), loader);
    recordIndexs = loader.recordIndexs();
    blindDamage = loader.blindDamage();
    files = new SegmentFiles(disk, limits, random);
    writer = new SegmentWriter(disk, files, end, this::writeManifest, afterSync, mayStartSync);
  }

  /** The term in which this node holds a shard, or 0 if it does not. */
  long term(int shard) {
    return ballot(shard).term();
  }

  Ballot ballot(int shard) {
    return ballots.getOrDefault(shard, Ballot.NONE);
  }

  /** Nothing that waited for a sync in an earlier ballot of the shard will run. */
  void promise(int shard, Ballot later) {
    ballots.put(shard, later);
  }

  /** Nothing that waited for a sync will run. What was added is still written. */
  void suspend() {
    ballots.clear();
  }

  /** Takes the term of each shard of which the roster calls this node a holder. */
  void adopt(Map<Integer, Long> held) {
    ballots.keySet().retainAll(held.keySet());
    held.forEach((shard, term) -> {
      if (term(shard) != term) {
        promise(shard, new Ballot(term, 0));
      }
    });
    Set<Integer> shards = held.keySet();
    fork(shards.stream().map(ShardId::new).toList());
    if (!hasAdopted) {
      hasAdopted = true;
      if (recordIndexs.isEmpty()) {
        shards.forEach(shard -> recordIndex(shard).noteEmptyDisk());
      }
      blindDamage.ifPresent(how -> shards.forEach(shard -> recordIndex(shard).noteDamage(how)));
      // What start-up made of the files is now the truth, whatever happens to them later.
      writeManifest();
    }
  }

  /**
   * Gives each of these shards the copy of what it was split from, if that is here. A shard that
   * has split gets no more records, so its copy is an old copy of each half, however late this is
   * done. One manifest makes the change, so no crash can leave a part of it.
   */
  private void fork(List<ShardId> shards) {
    Set<Integer> split = new TreeSet<>();
    for (ShardId shard : shards) {
      shard.lineage().stream()
          .map(ShardId::number)
          .filter(recordIndexs::containsKey)
          .findFirst()
          .filter(source -> source != shard.number())
          .ifPresent(source -> {
            recordIndexs.put(shard.number(), recordIndex(source).fork());
            split.add(source);
          });
    }
    if (recordIndexs.keySet().removeAll(split)) {
      writeManifest();
    }
  }

  List<ShardId> held() {
    return recordIndexs.keySet().stream().map(ShardId::new).toList();
  }

  /** An empty one is made for a shard that is not held. */
  RecordIndex recordIndex(int shard) {
    return recordIndexs.computeIfAbsent(shard, _ -> new RecordIndex());
  }

  /** Whether this is still its copy of the shard. */
  boolean holds(int shard, RecordIndex recordIndex) {
    return recordIndex.equals(recordIndexs.get(shard));
  }

  void discard(int shard) {
    if (recordIndexs.remove(shard) != null) {
      writeManifest();
    }
  }

  /**
   * Drops a copy that has taken no part in the history which began with this roster. It may hold
   * records that were committed and then given up, and the whole group has a later copy anyway.
   */
  void discardIfBefore(int shard, long firstRoster) {
    RecordIndex recordIndex = recordIndexs.get(shard);
    if (recordIndex != null
        && recordIndex.last() > 0
        && recordIndex.summary().joined() < firstRoster) {
      discard(shard);
    }
  }

  /** Adds a record that fits next. */
  void add(LogRecord record) {
    Header header = record.header();
    RecordIndex recordIndex = recordIndex(header.shard());
    recordIndex.add(header, writer.add(record), record);
    // An owner opens only on the whole log. A record of an older term is part of a refill. The
    // first
    // of this term is the opening one, unless that was trimmed before a slow keeper got it.
    if (header.term() == term(header.shard()) && recordIndex.joined() != header.term()) {
      writer.add(LogRecord.joinOf(header));
      recordIndex.noteJoined(header.term());
      // Only a manifest can tell start-up that earlier damage has been made good.
      isManifestDue |= recordIndex.forgetDamage();
    }
  }

  /** Drops a shard's records through {@code base}, unless that has been done. */
  void moveBase(int shard, Base base) {
    RecordIndex recordIndex = recordIndex(shard);
    if (base.index() > recordIndex.base().index()) {
      isManifestDue = true;
      if (recordIndex.moveBase(base)) {
        // The records that follow fit nothing that is in the files.
        writeManifest();
      }
    }
  }

  /**
   * Runs {@code waiter} once all that has been done is synced, if the shard's ballot is still the
   * same.
   */
  void whenSynced(int shard, Runnable waiter) {
    Ballot askedIn = ballot(shard);
    writer.whenSynced(() -> {
      if (ballot(shard).equals(askedIn)) {
        waiter.run();
      }
    });
  }

  void flush() {
    if (isManifestDue && !writer.isSyncing()) {
      writeManifest();
    }
    writer.flush();
  }

  LogRecord read(int shard, long index) {
    RecordIndex.Slot slot = recordIndex(shard).slot(index);
    if (slot.inMemory != null) {
      return slot.inMemory.of(shard);
    }
    Place place = files.unpack(slot.packedPlace);
    String file = place.file();
    Header header = Header.decode(disk.read(file, place.offset(), Header.BYTES), 0, place);
    byte[] payload =
        slot.length == 0
            ? LogRecord.NO_PAYLOAD
            : disk.read(file, place.offset() + Header.BYTES, slot.length);
    if (header == null || Header.checksumOf(payload) != header.checksum()) {
      throw new UnusableLogException(
          "the record in %s is damaged: restart this node, to refill it from the other replicas"
              .formatted(place));
    }
    return new LogRecord(header, payload).of(shard);
  }

  long pieceBytes() {
    return limits.pieceBytes();
  }

  /** Reads records from {@code first}, until they fill a piece or reach {@code last}. */
  List<LogRecord> readPiece(int shard, long first, long last) {
    List<LogRecord> piece = new ArrayList<>();
    long bytes = 0;
    for (long index = first; index <= last && bytes < limits.pieceBytes(); index++) {
      LogRecord record = read(shard, index);
      piece.add(record);
      bytes += record.storedBytes();
    }
    return piece;
  }

  /** Once the manifest is synced, the earlier segments that it does not need are let go. */
  private void writeManifest() {
    isManifestDue = false;
    Map<Integer, Summary> summaries = new TreeMap<>();
    recordIndexs.forEach((shard, recordIndex) -> summaries.put(shard, recordIndex.summary()));
    Place place = writer.add(LogRecord.ofNode(Kind.MANIFEST, new LogManifest(summaries).encode()));
    Set<Integer> unused = files.before(place.segment());
    if (!unused.isEmpty()) {
      recordIndexs.values().forEach(recordIndex -> recordIndex.removeSegmentsInUse(unused));
    }
    writer.whenSynced(() -> unused.forEach(files::release));
  }
}
