package dev.dunlin.log;

import dev.dunlin.core.ShardId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Builds the histories at start-up: from the last manifest, the earlier records that it names, and
 * all records after it.
 */
final class Loader implements SegmentScan.Visitor {
  private record Found(Header header, Place place, boolean isWhole) {
    Found orBetter(Found copy) {
      return copy.isWhole() ? copy : this;
    }
  }

  private record Name(int shard, Mark mark) {}

  /** Those that the manifest needs, and then those that came after it. */
  private final List<Found> found = new ArrayList<>();

  private LogManifest manifest = new LogManifest(Map.of());
  private int neededCount;
  private Optional<String> blindDamage = Optional.empty();

  @Override
  public void record(LogRecord record, Place place) {
    if (record.header().kind() == Kind.MANIFEST) {
      manifest = LogManifest.decode(record.payload());
      Predicate<Header> needs = manifest.needs();
      found.removeIf(earlier -> !needs.test(earlier.header()));
      neededCount = found.size();
      blindDamage = Optional.empty();
    } else if (record.header().kind().belongsToShard()) {
      found.add(new Found(record.header(), place, true));
    }
  }

  @Override
  public void damaged(Header header, Place place) {
    if (header.kind().belongsToShard()) {
      found.add(new Found(header, place, false));
    } else {
      damaged(place);
    }
  }

  @Override
  public void damaged(Place place) {
    blindDamage = blindDamage.or(() -> Optional.of(damageAt(place)));
  }

  /** Damage that may have hit any shard, even one of which no trace is left. */
  Optional<String> blindDamage() {
    return blindDamage;
  }

  Map<Integer, RecordIndex> recordIndexs() {
    Map<Name, Found> needed = new HashMap<>();
    for (Found earlier : found.subList(0, neededCount)) {
      Header header = earlier.header();
      needed.merge(
          new Name(header.shard(), new Mark(header.stamp(), header.index())),
          earlier,
          Found::orBetter);
    }
    Map<Integer, RecordIndex> recordIndexs = new TreeMap<>();
    manifest
        .shards()
        .forEach((shard, summary) ->
            recordIndexs.put(shard, restore(new ShardId(shard), summary, needed)));
    for (Found later : found.subList(neededCount, found.size())) {
      replay(later, recordIndexs.computeIfAbsent(later.header().shard(), _ -> new RecordIndex()));
    }
    blindDamage.ifPresent(
        how -> recordIndexs.values().forEach(recordIndex -> recordIndex.noteDamage(how)));
    return recordIndexs;
  }

  private static RecordIndex restore(ShardId shard, Summary summary, Map<Name, Found> records) {
    List<ShardId> writers = shard.lineage();
    RecordIndex recordIndex = RecordIndex.startOf(summary);
    while (recordIndex.last() < summary.lineage().last()) {
      Mark mark =
          new Mark(summary.lineage().stampAt(recordIndex.last() + 1), recordIndex.last() + 1);
      Found next =
          writers.stream()
              .map(writer -> records.get(new Name(writer.number(), mark)))
              .filter(Objects::nonNull)
              .reduce(Found::orBetter)
              .orElse(null);
      if (next == null || !next.isWhole()) {
        recordIndex.noteDamage(
            next == null ? "has lost record " + (recordIndex.last() + 1) : damageAt(next.place()));
        break;
      }
      recordIndex.add(next.header(), next.place(), null);
    }
    return recordIndex;
  }

  private static void replay(Found record, RecordIndex recordIndex) {
    RecordIndex.Fit fit = recordIndex.fit(record.header());
    if (record.header().kind() == Kind.JOIN) {
      recordIndex.noteJoined(record.header().stamp());
    } else if (!record.isWhole() || fit == RecordIndex.Fit.DETACHED) {
      recordIndex.noteCommitted(record.header());
      recordIndex.noteDamage(damageAt(record.place()));
    } else if (fit == RecordIndex.Fit.NEXT) {
      recordIndex.add(record.header(), record.place(), null);
    }
  }

  private static String damageAt(Place place) {
    return "is damaged in " + place;
  }
}
